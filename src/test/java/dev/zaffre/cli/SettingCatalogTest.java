package dev.zaffre.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import dev.zaffre.common.Setting;
import dev.zaffre.coordinator.admission.ResourceGroup;
import dev.zaffre.testing.MainClassesOnly;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SettingCatalogTest {
    @Test
    void listsEveryDeclaredSettingOnce() throws IllegalAccessException {
        List<String> declaredKeys = new ArrayList<>();
        for (JavaClass type :
                new ClassFileImporter().withImportOption(new MainClassesOnly()).importPackages("dev.zaffre")) {
            for (JavaField field : type.getFields()) {
                // The keys of a resource group belong to its own file.
                if (!type.isEquivalentTo(ResourceGroup.class)
                        && field.getRawType().isEquivalentTo(Setting.class)
                        && field.getModifiers().contains(JavaModifier.STATIC)) {
                    Field constant = field.reflect();
                    constant.setAccessible(true);
                    declaredKeys.add(((Setting<?>) constant.get(null)).key());
                }
            }
        }

        assertThat(SettingCatalog.ALL)
                .extracting(Setting::key)
                .doesNotHaveDuplicates()
                .containsExactlyInAnyOrderElementsOf(declaredKeys);
    }
}

package dev.zaffre.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.coordinator.admission.ResourceGroup.QueryClass;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResourceGroupsTest {
    @TempDir
    Path directory;

    @Test
    void aUserBelongsToTheFirstGroupThatListsIt() throws IOException {
        ResourceGroups groups = parseGroups("""
                # A comment
                services  web-*,ann  priority=4 class=interactive

                analysts  a*  max_running_queries=2 memory_limit=1GB spool_limit=2GB max_run_time=10m
                """);

        assertThat(groups.getGroup("web-7").priority()).isEqualTo(4);
        assertThat(groups.getGroup("ann").queryClass()).isEqualTo(QueryClass.INTERACTIVE);
        assertThat(groups.getGroup("anna"))
                .isEqualTo(new ResourceGroup(
                        "analysts",
                        1,
                        QueryClass.AUTOMATIC,
                        2,
                        1L << 30,
                        2L << 30,
                        Long.MAX_VALUE,
                        Duration.ofMinutes(10)));
        assertThat(groups.getGroup("bob")).isEqualTo(ResourceGroup.DEFAULT);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            second priority=2              | expected 'GROUP USERS
            second *x                      | expected 'GROUP USERS
            second * priority=0            | Invalid value '0' for priority
            second * memory=1GB            | Known keys: class, max_run_time
            second * priority=1 priority=2 | priority
            first *                        | an earlier line defines the group first
            """)
    void anInvalidLineIsNamed(String line, String expectedMessage) {
        assertThatThrownBy(() -> parseGroups("first ann\n" + line))
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_CONFIGURATION)
                .hasMessageContainingAll("access.resource_groups_file", "line 2", expectedMessage);
    }

    private ResourceGroups parseGroups(String text) throws IOException {
        Path file = Files.writeString(directory.resolve("groups"), text);
        return new ResourceGroups(new Configuration(Map.of("access.resource_groups_file", file.toString())));
    }
}

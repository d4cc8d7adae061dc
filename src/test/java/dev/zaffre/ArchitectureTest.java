package dev.zaffre;

import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.equivalentTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.junit.AnalyzeClasses;
import com.tngtech.archunit.junit.ArchTest;
import com.tngtech.archunit.lang.ArchRule;
import com.tngtech.archunit.lang.CompositeArchRule;
import dev.zaffre.coordinator.Coordinator;
import dev.zaffre.testing.MainClassesOnly;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;

@AnalyzeClasses(packages = "dev.zaffre", importOptions = MainClassesOnly.class)
class ArchitectureTest {
    @ArchTest
    static final ArchRule DEPENDENCIES_POINT_DOWN = layeredArchitecture()
            .consideringOnlyDependenciesInLayers()
            .ensureAllClassesAreContainedInArchitecture()
            .withOptionalLayers(true)
            .layer("programs")
            .definedBy(toPatterns("cli", "bench", "simulator"))
            .layer("nodes")
            .definedBy(toPatterns("protocol", "coordinator", "worker", "client"))
            .layer("features")
            .definedBy(toPatterns(
                    "sql", "table", "storage", "spool", "join", "broadcast", "lookup", "exchange", "dispatch"))
            .layer("engine")
            .definedBy(toPatterns("execution", "plan", "consensus", "transport"))
            .layer("base")
            .definedBy(toPatterns("columnar", "memory", "common"))
            .whereLayer("programs")
            .mayNotBeAccessedByAnyLayer()
            .whereLayer("nodes")
            .mayOnlyBeAccessedByLayers("programs")
            .whereLayer("features")
            .mayOnlyBeAccessedByLayers("programs", "nodes")
            .whereLayer("engine")
            .mayOnlyBeAccessedByLayers("programs", "nodes", "features");

    /** {@link Coordinator} starts the protocols, which use the query API of its subpackages. */
    @ArchTest
    static final ArchRule PACKAGES_HAVE_NO_CYCLES = slices().matching("dev.zaffre.(*)..")
            .should()
            .beFreeOfCycles()
            .ignoreDependency(equivalentTo(Coordinator.class), resideInAPackage("dev.zaffre.protocol.."));

    @ArchTest
    static final ArchRule SUBPACKAGES_HAVE_NO_CYCLES =
            slices().matching("dev.zaffre.(**)").should().beFreeOfCycles();

    @ArchTest
    static final ArchRule TABLE_PACKAGES_ARE_ORDERED = requireOrder(
            "table.metadata",
            "table.coverage",
            "table.replica",
            "table.catalog",
            "table.migration",
            "table.transaction",
            "table.placement",
            "table.write",
            "table.view",
            "table.load",
            "table.command",
            "table.backup");

    @ArchTest
    static final ArchRule BENCHMARK_SHARES_NO_CODE_WITH_THE_ENGINE = noClasses()
            .that()
            .resideInAnyPackage(toPatterns("bench", "client"))
            .should()
            .dependOnClassesThat()
            .resideInAnyPackage(toPatterns("execution", "plan", "sql", "columnar", "storage", "table"))
            .allowEmptyShould(true);

    /** They can deadlock while classes load. */
    @ArchTest
    static final ArchRule NO_CLASS_USES_VIRTUAL_THREADS =
            noClasses().should().accessTargetWhere(target(nameMatching("ofVirtual|.*VirtualThread.*")));

    /** Forbids that a package depends on one that follows it in {@code packageNames}. */
    private static ArchRule requireOrder(String... packageNames) {
        String[] patterns = toPatterns(packageNames);
        return CompositeArchRule.of(IntStream.range(1, patterns.length)
                .mapToObj(index -> noClasses()
                        .that()
                        .resideInAPackage(patterns[index - 1])
                        .should()
                        .dependOnClassesThat()
                        .resideInAnyPackage(Arrays.copyOfRange(patterns, index, patterns.length)))
                .toList());
    }

    private static String[] toPatterns(String... packageNames) {
        return Stream.of(packageNames).map(name -> "dev.zaffre." + name + "..").toArray(String[]::new);
    }
}

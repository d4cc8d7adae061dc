package dev.zaffre.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.Configuration;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SettingsReferenceTest {
    @Test
    void theCommittedReferenceMatchesTheDeclarations() {
        assertThat(Path.of("docs/configuration.md"))
                .as("the reference is out of date; run: %s", SettingsReference.GENERATE_COMMAND)
                .hasContent(SettingsReference.formatMarkdown(Configuration.DEFAULTS));
    }

    @Test
    void theReferenceIsTheSameOnEveryMachine() {
        assertThat(formatReference("1", "1GB"))
                .as("a default that follows the machine needs a last sentence 'Default: ...' in its description")
                .isEqualTo(formatReference("256", "1TB"));
    }

    @Test
    void valuesFollowTheSettingsThatTheyDeriveFrom() {
        assertThat(SettingsReference.formatValues(new Configuration(Map.of("node.memory", "8GB"))))
                .contains("spool.memory_limit = 2GB\n", "query.idle_timeout = 30m\n", "lookup.endpoints = none\n");
    }

    @Test
    void aValueIsPrintedAsItIsSet() {
        assertThat(SettingsReference.formatValues(new Configuration(Map.of("lookup.max_staleness", "t:500us"))))
                .contains("lookup.max_staleness = t:500us\n");
    }

    private static String formatReference(String cpuCount, String memory) {
        return SettingsReference.formatMarkdown(
                new Configuration(Map.of("node.cpu_count", cpuCount, "node.memory", memory)));
    }
}

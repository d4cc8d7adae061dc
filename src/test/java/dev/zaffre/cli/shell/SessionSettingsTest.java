package dev.zaffre.cli.shell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.client.ZaffreClient;
import dev.zaffre.testing.TestCluster;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SessionSettingsTest {
    @Test
    void setAndResetApplyToLaterStatementsUnlessTheyAreRefused(
            @TempDir Path dataDirectory, @TempDir Path stateDirectory) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        StringWriter errorOutput = new StringWriter();
        try (TestCluster cluster = TestCluster.start(dataDirectory, stateDirectory, 1, List.of(), Map.of());
                ZaffreClient client = cluster.createClient()) {
            Shell shell = new Shell(
                    new StatementRunner(client, OptionalLong.empty(), new PrintWriter(errorOutput), false),
                    new Destination(output, OutputFormat.CSV, false));
            String lines = """
                            /* The zone */ SET TIME ZONE 'Asia/Tokyo'; SET use_materialized_views = off;
                            SET timezone TO 'Mars/Olympus';
                            SET work_mem = 1;
                            SELECT current_setting('timezone') AS a, current_setting('use_materialized_views') AS b, 'set' AS c;
                            RESET TimeZone;
                            SELECT current_setting('timezone') AS a, current_setting('use_materialized_views') AS b;
                            RESET ALL;
                            SELECT current_setting('use_materialized_views') AS b;
                            """;
            for (String line : lines.lines().toList()) {
                shell.runScript(new BufferedReader(new StringReader(line)));
            }
        }
        assertThat(output.toString(StandardCharsets.UTF_8))
                .isEqualTo("a,b,c\nAsia/Tokyo,off,set\na,b\nUTC,off\nb\non\n");
        assertThat(errorOutput.toString()).hasLineCount(2).contains("Mars/Olympus", "work_mem");
    }
}

package dev.zaffre.cli.shell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.client.FakeCoordinator;
import dev.zaffre.client.FakeCoordinator.Result;
import dev.zaffre.client.ResultColumn;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Json;
import dev.zaffre.common.ZaffreException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringReader;
import java.io.StringWriter;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ShellTest {
    private static final List<ResultColumn> COLUMNS =
            List.of(new ResultColumn("id", "BIGINT"), new ResultColumn("name", "VARCHAR"));
    private static final List<List<Object>> ROWS =
            List.of(List.of(1, "a,\"é\""), Arrays.asList(200, null), List.of(3, ""));

    @AutoClose
    private final FakeCoordinator coordinator = new FakeCoordinator(sql -> switch (sql) {
        case "rows" -> new Result(COLUMNS, ROWS);
        case "empty" -> new Result(COLUMNS, List.of());
        default -> throw new ZaffreException(ErrorCode.INVALID_SQL, "Cannot parse " + sql);
    });

    private final StringWriter output = new StringWriter();
    private final StringWriter errorOutput = new StringWriter();

    ShellTest() throws IOException {}

    @Test
    void tableAlignsColumnsAcrossPages() throws IOException {
        assertThat(runScript(OutputFormat.TABLE, "rows")).isTrue();
        assertThat(output).hasToString("""
                 id | name
                ----+------
                  1 | a,"é"
                200 | NULL
                  3 |
                (3 rows)
                """);
        assertThat(coordinator.openQueries).isEmpty();
    }

    @Test
    void csvQuotesValuesAndDistinguishesNullFromEmpty() throws IOException {
        runScript(OutputFormat.CSV, "rows;");

        assertThat(output).hasToString("id,name\n1,\"a,\"\"é\"\"\"\n200,\n3,\"\"\n");
    }

    @Test
    void jsonIsOneDocumentForAllPages() throws IOException {
        runScript(OutputFormat.JSON, "rows;");

        assertThat(Json.TEXT.readValue(output.toString(), Result.class)).isEqualTo(new Result(COLUMNS, ROWS));
    }

    @Test
    void continuesAfterAnErrorUntilExit() throws IOException {
        assertThat(runScript(OutputFormat.CSV, "bad; empty\n;\nexit\nrows;")).isFalse();
        assertThat(errorOutput).hasToString("error: INVALID_SQL: Cannot parse bad\n");
        assertThat(output).hasToString("id,name\n");
    }

    @Test
    void semicolonsInQuotesAndCommentsDoNotEndAStatement() {
        assertThat(StatementSplitter.splitScript("SELECT 'a;''b', \"c;\" -- it's;\n/*/ ; */ + 1;; SELECT 2; -- end"))
                .containsExactly("SELECT 'a;''b', \"c;\" -- it's;\n/*/ ; */ + 1", "SELECT 2");
    }

    private boolean runScript(OutputFormat format, String script) throws IOException {
        try (ZaffreClient client = new ZaffreClient(List.of(coordinator.getUrl()))) {
            return new Shell(client, format, 2, output, new PrintWriter(errorOutput))
                    .runStatements(new BufferedReader(new StringReader(script)), /* showsPrompt= */ false);
        }
    }
}

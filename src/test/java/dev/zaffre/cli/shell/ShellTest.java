package dev.zaffre.cli.shell;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.client.FakeCoordinator;
import dev.zaffre.client.FakeCoordinator.Result;
import dev.zaffre.client.ResultColumn;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Json;
import dev.zaffre.common.ZaffreException;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShellTest {
    private static final List<ResultColumn> COLUMNS =
            List.of(new ResultColumn("id", "BIGINT"), new ResultColumn("name", "VARCHAR"));
    private static final List<List<Object>> ROWS =
            List.of(List.of(1, "a,\"é\""), Arrays.asList(200, null), List.of(3, ""));
    private static final List<List<Object>> BRACKET_ROWS = List.of(List.of(1, "\"],[\\"), List.of(2, "["));

    private volatile boolean isBusy;

    @AutoClose
    private final FakeCoordinator coordinator = new FakeCoordinator(sql -> switch (sql) {
        case "rows", "'a\r\nb\rc\n\uFEFF'" -> new Result(COLUMNS, ROWS);
        case "SELECT 1" -> {
            if (isBusy) {
                throw new ZaffreException(ErrorCode.BUSY, "The queue is full");
            }
            yield new Result(COLUMNS, List.of());
        }
        case "brackets" -> new Result(COLUMNS, BRACKET_ROWS);
        case "empty", "SHOW TABLES", "DESCRIBE \"a b\"" -> new Result(COLUMNS, List.of());
        case "controls" -> new Result(COLUMNS, List.of(List.of(1, "\033[2J\r\n\t\u009b" + (char) 0x202e + "$")));
        case "located here" -> throw new ZaffreException(ErrorCode.INVALID_SQL, "At line 1, column 9: Unknown name");
        case "private" -> throw new ZaffreException(ErrorCode.UNAUTHENTICATED, "No token");
        default -> throw new ZaffreException(ErrorCode.INVALID_SQL, "Cannot parse " + sql);
    });

    private final ByteArrayOutputStream output = new ByteArrayOutputStream();
    private final StringWriter errorOutput = new StringWriter();

    ShellTest() throws IOException {}

    @Test
    void tableAlignsColumnsAcrossPages() throws IOException {
        assertThat(runScript(OutputFormat.TABLE, "rows")).isTrue();
        assertThat(output.toString(UTF_8)).isEqualTo("""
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
    void tableEscapesControlCharacters() throws IOException {
        runScript(OutputFormat.TABLE, "controls");

        assertThat(output.toString(UTF_8)).contains(" 1 | \\u001b[2J\\r\\n\\t\\u009b\\u202e$\n");
    }

    @Test
    void anErrorHasItsPositionInTheScript() throws IOException {
        runScript(OutputFormat.TABLE, "\n\nempty;  located here;", "\\import x");

        assertThat(errorOutput).hasToString("""
                error: INVALID_SQL: At line 3, column 17: Unknown name
                  located here
                          ^
                error: Unknown command '\\import x'; \\? lists the commands
                """);
    }

    @Test
    void jsonIsOneDocumentForAllPages() throws IOException {
        runScript(OutputFormat.JSON, "rows;");

        assertThat(Json.TEXT.readValue(output.toByteArray(), Result.class)).isEqualTo(new Result(COLUMNS, ROWS));
        assertThat(output.toString(UTF_8)).hasLineCount(5);
    }

    @Test
    void jsonKeepsBracketsInStringsAndEmptyResults() throws IOException {
        runScript(OutputFormat.JSON, "brackets; empty");

        assertThat(Json.TEXT
                        .readerFor(Result.class)
                        .readValues(output.toByteArray())
                        .readAll())
                .containsExactly(new Result(COLUMNS, BRACKET_ROWS), new Result(COLUMNS, List.of()));
    }

    @Test
    void exitEndsTheScript() throws IOException {
        assertThat(runScript(OutputFormat.TABLE, "empty\n;\nexit\nrows;")).isTrue();
        assertThat(output).hasToString("id | name\n---+-----\n(0 rows)\n");
    }

    @Test
    void semicolonsInQuotesAndCommentsDoNotEndAStatement() {
        assertThat(StatementSplitter.splitScript("SELECT 'a;''b', \"c;\" -- it's;\n/*/ ; */ + 1;; SELECT 2; -- end"))
                .containsExactly("SELECT 'a;''b', \"c;\" -- it's;\n/*/ ; */ + 1", "SELECT 2");
    }

    @Test
    void theSplitterKnowsEscapeStringsAndNestedComments() {
        assertThat(StatementSplitter.splitScript("E'a''\\';'; date'\\'; 1 /* /* */ ; */; /* open"))
                .containsExactly("E'a''\\';'", "date'\\'", "1 /* /* */ ; */", "/* open");
    }

    @Test
    void commandsListTablesAndColumnsAfterAByteOrderMark() throws IOException {
        assertThat(runScript(OutputFormat.TABLE, "\uFEFF\\dt\n\\d ;\n\\d \"a b\";\nhelp"))
                .isTrue();

        assertThat(output).hasToString("id | name\n---+-----\n(0 rows)\n".repeat(3));
        assertThat(errorOutput.toString()).contains("\\export FILE");
    }

    @Test
    void anExportHasTheFormatOfItsExtensionOrIsRefused(@TempDir Path directory) throws IOException {
        Path jsonFile = directory.resolve("a b.JSON");
        Path parquetFile = directory.resolve("a.arrow");

        runScript(OutputFormat.TABLE, "\\export '%s'\nrows;\n\\export %s\nrows".formatted(jsonFile, parquetFile));

        assertThat(Json.TEXT.readValue(jsonFile.toFile(), Result.class)).isEqualTo(new Result(COLUMNS, ROWS));
        assertThat(errorOutput.toString()).contains("a.arrow; expected a .csv, .json or .parquet file");
        assertThat(parquetFile).doesNotExist();
    }

    @Test
    void lineTerminatorsWithinQuotesAreKept() throws IOException {
        assertThat(runScript(OutputFormat.CSV, "\\d\r\n'a\r\nb\rc\n\uFEFF';\r"))
                .as("%s", errorOutput)
                .isTrue();
    }

    @Test
    void anUnwritableExportEndsTheScript(@TempDir Path directory) throws IOException {
        assertThat(runScript(
                        OutputFormat.TABLE, "\\export %s\nempty;\nrows".formatted(directory.resolve("missing/a.csv"))))
                .isFalse();

        assertThat(errorOutput.toString()).contains("No such file");
        assertThat(output.size()).isZero();
    }

    @Test
    void aRefusedBeginEndsTheScript() throws IOException {
        assertThat(runScript(OutputFormat.TABLE, "empty; -- load\nSTART TRANSACTION; rows; ROLLBACK"))
                .isFalse();

        assertThat(output.toString(UTF_8)).endsWith("(0 rows)\n");
        assertThat(errorOutput.toString()).contains("The rest of the script is skipped");
    }

    @ParameterizedTest
    @ValueSource(strings = {"BEGIN", "begin tran", "START TRANSACTION WITH CONSISTENT SNAPSHOT"})
    void anyBeginEndsTheScriptAfterALongComment(String begin) throws IOException {
        assertThat(runScript(OutputFormat.TABLE, "-- header\n".repeat(200) + begin + "; rows; ROLLBACK"))
                .isFalse();

        assertThat(output.size()).isZero();
    }

    @Test
    void anInteractiveShellSkipsEachLineOfARefusedTransaction() throws IOException {
        runScript(OutputFormat.TABLE, "BEGIN;", "rows;", "ROLLBACK TO s;", "rows;", "ROLLBACK;", "empty;");

        assertThat(output).hasToString("id | name\n---+-----\n(0 rows)\n");
    }

    @Test
    void aSettingThatMeetsABusyCoordinatorEndsTheScript() throws IOException {
        isBusy = true;

        assertThat(runScript(OutputFormat.TABLE, "SET search_path = staging; rows"))
                .isFalse();
        assertThat(output.size()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"INSERT INTO archive SELECT * FROM sales;", "USE staging;\n", "\\set AUTOCOMMIT off\n"})
    void theFirstErrorEndsTheScriptButNotAnInteractiveSession(String failure) throws IOException {
        assertThat(runScript(OutputFormat.TABLE, failure + " rows; DROP TABLE sales;\n\\d\nrows", "empty"))
                .isFalse();

        assertThat(output).hasToString("id | name\n---+-----\n(0 rows)\n");
        assertThat(errorOutput.toString()).hasLineCount(1);
    }

    @Test
    void anExportWaitsForTheStatementAfterALongSetting(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("rows.json");

        assertThat(runScript(
                        OutputFormat.TABLE,
                        "\\export " + file + "\n" + "-- header\n".repeat(200) + "SET TIME ZONE 'UTC'; rows"))
                .isTrue();
        assertThat(file).content().contains("200");
    }

    @Test
    void aContinuedStringKeepsItsEscapes() throws IOException {
        assertThat(StatementSplitter.splitScript("E'a'\n\n'don\\'t; rows; '\n'\\'; rows; '; E'b' -- '\n'\\'; empty"))
                .hasSize(3)
                .endsWith("empty");
    }

    @Test
    void anAuthenticationErrorNamesTheOption() throws IOException {
        runScript(OutputFormat.TABLE, "private");

        assertThat(errorOutput.toString()).contains("No token", "--token-file");
    }

    private boolean runScript(OutputFormat format, String... scripts) throws IOException {
        try (ZaffreClient client = new ZaffreClient(List.of(coordinator.getUrl()))) {
            Shell shell = new Shell(
                    new StatementRunner(client, OptionalLong.of(2), new PrintWriter(errorOutput), false),
                    new Destination(output, format, /* isFile= */ false));
            for (String script : scripts) {
                shell.runScript(new BufferedReader(new StringReader(script)));
            }
            return !shell.hasFailed();
        }
    }
}

package dev.zaffre.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.bench.data.DatasetGenerator;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.Shard;
import dev.zaffre.common.Json;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.PseudoTerminal;
import dev.zaffre.testing.TestCluster;
import dev.zaffre.testing.ZaffreCommand;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs {@code zaffre sql} and the programs in examples/ against a cluster. */
class ClientToolsIT {
    private static final int SALE_COUNT = 100_000;
    private static final String ENDLESS_SQL =
            "SELECT max(a.amount * b.amount * s.store_id) FROM sales a, sales b, store s";
    private static final String PROMPT = "zaffre> ";
    private static final String CTRL_C = "\003";
    private static final String CTRL_D = "\004";
    private static final String CURSOR_UP = "\033OA";

    @TempDir
    static Path dataDirectory;

    private static TestCluster cluster;
    private static String expectedExampleOutput;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster(@TempDir Path stateDirectory) throws Exception {
        new DatasetGenerator(new DatasetSpec(5, SALE_COUNT, 1_000, 1_000), Shard.WHOLE).generate(dataDirectory, 2);
        cluster = TestCluster.start(dataDirectory, stateDirectory, 1, List.of(), Map.of());
        expectedExampleOutput = runSql(
                        "--format=csv", "-e", "SELECT store_id, region FROM store WHERE store_id < 5 ORDER BY 1;")
                .assertSuccess();
        assertThat(expectedExampleOutput).matches("store_id,region\n(\\d,region_\\d\n){5}");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @AfterEach
    void checkThatNoQueryIsLeft() {
        Polling.waitUntil("no query is open", () -> cluster.sumMetric("zaffre_open_queries") == 0);
    }

    @Test
    void theShellEditsCancelsAndRemembersStatements() throws Exception {
        try (PseudoTerminal terminal = openTerminal("")) {
            terminal.awaitText(PROMPT);
            typeInput(terminal, "SELECT 'discarded", "discarded");
            typeInput(terminal, CTRL_C, PROMPT);
            typeInput(terminal, ENDLESS_SQL + ";\r", "RUNNING");
            typeInput(terminal, CTRL_C, "error: CANCELLED");
            terminal.awaitText(PROMPT);
            checkThatNoQueryIsLeft();
            typeInput(terminal, "SELECT nothing FROM store;\r", "At line 1, column 8");
            terminal.awaitText(PROMPT);
            typeInput(terminal, "SELECT upper('a!\\b;') ||\r", "-> ");
            typeInput(terminal, "count(*) FROM store;\r", "A!\\B;1000");
            terminal.awaitText(PROMPT);
            terminal.sendKeys(CTRL_D);
            terminal.awaitExit();
        }
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(".zaffre_history"))))
                .isEqualTo("rw-------");
        try (PseudoTerminal terminal = openTerminal("")) {
            terminal.awaitText(PROMPT);
            typeInput(terminal, CURSOR_UP + "\r", "A!\\B;1000");
            terminal.awaitText(PROMPT);
            terminal.sendKeys("exit\r");
            assertThat(terminal.awaitExit()).isZero();
        }
    }

    @Test
    void ctrlCEndsAOneShotQueryWhoseControlCharactersWereEscaped() throws Exception {
        Path script = Files.writeString(directory.resolve("script.sql"), "SELECT 'a\033]0;b' AS c;\n" + ENDLESS_SQL);
        try (PseudoTerminal terminal = openTerminal("--format csv --file " + script)) {
            assertThat(terminal.awaitText("]0;b")).endsWith("a\\u001b]0;b");
            terminal.awaitText("RUNNING");
            terminal.sendKeys(CTRL_C);

            assertThat(terminal.awaitExit()).isNotZero();
        }
    }

    @Test
    void aCsvFileIsExactAndTheSpreadsheetFormatEscapesFormulas() throws Exception {
        Path file = directory.resolve("result.csv");
        String sql =
                "SELECT '=1+1' AS \"@a\", -1 AS b, ' +\"x\",=y' AS c, E'a\\n-b' AS d, NULL AS e FROM store LIMIT 2;\n";

        String output = runSql("--format=spreadsheet", "--page-size=1", "-e", "\\export " + file + "\n" + sql + sql)
                .assertSuccess();

        assertThat(file).content().isEqualTo("@a,b,c,d,e\n" + "=1+1,-1,\" +\"\"x\"\",=y\",\"a\n-b\",\n".repeat(2));
        assertThat(output).isEqualTo("'@a,b,c,d,e\n" + "'=1+1,-1,\"' +\"\"x\"\",=y\",\"a\n-b\",\n".repeat(2));
    }

    @Test
    void aNullInTheOnlyCsvColumnIsNotAnEmptyLine() throws Exception {
        assertThat(runSql("--format=csv", "-e", "SELECT nullif(store_id, 1) AS id FROM store ORDER BY store_id LIMIT 3")
                        .assertSuccess())
                .isEqualTo("id\n0\n\"\"\n2\n");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            bin/zaffre sql --url $URL -e $'SELECT \\'\\xe9\\''                              | it is not valid UTF-8
            curl -s $URL/v1/queries -d $'{"sql": "SELECT \\'\\xe9\\'"}'                     | byte 0xe9 at offset 17
            curl -s $URL/v1/queries -d '{"sql": "SELECT 1 -- \\ud800"}'                   | The SQL text is not valid Unicode
            curl -s $URL/v1/queries -d '{"sql": "SELECT ?", "parameters": ["\\udc00"]}'   | Parameter 1 is not valid Unicode
            curl -s $URL/v1/queries?search=%C0%AF                                        | search is not valid UTF-8
            """)
    void malformedTextIsRefused(String command, String expectedMessage) throws Exception {
        ZaffreCommand run = ZaffreCommand.runProgram(
                List.of("bash", "-c", command), Map.of("URL", cluster.getUrl().toString()));

        assertThat(run.output() + run.errorOutput()).contains(expectedMessage);
    }

    @Test
    void aScriptExportsToFilesUntilItsFirstError() throws Exception {
        Path csvFile = directory.resolve("all sales.csv");
        Path jsonFile = directory.resolve("sales.json");
        Path script = Files.writeString(directory.resolve("script.sql"), """
                \\export %s
                SELECT sale_id, channel FROM sales;
                SELECT sale_id, channel FROM sales;
                SELECT 1
                  FROM nowhere;
                SELECT 'skipped'
                """.formatted(jsonFile));

        ZaffreCommand command = runSql("--file", script, "--output", csvFile);

        assertThat(command.exitCode()).isOne();
        assertThat(command.errorOutput()).contains("Wrote 100000 rows", "INVALID_SQL: At line 5, column 8");
        assertThat(Files.readAllLines(csvFile).stream().distinct().count()).isEqualTo(SALE_COUNT + 1);
        assertThat(Json.TEXT.readTree(jsonFile.toFile()).get("rows").size()).isEqualTo(SALE_COUNT);
    }

    @Test
    void argumentsAreUtf8InTheCLocale() throws Exception {
        String command = "bin/zaffre sql --url $0 --format=csv -e $'SELECT ascii(\\'\\xc3\\xa9\\')'";

        assertThat(ZaffreCommand.runProgram(List.of("bash", "-c", command, cluster.getUrl()), Map.of("LC_ALL", "C"))
                        .assertSuccess())
                .isEqualTo("ascii\n233\n");
    }

    @Test
    void argumentsAreUtf8IfTheLocaleOfOneCategoryIsNotInstalled() throws Exception {
        String command = "bin/zaffre sql --url $0 --format=csv -e $'SELECT ascii(\\'\\xc3\\xbc\\')'";
        Map<String, String> locale = Map.of("LC_ALL", "", "LANG", "C.UTF-8", "LC_TIME", "xx_XX.UTF-8");

        assertThat(ZaffreCommand.runProgram(List.of("bash", "-c", command, cluster.getUrl()), locale)
                        .assertSuccess())
                .isEqualTo("ascii\n252\n");
    }

    @Test
    void theExportBenchmarkChecksCsvPagesAndFlightBatches() {
        for (String option : List.of("--format=csv", "--flight-url=" + cluster.getFlightUrl())) {
            String[] arguments = {
                "bench",
                "export",
                "--url=" + cluster.getUrl(),
                "--data=" + dataDirectory,
                "--query=E2",
                "--rows=5000",
                "--page-size=700",
                "--runs=1",
                option
            };
            assertThat(Main.createCommandLine(arguments).execute(arguments))
                    .as(option)
                    .isZero();
        }
    }

    @ParameterizedTest
    @MethodSource
    void anExamplePrintsItsRows(List<String> command) throws Exception {
        assertThat(ZaffreCommand.runProgram(command, Map.of()).assertSuccess()).isEqualTo(expectedExampleOutput);
    }

    static Stream<List<String>> anExamplePrintsItsRows() {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        String driverJar = Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .filter(entry -> entry.contains("flight-sql-jdbc-driver"))
                .findFirst()
                .orElseThrow();
        String flightAddress = cluster.getFlightUrl().replace("grpc://", "");
        return Stream.of(
                List.of("examples/query.sh", cluster.getUrl()),
                List.of("examples/http_query.py", cluster.getUrl()),
                List.of(java, "@bin/jvm.options", "-cp", driverJar, "examples/JdbcQuery.java", flightAddress),
                List.of(java, "-cp", "target/distribution/lib/*", "examples/ClientQuery.java", cluster.getUrl()));
    }

    @Test
    @EnabledIfEnvironmentVariable(
            named = "PYARROW_PYTHON",
            matches = ".+",
            disabledReason = "PYARROW_PYTHON must name a Python that has pyarrow.flight")
    void thePyarrowExamplePrintsItsRows() throws Exception {
        anExamplePrintsItsRows(
                List.of(System.getenv("PYARROW_PYTHON"), "examples/flight_query.py", cluster.getFlightUrl()));
    }

    private static ZaffreCommand runSql(Object... options) throws IOException, InterruptedException {
        return ZaffreCommand.run(Stream.concat(Stream.of("sql", "--url", cluster.getUrl()), Stream.of(options))
                .toArray());
    }

    /** A build that runs in the background ignores SIGINT, and its children would too. */
    private PseudoTerminal openTerminal(String options) throws IOException {
        return new PseudoTerminal(
                "env --default-signal=INT ZAFFRE_SKIP_BUILD=1 bin/zaffre sql --url " + cluster.getUrl() + " " + options,
                directory);
    }

    private static void typeInput(PseudoTerminal terminal, String keys, String expectedText) throws IOException {
        terminal.sendKeys(keys);
        terminal.awaitText(expectedText);
    }
}

package dev.zaffre.table.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.coordinator.write.SqlSessions;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.testing.DuckDb;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

@Tag("slow")
class ColumnTypeResolverTest {
    private static final AtomicInteger NAME_COUNT = new AtomicInteger();

    @TempDir
    static Path root;

    private static LoadCluster cluster;

    private final String table = "t" + NAME_COUNT.incrementAndGet();

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new LoadCluster(root, Map.of());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void anAddedColumnKeepsItsTypeAlsoUnderAnotherName() {
        cluster.addTable(table, writeParquet("SELECT 1 AS id"));
        cluster.fetchRows("ALTER TABLE " + table + " ADD COLUMN n smallint, ADD COLUMN zip varchar(5)");
        cluster.fetchRows("ALTER TABLE " + table + " RENAME n TO amount");

        cluster.appendFiles(table, writeParquet("SELECT 2 AS id, 7::DOUBLE AS amount, 10115 AS zip"));

        assertThat(cluster.describeTable(table)).containsExactly("id INTEGER", "amount SMALLINT", "zip VARCHAR");
        assertThat(cluster.fetchRows("SELECT * FROM " + table + " WHERE id = 2"))
                .containsExactly("[2,7,\"10115\"]");
        Path fractions = writeParquet("SELECT 3 AS id, IF(range = 70000, 0.5, 1)::DOUBLE AS amount FROM range(80000)");
        assertThatThrownBy(() -> cluster.appendFiles(table, fractions))
                .hasMessageContaining(".parquet: row 70001: the value '0.5' of column amount is not a SMALLINT");
    }

    @Test
    void onlyTheOptionOfAReplacementChangesADeclaredType() throws IOException {
        loadTable(Action.ADD, writeCsv("price\n1.5\n"), Map.of(), Map.of("price", "numeric(6,1)"));
        Path file = writeParquet("SELECT 2.25 AS price");

        assertThatThrownBy(() -> cluster.appendFiles(table, file)).hasMessageContaining("'2.25' of column price");
        assertThatThrownBy(() -> loadTable(Action.REPLACE, file, Map.of(), Map.of()))
                .hasMessageContaining("'2.25' of column price");
        loadTable(Action.REPLACE, file, Map.of(), Map.of("price", "numeric(8,2)"));

        assertThat(cluster.getReport()).containsExactly("Changed column price from DECIMAL(6,1) to DECIMAL(8,2).");
    }

    @Test
    void wholeNumbersWithAPointKeepAnIntegerColumn() throws IOException {
        cluster.addTable(table, writeParquet("SELECT 1 AS id"));

        cluster.appendFiles(table, writeCsv("id\n7.0\n1e+3\n"));
        cluster.appendFiles(table, writeParquet("SELECT 8::DOUBLE AS id"));

        assertThat(cluster.describeTable(table)).containsExactly("id INTEGER");
        assertThat(cluster.fetchRows("SELECT id FROM " + table + " ORDER BY 1"))
                .containsExactly("[1]", "[7]", "[8]", "[1000]");
    }

    @Test
    void aColumnThatNeverHadAValueTakesTheTypeOfItsFirstOnes() throws IOException {
        cluster.addTable(table, writeCsv("id,refund\n1,\n2,\n"));
        cluster.fetchRows("DELETE FROM " + table + " WHERE id = 1");

        cluster.appendFiles(table, writeCsv("id,refund\n3,9.5\n4,10.5\n"));

        assertThat(cluster.fetchRows("SELECT max(refund) FROM " + table)).containsExactly("[\"10.5\"]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"TRUNCATE %s", "DELETE FROM %s WHERE zip IS NOT NULL"})
    void aColumnThatLosesItsValuesKeepsItsType(String statement) throws IOException {
        cluster.addTable(
                table, writeParquet("SELECT '00501' AS zip, 0.5::DOUBLE AS ratio UNION ALL SELECT NULL, NULL"));
        cluster.fetchRows(statement.formatted(table));

        cluster.appendFiles(table, writeCsv("zip,ratio\n10115,1\n"));

        assertThat(cluster.describeTable(table)).containsExactly("zip VARCHAR", "ratio DOUBLE");
    }

    @ParameterizedTest
    @ValueSource(strings = {"range::DOUBLE", "range::DECIMAL(12,2)", "NULL::DOUBLE"})
    void aHashKeyNeverReturnsToAnEarlierType(String firstKey) {
        String keys = "SELECT %s AS id FROM range(3000)";
        Map<String, String> layout = Map.of("distribute_by", "hash(id)", "file_rows", "1000");
        loadTable(Action.ADD, writeParquet(keys.formatted(firstKey)), layout, Map.of());
        if (!firstKey.startsWith("NULL")) {
            cluster.fetchRows("TRUNCATE " + table);
        }

        cluster.appendFiles(table, writeParquet(keys.formatted("range::INTEGER")));
        cluster.appendFiles(table, writeParquet(keys.formatted("(2999 - range)::DOUBLE")));

        assertThat(cluster.fetchRows(
                        "SELECT count(*) FROM (SELECT id FROM " + table + " GROUP BY id HAVING count(*) = 2)"))
                .containsExactly("[3000]");
    }

    @Test
    void aNewTableKeepsTheBucketsOfADecimalKeyAfterAnAppend() {
        String keys = "SELECT range::DECIMAL(12,2) AS id FROM range(%d)";
        Map<String, String> layout = Map.of("distribute_by", "hash(id)", "file_rows", "2000");
        loadTable(Action.ADD, writeParquet(keys.formatted(40_000)), layout, Map.of());

        cluster.appendFiles(table, writeParquet(keys.formatted(10)));

        assertThat(cluster.fetchRows("EXPLAIN SELECT id, count(*) FROM " + table + " GROUP BY id"))
                .anyMatch(line -> line.contains("bucket_local"));
    }

    @Test
    void aDoubleWidensARealColumnBeforeItIsRounded() {
        cluster.addTable(table, writeParquet("SELECT 1.5::REAL AS price"));

        cluster.appendFiles(table, writeParquet("SELECT 19.99::DOUBLE AS price"));
        cluster.appendFiles(table, writeParquet("SELECT 1234567.89::DOUBLE AS price"));

        assertThat(cluster.fetchRows("SELECT price FROM " + table + " ORDER BY 1"))
                .containsExactly("[1.5]", "[19.99]", "[1234567.89]");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRealColumnWithDecimalNumbersNeverWidens(boolean isCsv) throws IOException {
        cluster.addTable(table, writeParquet("SELECT 1.5::REAL AS price"));
        cluster.appendFiles(table, isCsv ? writeCsv("price\n19.99\n") : writeParquet("SELECT 19.99 AS price"));

        assertThatThrownBy(() -> cluster.appendFiles(table, writeCsv("price\n1234567.89\n")))
                .hasMessageContaining("'1234567.89' of column price is not a REAL");
        assertThat(cluster.fetchRows("SELECT price::TEXT FROM " + table + " ORDER BY 1"))
                .containsExactly("[\"1.5\"]", "[\"19.99\"]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO %s VALUES (2, 19.99)",
                "INSERT INTO %s SELECT 2, 19.99",
                "INSERT INTO %s SELECT 2, 19.99 UNION ALL SELECT 3, price FROM %1$s",
                "INSERT INTO %s VALUES (3, NULL); INSERT INTO %1$s VALUES (2, 19.99)",
                "UPDATE %s SET id = 2, price = 19.99",
                "MERGE INTO %s t USING (SELECT 2 AS id) s ON t.id = s.id WHEN NOT MATCHED THEN INSERT VALUES (2, 19.99)",
                "INSERT INTO %s SELECT 2, coalesce(nullif(price, price), 19.99) FROM %1$s",
                "INSERT INTO %s SELECT * FROM (SELECT 2, 19.99::REAL) AS rounded",
                "COPY %s FROM STDIN"
            })
    void aRealColumnWithDecimalNumbersOfAStatementNeverWidens(String statement) throws IOException, SQLException {
        cluster.addTable(table, writeParquet("SELECT 1 AS id, 1.5::REAL AS price"));
        try (Connection session = SqlSessions.connect(cluster.nodes.getUrl())) {
            if (statement.startsWith("COPY")) {
                session.unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyIn(statement.formatted(table), new StringReader("2\t19.99\n"));
            } else {
                SqlSessions.execute(session, statement.formatted(table));
            }
        }

        cluster.appendFiles(table, writeParquet("SELECT 4 AS id, 0.1::DOUBLE AS price"));

        assertThat(cluster.fetchRows("SELECT price::TEXT FROM " + table + " WHERE id = 2"))
                .containsExactly("[\"19.99\"]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO %s VALUES (2, NULL)",
                "INSERT INTO %s (id) SELECT id FROM %1$s",
                "UPDATE %s SET id = 2"
            })
    void aRealColumnWidensAfterAStatementThatHasConvertedNoValue(String statement) {
        cluster.addTable(table, writeParquet("SELECT 1 AS id, 1.5::REAL AS price"));
        cluster.fetchRows(statement.formatted(table));

        cluster.appendFiles(table, writeParquet("SELECT 4 AS id, 0.1::DOUBLE AS price"));

        assertThat(cluster.describeTable(table)).containsExactly("id INTEGER", "price DOUBLE");
    }

    @Test
    void aRealColumnWithoutValuesStaysFractional() throws IOException {
        cluster.addTable(table, writeParquet("SELECT 1 AS id, NULL::REAL AS price"));

        cluster.appendFiles(table, writeParquet("SELECT 2 AS id, 7 AS price"));
        cluster.appendFiles(table, writeCsv("id,price\n3,8\n"));
        cluster.fetchRows("INSERT INTO " + table + " VALUES (4, 0.5)");

        assertThat(cluster.describeTable(table)).contains("price REAL");
        assertThat(cluster.fetchRows("SELECT sum(price) FROM " + table)).containsExactly("[15.5]");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReplacementInfersARealColumnWithDecimalNumbersAgain(boolean isCsv) throws IOException {
        cluster.addTable(table, writeParquet("SELECT 1.5::REAL AS price"));
        if (isCsv) {
            cluster.appendFiles(table, writeCsv("price\n19.99\n"));
        } else {
            cluster.fetchRows("UPDATE " + table + " SET price = 19.99");
        }
        cluster.appendFiles(table, writeParquet("SELECT 0.1::DOUBLE AS price"));
        assertThat(cluster.describeTable(table)).containsExactly("price REAL");

        loadTable(Action.REPLACE, writeParquet("SELECT 1.5::REAL AS price"), Map.of(), Map.of());
        cluster.appendFiles(table, writeParquet("SELECT 0.1::DOUBLE AS price"));
        assertThat(cluster.describeTable(table)).containsExactly("price DOUBLE");
    }

    @Test
    void aReplacementKeepsItsDoublesAfterAnUpdateOfARealColumn() {
        cluster.addTable(table, writeParquet("SELECT 1.5::REAL AS price"));
        cluster.fetchRows("UPDATE " + table + " SET price = 0");

        loadTable(Action.REPLACE, writeParquet("SELECT 1234567.89::DOUBLE AS price"), Map.of(), Map.of());

        assertThat(cluster.fetchRows("SELECT price FROM " + table)).containsExactly("[1234567.89]");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReplacementKeepsARealThatTheOptionHasDeclared(boolean isUpdatedFirst) {
        cluster.addTable(table, writeParquet("SELECT 1.5::REAL AS price"));
        if (isUpdatedFirst) {
            cluster.fetchRows("UPDATE " + table + " SET price = 0");
        }
        var source = LoadCluster.createSource(
                writeParquet("SELECT 2.5::REAL AS price"),
                Map.of(),
                new SourceOptions(Map.of(), Map.of("price", "real"), null, null));
        cluster.runCommand(TableAdministration.APPEND_ROWS, new TableAdministration.Append(table, source, null, null));
        cluster.fetchRows("UPDATE " + table + " SET price = 1");

        loadTable(Action.REPLACE, writeParquet("SELECT 0.1::DOUBLE AS price"), Map.of(), Map.of());

        assertThat(cluster.describeTable(table)).containsExactly("price REAL");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "12345-67-89 10:00:00",
                "999999-01-01 10:00:00",
                "12345-01-01 10:00:00+99",
                "2026-01-01 10:00-11:30:00",
                "2026-01-01 09:00:00-10:00:30",
                "1950-01-01 09:00:00-10:00:00"
            })
    void textThatOnlyResemblesAnExportedTimestampStaysText(String text) throws IOException {
        cluster.addTable(table, writeCsv("id,code\n1," + text + "\n"));

        assertThat(cluster.fetchRows("SELECT code FROM " + table)).containsExactly("[\"" + text + "\"]");
    }

    @Test
    void roundedValuesAreNotCommittedAfterTheirColumnHasWidened() throws SQLException {
        cluster.addTable(table, writeParquet("SELECT 1.5::REAL AS price"));
        try (Connection session = SqlSessions.connect(cluster.nodes.getUrl())) {
            SqlSessions.execute(session, "BEGIN; INSERT INTO " + table + " VALUES (19.99)");
            cluster.appendFiles(table, writeParquet("SELECT 0.1::DOUBLE AS price"));

            assertThatThrownBy(() -> SqlSessions.execute(session, "COMMIT"))
                    .hasMessageContaining("got other column types");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"NULL", "null", "None"})
    void aMissingValueThatIsAlsoBase64IsRefused(String word) {
        cluster.fetchRows("CREATE TABLE " + table + " (id int, digest bytea)");

        assertThatThrownBy(() -> cluster.appendFiles(table, writeCsv("id,digest\n1," + word + "\n")))
                .hasMessageContaining("may be NULL or Base64");
    }

    @Test
    void missingValuesAreNullInEveryTypeButText() throws IOException {
        cluster.fetchRows("CREATE TABLE " + table + " (b bytea, u uuid, t time, a int[], j jsonb, k jsonb, s text)");

        cluster.appendFiles(table, writeCsv("b,u,t,a,j,k,s\nNA,NULL,None,\\N,NULL,null,NULL\n"));

        assertThat(cluster.fetchRows("SELECT * FROM " + table))
                .containsExactly("[null,null,null,null,null,\"null\",\"NULL\"]");
    }

    @Test
    void anExportedTimestampOfAnyYearIsLoaded() throws IOException {
        cluster.fetchRows("CREATE TABLE " + table + " (at timestamptz)");

        cluster.appendFiles(table, writeCsv("at\n1880-01-01 07:03:58-04:56:02\n12000-01-01 00:00:00-05\n"));

        assertThat(cluster.fetchRows("SELECT * FROM " + table))
                .containsExactlyInAnyOrder("[\"1880-01-01T12:00:00Z\"]", "[\"+12000-01-01T05:00:00Z\"]");
    }

    @Test
    void aRealColumnOfNullsWidensForDecimalNumbers() throws IOException {
        cluster.addTable(table, writeParquet("SELECT 1 AS id, NULL::REAL AS price"));
        cluster.appendFiles(table, writeParquet("SELECT 2 AS id, NULL::REAL AS price"));

        cluster.appendFiles(table, writeParquet("SELECT 3 AS id, 19.99::DECIMAL(12,2) AS price"));
        cluster.appendFiles(table, writeCsv("id,price\n4,1234567.89\n"));

        assertThat(cluster.fetchRows("SELECT price FROM " + table + " WHERE id > 2 ORDER BY id"))
                .containsExactly("[19.99]", "[1234567.89]");
    }

    @Test
    void aLoadOmitsAColumnOnlyWithTheOptionOrIfTheTableDoes() {
        Path file = writeParquet("SELECT 1 AS id, [1, 2] AS tags");
        assertThatThrownBy(() -> cluster.addTable(table, file))
                .hasMessageContainingAll("[tags]", "unsupported_columns=omit");

        SourceOptions options = new SourceOptions(Map.of("unsupported_columns", "omit"), Map.of(), null, null);
        cluster.changeTable(Action.ADD, table, LoadCluster.createSource(file, Map.of(), options));
        cluster.appendFiles(table, writeParquet("SELECT 2 AS id, [3] AS tags"));

        assertThat(cluster.getReport()).containsExactly("Omitted column tags, whose type is unsupported.");
        assertThatThrownBy(() ->
                        cluster.appendFiles(table, writeParquet("SELECT 3 AS id, [4] AS tags, {'a': 1} AS address")))
                .hasMessageContaining("[tags, address]");
        assertThat(cluster.fetchRows("SELECT * FROM " + table + " ORDER BY id")).containsExactly("[1]", "[2]");
    }

    @Test
    void missingValuesDoNotMakeTextOfAColumnOfNulls() throws IOException {
        cluster.addTable(table, writeParquet("SELECT 1 AS id, NULL::DOUBLE AS refund"));

        cluster.appendFiles(table, writeCsv("id,refund\n2,NA\n"));

        assertThat(cluster.describeTable(table)).containsExactly("id INTEGER", "refund DOUBLE");
        assertThat(cluster.fetchRows("SELECT count(refund) FROM " + table)).containsExactly("[0]");
    }

    @Test
    void filesThatConflictWithEachOtherMayFitTheTable() {
        cluster.fetchRows("CREATE TABLE " + table + " (price numeric(6,2), month smallint)");
        Path directory = root.resolve(table);
        DuckDb.writeParquet(directory.resolve("month=01/a.parquet"), "SELECT 0.1::DOUBLE AS price");
        DuckDb.writeParquet(directory.resolve("month=02/a.parquet"), "SELECT 2.5 AS price");

        cluster.appendFiles(table, directory);

        assertThat(cluster.fetchRows("SELECT * FROM " + table + " ORDER BY 1"))
                .containsExactly("[\"0.10\",1]", "[\"2.50\",2]");
        DuckDb.writeParquet(directory.resolve("month=70000/a.parquet"), "SELECT 3 AS price");
        assertThatThrownBy(() -> cluster.appendFiles(table, directory))
                .hasMessageContaining("'70000' of column month is not a SMALLINT");
    }

    private void loadTable(Action action, Path file, Map<String, String> properties, Map<String, String> columnTypes) {
        cluster.changeTable(
                action,
                table,
                LoadCluster.createSource(file, properties, new SourceOptions(Map.of(), columnTypes, null, null)));
    }

    private static Path writeParquet(String query) {
        Path file = root.resolve(NAME_COUNT.incrementAndGet() + ".parquet");
        DuckDb.writeParquet(file, query);
        return file;
    }

    private static Path writeCsv(String text) throws IOException {
        return Files.writeString(root.resolve(NAME_COUNT.incrementAndGet() + ".csv"), text);
    }
}

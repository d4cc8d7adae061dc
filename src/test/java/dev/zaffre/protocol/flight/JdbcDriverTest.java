package dev.zaffre.protocol.flight;

import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.zaffre.bench.data.DatasetGenerator;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.Shard;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.lang.reflect.Method;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.Date;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Uses the stock Flight SQL JDBC driver, as a reporting tool does. */
@Timeout(120)
@Tag("slow")
class JdbcDriverTest {
    private static TestCluster cluster;
    private static Connection connection;

    @BeforeAll
    static void startCluster(@TempDir Path dataDirectory, @TempDir Path stateDirectory)
            throws IOException, SQLException {
        new DatasetGenerator(new DatasetSpec(5, 100_000, 1_000, 1_000), Shard.WHOLE).generate(dataDirectory, 2);
        cluster =
                TestCluster.start(dataDirectory, stateDirectory, 1, List.of("customer_profile:customer_id"), Map.of());
        connection = DriverManager.getConnection(
                cluster.getFlightUrl().replace("grpc:", "jdbc:arrow-flight-sql:") + "?useEncryption=false");
    }

    @AfterAll
    static void stopCluster() throws SQLException {
        connection.close();
        cluster.close();
    }

    @Test
    void everyTypeIsBoundAndReturned() throws SQLException {
        List<Object> values = List.of(
                true,
                (byte) -8,
                (short) 300,
                -70_000,
                1L << 40,
                1.5,
                0.1,
                new BigDecimal("-12.50"),
                new BigDecimal("123456789012345678901234.5"),
                "naïve",
                new byte[] {0, -1},
                Date.valueOf("2026-03-01"),
                Timestamp.valueOf("2026-03-01 08:30:00.123"));
        try (PreparedStatement statement = connection.prepareStatement("""
                SELECT ?::boolean, ?::tinyint, ?::smallint, ?::int, ?::bigint, ?::real, ?::double, ?::decimal(4,2),
                    ?::decimal(30,1), ?, ?::bytea, ?::date, ?::timestamp""")) {
            for (int index = 0; index < values.size(); index++) {
                statement.setObject(index + 1, values.get(index));
            }
            try (ResultSet rows = statement.executeQuery()) {
                assertThat(rows.next()).isTrue();
                for (int index = 0; index < values.size(); index++) {
                    assertThat(rows.getObject(index + 1)).isEqualTo(values.get(index));
                }
            }
        }
    }

    @Test
    void quotientsInstantsAndIntervalsAreReturned() throws SQLException {
        try (PreparedStatement statement =
                connection.prepareStatement("SELECT -1.0 / 8, TIMESTAMPTZ '2026-07-01 18:00+02', ?::interval * 2")) {
            statement.setString(1, "1 mon 2 days 03:00");
            try (ResultSet rows = statement.executeQuery()) {
                assertThat(rows.next()).isTrue();
                assertThat(rows.getBigDecimal(1)).isEqualByComparingTo("-0.125");
                assertThat(rows.getObject(2, Instant.class)).isEqualTo("2026-07-01T16:00:00Z");
                assertThat(rows.getString(3)).isEqualTo("P2M4DT6H");
            }
        }
    }

    @Test
    void aNumberIsBoundBesideAQuotient() throws SQLException {
        assertThat(runPrepared("SELECT ?::numeric::text", "0.25")).containsExactly("0.25");
        assertThat(runPrepared("SELECT (avg(amount) > ?)::text FROM sales", new BigDecimal("0.25")))
                .containsExactly("true");
    }

    @ParameterizedTest
    @ValueSource(strings = {"CASE WHEN id = 2 THEN ? ELSE total END", "CASE WHEN id = 2 THEN ? * id ELSE total END"})
    void aLongFractionRoundsNoOtherValue(String expression) throws SQLException {
        String sql = "SELECT (%s)::text FROM (VALUES (1, 12345678901234567.89), (2, 0)) t (id, total) WHERE id = 1";

        assertThat(new BigDecimal(runPrepared(sql.formatted(expression.replace("total", "total / 1")), 1.0 / 3)
                        .getFirst()))
                .isEqualByComparingTo("12345678901234567.89");
    }

    @ParameterizedTest
    @ValueSource(doubles = {1.0 / 3, 1e-5 / 3, 1e-30 / 3, 1e-200 / 3, 1e15 / 3})
    void aProductOfLongFractionsDoesNotOverflow(double factor) throws SQLException {
        String product = runPrepared(
                        "SELECT (max(sale_id * 0 + 1000000000000) * ? * ? * 1000000)::double::text FROM sales",
                        factor,
                        1.0 / 7)
                .getFirst();

        assertThat(Double.parseDouble(product)).isCloseTo(1e18 * factor / 7, withinPercentage(1e-10));
    }

    @Test
    void aNumericThatArrowWouldRoundAwayIsAnError() {
        assertThatThrownBy(() -> runPrepared("SELECT '1e-30'::numeric / 7"))
                .hasStackTraceContaining("cast the column to DOUBLE");
    }

    @Test
    void aPreparedStatementGivesTheRowsOfItsLiteralForm() throws SQLException {
        String sql = """
                SELECT sale_id, amount FROM sales
                WHERE sale_date >= %s AND quantity IN (%s, 7) AND channel <> %s AND amount > %s ORDER BY 1 LIMIT %s""";
        try (PreparedStatement statement = connection.prepareStatement(sql.replace("%s", "?"))) {
            for (int quantity = 1; quantity <= 2; quantity++) {
                statement.setDate(1, Date.valueOf("2026-01-01"));
                statement.setInt(2, quantity);
                statement.setString(3, "web");
                statement.setBigDecimal(4, new BigDecimal("10.50"));
                statement.setInt(5, 20);

                assertThat(readRows(statement.executeQuery()))
                        .hasSize(20)
                        .isEqualTo(runQuery(sql.formatted("'2026-01-01'", quantity, "'web'", "10.5", 20)));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(quantity * %s) FROM sales",
                "SELECT sum(sale_id * (1 - %s)) FROM sales",
                "SELECT sum(amount / %s) FROM sales",
                "SELECT count(*) * %s FROM sales",
                "SELECT sum(amount) * %s FROM sales",
                "SELECT sum(CASE WHEN quantity > 2 THEN %s ELSE 0 END) FROM sales",
                "SELECT min(coalesce(customer_id, %s)) FROM sales",
                "SELECT count(*) FROM sales WHERE quantity >= %s",
                "SELECT count(*) FROM sales WHERE quantity IN (%s, 7)",
                "SELECT count(*) FROM sales WHERE sale_id = %s",
                "SELECT count(*) FROM sales WHERE sale_id BETWEEN %s AND 1000",
                "SELECT count(*) FROM sales WHERE amount > %s",
                "SELECT count(*) FROM sales WHERE amount::real >= %s",
                "SELECT count(*) FROM (SELECT 1 FROM sales GROUP BY sale_date, store_id HAVING count(*) >= %s) t",
                "SELECT count(*) FROM (SELECT 1 FROM sales GROUP BY sale_date, store_id HAVING sum(amount) > %s) t",
                "SELECT CAST(%s AS int)",
                "SELECT CAST(%s AS decimal(5,1))"
            })
    void aNumberOfAnyClassGivesTheResultOfItsLiteral(String sql) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql.formatted("?"))) {
            for (Object value : List.of(0.9, 2.5f, 100, -3L, new BigDecimal("99.505"))) {
                statement.setObject(1, value);
                assertThat(readRows(statement.executeQuery()))
                        .as("%s", value)
                        .isEqualTo(runQuery(sql.formatted(value)));
            }
        }
    }

    @Test
    void anIntegerDividedByAFractionOfAnyClassGivesTheResultOfItsLiteral() throws SQLException {
        for (Object value : List.of(0.9, 2.5f, new BigDecimal("99.505"))) {
            assertThat(runPrepared("SELECT sum(quantity / ?) FROM sales", value))
                    .isEqualTo(runQuery("SELECT sum(quantity / " + value + ") FROM sales"));
        }
    }

    @Test
    void aLongThatNoDoubleHoldsIsKeptOrRefused() throws SQLException {
        long value = (1L << 60) + 1;
        assertThat(runPrepared("SELECT ?::bigint", value)).containsExactly("" + value);
        assertThat(runPrepared("SELECT ? - " + (value - 1), value)).containsExactly("1");
        assertThat(runPrepared("SELECT store_id FROM store WHERE store_id + " + (value - 1) + " = ?", value))
                .containsExactly("1");
        assertThat(runPrepared("SELECT 1 FROM sales WHERE sale_id = ?", value)).isEmpty();
        assertThat(runPrepared("SELECT count(*) < ? FROM store", Long.MAX_VALUE))
                .containsExactly("true");
        assertThatThrownBy(() -> runPrepared("SELECT 1 + ?", value)).hasStackTraceContaining("?::bigint");
        assertThatThrownBy(() -> runPrepared("SELECT ?::int", 1L << 40)).hasStackTraceContaining("ARITHMETIC_ERROR");
    }

    @Test
    void aWholeNumberNeedsNoCastIfTheDivisionHasOneMeaning() throws SQLException {
        String source = " FROM (VALUES (7), (0)) t(quantity) WHERE quantity > 0";
        assertThat(runPrepared("SELECT quantity * ? / ? = 5.25" + source, 1.5, 2))
                .containsExactly("true");
        assertThat(runPrepared("SELECT left('abcde', quantity / ?)" + source, 2))
                .containsExactly("abc");
        assertThatThrownBy(() -> runPrepared("SELECT left('abcde', quantity / ?), quantity / ?" + source, 2, 2))
                .hasStackTraceContaining("Parameter 2 is a whole number");
    }

    @Test
    void aUnitOfTimeCanBeAParameter() throws SQLException {
        assertThat(runPrepared("SELECT date_add(?, 1, DATE '2026-01-01')::text", "month"))
                .containsExactly("2026-02-01");
        assertThat(runPrepared("SELECT date_diff(?, DATE '2026-01-01', DATE '2026-01-02')", "hour"))
                .containsExactly("24");
    }

    @Test
    void aValueThatTheDriverMakesAmbiguousNeedsACast() throws SQLException {
        String source = " FROM (VALUES (7, DATE '2026-01-10'), (0, NULL)) t(quantity, sale_date) WHERE quantity > 0";
        for (String expression : List.of("quantity / ?", "quantity * ? / 4")) {
            assertThatThrownBy(() -> runPrepared("SELECT " + expression + source, 2.0))
                    .hasStackTraceContaining("?::int or ?::double");
        }
        assertThat(runPrepared("SELECT quantity / ? = 2.8" + source, 2.5)).containsExactly("true");
        assertThat(runPrepared("SELECT quantity / ?::int" + source, 2)).containsExactly("3");
        assertThatThrownBy(() -> runPrepared("SELECT sale_date - ?" + source, 7))
                .hasStackTraceContaining("?::date or ?::int");
        Date date = Date.valueOf("2026-01-03");
        assertThatThrownBy(() -> runPrepared("SELECT ? + quantity" + source, date))
                .hasStackTraceContaining("?::date or ?::int");
        assertThat(runPrepared("SELECT sale_date - ? = 7" + source, date)).containsExactly("true");
        assertThat(runPrepared("SELECT ? - quantity = 3" + source, 10)).containsExactly("true");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT abs(store_id - %s) / 2 FROM store WHERE store_id = 7",
                "SELECT max(store_id + %s) / 2 FROM store WHERE store_id = 7",
                "SELECT max(store_id + %s) OVER () / 2 FROM store WHERE store_id = 7",
                "SELECT x / 2 FROM (SELECT store_id + %s AS x FROM store WHERE store_id = 7) s",
                "SELECT 10 / (SELECT store_id + %s FROM store WHERE store_id = 6)"
            })
    void aWholeNumberThatReachesADivisionIndirectlyNeedsACast(String sql) throws SQLException {
        assertThatThrownBy(() -> runPrepared(sql.formatted("?"), 2.0)).hasStackTraceContaining("?::int or ?::double");
        assertThat(runPrepared(sql.formatted("?"), 2.5)).isEqualTo(runQuery(sql.formatted("2.5")));
        assertThat(runPrepared(sql.formatted("?::int"), 2)).isEqualTo(runQuery(sql.formatted("2")));
    }

    @Test
    void aWholeNumberThatDoesNotAffectADivisionNeedsNoCast() throws SQLException {
        assertThat(runPrepared("SELECT store_id / 2 + ? FROM store WHERE store_id = 7", 2))
                .containsExactly("5");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM sales WHERE extract(month FROM sale_date) = ?",
                "SELECT count(*) FROM sales WHERE extract(month FROM sale_date::timestamp) IN (?, 13)",
                "SELECT count(*) FROM (SELECT extract(month FROM sale_date) AS m FROM sales GROUP BY 1) s WHERE m = ?"
            })
    void aFractionEqualsNoMonth(String sql) throws SQLException {
        assertThat(runPrepared(sql, 1)).doesNotContain("0");
        assertThat(runPrepared(sql, 1.5)).containsExactly("0");
    }

    @Test
    void aNumberIsNotRoundedToFitItsContext() throws SQLException {
        long value = (1L << 60) + 1;
        assertThat(runPrepared("SELECT store_id FROM store WHERE $1 = 0 OR store_id + " + (value - 1) + " = $1", value))
                .containsExactly("1");
        assertThat(runPrepared("SELECT count(*) FROM sales WHERE sale_id % 10 = ?", 2.5))
                .containsExactly("0");
        assertThatThrownBy(() -> runPrepared("SELECT 0 + ?", Long.MAX_VALUE - 100))
                .hasStackTraceContaining("?::bigint");
    }

    @Test
    void aTimestampThatIsBoundAsTextKeepsItsMicroseconds() throws SQLException {
        String text = "2026-03-01 08:30:00.123456";
        assertThat(runPrepared("SELECT ?::text::timestamp::text", text)).containsExactly(text);
    }

    @Test
    void aParameterSuppliesTheKeyOfALookupTable() throws SQLException {
        try (PreparedStatement statement =
                connection.prepareStatement("SELECT customer_id FROM customer_profile WHERE customer_id = ?")) {
            String key = runQuery("SELECT min(customer_id) FROM sales JOIN customer_profile USING (customer_id)")
                    .getFirst();
            statement.setLong(1, Long.parseLong(key));
            assertThat(readRows(statement.executeQuery())).containsExactly(key);
            statement.setNull(1, Types.BIGINT);
            assertThat(readRows(statement.executeQuery())).isEmpty();
        }
    }

    @Test
    void failuresKeepTheirCodeAndMessage() {
        assertThatThrownBy(() -> runQuery("SELECT * FROM missing"))
                .isInstanceOf(SQLException.class)
                .hasMessageContaining("INVALID_SQL: At line 1, column 15: Table 'missing' not found");
        assertThatThrownBy(() -> runQuery("SELECT 1 / (sale_id - (SELECT max(sale_id) FROM sales)) FROM sales"))
                .hasMessageContaining("ARITHMETIC_ERROR");
    }

    @Test
    void closingAResultSetDeletesItsQuery() throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery("SELECT repeat(sale_id::text, 200) FROM sales")) {
            assertThat(rows.next()).isTrue();
            assertThat(cluster.sumMetric("zaffre_open_queries")).isEqualTo(1);
        }

        waitUntil("the query is deleted", () -> cluster.sumMetric("zaffre_open_queries") == 0);
    }

    @Test
    void metadataListsTablesColumnsAndKeys() throws SQLException {
        DatabaseMetaData metadata = connection.getMetaData();

        assertThat(readColumns(metadata.getTables(null, null, "%", null), "TABLE_NAME"))
                .containsExactly("customer_profile", "product", "sales", "store");
        assertThat(readColumns(metadata.getTables("", "%", "S_%", new String[] {"TABLE"}), "TABLE_NAME"))
                .containsExactly("sales", "store");
        assertThat(readColumns(metadata.getTables(null, null, "%\\_%", null), "TABLE_NAME"))
                .containsExactly("customer_profile");
        assertThat(readRows(metadata.getTables(null, "other", "%", null))).isEmpty();
        assertThat(readRows(metadata.getTables(null, null, "%", new String[] {"VIEW"})))
                .isEmpty();
        assertThat(readColumns(metadata.getColumns(null, null, "sales", "amount"), "TYPE_NAME", "DECIMAL_DIGITS"))
                .containsExactly("DECIMAL 2");
        assertThat(readColumns(metadata.getPrimaryKeys(null, null, "customer_profile"), "COLUMN_NAME"))
                .containsExactly("customer_id");
        assertThat(readRows(metadata.getImportedKeys(null, null, "sales"))).isEmpty();
        assertThat(metadata.getDatabaseProductName()).isEqualTo("Zaffre");
    }

    @Test
    void tablesAreInThePublicSchema() throws SQLException {
        DatabaseMetaData metadata = connection.getMetaData();

        assertThat(readColumns(metadata.getCatalogs(), "TABLE_CAT")).containsExactly("");
        assertThat(readColumns(metadata.getSchemas(), "TABLE_SCHEM")).containsExactly("public");
        assertThat(readRows(metadata.getSchemas(null, "other"))).isEmpty();
        assertThat(readColumns(metadata.getTables(null, "public", "store", null), "TABLE_SCHEM", "TABLE_NAME"))
                .containsExactly("public store");
        assertThat(readColumns(metadata.getPrimaryKeys(null, "public", "customer_profile"), "TABLE_SCHEM"))
                .containsExactly("public");
        assertThat(runQuery("SELECT count(*) FROM public.store")).containsExactly("1000");
    }

    @Test
    void everyMetadataPropertyHasAValue() throws ReflectiveOperationException, SQLException {
        for (Method method : DatabaseMetaData.class.getMethods()) {
            if (method.getParameterCount() == 0 && method.invoke(connection.getMetaData()) instanceof ResultSet rows) {
                readRows(rows);
            }
        }
        assertThat(connection.getMetaData().supportsFullOuterJoins()).isTrue();
        assertThat(connection.getMetaData().supportsTransactions()).isFalse();
    }

    private static List<String> runQuery(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            return readRows(statement.executeQuery(sql));
        }
    }

    @Test
    @ExpectedToFail("The driver converts a timestamp to milliseconds before it reads the parameter's type")
    void setTimestampKeepsItsMicroseconds() throws SQLException {
        String text = "2026-03-01 08:30:00.123456";

        assertThat(runPrepared("SELECT ?::timestamp::text", Timestamp.valueOf(text)))
                .containsExactly(text);
    }

    @Test
    @ExpectedToFail("The driver truncates a fraction for BIGINT, the only type in which it sends every long exactly")
    void aFractionEqualsNoLargeInteger() throws SQLException {
        assertThat(runPrepared("SELECT n FROM (VALUES (2), (9007199254740993)) t(n) WHERE n = ?", 2.5))
                .isEmpty();
    }

    @Test
    @ExpectedToFail("The driver sends a date as its day number where the parameter's type is numeric")
    void aDateThatIsAddedToAnIntegerStaysADate() throws SQLException {
        assertThat(runPrepared("SELECT 7 + ?", Date.valueOf("2026-01-03"))).containsExactly("2026-01-10");
    }

    private static List<String> runPrepared(String sql, Object... values) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int index = 0; index < values.length; index++) {
                statement.setObject(index + 1, values[index]);
            }
            return readRows(statement.executeQuery());
        }
    }

    private static List<String> readRows(ResultSet rows) throws SQLException {
        String[] names = new String[rows.getMetaData().getColumnCount()];
        for (int index = 0; index < names.length; index++) {
            names[index] = rows.getMetaData().getColumnLabel(index + 1);
        }
        return readColumns(rows, names);
    }

    private static List<String> readColumns(ResultSet rows, String... names) throws SQLException {
        List<String> lines = new ArrayList<>();
        try (rows) {
            while (rows.next()) {
                StringJoiner line = new StringJoiner(" ");
                for (String name : names) {
                    line.add(rows.getString(name));
                }
                lines.add(line.toString());
            }
        }
        return lines;
    }
}

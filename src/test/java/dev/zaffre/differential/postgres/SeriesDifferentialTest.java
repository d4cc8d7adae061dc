package dev.zaffre.differential.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.sql.Types;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGStatement;
import org.postgresql.util.PGobject;

/** Compares the results that depend on the type of a series, a list or a derived column. */
@EnabledIf(PostgresServer.IS_REQUIRED_OR_INSTALLED)
@Tag("slow")
class SeriesDifferentialTest extends ParameterDifferentialFixture {
    private static final Timestamp NOON = Timestamp.from(NOON_IN_NEW_YORK);
    private static final String INSTANT_TEXT_QUERY =
            "SELECT concat(t::text, t, ' ' || t, t::timestamp) FROM (SELECT ?::timestamptz AS t) s";

    /** New York skips 02:30 on 10 March 2024, and repeats 01:30 on 3 November. */
    @ParameterizedTest
    @CsvSource({"2024-03-08 01:30, 1 day", "2024-11-01 00:30, 1 day 1 hour", "2024-01-10 01:30, 1 month"})
    void aSeriesWithVariableBoundsAddsItsStepToThePreviousElement(String start, String step) throws SQLException {
        String sql =
                ("SELECT extract(epoch FROM x) FROM sample, generate_series(TIMESTAMPTZ '%s' + id * INTERVAL '1 hour',"
                                + " TIMESTAMPTZ '%1$s' + 4 * INTERVAL '%s', INTERVAL '%2$s') x WHERE id < 3 ORDER BY 1")
                        .formatted(start, step);
        assertRowsInNewYork(sql, NOON, readRows(newYorkOracle, sql, NOON));
    }

    @ParameterizedTest
    @ValueSource(strings = {"date[]", "timestamp[]", "time[]", "text[]", "timestamp[]::timestamptz[]::date[]"})
    void anArrayOfInstantsIsCastInTheZoneOfTheSession(String type) throws SQLException {
        String sql =
                "SELECT a::%s::text FROM (SELECT id, ARRAY[to_timestamp(1767225600 + id * 3600), NULL] AS a FROM sample) t ORDER BY id"
                        .formatted(type);
        assertRowsInNewYork(sql, NOON, readRows(newYorkOracle, sql, NOON));
    }

    @Test
    void eachReferenceToAViewDrawsItsOwnRandomValues() throws SQLException {
        for (String name : List.of("first_draw", "second_draw")) {
            executeSql(connection, "CREATE VIEW " + name + " AS SELECT random() AS draw, id FROM sample");
        }
        for (String name : List.of("first_draw", "second_draw")) {
            String pairs = "WITH pair AS (SELECT a.draw AS x, b.draw AS y FROM first_draw a JOIN " + name
                    + " b USING (id)) SELECT count(*) FROM pair p JOIN pair q ON ";
            assertRows(pairs + "p.x = q.y", NOON, List.of("0"));
            assertRows(pairs + "p.x = q.x AND p.y = q.y", NOON, List.of("24"));
        }
    }

    /** At 03:00 UTC, the day has 23 hours in New York, and four in UTC. */
    @ParameterizedTest
    @ValueSource(strings = {"timestamptz", "timestamp", "date"})
    void aSeriesFromATruncatedInstantCoversTheDayOfTheClientZone(String type) throws SQLException {
        String sql = "SELECT count(*) FROM generate_series(date_trunc('day', %s)::%s, %1$s, INTERVAL '1 hour') g(x)"
                .formatted("to_timestamp(1731466800)", type);
        assertThat(readRows(newYorkOracle, sql, NOON)).containsExactly("23");
        assertRowsInNewYork(sql, NOON, List.of("23"));
        assertRows(sql, NOON, List.of("4"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT to_char(x, 'MM-DD HH24') FROM SERIES",
                "SELECT extract(epoch FROM x) FROM SERIES",
                "SELECT id FROM SERIES JOIN sample ON date_trunc('day', INSTANT) = x",
                "SELECT id FROM SERIES JOIN sample ON INSTANT::date = date(x) WHERE INSTANT < ?",
                "SELECT id FROM SERIES JOIN sample ON INSTANT >= x::date AND INSTANT < x::date + 1",
                "SELECT id FROM SERIES JOIN sample ON sold_at = x + INTERVAL '1 day'",
                "SELECT extract(epoch FROM y) FROM (SELECT x + INTERVAL '1 day' FROM SERIES INTERSECT SELECT INSTANT FROM sample) s(y)",
                "SELECT current_date = date_trunc('day', now()) AND localtimestamp = now()::timestamp FROM SERIES"
            })
    void aSeriesOfTruncatedInstantsMatchesTheLocalFieldsOfOtherInstants(String query) throws SQLException {
        String series = "generate_series(date_trunc('week', %s), date_trunc('day', %1$s), INTERVAL '1 day') g(x)"
                .formatted("to_timestamp(1767236400)");
        String sql = addEvents(query.replace("SERIES", series));
        assertRowsInNewYork(sql, NOON, readRows(newYorkOracle, sql, NOON));
    }

    @Test
    void anHourlySeriesFollowsDaylightSavingTime() throws SQLException {
        String sql = "SELECT count(*) FROM generate_series(date_trunc('day', %s), %1$s, INTERVAL '1 hour') g"
                .formatted("to_timestamp(1772989200)");
        assertRowsInNewYork(sql, NOON, readRows(newYorkOracle, sql, NOON));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM SERIES LEFT JOIN sample ON sale_date = x::date WHERE x > CLOCK + INTERVAL '9 hours'",
                "SELECT id FROM SERIES JOIN sample ON sold_at = x WHERE x <= to_timestamp(1767297600)",
                "SELECT id FROM SERIES JOIN sample ON sold_at = x WHERE x > ?",
                "SELECT to_char(x, 'MM-DD HH24') FROM SERIES",
                "SELECT to_char(x + INTERVAL '1 day', 'MM-DD HH24') FROM SERIES",
                "SELECT to_char(x AT TIME ZONE 'Asia/Tokyo', 'MM-DD HH24') FROM SERIES",
                "SELECT to_char(x, 'HH24 ') || to_char(x AT TIME ZONE 'Asia/Tokyo', 'HH24') FROM SERIES",
                "SELECT to_char(x, 'HH24 ') || count(id) FROM SERIES LEFT JOIN sample ON INSTANT = x GROUP BY x",
                "SELECT extract(hour FROM x) + id FROM SERIES JOIN sample ON sold_at AT TIME ZONE 'UTC' = x",
                "SELECT extract(hour FROM x) FROM SERIES WHERE x < '2026-01-01 20:00+00'",
                "SELECT extract(day FROM x) + extract(epoch FROM least(to_timestamp(1767297600), x)) FROM SERIES",
                "SELECT extract(day FROM x) + extract(epoch FROM lead(x, 1, CLOCK) OVER (ORDER BY x) - x) FROM SERIES",
                "SELECT extract(day FROM x) + extract(epoch FROM x) FROM SERIES",
                "SELECT to_char(x, 'HH24 ') || id FROM SERIES JOIN (SELECT id, INSTANT AS x FROM sample) s USING (x)",
                "SELECT to_char(x, 'HH24 ') || id FROM SERIES LEFT JOIN (SELECT id, INSTANT AS x FROM sample) s USING (x)",
                "SELECT count(*) FROM (SELECT x FROM SERIES WHERE to_char(x, 'MM') = '01' EXCEPT SELECT INSTANT FROM sample) s",
                "SELECT count(*) FROM (SELECT x FROM SERIES WHERE to_char(x, 'MM') = '01' EXCEPT SELECT x FROM SERIES) s",
                "SELECT count(to_char(x, 'DD')) + count(nullif(x, to_timestamp(1767344400))) FROM SERIES",
                "SELECT count(to_char(x, 'DD')) + count(DISTINCT least(x, '2026-01-01 20:00+00')) FROM SERIES",
                "SELECT count(*) FROM SERIES GROUP BY date_trunc('day', x)"
            })
    void aSeriesUpToTheClockHasLocalFieldsAndKeepsItsInstants(String query) throws SQLException {
        String sql = addEvents(
                query.replace("SERIES", "generate_series(?, CLOCK + INTERVAL '20 hours', INTERVAL '1 hour') g(x)"));
        assertRowsInNewYork(sql, NOON, readRows(newYorkOracle, sql, NOON));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "generate_series(DATE '2026-01-01', ?, INTERVAL '1 hour')",
                "generate_series(?, DATE '2026-01-02', '1 hour')",
                "sample WHERE sale_date IN (?, TIMESTAMP '2020-01-01')",
                "sample WHERE sale_date NOT IN (?, DATE '2026-01-03', TIMESTAMP '2020-01-01')",
                "sample WHERE sale_date IN (?, sold_at + INTERVAL '1 minute')",
                "sample WHERE sale_date = ANY (ARRAY[?, sold_at + INTERVAL '1 minute'])",
                "sample WHERE ? IN (DATE '2026-01-01', TIMESTAMP '2020-01-01')"
            })
    void aParameterKeepsItsTimeOfDay(String source) throws SQLException {
        String sql = "SELECT count(*) FROM " + source;
        assertOracleRows(sql, "2026-01-01 10:30");
        assertRowsInNewYork(sql, NOON, readRows(newYorkOracle, sql, NOON));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM sample WHERE quantity IN (?, 1.5)",
                "SELECT ? IN (1, 2.5)",
                "SELECT count(*) FROM sample WHERE ? IN (0, 2.5, amount, NULL)",
                "SELECT count(*) FROM sample WHERE ? IN (quantity, 0.5, '2')",
                "SELECT ? = ANY (ARRAY[1, 2.5])",
                "SELECT sum(g) FROM generate_series(?, 10, 0.5) g",
                "SELECT sum(g) FROM generate_series(1, ?, 0.5) g",
                "SELECT sum(g) FROM generate_series(1, 9.5, ?) g"
            })
    void aParameterKeepsItsFraction(String sql) throws SQLException {
        assertOracleRows(sql, "2.5");
        assertThat(describeParameter(connection, sql)).isEqualTo(describeParameter(server.getConnection(), sql));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT date_trunc('month', sale_date) FROM sample",
                "SELECT max(date_trunc('month', sale_date)) + INTERVAL '1 day' FROM sample",
                "SELECT date_trunc('week', sale_date) FROM sample UNION SELECT sold_at FROM sample",
                "SELECT m::timestamp FROM (SELECT date_trunc('month', sale_date) AS m FROM sample) months",
                "SELECT * FROM generate_series(DATE '2026-01-01', DATE '2026-01-02', INTERVAL '1 day')",
                "SELECT * FROM generate_series(DATE '2026-01-01', TIMESTAMP '2026-01-02', INTERVAL '1 day')",
                "SELECT * FROM generate_series('2026-01-01', '2026-01-02', INTERVAL '1 day')"
            })
    void aDerivedDateConvertsInTheDirectionOfItsType(String query) throws SQLException {
        assertOracleRows(
                "SELECT to_char(t AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Tokyo', 'MM-DD HH24') FROM (" + query
                        + ") times(t) ORDER BY 1",
                "");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(g) / 7 FROM SERIES",
                "SELECT sum(g) / ? FROM SERIES",
                "SELECT 99 / nullif(sum(g), 0.0) FROM SERIES",
                "SELECT sum(nullif(g, 1.0)) / 4 FROM SERIES",
                "SELECT sum(nullif(g, 1::bigint)) / 4 FROM SERIES",
                "SELECT -sum(g * g + 1) / count(*) / 2 FROM SERIES",
                "SELECT 100 * sum(CASE WHEN g > 3 THEN g END) / nullif(sum(g), 0) FROM SERIES",
                "SELECT 100 * g / sum(g) OVER () FROM SERIES",
                "SELECT (SELECT sum(g) FROM SERIES) / 7",
                "SELECT sum(g) / 7 FROM (SELECT g FROM SERIES UNION ALL SELECT 2) u",
                "SELECT sum(n) / count(*) FROM (SELECT ntile(4) OVER (ORDER BY id) AS n FROM sample) tiles",
                "SELECT sum(g) / 4 + sum(g::bigint) / 4 + sum(g)::numeric / 4 + sum(g) / 4.0 + round(sum(g), 0) / 4 FROM SERIES",
                "SELECT sum(g) / extract(day FROM DATE '2026-01-04') FROM SERIES",
                "SELECT sum(id) / 4 FROM SERIES(id) LEFT JOIN sample USING (id)",
                "SELECT sum(quantity) / 4 FROM SERIES(quantity) JOIN sample USING (quantity)",
                "SELECT sum(g + id) / 4 FROM SERIES, sample WHERE id = 1",
                "SELECT sum(s) / 4 FROM (SELECT sum(g) AS s FROM SERIES) sums",
                "SELECT s / 4 FROM (SELECT sum(g)::numeric AS s FROM SERIES) sums",
                "SELECT sum(g) / 4 FROM generate_series(1, 10::bigint) g"
            })
    void aSumDividesByItsTypeInPostgres(String query) throws SQLException {
        assertOracleRows(query.replace("SERIES", "generate_series(1, 10) g") + " ORDER BY 1", "7");
    }

    @Test
    void aFormattedSeriesMatchesAFormattedInstant() throws SQLException {
        aSeriesUpToTheClockHasLocalFieldsAndKeepsItsInstants(
                "SELECT id FROM SERIES JOIN sample ON to_char(INSTANT, 'DD HH24') = to_char(x, 'DD HH24')");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "date_trunc('month', to_timestamp(1767495600))::date",
                "date_trunc('day', ?::timestamptz)::timestamp",
                "date_trunc('day', coalesce(?, now()))::timestamp"
            })
    void aSeriesFromALocalTimeEndsInTheClientZone(String start) throws SQLException {
        String sql =
                "SELECT count(*) FROM generate_series(" + start + ", to_timestamp(1767495600), INTERVAL '1 hour') g";
        assertRowsInNewYork(sql, NOON, readRows(newYorkOracle, sql, NOON));
    }

    @Test
    void aSeriesStartsInTheMonthOfTheClientZone() throws SQLException {
        aSeriesFromALocalTimeEndsInTheClientZone("date_trunc('month', to_timestamp(1767236400))::date");
    }

    @Test
    void aSeriesInNullifHasLocalFields() throws SQLException {
        aSeriesUpToTheClockHasLocalFieldsAndKeepsItsInstants(
                "SELECT to_char(x, 'DD HH24') FROM SERIES WHERE nullif(x, to_timestamp(1767344400)) IS NULL");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'2026-01-03 10:00' IN (sale_date, sold_at)",
                "'2026-01-03 10:00' IN (DATE '2026-01-03', sold_at)",
                "'5' IN (quantity, id, amount::text)",
                "'5' NOT IN (1, 2.5, id::text)"
            })
    void aStringHasTheTypeOfEachColumnOfAList(String condition) throws SQLException {
        assertOracleRows("SELECT count(*) FROM sample WHERE " + condition, "");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DATE '2026-01-01', ?", "?, DATE '2026-01-02'"})
    void aBoundBesideADateIsAnInstant(String bounds) throws SQLException {
        String sql = "SELECT count(*) FROM generate_series(" + bounds + ", INTERVAL '1 hour') g";
        assertThat(describeParameter(connection, sql)).isEqualTo("timestamptz");
        assertRows(sql, "2026-01-01 14:00+02", List.of("13"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT date(?)",
                "SELECT id FROM sample WHERE sale_date = date(?)",
                "SELECT count(*) FROM generate_series(?, '2026-01-03', INTERVAL '1 hour') g",
                "SELECT extract(hour FROM g) FROM generate_series(?, ?, INTERVAL '1 hour') g",
                "SELECT count(*) FROM generate_series(date_trunc('month', DATE '2026-01-03'), ?, INTERVAL '1 hour') g"
            })
    void anUntypedTimeArgumentKeepsItsOffset(String sql) throws SQLException {
        assertThat(describeParameter(connection, sql)).isEqualTo("timestamptz");
        String value = "2026-01-02 01:00+02";
        assertThat(readRows(connection, sql, value)).isEqualTo(readRows(server.getConnection(), sql, value));
        assertThat(readRows(newYorkConnection, sql, value)).isEqualTo(readRows(newYorkOracle, sql, value));
        // An inlined value is a literal, for which date() is a cast and ignores the offset.
        try (Connection oracle = connectFromZone("UTC", getOracleUrl() + "&preferQueryMode=simple")) {
            assertThat(readRows(simpleConnection, sql, value)).isEqualTo(readRows(oracle, sql, value));
        }
    }

    @Test
    void theTextOfAnInstantHasItsOffset() throws SQLException {
        assertOracleRows(INSTANT_TEXT_QUERY, "2026-01-02 01:00:00.5+02");
    }

    @Test
    void theTextOfAnInstantHasItsOffsetBeforeItsEra() throws SQLException {
        assertOracleRows(INSTANT_TEXT_QUERY, "0044-03-15 00:00+00 BC");
    }

    @ParameterizedTest
    @ValueSource(strings = {"infinity", "-infinity"})
    void theTextOfAnInfiniteInstantHasNoOffset(String value) throws SQLException {
        assertOracleRows(INSTANT_TEXT_QUERY, value);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"?::timestamptz", "date_trunc('month', ?::timestamptz)", "?::timestamptz - INTERVAL '1 day'"})
    void aSeriesKeepsTheFieldsOfAStringBound(String start) throws SQLException {
        assertNewYorkOracleRows(
                "SELECT to_char(x, 'MM-DD HH24') FROM generate_series(" + start
                        + ", ?::timestamptz, INTERVAL '1 day') x ORDER BY 1",
                "2026-02-01");
    }

    @Test
    void betweenConvertsASeriesElementBesideAString() throws SQLException {
        assertNewYorkOracleRows(
                "SELECT count(x::date) FROM generate_series(?::timestamptz, ?::timestamptz + INTERVAL '5 hours', INTERVAL '1 hour') x,"
                        + " (VALUES (1769929200)) v(seconds) WHERE coalesce(to_timestamp(seconds), 'infinity') BETWEEN x AND '2030-01-01'",
                "2026-02-01 00:00-05");
    }

    @ParameterizedTest
    @ValueSource(strings = {"extract(epoch FROM %s)", "%s AT TIME ZONE 'UTC'"})
    void aTruncatedDateColumnStartsInTheClientZone(String conversion) throws SQLException {
        aSeriesUpToTheClockHasLocalFieldsAndKeepsItsInstants(
                "SELECT id FROM generate_series(date_trunc('day', CLOCK), CLOCK, INTERVAL '1 day') x JOIN sample ON "
                        + conversion.formatted("date_trunc('day', sale_date)") + " = " + conversion.formatted("x"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "least(x, 'epoch')",
                "least(x, 'epoch'::timestamptz)",
                "least(now(), 'epoch')",
                "least(x::timestamp, 'epoch')"
            })
    void epochIsAnInstantBesideAnInstant(String time) throws SQLException {
        aSeriesOfTruncatedInstantsMatchesTheLocalFieldsOfOtherInstants(
                "SELECT to_char(%s, 'YYYY HH24 ') || extract(epoch FROM %1$s)::bigint FROM SERIES".formatted(time));
    }

    @Test
    void aStringParameterKeepsItsDateBesideASeries() throws SQLException {
        assertNewYorkOracleRows(
                "SELECT ?::timestamptz::date FROM generate_series(date_trunc('day', to_timestamp(0)), to_timestamp(0), INTERVAL '1 day') x",
                "2026-02-01");
    }

    @Test
    void aConstantTextColumnKeepsItsDateBesideASeries() throws SQLException {
        aSeriesOfTruncatedInstantsMatchesTheLocalFieldsOfOtherInstants(
                "SELECT first_day::timestamptz::date FROM (SELECT '2026-02-01' AS first_day) p, SERIES");
    }

    @Test
    void aParameterSeriesMatchesTheFieldsOfAZonedColumn() throws SQLException {

        assertNewYorkOracleRows(
                "SELECT count(*) FROM generate_series(?::timestamptz, ?::timestamptz, INTERVAL '1 hour') x"
                        + " JOIN zoned ON to_char(happened_at, 'DD HH24') = to_char(x, 'DD HH24')",
                "2026-01-01 07:00-05");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "date_trunc('month', sale_date)::text = date_trunc('month', INSTANT)::text",
                "concat(id, '/', sold_at AT TIME ZONE 'UTC') = concat(id, '/', INSTANT)"
            })
    void equalInstantsHaveEqualText(String condition) throws SQLException {
        assertOracleRows(addEvents("SELECT count(*) FROM sample WHERE " + condition), "");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT least(now(), DATE '2024-03-31')::date FROM SERIES",
                "SELECT date_trunc('month', greatest(to_timestamp(0), '2024-03-01'))::date FROM SERIES",
                "SELECT coalesce(to_timestamp(nullif(id, id)), sold_at)::date FROM SERIES, sample",
                "SELECT count(*) FROM SERIES, sample WHERE sale_date >= least(now(), DATE '2026-01-05')",
                "SELECT x::date FROM (SELECT x FROM SERIES UNION ALL SELECT CLOCK UNION ALL SELECT DATE '2024-03-01') u",
                "SELECT t::date FROM SERIES, (VALUES (CLOCK), (DATE '2024-03-01'), (NULL)) v(t)",
                "SELECT extract(epoch FROM t) FROM (SELECT CLOCK::date FROM SERIES UNION SELECT CLOCK) u(t)",
                "SELECT to_char(x, 'DD HH24') FROM (SELECT x FROM SERIES EXCEPT SELECT sold_at AT TIME ZONE 'UTC' FROM sample) u",
                "SELECT count(*) FROM (SELECT x FROM SERIES UNION ALL SELECT NULL) u WHERE x <= to_timestamp(1767150000)"
            })
    void aLocalTimeKeepsItsFieldsBesideAnInstant(String query) throws SQLException {
        aSeriesOfTruncatedInstantsMatchesTheLocalFieldsOfOtherInstants(query);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT x FROM generate_series(CLOCK - INTERVAL '6 hours', date_trunc('day', CLOCK) + INTERVAL '1 day', '1 hour') x WHERE x <= CLOCK",
                "SELECT x AT TIME ZONE 'UTC' FROM generate_series(date_trunc('week', CLOCK)::date, CLOCK::date, '1 day') x",
                "SELECT x::date FROM generate_series(?::timestamptz, CLOCK + INTERVAL '20 hours', INTERVAL '1 hour') x"
            })
    void aSeriesFromAnInstantIsNotShifted(String query) throws SQLException {
        aSeriesUpToTheClockHasLocalFieldsAndKeepsItsInstants(query);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Asia/Kolkata", "Asia/Kathmandu", "America/St_Johns"})
    void anHourStartsInTheClientZone(String zone) throws SQLException {
        try (Connection database = connectFromZone(zone, getUrl("extended"));
                Connection oracle = connectFromZone(zone, getOracleUrl())) {
            assertSameRows(
                    database,
                    oracle,
                    "SELECT sum(id) FROM generate_series(date_trunc('day', CLOCK), CLOCK, '1 hour') x"
                            + " JOIN sample ON date_trunc('hour', INSTANT) = x");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"sale_date", "sold_at"})
    void aSeriesDoesNotMakeALocalParameterAnInstant(String column) throws SQLException {
        String sql = "WITH s AS (SELECT id FROM sample WHERE " + column
                + " >= ?) SELECT count(*) FROM generate_series($1, $1, INTERVAL '1 day') x, s";
        assertThat(describeParameter(connection, sql)).isEqualTo(describeParameter(server.getConnection(), sql));
        assertDescribedOracleValue(sql, "2026-01-02 00:00+09");
    }

    @ParameterizedTest
    @CsvSource({
        "SELECT count(*) FROM sample WHERE sale_date >= ? AND sale_date < $1 + 7, 2026-01-03",
        "SELECT count(*) FROM sample WHERE sale_date = ?::date AND date(sold_at) = date($1), 2026-01-01 +01",
        "SELECT count(*) FROM sample WHERE sale_date - ? < 2 AND date(sold_at) = date($1), 2026-01-01",
        "WITH a AS (SELECT id FROM sample WHERE sale_date = ?) SELECT $1 FROM a, 2026-01-03",
        "WITH a AS (SELECT sale_date FROM sample WHERE quantity = ?) SELECT sale_date - $1 FROM a, 3"
    })
    void aRepeatedParameterHasOneType(String sql, String value) throws SQLException {
        assertThat(describeParameter(connection, sql)).isEqualTo(describeParameter(server.getConnection(), sql));
        assertThat(describeColumn(connection, sql)).isEqualTo(describeColumn(server.getConnection(), sql));
        assertDescribedOracleValue(sql, value);
    }

    @Test
    void aRepeatedParameterIsADateInBothBoundsOfBetween() throws SQLException {
        aRepeatedParameterHasOneType("SELECT id FROM sample WHERE sale_date BETWEEN ? AND $1 + 7", "2026-01-03");
    }

    @Test
    void anUndescribedRepeatedParameterHasOneType() throws SQLException {
        String sql = "SELECT count(*) FROM sample WHERE sale_date >= ? AND sale_date < $1 + 7";
        assertThat(readRows(connection, sql, "2026-01-03")).containsExactly("7");
    }

    @Test
    void aParameterOfAnUnusedWithQueryHasAType() throws SQLException {
        aRepeatedParameterHasOneType(
                "WITH unused AS (SELECT id FROM sample WHERE sale_date >= ?) SELECT 1", "2026-01-03");
    }

    /** asyncpg sends all binary digits of a float. */
    @Test
    void aLongNumericDefaultDoesNotOverflowItsColumn() throws SQLException {
        assertRows(
                "SELECT count(*) FROM sample WHERE coalesce((id * 1000000)::decimal(38,18), ?) > 1",
                new BigDecimal("9.9999999999999997988664762925561536725284350612952e-13"),
                List.of("23"));
    }

    private static void assertDescribedOracleValue(String sql, String value) throws SQLException {
        assertThat(executeDescribed(connection, sql, value))
                .isEqualTo(executeDescribed(server.getConnection(), sql, value));
    }

    /** Describes {@code sql} before it binds {@code value}, as asyncpg does, and returns the first value of the result. */
    private static String executeDescribed(Connection database, String sql, String value) throws SQLException {
        try (PreparedStatement statement = database.prepareStatement(sql)) {
            statement.unwrap(PGStatement.class).setPrepareThreshold(1);
            assertThat(statement.getParameterMetaData().getParameterCount()).isEqualTo(1);
            statement.setObject(1, value, Types.OTHER);
            try (ResultSet rows = statement.executeQuery()) {
                assertThat(rows.next()).isTrue();
                return rows.getString(1);
            }
        }
    }

    private static void assertNewYorkOracleRows(String sql, String text) throws SQLException {
        // This is the type that setString sends.
        PGobject value = new PGobject();
        value.setType("varchar");
        value.setValue(text);
        assertThat(readRows(newYorkConnection, sql, value)).isEqualTo(readRows(newYorkOracle, sql, value));
    }

    private static void assertOracleRows(String sql, String value) throws SQLException {
        assertSameRowsInBothZones(sql, value);
    }
}

package dev.zaffre.differential;

import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;

/** Generates trees of joins with other operators between them. Every relation has the {@link #COLUMNS}, so any two can be joined. */
record JoinTreeGenerator(Choices choices) {
    static final List<String> TABLE_NAMES = List.of("t0", "t1", "t2");

    /** A dense integer, a sparse one, a DOUBLE, a string, a decimal and a payload. */
    private static final List<String> COLUMNS = List.of("i", "k", "d", "s", "n", "v");

    private static final List<String> KEY_COLUMNS = COLUMNS.subList(0, 5);
    private static final String COLUMN_LIST = String.join(", ", COLUMNS);

    /** Creates a table whose key columns each have about one row for a value. The types differ between the tables. */
    static void createTable(DuckDbOracle oracle, int tableIndex, long seed) throws SQLException {
        oracle.execute("""
                CREATE TABLE t%1$d AS
                SELECT (CASE WHEN hash(x, 1) %% 50 > 0 THEN x - 500 END)::%3$s AS i,
                    CASE WHEN hash(y, 2) %% 50 = 0 THEN NULL WHEN y = 7 THEN 9223372036854775807 WHEN y = 8 THEN -9223372036854775807
                        ELSE (y - 900) * 1000003000 END AS k,
                    CASE WHEN y = 1 THEN 'NaN'::DOUBLE WHEN y = 2 THEN '%5$s'::DOUBLE WHEN y %% 60 > 0 THEN y / 4.0::DOUBLE END AS d,
                    CASE WHEN x %% 70 > 0 THEN 'key ' || x END AS s, (y * 0.5)::%4$s AS n, (hash(range, %2$d, 3) %% 100)::INTEGER AS v
                FROM (SELECT range, range - (hash(range, %2$d, %1$d) %% 3)::BIGINT AS x,
                    CASE WHEN range < 10 THEN range ELSE (hash(range, %2$d, %1$d, 1) %% 3000)::BIGINT END AS y FROM range(%6$d))
                ORDER BY range""".formatted(
                tableIndex,
                seed,
                List.of("INTEGER", "BIGINT", "SMALLINT").get(tableIndex),
                List.of("DECIMAL(10, 2)", "DECIMAL(12, 1)", "DECIMAL(30, 2)").get(tableIndex),
                tableIndex == 0 ? "-0.0" : "0.0",
                3000 - 1000 * tableIndex));
    }

    String generateQuery() {
        String rows = generateJoin(2);
        return choices.hasChance(25)
                ? rows
                : "SELECT count(*), count(i), min(k), count(d), max(s), sum(n), sum(v) FROM (" + rows + ") r";
    }

    private String generateRelation(int depth) {
        if (depth == 0 || choices.hasChance(15)) {
            return "SELECT " + COLUMN_LIST + " FROM " + choices.pick(TABLE_NAMES) + " WHERE " + generateFilter();
        }
        String input = choices.hasChance(50) ? generateJoin(depth - 1) : generateRelation(depth - 1);
        String from = " FROM (" + input + ") r";
        String key = choices.pick(KEY_COLUMNS);
        return switch (choices.nextInt(12)) {
            case 0 -> "SELECT " + COLUMN_LIST + from + " WHERE " + generateFilter();
            case 1 -> "SELECT i + 1 AS i, coalesce(k, 7) AS k, d, s, n, 100 / (v + 1) AS v" + from;
            case 2, 3 ->
                selectGroups(key) + from + " GROUP BY " + key
                        + choices.pick("", " HAVING count(*) > 1", " HAVING 100 / count(*) > 60");
            case 4 -> selectGroups(key) + from + " GROUP BY ROLLUP (" + key + ")";
            case 5 -> "SELECT i, k, d, s, n, count(*) OVER (PARTITION BY " + key + ") AS v" + from;
            case 6 -> "SELECT i, k, d, s, n, rank() OVER (ORDER BY i) % 100 AS v" + from;
            case 7 -> "SELECT " + COLUMN_LIST + from + " ORDER BY v, i, k, d, s, n LIMIT 400";
            case 8 ->
                "SELECT " + COLUMN_LIST + from + " UNION ALL SELECT * FROM (" + generateRelation(depth - 1) + ") r";
            case 9 ->
                "SELECT i, k, d, s, n, v" + from + choices.pick(" JOIN", " LEFT JOIN")
                        + " profiles p ON p.id = r.i WHERE " + choices.pick("TRUE", "coalesce(p.tier, 0) < 2");
            default -> input;
        };
    }

    private static String selectGroups(String key) {
        return KEY_COLUMNS.stream()
                .map(column -> column.equals(key) ? key : "max(" + column + ") AS " + column)
                .collect(Collectors.joining(", ", "SELECT ", ", count(*) AS v"));
    }

    private String generateFilter() {
        return choices.pick(
                "TRUE",
                "v < 3",
                "v < 30",
                "v < 95",
                "v > 200",
                "i BETWEEN 100 AND 400",
                "100 / (v + 1) > 10",
                "s LIKE '%1_'");
    }

    private String generateJoin(int depth) {
        String left = "(" + generateRelation(depth) + ") a";
        String right = "(" + generateRelation(depth) + ") b";
        String key = choices.pick(KEY_COLUMNS);
        String condition = "a." + key + choices.pick(" = ", " = ", " = ", " IS NOT DISTINCT FROM ") + "b." + key
                + choices.pick("", "", "", " AND a.s = b.s", " AND a.n = b.n", " AND a.i = b.n", " AND a.v <= b.v");
        String existence = "EXISTS (SELECT 1 FROM " + right + " WHERE " + condition + ")";
        String membership = "a." + key + " IN (SELECT b." + key + " FROM " + right + ")";
        return switch (choices.nextInt(10)) {
            case 0 -> "SELECT a.* FROM " + left + " WHERE " + choices.pick(existence, membership);
            case 1 -> "SELECT a.* FROM " + left + " WHERE NOT " + choices.pick(existence, membership);
            case 2 ->
                "SELECT i, k, d, s, n, CASE " + choices.pick(existence, membership)
                        + " WHEN TRUE THEN 1 WHEN FALSE THEN 2 ELSE 3 END AS v FROM " + left;
            default ->
                KEY_COLUMNS.stream()
                                .map(column -> choices.pick("a.", "b.") + column)
                                .collect(Collectors.joining(", ", "SELECT ", ", coalesce(a.v, b.v) AS v FROM "))
                        + left
                        + choices.pick(
                                " JOIN ", " JOIN ", " JOIN ", " JOIN ", " LEFT JOIN ", " RIGHT JOIN ", " FULL JOIN ")
                        + right + " ON " + condition;
        };
    }
}

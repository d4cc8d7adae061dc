package dev.zaffre.differential.postgres;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Generates reads, writes, definitions and grants. Each written row has the number of its statement in the column {@code step}. */
final class RandomStatements {
    static final List<String> USER_NAMES = List.of("ann", "bob");
    static final List<String> RELATION_NAMES = List.of("t0", "t1", "t2", "v0", "v1");

    private static final List<String> TABLE_NAMES = RELATION_NAMES.subList(0, 3);
    private static final Pattern RELATION_NAME = Pattern.compile("\\b[tv]\\d\\b");
    private static final String COLUMNS = "id, a, b, step";

    enum Kind {
        READ,
        INSERT,
        ROW_CHANGE,
        DEFINITION
    }

    /**
     * A statement, as {@code sql} for Zaffre and as {@code postgresSql}. {@code replaySql} has the same effect in PostgreSQL after
     * any later commit that does not conflict with it.
     */
    record Generated(Kind kind, String sql, String postgresSql, String replaySql) {
        Generated(Kind kind, String sql) {
            this(kind, sql, sql, sql);
        }

        Set<String> listRelationNames() {
            return new TreeSet<>(
                    RELATION_NAME.matcher(sql).results().map(MatchResult::group).toList());
        }
    }

    /**
     * The state in which a statement runs.
     *
     * @param ownersByRelation the committed relations, which most statements name so that few are refused
     * @param concurrentWrites the uncommitted statements of the other session
     * @param visibilityCondition true of the rows that the statement can see, and false of those that are committed later
     */
    record Context(
            int step,
            String userName,
            boolean isAutoCommit,
            Map<String, String> ownersByRelation,
            List<Generated> concurrentWrites,
            String visibilityCondition) {}

    private final Random random;
    private final Context context;

    RandomStatements(Random random, Context context) {
        this.random = random;
        this.context = context;
    }

    Generated generateStatement() {
        List<String> contestedTables = context.concurrentWrites().stream()
                .flatMap(write -> write.listRelationNames().stream())
                .filter(name -> TABLE_NAMES.contains(name)
                        && context.userName().equals(context.ownersByRelation().get(name)))
                .toList();
        if (context.isAutoCommit() && !contestedTables.isEmpty() && random.nextBoolean()) {
            return new Generated(Kind.DEFINITION, generateAlteration(choose(contestedTables.toArray(String[]::new))));
        }
        String table = chooseTable();
        return switch (random.nextInt(20)) {
            case 0, 1 -> generateInsert(table);
            case 2, 3, 4 -> new Generated(Kind.ROW_CHANGE, generateUpdate(table, context.step()));
            case 5, 6 -> new Generated(Kind.ROW_CHANGE, generateMerge(table, context.step()));
            case 7, 8 -> generateDelete(table);
            case 9, 10 -> generateTable(chooseRelation(TABLE_NAMES, Objects::isNull), random.nextInt(3) > 0);
            case 11, 12, 13 -> new Generated(Kind.DEFINITION, generateAlteration(chooseOwnRelation(TABLE_NAMES)));
            case 14, 15 -> generateView(table);
            case 16, 17, 18 -> generateGrant(chooseOwnRelation(RELATION_NAMES));
            default ->
                new Generated(
                        Kind.READ,
                        "SELECT * FROM %s x WHERE %s"
                                .formatted(chooseRelation(RELATION_NAMES, Objects::nonNull), generateCondition(2)));
        };
    }

    /** A table that {@code isShared} is granted to every user. */
    Generated generateTable(String table, boolean isShared) {
        String layout = choose("", "WITH (partition_by = 'a')", "WITH (distribute_by = 'hash(b)', bucket_count = 2)");
        String template = "CREATE TABLE " + (isShared ? "" : "IF NOT EXISTS ") + table + " (" + COLUMNS + ") %s AS %s"
                + (isShared ? "; GRANT ALL ON " + table + " TO PUBLIC" : "");
        String rows = generateRows(context.step());
        String postgresSql = template.formatted("", rows);
        return new Generated(Kind.DEFINITION, template.formatted(layout, rows), postgresSql, postgresSql);
    }

    /** A commit does not validate what an INSERT has read, so only one that commits by itself reads a table. */
    private Generated generateInsert(String table) {
        String rows = context.isAutoCommit() && random.nextBoolean()
                ? "SELECT x.id + 1, %s, x.b, %d FROM %s x WHERE %s ORDER BY 1, 2, 3 LIMIT 10"
                        .formatted(generateValue(2), context.step(), choose(chooseTable(), "v0"), generateCondition(1))
                : generateRows(context.step());
        return new Generated(Kind.INSERT, "INSERT INTO %s (%s) %s".formatted(table, COLUMNS, rows));
    }

    private String generateUpdate(String table, int step) {
        String update = "UPDATE %s x SET step = %d, %s = "
                .formatted(table, step, choose("a", "a", "a", "b", "b", "b", "extra"));
        return random.nextInt(3) > 0
                ? update + generateValue(2) + " WHERE " + generateCondition(2)
                : update
                        + "y.b FROM (SELECT a, max(b) AS b FROM %s GROUP BY a) y WHERE x.a = y.a AND %s"
                                .formatted(chooseTable(), generateCondition(1));
    }

    private String generateMerge(String table, int step) {
        return "MERGE INTO %s x USING %s y ON x.id = y.id WHEN MATCHED AND %s THEN %s %s"
                .formatted(
                        table,
                        choose(chooseTable(), "(SELECT id, min(a) AS a FROM %s GROUP BY id)".formatted(chooseTable())),
                        generateCondition(1),
                        choose("DELETE", "DO NOTHING", "UPDATE SET step = " + step + ", a = " + generateValue(1)),
                        choose(
                                "",
                                "WHEN MATCHED THEN UPDATE SET step = " + step + ", b = y.a",
                                "WHEN NOT MATCHED THEN INSERT (%s) VALUES (y.id, y.a, 1, %d)"
                                        .formatted(COLUMNS, step)));
    }

    /** Rows that another transaction commits after the statement remain. */
    private Generated generateDelete(String table) {
        if (random.nextInt(8) == 0) {
            String sql = "TRUNCATE " + table;
            return new Generated(
                    Kind.ROW_CHANGE, sql, sql, "DELETE FROM " + table + " x WHERE " + context.visibilityCondition());
        }
        String sql = "DELETE FROM %s x %s x.id %% 3 = %d AND %s"
                .formatted(
                        table,
                        choose("WHERE", "WHERE", "USING " + chooseTable() + " y WHERE x.a = y.b AND"),
                        random.nextInt(3),
                        generateCondition(2));
        return new Generated(Kind.ROW_CHANGE, sql, sql, sql + " AND " + context.visibilityCondition());
    }

    private String generateAlteration(String table) {
        String other = chooseOwnRelation(TABLE_NAMES);
        String replacement =
                "DROP TABLE %1$s CASCADE; CREATE TABLE %1$s (id int, a int, b int, step int); GRANT ALL ON %1$s TO PUBLIC; INSERT INTO %1$s (%2$s) %3$s"
                        .formatted(table, COLUMNS, generateRows(context.step()));
        return choose(
                replacement,
                replacement,
                "DROP TABLE " + choose("", "IF EXISTS ") + table + choose("", " CASCADE"),
                "DROP VIEW " + choose("v0", "v1", "IF EXISTS v0") + choose("", " CASCADE"),
                "ALTER TABLE " + table + " ADD extra int",
                "ALTER TABLE %s RENAME TO %s".formatted(table, chooseRelation(TABLE_NAMES, Objects::isNull)),
                "ALTER TABLE %1$s RENAME TO spare; ALTER TABLE %2$s RENAME TO %1$s; ALTER TABLE spare RENAME TO %2$s"
                        .formatted(table, other),
                // Zaffre renames no column of a table that a view reads.
                "DROP VIEW IF EXISTS v0, v1; ALTER TABLE %1$s RENAME a TO spare; ALTER TABLE %1$s RENAME b TO a; ALTER TABLE %1$s RENAME spare TO b"
                        .formatted(table));
    }

    /** Unlike PostgreSQL, Zaffre checks the privileges on the query when it creates the view. */
    private Generated generateView(String table) {
        boolean isInner = random.nextBoolean();
        String query = "SELECT %s FROM %s x WHERE %s"
                .formatted(
                        context.isAutoCommit() ? choose("*", COLUMNS) : COLUMNS,
                        isInner ? table : choose(table, "v0"),
                        generateCondition(1));
        String sql = "CREATE %s VIEW %s AS %s".formatted(choose("", "OR REPLACE"), isInner ? "v0" : "v1", query);
        return new Generated(Kind.DEFINITION, sql, query + "; " + sql, sql);
    }

    /** PostgreSQL only warns a grantor who is not the owner, so a statement that needs ownership precedes the grant. */
    private Generated generateGrant(String relation) {
        String privileges = choose("ALL", "ALL", "SELECT", "SELECT (id, a)", "UPDATE (a, step)", "INSERT, DELETE");
        String sql = choose("GRANT %s ON %s TO %s", "GRANT %s ON %s TO %s", "REVOKE %s ON %s FROM %s")
                .formatted(
                        privileges,
                        relation,
                        choose(USER_NAMES.get(1 - USER_NAMES.indexOf(context.userName())), "PUBLIC"));
        return new Generated(
                Kind.DEFINITION,
                sql,
                "ALTER TABLE %s OWNER TO %s; %s".formatted(relation, context.userName(), sql),
                sql);
    }

    private String generateRows(int step) {
        int firstId = random.nextInt(60);
        return "SELECT i, nullif(i %% 5, 4), nullif(i * 3 %% 7, 2), %d FROM generate_series(%d, %d) i"
                .formatted(step, firstId, firstId + random.nextInt(5, 30));
    }

    /** Each operand depends on the row {@code x}, because PostgreSQL checks no privilege of a subquery that it folds away. */
    private String generateCondition(int depth) {
        if (depth > 0 && random.nextBoolean()) {
            return choose("(%s AND %s)", "(%s OR %s)", "(%s AND NOT %s)")
                    .formatted(generateCondition(depth - 1), generateCondition(depth - 1));
        }
        String value = generateValue(depth);
        int number = random.nextInt(5);
        return "(%s)"
                .formatted(
                        switch (random.nextInt(10)) {
                            case 0 -> value + choose(" IS NULL", " IS NOT NULL", " IN (1, 2)", " NOT IN (0, 3)");
                            case 1 ->
                                value
                                        + choose(" IN", " NOT IN")
                                        + " (SELECT b FROM %s WHERE a = %d)".formatted(chooseTable(), number);
                            case 2 ->
                                "EXISTS (SELECT 1 FROM %s z WHERE z.b = %s AND z.a = %d)"
                                        .formatted(chooseTable(), value, number);
                            case 3 -> value + " < (SELECT max(a) - 1 FROM " + chooseTable() + ")";
                            case 4 -> value + " < length(current_schema()) - " + number;
                            case 5 -> value + choose(" < ", " IS DISTINCT FROM ") + generateValue(depth);
                            default -> value + choose(" = ", " <> ", " < ", " >= ") + number;
                        });
    }

    private String generateValue(int depth) {
        String column = choose("x.a", "x.a", "x.b", "(x.id % 6)");
        if (depth == 0 || random.nextBoolean()) {
            return column;
        }
        String operand = generateValue(depth - 1);
        return choose(
                "((%s %s %s) %% 7)".formatted(column, choose("+", "-", "*"), operand),
                "%s(%s, %s)".formatted(choose("coalesce", "nullif", "greatest"), column, operand),
                "CASE WHEN %s > 2 THEN %s ELSE 1 END".formatted(column, operand));
    }

    private String chooseTable() {
        return chooseRelation(TABLE_NAMES, Objects::nonNull);
    }

    private String chooseOwnRelation(List<String> names) {
        return chooseRelation(names, context.userName()::equals);
    }

    /** {@code isPreferredOwner} receives null for an absent relation. */
    private String chooseRelation(List<String> names, Predicate<@Nullable String> isPreferredOwner) {
        List<String> preferred = names.stream()
                .filter(name -> isPreferredOwner.test(context.ownersByRelation().get(name)))
                .toList();
        return choose((preferred.isEmpty() || random.nextInt(15) == 0 ? names : preferred).toArray(String[]::new));
    }

    private String choose(String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}

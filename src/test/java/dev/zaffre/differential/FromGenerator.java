package dev.zaffre.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Generates the FROM clauses of one statement. */
final class FromGenerator {
    private static final long MAX_ROW_COUNT = 30_000;
    /** An equality keeps at most about one in this many pairs of rows, or else the key has very few values. */
    private static final int KEY_SELECTIVITY = 4;

    private final Choices choices;
    private final RandomTables tables;
    private int aliasCount;

    FromGenerator(Choices choices, RandomTables tables) {
        this.choices = choices;
        this.tables = tables;
    }

    String createAlias() {
        return "t" + aliasCount++;
    }

    Source generateTable(int factsPercent) {
        List<RandomTables.Table> candidates = RandomTables.SMALL_TABLES.subList(0, choices.hasChance(85) ? 3 : 5);
        RandomTables.Table table = choices.hasChance(factsPercent) ? RandomTables.FACTS : choices.pick(candidates);
        return createTable(table.name(), table.rowCount());
    }

    /** Joins items of {@code sources}, and adds the conditions of comma joins to {@code filters}. */
    Source generateFrom(Supplier<Source> sources, List<Object> filters) {
        Source from = sources.get().withAlias(createAlias());
        boolean usesCommas = choices.hasChance(15);
        for (int joinIndex = choices.pick(List.of(0, 0, 1, 1, 1, 2, 3)); joinIndex > 0; joinIndex--) {
            if (choices.hasChance(20)) {
                from = joinLookupTable(from, usesCommas, filters);
            } else {
                from = joinSource(from, sources.get().withAlias(createAlias()), usesCommas, filters);
            }
        }
        return from;
    }

    /** Returns an equality between a column or a small expression of each side. */
    String generateKeyEquality(List<Term> left, List<Term> right) {
        Term rightKey = choices.pick(right);
        String name = rightKey.sql().substring(rightKey.sql().indexOf('.'));
        List<Term> namesakes = left.stream()
                .filter(column -> column.sql().endsWith(name) && column.domain() == rightKey.domain())
                .toList();
        Domain leftDomain =
                rightKey.domain() == Domain.DECIMAL && choices.hasChance(30) ? Domain.INTEGER : rightKey.domain();
        Term leftKey = !namesakes.isEmpty() && choices.hasChance(80)
                ? choices.pick(namesakes)
                : new ExpressionGenerator(choices, tables, left).generate(leftDomain, choices.hasChance(20) ? 1 : 0);
        List<Term> sides = choices.shuffle(List.of(leftKey, rightKey));
        return sides.getFirst() + (choices.hasChance(5) ? " IS NOT DISTINCT FROM " : " = ") + sides.getLast();
    }

    private Source joinSource(Source left, Source right, boolean usesCommas, List<Object> filters) {
        long pairCount = left.rowCount() * right.rowCount();
        Term uniqueKey = right.columns().getFirst();
        List<Object> conditions = new ArrayList<>();
        long rowCount = pairCount;
        if (pairCount / KEY_SELECTIVITY > MAX_ROW_COUNT) {
            if (!uniqueKey.sql().endsWith(".id")) {
                return left;
            }
            conditions.add(createGenerator(left).generate(Domain.INTEGER, 0) + " = " + uniqueKey);
            rowCount = 0;
        } else if (pairCount > MAX_ROW_COUNT || choices.hasChance(85)) {
            conditions.addAll(choices.repeat(
                    1, choices.hasChance(30) ? 2 : 1, () -> generateKeyEquality(left.columns(), right.columns())));
            rowCount /= KEY_SELECTIVITY;
        }
        Source pairs = left.join(right, "", rowCount + left.rowCount() + right.rowCount());
        if (choices.hasChance(conditions.isEmpty() ? 60 : 30)) {
            conditions.add(createGenerator(choices.pick(List.of(pairs, pairs, left, right)))
                    .generateCondition(1));
        }
        String joinType = conditions.isEmpty()
                ? "CROSS JOIN"
                : choices.pick("JOIN", "INNER JOIN", "LEFT JOIN", "LEFT OUTER JOIN", "RIGHT JOIN");
        return left.join(
                right, formatJoin(left, usesCommas ? "," : joinType, right, conditions, filters), pairs.rowCount());
    }

    private Source joinLookupTable(Source left, boolean usesCommas, List<Object> filters) {
        String tableName = choices.pick("profiles", "profiles", "labels");
        String alias = createAlias();
        String key = RandomTables.LOOKUP_KEYS.get(tableName);
        Source right = createTable(tableName, 1).withAlias(alias);
        Term probeKey = createGenerator(left)
                .generate(key.equals("id") ? Domain.INTEGER : Domain.TEXT, choices.hasChance(20) ? 1 : 0);
        if (!probeKey.hasColumn()) {
            return left;
        }
        List<Object> conditions = new ArrayList<>(List.of(probeKey + " = " + alias + "." + key));
        if (choices.hasChance(30)) {
            conditions.add(createGenerator(left.join(right, "", 0)).generateCondition(1));
        }
        String joinType = usesCommas ? "," : choices.pick("JOIN", "LEFT JOIN");
        boolean isLookupFirst =
                choices.hasChance(25) && (usesCommas || !left.sql().contains("JOIN"));
        String sql = isLookupFirst
                ? formatJoin(right, joinType.replace("LEFT", "RIGHT"), left, conditions, filters)
                : formatJoin(left, joinType, right, conditions, filters);
        return left.join(right, sql, left.rowCount());
    }

    private static String formatJoin(
            Source left, String joinType, Source right, List<Object> conditions, List<Object> filters) {
        if (joinType.equals(",")) {
            filters.addAll(conditions);
            return left.sql() + ", " + right.sql();
        }
        return left.sql() + " " + joinType + " " + right.sql() + SqlText.createClause("ON", " AND ", conditions);
    }

    private Source createTable(String name, long rowCount) {
        List<Term> columns = new ArrayList<>(List.of(new Term("id", Domain.INTEGER, 4, 0)));
        tables.getColumns().forEach(column -> columns.add(column.term()));
        return new Source(name, columns, rowCount);
    }

    private ExpressionGenerator createGenerator(Source source) {
        return new ExpressionGenerator(choices, tables, source.columns());
    }
}

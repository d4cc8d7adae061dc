package dev.zaffre.differential;

import java.util.List;

/** Generates one random query with window functions and a deterministic result. */
record WindowGenerator(Choices choices, RandomTables tables) {
    private static final List<String> BOUNDS = List.of(
            "UNBOUNDED PRECEDING",
            "40 PRECEDING",
            "2 PRECEDING",
            "CURRENT ROW",
            "1 FOLLOWING",
            "9 FOLLOWING",
            "UNBOUNDED FOLLOWING");

    TestQuery generateQuery() {
        if (choices.hasChance(30)) {
            return TestQuery.fromHandwritten("SELECT id FROM facts QUALIFY %s %s %d"
                    .formatted(generateRanking(), choices.pick("<", "<=", "="), choices.nextInt(6)));
        }
        return TestQuery.fromHandwritten("SELECT id, %s FROM %s"
                .formatted(
                        SqlText.joinList(choices.repeat(1, 4, this::generateCall)),
                        choices.pick(RandomTables.SMALL_TABLES).name()));
    }

    private String generateCall() {
        return switch (choices.nextInt(6)) {
            case 0 -> generateRanking();
            case 1 -> addWindow(generateAggregate(), generateKeys(), "");
            case 2 -> addWindow(generateAggregate(), addDirection(pickNumber()), generateFrame("RANGE"));
            case 3 -> addWindow(generateAggregate(), generateKeys() + ", id", generateFrame("ROWS"));
            case 4 ->
                addWindow(
                        choices.pick(
                                        "first_value(%s)",
                                        "last_value(%s)", "nth_value(%s, 2)", "first_value(%s IGNORE NULLS)")
                                .formatted(pickColumn()),
                        generateKeys() + ", id",
                        generateFrame("ROWS"));
            default ->
                addWindow(
                        choices.pick("lag(%1$s, %2$d)", "lead(%1$s, %2$d, %1$s)", "ntile(%2$d + 1)")
                                .formatted(pickColumn(), choices.nextInt(8)),
                        generateKeys() + ", id",
                        "");
        };
    }

    private String generateRanking() {
        return choices.hasChance(30)
                ? addWindow("row_number()", generateKeys() + ", id", "")
                : addWindow(choices.pick("rank()", "dense_rank()"), generateKeys(), "");
    }

    private String generateAggregate() {
        return choices.hasChance(50)
                ? choices.pick("sum(", "avg(") + pickNumber() + ")"
                : choices.pick("min(", "max(", "count(") + pickColumn() + ")";
    }

    private String addWindow(String function, String order, String frame) {
        return function + " OVER (" + SqlText.createClause("PARTITION BY", ", ", choices.repeat(0, 2, this::pickColumn))
                + " ORDER BY " + order + frame + ")";
    }

    private String generateFrame(String unit) {
        int startIndex = choices.nextInt(BOUNDS.size() - 1);
        return " %s BETWEEN %s AND %s"
                .formatted(
                        unit,
                        BOUNDS.get(startIndex),
                        choices.pick(BOUNDS.subList(Math.max(1, startIndex), BOUNDS.size())));
    }

    private String generateKeys() {
        return SqlText.joinList(choices.repeat(1, 2, () -> addDirection(pickColumn())));
    }

    private String addDirection(String key) {
        return key + choices.pick("", " DESC") + choices.pick("", " NULLS FIRST", " NULLS LAST");
    }

    private String pickNumber() {
        return choices.pick("k", "n", "price", "weight", "k + n");
    }

    private String pickColumn() {
        return choices.pick(tables.getColumns()).term().sql();
    }
}

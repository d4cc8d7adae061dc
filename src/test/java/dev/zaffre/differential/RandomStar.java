package dev.zaffre.differential;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A random star schema: the fact table {@code f}, its dimensions {@code d1} and {@code d2}, the dimension {@code d3} of {@code d1},
 * and the lookup table {@code profiles}. Keys may be NULL or unmatched, and a stored dimension may repeat a key.
 */
final class RandomStar {
    static final List<String> DIMENSIONS = List.of("d1", "d2", "d3");

    /** A few rows have this {@code qty}, for which some aggregates divide by zero. */
    static final int FAILING_QUANTITY = 77;

    private static final int KEY_COUNT = 12;

    private record ColumnGenerator(String name, String type, Supplier<Object> values) {}

    private final Choices choices;
    private final String firstKeyType;
    private final String firstIdType;
    private final String quantityType;
    private final String amountType;
    private int nextFactId;

    RandomStar(Choices choices) {
        this.choices = choices;
        firstKeyType = choices.pick("INTEGER", "BIGINT", "VARCHAR");
        firstIdType = firstKeyType.equals("VARCHAR") || choices.hasChance(70) ? firstKeyType : "SMALLINT";
        quantityType = choices.pick("SMALLINT", "INTEGER", "BIGINT");
        amountType = choices.pick("DECIMAL(12,2)", "DECIMAL(18,4)", "DECIMAL(22,3)");
    }

    Map<String, String> chooseFactProperties() {
        Map<String, String> properties = new HashMap<>(Map.of("file_rows", choices.pick("1000", "5000")));
        if (choices.hasChance(70)) {
            properties.put("partition_by", choices.pick("dt", "date_trunc('month', dt)"));
        }
        if (choices.hasChance(40)) {
            properties.put("distribute_by", choices.pick("hash(k1)", "range(k2, ts)"));
        }
        return properties;
    }

    /** Returns a query of {@code rowCount} new rows of {@code f}. */
    String selectFacts(int rowCount) {
        return selectRows(
                rowCount,
                new ColumnGenerator("id", "BIGINT", () -> nextFactId++),
                createNullable("dt", "DATE", this::chooseDate),
                createNullable(
                        "ts", "TIMESTAMP", () -> chooseDate() + choices.pick(" 00:00:00", " 09:30:00", " 23:59:59.5")),
                createNullable("k1", firstKeyType, () -> choices.nextInt(KEY_COUNT + 2)),
                createNullable("k2", "INTEGER", () -> choices.nextInt(KEY_COUNT + 2)),
                createNullable("k3", "BIGINT", () -> choices.nextInt(KEY_COUNT + 2)),
                createNullable("tag", "VARCHAR", () -> choices.pick("a", "b", "ab", "", "é")),
                createNullable(
                        "qty",
                        quantityType,
                        () -> choices.nextInt(1_500) == 0 ? FAILING_QUANTITY : choices.nextLong(-3, 9)),
                createNullable("amt", amountType, this::chooseAmount),
                createNullable("ratio", "DOUBLE", () -> choices.pick("-0.0", "0.0", "0.25", "-1.5", "8")));
    }

    /** Returns a query of new content for {@code tableName}, which is a dimension or the lookup table. */
    String selectDimension(String tableName) {
        boolean isUnique = tableName.equals("profiles") || choices.hasChance(65);
        Iterator<Integer> keys = IntStream.range(0, KEY_COUNT).iterator();
        String type = tableName.equals("d1") ? firstIdType : tableName.equals("profiles") ? "BIGINT" : "INTEGER";
        return selectRows(
                KEY_COUNT,
                isUnique
                        ? new ColumnGenerator("id", type, keys::next)
                        : createNullable("id", type, () -> choices.nextInt(KEY_COUNT)),
                createNullable("grp", "VARCHAR", () -> choices.pick("x", "y", "z")),
                createNullable("label", "VARCHAR", () -> "name " + choices.nextInt(8)),
                createNullable("cost", "DECIMAL(6,2)", () -> BigDecimal.valueOf(choices.nextInt(900), 2)),
                createNullable("parent", "INTEGER", () -> choices.nextInt(KEY_COUNT + 2)));
    }

    /** In the widest type, a few amounts make the sums of their groups exceed 18 digits. */
    private BigDecimal chooseAmount() {
        return amountType.equals("DECIMAL(22,3)") && choices.nextInt(400) == 0
                ? new BigDecimal("7e14")
                        .multiply(BigDecimal.valueOf(choices.nextLong(1, 3)))
                        .setScale(0)
                : BigDecimal.valueOf(choices.nextLong(-9_999, 99_999), 2);
    }

    /** The dates surround the starts of a year and of a month. */
    LocalDate chooseDate() {
        return LocalDate.of(2026, choices.pick(List.of(1, 2)), 1).plusDays(choices.nextLong(-2, 2));
    }

    private ColumnGenerator createNullable(String name, String type, Supplier<Object> values) {
        return new ColumnGenerator(name, type, () -> choices.hasChance(8) ? null : values.get());
    }

    private static String selectRows(int rowCount, ColumnGenerator... columns) {
        String rows = Stream.generate(() -> Stream.of(columns)
                        .map(column -> column.values().get())
                        .map(value -> value == null ? "NULL" : "'" + value + "'")
                        .collect(Collectors.joining(", ", "(", ")")))
                .limit(rowCount)
                .collect(Collectors.joining(", "));
        return "SELECT %s FROM (VALUES %s) AS v(%s)"
                .formatted(
                        Stream.of(columns)
                                .map(column -> "CAST(%s AS %s) AS %1$s".formatted(column.name(), column.type()))
                                .collect(Collectors.joining(", ")),
                        rows,
                        Stream.of(columns).map(ColumnGenerator::name).collect(Collectors.joining(", ")));
    }
}

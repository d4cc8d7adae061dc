package dev.zaffre.differential;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates views over a {@link RandomStar}, and queries that match one of them or differ from such a query in one detail. */
final class ViewGenerator {
    /** A group key, the values that it decides, and conditions on those. Some entries are near misses. */
    private record GroupKey(String sql, List<String> derivedValues, List<String> conditions) {}

    /** A condition of a view, and those that queries have in its place. */
    private record RowFilter(String sql, List<String> variants) {}

    /** {@code joinKinds} has JOIN or LEFT JOIN for each joined table. */
    record View(
            String name,
            Map<String, String> joinKinds,
            List<RowFilter> filters,
            List<GroupKey> keys,
            List<String> aggregates,
            String query) {}

    private static final int NEAR_MISS_PERCENT = 4;

    /** In an order in which each condition reads only earlier tables. */
    private static final Map<String, String> JOIN_CONDITIONS = ImmutableMap.of(
            "d1", "f.k1 = d1.id", "d2", "d2.id = f.k2", "d3", "d1.parent = d3.id", "profiles", "f.k3 = profiles.id");

    private static final List<GroupKey> KEYS = List.of(
            createKey(
                    "f.dt",
                    "date_trunc('month', f.dt); extract(dow FROM f.dt); f.dt + 1",
                    "f.dt BETWEEN DATE '2025-12-31' AND DATE '2026-01-30'; f.dt = DATE '2026-02-01'; f.dt IS NULL; f.dt > DATE '2030-01-01'"),
            createKey(
                    "date_trunc('month', f.dt)",
                    "extract(year FROM f.dt); date_trunc('quarter', f.dt); CAST(date_trunc('month', f.dt) AS DATE); date_trunc('week', f.dt)",
                    "f.dt >= DATE '2026-01-01'; f.dt <= DATE '2026-01-31'; f.dt < DATE '2026-01-31'; f.dt > DATE '2026-01-01';"
                            + " extract(year FROM f.dt) = 2025; date_trunc('month', f.dt) <> DATE '2026-01-01'"),
            createKey(
                    "CAST(f.ts AS DATE)",
                    "date_trunc('month', f.ts); extract(day FROM f.ts); date_trunc('day', f.ts); extract(hour FROM f.ts)",
                    "f.ts >= TIMESTAMP '2026-01-01 00:00:00'; f.ts <= TIMESTAMP '2026-01-01 00:00:00'; CAST(f.ts AS DATE) = DATE '2026-01-31'"),
            createKey("f.k1", "f.k1 IS NULL", "f.k1 IN ('1', '2', '13'); f.k1 <> '3'"),
            createKey(
                    "f.k2",
                    "f.k2 % 3; coalesce(f.k2, -1)",
                    "f.k2 < 7; f.k2 = 12 OR f.k2 IS NULL; f.k2 IN (SELECT parent FROM d3)"),
            createKey("f.k3", "f.k3 + 1", "f.k3 >= 4; NOT EXISTS (SELECT 1 FROM d2 x WHERE x.parent = f.k3)"),
            createKey(
                    "f.tag", "upper(f.tag); length(f.tag)", "f.tag LIKE 'a%'; f.tag = ''; f.tag IS DISTINCT FROM 'b'"),
            createKey("f.qty > 2", "NOT f.qty > 2", "f.qty > 2; f.qty > 3"),
            createKey("f.ratio", "f.ratio > 0; CAST(f.ratio AS VARCHAR) LIKE '-%'", "f.ratio >= 0"),
            createKey("d1.id", "d1.id IS NULL", "d1.id IS NOT NULL; d1.id = '4'"),
            createKey("d1.grp", "d1.grp || '!'", "d1.grp = 'x'; d1.grp IS NULL; coalesce(d1.grp, 'y') = 'y'"),
            createKey("d1.parent", "d1.parent / 2", "d1.parent > 3"),
            createKey("d2.grp", "d2.grp < 'y'", "d2.grp IN ('x', 'z')"),
            createKey("d3.grp", "lower(d3.grp)", "d3.grp <> 'y'"));

    private static final List<RowFilter> FILTERS = List.of(
            new RowFilter("f.qty > 0", split("f.qty >= 1; 0 < f.qty; f.qty >= 0; f.qty > 1")),
            new RowFilter(
                    "f.tag IN ('a', 'b')", split("f.tag = 'b' OR f.tag = 'a'; f.tag = 'a'; f.tag IN ('a', 'ab')")),
            new RowFilter("f.k2 < 9", split("f.k2 <= 8; f.k2 BETWEEN 2 AND 5; f.k2 <= 9; f.k2 < 3 OR f.k2 = 7")),
            new RowFilter("f.k1 IS NOT NULL", split("f.k1 = '2'; f.k1 IS NULL")),
            new RowFilter("d1.cost > 2.5", split("d1.cost > 2.50; d1.cost >= 2.5")));

    private static final List<String> AGGREGATES = split("""
            count(*); sum(f.amt); sum(f.qty); avg(f.amt); min(f.amt); max(f.qty); min(f.id); max(f.tag); min(f.ts); count(f.tag);
            sum(f.ratio); sum(f.amt / 4); var_pop(f.ratio); sum(f.amt) FILTER (WHERE f.qty > 4); sum(f.qty * f.k2);
            sum(1000 / (f.qty - %d)); sum(f.amt - f.k2 * d1.cost); max(d1.label); count(d1.id); sum(d2.cost)""".formatted(RandomStar.FAILING_QUANTITY));

    private final Choices choices;
    private int viewCount;

    ViewGenerator(Choices choices) {
        this.choices = choices;
    }

    View generateView() {
        Map<String, String> joinKinds = new HashMap<>();
        for (String table : RandomStar.DIMENSIONS) {
            if (choices.hasChance(table.equals("d1") ? 55 : 25)
                    && (!table.equals("d3") || joinKinds.containsKey("d1"))) {
                joinKinds.put(table, choices.pick("JOIN", "JOIN", "LEFT JOIN"));
            }
        }
        List<GroupKey> keys =
                pickAvailable(KEYS, GroupKey::sql, joinKinds, choices.hasChance(8) ? 0 : choices.nextLong(1, 4));
        List<RowFilter> filters = pickAvailable(FILTERS, RowFilter::sql, joinKinds, choices.hasChance(25) ? 1 : 0);
        List<String> aggregates = pickAvailable(AGGREGATES, sql -> sql, joinKinds, choices.nextLong(1, 5));
        List<String> keyTexts = Lists.transform(keys, GroupKey::sql);
        String query =
                formatQuery(keyTexts, aggregates, formatJoins(joinKinds, Lists.transform(filters, RowFilter::sql)))
                        + (choices.hasChance(12) ? " HAVING count(*) > 3" : "");
        return new View("v" + viewCount++, joinKinds, filters, keys, aggregates, query);
    }

    /** Returns the WITH clause of the creation of {@code view}. */
    String generateProperties(View view) {
        return view.keys().isEmpty() || view.keys().getFirst().sql().contains("ratio") || choices.hasChance(50)
                ? ""
                : "WITH (distribute_by = '%s(c0)')".formatted(choices.pick("hash", "hash", "range"));
    }

    String generateQuery(View view) {
        if (choices.hasChance(12)) {
            return generateQueryByName(view);
        }
        Map<String, String> joinKinds = chooseJoins(view);
        List<String> values = new ArrayList<>();
        List<String> conditions = new ArrayList<>();
        for (GroupKey key : view.keys()) {
            values.add(choices.hasChance(70) ? key.sql() : choices.pick(key.derivedValues()));
            conditions.add(choices.pick(key.conditions()));
        }
        List<String> decidedTables = JOIN_CONDITIONS.keySet().stream()
                .filter(table -> joinKinds.containsKey(table) && (hasJoinKey(view, table) || isNearMiss()))
                .toList();
        for (String table : decidedTables) {
            values.add(table + choices.pick(".label", ".grp", ".id"));
            conditions.add(table + choices.pick(".cost > 3", ".label LIKE '%1'", ".grp IS NULL", ".cost < f.k2"));
        }
        if (isNearMiss()) {
            values.add(choices.pick(KEYS).sql());
            conditions.add(choices.pick(choices.pick(KEYS).conditions()));
        }
        List<String> filters = new ArrayList<>(pickAvailable(conditions, sql -> sql, joinKinds, choices.nextInt(3)));
        view.filters().stream()
                .filter(filter -> isAvailable(filter.sql(), joinKinds) && !isNearMiss())
                .forEach(filter -> filters.add(choices.hasChance(60) ? filter.sql() : choices.pick(filter.variants())));
        List<String> aggregates = Stream.generate(() -> generateAggregate(view, values, conditions, decidedTables))
                .filter(aggregate -> isAvailable(aggregate, joinKinds))
                .limit(choices.nextLong(1, 3))
                .toList();
        List<String> keys = pickAvailable(values, sql -> sql, joinKinds, choices.nextInt(4));
        return chooseForm(view, keys, aggregates, joinKinds, filters);
    }

    private String generateQueryByName(View view) {
        int index = choices.nextInt(view.aggregates().size());
        String column = "c" + (view.keys().size() + index);
        String function =
                view.aggregates().get(index).matches("(sum|count|avg).*") ? "sum" : choices.pick("min", "max");
        return choices.pick(
                        "SELECT * FROM %s",
                        "SELECT * FROM %s WHERE c0 IS NOT NULL",
                        "SELECT %2$s(%3$s), min(c0) FROM %1$s",
                        "SELECT c0 IS NULL, %2$s(%3$s) FROM %1$s GROUP BY 1",
                        "SELECT d3.grp, %2$s(%3$s) FROM %1$s, d3 GROUP BY 1",
                        "SELECT count(*), %2$s(%3$s) FROM %1$s")
                .formatted(view.name(), function, column);
    }

    private Map<String, String> chooseJoins(View view) {
        Map<String, String> joinKinds = new HashMap<>(view.joinKinds());
        for (String table : JOIN_CONDITIONS.keySet()) {
            String viewKind = view.joinKinds().get(table);
            if (viewKind == null ? choices.hasChance(hasJoinKey(view, table) ? 60 : 2) : isNearMiss()) {
                joinKinds.put(table, choices.pick("JOIN", "LEFT JOIN"));
            } else if (viewKind != null && choices.hasChance(viewKind.equals("JOIN") ? NEAR_MISS_PERCENT : 35)) {
                joinKinds.compute(table, (_, _) -> choices.hasChance(50) ? "JOIN" : null);
            }
        }
        if (!joinKinds.containsKey("d1")) {
            joinKinds.remove("d3");
        }
        return joinKinds;
    }

    private String generateAggregate(
            View view, List<String> values, List<String> conditions, List<String> decidedTables) {
        String aggregate = choices.pick(isNearMiss() ? AGGREGATES : view.aggregates());
        return switch (choices.nextInt(11)) {
            case 0 -> "count(*)";
            case 1 -> aggregate.replace("sum(", choices.pick("avg(", "count("));
            case 2 ->
                values.isEmpty()
                        ? aggregate
                        : choices.pick("count(DISTINCT ", "count(", "min(", "max(") + choices.pick(values) + ")";
            case 3 ->
                conditions.isEmpty() || aggregate.contains("FILTER")
                        ? aggregate
                        : aggregate + " FILTER (WHERE " + choices.pick(conditions) + ")";
            case 4 ->
                decidedTables.isEmpty()
                        ? aggregate
                        : choices.pick(
                                        "sum(%s.cost)",
                                        "avg(%s.parent)",
                                        "sum(f.qty * %s.cost)",
                                        "avg(%s.cost * f.qty)",
                                        "sum(f.amt - f.qty * %s.cost)",
                                        "avg(%s.cost + f.amt)")
                                .formatted(choices.pick(decidedTables));
            case 5 ->
                aggregate.replaceAll(
                        "(?<=sum\\(|avg\\(|min\\()f\\.(amt|qty|ratio)(?=\\))",
                        choices.pick("-$0", "coalesce($0, 0)", "CAST($0 AS DOUBLE)"));
            default -> aggregate;
        };
    }

    private String chooseForm(
            View view,
            List<String> keys,
            List<String> aggregates,
            Map<String, String> joinKinds,
            List<String> filters) {
        String from = formatJoins(joinKinds, filters);
        String query = formatQuery(keys, aggregates, from);
        int form = choices.nextInt(14);
        if (form < 5 && hasJoinKey(view, "d2")) {
            return chooseOuterForm(
                    form, aggregates, formatJoins(joinKinds, filters.isEmpty() ? List.of("TRUE") : filters));
        }
        if (form == 10 || keys.isEmpty()) {
            return query + choices.pick("", " HAVING count(*) > 5");
        }
        String groupBy = " GROUP BY " + String.join(", ", keys);
        return switch (form) {
            case 5 ->
                query.replace(
                        groupBy, " GROUP BY " + choices.pick("ROLLUP", "CUBE") + " (" + String.join(", ", keys) + ")");
            case 6 -> query + " ORDER BY count(*) DESC, " + String.join(", ", keys) + " LIMIT 4";
            case 7 ->
                "WITH w AS %s (%s) SELECT a.* FROM w a JOIN w b ON a.c0 = b.c0 WHERE b.c0 IS NOT NULL"
                        .formatted(choices.pick("", "MATERIALIZED"), query);
            case 9 ->
                "SELECT %1$s%2$s %3$s SELECT %1$s%4$s"
                        .formatted(
                                String.join(", ", keys),
                                from,
                                choices.pick("UNION", "EXCEPT ALL", "INTERSECT"),
                                formatJoins(joinKinds, filters.subList(0, filters.size() / 2)));
            case 8 -> "SELECT DISTINCT " + String.join(", ", keys) + from;
            default -> query;
        };
    }

    /** Puts the rows of {@code from}, which ends with a WHERE clause, below another table. */
    private String chooseOuterForm(int form, List<String> aggregates, String from) {
        String aggregate = aggregates.getFirst();
        if (form == 0) {
            return "SELECT o.id, (SELECT %s%s AND f.k2 = o.parent) FROM d3 o".formatted(aggregate, from);
        }
        if (form == 1) {
            return "SELECT o.label FROM d3 o WHERE o.parent %s (SELECT f.k2%s)"
                    .formatted(choices.pick("IN", "NOT IN"), from);
        }
        String rows = "SELECT f.*" + from + (form == 4 ? " UNION ALL SELECT * FROM f WHERE id < 9" : "");
        return "SELECT o.grp, count(*), count(f.k2), sum(o.cost), %s FROM d3 o %s JOIN (%s) f ON o.parent = f.k2 GROUP BY 1"
                .formatted(
                        isAvailable(aggregate, Map.of()) ? aggregate : "sum(coalesce(f.k2, 1))",
                        choices.pick("LEFT", "FULL", "INNER"),
                        rows);
    }

    private static String formatQuery(List<String> keys, List<String> aggregates, String from) {
        List<String> items = new ArrayList<>();
        Stream.concat(keys.stream(), aggregates.stream()).forEach(item -> items.add(item + " AS c" + items.size()));
        return "SELECT " + String.join(", ", items) + from
                + (keys.isEmpty() ? "" : " GROUP BY " + String.join(", ", keys));
    }

    /** Returns FROM and WHERE. Inner joins may be spelled as a list of tables in any order. */
    private String formatJoins(Map<String, String> joinKinds, List<String> filters) {
        List<String> tables =
                JOIN_CONDITIONS.keySet().stream().filter(joinKinds::containsKey).toList();
        List<String> conditions = new ArrayList<>(filters);
        String from;
        if (!joinKinds.containsValue("LEFT JOIN") && choices.hasChance(35)) {
            tables.forEach(table -> conditions.add(JOIN_CONDITIONS.get(table)));
            from = String.join(
                    ", ",
                    choices.shuffle(
                            Stream.concat(Stream.of("f"), tables.stream()).toList()));
        } else {
            from = tables.stream()
                    .map(table -> " %s %s ON %s".formatted(joinKinds.get(table), table, JOIN_CONDITIONS.get(table)))
                    .collect(Collectors.joining("", "f", ""));
        }
        return " FROM " + from
                + (conditions.isEmpty() ? "" : " WHERE (" + String.join(") AND (", choices.shuffle(conditions)) + ")");
    }

    private static boolean hasJoinKey(View view, String table) {
        return view.keys().stream().anyMatch(key -> JOIN_CONDITIONS.get(table).contains(key.sql()));
    }

    private <T> List<T> pickAvailable(
            List<T> options, Function<T, String> getSql, Map<String, String> joinKinds, long maxCount) {
        return choices.shuffle(options).stream()
                .filter(option -> isAvailable(getSql.apply(option), joinKinds))
                .distinct()
                .limit(maxCount)
                .toList();
    }

    private static boolean isAvailable(String sql, Map<String, String> joinKinds) {
        return JOIN_CONDITIONS.keySet().stream()
                .allMatch(table -> joinKinds.containsKey(table) || !sql.contains(table + "."));
    }

    private boolean isNearMiss() {
        return choices.hasChance(NEAR_MISS_PERCENT);
    }

    private static GroupKey createKey(String sql, String derivedValues, String conditions) {
        return new GroupKey(sql, split(derivedValues), split(conditions));
    }

    private static List<String> split(String text) {
        return Splitter.on(';').trimResults().splitToList(text);
    }
}

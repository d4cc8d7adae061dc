package dev.zaffre.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Generates aggregations over random join trees of two fact tables and their dimensions, which have NULL and dangling keys. */
final class SnowflakeGenerator {
    /** The DuckDB query of each table's rows. */
    static final Map<String, String> QUERIES_BY_TABLE = Map.of(
            "calendar",
            "SELECT i::INT AS day_id, DATE '2000-01-01' + i::INT AS day, year(day)::INT AS year, month(day)::INT AS month"
                    + " FROM range(11000) t(i)",
            "regions",
            "SELECT i::INT AS region_id, 'zone_' || i % 4 AS zone FROM range(20) t(i)",
            "customers",
            "SELECT i::INT AS customer_id, nullif(i * 7 % 23, 3)::INT AS region_id, (i * 13 % 80)::INT AS age, 'name_' || i AS name"
                    + " FROM range(9000) t(i)",
            "products",
            "SELECT i::INT AS product_id, 'brand_' || i % 50 AS brand, (i * 31 % 200)::INT AS price FROM range(2000) t(i)",
            "sales",
            "SELECT i AS sale_id, (9000 + i // 1500)::INT AS day_id, DATE '2000-01-01' + day_id AS sold_on,"
                    + " nullif(i * i // 7 % 9100, 5)::INT AS customer_id, (i * 7919 % 2011)::INT AS product_id,"
                    + " (i * 17 % 11)::INT AS quantity, 'receipt_' || i AS receipt FROM range(1100000) t(i) ORDER BY i",
            "returns",
            "SELECT i * 19 AS sale_id, (9000 + i // 75)::INT AS day_id, (i * 19 * 7919 % 2011)::INT AS product_id,"
                    + " nullif(i % 40, 1)::INT AS reason FROM range(60000) t(i)");

    /** A table, the integer column that a query reads, and conditions with {@code @} for its alias and {@code ?} for a digit. */
    private record Table(String name, String valueColumn, List<String> filters) {}

    /** Each row of {@code parent} matches at most one row of {@code child}. */
    private record Edge(Table parent, Table child, List<String> keys) {}

    private record Reference(Table table, String alias) {}

    private static final Table CALENDAR = new Table(
            "calendar", "month", List.of("@.year = 2025", "@.month = ? + 1", "@.day_id BETWEEN 90?0 AND 9200"));
    private static final Table REGIONS =
            new Table("regions", "region_id", List.of("@.zone = 'zone_1'", "@.region_id < ?"));
    private static final Table CUSTOMERS =
            new Table("customers", "age", List.of("@.age = ?", "@.name LIKE '%1?'", "@.customer_id < ?00"));
    private static final Table PRODUCTS =
            new Table("products", "price", List.of("@.brand = 'brand_?'", "@.price > 19?", "@.product_id IN (?, 77)"));
    private static final Table SALES =
            new Table("sales", "quantity", List.of("@.quantity = ?", "@.day_id < 90?1", "@.product_id < ?0"));
    private static final Table RETURNS = new Table("returns", "reason", List.of("@.reason = ?", "@.sale_id < ?0000"));

    private static final List<Edge> EDGES = List.of(
            new Edge(SALES, CALENDAR, List.of("day_id")),
            new Edge(SALES, CUSTOMERS, List.of("customer_id")),
            new Edge(SALES, PRODUCTS, List.of("product_id")),
            new Edge(SALES, RETURNS, List.of("sale_id", "product_id")),
            new Edge(RETURNS, SALES, List.of("sale_id")),
            new Edge(RETURNS, CALENDAR, List.of("day_id")),
            new Edge(RETURNS, PRODUCTS, List.of("product_id")),
            new Edge(CUSTOMERS, REGIONS, List.of("region_id")),
            new Edge(CUSTOMERS, CUSTOMERS, List.of("customer_id")));

    private final Choices choices;

    SnowflakeGenerator(Choices choices) {
        this.choices = choices;
    }

    String generateQuery() {
        List<Reference> references =
                new ArrayList<>(List.of(new Reference(choices.pick(List.of(SALES, RETURNS, RETURNS)), "t0")));
        List<String> conditions = new ArrayList<>(List.of("TRUE"));
        StringBuilder from = new StringBuilder(generateSource(references.getFirst(), conditions));
        int joinCount = choices.hasChance(10) ? 14 : 2 + choices.nextInt(5);
        for (int index = 1; index <= joinCount; index++) {
            Reference parent = choices.pick(references.stream()
                    .filter(reference -> !listEdges(reference).isEmpty())
                    .toList());
            Edge edge = choices.pick(listEdges(parent));
            Reference child = new Reference(edge.child(), "t" + index);
            List<String> on = new ArrayList<>(edge.keys().stream()
                    .map(key -> "%s.%s = %s.%2$s".formatted(parent.alias(), key, child.alias()))
                    .toList());
            if (choices.hasChance(15)) {
                on.add(getValue(choices.pick(references)) + " <> " + getValue(child));
            }
            String kind = choices.pick("JOIN", "JOIN", "JOIN", "JOIN", "LEFT JOIN", "EXISTS", "NOT EXISTS");
            String source = joinCount > 10 ? child.table().name() + " " + child.alias() : generateSource(child, on);
            if (kind.endsWith("JOIN")) {
                from.append(" %s %s ON %s".formatted(kind, source, String.join(" AND ", on)));
                references.add(child);
            } else {
                conditions.add("%s (SELECT 1 FROM %s WHERE %s)".formatted(kind, source, String.join(" AND ", on)));
            }
        }
        return "SELECT %s %% 5, count(*), sum(%s), count(%s) FROM %s WHERE %s GROUP BY 1"
                .formatted(
                        getValue(choices.pick(references)),
                        getValue(choices.pick(references)),
                        getValue(references.getLast()),
                        from,
                        String.join(" AND ", conditions));
    }

    /** Returns the table of {@code reference}, and may filter it in a derived table or by adding to {@code conditions}. */
    private String generateSource(Reference reference, List<String> conditions) {
        String source = reference.table().name() + " " + reference.alias();
        String filter = choices.pick(reference.table().filters())
                .replace("@", reference.alias())
                .replace("?", String.valueOf(choices.nextInt(10)));
        if (choices.hasChance(20)) {
            return "(SELECT * FROM %s WHERE %s) %s".formatted(source, filter, reference.alias());
        }
        if (choices.hasChance(25)) {
            conditions.add(filter);
        }
        return source;
    }

    private static List<Edge> listEdges(Reference parent) {
        return EDGES.stream()
                .filter(edge -> edge.parent().equals(parent.table()))
                .toList();
    }

    private static String getValue(Reference reference) {
        return reference.alias() + "." + reference.table().valueColumn();
    }
}

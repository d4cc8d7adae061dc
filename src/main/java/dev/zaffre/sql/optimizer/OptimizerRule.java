package dev.zaffre.sql.optimizer;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The optional rewrites of the planner, which {@code disabled_optimizer_rules} switches off. None changes an answer. {@link Optimizer}
 * lists those that are a pass over the logical plan; the others ask {@link PlanningContext#isEnabled} where they apply.
 */
public enum OptimizerRule {
    VIEW_REWRITE("Answers an aggregation from a materialized view"),
    IMPLIED_FILTERS("Derives filters for one input of a join from those of the other"),
    GROUP_SELECTION("Generates only those rows of a system relation that a query can read"),
    COST_BASED_JOIN_ORDER("Orders joins as bushy trees by cost, instead of as a chain from the largest table"),
    EXISTENCE_JOIN_GROUPING("Groups the subquery of EXISTS or IN before it is joined"),
    AGGREGATION_BELOW_EXPAND("Aggregates before grouping sets and DISTINCT aggregates copy the rows"),
    EAGER_AGGREGATION("Aggregates before a join or a lookup"),
    LATE_MATERIALIZATION("Fetches the columns of a dimension after the aggregation or top-N that only carries them"),
    DIMENSION_MATCHES("Evaluates a condition on the long strings of a dimension once, instead of on each worker"),
    RUNTIME_FILTERS("Removes rows from one input of a join early, by the keys of the other"),
    LATE_GROUP_KEYS("Computes a group key for each group instead of each row"),
    SEPARATE_DISTINCTS("Aggregates each argument of large DISTINCT aggregates separately"),
    ENUMERATED_FILTERS("Turns a function of a clustered column into ranges of that column"),
    CLUSTERED_SCANS("Bounds the scan of a clustered table by a join or a top-N"),
    OUTER_JOIN_GROUPS("Simplifies an outer join whose unmatched rows only create groups"),
    REVERSED_EXISTENCE_JOINS("Marks the rows of a dimension that a large input references"),
    PARTITION_TOTALS("Replaces a window over a few large partitions with a join of their totals"),
    LOOKUP_REDUCTION("Aggregates only the groups whose key passes a selective lookup");

    /** A row of {@code system.optimizer_rules}. */
    public record Row(String name, String description) {}

    private final String description;

    OptimizerRule(String description) {
        this.description = description;
    }

    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public static Optional<OptimizerRule> findByName(String name) {
        return Stream.of(values())
                .filter(rule -> rule.name().equalsIgnoreCase(name))
                .findAny();
    }

    public static List<Row> listRows() {
        return Stream.of(values())
                .map(rule -> new Row(rule.getName(), rule.description))
                .toList();
    }
}

package dev.zaffre.sql.optimizer;

import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Aggregation;
import dev.zaffre.sql.logical.Relation.Expand;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relation.Union;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Splits the inner aggregation of DISTINCT aggregates with many values into one for each argument, and one for the other
 * aggregates. Each reads the input again, but its many groups have only the columns that they need.
 */
record SeparateDistincts(Estimator estimator, JoinPolicy joinPolicy) {
    private static final double MIN_GROUP_COUNT = 100_000;

    /** With more, reading the rows again costs more than narrower groups save. */
    private static final double MAX_ROWS_PER_GROUP = 16;

    Relation rewrite(Relation relation) {
        Relation rewritten = Relations.mapInputs(relation, this::rewrite);
        if (!(rewritten instanceof Aggregate outer && outer.input() instanceof Aggregate inner)
                || !inner.keys().containsAll(outer.keys())) {
            return rewritten;
        }
        List<ColumnReference> arguments =
                inner.keys().stream().filter(key -> !outer.keys().contains(key)).toList();
        Relation input = inner.input() instanceof Expand expand ? expand.input() : inner.input();
        List<Aggregate> parts = inner.input() instanceof Expand expand
                ? splitExpansion(outer, inner, expand)
                : List.of(
                        new Aggregate(input, inner.keys(), Map.of()),
                        new Aggregate(input, outer.keys(), inner.aggregations()));
        parts = parts.stream()
                .filter(part -> !part.keys().equals(outer.keys())
                        || !part.aggregations().isEmpty())
                .toList();
        if (parts.size() < 2 || !readsPartsSeparately(outer, inner, arguments) || !isWorthwhile(outer, inner, input)) {
            return outer;
        }
        List<ColumnReference> outputs =
                Relations.concatenate(inner.keys(), inner.aggregations().keySet());
        Relation union = new Union(
                parts.stream().map(part -> padWithNulls(part, outputs)).toList(),
                outputs,
                Collections.nCopies(parts.size(), outputs));
        return new Aggregate(union, outer.keys(), outer.aggregations());
    }

    /** Returns no parts unless the copies share the outer keys and no other inner key, and only the first is aggregated. */
    private static List<Aggregate> splitExpansion(Aggregate outer, Aggregate inner, Expand expand) {
        List<Aggregate> parts = new ArrayList<>();
        Set<ColumnReference> usedColumns = new HashSet<>();
        for (List<Expression> projections : expand.projectionLists()) {
            Map<ColumnReference, Expression> assignments = new LinkedHashMap<>();
            for (int index = 0; index < projections.size(); index++) {
                assignments.put(expand.columns().get(index), projections.get(index));
            }
            if (!outer.keys().stream().allMatch(key -> assignments.remove(key, key))) {
                return List.of();
            }
            Relation copy = new Extend(expand.input(), new LinkedHashMap<>(assignments));
            assignments.values().removeIf(Scalars::isNull);
            if (!Collections.disjoint(usedColumns, assignments.keySet())) {
                return List.of();
            }
            usedColumns.addAll(assignments.keySet());
            if (parts.isEmpty()) {
                parts.add(new Aggregate(copy, outer.keys(), inner.aggregations()));
                usedColumns.addAll(Relations.listArguments(inner));
            }
            List<ColumnReference> ownKeys =
                    inner.keys().stream().filter(assignments::containsKey).toList();
            parts.add(new Aggregate(copy, Relations.concatenate(outer.keys(), ownKeys), Map.of()));
        }
        List<ColumnReference> arguments = Relations.listArguments(inner);
        return arguments.size() == inner.aggregations().size() && Collections.disjoint(arguments, outer.keys())
                ? parts
                : List.of();
    }

    /** Returns whether each outer aggregate reads one of {@code arguments}, or merges an inner aggregate. */
    private static boolean readsPartsSeparately(Aggregate outer, Aggregate inner, List<ColumnReference> arguments) {
        return outer.aggregations().entrySet().stream().allMatch(entry -> {
            ColumnReference argument = entry.getValue().argument();
            if (argument == null) {
                return false;
            }
            Aggregation partial = inner.aggregations().get(argument);
            return partial == null
                    ? arguments.contains(argument)
                    : entry.getValue().function() == partial.function().getMergeFunction()
                            && entry.getKey().type().equals(argument.type());
        });
    }

    /** Many outer groups would need a second exchange. */
    private boolean isWorthwhile(Aggregate outer, Aggregate inner, Relation input) {
        return isCheap(input)
                && estimator.estimateRowCount(outer) < MIN_GROUP_COUNT / 2
                && estimator.estimateRowCount(inner)
                        >= Math.max(MIN_GROUP_COUNT, estimator.estimateRowCount(input) / MAX_ROWS_PER_GROUP);
    }

    /** Returns whether {@code node} is a scan with simple filters and joins with shared images. It is then repeatable too. */
    private boolean isCheap(Relation node) {
        return switch (node) {
            case Scan scan -> scan.table().lookupKey() == null && scan.hasOnlySimpleFilters();
            case Extend extend -> isCheap(extend.input());
            case Join join ->
                !join.kind().preservesRight()
                        && join.right() instanceof Scan dimension
                        && joinPolicy.shouldShareImage(dimension)
                        && isCheap(join.left());
            default -> false;
        };
    }

    private static Relation padWithNulls(Aggregate part, List<ColumnReference> outputs) {
        BitSet presentIds = Relations.findOutputs(part);
        return Relations.addNullColumns(
                part,
                outputs.stream()
                        .filter(column -> !presentIds.get(column.index()))
                        .toList());
    }
}

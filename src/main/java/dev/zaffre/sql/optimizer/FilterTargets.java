package dev.zaffre.sql.optimizer;

import static dev.zaffre.sql.logical.Scalars.readsOnly;

import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Expand;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Filter;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.RuntimeFilter;
import dev.zaffre.sql.logical.Relation.Sort;
import dev.zaffre.sql.logical.Relation.Union;
import dev.zaffre.sql.logical.Relation.Window;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.ViewBarriers;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/**
 * Finds the lowest nodes of one input of a join at which the rows of a key may be removed, if the join drops that key.
 *
 * <p>A filter also passes some keys that it lacks, and may stop at any row. What later nodes compute from those rows is then
 * arbitrary, such as the sum of half a group. The join drops it, but no expression before the join may fail on it.
 */
final class FilterTargets {
    /**
     * A node whose rows a filter may remove.
     *
     * @param laterCost what the nodes up to the join spend on its rows
     * @param joinCount the joins between it and the filter's join
     * @param needsWholeKeys whether the filter must remove all rows of a key, or none
     * @param earlierFilters those that are already applied directly to {@code rows}
     */
    record Target(
            Relation rows,
            List<Expression> keys,
            double laterCost,
            int joinCount,
            boolean needsWholeKeys,
            List<RuntimeFilter> earlierFilters) {}

    /** What lies between a node and the filter's join. */
    private record Path(
            double cost, int joinCount, boolean canFail, boolean needsWholeKeys, List<RuntimeFilter> filters) {
        Path addNode(Relation node, double nodeCost) {
            boolean isGrouping = node instanceof Aggregate || node instanceof Window;
            boolean canNodeFail = FilterTargets.canFail(node);
            return new Path(
                    cost + nodeCost,
                    joinCount + (node instanceof Join ? 1 : 0),
                    canFail || canNodeFail,
                    needsWholeKeys || (isGrouping && (canFail || canNodeFail)),
                    node instanceof RuntimeFilter filter ? Relations.concatenate(filters, List.of(filter)) : List.of());
        }

        Path scaleCost(double factor) {
            return new Path(factor * cost, joinCount, canFail, needsWholeKeys, filters);
        }
    }

    private final FilterCosts costs;
    private final Join owner;
    private final List<Target> targets = new ArrayList<>();
    private BiFunction<Integer, Target, Relation> replacer = (_, target) -> target.rows();

    /** An instance makes one traversal of an input of {@code owner}. */
    FilterTargets(FilterCosts costs, Join owner) {
        this.owner = owner;
        this.costs = costs;
    }

    /** Returns the targets for {@code keys} of {@code input}, on whose rows the join itself spends {@code joinCost}. */
    List<Target> listTargets(Relation input, List<Expression> keys, double joinCost) {
        visitNode(input, keys, new Path(joinCost, 0, canFail(owner), false, List.of()));
        return targets;
    }

    /** Replaces each result of {@link #listTargets}, given with its index. */
    Relation replaceTargets(Relation input, List<Expression> keys, BiFunction<Integer, Target, Relation> replacement) {
        replacer = replacement;
        return visitNode(input, keys, new Path(0, 0, canFail(owner), false, List.of()));
    }

    private static boolean canFail(Relation node) {
        return node instanceof Window
                || !Relations.listExpressions(node).stream().allMatch(ViewBarriers::isLeakproof)
                || (node instanceof Aggregate aggregate
                        && aggregate.aggregations().values().stream().anyMatch(ViewBarriers::canOverflow));
    }

    private Relation visitNode(Relation node, List<Expression> keys, Path path) {
        if (node instanceof Join join && !join.kind().preservesRight()) {
            return visitJoin(join, keys, path);
        }
        // If only one input had the filter, a group would lose a part of its rows.
        if (node instanceof Union union && !path.needsWholeKeys()) {
            return visitUnion(union, keys, path);
        }
        List<Expression> inputKeys = traceKeys(node, keys);
        return inputKeys.isEmpty()
                ? addTarget(node, keys, path)
                : Relations.mapInputs(
                        node, input -> visitNode(input, inputKeys, path.addNode(node, costs.estimateNodeCost(node))));
    }

    /** Returns {@code keys} over the only input of {@code node}; none if the rows of other keys affect its result for a key. */
    private static List<Expression> traceKeys(Relation node, List<Expression> keys) {
        List<Expression> inputKeys = switch (node) {
            case Filter _, RuntimeFilter _, Relation.RandomColumn _, Relation.Unnest _ -> keys;
            case Extend extend -> Scalars.substitute(keys, extend.assignments());
            case Sort sort when !sort.dropsRows() -> keys;
            case Aggregate aggregate when aggregate.keys().containsAll(keys) -> keys;
            case Window window when window.partitionKeys().containsAll(keys) -> keys;
            case Expand expand when expand.columns().containsAll(keys) -> traceExpandedKeys(expand, keys);
            default -> List.of();
        };
        if (inputKeys.isEmpty()) {
            return inputKeys;
        }
        BitSet inputIds = Relations.findOutputs(Relations.listInputs(node).getFirst());
        return inputKeys.stream().allMatch(key -> readsOnly(key, inputIds) && FilterSources.isTotal(key))
                ? inputKeys
                : List.of();
    }

    private static List<Expression> traceExpandedKeys(Expand expand, List<Expression> keys) {
        List<List<Expression>> alternatives = expand.projectionLists().stream()
                .map(list -> keys.stream()
                        .map(key -> list.get(expand.columns().indexOf(key)))
                        .toList())
                .distinct()
                .toList();
        return alternatives.size() == 1 ? alternatives.getFirst() : List.of();
    }

    private Relation visitUnion(Union union, List<Expression> keys, Path path) {
        List<Relation> inputs = new ArrayList<>();
        for (Relation input : union.inputs()) {
            Map<ColumnReference, Expression> sources = new HashMap<>();
            for (int index = 0; index < union.columns().size(); index++) {
                sources.put(
                        union.columns().get(index),
                        union.inputColumns().get(inputs.size()).get(index));
            }
            double share = costs.estimateRowCount(input) / Math.max(1, costs.estimateRowCount(union));
            inputs.add(visitNode(
                    input,
                    Scalars.substitute(keys, sources),
                    path.addNode(union, 0).scaleCost(share)));
        }
        return new Union(inputs, union.columns(), union.inputColumns());
    }

    private Relation visitJoin(Join join, List<Expression> keys, Path path) {
        JoinSides sides = JoinSides.traceKeys(join, keys);
        boolean isInner = join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI;
        Path joinPath = path.addNode(join, 0);
        // Without its matches, a left row that passes the filter changes the result of an outer, anti or mark join.
        boolean filtersRight =
                !sides.rightKeys().isEmpty() && !costs.probesSharedOrLookup(join) && (isInner || !joinPath.canFail());
        if (sides.leftKeys().isEmpty() && !filtersRight) {
            return addTarget(join, keys, path);
        }
        double probeCost = costs.estimateProbeCost(join);
        Relation left = sides.leftKeys().isEmpty()
                ? join.left()
                : visitNode(join.left(), sides.leftKeys(), path.addNode(join, probeCost));
        // Fewer right rows make the join drop the left ones, or give it a filter of its own.
        Path rightPath = sides.leftKeys().isEmpty()
                ? path.addNode(join, costs.estimateBuildCost(join) + probeCost / 2)
                : path.scaleCost(0).addNode(join, costs.estimateBuildCost(join));
        return join.withInputs(
                left, filtersRight ? visitNode(join.right(), sides.rightKeys(), rightPath) : join.right());
    }

    private Relation addTarget(Relation node, List<Expression> keys, Path path) {
        Target target = new Target(node, keys, path.cost(), path.joinCount(), path.needsWholeKeys(), path.filters());
        targets.add(target);
        return replacer.apply(targets.size() - 1, target);
    }
}

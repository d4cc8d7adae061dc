package dev.zaffre.sql.optimizer;

import com.google.common.collect.Maps;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Expand;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Filter;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relation.Snapshot;
import dev.zaffre.sql.logical.Relation.Union;
import dev.zaffre.sql.logical.Relation.Values;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.optimizer.ColumnEstimate.Source;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Follows the values of a column through the nodes of a plan. It computes only those that an estimate asks for, and each once. */
final class DerivedEstimates {
    /** What is known so far about one node. */
    private static final class NodeEstimates {
        final Map<ColumnReference, Optional<ColumnEstimate>> estimatesByColumn = new HashMap<>();

        @Nullable
        FilterEstimate filter;

        @Nullable
        BitSet outputIds;

        @Nullable
        List<JoinKey> keys;
    }

    /** A column of an input of a union, or a projection of an {@link Expand}. */
    private record Branch(Relation input, List<? extends Expression> values) {}

    private final Estimator estimator;
    private final ColumnRegistry columns;
    private final IdentityHashMap<Relation, NodeEstimates> estimatesByNode = new IdentityHashMap<>();
    private final Map<ColumnReference, Optional<ColumnEstimate>> unfilteredEstimates = new HashMap<>();

    DerivedEstimates(Estimator estimator, ColumnRegistry columns) {
        this.estimator = estimator;
        this.columns = columns;
    }

    ColumnEstimate.Provider getColumns(Relation node) {
        return column -> findEstimate(node, column);
    }

    /** Returns the values of {@code column} before any filter or join; absent if they are unknown. */
    @Nullable
    ColumnEstimate findUnfiltered(ColumnReference column) {
        return memoize(unfilteredEstimates, column, () -> {
            ColumnRegistry.Origin origin = columns.findOrigin(column);
            if (origin != null) {
                return ColumnEstimate.ofStored(origin.table(), origin.column());
            }
            Expression definition = columns.findDefinition(column);
            return definition == null ? null : new ValueEstimates(this::findUnfiltered).findEstimate(definition);
        });
    }

    /** Returns the estimate for the conjuncts of {@code node}, which is a scan or a filter. */
    FilterEstimate estimateFilter(Relation node) {
        NodeEstimates estimates = getEstimates(node);
        if (estimates.filter == null) {
            estimates.filter = node instanceof Filter filter
                    ? new FilterEstimate(filter.conjuncts(), getColumns(filter.input()))
                    : new FilterEstimate(((Scan) node).filters(), this::findUnfiltered);
        }
        return estimates.filter;
    }

    /** As {@link Relations#findOutputs}. The caller must not change the result. */
    BitSet findOutputs(Relation node) {
        NodeEstimates estimates = getEstimates(node);
        if (estimates.outputIds == null) {
            estimates.outputIds = Relations.findOutputs(node);
        }
        return estimates.outputIds;
    }

    /** Returns the number of distinct {@code keys} in {@code input}. The columns of one scan have no more combinations than it has rows. */
    double estimateGroupCount(Relation input, Collection<? extends Expression> keys) {
        double rowCount = Math.max(1, estimator.estimateRowCount(input));
        if (input instanceof Expand || input instanceof Union) {
            double branchGroupCount = listBranches(input, keys).stream()
                    .mapToDouble(branch -> estimateGroupCount(branch.input(), branch.values()))
                    .sum();
            return Math.max(1, Math.min(branchGroupCount, countCombinations(input, keys, Estimator.MAX_ROW_COUNT)));
        }
        if (input instanceof Aggregate finer
                && !Relations.findIds(keys)
                        .intersects(Relations.findIds(finer.aggregations().keySet()))) {
            return Math.min(rowCount, estimateGroupCount(finer.input(), keys));
        }
        return countCombinations(input, keys, rowCount);
    }

    private double countCombinations(Relation input, Collection<? extends Expression> keys, double rowCount) {
        ValueEstimates values = new ValueEstimates(getColumns(input));
        Map<Source, Double> countsBySource = new HashMap<>();
        double combinationCount = 1;
        double maxDistinctCount = 1;
        for (Expression key : keys) {
            ColumnEstimate estimate = values.findEstimate(key);
            if (estimate == null) {
                return rowCount;
            }
            Source source = estimate.source();
            if (source == null) {
                combinationCount = Math.min(combinationCount * estimate.distinctCount(), Estimator.MAX_ROW_COUNT);
            } else {
                countsBySource.merge(
                        source,
                        estimate.distinctCount(),
                        (first, second) -> Math.min(first * second, source.rowCount()));
            }
            maxDistinctCount = Math.max(maxDistinctCount, estimate.isMeasured() ? estimate.distinctCount() : 1);
        }
        for (double count : countsBySource.values()) {
            combinationCount = Math.min(combinationCount * count, Estimator.MAX_ROW_COUNT);
        }
        return Math.min(
                rowCount, Math.max(maxDistinctCount, combinationCount * -Math.expm1(-rowCount / combinationCount)));
    }

    private @Nullable ColumnEstimate findEstimate(Relation node, ColumnReference column) {
        return memoize(getEstimates(node).estimatesByColumn, column, () -> {
            ColumnEstimate estimate = computeEstimate(node, column);
            return estimate == null ? null : estimate.limitDistinctCount(estimator.estimateRowCount(node));
        });
    }

    private @Nullable ColumnEstimate computeEstimate(Relation node, ColumnReference column) {
        return switch (node) {
            case Scan scan -> estimateScanColumn(scan, column);
            case Filter filter -> {
                ColumnEstimate input = findEstimate(filter.input(), column);
                yield input == null
                        ? null
                        : estimateFilter(filter)
                                .filterColumn(column, input, estimator.estimateRowCount(filter.input()));
            }
            case Extend extend ->
                new ValueEstimates(getColumns(extend.input()))
                        .findEstimate(extend.assignments().getOrDefault(column, column));
            case Aggregate aggregate ->
                aggregate.aggregations().containsKey(column) ? null : findEstimate(aggregate.input(), column);
            case Join join -> estimateJoinColumn(join, column);
            case Snapshot snapshot -> findEstimate(snapshot.rows(), column);
            case Union _, Expand _ -> uniteBranches(listBranches(node, List.of(column)));
            case Values values
            when values.columns().contains(column) ->
                ColumnEstimate.ofComputed(values.rows().size());
            default -> {
                List<Relation> inputs = Relations.listInputs(node);
                yield inputs.isEmpty() ? findUnfiltered(column) : findEstimate(inputs.getFirst(), column);
            }
        };
    }

    private @Nullable ColumnEstimate estimateScanColumn(Scan scan, ColumnReference column) {
        ColumnEstimate stored = findUnfiltered(column);
        if (stored == null || !scan.columns().containsKey(column)) {
            return stored;
        }
        FilterEstimate filter = estimateFilter(scan);
        double tableRowCount = (double) scan.table().rowCount();
        double rowCount = estimator.estimateRowCount(scan);
        Source source =
                new Source(findOutputs(scan).nextSetBit(0), tableRowCount, rowCount, filter.getMinSelectivity());
        return filter.filterColumn(column, stored, tableRowCount)
                .limitDistinctCount(rowCount)
                .withSource(
                        source,
                        scan.filters().isEmpty()
                                ? 0
                                : estimator.getScanStep(scan).hashCode());
    }

    private @Nullable ColumnEstimate estimateJoinColumn(Join join, ColumnReference column) {
        boolean isRight =
                join.kind().emitsRightColumns() && findOutputs(join.right()).get(column.index());
        Relation side = isRight ? join.right() : join.left();
        ColumnEstimate input = findEstimate(side, column);
        if (input == null) {
            return null;
        }
        double inputRowCount = Math.max(1, estimator.estimateRowCount(side));
        double keptFraction = estimator.estimateRowCount(join) / inputRowCount;
        List<ColumnEstimate> equalColumns = new ArrayList<>();
        if (join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI) {
            ValueEstimates ownValues = new ValueEstimates(getColumns(side));
            ValueEstimates otherValues = new ValueEstimates(getColumns(isRight ? join.left() : join.right()));
            for (JoinKey key : listKeys(join)) {
                Expression ownKey = isRight ? key.right() : key.left();
                ColumnEstimate own = ownValues.findEstimate(ownKey);
                ColumnEstimate other = otherValues.findEstimate(isRight ? key.left() : key.right());
                if (other != null && column.equals(ownKey)) {
                    equalColumns.add(other);
                } else if (other != null && own != null && own.isMeasured()) {
                    keptFraction = Math.min(keptFraction, other.distinctCount() / own.distinctCount());
                }
            }
        }
        return equalColumns.stream().reduce(input.sampleRows(inputRowCount, keptFraction), ColumnEstimate::intersect);
    }

    private List<JoinKey> listKeys(Join join) {
        NodeEstimates estimates = getEstimates(join);
        if (estimates.keys == null) {
            estimates.keys = JoinKey.list(join.conditions(), findOutputs(join.right()));
        }
        return estimates.keys;
    }

    /** Returns {@code values} in terms of each non-empty input of a union, or of each copy that an {@link Expand} makes. */
    private List<Branch> listBranches(Relation node, Collection<? extends Expression> values) {
        List<ColumnReference> outputs = node instanceof Union union ? union.columns() : ((Expand) node).columns();
        List<? extends List<? extends Expression>> sourceLists =
                node instanceof Union union ? union.inputColumns() : ((Expand) node).projectionLists();
        Map<ColumnReference, Integer> positions = new HashMap<>();
        columns.list(Relations.findIds(values)).forEach(column -> positions.put(column, outputs.indexOf(column)));
        positions.values().removeIf(position -> position < 0);
        List<Branch> branches = new ArrayList<>();
        for (int index = 0; index < sourceLists.size(); index++) {
            Relation input = node instanceof Union union ? union.inputs().get(index) : ((Expand) node).input();
            if (estimator.estimateRowCount(input) > 0) {
                Map<ColumnReference, Expression> sources = Maps.transformValues(positions, sourceLists.get(index)::get);
                branches.add(new Branch(input, Scalars.substitute(List.copyOf(values), sources)));
            }
        }
        return branches;
    }

    private @Nullable ColumnEstimate uniteBranches(List<Branch> branches) {
        ColumnEstimate united = null;
        for (Branch branch : branches.stream()
                .filter(branch -> !Scalars.isNull(branch.values().getFirst()))
                .toList()) {
            ColumnEstimate estimate = new ValueEstimates(getColumns(branch.input()))
                    .findEstimate(branch.values().getFirst());
            if (estimate == null) {
                return null;
            }
            united = united == null || (united.equals(estimate) && estimate.source() != null)
                    ? estimate
                    : united.unite(estimate);
        }
        return united == null ? ColumnEstimate.ofComputed(1) : united;
    }

    private NodeEstimates getEstimates(Relation node) {
        return estimatesByNode.computeIfAbsent(node, _ -> new NodeEstimates());
    }

    /** {@code computation} may add other entries, which {@link Map#computeIfAbsent} forbids. */
    private static @Nullable ColumnEstimate memoize(
            Map<ColumnReference, Optional<ColumnEstimate>> estimates,
            ColumnReference column,
            Supplier<@Nullable ColumnEstimate> computation) {
        Optional<ColumnEstimate> estimate = estimates.get(column);
        if (estimate == null) {
            estimate = Optional.ofNullable(computation.get());
            estimates.put(column, estimate);
        }
        return estimate.orElse(null);
    }
}

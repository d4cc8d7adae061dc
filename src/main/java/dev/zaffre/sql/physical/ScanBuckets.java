package dev.zaffre.sql.physical;

import static java.util.Objects.requireNonNull;

import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.ScanProperties;
import dev.zaffre.sql.physical.RowStream.Chain;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The hash buckets of the scan of one chain of a {@link RowStream}, whose hash columns reach the end of that chain unchanged.
 *
 * @param keys the positions of the hash columns in the stream's rows
 */
record ScanBuckets(int chainIndex, List<Integer> keys, ScanProperties properties) {
    /** Returns the buckets of a chain that has most of the rows of {@code rows}, if equal {@code keys} share a bucket. */
    static @Nullable ScanBuckets find(RowStream rows, List<Integer> keys) {
        double rowCount =
                rows.chains().stream().mapToDouble(Chain::inputRowCount).sum();
        for (int index = 0; index < rows.chains().size(); index++) {
            Chain chain = rows.chains().get(index);
            if (keys.isEmpty() || chain.scanProperties() == null || 2 * chain.inputRowCount() < rowCount) {
                continue;
            }
            ScanProperties properties = chain.scanProperties().get();
            Map<String, Integer> keysByName = new HashMap<>();
            keys.forEach(key -> traceColumn(chain.node(), key).ifPresent(name -> keysByName.put(name, key)));
            if (!properties.hashColumns().isEmpty() && keysByName.keySet().containsAll(properties.hashColumns())) {
                return new ScanBuckets(
                        index,
                        properties.hashColumns().stream()
                                .map(name -> requireNonNull(keysByName.get(name)))
                                .toList(),
                        properties);
            }
        }
        return null;
    }

    /** The chains of {@code rows} will follow the earlier {@code fragments}. */
    Output.Buckets toOutput(RowStream rows, List<Fragment> fragments) {
        Map<Integer, Output.Buckets> placementsByFragment = new TreeMap<>();
        for (int index = 0; index < rows.chains().size(); index++) {
            int fragmentId = fragments.size() + index;
            Output.Buckets placement =
                    index == chainIndex ? null : findPlacement(rows.chains().get(index), fragmentId, fragments);
            if (placement != null && placement.bucketCount() == properties.bucketCount()) {
                placementsByFragment.put(fragmentId, placement);
            }
        }
        return new Output.Buckets(
                fragments.size() + chainIndex,
                keys,
                properties.hashColumns(),
                properties.bucketCount(),
                placementsByFragment);
    }

    /** Returns the buckets by which the rows of {@code chain} are placed, if its {@link #keys} are their hash columns, in order. */
    private Output.@Nullable Buckets findPlacement(Chain chain, int fragmentId, List<Fragment> fragments) {
        if (chain.scanProperties() != null) {
            ScanProperties scan = chain.scanProperties().get();
            List<String> names = keys.stream()
                    .flatMap(key -> traceColumn(chain.node(), key).stream())
                    .toList();
            return names.size() == keys.size() && names.equals(scan.hashColumns())
                    ? new Output.Buckets(fragmentId, keys, names, scan.bucketCount())
                    : null;
        }
        if (chain.node().listSteps().getFirst() instanceof PlanNode.RemoteSource source
                && fragments.get(source.fragmentIds().getFirst()).output() instanceof Output.Hash hash
                && hash.buckets() != null
                && hash.buckets()
                        .keys()
                        .equals(keys.stream()
                                .map(key -> findSourceColumn(chain.node(), key))
                                .toList())) {
            Output.Buckets buckets = hash.buckets();
            return new Output.Buckets(buckets.fragmentId(), keys, buckets.columnNames(), buckets.bucketCount());
        }
        return null;
    }

    /** Returns the scanned column whose stored value is in output {@code index} of every row of {@code chain}. */
    private static Optional<String> traceColumn(PlanNode chain, int index) {
        int sourceIndex = findSourceColumn(chain, index);
        return sourceIndex >= 0 && chain.listSteps().getFirst() instanceof PlanNode.Scan scan
                ? Optional.of(
                        scan.columns().get(scan.outputs().get(sourceIndex)).name())
                : Optional.empty();
    }

    /** Returns the output of the chain's source whose value is in output {@code index} of every row of {@code step}, or -1. */
    private static int findSourceColumn(PlanNode step, int index) {
        PlanNode input = step.input();
        if (input == null) {
            return index;
        }
        int inputIndex = switch (step) {
            case PlanNode.Project project
            when project.projections().get(index) instanceof ColumnReference column -> column.index();
            case PlanNode.Aggregate aggregate
            when index < aggregate.keys().size() -> aggregate.keys().get(index);
            case PlanNode.RankFilter _ -> index;
            case PlanNode.BroadcastJoin join
            when join.joinType() != JoinType.MATCHED_ROWS -> findProbeColumn(join, index);
            case PlanNode.LookupJoin join
            when index < join.probeOutputs().size() -> join.probeOutputs().get(index);
            default -> -1;
        };
        return inputIndex < 0 ? -1 : findSourceColumn(input, inputIndex);
    }

    /** The keys are the leading columns of an image. In an inner join, each equals its probe key, in the same encoding. */
    private static int findProbeColumn(PlanNode.BroadcastJoin join, int index) {
        if (index < join.probeOutputs().size()) {
            return join.probeOutputs().get(index);
        }
        if (join.joinType() != JoinType.INNER) {
            return -1;
        }
        int imageColumn = join.buildOutputs().get(index - join.probeOutputs().size());
        return imageColumn < join.probeKeys().size() ? join.probeKeys().get(imageColumn) : -1;
    }
}

package dev.zaffre.coordinator.routing;

import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.coordinator.scheduling.LayoutRequest;
import dev.zaffre.dispatch.layout.TaskLayout;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.Fragment.Placement;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanChains;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.SortKey;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.metadata.Split;
import dev.zaffre.table.metadata.SplitSelection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Samples the sort keys of the range outputs of a plan by running their fragments on a few splits. A poor sample costs only time. */
public final class RangeSample {
    private static final int MIN_SPLIT_COUNT = 4;
    /** The most splits of a fragment that keeps every row. A selective one has more, because its rows may be in few of them. */
    private static final int MAX_DENSE_SPLIT_COUNT = 64;

    private static final int MAX_SPLIT_COUNT = 1_024;

    /** A fragment may keep this multiple of its estimated rows before the sample is larger than intended. */
    private static final double SELECTIVITY_MARGIN = 4;

    private static final int SPLITS_PER_SAMPLED_SPLIT = 16;
    private static final int ROW_COUNT = 4_096;

    /** The coordinator holds the sample on its heap, so it has fewer rows for many keys, and only prefixes of strings. */
    private static final int MAX_VALUE_COUNT = 4 * ROW_COUNT;

    /** The sample grows by those limits for each multiple of this many rows, because the partitions do. */
    private static final long ROWS_PER_SIZE_FACTOR = 50_000_000;

    /** About 30 keys for each of 4,800 partitions. */
    private static final int MAX_SIZE_FACTOR = 32;

    /** A string takes several times the heap of a number. */
    private static final int MAX_STRING_SIZE_FACTOR = 8;

    private static final Literal MAX_STRING_LENGTH = Literal.of(Type.BIGINT, 256L);

    private final Map<Integer, List<List<Literal>>> keysByFragment = new HashMap<>();

    public boolean hasKeys(int fragmentId) {
        return keysByFragment.containsKey(fragmentId);
    }

    /** Returns the sorted sample of a fragment; empty if it has none. */
    public List<List<Literal>> getKeys(int fragmentId) {
        return keysByFragment.getOrDefault(fragmentId, List.of());
    }

    /** Records the result of {@link #createRequest}. */
    public void addKeys(int fragmentId, List<Type> types, List<List<@Nullable Object>> rows) {
        keysByFragment.put(fragmentId, toLiterals(types, rows));
    }

    /** Replaces the sample of a fragment by the {@code keys} of the range of its rows that the next attempts produce. */
    public void restrictKeys(int fragmentId, List<List<Literal>> keys) {
        keysByFragment.put(fragmentId, keys);
    }

    /** Returns the bounds between the partitions of each range output, by fragment id. */
    public Map<Integer, List<List<Literal>>> chooseBounds(TaskLayout layout) {
        return layout.getSpec().fragments().stream()
                .filter(fragment -> fragment.output() instanceof Output.Range)
                .collect(Collectors.toMap(
                        Fragment::id,
                        fragment -> selectQuantiles(getKeys(fragment.id()), layout.countPartitions(fragment))));
    }

    /** Returns a plan whose result is sorted sample keys of {@code fragment} of {@code plan}. */
    public static LayoutRequest createRequest(
            QueryPlan plan, Fragment fragment, List<SortKey> order, TableSnapshot tables) {
        SplitSelection splits = tables.listSplits((PlanNode.Scan) fragment.getSource());
        double selectivity = Math.min(
                1,
                SELECTIVITY_MARGIN
                        * (double) Math.max(1, estimateOutputRows(plan, fragment))
                        / (double) Math.max(1, splits.getEstimatedRowCount()));
        List<Type> types = fragment.root().getOutputTypes();
        boolean hasStrings =
                order.stream().anyMatch(key -> types.get(key.columnIndex()).getLayout() == Layout.STRING);
        int sizeFactor = Math.clamp(
                estimateOutputRows(plan, fragment) / ROWS_PER_SIZE_FACTOR,
                1,
                hasStrings ? MAX_STRING_SIZE_FACTOR : MAX_SIZE_FACTOR);
        List<Split> sampledSplits =
                chooseSplits(splits, sizeFactor * (int) Math.min(MAX_SPLIT_COUNT, MAX_DENSE_SPLIT_COUNT / selectivity));
        long rowCount = sampledSplits.stream().mapToLong(Split::rowCount).sum();
        int sampleRowCount = sizeFactor * Math.min(ROW_COUNT, Math.ceilDiv(MAX_VALUE_COUNT, order.size()));
        PlanNode sample = truncateStrings(sampleColumns(
                fragment.root(),
                Math.clamp((long) (selectivity * (double) rowCount / sampleRowCount), 1, Integer.MAX_VALUE),
                order.stream().map(SortKey::columnIndex).toList()));
        List<SortKey> sampleOrder = IntStream.range(0, order.size())
                .mapToObj(index -> new SortKey(
                        index, order.get(index).descending(), order.get(index).nullsFirst()))
                .toList();
        // The limit bounds the sample when joins multiply the rows.
        PlanNode limited = new PlanNode.Limit(
                new PlanNode.RemoteSource(List.of(0), sample.getOutputTypes()),
                0,
                Math.max(2L, 16 / sizeFactor) * sampleRowCount);
        Output gather = new Output.Gather(null);
        List<Fragment> fragments = List.of(
                new Fragment(0, sample, Placement.SOURCE, gather, rowCount, null),
                new Fragment(
                        1,
                        new PlanNode.Sort(limited, sampleOrder, Long.MAX_VALUE),
                        Placement.ROOT,
                        gather,
                        ROW_COUNT,
                        null));
        return new LayoutRequest(
                new QueryPlan(List.of(), List.of(), fragments, true, ROW_COUNT, 0), tables, Map.of(0, sampledSplits));
    }

    private static long estimateOutputRows(QueryPlan plan, Fragment fragment) {
        return plan.fragments().stream()
                .filter(consumer -> consumer.getSource() instanceof PlanNode.RemoteSource source
                        && source.fragmentIds().contains(fragment.id()))
                .mapToLong(Fragment::estimatedInputRowCount)
                .sum();
    }

    /** Takes one of each run of consecutive splits, at an irregular offset, because a file's splits may differ by their position. */
    private static List<Split> chooseSplits(List<Split> splits, int maxCount) {
        int count = Math.min(
                splits.size(), Math.clamp(splits.size() / SPLITS_PER_SAMPLED_SPLIT, MIN_SPLIT_COUNT, maxCount));
        return IntStream.range(0, count)
                .mapToObj(index -> splits.get((int) ((long) index * splits.size() / count)
                        + Math.floorMod(Hashing.mix(index + 1), splits.size() / count)))
                .toList();
    }

    /** Samples {@code columns} of {@code chain} below its last steps that copy them and drop no row. */
    private static PlanNode sampleColumns(PlanNode chain, int stride, List<Integer> columns) {
        List<Integer> inputColumns = columns.stream()
                .map(column -> PlanChains.findInputColumn(chain, column))
                .toList();
        PlanNode input = switch (chain) {
            case PlanNode.Project project when project.filter() == null -> project.input();
            case PlanNode.LookupJoin join when join.joinType() == JoinType.LEFT -> join.input();
            case PlanNode.BroadcastJoin join when join.joinType() == JoinType.LEFT -> join.input();
            default -> null;
        };
        return input == null || inputColumns.contains(PlanChains.NO_COLUMN)
                ? new PlanNode.Sample(chain, stride, columns)
                : sampleColumns(input, stride, inputColumns);
    }

    private static PlanNode truncateStrings(PlanNode keys) {
        List<Expression> prefixes = new ArrayList<>();
        for (Type type : keys.getOutputTypes()) {
            Expression key = new Expression.ColumnReference(prefixes.size(), type);
            prefixes.add(
                    type.getLayout() == Layout.STRING
                            ? new Expression.Call(ScalarFunction.LEFT, List.of(key, MAX_STRING_LENGTH), type)
                            : key);
        }
        return new PlanNode.Project(keys, null, prefixes);
    }

    /** Returns the bounds that cut the sorted {@code sample} into equal partitions; none if it is empty. */
    private static List<List<Literal>> selectQuantiles(List<List<Literal>> sample, int partitionCount) {
        return IntStream.range(1, sample.isEmpty() ? 1 : partitionCount)
                .mapToObj(partition -> sample.get((int) ((long) partition * sample.size() / partitionCount)))
                .toList();
    }

    private static List<List<Literal>> toLiterals(List<Type> types, List<List<@Nullable Object>> rows) {
        return rows.stream()
                .map(row -> IntStream.range(0, types.size())
                        .mapToObj(index -> Literal.of(types.get(index), row.get(index)))
                        .toList())
                .toList();
    }
}

package dev.zaffre.plan;

import java.util.List;

/** Traces and rewrites chains of steps. */
public final class PlanChains {
    public static final int NO_COLUMN = -1;

    private PlanChains() {}

    /** Returns the input column that {@code step} copies row by row to its output at {@code index}, or {@link #NO_COLUMN}. */
    public static int findInputColumn(PlanNode step, int index) {
        List<Integer> copiedColumns = switch (step) {
            case PlanNode.Scan scan -> scan.outputs();
            case PlanNode.Project project ->
                project.projections().stream()
                        .map(value -> value instanceof Expression.ColumnReference column ? column.index() : NO_COLUMN)
                        .toList();
            case PlanNode.BroadcastJoin join when join.joinType() != JoinType.MATCHED_ROWS -> join.probeOutputs();
            case PlanNode.LookupJoin join -> join.probeOutputs();
            default -> List.of();
        };
        return index < copiedColumns.size() ? copiedColumns.get(index) : NO_COLUMN;
    }

    /** Returns the chain that ends with {@code step}, starting from {@code source}, which has the types of its own source. */
    public static PlanNode replaceSource(PlanNode step, PlanNode source) {
        PlanNode previous = step.input();
        return previous == null ? source : replaceInput(step, replaceSource(previous, source));
    }

    /** Returns the chain that ends with {@code step}, with {@code replacement} instead of {@code replaced} and its inputs. */
    public static PlanNode replaceStep(PlanNode step, PlanNode replaced, PlanNode replacement) {
        PlanNode previous = step.input();
        return previous == null || step.equals(replaced)
                ? replacement
                : replaceInput(step, replaceStep(previous, replaced, replacement));
    }

    /** Returns {@code step} over {@code input}, which has the types of its own input. A source is replaced itself. */
    public static PlanNode replaceInput(PlanNode step, PlanNode input) {
        return switch (step) {
            case PlanNode.Scan _,
                    PlanNode.ExternalScan _,
                    PlanNode.FileScan _,
                    PlanNode.Values _,
                    PlanNode.RemoteSource _ -> input;
            case PlanNode.Project project -> new PlanNode.Project(input, project.filter(), project.projections());
            case PlanNode.Unnest unnest -> new PlanNode.Unnest(input, unnest.sourceIndex(), unnest.outputs());
            case PlanNode.RecursionStart start ->
                new PlanNode.RecursionStart(input, start.distinct(), start.payloadColumnCount());
            case PlanNode.RecursionEnd _ -> new PlanNode.RecursionEnd(input);
            case PlanNode.RandomColumn _ -> new PlanNode.RandomColumn(input);
            case PlanNode.Expand expand -> new PlanNode.Expand(input, expand.projectionLists());
            case PlanNode.BroadcastJoin join ->
                new PlanNode.BroadcastJoin(
                        input,
                        join.joinType(),
                        join.imageId(),
                        join.imageTypes(),
                        join.probeKeys(),
                        join.buildFilter(),
                        join.residual(),
                        join.probeOutputs(),
                        join.buildOutputs());
            case PlanNode.ImageRows rows ->
                new PlanNode.ImageRows(
                        input,
                        rows.matched(),
                        rows.imageId(),
                        rows.imageTypes(),
                        rows.buildFilter(),
                        rows.buildOutputs());
            case PlanNode.PartitionedJoin join ->
                new PlanNode.PartitionedJoin(
                        input, join.probeColumns(), join.buildColumns(), join.join(), join.preservesBuild());
            case PlanNode.CompressStrings compression -> new PlanNode.CompressStrings(input, compression.keys());
            case PlanNode.BuildImage build -> new PlanNode.BuildImage(input, build.request());
            case PlanNode.LookupJoin join ->
                new PlanNode.LookupJoin(
                        input,
                        join.joinType(),
                        join.tableName(),
                        join.probeKey(),
                        join.lookupColumns(),
                        join.residual(),
                        join.probeOutputs(),
                        join.lookupOutputs(),
                        join.hasLocalKeys());
            case PlanNode.Aggregate aggregate ->
                new PlanNode.Aggregate(
                        input,
                        aggregate.keys(),
                        aggregate.calls(),
                        aggregate.partial(),
                        aggregate.expectedGroupCount());
            case PlanNode.Sort sort -> new PlanNode.Sort(input, sort.order(), sort.limit(), sort.groupedKeyCount());
            case PlanNode.Window window ->
                new PlanNode.Window(input, window.partitionKeys(), window.order(), window.outputs(), window.calls());
            case PlanNode.RankFilter filter ->
                new PlanNode.RankFilter(input, filter.partitionKeys(), filter.order(), filter.limit(), filter.dense());
            case PlanNode.Limit limit -> new PlanNode.Limit(input, limit.offset(), limit.limit());
            case PlanNode.Sample sample -> new PlanNode.Sample(input, sample.stride(), sample.outputs());
            case PlanNode.GroupSort sort -> new PlanNode.GroupSort(input, sort.groupColumn(), sort.order());
            case PlanNode.AssignBucket bucket -> new PlanNode.AssignBucket(input, bucket.keys(), bucket.bucketCount());
            case PlanNode.AssignRange range -> new PlanNode.AssignRange(input, range.order(), range.bounds());
            case PlanNode.BuildRuntimeFilter build ->
                new PlanNode.BuildRuntimeFilter(
                        input, build.maxWordCount(), build.isPartitioned(), build.isDroppable());
            case PlanNode.Export export -> new PlanNode.Export(input, export.spec());
            case PlanNode.TableWrite write -> new PlanNode.TableWrite(input, write.spec());
        };
    }
}

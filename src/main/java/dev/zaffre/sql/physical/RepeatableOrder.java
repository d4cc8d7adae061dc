package dev.zaffre.sql.physical;

import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.Fragment.Placement;
import dev.zaffre.plan.ImageSpec;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanChains;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.SortKey;
import dev.zaffre.plan.WindowTies;
import dev.zaffre.sql.logical.Relation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Sorts rows whose order would depend on timing or on the number of workers, so that an unordered result can resume after a
 * worker's loss. The keys are all columns, so tied rows are equal.
 */
final class RepeatableOrder {
    /** A smaller result is spooled at once. */
    static final double MIN_ROW_COUNT = 10_000;

    /** Twice the largest supported result. A client reads only the start of a larger one, which must not wait for a sort. */
    private static final double MAX_ROW_COUNT = 100_000_000;

    /** A sort between two limits reads all rows of the first, which may be this many times those that the second needs. */
    private static final long MAX_LIMIT_RATIO = 10;

    private RepeatableOrder() {}

    /**
     * Merges the tasks of a partitioned window or join, so that a limit takes the same {@code rows} in every attempt. There are
     * an estimated {@code rowCount} of them. With {@code isInnerLimit}, it also merges the tasks of an aggregation, and sorts the
     * filtered rows of another limit. The limit ends at {@code endOffset}.
     */
    static RowStream mergePartitions(
            PlanBuilder builder, RowStream rows, double rowCount, long endOffset, boolean isInnerLimit) {
        RowStream.Chain first = rows.chains().getFirst();
        if (rowCount <= MIN_ROW_COUNT
                || rowCount > MAX_ROW_COUNT
                || rows.layout().isEmpty()
                || !rows.chains().stream().skip(1).allMatch(chain -> isInnerLimit && readsImageRows(chain.node()))
                || !(needsMerge(first, isInnerLimit)
                        || (isInnerLimit && !rows.ordered() && filtersLimit(first.node(), endOffset)))) {
            return rows;
        }
        // A merge reads one fragment.
        RowStream runs =
                rows.chains().size() == 1 ? rows : builder.partition(rows, rows.layout(), null, rowCount, rowCount);
        PlanNode.Sort sort = createSort(runs.chains().getFirst().node(), List.of());
        return builder.exchange(
                runs.append(_ -> sort, rows.layout()), new Output.Merge(sort.order()), Placement.ROOT, rowCount);
    }

    /**
     * Returns the limits whose rows reach the result through more than projections; {@code hasConsumer} tells whether those of
     * {@code relation} do. It omits unions, where an added sort could fail after another branch has delivered rows.
     */
    static List<Relation> listInnerLimits(Relation relation, boolean hasConsumer) {
        List<Relation> inputs = switch (relation) {
            case Relation.Extend extend -> List.of(extend.input());
            case Relation.Filter filter -> List.of(filter.input());
            case Relation.Sort sort -> List.of(sort.input());
            case Relation.Window window -> List.of(window.input());
            case Relation.Aggregate aggregate when !aggregate.keys().isEmpty() -> List.of(aggregate.input());
            case Relation.Join join -> List.of(join.left(), join.right());
            default -> List.of();
        };
        List<Relation> limits = new ArrayList<>();
        if (hasConsumer && relation instanceof Relation.Sort sort && sort.dropsRows()) {
            limits.add(sort);
        }
        for (Relation input : inputs) {
            limits.addAll(listInnerLimits(input, hasConsumer || !(relation instanceof Relation.Extend)));
        }
        return limits;
    }

    /** Returns {@code plan} with further keys in the sorts of those partitioned windows whose values depend on the order of ties. */
    static QueryPlan breakWindowTies(QueryPlan plan) {
        if (plan.estimatedRowCount() <= MIN_ROW_COUNT) {
            return plan;
        }
        List<Fragment> fragments = plan.fragments().stream()
                .map(fragment -> fragment.placement() == Placement.PARTITIONED
                        ? fragment.withRoot(breakTies(fragment.root(), /* needsTotalOrder= */ false))
                        : fragment)
                .toList();
        return plan.withParts(plan.images(), fragments);
    }

    /** Returns {@code plan} with a sort in each subquery whose image a resumed result needs in the same order. */
    static QueryPlan sortSubqueries(QueryPlan plan) {
        if (plan.estimatedRowCount() <= MIN_ROW_COUNT) {
            return plan;
        }
        // An added sort has no fallback plan once the client has a row.
        return sortSubqueries(isBlocking(plan, plan.getRoot()) ? sortImageRows(plan) : plan, !plan.ordered());
    }

    private static QueryPlan sortSubqueries(QueryPlan plan, boolean isStreamed) {
        Set<Integer> imageIds = new HashSet<>();
        collectImageIds(plan, plan.getRoot(), isStreamed, /* hasLimitedConsumer= */ false, imageIds);
        Set<Integer> cutImageIds = new HashSet<>();
        collectImageIds(
                plan, plan.getRoot(), /* hasStreamedConsumer= */ false, /* hasLimitedConsumer= */ false, cutImageIds);
        List<ImageSpec> images = plan.images().stream()
                .map(image ->
                        image.mapPlan(subquery -> sortSubqueries(sortImageRows(subquery), /* isStreamed= */ false)))
                .map(image -> imageIds.contains(image.id()) && needsSort(image, cutImageIds.contains(image.id()))
                        ? image.mapPlan(RepeatableOrder::sortResult)
                        : image)
                .toList();
        return plan.withParts(images, plan.fragments());
    }

    /** Returns whether {@code fragment} emits no row before it has all of its input. */
    private static boolean isBlocking(QueryPlan plan, Fragment fragment) {
        return fragment.listSteps().stream()
                        .anyMatch(step -> step instanceof PlanNode.Sort || step instanceof PlanNode.Aggregate)
                || (fragment.getSource() instanceof PlanNode.RemoteSource source
                        && source.fragmentIds().size() == 1
                        && isBlocking(
                                plan, plan.fragments().get(source.fragmentIds().getFirst())));
    }

    /** Sorts the rows that a limit or {@code random()} reads from a table's image, which a rebuild may number differently. */
    private static QueryPlan sortImageRows(QueryPlan plan) {
        List<Fragment> fragments = new ArrayList<>(plan.fragments());
        for (Fragment fragment : plan.fragments()) {
            boolean dependsOnOrder = false;
            for (PlanNode step : fragment.listSteps().reversed()) {
                dependsOnOrder |= step instanceof PlanNode.Limit || step instanceof PlanNode.RandomColumn;
                dependsOnOrder &= !(step instanceof PlanNode.Sort || step instanceof PlanNode.Aggregate);
                if (dependsOnOrder
                        && step instanceof PlanNode.ImageRows rows
                        && !rows.buildOutputs().isEmpty()
                        && plan.images().stream()
                                .anyMatch(image ->
                                        image instanceof ImageSpec.TableImage && image.id() == rows.imageId())) {
                    PlanNode root = PlanChains.replaceStep(fragment.root(), rows, createSort(rows, List.of()));
                    fragments.set(fragment.id(), fragment.withRoot(root));
                    break;
                }
            }
        }
        return plan.withParts(plan.images(), List.copyOf(fragments));
    }

    private static boolean readsImageRows(PlanNode chain) {
        return chain.listSteps().stream().anyMatch(PlanNode.ImageRows.class::isInstance);
    }

    /** Returns whether {@code chain} ends with a filter of a limit that is not much larger than {@code endOffset}. */
    private static boolean filtersLimit(PlanNode chain, long endOffset) {
        PlanNode step = chain;
        boolean hasFilter = false;
        while (step instanceof PlanNode.Project project) {
            hasFilter |= project.filter() != null;
            step = project.input();
        }
        return hasFilter
                && step instanceof PlanNode.Limit limit
                && limit.input() instanceof PlanNode.RemoteSource
                && limit.limit() / MAX_LIMIT_RATIO <= endOffset;
    }

    private static PlanNode breakTies(PlanNode step, boolean needsTotalOrder) {
        PlanNode input = step.input();
        if (input == null) {
            return step;
        }
        if (needsTotalOrder && step instanceof PlanNode.Sort sort && sort.limit() == Long.MAX_VALUE) {
            return createSort(breakTies(input, /* needsTotalOrder= */ false), sort.order());
        }
        boolean dependsOnTies = step instanceof PlanNode.Window window && WindowTies.dependsOnTieOrder(window);
        return PlanChains.replaceInput(step, breakTies(input, needsTotalOrder || dependsOnTies));
    }

    private static boolean needsMerge(RowStream.Chain chain, boolean isInnerLimit) {
        if (isInnerLimit && chain.node().listSteps().stream().anyMatch(PlanNode.Aggregate.class::isInstance)) {
            return true;
        }
        return chain.placement() == Placement.PARTITIONED
                && chain.node().listSteps().stream()
                        .anyMatch(step -> step instanceof PlanNode.Window || step instanceof PlanNode.PartitionedJoin);
    }

    /**
     * Below a limit whose rows stream to the client, every image counts, because it resumes only with identical images. Below any
     * other limit or {@code random()}, those count that order the matches of a probe row.
     */
    private static void collectImageIds(
            QueryPlan plan,
            Fragment fragment,
            boolean hasStreamedConsumer,
            boolean hasLimitedConsumer,
            Set<Integer> imageIds) {
        boolean isStreamed = hasStreamedConsumer;
        boolean isLimited = hasLimitedConsumer;
        boolean feedsRandomColumn = false;
        for (PlanNode step : fragment.listSteps().reversed()) {
            switch (step) {
                case PlanNode.Aggregate _, PlanNode.Sort _ -> {
                    isStreamed = false;
                    isLimited = false;
                    feedsRandomColumn = false;
                }
                case PlanNode.Limit _ -> isLimited = true;
                case PlanNode.RandomColumn _ -> feedsRandomColumn = true;
                case PlanNode.ImageRows rows -> {
                    if (isStreamed) {
                        imageIds.add(rows.imageId());
                    }
                }
                case PlanNode.BroadcastJoin join -> {
                    if (join.buildOutputs().isEmpty()
                            ? isStreamed && isLimited
                            : isStreamed || isLimited || feedsRandomColumn) {
                        imageIds.add(join.imageId());
                    }
                }
                case PlanNode.RemoteSource source -> {
                    for (int fragmentId : source.fragmentIds()) {
                        collectImageIds(plan, plan.fragments().get(fragmentId), isStreamed, isLimited, imageIds);
                    }
                }
                default -> {}
            }
        }
    }

    /** If a limit cuts the matches, {@code isCut}, only a sort proves their order. The readers of a snapshot may need its own. */
    private static boolean needsSort(ImageSpec spec, boolean isCut) {
        return spec instanceof ImageSpec.QueryImage image
                && !image.plan().columns().isEmpty()
                && ((isCut && !image.isSnapshot())
                        || (!image.plan().ordered() && image.plan().requiresWorkers()));
    }

    private static QueryPlan sortResult(QueryPlan plan) {
        Fragment root = plan.getRoot();
        List<Fragment> fragments = new ArrayList<>(plan.fragments());
        fragments.set(root.id(), root.withRoot(createSort(root.root(), List.of())));
        return plan.withParts(plan.images(), List.copyOf(fragments));
    }

    /** The other columns follow {@code leadingKeys}. Strings come last, because they compare slowest. */
    private static PlanNode.Sort createSort(PlanNode input, List<SortKey> leadingKeys) {
        List<Type> types = input.getOutputTypes();
        List<Integer> keys = IntStream.range(0, types.size())
                .filter(index -> leadingKeys.stream().noneMatch(key -> key.columnIndex() == index))
                .boxed()
                .sorted(Comparator.comparing(index -> types.get(index).getLayout() == Layout.STRING))
                .toList();
        return new PlanNode.Sort(
                input,
                Stream.concat(leadingKeys.stream(), SortKey.listAscending(keys).stream())
                        .toList(),
                Long.MAX_VALUE);
    }
}

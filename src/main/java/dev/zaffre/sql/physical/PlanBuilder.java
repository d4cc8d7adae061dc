package dev.zaffre.sql.physical;

import static dev.zaffre.sql.logical.SqlErrors.createSizeError;
import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Column;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.Fragment.Placement;
import dev.zaffre.plan.ImageSpec;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.sql.logical.KeySource;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Snapshot;
import dev.zaffre.sql.logical.Relations;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the fragments and images of one {@link QueryPlan}. */
final class PlanBuilder {

    private static final int MAX_FRAGMENT_COUNT = 1_000;

    /** With the default of {@code exchange.rows_per_task}, a task gets at most 100M of the scanned rows. */
    private static final double MAX_UNDERESTIMATION_FACTOR = 1_000;

    private final List<Fragment> fragments = new ArrayList<>();

    /** The origin of each of {@link #fragments}. */
    private final List<RowStream.Chain> chains = new ArrayList<>();

    private final Map<List<ColumnReference>, RowStream> recursionStartsByLayout = new HashMap<>();
    private final List<ImageSpec> images = new ArrayList<>();
    /** Shared with nested plans. */
    private final PartCounts counts;

    /** The builder of the query's own plan, which holds the images that other plans read. */
    private final PlanBuilder outermost;

    private final IdentityHashMap<Snapshot, Integer> imageIdsBySnapshot = new IdentityHashMap<>();

    private final Map<Object, Integer> imageIdsByFilter = new HashMap<>();

    /** The stored inputs of the joins whose other inputs are being planned, from the innermost. */
    private final Deque<OpenJoin> openJoins = new ArrayDeque<>();

    private record OpenJoin(Relation side, BuildSide build, PlanBuilder builder) {}

    private static final class PartCounts {
        int imageCount;
        int fragmentCount;
    }

    PlanBuilder() {
        counts = new PartCounts();

        outermost = this;
    }

    private PlanBuilder(PlanBuilder outermost) {
        counts = outermost.counts;

        this.outermost = outermost;
    }

    void putRecursionStart(RowStream rows) {
        recursionStartsByLayout.put(rows.layout(), rows);
    }

    RowStream takeRecursionStart(List<ColumnReference> layout) {
        return requireNonNull(recursionStartsByLayout.remove(layout));
    }

    /** Returns a builder for the plan of a query image. */
    PlanBuilder createNested() {
        return new PlanBuilder(outermost);
    }

    /** Adds the image that {@code factory} creates for a new id, and returns that id. */
    int addImage(IntFunction<ImageSpec> factory) {
        images.add(factory.apply(counts.imageCount++));
        return images.getLast().id();
    }

    boolean hasOnlyTableImages() {
        return Stream.concat(images.stream(), outermost.images.stream())
                .allMatch(ImageSpec.TableImage.class::isInstance);
    }

    /** Returns the id of the image of {@code snapshot}, which it adds with the plan of {@code planRows} on the first call. */
    int addSnapshot(Snapshot snapshot, Supplier<QueryPlan> planRows) {
        return addStoredRows(snapshot, /* isSnapshot= */ true, planRows);
    }

    /** As {@link #addSnapshot}, but within the size limits of a build side, above which the query falls back to partitioned joins. */
    int addProbeSide(Snapshot snapshot, Supplier<QueryPlan> planRows) {
        return addStoredRows(snapshot, /* isSnapshot= */ false, planRows);
    }

    private int addStoredRows(Snapshot snapshot, boolean isSnapshot, Supplier<QueryPlan> planRows) {
        Integer imageId = outermost.imageIdsBySnapshot.get(snapshot);
        if (imageId == null) {
            QueryPlan plan = planRows.get();
            imageId = outermost.addImage(
                    id -> new ImageSpec.QueryImage(id, plan, List.of(), isSnapshot, /* hasUniqueKeys= */ false));
            outermost.imageIdsBySnapshot.put(snapshot, imageId);
        }
        return imageId;
    }

    /** Returns the id of the image of the runtime filter {@code key}, which it adds with {@code planFilter} on the first call. */
    int addRuntimeFilter(Object key, Supplier<QueryPlan> planFilter) {
        Integer imageId = outermost.imageIdsByFilter.get(key);
        if (imageId == null) {
            QueryPlan plan = planFilter.get();
            imageId = outermost.addImage(id -> new ImageSpec.QueryImage(id, plan, List.of()));
            outermost.imageIdsByFilter.put(key, imageId);
        }
        return imageId;
    }

    /** Runs {@code planJoin}, whose runtime filters may read {@code build}, the image of its input {@code side}. */
    RowStream planWithStoredSide(Relation side, BuildSide build, Supplier<RowStream> planJoin) {
        outermost.openJoins.push(new OpenJoin(side, build, this));
        RowStream rows = planJoin.get();
        outermost.openJoins.pop();
        return rows;
    }

    /** Returns the private image of the stored side of {@code source}, if it has one, and makes it readable for all plans. */
    @SuppressWarnings("ReferenceEquality") // An equal relation may give other rows.
    @Nullable
    BuildSide findStoredSide(KeySource source) {
        for (OpenJoin join : outermost.openJoins) {
            if (join.side() == source.getStoredSide() && join.build().layout().containsAll(source.getKeys())) {
                Predicate<ImageSpec> isBuild = image -> image instanceof ImageSpec.QueryImage
                        && image.id() == join.build().imageId();
                if (join.builder() != outermost) {
                    outermost.images.addAll(Relations.extract(join.builder().images, isBuild));
                }
                return outermost.images.stream().anyMatch(isBuild) ? join.build() : null;
            }
        }
        return null;
    }

    /** Ends the fragments of {@code input} with {@code output}, and starts the fragment that reads them. */
    RowStream exchange(RowStream input, Output output, Placement placement, double rowCount) {
        List<Integer> producerIds = input.moveToWorkers().chains().stream()
                .map(chain -> addFragment(chain, output))
                .toList();
        return RowStream.start(
                new PlanNode.RemoteSource(producerIds, RowStream.listTypes(input.layout())),
                placement,
                rowCount,
                input.layout());
    }

    /** Sends {@code input} to one task. The inner nodes of the tree apply {@code combiner} if it is present. */
    RowStream gather(RowStream input, @Nullable UnaryOperator<PlanNode> combiner, double rowCount) {
        return exchange(input, new Output.Gather(createChain(input, combiner)), Placement.ROOT, rowCount);
    }

    /** Sends equal {@code keys} of about {@code rowCount} rows to one task. */
    RowStream partition(RowStream input, List<ColumnReference> keys, double rowCount) {
        return partition(input, keys, null, rowCount, rowCount, Double.MAX_VALUE);
    }

    /** As the other overload. {@code combiner} shrinks {@code uncombinedRowCount} rows to about {@code rowCount}, and at most {@code maxRowCount}. */
    RowStream partition(
            RowStream input,
            List<ColumnReference> keys,
            @Nullable UnaryOperator<PlanNode> combiner,
            double uncombinedRowCount,
            double rowCount,
            double maxRowCount) {
        List<Integer> positions = RowStream.findPositions(keys, input.layout());
        ScanBuckets buckets = ScanBuckets.find(input, positions);
        double minRowCount = computeMinEstimate(input, maxRowCount);
        Output output = new Output.Hash(
                positions,
                createChain(input, combiner),
                roundUp(Math.max(uncombinedRowCount, minRowCount)),
                buckets == null ? null : buckets.toOutput(input, fragments));
        return exchange(input, output, Placement.PARTITIONED, Math.max(rowCount, minRowCount))
                .withPartitionKeys(keys);
    }

    /**
     * Returns the fewest rows to plan for if {@code input} has at most {@code maxRowCount}. The tasks for those cost little beside its
     * scans, and bound the rows of each task however wrong the estimate of a filter is; journal/wide-shuffles.md.
     */
    double computeMinEstimate(RowStream input, double maxRowCount) {
        double scannedRowCount =
                input.chains().stream().mapToDouble(this::countScannedRows).sum();
        return Math.min(maxRowCount, scannedRowCount) / MAX_UNDERESTIMATION_FACTOR;
    }

    private double countScannedRows(RowStream.Chain chain) {
        if (chain.scanProperties() != null) {
            return (double) chain.scanProperties().get().rowCount();
        }
        return chain.node().listSteps().getFirst() instanceof PlanNode.RemoteSource source
                ? source.fragmentIds().stream()
                        .map(chains::get)
                        .mapToDouble(this::countScannedRows)
                        .sum()
                : 0;
    }

    /** Returns whether the rows with equal values of {@code key} are on the workers of one hash bucket of a table. */
    boolean isBucketLocal(RowStream rows, ColumnReference key) {
        if (!rows.partitionKeys().equals(List.of(key))) {
            return ScanBuckets.find(rows, RowStream.findPositions(List.of(key), rows.layout())) != null;
        }
        PlanNode source = rows.chains().getFirst().node();
        while (source.input() != null) {
            source = source.input();
        }
        return source instanceof PlanNode.RemoteSource remote
                && remote.fragmentIds().stream()
                        .anyMatch(
                                id -> fragments.get(id).output() instanceof Output.Hash hash && hash.buckets() != null);
    }

    QueryPlan build(RowStream result, List<Column> columns, double rowCount, long rowSize) {
        RowStream root = result.isPlaced(Placement.ROOT) ? result : gather(result, null, rowCount);
        addFragment(root.chains().getFirst(), new Output.Gather(null));
        return new QueryPlan(
                columns, List.copyOf(images), List.copyOf(fragments), result.ordered(), roundUp(rowCount), rowSize);
    }

    private int addFragment(RowStream.Chain chain, Output output) {
        if (++counts.fragmentCount > MAX_FRAGMENT_COUNT) {
            throw createSizeError("The query needs more than " + MAX_FRAGMENT_COUNT + " fragments");
        }
        chains.add(chain);
        fragments.add(new Fragment(
                fragments.size(), chain.node(), chain.placement(), output, roundUp(chain.inputRowCount()), null));
        return fragments.size() - 1;
    }

    private static @Nullable PlanNode createChain(RowStream input, @Nullable UnaryOperator<PlanNode> step) {
        return step == null
                ? null
                : step.apply(new PlanNode.RemoteSource(List.of(), RowStream.listTypes(input.layout())));
    }

    private static long roundUp(double rowCount) {
        return (long) Math.ceil(rowCount);
    }
}

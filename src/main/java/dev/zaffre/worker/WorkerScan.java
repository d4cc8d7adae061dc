package dev.zaffre.worker;

import com.google.common.collect.Maps;
import dev.zaffre.broadcast.ImageDescriptor;
import dev.zaffre.dispatch.ScanStep;
import dev.zaffre.dispatch.layout.TaskGroup;
import dev.zaffre.execution.FragmentContext;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.execution.aggregate.AggregateFactory;
import dev.zaffre.join.JoinIndex;
import dev.zaffre.join.filter.RuntimeFilter;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.storage.scan.FingerprintMapper;
import dev.zaffre.storage.scan.ScanFactory;
import dev.zaffre.storage.scan.ScanResources;
import dev.zaffre.storage.scan.ScanSplit;
import dev.zaffre.storage.scan.SplitAggregates;
import dev.zaffre.storage.scan.TopNThreshold;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The scan of a task group, with the joins and runtime filters that a {@link JoinedScan} absorbs and without the splits whose results are cached. */
final class WorkerScan implements ScanStep {
    private final List<JoinIndex> indexes = new ArrayList<>();
    private final Map<Integer, RuntimeFilter> filtersByStepIndex = new HashMap<>();
    private final List<Long> imageHashes = new ArrayList<>();
    private final ScanFactory factory;
    private @Nullable SplitAggregates aggregates;
    private int absorbedJoinCount;

    WorkerScan(TaskGroup group, IntFunction<ImageDescriptor> images, DataServices services, FragmentContext fragment) {
        try {
            List<PlanNode> steps = group.root().listSteps();
            List<ScanSplit> allSplits =
                    services.storage().resolveSplits(group.splits().scanned());
            JoinedScan scan = new JoinedScan((PlanNode.Scan) steps.getFirst());
            if (services.usesJoinIndexes()) {
                scan.addFingerprintTests(
                        column ->
                                !allSplits.isEmpty() && FingerprintMapper.isWorthStoring(column, allSplits.getFirst()),
                        fragment.memory());
            }
            absorbJoins(scan, steps, images, services, fragment);
            List<ScanSplit> splits = allSplits;
            List<PlanNode> laterSteps = steps.subList(getStepCount(), steps.size());
            ScanResources resources = services.storage().getScanResources();
            if (services.cachesAggregates()
                    && filtersByStepIndex.isEmpty()
                    && skipProjections(laterSteps) instanceof PlanNode.Aggregate aggregate
                    && aggregate.partial()) {
                aggregates = new SplitAggregates(aggregate, imageHashes, splits, resources);
                splits = aggregates.getUncachedSplits();
            }
            PlanNode.Scan joinedScan = scan.toScan();
            TopNThreshold threshold = TopNThreshold.create(joinedScan, laterSteps);
            factory = new ScanFactory(
                    joinedScan,
                    scan.getDerivedColumns(),
                    scan.getKeyFilters(),
                    threshold,
                    splits,
                    group.countLanes(),
                    fragment,
                    resources);
        } catch (RuntimeException e) {
            closeInputs();
            throw e;
        }
    }

    @Override
    public int getStepCount() {
        return 1 + absorbedJoinCount;
    }

    @Override
    public int getCompletedSplitCount() {
        return factory.getCompletedSplitCount() + (aggregates == null ? 0 : aggregates.getCompletedSplitCount());
    }

    @Override
    public Map<Integer, Long> getRemovedRowCounts() {
        return Maps.transformValues(filtersByStepIndex, RuntimeFilter::getRemovedRowCount);
    }

    @Override
    public OperatorFactory adaptFirstAggregation(AggregateFactory aggregation) {
        return aggregates == null ? aggregation : aggregates.addCaching(aggregation);
    }

    @Override
    public Operator createOperator(OperatorContext context) {
        Supplier<Operator> operator = () -> factory.createOperator(context);
        for (JoinIndex index : indexes) {
            Supplier<Operator> later = operator;
            operator = () -> index.runWhenLoaded(later);
        }
        for (RuntimeFilter filter : filtersByStepIndex.values()) {
            Supplier<Operator> later = operator;
            operator = () -> filter.runWhenLoaded(later);
        }
        return operator.get();
    }

    @Override
    public void close() {
        factory.close();
        closeInputs();
    }

    /** Opens the {@link #indexes} of the joins that the scan absorbs, and its runtime filters. */
    private void absorbJoins(
            JoinedScan scan,
            List<PlanNode> steps,
            IntFunction<ImageDescriptor> images,
            DataServices services,
            FragmentContext fragment) {
        for (PlanNode step : steps.subList(1, steps.size())) {
            if (!(step instanceof PlanNode.BroadcastJoin join)) {
                break;
            }
            ImageDescriptor image = images.apply(join.imageId());
            if (join.joinType() == JoinType.RUNTIME_FILTER) {
                RuntimeFilter filter = services.images().openRuntimeFilter(join, image, fragment);
                filtersByStepIndex.put(getStepCount(), filter);
                scan.absorbFilter(join, filter);
            } else if (services.usesJoinIndexes() && scan.canAbsorb(join, image)) {
                Expression imageFilter = Expressions.combineConjuncts(JoinedScan.findImageConjuncts(join, image));
                indexes.add(services.images().openJoinIndex(join, imageFilter, image, fragment));
                image.listSections()
                        .forEach(section -> imageHashes.add(section.id().contentHash()));
                scan.absorb(join, image, indexes.getLast());
            } else {
                break;
            }
            absorbedJoinCount++;
        }
        if (services.usesJoinIndexes()
                && steps.size() > getStepCount()
                && steps.get(getStepCount()) instanceof PlanNode.BroadcastJoin join
                && scan.canStoreMatches(join, images.apply(join.imageId()))) {
            ImageDescriptor image = images.apply(join.imageId());
            indexes.add(services.images().openJoinIndex(join, null, image, fragment));
            scan.addStoredMatches(join, image, indexes.getLast());
        }
    }

    private static @Nullable PlanNode skipProjections(List<PlanNode> steps) {
        return steps.stream()
                .dropWhile(PlanNode.Project.class::isInstance)
                .findFirst()
                .orElse(null);
    }

    private void closeInputs() {
        indexes.forEach(JoinIndex::close);
        filtersByStepIndex.values().forEach(RuntimeFilter::close);
        if (aggregates != null) {
            aggregates.close();
        }
    }
}

package dev.zaffre.worker;

import dev.zaffre.broadcast.ImageDescriptor;
import dev.zaffre.broadcast.join.JoinIndex;
import dev.zaffre.dispatch.ScanStep;
import dev.zaffre.dispatch.layout.TaskGroup;
import dev.zaffre.execution.FragmentContext;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.storage.scan.ScanFactory;
import dev.zaffre.storage.scan.TopNThreshold;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** The scan of a task group, with the joins that a {@link JoinedScan} absorbs. */
final class WorkerScan implements ScanStep {

    private final List<JoinIndex> indexes = new ArrayList<>();
    private final ScanFactory factory;

    WorkerScan(TaskGroup group, IntFunction<ImageDescriptor> images, DataServices services, FragmentContext fragment) {
        try {
            factory = createFactory(group, images, services, fragment);
        } catch (RuntimeException e) {
            indexes.forEach(JoinIndex::close);
            throw e;
        }
    }

    /** Opens the {@link #indexes} of the joins that the scan absorbs. */
    private ScanFactory createFactory(
            TaskGroup group, IntFunction<ImageDescriptor> images, DataServices services, FragmentContext fragment) {
        List<PlanNode> steps = group.root().listSteps();
        JoinedScan scan = new JoinedScan((PlanNode.Scan) steps.getFirst());
        for (PlanNode step : steps.subList(1, services.usesJoinIndexes() ? steps.size() : 1)) {
            if (!(step instanceof PlanNode.BroadcastJoin join)
                    || !JoinedScan.canAbsorb(join, images.apply(join.imageId()))) {
                break;
            }
            ImageDescriptor image = images.apply(join.imageId());
            Expression imageFilter = Expressions.combineConjuncts(JoinedScan.findImageConjuncts(join, image));
            indexes.add(services.images().openJoinIndex(join, imageFilter, image, fragment));
            scan.absorb(join, image, indexes.getLast());
        }
        PlanNode.Scan joinedScan = scan.toScan();
        TopNThreshold threshold = TopNThreshold.create(joinedScan, steps.subList(getStepCount(), steps.size()));
        return services.storage()
                .createScanFactory(
                        joinedScan,
                        scan.getDerivedColumns(),
                        threshold,
                        group.splits().scanned(),
                        fragment);
    }

    @Override
    public int getStepCount() {
        return 1 + indexes.size();
    }

    @Override
    public int getCompletedSplitCount() {
        return factory.getCompletedSplitCount();
    }

    @Override
    public Operator createOperator(OperatorContext context) {
        return createAfterImages(indexes, context);
    }

    @Override
    public void close() {
        factory.close();
        indexes.forEach(JoinIndex::close);
    }

    private Operator createAfterImages(List<JoinIndex> pending, OperatorContext context) {
        return pending.isEmpty()
                ? factory.createOperator(context)
                : pending.getFirst()
                        .runWhenLoaded(() -> createAfterImages(pending.subList(1, pending.size()), context));
    }
}

package dev.zaffre.worker;

import dev.zaffre.broadcast.ImageDescriptor;
import dev.zaffre.broadcast.ImageStore;
import dev.zaffre.dispatch.NodeBindings;
import dev.zaffre.dispatch.ScanStep;
import dev.zaffre.dispatch.layout.TaskGroup;
import dev.zaffre.dispatch.layout.TaskGroup.Destination;
import dev.zaffre.exchange.AttemptExchanges;
import dev.zaffre.exchange.FrameSink;
import dev.zaffre.exchange.RetainedOutputs;
import dev.zaffre.exchange.SendMode;
import dev.zaffre.execution.FragmentContext;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.join.filter.FilterBuildOperator;
import dev.zaffre.join.partition.PartitionedJoinOperator;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.transport.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Gives the tasks of one attempt a worker's data, and {@code connections} to the nodes of their consumers. */
record WorkerBindings(
        Map<Integer, ImageDescriptor> images,

        DataServices services,
        IntFunction<Connection> connections,
        SendMode sendMode,
        boolean isLookupBarrierPushed,
        @Nullable OutputRetention retention)
        implements NodeBindings {
    @Override
    public RetainedOutputs getPrimaryOutputs() {
        return Objects.requireNonNull(retention).getPrimaryOutputs();
    }

    @Override
    public ScanStep createScan(TaskGroup group, FragmentContext fragment) {
        return new WorkerScan(group, this::getImage, services, fragment);
    }

    @Override
    public OperatorFactory createDataStep(PlanNode step, FragmentContext fragment) {
        return switch (step) {
            case PlanNode.BroadcastJoin join ->
                services.images().createJoinFactory(join, getImage(join.imageId()), fragment);
            case PlanNode.ImageRows rows ->
                services.images().createImageRowsFactory(rows, getImage(rows.imageId()), fragment);
            case PlanNode.PartitionedJoin join -> context -> new PartitionedJoinOperator(join, context);
            case PlanNode.BuildRuntimeFilter build -> context -> new FilterBuildOperator(build, context);
            case PlanNode.CompressStrings compression -> ImageStore.createCompressionFactory(compression);
            case PlanNode.BuildImage build -> services.images().createBuildFactory(build);
            case PlanNode.LookupJoin join ->
                services.lookups().createJoinFactory(join, fragment, isLookupBarrierPushed);
            case PlanNode.Export export -> services.storage().getExternalFiles().createExportFactory(export);
            case PlanNode.ExternalScan _, PlanNode.FileScan _, PlanNode.TableWrite _ ->
                services.storage().getWriteOperators().createFactory(step);
            default -> throw new IllegalArgumentException(step.getClass().getSimpleName() + " reads no data");
        };
    }

    @Override
    public List<FrameSink> openSinks(
            TaskGroup group, int taskIndex, AttemptExchanges exchanges, OperatorContext context) {
        int inputIndex = group.route().firstInputIndex() + taskIndex;
        SendMode rangeMode = group.route().awaitsDemand() ? SendMode.ON_DEMAND : SendMode.RUN_AHEAD;
        SendMode mode = group.route().output() instanceof Output.Concatenate ? rangeMode : sendMode;
        List<FrameSink> sinks = new ArrayList<>();
        for (Destination destination : group.route().destinations()) {
            Connection connection = connections.apply(destination.workerIndex());
            for (int index = 0; index < destination.taskCount(); index++) {
                sinks.add(
                        exchanges.openOutput(connection, destination.firstTaskId() + index, inputIndex, mode, context));
            }
        }
        if (retention != null) {
            retention.wrapSinks(group, taskIndex, sinks);
        }
        return sinks;
    }

    private ImageDescriptor getImage(int imageId) {
        return Objects.requireNonNull(images.get(imageId), () -> "No descriptor for image " + imageId);
    }
}

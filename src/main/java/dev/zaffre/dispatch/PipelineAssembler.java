package dev.zaffre.dispatch;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.columnar.Type;
import dev.zaffre.dispatch.layout.TaskGroup;
import dev.zaffre.exchange.AttemptExchanges;
import dev.zaffre.exchange.BucketPartitioner;
import dev.zaffre.exchange.ExchangeSource;
import dev.zaffre.exchange.ForwardOperator;
import dev.zaffre.exchange.FrameSink;
import dev.zaffre.exchange.InboundStreams;
import dev.zaffre.exchange.InputOrder;
import dev.zaffre.exchange.OutputBuffers;
import dev.zaffre.exchange.OutputOperator;
import dev.zaffre.exchange.PartitionColumnOperator;
import dev.zaffre.exchange.Partitioner;
import dev.zaffre.exchange.ReplayOperator;
import dev.zaffre.exchange.ResultSources;
import dev.zaffre.exchange.RowHasher;
import dev.zaffre.exchange.SplitCoverage;
import dev.zaffre.execution.FragmentContext;
import dev.zaffre.execution.LimitOperator;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.execution.RandomColumnOperator;
import dev.zaffre.execution.SampleOperator;
import dev.zaffre.execution.ValuesOperator;
import dev.zaffre.execution.aggregate.AggregateFactory;
import dev.zaffre.execution.aggregate.WorkingTable;
import dev.zaffre.execution.expression.ExpandOperatorFactory;
import dev.zaffre.execution.expression.ProjectOperatorFactory;
import dev.zaffre.execution.expression.UnnestOperator;
import dev.zaffre.execution.sort.GroupSortOperator;
import dev.zaffre.execution.sort.RangePartitioner;
import dev.zaffre.execution.sort.SortFactory;
import dev.zaffre.execution.sort.SortedMerge;
import dev.zaffre.execution.window.RankFilterOperator;
import dev.zaffre.execution.window.WindowOperator;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.PlanStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the chain of a task group into the operators of each of its tasks. */
final class PipelineAssembler {
    private final TaskGroup group;
    private final FragmentContext fragment;
    private final AttemptExchanges exchanges;
    private final NodeBindings bindings;
    private final PlanNode source;
    private final GroupMeters meters;
    /** The factories of all steps but a RemoteSource, which differs for each task. */
    private final List<OperatorFactory> sharedFactories = new ArrayList<>();

    private final AtomicBoolean hasReportedSplits = new AtomicBoolean();
    private final boolean accumulatesRows;
    private final OutputBuffers outputBuffers;

    @GuardedBy("this")
    private boolean isClosed;

    PipelineAssembler(
            TaskGroup group,
            FragmentContext fragment,
            AttemptExchanges exchanges,
            NodeBindings bindings,
            boolean isTimed,
            Runnable taskWaker) {
        this.group = group;
        this.fragment = fragment;
        this.exchanges = exchanges;
        this.bindings = bindings;
        meters = new GroupMeters(group, isTimed);
        source = group.root().listSteps().getFirst();
        accumulatesRows = !group.isReplay() && Fragment.accumulatesRows(group.root());
        outputBuffers = new OutputBuffers(group.taskCount(), taskWaker);
    }

    boolean accumulatesRows() {
        return accumulatesRows;
    }

    /** Only a group that accumulates rows, and the root task, use their buffers. */
    OutputBuffers getOutputBuffers() {
        return outputBuffers;
    }

    /** Creates the state that the tasks share. {@link #close} releases it, also if this throws. */
    void createSharedFactories() {
        if (group.isReplay()) {
            return;
        }
        int firstStepIndex = source instanceof PlanNode.RemoteSource ? 1 : 0;
        if (source instanceof PlanNode.Scan) {
            ScanStep scan = bindings.createScan(group, fragment);
            sharedFactories.add(scan);
            firstStepIndex = scan.getStepCount();
        }
        group.root().listSteps().stream()
                .skip(firstStepIndex)
                .map(this::createFactory)
                .forEach(sharedFactories::add);
        int aggregationIndex = Iterables.indexOf(sharedFactories, AggregateFactory.class::isInstance);
        if (aggregationIndex > 0 && sharedFactories.getFirst() instanceof ScanStep scan) {
            sharedFactories.set(aggregationIndex, scan.adaptFirstAggregation((AggregateFactory)
                    sharedFactories.get(aggregationIndex)));
        }
    }

    /** Returns the factories of task {@code taskIndex}, from its source to its sink. */
    List<OperatorFactory> assembleTask(int taskIndex) {
        if (group.isReplay()) {
            return List.of(context -> new ReplayOperator(
                    bindings.getPrimaryOutputs(),
                    group.firstReplayedTaskId() + taskIndex,
                    bindings.openSinks(group, taskIndex, exchanges, context)));
        }
        List<OperatorFactory> factories = new ArrayList<>(sharedFactories);
        WorkingTable.linkSteps(factories);
        TaskCoverage task = new TaskCoverage(group);
        task.trackLimits(factories);
        Supplier<SplitCoverage> coverage = () -> task.computeCoverage(hasScanEnded(), takeScanCoverage());
        if (source instanceof PlanNode.RemoteSource) {
            InboundStreams streams = exchanges.openInput(
                    group.firstTaskId() + taskIndex, group.input().streamCount(), fragment.memory());
            if (group.forwardsFrames()) {
                return meters.meterOperators(List.of(context ->
                        new ForwardOperator(streams, group.input().order(), openSinks(taskIndex, context), context)));
            }
            factories.addFirst(context -> createExchangeSource(streams, context));
            coverage = () -> task.computeCoverage(streams.hasEnded(), streams.getCoverage());
        }
        factories.add(createOutputFactory(taskIndex, coverage));
        return meters.meterOperators(factories);
    }

    /** Returns the workers of the scans and replays from which the group has received nothing. */
    Stream<Integer> findMissingProducers() {
        return group.sourceWorkersByInput().entrySet().stream()
                .filter(input -> exchanges.awaitsFirstMessage(group.firstTaskId(), input.getKey()))
                .map(Map.Entry::getValue);
    }

    PlanStatistics getStatistics() {
        return meters.getStatistics(
                Iterables.getFirst(sharedFactories, null) instanceof ScanStep scan
                        ? scan.getRemovedRowCounts()
                        : Map.of());
    }

    int countSplits() {
        return group.splits().scanned().size();
    }

    int countCompletedSplits() {
        return source instanceof PlanNode.Scan && !group.isReplay()
                ? ((ScanStep) sharedFactories.getFirst()).getCompletedSplitCount()
                : 0;
    }

    int getTaskCount() {
        return group.taskCount();
    }

    /** Releases the shared state, once the group's tasks have ended. Further calls do nothing. */
    synchronized void close() {
        if (!isClosed) {
            isClosed = true;
            sharedFactories.forEach(OperatorFactory::close);
        }
    }

    private OperatorFactory createFactory(PlanNode step) {
        return switch (step) {
            case PlanNode.Values values -> context -> new ValuesOperator(values, context);
            case PlanNode.Project project -> new ProjectOperatorFactory(project);
            case PlanNode.Unnest unnest -> context -> new UnnestOperator(unnest, context);
            case PlanNode.RecursionStart _, PlanNode.RecursionEnd _ -> new WorkingTable.Step(step);
            case PlanNode.RandomColumn _ -> RandomColumnOperator::new;
            case PlanNode.Expand expand -> new ExpandOperatorFactory(expand);
            case PlanNode.Aggregate aggregate -> new AggregateFactory(aggregate);
            case PlanNode.Sort sort -> new SortFactory(sort);
            case PlanNode.GroupSort sort -> context -> new GroupSortOperator(sort, context);
            case PlanNode.Window window -> context -> new WindowOperator(window, context);
            case PlanNode.RankFilter filter -> context -> new RankFilterOperator(filter, context.getMemory());
            case PlanNode.Limit limit -> _ -> new LimitOperator(limit);
            case PlanNode.Sample sample -> context -> new SampleOperator(sample, context);
            case PlanNode.AssignBucket bucket ->
                context -> new PartitionColumnOperator(
                        new BucketPartitioner(bucket.keys(), bucket.bucketCount()), context);
            case PlanNode.AssignRange range ->
                context -> new PartitionColumnOperator(
                        new RangePartitioner(
                                range.input().getOutputTypes(),
                                range.order(),
                                range.bounds().decompress(),
                                context.getMemory())::assignPartitions,
                        context);
            default -> bindings.createDataStep(step, fragment);
        };
    }

    private Operator createExchangeSource(InboundStreams streams, OperatorContext context) {
        List<Type> types = source.getOutputTypes();
        TaskGroup.Input input = group.input();
        if (input.order() != InputOrder.MERGED) {
            return new ExchangeSource(streams.openAll(input.order()), types, true, context);
        }
        List<ExchangeSource> sources = IntStream.range(0, input.streamCount())
                .mapToObj(inputIndex -> new ExchangeSource(streams.openOne(inputIndex), types, false, context))
                .toList();
        return new SortedMerge(sources, types, input.mergeOrder(), context);
    }

    private OperatorFactory createOutputFactory(int taskIndex, Supplier<SplitCoverage> coverage) {
        return context -> {
            List<FrameSink> sinks = openSinks(taskIndex, context);
            int partitionCount = Math.max(1, group.route().countPartitions());
            Partitioner partitioner = createPartitioner(partitionCount, context);
            return new OutputOperator(
                    group.root().getOutputTypes(),
                    sinks,
                    partitionCount,
                    partitioner,
                    group.route().hashesRows() ? new RowHasher(group.route().unhashedColumns()) : null,
                    coverage,
                    context);
        };
    }

    private List<FrameSink> openSinks(int taskIndex, OperatorContext context) {
        List<FrameSink> sinks = bindings.openSinks(group, taskIndex, exchanges, context).stream()
                .map(sink -> group.feedsRoot() ? ResultSources.qualifySources(sink, group.fragmentId()) : sink)
                .map(meters::meterSink)
                .toList();
        boolean isRoot = group.route().destinations().isEmpty();
        return accumulatesRows || isRoot ? outputBuffers.wrapSinks(sinks, context) : sinks;
    }

    private @Nullable Partitioner createPartitioner(int partitionCount, OperatorContext context) {
        if (partitionCount == 1) {
            return null;
        }
        return switch (group.route().output()) {
            case Output.Hash hash -> group.route().createHashPartitioner(hash);
            case Output.Modulo modulo -> createModuloPartitioner(modulo, partitionCount);
            case Output.Range range ->
                new RangePartitioner(
                        group.root().getOutputTypes(),
                        range.order(),
                        group.route().rangeBounds(),
                        context.getMemory())::assignPartitions;
            default ->
                throw new IllegalArgumentException(group.route().output() + " has " + partitionCount + " consumers");
        };
    }

    private Partitioner createModuloPartitioner(Output.Modulo modulo, int partitionCount) {
        // The consecutive partitions of a forwarding relay are on different workers.
        int workerCount = group.route().forwardedPartitionCount() > 0
                ? partitionCount
                : group.route().destinations().size();
        return Partitioner.byModulo(modulo, fragment.queryId().hashCode(), workerCount, partitionCount / workerCount);
    }

    private boolean hasScanEnded() {
        return source instanceof PlanNode.Scan && countCompletedSplits() == countSplits();
    }

    /** The first task that ends after the group's last split reports all of them. */
    private SplitCoverage takeScanCoverage() {
        return hasScanEnded() && hasReportedSplits.compareAndSet(false, true)
                ? SplitCoverage.ofScan(group.fragmentId(), group.splits().covered())
                : SplitCoverage.NONE;
    }
}

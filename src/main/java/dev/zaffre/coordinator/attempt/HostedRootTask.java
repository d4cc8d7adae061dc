package dev.zaffre.coordinator.attempt;

import dev.zaffre.common.Work;
import dev.zaffre.dispatch.ControlMessages.Usage;
import dev.zaffre.dispatch.LocalAttempt;
import dev.zaffre.dispatch.NodeBindings;
import dev.zaffre.dispatch.ScanStep;
import dev.zaffre.dispatch.TaskHost;
import dev.zaffre.dispatch.layout.TaskGroup;
import dev.zaffre.dispatch.layout.TaskLayout;
import dev.zaffre.exchange.AttemptExchanges;
import dev.zaffre.exchange.FrameSink;
import dev.zaffre.execution.FragmentContext;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.plan.PlanNode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A root task on the threads and memory of a {@link TaskHost}. */
public record HostedRootTask(LocalAttempt tasks) implements RootTask {
    public static Factory createFactory(TaskHost host) {
        return (attemptId, layout, spec, primaryInputs, openSink) -> {
            List<TaskGroup> groups = layout.listGroups(TaskLayout.COORDINATOR, TaskLayout.LocalInputs.NONE, Map.of());
            LocalAttempt tasks = host.createAttempt(
                    attemptId, groups, new RootBindings(openSink), spec.workload(), spec.getWorkClass(), spec.timed());
            if (spec.backup() != null) {
                host.getExchanges(attemptId)
                        .replayInputs(primaryInputs, groups.getFirst().firstTaskId(), layout.getPrimaryInputsByInput());
            } else if (spec.retainsOutputs()) {
                host.getExchanges(attemptId).retainInputs(primaryInputs);
            }
            return new HostedRootTask(tasks);
        };
    }

    @Override
    public CompletableFuture<Void> start() {
        return tasks.start();
    }

    @Override
    public CompletableFuture<?> bufferOutputs(Set<Integer> fragmentIds) {
        return tasks.bufferOutputs(fragmentIds);
    }

    @Override
    public CompletableFuture<Void> readAhead() {
        return tasks.readAhead();
    }

    @Override
    public void markDelivering() {
        tasks.markDelivering();
    }

    @Override
    public void cancel() {
        tasks.cancel();
    }

    @Override
    public CompletableFuture<Void> getEnd() {
        return tasks.getEnd();
    }

    @Override
    public Usage observeUsage() {
        return tasks.observeUsage();
    }

    @Override
    public Usage getUsage() {
        return tasks.getUsage();
    }

    @Override
    public Work getProducerWork() {
        return tasks.getProducerWork();
    }

    private record RootBindings(Function<OperatorContext, FrameSink> resultSink) implements NodeBindings {
        @Override
        public ScanStep createScan(TaskGroup group, FragmentContext fragment) {
            throw new IllegalArgumentException("A root fragment cannot scan");
        }

        @Override
        public OperatorFactory createDataStep(PlanNode step, FragmentContext fragment) {
            throw new IllegalArgumentException(
                    "A root fragment cannot run " + step.getClass().getSimpleName());
        }

        @Override
        public List<FrameSink> openSinks(
                TaskGroup group, int taskIndex, AttemptExchanges exchanges, OperatorContext context) {
            return List.of(resultSink.apply(context));
        }
    }
}

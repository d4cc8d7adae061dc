package dev.zaffre.coordinator.execution;

import dev.zaffre.broadcast.ImageDescriptor;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.cluster.WorkerSession;
import dev.zaffre.coordinator.scheduling.TaskLayout;
import dev.zaffre.dispatch.ControlMessages;
import dev.zaffre.dispatch.ControlMessages.Release;
import dev.zaffre.dispatch.ControlMessages.Start;
import dev.zaffre.dispatch.ControlMessages.Usage;
import dev.zaffre.dispatch.LocalAttempt;
import dev.zaffre.dispatch.NodeBindings;
import dev.zaffre.dispatch.ScanStep;
import dev.zaffre.dispatch.TaskGroup;
import dev.zaffre.dispatch.TaskHost;
import dev.zaffre.exchange.FrameSink;
import dev.zaffre.exchange.QueryExchanges;
import dev.zaffre.execution.FragmentContext;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.transport.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One try to run a plan on one layout. Its id is in every message, so nothing that a worker sends for it, however late,
 * can reach another attempt.
 */
final class Attempt {
    /** The lease detects a dead worker sooner. This must stay below the time for which exchanges keep early frames. */
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(25);

    private final String id;
    private final TaskLayout layout;
    private final LocalAttempt rootTask;
    private final CompletableFuture<Void> outcome = new CompletableFuture<>();
    private final List<Runnable> unwatchActions = new ArrayList<>();

    Attempt(String id, TaskLayout layout, Function<OperatorContext, FrameSink> resultSink, TaskHost host) {
        this.id = id;
        this.layout = layout;
        rootTask = host.createAttempt(id, List.of(layout.root()), new RootBindings(resultSink));
    }

    /**
     * Sends the workers their tasks. The root task starts when all have accepted, so an attempt that a worker rejects
     * has spooled nothing.
     *
     * @param onSuspicion called repeatedly while one of the workers is silent
     * @return a future that completes when the root task has finished, or with the first failure anywhere
     */
    CompletableFuture<Void> start(
            Map<Integer, ImageDescriptor> images, boolean small, Consumer<WorkerSession> onSuspicion) {
        List<CompletableFuture<Void>> acceptances = new ArrayList<>();
        layout.groupsByWorker().forEach((worker, groups) -> {
            watchWorker(worker, () -> onSuspicion.accept(worker));
            acceptances.add(worker.getConnection()
                    .call(ControlMessages.START, new Start(id, groups, images, small), CALL_TIMEOUT)
                    .thenAccept(_ -> {}));
        });
        // allOf would report a rejection only after the slowest worker has answered.
        acceptances.forEach(acceptance -> acceptance.exceptionally(this::fail));
        var _ = CompletableFuture.allOf(acceptances.toArray(CompletableFuture[]::new))
                .thenCompose(_ -> rootTask.start())
                .thenRun(() -> outcome.complete(null))
                .exceptionally(this::fail);
        return outcome;
    }

    Set<WorkerSession> getWorkers() {
        return layout.groupsByWorker().keySet();
    }

    @Nullable
    Void fail(Throwable failure) {
        outcome.completeExceptionally(ZaffreException.from(failure));
        return null;
    }

    /**
     * Ends the attempt everywhere, and waits for the root task alone.
     *
     * @return the CPU time of the workers, once each has released the attempt or is lost
     */
    CompletableFuture<Long> release() {
        unwatchActions.forEach(Runnable::run);
        CompletableFuture<Long> cpuNanos = CompletableFuture.completedFuture(0L);
        for (WorkerSession worker : layout.groupsByWorker().keySet()) {
            CompletableFuture<Usage> usage = worker.getConnection()
                    .call(ControlMessages.RELEASE, new Release(id), CALL_TIMEOUT)
                    .exceptionally(_ -> new Usage(0));
            cpuNanos = cpuNanos.thenCombine(usage, (sum, next) -> sum + next.cpuNanos());
        }
        rootTask.cancel();
        rootTask.getEnd().join();
        return cpuNanos;
    }

    private void watchWorker(WorkerSession worker, Runnable onSuspicion) {
        Connection connection = worker.getConnection();
        Runnable onClose = () -> fail(connection.createCloseException());
        connection.addCloseListener(onClose);
        worker.addSuspicionListener(onSuspicion);
        unwatchActions.add(() -> {
            connection.removeCloseListener(onClose);
            worker.removeSuspicionListener(onSuspicion);
        });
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
                TaskGroup group, int taskIndex, QueryExchanges exchanges, OperatorContext context) {
            return List.of(resultSink.apply(context));
        }
    }
}

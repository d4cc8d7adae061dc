package dev.zaffre.dispatch;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Futures;
import dev.zaffre.common.Work;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.dispatch.ControlMessages.Usage;
import dev.zaffre.dispatch.layout.TaskGroup;
import dev.zaffre.exchange.AttemptExchanges;
import dev.zaffre.execution.FragmentContext;
import dev.zaffre.execution.LookupWaits;
import dev.zaffre.execution.Task;
import dev.zaffre.execution.TaskScheduler;
import dev.zaffre.memory.QueryMemory;
import dev.zaffre.plan.PlanStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** The tasks of one query attempt on this node. Its memory is freed as soon as the last of them ends. */
public final class LocalAttempt {
    private final FragmentContext fragment;
    private final AttemptExchanges exchanges;
    private final List<PipelineAssembler> assemblers = new ArrayList<>();
    private final List<Task> tasks = new ArrayList<>();
    private final CompletableFuture<Void> completion;
    private final CompletableFuture<Void> end;

    /** Whether the statistics of the steps have been requested. */
    private volatile boolean isObserved;

    LocalAttempt(
            FragmentContext fragment,
            AttemptExchanges exchanges,
            List<TaskGroup> groups,
            NodeBindings bindings,
            TaskScheduler scheduler,
            boolean isTimed) {
        isObserved = isTimed;
        this.fragment = fragment;
        this.exchanges = exchanges;
        try {
            for (TaskGroup group : groups) {
                PipelineAssembler assembler = new PipelineAssembler(group, fragment, exchanges, bindings, isTimed);
                assemblers.add(assembler);
                assembler.createSharedFactories();
                for (int taskIndex = 0; taskIndex < group.taskCount(); taskIndex++) {
                    tasks.add(new Task(scheduler, fragment, assembler.assembleTask(taskIndex)));
                }
            }
        } catch (RuntimeException e) {
            releaseResources();
            throw e;
        }
        completion = Futures.whenAllEnd(tasks.stream().map(Task::getCompletion).toList());
        end = completion.exceptionally(_ -> null).thenRun(this::releaseResources);
    }

    /**
     * Runs the tasks, and returns a future that completes when all have ended without a failure. When one fails, the
     * future fails at once and the others are cancelled.
     */
    public CompletableFuture<Void> start() {
        CompletableFuture<Void> outcome = new CompletableFuture<>();
        for (Task task : tasks) {
            var _ = task.getCompletion().exceptionally(failure -> {
                outcome.completeExceptionally(failure);
                cancel();
                return null;
            });
            task.wake();
        }
        var _ = fragment.queryMemory().whenAborted().thenRun(() -> tasks.forEach(Task::wakeUrgently));
        var _ = completion.thenRun(() -> outcome.complete(null));
        return outcome;
    }

    /** Exempts the attempt from preemption. It throws if the attempt has been preempted or has failed. */
    public void markDelivering() {
        boolean isMarked = fragment.queryMemory().tryMarkDelivering() || completion.isDone();
        if (!isMarked || tasks.stream().anyMatch(task -> task.getCompletion().isCompletedExceptionally())) {
            throw new ZaffreException(ErrorCode.BUSY, "The attempt has already failed on this node");
        }
    }

    /**
     * Fails the tasks with {@code cause}, unless no other attempt could replace this one. They then keep their state on disk until
     * {@link #endEviction}, if there is space for it. Call it repeatedly, because memory is freed after its write has completed.
     */
    public void evictMemory(ZaffreException cause) {
        QueryMemory memory = fragment.queryMemory();
        memory.abort(cause);
        if (!memory.isAborted()) {
            memory.setEvicted(
                    fragment.spillAccount().hasRoomFor(memory.getContext().getUsedBytes()));
            tasks.forEach(Task::wake);
        }
    }

    public void endEviction() {
        fragment.queryMemory().setEvicted(false);
    }

    public void cancel() {
        tasks.forEach(Task::cancel);
    }

    /** Returns a future that completes when every task has ended, in any way, and the memory is free. */
    public CompletableFuture<Void> getEnd() {
        return end;
    }

    /** Returns the usage so far, with the statistics of the steps, which {@link #getUsage} includes from now on. */
    public Usage observeUsage() {
        isObserved = true;
        return getUsage();
    }

    public Work getWork() {
        return fragment.cpuAccount().computeWork();
    }

    public Usage getUsage() {
        return new Usage(
                getWork(),
                assemblers.stream()
                        .mapToLong(PipelineAssembler::countCompletedSplits)
                        .sum(),
                assemblers.stream().mapToLong(PipelineAssembler::countSplits).sum(),
                isObserved
                        ? assemblers.stream()
                                .map(PipelineAssembler::getStatistics)
                                .reduce(PlanStatistics.EMPTY, PlanStatistics::merge)
                        : PlanStatistics.EMPTY,
                0);
    }

    /** Returns the CPU time that the end markers which have arrived report for the tasks before them. */
    public Work getProducerWork() {
        return exchanges.getReceivedWork();
    }

    /** Returns the workers of the scans and replays from which a group has received nothing. */
    public Set<Integer> findMissingProducers() {
        return assemblers.stream()
                .flatMap(PipelineAssembler::findMissingProducers)
                .collect(Collectors.toSet());
    }

    long countActiveTasks() {
        return tasks.stream().filter(task -> !task.getCompletion().isDone()).count();
    }

    void checkBackpressure() {
        tasks.forEach(Task::checkBackpressure);
    }

    public LookupWaits getLookupWaits() {
        return fragment.cpuAccount().getLookupWaits();
    }

    private void releaseResources() {
        try {
            exchanges.close();
            assemblers.forEach(PipelineAssembler::close);
        } finally {
            fragment.queryMemory().close();
        }
    }
}

package dev.zaffre.dispatch;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Futures;
import dev.zaffre.common.Work;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.dispatch.ControlMessages.Usage;
import dev.zaffre.dispatch.layout.TaskGroup;
import dev.zaffre.exchange.AttemptExchanges;
import dev.zaffre.exchange.OutputBuffers;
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
    private final SpillGrowth growth;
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
        growth = new SpillGrowth(fragment.spillAccount());
        try {
            for (TaskGroup group : groups) {
                PipelineAssembler assembler =
                        new PipelineAssembler(group, fragment, exchanges, bindings, isTimed, this::wakeTasks);
                assemblers.add(assembler);
                assembler.createSharedFactories();
                for (int taskIndex = 0; taskIndex < group.taskCount(); taskIndex++) {
                    tasks.add(new Task(scheduler, fragment, assembler.assembleTask(taskIndex)));
                }
                if (assembler.accumulatesRows()) {
                    growth.addGroup(
                            group,
                            assembler.getOutputBuffers(),
                            tasks.subList(tasks.size() - group.taskCount(), tasks.size()));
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

    /** The future completes when the tasks of {@code fragmentIds} are ready for {@link #markDelivering}, or have ended. */
    public CompletableFuture<?> bufferOutputs(Set<Integer> fragmentIds) {
        return fragment.queryMemory().isRestartable()
                ? CompletableFuture.anyOf(growth.bufferOutputs(fragmentIds), completion)
                : CompletableFuture.completedFuture(null);
    }

    /** Lets a root task spill its output while its node has spare space. The future completes when it needs its workers no more. */
    public CompletableFuture<Void> readAhead() {
        OutputBuffers output = assemblers.getFirst().getOutputBuffers();
        output.setMode(OutputBuffers.Mode.OPTIONAL);
        return output.whenComplete().thenRun(fragment.spillAccount()::recordGrowthEnd);
    }

    /**
     * Exempts the attempt from preemption. It throws if the attempt has been preempted or has failed, and while the attempt and other exempt ones might need each other's space.
     */
    public void markDelivering() {
        boolean isMarked = fragment.spillAccount().tryMarkDelivering(growth.computeMaxGrowth());
        if (isMarked) {
            var _ = growth.whenBounded().thenRun(() -> fragment.spillAccount().reduceClaim(growth.computeMaxGrowth()));
            var _ = CompletableFuture.anyOf(growth.whenComplete(), end)
                    .whenComplete((_, _) -> fragment.spillAccount().recordGrowthEnd());
        }
        if (!(isMarked || completion.isDone())
                || tasks.stream().anyMatch(task -> task.getCompletion().isCompletedExceptionally())) {
            throw new ZaffreException(
                    ErrorCode.BUSY, "The attempt has failed on this node, or other results claim its spill space");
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
            closeEndedGroups();
            memory.setEvicted(memory.isEvicted()
                    || fragment.spillAccount().hasRoomFor(memory.getContext().getUsedBytes()));
            wakeTasks();
        }
    }

    public void endEviction() {
        fragment.queryMemory().setEvicted(false);
        wakeTasks();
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
        if (assemblers.stream().anyMatch(group -> group.getOutputBuffers().getMode() == OutputBuffers.Mode.OPTIONAL)) {
            // A task that reads ahead has frames to pass on although it is not blocked by its sink.
            wakeTasks();
        }
    }

    public LookupWaits getLookupWaits() {
        return fragment.cpuAccount().getLookupWaits();
    }

    /** Frees the images and other shared state that no running task uses. */
    private void closeEndedGroups() {
        int firstIndex = 0;
        for (PipelineAssembler assembler : assemblers) {
            List<Task> groupTasks = tasks.subList(firstIndex, firstIndex + assembler.getTaskCount());
            if (groupTasks.stream().allMatch(task -> task.getCompletion().isDone())) {
                assembler.close();
            }
            firstIndex += groupTasks.size();
        }
    }

    private void wakeTasks() {
        tasks.forEach(Task::wake);
    }

    private void releaseResources() {
        try {
            if (!fragment.queryMemory().isRestartable()) {
                fragment.spillAccount().recordGrowthEnd();
            }
            exchanges.close();
            assemblers.forEach(PipelineAssembler::close);
        } finally {
            fragment.queryMemory().close();
        }
    }
}

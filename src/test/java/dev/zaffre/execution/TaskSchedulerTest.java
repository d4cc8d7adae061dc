package dev.zaffre.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Batch;
import dev.zaffre.memory.MemoryPool;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TaskSchedulerTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final TaskScheduler scheduler = new TaskScheduler(1);
    private final MemoryPool pool = new MemoryPool("worker.memory_limit", 1 << 30);

    @AfterEach
    void closeScheduler() {
        scheduler.close();
        pool.trim();
    }

    @Test
    void blockedTasksHoldNoThread() {
        CompletableFuture<Void> event = new CompletableFuture<>();
        List<Task> tasks = Stream.generate(() -> startTask(_ -> createWaiter(() -> event)))
                .limit(1_000)
                .toList();

        assertThat(startTask(_ -> createWaiter(() -> null)).getCompletion()).succeedsWithin(TIMEOUT);
        assertThat(tasks).noneMatch(task -> task.getCompletion().isDone());

        event.complete(null);
        tasks.forEach(task -> assertThat(task.getCompletion()).succeedsWithin(TIMEOUT));
    }

    @Test
    void neitherANewNorAnOldQueryStarves() {
        AtomicInteger oldStepCount = new AtomicInteger();
        CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
        CpuAccount oldAccount = new CpuAccount();
        oldAccount.add(Duration.ofMinutes(1).toNanos());
        Task endless = startTask(_ -> createWaiter(() -> done, () -> false));
        Task old = startTask(oldAccount, _ -> createWaiter(() -> done, () -> oldStepCount.incrementAndGet() > 100_000));

        assertThat(startTask(_ -> createWaiter(() -> null)).getCompletion()).succeedsWithin(TIMEOUT);
        assertThat(old.getCompletion()).succeedsWithin(TIMEOUT);
        endless.cancel();
        assertThat(endless.getCompletion()).succeedsWithin(TIMEOUT);
    }

    @Test
    void streamingLowersThePriorityOfALongQueryOnly() {
        CpuAccount sorting = new CpuAccount();
        CpuAccount streaming = new CpuAccount();
        streaming.markStreaming();
        assertThat(streaming.getLevel()).isEqualTo(sorting.getLevel());

        sorting.add(Duration.ofMinutes(1).toNanos());
        streaming.add(Duration.ofMinutes(1).toNanos());
        assertThat(streaming.getLevel()).isGreaterThan(sorting.getLevel());
    }

    @Test
    void aSharedBuildDoesNotWaitForTheTurnOfAnOlderLongQuery() {
        CpuAccount exportAccount = new CpuAccount(WorkClass.LONG);
        CpuAccount buildAccount = new CpuAccount(WorkClass.SHARED_BUILD);
        exportAccount.add(Duration.ofMinutes(1).toNanos());
        buildAccount.add(Duration.ofMinutes(1).toNanos());
        long exportTurnStartNanos = exportAccount.getTurnStartNanos();
        Task export =
                startTask(exportAccount, _ -> createWaiter(() -> CompletableFuture.completedFuture(null), () -> false));

        assertThat(startTask(buildAccount, _ -> createWaiter(() -> null)).getCompletion())
                .succeedsWithin(TIMEOUT);
        export.cancel();

        assertThat(export.getCompletion()).succeedsWithin(TIMEOUT);
        assertThat(exportAccount.getTurnStartNanos()).isEqualTo(exportTurnStartNanos);
        assertThat(buildAccount.isInteractive()).isFalse();
    }

    @Test
    void cancellationFreesMemoryOnlyAfterPendingIo() {
        CompletableFuture<Void> ioStarted = new CompletableFuture<>();
        CompletableFuture<Void> ioMayEnd = new CompletableFuture<>();
        Task task = startTask(context -> {
            context.getMemory().allocate(1_000);
            CompletableFuture<Void> io = context.runIo(() -> {
                ioStarted.complete(null);
                return ioMayEnd.join();
            });
            return createWaiter(() -> io);
        });
        assertThat(ioStarted).succeedsWithin(TIMEOUT);

        task.cancel();
        assertThat(startTask(_ -> createWaiter(() -> null)).getCompletion()).succeedsWithin(TIMEOUT);
        assertThat(pool.getUsedBytes()).isPositive();

        ioMayEnd.complete(null);
        assertThat(task.getCompletion()).succeedsWithin(TIMEOUT);
        assertThat(pool.getUsedBytes()).isZero();
    }

    @Test
    void aFailureEndsTheTaskAndFreesItsMemory() {
        Task task = startTask(context -> {
            context.getMemory().allocate(1_000);
            throw new IllegalStateException("expected");
        });
        assertThat(task.getCompletion())
                .failsWithin(TIMEOUT)
                .withThrowableThat()
                .withMessageContaining("expected");
        assertThat(pool.getUsedBytes()).isZero();
    }

    private Task startTask(Function<OperatorContext, Operator> factory) {
        return startTask(new CpuAccount(), factory);
    }

    private Task startTask(CpuAccount account, Function<OperatorContext, Operator> factory) {
        FragmentContext fragment = new FragmentContext(
                "query", 1, pool.createContext(), account, Thread::startVirtualThread, Path.of("."));
        Task task = new Task(scheduler, fragment, List.of(factory::apply));
        task.wake();
        return task;
    }

    /** Returns an operator that finishes when its blocker is absent or done. */
    private static Operator createWaiter(Supplier<CompletableFuture<?>> blocker) {
        return createWaiter(
                blocker, () -> blocker.get() == null || blocker.get().isDone());
    }

    private static Operator createWaiter(Supplier<CompletableFuture<?>> blocker, Supplier<Boolean> isFinished) {
        return new SourceOperator() {
            @Override
            public Batch getOutput() {
                return null;
            }

            @Override
            public boolean isFinished() {
                return isFinished.get();
            }

            @Override
            public CompletableFuture<?> getBlocker() {
                return blocker.get();
            }
        };
    }
}

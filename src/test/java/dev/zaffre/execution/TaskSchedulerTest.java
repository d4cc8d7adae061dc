package dev.zaffre.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.zaffre.columnar.Batch;
import dev.zaffre.common.Workload;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.testing.OperatorHarness;
import dev.zaffre.testing.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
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
    void overdueQueriesRunInTheOrderOfTheirSubmissionBesideANewOne() {
        CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
        CompletableFuture<Void> arrival = new CompletableFuture<>();
        scheduler.executePreparation(arrival::join);
        AtomicInteger youngerStepCount = new AtomicInteger();
        Task younger = startTask(
                createInteractiveAccount(1, Duration.ofMinutes(10)),
                _ -> createWaiter(() -> done, () -> youngerStepCount.incrementAndGet() < 0));
        CpuAccount olderAccount = createInteractiveAccount(2, Duration.ofMinutes(20));
        olderAccount.add(Duration.ofSeconds(1).toNanos());
        Task older = startTask(olderAccount, _ -> createWaiter(() -> done, () -> false));
        AtomicInteger newStepCount = new AtomicInteger();
        Task newest = startTask(
                createInteractiveAccount(2, Duration.ZERO),
                _ -> createWaiter(() -> done, () -> {
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
                    return newStepCount.incrementAndGet() > 3;
                }));

        arrival.complete(null);

        assertThat(newest.getCompletion()).succeedsWithin(TIMEOUT);
        assertThat(youngerStepCount).hasValue(0);
        older.cancel();
        Polling.waitUntil("the younger query runs", () -> youngerStepCount.get() > 0);
        younger.cancel();
        List.of(older, younger).forEach(task -> assertThat(task.getCompletion()).succeedsWithin(TIMEOUT));
    }

    @Test
    void aQueryIsInteractiveUntilTheCpuTimeOfItsWorkload() {
        Workload workload = new Workload("user", "default", 1, Long.MAX_VALUE, 0, true, 5_000_000_000L, 0);
        CpuAccount account = new CpuAccount(workload, WorkClass.INTERACTIVE);
        account.add(workload.interactiveCpuNanos() - 1);
        assertThat(account.isInteractive()).isTrue();
        account.add(1);
        assertThat(account.getWorkClass()).isEqualTo(WorkClass.BATCH);
    }

    @Test
    void timeWithoutTheCoreDoesNotMakeAQueryBatchWork() {
        Duration limit = Duration.ofMillis(200);
        CpuAccount account = new CpuAccount(
                new Workload("user", "default", 1, Long.MAX_VALUE, 0, true, limit.toNanos(), 0), WorkClass.INTERACTIVE);
        Task task = startTask(account, _ -> {
            Uninterruptibles.sleepUninterruptibly(limit);
            return createWaiter(() -> null);
        });

        assertThat(task.getCompletion()).succeedsWithin(TIMEOUT);
        Polling.waitUntil("the slice has ended", scheduler::hasIdleThread);
        assertThat(account.isInteractive()).isTrue();
    }

    @Test
    void anErrorOfAnIoThreadEndsTheTaskAndFreesItsMemory() {
        Task task = startTask(context -> {
            context.getMemory().allocate(1_000);
            CompletableFuture<Void> io = context.runIo(() -> {
                throw new InternalError("a fault occurred in an unsafe memory access");
            });
            return createWaiter(() -> io);
        });
        assertThat(task.getCompletion()).succeedsWithin(TIMEOUT);
        assertThat(pool.getUsedBytes()).isZero();
    }

    @Test
    void aSharedBuildDoesNotWaitForTheTurnOfAnOlderLongQuery() {
        CpuAccount exportAccount = new CpuAccount(Workload.SYSTEM, WorkClass.BATCH);
        CpuAccount buildAccount = new CpuAccount(Workload.SYSTEM, WorkClass.SHARED_BUILD);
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
    void aSmallWriteDoesNotWaitWhileBatchWorkRepaysALongSlice() {
        CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
        CompletableFuture<Void> longSliceEnd = new CompletableFuture<>();
        CompletableFuture<Integer> precedingStepCount = new CompletableFuture<>();
        AtomicInteger interactiveStepCount = new AtomicInteger();
        Workload unlimited = new Workload("user", "default", 1, Long.MAX_VALUE, 0, true, Long.MAX_VALUE, 0);
        Task interactive = startTask(
                new CpuAccount(unlimited, WorkClass.INTERACTIVE),
                _ -> createWaiter(() -> done, () -> {
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
                    interactiveStepCount.incrementAndGet();
                    return false;
                }));
        CpuAccount writeAccount = new CpuAccount(Workload.SYSTEM, WorkClass.SMALL_WRITE);
        CompletableFuture<Task> write = longSliceEnd.thenApply(_ -> {
            int startCount = interactiveStepCount.get();
            return startTask(writeAccount, _ -> {
                precedingStepCount.complete(interactiveStepCount.get() - startCount);
                return createWaiter(() -> null);
            });
        });
        Task batch = startTask(new CpuAccount(unlimited, WorkClass.BATCH), _ -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
            longSliceEnd.complete(null);
            return createWaiter(() -> done, () -> false);
        });

        assertThat(write.thenCompose(Task::getCompletion)).succeedsWithin(TIMEOUT);
        List.of(interactive, batch).forEach(Task::cancel);

        assertThat(precedingStepCount.join()).isLessThan(20);
        List.of(interactive, batch)
                .forEach(task -> assertThat(task.getCompletion()).succeedsWithin(TIMEOUT));
        writeAccount.add(Workload.SYSTEM.interactiveCpuNanos());
        assertThat(writeAccount.getWorkClass()).isEqualTo(WorkClass.BATCH);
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
    void batchTasksThatABurstHasHeldGetAllThreads() {
        int threadCount = 4;
        Phaser allRunning = new Phaser(threadCount);
        try (TaskScheduler wideScheduler = new TaskScheduler(threadCount)) {
            assertThat(startTask(wideScheduler, new CpuAccount(), _ -> createWaiter(() -> null))
                            .getCompletion())
                    .succeedsWithin(TIMEOUT);

            List<Task> tasks = Stream.generate(
                            () -> startTask(wideScheduler, new CpuAccount(Workload.SYSTEM, WorkClass.BATCH), _ -> {
                                allRunning.arriveAndAwaitAdvance();
                                return createWaiter(() -> null);
                            }))
                    .limit(threadCount)
                    .toList();

            tasks.forEach(task -> assertThat(task.getCompletion()).succeedsWithin(TIMEOUT));
        }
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

    private static CpuAccount createInteractiveAccount(int application, Duration age) {
        Workload workload = new Workload("user", "default", 1, Long.MAX_VALUE, application, true, Long.MAX_VALUE, 0);
        return new CpuAccount(workload.withAge(1, age.toNanos()), WorkClass.INTERACTIVE);
    }

    private Task startTask(Function<OperatorContext, Operator> factory) {
        return startTask(new CpuAccount(), factory);
    }

    private Task startTask(CpuAccount account, Function<OperatorContext, Operator> factory) {
        return startTask(scheduler, account, factory);
    }

    private Task startTask(
            TaskScheduler taskScheduler, CpuAccount account, Function<OperatorContext, Operator> factory) {
        FragmentContext fragment =
                OperatorHarness.createFragment(pool, 1, account, Thread::startVirtualThread, Path.of("."));
        Task task = new Task(taskScheduler, fragment, List.of(factory::apply));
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

package dev.zaffre.table.backup;

import com.google.common.base.Throwables;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.util.Collection;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs blocking tasks on a bounded number of threads. */
final class ParallelTasks {
    /** Covers the latency of an object store's requests for small objects. */
    static final int SMALL_OBJECT_THREAD_COUNT = 16;

    interface Task<T> {
        void runTask(T item) throws IOException;
    }

    private ParallelTasks() {}

    /** After a failure it starts no further task, and throws that failure once the running ones have ended. */
    static <T> void runAll(Collection<T> items, int threadCount, Task<T> task) throws IOException {
        Queue<T> remainingItems = new ConcurrentLinkedQueue<>(items);
        Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
        try (ExecutorService executor = Executors.newThreadPerTaskExecutor(
                Thread.ofPlatform().name("backup-", 0).daemon().factory())) {
            for (int index = 0; index < Math.min(threadCount, items.size()); index++) {
                executor.execute(() -> {
                    try {
                        for (T item = remainingItems.poll(); item != null; item = remainingItems.poll()) {
                            task.runTask(item);
                        }
                    } catch (IOException | RuntimeException | Error e) {
                        failures.add(e);
                        remainingItems.clear();
                    }
                });
            }
        }
        if (!failures.isEmpty()) {
            Throwables.throwIfInstanceOf(failures.element(), IOException.class);
            throw ZaffreException.from(failures.element());
        }
    }
}

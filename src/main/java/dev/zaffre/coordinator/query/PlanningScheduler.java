package dev.zaffre.coordinator.query;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.zaffre.coordinator.admission.FairExecutor;
import dev.zaffre.coordinator.admission.QueryOwner;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Runs planning, which cannot be preempted, on separate threads for each expected cost. An application whose last
 * statement was planned quickly never waits for a slow or unknown one. Thread-safe.
 */
final class PlanningScheduler implements AutoCloseable {
    /** Longer statements have fewer threads, because each needs about a hundred times its length of heap. */
    static final int MAX_SHORT_LENGTH = 32 << 10;

    /** Longer statements are planned one at a time. Those up to it, such as the batches of an ingestion, do not wait for them. */
    static final int MAX_MEDIUM_LENGTH = 256 << 10;

    private static final long MAX_FAST_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final int MAX_KNOWN_SHAPE_COUNT = 10_000;
    /** The SQL parser recurses once for each operator of a chain, which may have 10,000. */
    private static final long STACK_BYTES = 16 << 20;

    private final FairExecutor fastExecutor;
    private final FairExecutor slowExecutor;
    private final FairExecutor mediumExecutor;
    private final FairExecutor longExecutor = createExecutor("long", 1);

    /** The length of the last statement of each shape, if that was planned quickly. */
    private final Cache<Integer, Long> fastLengthsByShape =
            CacheBuilder.newBuilder().maximumSize(MAX_KNOWN_SHAPE_COUNT).build();

    PlanningScheduler(int cpuCount) {
        fastExecutor = createExecutor("fast", Math.clamp(cpuCount, 2, 16));
        slowExecutor = createExecutor("slow", Math.clamp(cpuCount / 2, 2, 8));
        mediumExecutor = createExecutor("medium", Math.clamp(cpuCount / 2, 1, 4));
    }

    /** Schedules {@code planning} of a statement of {@code length} characters, whose {@link QueryOwner#hashStatement} is {@code shape}. */
    void schedulePlanning(QueryOwner owner, int shape, long length, Runnable planning) {
        selectExecutor(shape, length).bindOwner(owner, length + 1.0).execute(() -> {
            long startNanos = System.nanoTime();
            planning.run();
            if (System.nanoTime() - startNanos <= MAX_FAST_NANOS) {
                fastLengthsByShape.put(shape, length);
            } else {
                fastLengthsByShape.invalidate(shape);
            }
        });
    }

    /** Returns the executor of long statements, which runs one task at a time. */
    Executor getSerialExecutor(QueryOwner owner, long length) {
        return longExecutor.bindOwner(owner, length + 1.0);
    }

    @Override
    public void close() {
        fastExecutor.close();
        slowExecutor.close();
        mediumExecutor.close();
        longExecutor.close();
    }

    private FairExecutor selectExecutor(int shape, long length) {
        if (length > MAX_SHORT_LENGTH) {
            return length > MAX_MEDIUM_LENGTH ? longExecutor : mediumExecutor;
        }
        Long fastLength = fastLengthsByShape.getIfPresent(shape);
        return fastLength != null && length <= 2 * fastLength ? fastExecutor : slowExecutor;
    }

    private static FairExecutor createExecutor(String name, int threadCount) {
        return new FairExecutor(
                threadCount,
                Thread.ofPlatform()
                        .name("planner-" + name + "-", 0)
                        .stackSize(STACK_BYTES)
                        .daemon()
                        .factory());
    }
}

package dev.zaffre.execution;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Attributes the heap allocation of the execution threads to attempts, including that of slices which have not ended. It also
 * names each thread after its attempt, for thread dumps and the JVM's crash report. Thread-safe.
 */
public final class AllocationMeter {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    /** Data is off-heap, so most slices stay below this, and cost no update of a map. */
    private static final long MIN_SLICE_BYTES = 256 << 10;

    private final List<ThreadMeter> threads = new CopyOnWriteArrayList<>();

    /** Null until the first drain, so that a node that never drains keeps nothing. */
    @GuardedBy("this")
    private @Nullable Map<String, Long> byteCountsByAttemptId;

    /** Returns the bytes that each attempt has allocated since the previous call. */
    public Map<String, Long> drainAllocations() {
        threads.forEach(thread -> thread.recordBytes(THREADS.getThreadAllocatedBytes(thread.threadId)));
        synchronized (this) {
            Map<String, Long> result = byteCountsByAttemptId;
            byteCountsByAttemptId = new HashMap<>();
            return result == null ? Map.of() : result;
        }
    }

    /** Returns the meter of the calling thread. */
    ThreadMeter addThread() {
        ThreadMeter thread = new ThreadMeter();
        threads.add(thread);
        return thread;
    }

    private synchronized void addBytes(String attemptId, long byteCount) {
        if (byteCountsByAttemptId != null) {
            byteCountsByAttemptId.merge(attemptId, byteCount, Long::sum);
        }
    }

    final class ThreadMeter {
        private final long threadId = Thread.currentThread().threadId();
        private final String namePrefix = Thread.currentThread().getName() + AttemptThreads.NAME_SEPARATOR;

        @GuardedBy("this")
        private String namedAttemptId = "";

        @GuardedBy("this")
        private @Nullable String attemptId;

        @GuardedBy("this")
        private long recordedByteCount;

        synchronized void beginSlice(String sliceAttemptId) {
            if (!sliceAttemptId.equals(namedAttemptId)) {
                namedAttemptId = sliceAttemptId;
                Thread.currentThread().setName(namePrefix + sliceAttemptId);
            }
            attemptId = sliceAttemptId;
            recordedByteCount = THREADS.getCurrentThreadAllocatedBytes();
        }

        synchronized void endSlice() {
            recordBytes(THREADS.getCurrentThreadAllocatedBytes());
            attemptId = null;
        }

        private synchronized void recordBytes(long threadByteCount) {
            if (attemptId != null && threadByteCount - recordedByteCount >= MIN_SLICE_BYTES) {
                addBytes(attemptId, threadByteCount - recordedByteCount);
                recordedByteCount = threadByteCount;
            }
        }
    }
}

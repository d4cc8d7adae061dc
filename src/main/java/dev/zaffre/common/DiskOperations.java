package dev.zaffre.common;

import com.google.common.cache.CacheBuilder;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/** The running file operations of one kind in this process, which a monitor inspects for stalls and errors. Thread-safe. */
public final class DiskOperations {
    public static final DiskOperations READS = new DiskOperations();
    public static final DiskOperations SYNCS = new DiskOperations();

    /** A call that waits for a disk, and for nothing else. */
    public interface Call<T> {
        T call() throws IOException;
    }

    private record Operation(Path path, AtomicInteger tickCount) {}

    private final Set<Operation> operations = ConcurrentHashMap.newKeySet();
    private final LongAdder progressCount = new LongAdder();
    private final Map<Path, Boolean> failedPaths =
            CacheBuilder.newBuilder().maximumSize(64).<Path, Boolean>build().asMap();

    /** Runs {@code call}, which accesses {@code path}. */
    @CanIgnoreReturnValue
    public <T> T trackCall(Path path, Call<T> call) throws IOException {
        Operation operation = new Operation(path, new AtomicInteger());
        operations.add(operation);
        try {
            return call.call();
        } catch (IOException e) {
            failedPaths.put(path, true);
            throw e;
        } finally {
            operations.remove(operation);
        }
    }

    /** Records a completed transfer. Opening a file is none, because it rarely reaches the disk. */
    public void recordProgress() {
        progressCount.increment();
    }

    public long getProgressCount() {
        return progressCount.sum();
    }

    /** Counts a tick for each running call in {@code directory}, and returns the count of the oldest, or 0. */
    public int countTick(Path directory) {
        int maxTickCount = 0;
        for (Operation operation : operations) {
            if (operation.path().startsWith(directory)) {
                maxTickCount = Math.max(maxTickCount, operation.tickCount().incrementAndGet());
            }
        }
        return maxTickCount;
    }

    /** Removes and returns the paths in {@code directory} of recently failed calls. */
    public List<Path> removeFailedPaths(Path directory) {
        List<Path> paths = failedPaths.keySet().stream()
                .filter(path -> path.startsWith(directory))
                .toList();
        paths.forEach(failedPaths::remove);
        return paths;
    }
}

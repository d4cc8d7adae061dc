package dev.zaffre.table.replica;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.collect.MapMaker;
import dev.zaffre.table.metadata.PartIndex;
import java.time.Duration;
import java.util.BitSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Finds the files that no connected worker holds. It visits a part only after its holders or the workers have changed. Thread-safe. */
public final class LostFiles {
    /** Running workers connect to a new coordinator within this time. Until then, waiting for one is cheaper than doing without it. */
    private static final Duration STARTUP_GRACE = Duration.ofSeconds(10);

    private record Result(long workersVersion, boolean isStarting, BitSet fileIndexes) {}

    private final Stopwatch uptime;
    private final Set<String> joinedWorkerIds = ConcurrentHashMap.newKeySet();

    private final Function<PartIndex, PartPlacement> getPlacement;
    private final Predicate<String> isConnected;
    private final AtomicLong workersVersion = new AtomicLong();
    private final Map<PartPlacement, Result> results = new MapMaker().weakKeys().makeMap();

    public LostFiles(Function<PartIndex, PartPlacement> getPlacement, Predicate<String> isConnected, Ticker ticker) {
        uptime = Stopwatch.createStarted(ticker);
        this.getPlacement = getPlacement;
        this.isConnected = isConnected;
    }

    /** Follows the connection or the loss of a worker. */
    public void recordWorkerChange(String workerId) {
        joinedWorkerIds.add(workerId);
        workersVersion.incrementAndGet();
    }

    public BitSet findFileIndexes(PartIndex part) {
        long version = workersVersion.get();
        boolean isStarting = uptime.elapsed().compareTo(STARTUP_GRACE) < 0;
        PartPlacement placement = getPlacement.apply(part);
        Result result = results.get(placement);
        if (result == null || result.workersVersion != version || result.isStarting != isStarting) {
            result = new Result(version, isStarting, new BitSet());
            IntStream.range(0, part.getFileCount())
                    .filter(index -> placement.getHolders(index).stream()
                            .noneMatch(id -> isConnected.test(id) || (isStarting && !joinedWorkerIds.contains(id))))
                    .forEach(result.fileIndexes::set);
            results.put(placement, result);
        }
        return result.fileIndexes;
    }
}

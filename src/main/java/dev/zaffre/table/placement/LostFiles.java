package dev.zaffre.table.placement;

import com.google.common.collect.MapMaker;
import dev.zaffre.table.metadata.PartIndex;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Finds the files that no connected worker holds. It visits a part only after its holders or the workers have changed. Thread-safe. */
final class LostFiles {
    private record Result(long workersVersion, BitSet fileIndexes) {}

    private final Function<PartIndex, PartPlacement> getPlacement;
    private final Predicate<String> isConnected;
    private final AtomicLong workersVersion = new AtomicLong();
    private final Map<PartPlacement, Result> results = new MapMaker().weakKeys().makeMap();

    LostFiles(Function<PartIndex, PartPlacement> getPlacement, Predicate<String> isConnected) {
        this.getPlacement = getPlacement;
        this.isConnected = isConnected;
    }

    /** Follows the connection or the loss of a worker. */
    void recordWorkerChange() {
        workersVersion.incrementAndGet();
    }

    BitSet findFileIndexes(PartIndex part) {
        long version = workersVersion.get();
        PartPlacement placement = getPlacement.apply(part);
        Result result = results.get(placement);
        if (result == null || result.workersVersion != version) {
            result = new Result(version, new BitSet());
            IntStream.range(0, part.getFileCount())
                    .filter(index -> placement.getHolders(index).stream().noneMatch(isConnected))
                    .forEach(result.fileIndexes::set);
            results.put(placement, result);
        }
        return result.fileIndexes;
    }
}

package dev.zaffre.table.replica;

import com.google.common.base.Suppliers;
import com.google.common.collect.MapMaker;
import com.google.common.collect.Maps;
import com.google.common.primitives.ImmutableIntArray;
import dev.zaffre.table.metadata.PartIndex;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Which workers may read each file of a part. It does not depend on which of them are alive, so a worker fetches its share
 * once for all table versions and cluster views. Immutable.
 */
public final class PartPlacement {
    private static final AtomicLong LAST_ID = new AtomicLong();
    /** A placement stays while it is the latest of a part in use, or an attempt refers to it. */
    private static final Map<Long, PartPlacement> PLACEMENTS_BY_ID =
            new MapMaker().weakValues().makeMap();

    /** The files of one worker, and its share of their rows. */
    public record WorkerFiles(String workerId, ImmutableIntArray fileIndexes, long rowCount) {}

    private final long id = LAST_ID.incrementAndGet();
    private final PartIndex part;
    private final List<List<String>> holdersByFile;
    private final boolean hasFileWithoutHolder;
    private final Supplier<Map<String, WorkerFiles>> filesByWorkerId = Suppliers.memoize(this::groupFiles);

    private PartPlacement(PartIndex part, List<List<String>> holdersByFile) {
        this.part = part;
        this.holdersByFile = holdersByFile;
        hasFileWithoutHolder = holdersByFile.stream().anyMatch(List::isEmpty);
    }

    public static PartPlacement create(PartIndex part, List<List<String>> holdersByFile) {
        PartPlacement placement = new PartPlacement(part, holdersByFile);
        PLACEMENTS_BY_ID.put(placement.id, placement);
        return placement;
    }

    public static @Nullable PartPlacement findPlacement(long id) {
        return PLACEMENTS_BY_ID.get(id);
    }

    /** Returns a number that no other placement of this process has. */
    public long getId() {
        return id;
    }

    public PartIndex getPart() {
        return part;
    }

    public List<String> getHolders(int fileIndex) {
        return holdersByFile.get(fileIndex);
    }

    public boolean hasFileWithoutHolder() {
        return hasFileWithoutHolder;
    }

    public Collection<WorkerFiles> listWorkers() {
        return filesByWorkerId.get().values();
    }

    /** Returns the ascending indexes of the files that the worker holds. */
    public ImmutableIntArray listFileIndexes(String workerId) {
        WorkerFiles files = filesByWorkerId.get().get(workerId);
        return files == null ? ImmutableIntArray.of() : files.fileIndexes();
    }

    boolean hasHolders(List<List<String>> otherHoldersByFile) {
        return holdersByFile.equals(otherHoldersByFile);
    }

    private Map<String, WorkerFiles> groupFiles() {
        Map<String, ImmutableIntArray.Builder> indexesByWorkerId = new HashMap<>();
        long[] rowsPerHolder = new long[holdersByFile.size()];
        for (int index = 0; index < rowsPerHolder.length; index++) {
            rowsPerHolder[index] =
                    part.countRows(index) / Math.max(1, getHolders(index).size());
            for (String workerId : getHolders(index)) {
                indexesByWorkerId
                        .computeIfAbsent(workerId, _ -> ImmutableIntArray.builder())
                        .add(index);
            }
        }
        return Map.copyOf(Maps.transformEntries(indexesByWorkerId, (workerId, builder) -> {
            ImmutableIntArray indexes = builder.build().trimmed();
            return new WorkerFiles(
                    workerId,
                    indexes,
                    indexes.stream().mapToLong(index -> rowsPerHolder[index]).sum());
        }));
    }
}

package dev.zaffre.table.replica;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.storage.file.MetadataCodec;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.transport.codec.Ignorable;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a node may delete its data files, or its manifest blobs. Every file is stored for a change whose begin is
 * confirmed. So once the changes that were open when a file was first unneeded have ended, a commit has removed the file
 * or aborted its change. A transaction need not end, if its own coordinator accounts for its files. That holds only within one
 * history of the catalog: the files that a new history does not know are retained. Thread-safe.
 */
public final class GarbageCollector<T> {
    private static final Logger LOGGER = LoggerFactory.getLogger(GarbageCollector.class);

    /** Each history has two copies, because its loss would retain the unreferenced files permanently. */
    private static final List<String> DATA_HISTORY_NAMES = List.of("data.history", "data.history.copy");

    private static final List<String> BLOB_HISTORY_NAMES = List.of("manifest.history", "manifest.history.copy");

    /**
     * A version of the catalog, which one coordinator has read under a lease.
     *
     * @param oldestOpenGeneration the maximum if no change is open
     * @param owners absent if the coordinator has an earlier release
     */
    public record Horizon(
            long historyId,
            long generation,
            long oldestOpenGeneration,
            @Ignorable @Nullable ChangeOwners owners) {}

    /**
     * The processes of the coordinators that have open changes.
     *
     * @param reporterId the process that has read the horizon
     * @param generationsByOwnerId when the oldest change of each began. For a transaction of the reporter, only the running
     *     statements count, and the reporter does not list the files of the others as unneeded
     */
    public record ChangeOwners(String reporterId, Map<String, Long> generationsByOwnerId) {}

    /** Deletes one file. */
    public interface Deleter<T> {
        void deleteFile(T id) throws IOException;
    }

    private record History(long historyId, Set<String> retainedIds) {}

    private final StorageDirectory directory;
    private final List<String> historyFileNames;

    @GuardedBy("this")
    private final Map<T, Long> firstUnneededGenerations = new HashMap<>();

    @GuardedBy("this")
    private final Set<T> idsStoredInRound = new HashSet<>();

    @GuardedBy("this")
    private Set<String> previousReporterIds = Set.of();

    private GarbageCollector(StorageDirectory directory, List<String> historyFileNames) {
        this.directory = directory;
        this.historyFileNames = historyFileNames;
    }

    public static GarbageCollector<Long> ofDataFiles(StorageDirectory directory) {
        return new GarbageCollector<>(directory, DATA_HISTORY_NAMES);
    }

    public static GarbageCollector<String> ofBlobs(StorageDirectory directory) {
        return new GarbageCollector<>(directory, BLOB_HISTORY_NAMES);
    }

    /** Frees the disk blocks of the histories until the next round. Their loss would only retain more files. */
    public static void evictHistories(StorageDirectory directory) throws IOException {
        for (String name : Iterables.concat(BLOB_HISTORY_NAMES, DATA_HISTORY_NAMES)) {
            directory.evictFile(name);
        }
    }

    /** Call it before a file is stored, or an existing one is used in its place. */
    public synchronized void protectFile(T id) {
        firstUnneededGenerations.remove(id);
        idsStoredInRound.add(id);
    }

    /** Call it before reading the arguments of {@link #deleteGarbage}. Rounds do not overlap. */
    public synchronized void beginRound() {
        idsStoredInRound.clear();
    }

    /**
     * No table that a coordinator of {@code horizons} uses has {@code unreferencedIds}, and other nodes hold {@code surplusIds}.
     * Deletes nothing unless all horizons are of one history.
     */
    public synchronized void deleteGarbage(
            List<Horizon> horizons, Set<T> unreferencedIds, Set<T> surplusIds, Deleter<T> deleter) throws IOException {
        if (horizons.stream().map(Horizon::historyId).distinct().count() != 1) {
            return;
        }
        Set<String> reporterIds = horizons.stream()
                .flatMap(horizon -> Stream.ofNullable(horizon.owners()))
                .map(ChangeOwners::reporterId)
                .collect(Collectors.toSet());
        // Other coordinators may lag behind the unconfirmed generation at which a statement began.
        if (!previousReporterIds.containsAll(reporterIds)) {
            firstUnneededGenerations.clear();
        }
        previousReporterIds = reporterIds;
        long generation = horizons.stream().mapToLong(Horizon::generation).max().orElseThrow();
        long oldestOpenGeneration = horizons.stream()
                .flatMap(horizon -> streamOpenGenerations(horizon, reporterIds))
                .reduce(Long.MAX_VALUE, Math::min);

        Set<String> retainedIds = recordHistory(horizons.getFirst().historyId(), unreferencedIds);
        Set<T> unneededIds = Sets.difference(Sets.union(unreferencedIds, surplusIds), idsStoredInRound);
        firstUnneededGenerations.keySet().retainAll(unneededIds);
        for (T id : unneededIds) {
            if (!retainedIds.contains(id.toString())
                    && firstUnneededGenerations.computeIfAbsent(id, _ -> generation) < oldestOpenGeneration) {
                deleter.deleteFile(id);
            }
        }
        for (String name : historyFileNames) {
            directory.restoreEvictedFile(name);
        }
    }

    /** Omits the changes of the other {@code reporterIds}, whose own horizons are more precise. */
    private static Stream<Long> streamOpenGenerations(Horizon horizon, Set<String> reporterIds) {
        ChangeOwners owners = horizon.owners();
        return owners == null
                ? Stream.of(horizon.oldestOpenGeneration())
                : Maps.filterKeys(
                        owners.generationsByOwnerId(),
                        id -> id.equals(owners.reporterId()) || !reporterIds.contains(id))
                        .values()
                        .stream();
    }

    /** Returns those of {@code unreferencedIds} that the history has never referred to, as text. */
    @CanIgnoreReturnValue
    public synchronized Set<String> recordHistory(long historyId, Set<T> unreferencedIds) throws IOException {
        Set<String> retainedIds =
                unreferencedIds.stream().map(Object::toString).collect(Collectors.toCollection(HashSet::new));
        Map<String, History> copiesByName = new LinkedHashMap<>();
        historyFileNames.forEach(
                name -> copiesByName.compute(name, (_, _) -> directory.readRecord(name, History.class)));
        History history = Iterables.getFirst(copiesByName.values(), null);
        if (history != null && history.historyId() == historyId) {
            retainedIds.retainAll(history.retainedIds());
        } else if (!retainedIds.isEmpty()) {
            LOGGER.warn("Retaining {} files in {} that are unknown to the catalog", retainedIds.size(), directory);
        }
        History next = new History(historyId, retainedIds);
        for (String name : historyFileNames) {
            if (!next.equals(copiesByName.get(name))) {
                directory.writeBytes(name, MetadataCodec.encode(next));
            }
        }
        return retainedIds;
    }
}

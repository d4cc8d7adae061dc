package dev.zaffre.table.write;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.table.metadata.FileDistribution;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.replica.CopySets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Chooses the workers of new files. Each coordinator balances its own writes. Thread-safe. */
public final class FilePlacement {
    private static final int MAX_BALANCED_TABLE_COUNT = 256;

    /** A writer keeps the first copies of its files up to this multiple of an even share of the rows. */
    private static final double MAX_SHARE_FACTOR = 1.25;

    /** By table name and worker id. */
    private final LoadingCache<String, Map<String, Long>> appendedRowCounts = CacheBuilder.newBuilder()
            .maximumSize(MAX_BALANCED_TABLE_COUNT)
            .build(CacheLoader.from(_ -> new HashMap<>()));

    /**
     * Returns the workers of the file of each of {@code slices}. The first is the one that has the source file. Otherwise
     * consecutive files go to consecutive workers, or in an append each goes to the worker that has received the fewest rows.
     */
    synchronized List<List<String>> placeSlices(WriteTarget target, CopySets ring, List<InputSlice> slices) {
        List<String> workerIds = ring.listWorkersFromOffset(target.tableName());
        Map<String, Long> rowCounts =
                target.isNewTable() ? new HashMap<>() : appendedRowCounts.getUnchecked(target.tableName());
        // A worker that was absent does not catch up.
        rowCounts.keySet().removeIf(id -> !ring.containsWorker(id));
        long minRowCount = rowCounts.values().stream().min(Long::compare).orElse(0L);
        workerIds.forEach(id -> rowCounts.putIfAbsent(id, minRowCount));
        List<String> firstIds = new ArrayList<>();
        for (InputSlice slice : slices) {
            firstIds.add(slice.preferredWorkerIds().stream()
                    .filter(ring::containsWorker)
                    .findFirst()
                    .orElseGet(() -> target.isNewTable()
                            ? workerIds.get(firstIds.size() % workerIds.size())
                            : findLeastLoaded(workerIds, rowCounts)));
            rowCounts.merge(firstIds.getLast(), slice.countRows(), Long::sum);
        }
        // The last files of all workers, which have the recent dates, get the same rotation, and so spread evenly.
        Multiset<String> remainingFiles = HashMultiset.create(firstIds);
        long firstRotation = target.isNewTable() ? -1 : Hashing.mix(target.existingSplitCount()) >>> 2;
        return firstIds.stream()
                .map(id -> ring.selectWorkers(id, firstRotation + remainingFiles.remove(id, 1), target.replicaCount()))
                .toList();
    }

    /**
     * Returns the workers of each of {@code files}, whose only worker is their writer. All files of a bucket get the same workers.
     * Any other file stays with its writer, unless that has written too many.
     */
    static List<List<String>> placeFiles(WriteTarget target, CopySets ring, List<Manifest.Entry> files) {
        List<String> workerIds = ring.listWorkersFromOffset(target.tableName());
        double maxRowCount = MAX_SHARE_FACTOR * (double) Manifest.countRows(files) / workerIds.size();
        Map<String, Long> rowCounts = new HashMap<>();
        Set<Long> keptFileIds = new HashSet<>();
        for (Manifest.Entry file : files) {
            String writerId = file.workerIds().getFirst();
            if (ring.containsWorker(writerId) && rowCounts.getOrDefault(writerId, 0L) < maxRowCount) {
                rowCounts.merge(writerId, file.countRows(), Long::sum);
                keptFileIds.add(file.fileId());
            }
        }
        List<List<String>> bucketWorkers = target.properties().listBucketWorkers();
        List<List<String>> placements = new ArrayList<>();
        for (Manifest.Entry file : files) {
            int bucket = file.distribution().bucket();
            if (bucket != FileDistribution.NO_BUCKET) {
                placements.add(bucketWorkers.get(bucket));
                continue;
            }
            String firstId = file.workerIds().getFirst();
            if (!keptFileIds.contains(file.fileId())) {
                firstId = findLeastLoaded(workerIds, rowCounts);
                rowCounts.merge(firstId, file.countRows(), Long::sum);
            }
            placements.add(ring.selectWorkers(firstId, file.fileId() >>> 2, target.replicaCount()));
        }
        return placements;
    }

    private static String findLeastLoaded(List<String> workerIds, Map<String, Long> rowCounts) {
        return Collections.min(workerIds, Comparator.comparingLong(id -> rowCounts.getOrDefault(id, 0L)));
    }
}

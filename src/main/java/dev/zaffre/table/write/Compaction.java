package dev.zaffre.table.write;

import dev.zaffre.table.metadata.FileDistribution;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestIndex;
import dev.zaffre.table.metadata.TableProperties;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Selects the files that are rewritten in the background. Small appended files are merged in tiers by their row counts, so
 * that a row is rewritten a logarithmic number of times. Only files with the same first worker are merged: no input
 * travels, and every range of the table stays spread over all workers.
 */
public final class Compaction {
    /** Also the ratio of the row counts of consecutive tiers. */
    private static final int MIN_INPUT_COUNT = 4;

    private static final int MAX_INPUT_COUNT = 16;
    /** The tail of a table with a layout is distributed when it would fill this many files. */
    private static final long TAIL_FILE_COUNT = 4;

    private static final long MAX_TAIL_FILE_COUNT = 4 * TAIL_FILE_COUNT;
    private static final int MAX_TAIL_DIVISOR = 8;
    private static final long SMALL_FILE_SIZE = 32 << 20;

    private Compaction() {}

    /** Returns the tail of {@code table}, and its Parquet files, except the files that a change of its layout has yet to rewrite. */
    static List<Manifest.Entry> listCandidates(ManifestIndex table) {
        int layoutId = table.getManifest().properties().layoutId();
        return table.getParts().stream()
                .flatMap(part -> part.getCompactionCandidates().stream())
                .filter(file -> file.distribution().layoutId() == layoutId)
                .toList();
    }

    /** Returns whether the distribution of the tail lags so far that each append must be distributed itself. */
    static boolean isTailAtLimit(ManifestIndex table) {
        TableProperties properties = table.getManifest().properties();
        return properties.requiresShuffle()
                && Manifest.countRows(listCandidates(table)) >= MAX_TAIL_FILE_COUNT * properties.fileRowCount();
    }

    /** Returns {@code files} in groups of consecutive ones with the same first worker, of which each fits in one file. */
    static List<List<Manifest.Entry>> groupSmallFiles(List<Manifest.Entry> files, TableProperties properties) {
        List<List<Manifest.Entry>> groups = new ArrayList<>();
        Map<String, List<Manifest.Entry>> lastGroupsByWorkerId = new HashMap<>();
        for (Manifest.Entry file : files) {
            String workerId = file.workerIds().getFirst();
            List<Manifest.Entry> group = lastGroupsByWorkerId.get(workerId);
            if (group == null || Manifest.countRows(group) + file.countRows() > properties.fileRowCount()) {
                group = new ArrayList<>();
                groups.add(group);
                lastGroupsByWorkerId.put(workerId, group);
            }
            group.add(file);
        }
        return groups;
    }

    /** Marks those of the appended {@code files} that a later rewrite will merge or distribute. */
    static List<Manifest.Entry> markAsTail(List<Manifest.Entry> files, TableProperties properties) {
        return files.stream()
                .map(file -> properties.requiresShuffle() || isSmall(file, properties)
                        ? file.withDistribution(FileDistribution.TAIL.withLayoutId(properties.layoutId()))
                        : file)
                .toList();
    }

    /** Returns whether {@code tail} is due for distribution: it would fill a few files, or is much of a smaller table. */
    static boolean isTailDue(List<Manifest.Entry> tail, Manifest table) {
        TableProperties properties = table.properties();
        long rowCount = Manifest.countRows(tail);
        return properties.requiresShuffle()
                && (rowCount >= TAIL_FILE_COUNT * properties.fileRowCount()
                        || (!properties.isSmallFile(rowCount)
                                && rowCount >= table.schema().rowCount() / MAX_TAIL_DIVISOR));
    }

    /** Returns the inputs of at most one rewrite for each worker: small files, or else a Parquet file to convert. */
    static List<List<Manifest.Entry>> selectInputs(List<Manifest.Entry> files, TableProperties properties) {
        Map<String, List<Manifest.Entry>> candidatesByWorkerId = files.stream()
                .filter(entry -> entry.isParquet() || isSmall(entry, properties))
                .collect(Collectors.groupingBy(entry -> entry.workerIds().getFirst()));
        return candidatesByWorkerId.values().stream()
                .flatMap(candidates -> selectGroup(candidates).stream())
                .toList();
    }

    private static boolean isSmall(Manifest.Entry entry, TableProperties properties) {
        return entry.size() < SMALL_FILE_SIZE && entry.countRows() < properties.fileRowCount() / 2;
    }

    private static Optional<List<Manifest.Entry>> selectGroup(List<Manifest.Entry> candidates) {
        Map<Integer, List<Manifest.Entry>> filesByTier = candidates.stream()
                .filter(entry -> !entry.isParquet())
                .collect(Collectors.groupingBy(Compaction::getTier, TreeMap::new, Collectors.toList()));
        return filesByTier.values().stream()
                .filter(files -> files.size() >= MIN_INPUT_COUNT)
                .max(Comparator.comparingInt(List::size))
                .map(files -> files.subList(0, Math.min(files.size(), MAX_INPUT_COUNT)))
                .or(() -> candidates.reversed().stream()
                        .filter(Manifest.Entry::isParquet)
                        .findFirst()
                        .map(List::of));
    }

    private static int getTier(Manifest.Entry entry) {
        return (int) (Math.log((double) entry.countRows() + 0.5) / Math.log(MIN_INPUT_COUNT));
    }
}

package dev.zaffre.table.write;

import com.google.common.collect.Lists;
import dev.zaffre.table.metadata.FileDistribution;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestIndex;
import dev.zaffre.table.metadata.TableProperties;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

    /** In one round, a worker merges at most this many groups, and starts none after {@link #MAX_ROUND_FILE_COUNT} files' worth of rows. */
    private static final int MAX_GROUP_COUNT = 64;

    private static final long MAX_ROUND_FILE_COUNT = 4;
    /** The tail of a table with a layout is distributed when it would fill this many files. */
    private static final long TAIL_FILE_COUNT = 4;

    private static final long MAX_TAIL_FILE_COUNT = 4 * TAIL_FILE_COUNT;
    private static final int MAX_TAIL_DIVISOR = 8;
    private static final long SMALL_FILE_SIZE = 32 << 20;

    private Compaction() {}

    /** Returns the tail of {@code table}, and its Parquet files, except the files that a change of its layout has yet to rewrite. */
    public static List<Manifest.Entry> listCandidates(ManifestIndex table) {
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
    public static List<Manifest.Entry> markAsTail(List<Manifest.Entry> files, TableProperties properties) {
        return files.stream()
                .map(file -> properties.requiresShuffle() || isSmall(file, properties)
                        ? file.withDistribution(FileDistribution.TAIL.withLayoutId(properties.layoutId()))
                        : file)
                .toList();
    }

    /** Returns whether {@code tail} is due for distribution: it would fill a few files, or is much of a smaller table. */
    public static boolean isTailDue(List<Manifest.Entry> tail, Manifest table) {
        TableProperties properties = table.properties();
        long rowCount = Manifest.countRows(tail);
        return properties.requiresShuffle()
                && (rowCount >= TAIL_FILE_COUNT * properties.fileRowCount()
                        || (!properties.isSmallFile(rowCount)
                                && rowCount >= table.schema().rowCount() / MAX_TAIL_DIVISOR));
    }

    /** Returns the inputs of the rewrites of one round. For each worker, those are groups of small files, or else a Parquet file to convert. */
    public static List<List<Manifest.Entry>> selectInputs(List<Manifest.Entry> files, TableProperties properties) {
        Map<String, List<Manifest.Entry>> candidatesByWorkerId = files.stream()
                .filter(entry -> entry.isParquet() || isSmall(entry, properties))
                .collect(Collectors.groupingBy(entry -> entry.workerIds().getFirst()));
        return candidatesByWorkerId.values().stream()
                .flatMap(candidates -> selectGroups(candidates, properties).stream())
                .toList();
    }

    private static boolean isSmall(Manifest.Entry entry, TableProperties properties) {
        return entry.size() < SMALL_FILE_SIZE && entry.countRows() < properties.fileRowCount() / 2;
    }

    /** Starts with the lowest tier, whose merges remove the most files for their cost. */
    private static List<List<Manifest.Entry>> selectGroups(
            List<Manifest.Entry> candidates, TableProperties properties) {
        Map<Integer, List<Manifest.Entry>> filesByTier = candidates.stream()
                .filter(entry -> !entry.isParquet())
                .collect(Collectors.groupingBy(Compaction::getTier, TreeMap::new, Collectors.toList()));
        List<List<Manifest.Entry>> groups = new ArrayList<>();
        long remainingRowCount = MAX_ROUND_FILE_COUNT * properties.fileRowCount();
        for (List<Manifest.Entry> tier : filesByTier.values()) {
            for (List<Manifest.Entry> group : Lists.partition(tier, MAX_INPUT_COUNT)) {
                if (group.size() >= MIN_INPUT_COUNT && remainingRowCount > 0 && groups.size() < MAX_GROUP_COUNT) {
                    groups.add(group);
                    remainingRowCount -= Manifest.countRows(group);
                }
            }
        }
        return groups.isEmpty()
                ? candidates.reversed().stream()
                        .filter(Manifest.Entry::isParquet)
                        .limit(1)
                        .map(List::of)
                        .toList()
                : groups;
    }

    private static int getTier(Manifest.Entry entry) {
        return (int) (Math.log((double) entry.countRows() + 0.5) / Math.log(MIN_INPUT_COUNT));
    }
}

package dev.zaffre.table.metadata;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.zaffre.columnar.Column;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.storage.statistics.StatisticsUnion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive files of a {@link Manifest}, which are stored as one blob.
 *
 * @param blobId present if {@code files} were read from that blob
 * @param moves the later changes of the files' workers, oldest first
 */
public record ManifestPart(PartFiles files, @Nullable String blobId, List<Moves> moves) {
    private static final int MAX_FILE_COUNT = 1_024;
    /** A part with this many files ends where the partition changes. Smaller partitions share a part. */
    private static final int MIN_PARTITION_FILE_COUNT = 256;

    /** An append always merges with a last part of at most this many files. */
    private static final int MIN_SEPARATE_FILE_COUNT = 8;

    private static final int MAX_MOVES_COUNT = 16;
    /** A part is rewritten once its moves cover this fraction of its files, which amortizes the rewrite. */
    private static final double MAX_MOVED_FRACTION = 0.25;

    /** One commit's reassignments of files of a part. Those of all parts share the blob {@code blobId}. */
    public record Moves(
            Map<Integer, List<String>> workerIdsByFileIndex,
            @Nullable String blobId) {
        public Moves {
            workerIdsByFileIndex = Map.copyOf(
                    Maps.transformValues(workerIdsByFileIndex, ids -> PartFiles.WORKER_LISTS.intern(List.copyOf(ids))));
        }
    }

    /** Returns the parts that have {@code entries}, which are files of a table with {@code columns}. */
    public static List<ManifestPart> partitionEntries(List<Manifest.Entry> entries, List<Column> columns) {
        List<ManifestPart> parts = new ArrayList<>();
        for (int start = 0, end = 1; end <= entries.size(); end++) {
            if (end == entries.size()
                    || endsPart(end - start, entries.get(end - 1).distribution(), entries.get(end))) {
                List<Manifest.Entry> range = entries.subList(start, end);
                parts.add(createPart(
                        range,
                        StatisticsUnion.computeAll(columns, Lists.transform(range, Manifest.Entry::statistics))));
                start = end;
            }
        }
        return parts;
    }

    public static ChunkStatistics computeUnion(List<ManifestPart> parts, Column column) {
        return StatisticsUnion.computeColumn(column, Lists.transform(parts, ManifestPart::statistics));
    }

    /** Returns the files with their names and statistics, which it decodes unless they are cached. */
    public List<Manifest.Entry> entries() {
        return moves.isEmpty()
                ? files.getEntries()
                : Streams.zip(files.getEntries().stream(), listWorkerIds().stream(), Manifest.Entry::withWorkerIds)
                        .toList();
    }

    /** Returns the union of the files' statistics, by column name. */
    public Map<String, ChunkStatistics> statistics() {
        return files.statistics();
    }

    /** Returns the union of the files' lineages. */
    public Lineage lineage() {
        return files.lineage();
    }

    public int getFileCount() {
        return files.fileIds().length;
    }

    /** Returns the current workers of each file. */
    List<List<String>> listWorkerIds() {
        if (moves.isEmpty()) {
            return files.workerIds();
        }
        List<List<String>> workerIds = new ArrayList<>(files.workerIds());
        moves.forEach(commit -> commit.workerIdsByFileIndex().forEach(workerIds::set));
        return workerIds;
    }

    ManifestPart moveFiles(Map<Integer, List<String>> workerIdsByFileIndex) {
        List<Moves> allMoves = Stream.concat(moves.stream(), Stream.of(new Moves(workerIdsByFileIndex, null)))
                .toList();
        int movedCount = allMoves.stream()
                .mapToInt(commit -> commit.workerIdsByFileIndex().size())
                .sum();
        ManifestPart moved = new ManifestPart(files, blobId, allMoves);
        return blobId == null || allMoves.size() > MAX_MOVES_COUNT || movedCount > MAX_MOVED_FRACTION * getFileCount()
                ? createPart(moved.entries(), statistics())
                : moved;
    }

    boolean hasCapacityFor(List<Manifest.Entry> moreEntries) {
        return getFileCount() + moreEntries.size() <= MAX_FILE_COUNT
                && !endsPart(getFileCount(), files.distributions().getLast(), moreEntries.getFirst());
    }

    /** Returns whether {@code appended} is large enough to pay for encoding this part again. */
    boolean mergesWithAppend(List<Manifest.Entry> appended) {
        return getFileCount() <= Math.max(MIN_SEPARATE_FILE_COUNT, 2 * appended.size())
                && (getFileCount() < MIN_PARTITION_FILE_COUNT || hasCapacityFor(appended));
    }

    private static boolean endsPart(int fileCount, FileDistribution last, Manifest.Entry next) {
        return fileCount == MAX_FILE_COUNT
                || (fileCount >= MIN_PARTITION_FILE_COUNT
                        && !Objects.equals(last.partition(), next.distribution().partition()));
    }

    private static ManifestPart createPart(List<Manifest.Entry> entries, Map<String, ChunkStatistics> statistics) {
        return new ManifestPart(PartFiles.packEntries(entries, statistics), null, List.of());
    }
}

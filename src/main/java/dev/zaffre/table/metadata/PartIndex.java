package dev.zaffre.table.metadata;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.zaffre.columnar.Column;
import dev.zaffre.storage.parquet.ChunkStatistics;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ManifestPart}, indexed once for all table versions that have it. File and split indexes start at 0. Only {@link
 * #getEntry} decodes the part. Thread-safe.
 */
public final class PartIndex {
    private final ManifestPart part;
    private final PartFiles files;
    private final List<List<String>> workerIds;
    private final PartPruner pruner;
    /** The file indexes, in the order of their ids. */
    private final Supplier<int[]> idOrder;

    private final long byteCount;
    private final int minWorkerCount;
    private final Supplier<List<Manifest.Entry>> compactionCandidates;

    /** {@code previous} is an index of the same {@link PartFiles}, before some of them were moved. */
    PartIndex(ManifestPart part, @Nullable PartIndex previous) {
        this.part = part;
        files = part.files();
        workerIds = part.listWorkerIds();
        pruner = previous == null ? new PartPruner(files) : previous.pruner;
        long[] fileIds = files.fileIds();
        idOrder = previous == null ? Suppliers.memoize(() -> sortIndexes(fileIds)) : previous.idOrder;
        byteCount = LongStream.of(files.sizes()).sum();
        minWorkerCount = workerIds.stream().mapToInt(List::size).min().orElse(0);
        compactionCandidates = Suppliers.memoize(() -> IntStream.range(0, getFileCount())
                .filter(index -> getDistribution(index).isTail() || isParquet(index))
                .mapToObj(this::getEntry)
                .toList());
    }

    /** Returns the index of the last of the ascending {@code starts} that is at most {@code value}. */
    public static int findRange(int[] starts, int value) {
        int index = Arrays.binarySearch(starts, value);
        while (index >= 0 && index + 1 < starts.length && starts[index + 1] == value) {
            index++;
        }
        return index >= 0 ? index : ~index - 1;
    }

    static long sumRange(int[] values, int start, int end) {
        long sum = 0;
        for (int index = start; index < end; index++) {
            sum += values[index];
        }
        return sum;
    }

    public ManifestPart getPart() {
        return part;
    }

    public int getFileCount() {
        return part.getFileCount();
    }

    public int getSplitCount() {
        return files.splitRowCounts().length;
    }

    public long getByteCount() {
        return byteCount;
    }

    /** Returns the fewest workers that a file is assigned to. */
    public int getMinWorkerCount() {
        return minWorkerCount;
    }

    public long getFileId(int fileIndex) {
        return files.fileIds()[fileIndex];
    }

    public long getSize(int fileIndex) {
        return files.sizes()[fileIndex];
    }

    public List<String> getWorkerIds(int fileIndex) {
        return workerIds.get(fileIndex);
    }

    public FileDistribution getDistribution(int fileIndex) {
        return files.distributions().get(fileIndex);
    }

    public boolean isParquet(int fileIndex) {
        return files.parquetFileIndexes().contains(fileIndex);
    }

    /** Returns the statistics of {@code column} in all files together. */
    public ChunkStatistics getStatistics(Column column) {
        return files.statistics().getOrDefault(column.name(), ChunkStatistics.ALL_NULL);
    }

    public ChunkStatistics getStatistics(int fileIndex, Column column) {
        return isParquet(fileIndex)
                ? ChunkStatistics.UNKNOWN
                : pruner.listFileStatistics(column).get(fileIndex);
    }

    /** Returns the split count if {@code fileIndex} is the file count. */
    public int getFirstSplitIndex(int fileIndex) {
        return files.firstSplitIndexes()[fileIndex];
    }

    public List<Integer> getSplitRowCounts(int fileIndex) {
        return files.getSplitRowCounts(fileIndex);
    }

    public long countRows(int fileIndex) {
        return sumRange(files.splitRowCounts(), getFirstSplitIndex(fileIndex), getFirstSplitIndex(fileIndex + 1));
    }

    public Manifest.Entry getEntry(int fileIndex) {
        return files.getEntries().get(fileIndex).withWorkerIds(getWorkerIds(fileIndex));
    }

    /** Returns the index of the file, or -1. */
    public int findFileIndex(long fileId) {
        int[] order = idOrder.get();
        int position = Collections.binarySearch(Lists.transform(Ints.asList(order), this::getFileId), fileId);
        return position < 0 ? -1 : order[position];
    }

    /** Returns the index of the file that has the split at {@code splitIndex}. */
    public int findFileOfSplit(int splitIndex) {
        return findRange(files.firstSplitIndexes(), splitIndex);
    }

    /** Returns a split of the file at {@code fileIndex}, in a table in which this part starts at {@code firstSplitId}. */
    public Split createSplit(int firstSplitId, int fileIndex, int splitIndex) {
        return new Split(
                firstSplitId + splitIndex,
                getFileId(fileIndex),
                splitIndex - getFirstSplitIndex(fileIndex),
                files.splitRowCounts()[splitIndex]);
    }

    public List<Manifest.Entry> getCompactionCandidates() {
        return compactionCandidates.get();
    }

    boolean containsAnyFile(Set<Long> fileIds) {
        return fileIds.size() < getFileCount() / Integer.SIZE
                ? fileIds.stream().anyMatch(id -> findFileIndex(id) >= 0)
                : LongStream.of(files.fileIds()).anyMatch(fileIds::contains);
    }

    PartPruner getPruner() {
        return pruner;
    }

    private static int[] sortIndexes(long[] fileIds) {
        int[] indexes = IntStream.range(0, fileIds.length).toArray();
        LongArrays.quickSortIndirect(indexes, fileIds);
        return indexes;
    }
}

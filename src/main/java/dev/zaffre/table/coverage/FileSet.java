package dev.zaffre.table.coverage;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.zaffre.storage.file.ContentHash;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A bounded set of file ids, so that a change of a long list of files rewrites only the sets that it touches. Immutable. */
public final class FileSet {
    public static final int MAX_SIZE = 4_096;

    private final long[] sortedIds;
    private final String blobId;

    private FileSet(long[] sortedIds) {
        this.sortedIds = sortedIds;
        blobId = ContentHash.compute(encodeBlob());
    }

    public static FileSet of(long[] fileIds) {
        return new FileSet(LongStream.of(fileIds).sorted().toArray());
    }

    /** Keeps neighbors of {@code fileIds} together, because a change usually touches neighboring files. */
    public static List<FileSet> partitionIds(long[] fileIds) {
        return Lists.partition(Longs.asList(fileIds), MAX_SIZE).stream()
                .map(ids -> of(Longs.toArray(ids)))
                .toList();
    }

    /** Returns sets with the files of the disjoint {@code sets}. It combines the small ones and shares the others. */
    public static List<FileSet> coalesceSets(Collection<FileSet> sets) {
        List<FileSet> result = new ArrayList<>();
        List<FileSet> smallSets = new ArrayList<>();
        sets.forEach(set -> (set.size() < MAX_SIZE / 2 ? smallSets : result).add(set));
        result.addAll(partitionIds(streamIds(smallSets).toArray()));
        return List.copyOf(result);
    }

    /** Returns the files of {@code sets} without {@code removedIds}, and with {@code addedIds}. It shares the large sets that stay. */
    public static List<FileSet> replaceIds(List<FileSet> sets, long[] removedIds, long[] addedIds) {
        if (removedIds.length + addedIds.length == 0) {
            return sets;
        }
        FileSet removed = of(removedIds);
        List<FileSet> result = new ArrayList<>();
        List<FileSet> changedSets = new ArrayList<>();
        sets.forEach(set -> (LongStream.of(removedIds).anyMatch(set::contains) ? changedSets : result).add(set));
        result.addAll(partitionIds(
                LongStream.concat(streamIds(changedSets).filter(id -> !removed.contains(id)), LongStream.of(addedIds))
                        .toArray()));
        return coalesceSets(result);
    }

    public static LongStream streamIds(Collection<FileSet> sets) {
        return sets.stream().flatMapToLong(set -> LongStream.of(set.sortedIds));
    }

    static FileSet decodeBlob(byte[] blob) {
        long[] fileIds = new long[blob.length / Long.BYTES];
        ByteBuffer.wrap(blob).asLongBuffer().get(fileIds);
        return new FileSet(fileIds);
    }

    byte[] encodeBlob() {
        ByteBuffer blob = ByteBuffer.allocate(sortedIds.length * Long.BYTES);
        blob.asLongBuffer().put(sortedIds);
        return blob.array();
    }

    public String getBlobId() {
        return blobId;
    }

    int size() {
        return sortedIds.length;
    }

    public boolean contains(long fileId) {
        return Arrays.binarySearch(sortedIds, fileId) >= 0;
    }

    @Override
    public boolean equals(@Nullable Object object) {
        return object instanceof FileSet other && blobId.equals(other.blobId);
    }

    @Override
    public int hashCode() {
        return blobId.hashCode();
    }
}

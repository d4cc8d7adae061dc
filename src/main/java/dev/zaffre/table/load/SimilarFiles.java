package dev.zaffre.table.load;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import dev.zaffre.table.metadata.BlobTrie;
import dev.zaffre.table.metadata.HistoryIndex;
import dev.zaffre.table.metadata.LoadHistory;
import dev.zaffre.table.metadata.ManifestCodec.BlobReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The indexes of a load history that find the source numbers of files with another content hash, but possibly the same rows. Files
 * without rows are in neither. Its methods block.
 */
final class SimilarFiles {
    /** By {@link ListedFile#realPath}. */
    private static final HistoryIndex<Long> BY_PATH = new HistoryIndex<>("path", Long.class);

    /** By {@link #getBytesKey}. */
    private static final HistoryIndex<HashedLoad> BY_BYTES = new HistoryIndex<>("byte hashes", HashedLoad.class);

    /**
     * By {@link LoadHistory#sourceCount}, the number below which {@link #BY_PATH} has all sources. The release of cluster version 10
     * maintains neither, so after its load the number is 0.
     */
    private static final HistoryIndex<Long> INDEXED_COUNTS = new HistoryIndex<>("indexed sources", Long.class);

    /** Bounds the earlier sources that one commit adds to {@link #BY_PATH}, and so its heap and its blobs. */
    static final int BACKFILL_SOURCE_COUNT = 100_000;

    /** @param isLocal whether its content hash is that of its bytes, and not of an ETag */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    private record HashedLoad(long number, boolean isLocal, Map<String, @Nullable String> partitionValues) {
        static HashedLoad create(long number, DescribedFile file) {
            return new HashedLoad(number, file.file().external() == null, file.getPartitionValues());
        }

        /** Two local files are compared by their content hashes instead. */
        boolean matchesFile(DescribedFile file) {
            return !(isLocal && file.file().external() == null)
                    && LoadedFiles.hasAllValues(file.getPartitionValues(), partitionValues);
        }
    }

    private final LoadHistory history;
    private final BlobReader blobs;

    SimilarFiles(LoadHistory history, BlobReader blobs) {
        this.history = history;
        this.blobs = blobs;
    }

    /** Returns the items that index {@code files}, which get the next source numbers, and the next earlier files that lack one. */
    List<BlobTrie.Item> createItems(FileSelection files) throws IOException {
        List<BlobTrie.Item> items = new ArrayList<>();
        long backfillEnd = backfillPaths(items);
        long sourceCount = history.sourceCount();
        for (List<DescribedFile> copies : files.copiesByFile()) {
            long number = sourceCount++;
            if (copies.getFirst().content().rowCount() > 0) {
                copies.stream()
                        .map(copy -> copy.file().realPath())
                        .distinct()
                        .forEach(path -> items.add(BY_PATH.createItem(path, number)));
                Stream.ofNullable(getBytesKey(copies.getFirst()))
                        .forEach(key ->
                                items.add(BY_BYTES.createItem(key, HashedLoad.create(number, copies.getFirst()))));
            }
        }
        items.add(INDEXED_COUNTS.createItem(
                Long.toString(sourceCount), backfillEnd < history.sourceCount() ? backfillEnd : sourceCount));
        return items;
    }

    /** Returns the loads at the real path of each of {@code files}. */
    ListMultimap<DescribedFile, Long> findByPath(Collection<DescribedFile> files) throws IOException {
        Set<String> paths = files.stream().map(file -> file.file().realPath()).collect(Collectors.toSet());
        SetMultimap<String, Long> numbers = HashMultimap.create(BY_PATH.findValues(history.files(), paths, blobs));
        if (!paths.isEmpty() && readIndexedCount() < history.sourceCount()) {
            LoadedFiles.forEachPath(history.files(), blobs, (path, number) -> {
                if (paths.contains(path)) {
                    numbers.put(path, number);
                }
            });
        }
        ListMultimap<DescribedFile, Long> loads = ArrayListMultimap.create();
        files.forEach(file -> loads.putAll(file, numbers.get(file.file().realPath())));
        return loads;
    }

    /** Returns the loads with the {@link DescribedFile.Content#byteHash} and the partition values of each of {@code files}. */
    ListMultimap<DescribedFile, Long> findByBytes(Collection<DescribedFile> files) throws IOException {
        ListMultimap<String, HashedLoad> candidates = BY_BYTES.findValues(
                history.files(),
                files.stream()
                        .map(SimilarFiles::getBytesKey)
                        .filter(Objects::nonNull)
                        .toList(),
                blobs);
        ListMultimap<DescribedFile, Long> loads = ArrayListMultimap.create();
        files.forEach(file -> Stream.ofNullable(getBytesKey(file))
                .flatMap(key -> candidates.get(key).stream())
                .filter(load -> load.matchesFile(file))
                .forEach(load -> loads.put(file, load.number())));
        return loads;
    }

    /** Adds missing items of {@link #BY_PATH} to {@code items}, and returns the number below which it then has all sources. */
    private long backfillPaths(List<BlobTrie.Item> items) throws IOException {
        long start = readIndexedCount();
        AtomicLong end = new AtomicLong(history.sourceCount());
        if (start < history.sourceCount()) {
            ListMultimap<String, Long> numbers = ArrayListMultimap.create();
            LoadedFiles.forEachPath(history.files(), blobs, (path, number) -> {
                if (number >= start + BACKFILL_SOURCE_COUNT) {
                    end.accumulateAndGet(number, Math::min);
                } else if (number >= start) {
                    numbers.put(path, number);
                }
            });
            BY_PATH.findValues(history.files(), numbers.keySet(), blobs).forEach(numbers::remove);
            numbers.forEach((path, number) -> items.add(BY_PATH.createItem(path, number)));
        }
        return end.get();
    }

    private long readIndexedCount() throws IOException {
        return INDEXED_COUNTS
                .findValues(history.files(), List.of(Long.toString(history.sourceCount())), blobs)
                .values()
                .stream()
                .reduce(0L, Math::max);
    }

    /** It has no column names, because columns and directories are renamed. */
    private static @Nullable String getBytesKey(DescribedFile file) {
        return file.content().byteHash() == null
                ? null
                : file.content().byteHash()
                        + file.getPartitionValues().values().stream()
                                .map(String::valueOf)
                                .sorted()
                                .toList();
    }
}

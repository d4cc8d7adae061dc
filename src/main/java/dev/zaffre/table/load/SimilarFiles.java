package dev.zaffre.table.load;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.zaffre.table.metadata.BlobTrie;
import dev.zaffre.table.metadata.LoadHistory;
import dev.zaffre.table.metadata.ManifestCodec.BlobReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The indexes of a load history that find the source numbers of files with another content hash, but possibly the same rows. Files
 * without rows are in neither. Its methods block. Not thread-safe.
 */
final class SimilarFiles {
    /** By {@link ListedFile#realPath}. */
    private static final HistoryIndex<Long> BY_PATH = new HistoryIndex<>("path", Long.class);

    /** By {@link #getTailKey}. */
    private static final HistoryIndex<Long> BY_TAIL = new HistoryIndex<>("tail", Long.class);

    /** Has the key {@link LoadHistory#sourceCount} unless the last load was by a release that does not maintain {@link #BY_PATH}. */
    private static final HistoryIndex<Boolean> COMPLETIONS = new HistoryIndex<>("indexed paths", Boolean.class);

    private final LoadHistory history;
    private final BlobReader blobs;
    private @Nullable ListMultimap<String, Long> unindexedNumbersByPath;

    SimilarFiles(LoadHistory history, BlobReader blobs) {
        this.history = history;
        this.blobs = blobs;
    }

    /** Returns the items that index {@code files}, which get the next source numbers, and all earlier files that lack one. */
    List<BlobTrie.Item> createItems(FileSelection files) throws IOException {
        List<BlobTrie.Item> items = new ArrayList<>();
        readUnindexedPaths().forEach((path, number) -> items.add(BY_PATH.createItem(path, number)));
        long sourceCount = history.sourceCount();
        for (List<DescribedFile> copies : files.copiesByFile()) {
            long number = sourceCount++;
            if (copies.getFirst().content().rowCount() > 0) {
                copies.stream()
                        .map(copy -> copy.file().realPath())
                        .distinct()
                        .forEach(path -> items.add(BY_PATH.createItem(path, number)));
                Stream.ofNullable(getTailKey(copies.getFirst()))
                        .forEach(key -> items.add(BY_TAIL.createItem(key, number)));
            }
        }
        items.add(COMPLETIONS.createItem(Long.toString(sourceCount), true));
        return items;
    }

    /** Returns the loads at the real path of each of {@code files}. */
    ListMultimap<DescribedFile, Long> findByPath(Collection<DescribedFile> files) throws IOException {
        ListMultimap<String, Long> numbers = BY_PATH.findValues(
                history.files(),
                files.stream().map(file -> file.file().realPath()).toList(),
                blobs);
        ListMultimap<DescribedFile, Long> loads = ArrayListMultimap.create();
        for (DescribedFile file : files) {
            loads.putAll(file, numbers.get(file.file().realPath()));
            loads.putAll(file, readUnindexedPaths().get(file.file().realPath()));
        }
        return loads;
    }

    /** Returns the loads with the {@link DescribedFile.Content#tailHash} and the partition values of each of {@code files}. */
    ListMultimap<DescribedFile, Long> findByTail(Collection<DescribedFile> files) throws IOException {
        ListMultimap<String, Long> numbers = BY_TAIL.findValues(
                history.files(),
                files.stream()
                        .map(SimilarFiles::getTailKey)
                        .filter(Objects::nonNull)
                        .toList(),
                blobs);
        ListMultimap<DescribedFile, Long> loads = ArrayListMultimap.create();
        files.forEach(file -> Stream.ofNullable(getTailKey(file)).forEach(key -> loads.putAll(file, numbers.get(key))));
        return loads;
    }

    private ListMultimap<String, Long> readUnindexedPaths() throws IOException {
        if (unindexedNumbersByPath == null) {
            ListMultimap<String, Long> numbers = ArrayListMultimap.create();
            if (COMPLETIONS
                    .findValues(history.files(), List.of(Long.toString(history.sourceCount())), blobs)
                    .isEmpty()) {
                numbers.putAll(LoadedFiles.readAllPaths(history.files(), blobs));
                BY_PATH.findValues(history.files(), numbers.keySet(), blobs).forEach(numbers::remove);
            }
            unindexedNumbersByPath = numbers;
        }
        return unindexedNumbersByPath;
    }

    private static @Nullable String getTailKey(DescribedFile file) {
        return file.content().tailHash() == null ? null : file.content().tailHash() + file.getPartitionValues();
    }
}

package dev.zaffre.table.load;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import dev.zaffre.storage.file.Partitions;
import dev.zaffre.table.load.SourceStates.State;
import dev.zaffre.table.metadata.BlobTrie;
import dev.zaffre.table.metadata.Lineage;
import dev.zaffre.table.metadata.LoadHistory;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestCodec.BlobReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The source files in the load history of one table version. Not thread-safe. */
final class LoadedFiles {
    /** By {@link #getContentKey}. */
    private static final HistoryIndex<LoadedFile> BY_CONTENT = new HistoryIndex<>("content", LoadedFile.class);

    /** By {@link ListedFile#statusHash}. */
    private static final HistoryIndex<UnchangedFile> BY_STATUS = new HistoryIndex<>("status", UnchangedFile.class);

    /**
     * One load of one file.
     *
     * @param linkedPath its {@link ListedFile#path}, unless that equals {@code realPath}
     */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    private record LoadedFile(
            long number, String realPath, @Nullable String linkedPath, Map<String, @Nullable String> partitionValues) {}

    /** Spares an append the read of a loaded file; see {@link DescribedFile#hashRows}. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    private record UnchangedFile(long number, long rowsHash) {}

    /** The content key of a file with one of its paths, or with its partition values. */
    private record MatchKey(String contentKey, @Nullable Object attribute) {}

    private final BlobTrie trie;
    private final SourceStates states;
    private final BlobReader blobs;

    LoadedFiles(Manifest table, BlobReader blobs) {
        this.blobs = blobs;
        trie = table.loadHistory().files();
        states = new SourceStates(table);
    }

    /** Returns {@code history} with {@code files}, which get its next source numbers, and with {@code requests}. */
    static LoadHistory recordLoad(
            LoadHistory history, FileSelection files, List<BlobTrie.Item> requests, BlobReader blobs)
            throws IOException {
        List<BlobTrie.Item> items = new ArrayList<>();
        Set<String> partitionColumns = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        partitionColumns.addAll(history.partitionColumns());
        long sourceCount = history.sourceCount();
        for (List<DescribedFile> copies : files.copiesByFile()) {
            long number = sourceCount++;
            DescribedFile first = copies.getFirst();
            partitionColumns.addAll(Partitions.parseValues(first.file().name()).keySet());
            Map<String, DescribedFile> copiesByRealPath = new HashMap<>();
            copies.forEach(copy -> copiesByRealPath.put(copy.file().realPath(), copy));
            copiesByRealPath.forEach((realPath, copy) -> items.add(BY_CONTENT.createItem(
                    getContentKey(copy),
                    new LoadedFile(
                            number,
                            realPath,
                            copy.file().path().equals(realPath)
                                    ? null
                                    : copy.file().path(),
                            copy.getPartitionValues()))));
            copies.stream()
                    .map(copy -> copy.file().statusHash())
                    .filter(Objects::nonNull)
                    .distinct()
                    .forEach(
                            hash -> items.add(BY_STATUS.createItem(hash, new UnchangedFile(number, first.hashRows()))));
        }
        return new LoadHistory(
                sourceCount,
                history.deletedSources(),
                history.files().addItems(items, blobs),
                history.requests().addItems(requests, blobs),
                List.copyOf(partitionColumns),
                history.upgrade());
    }

    static LoadHistory replaceFiles(LoadHistory history, BlobTrie files) {
        return new LoadHistory(
                history.sourceCount(),
                history.deletedSources(),
                files,
                history.requests(),
                history.partitionColumns(),
                history.upgrade());
    }

    /** Returns the {@link DescribedFile#hashRows} of those {@code files} that are unchanged since a load, and have all their rows. */
    Map<ListedFile, Long> findUnchangedFiles(List<ListedFile> files) throws IOException {
        ListMultimap<String, UnchangedFile> loads = BY_STATUS.findValues(
                trie,
                files.stream()
                        .map(ListedFile::statusHash)
                        .filter(Objects::nonNull)
                        .toList(),
                blobs);
        Map<ListedFile, Long> hashes = new HashMap<>();
        for (ListedFile file : files) {
            Stream.ofNullable(file.statusHash())
                    .flatMap(hash -> loads.get(hash).stream())
                    .filter(load -> states.getState(Lineage.of(load.number())) == State.INTACT)
                    .forEach(load -> hashes.put(file, load.rowsHash()));
        }
        return hashes;
    }

    /** Returns the status of each of {@code files}. */
    List<FileStatus> classifyFiles(List<DescribedFile> files) throws IOException {
        ListMultimap<MatchKey, LoadedFile> loads = findLoads(files);
        return files.stream()
                .map(file -> classifyFile(file, listMatches(file, loads)))
                .toList();
    }

    /** Returns whether each of {@code files} was loaded as one of {@code sources}. */
    boolean areAllAmong(List<DescribedFile> files, Lineage sources) throws IOException {
        ListMultimap<MatchKey, LoadedFile> loads = findLoads(files);
        return files.stream()
                .allMatch(file -> listMatches(file, loads).stream().anyMatch(load -> sources.contains(load.number())));
    }

    private FileStatus classifyFile(DescribedFile file, List<LoadedFile> matches) {
        FileStatus status = new FileStatus.New();
        for (LoadedFile load : matches) {
            State state = file.content().rowCount() == 0 ? State.INTACT : states.getState(Lineage.of(load.number()));
            boolean hasSamePath = load.realPath().equals(file.file().realPath());
            if (state == State.INTACT && hasSamePath) {
                return new FileStatus.Loaded();
            }
            if (state != State.DELETED) {
                status = new FileStatus.Ambiguous(
                        hasSamePath
                                ? "was loaded before, and a delete may have removed some of its rows since"
                                : describeCopy(file.file(), load));
            }
        }
        return status;
    }

    private static String describeCopy(ListedFile file, LoadedFile load) {
        return (file.path().equals(file.realPath()) ? "" : "resolves to " + file.realPath() + ", which ")
                + "is identical to the loaded file " + load.realPath();
    }

    private ListMultimap<MatchKey, LoadedFile> findLoads(List<DescribedFile> files) throws IOException {
        ListMultimap<MatchKey, LoadedFile> loads = ArrayListMultimap.create();
        BY_CONTENT
                .findValues(trie, Lists.transform(files, LoadedFiles::getContentKey), blobs)
                .forEach((key, load) -> Stream.of(load.realPath(), load.linkedPath(), load.partitionValues())
                        .forEach(attribute -> loads.put(new MatchKey(key, attribute), load)));
        return loads;
    }

    /**
     * Returns the loads of the same content with the same partition values. At one of the file's paths, they may have fewer or
     * more values, because those depend on symbolic links and on the table's partition columns at the time.
     */
    private static List<LoadedFile> listMatches(DescribedFile file, ListMultimap<MatchKey, LoadedFile> loads) {
        Map<String, @Nullable String> values = file.getPartitionValues();
        return Stream.of(file.file().realPath(), file.file().path(), values)
                .flatMap(attribute -> loads.get(new MatchKey(getContentKey(file), attribute)).stream())
                .filter(load ->
                        values.entrySet().containsAll(load.partitionValues().entrySet())
                                || load.partitionValues().entrySet().containsAll(values.entrySet()))
                .toList();
    }

    /** All files without rows of one writer are identical, and a copy of one duplicates nothing. */
    private static String getContentKey(DescribedFile file) {
        return file.content().hash()
                + (file.content().rowCount() == 0 ? file.file().realPath() : "");
    }
}

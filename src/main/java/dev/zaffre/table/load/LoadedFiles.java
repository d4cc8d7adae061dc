package dev.zaffre.table.load;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import com.google.common.collect.Multisets;
import com.google.common.collect.SetMultimap;
import dev.zaffre.storage.file.Partitions;
import dev.zaffre.table.load.SourceStates.State;
import dev.zaffre.table.metadata.BlobTrie;
import dev.zaffre.table.metadata.HistoryIndex;
import dev.zaffre.table.metadata.Lineage;
import dev.zaffre.table.metadata.LoadHistory;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestCodec.BlobReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The source files in the load history of one table version. Not thread-safe. */
final class LoadedFiles {
    /** By {@link #getContentKey}. */
    private static final HistoryIndex<LoadedFile> BY_CONTENT = new HistoryIndex<>("content", LoadedFile.class);

    /** By {@link ListedFile#statusHash}. */
    private static final HistoryIndex<UnchangedFile> BY_STATUS = new HistoryIndex<>("status", UnchangedFile.class);

    /** Marks the items that an earlier release stored under the {@link #earlierKeys} beside the current ones, by their key and number. */
    private static final HistoryIndex<Boolean> EARLIER_ITEMS = new HistoryIndex<>("earlier", Boolean.class);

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

    /** The content key of a file with one of its paths, or with the multiset of its partition values. */
    private record MatchKey(String contentKey, @Nullable Object attribute) {}

    /** The loads of the files that {@link #findUnchangedFiles} and {@link #classifyFiles} have recognized. */
    private final Set<Long> listedNumbers = new HashSet<>();

    private final BlobTrie trie;
    private final SimilarFiles similarFiles;
    private final SourceStates states;
    private final Map<ListedFile, String> earlierKeys;
    private final BlobReader blobs;

    /** @param earlierKeys see {@link LoadSource#computeEarlierKeys}; each is both the status hash and the content hash of a load */
    LoadedFiles(Manifest table, Map<ListedFile, String> earlierKeys, BlobReader blobs) {
        this.earlierKeys = earlierKeys;
        this.blobs = blobs;
        trie = table.loadHistory().files();
        similarFiles = new SimilarFiles(table.loadHistory(), blobs);
        states = new SourceStates(table);
    }

    /** Returns {@code history} with {@code files}, which get its next source numbers, and with {@code requests}. */
    static LoadHistory recordLoad(
            LoadHistory history, FileSelection files, List<BlobTrie.Item> requests, BlobReader blobs)
            throws IOException {
        List<BlobTrie.Item> items = new ArrayList<>(new SimilarFiles(history, blobs).createItems(files));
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

    /** Reads the whole of {@code files}, and passes the real path and the source number of each load to {@code consumer}. */
    static void forEachPath(BlobTrie files, BlobReader blobs, ObjLongConsumer<String> consumer) throws IOException {
        BY_CONTENT.forEachValue(
                files,
                value -> value.path(1).isTextual() && value.path(3).isObject(),
                blobs,
                load -> consumer.accept(load.realPath(), load.number()));
    }

    /** Returns the {@link DescribedFile#hashRows} of those {@code files} that are unchanged since a load, and have all their rows. */
    Map<ListedFile, Long> findUnchangedFiles(List<ListedFile> files) throws IOException {
        Function<ListedFile, Stream<String>> streamKeys =
                file -> Stream.of(file.statusHash(), earlierKeys.get(file)).filter(Objects::nonNull);
        ListMultimap<String, UnchangedFile> loads =
                findValues(BY_STATUS, files.stream().flatMap(streamKeys).toList(), UnchangedFile::number);
        Map<ListedFile, Long> hashes = new HashMap<>();
        for (ListedFile file : files) {
            streamKeys
                    .apply(file)
                    .flatMap(hash -> loads.get(hash).stream())
                    .filter(load -> getState(load.number()) == State.INTACT)
                    .forEach(load -> {
                        hashes.put(file, load.rowsHash());
                        listedNumbers.add(load.number());
                    });
        }
        return hashes;
    }

    /**
     * Returns each set of {@link DescribedFile#hashRows} that an append of {@code files} may have recorded: the current ones, those of
     * the release of cluster version 10, and those in the history, which an append takes for the files that it skips.
     */
    List<Map<ListedFile, Long>> listRowHashes(List<DescribedFile> files) throws IOException {
        Map<ListedFile, Long> current = new HashMap<>();
        Map<ListedFile, Long> earlier = new HashMap<>();
        for (DescribedFile file : files) {
            current.put(file.file(), file.hashRows());
            earlier.put(
                    file.file(),
                    file.hashRows(
                            earlierKeys.getOrDefault(file.file(), file.content().hash())));
        }
        Map<ListedFile, Long> stored = new HashMap<>(current);
        stored.putAll(findUnchangedFiles(Lists.transform(files, DescribedFile::file)));
        return List.of(current, earlier, stored);
    }

    /** Returns the status of each of {@code files}, by the loads of the same content. */
    List<FileStatus> classifyFiles(List<DescribedFile> files) throws IOException {
        ListMultimap<MatchKey, LoadedFile> loads = findLoads(files);
        List<FileStatus> statuses = new ArrayList<>();
        for (DescribedFile file : files) {
            List<LoadedFile> matches = listMatches(file, loads);
            // Through a link, an unchanged file may have other partition values.
            Iterables.concat(
                            matches,
                            loads.get(new MatchKey(
                                    getContentKey(file), file.file().realPath())))
                    .forEach(load -> listedNumbers.add(load.number()));
            statuses.add(classifyFile(file, matches));
        }
        return statuses;
    }

    /**
     * Returns the status of those {@code files} that may repeat a load with another content hash. Classify the whole source first.
     *
     * @param files those that are {@link FileStatus.New} or {@link FileStatus.Deleted} by their content
     */
    Map<DescribedFile, FileStatus> classifySimilarFiles(Map<DescribedFile, FileStatus> files) throws IOException {
        List<DescribedFile> filesWithRows = files.keySet().stream()
                .filter(file -> file.content().rowCount() > 0)
                .toList();
        Map<DescribedFile, FileStatus> statuses = new HashMap<>();
        ListMultimap<DescribedFile, Long> copies = similarFiles.findByBytes(filesWithRows);
        copies.forEach((file, number) -> {
            if (getState(number) == State.DELETED) {
                statuses.putIfAbsent(file, new FileStatus.Deleted());
            } else {
                statuses.put(file, new FileStatus.Ambiguous("is identical to a loaded file"));
            }
        });
        similarFiles.findByPath(filesWithRows).forEach((file, number) -> {
            // Several workers may have different files at one path.
            if (!listedNumbers.contains(number) && getState(number) != State.DELETED) {
                String reason = "was changed or uploaded again since it was loaded, and the table has its earlier rows";
                boolean hasKnownContent = copies.containsKey(file) || files.get(file) instanceof FileStatus.Deleted;
                statuses.put(
                        file, hasKnownContent ? new FileStatus.Ambiguous(reason) : new FileStatus.Unverified(reason));
            }
        });
        return statuses;
    }

    /** Returns whether the table may have rows of a file that it has recognized. */
    boolean hasListedRows() {
        return listedNumbers.stream().anyMatch(number -> states.mayHaveRows(Lineage.of(number)));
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
            State state = file.content().rowCount() == 0 ? State.INTACT : getState(load.number());
            boolean hasSamePath = load.realPath().equals(file.file().realPath());
            if (state == State.INTACT && hasSamePath) {
                return new FileStatus.Loaded();
            }
            if (state != State.DELETED) {
                status = new FileStatus.Ambiguous(
                        hasSamePath
                                ? "was loaded before, and a delete may have removed some of its rows since"
                                : describeCopy(file.file(), load));
            } else if (status instanceof FileStatus.New) {
                status = new FileStatus.Deleted();
            }
        }
        return status;
    }

    private State getState(long number) {
        return states.getState(Lineage.of(number));
    }

    private static String describeCopy(ListedFile file, LoadedFile load) {
        return (file.path().equals(file.realPath()) ? "" : "resolves to " + file.realPath() + ", which ")
                + "is identical to the loaded file " + load.realPath();
    }

    private ListMultimap<MatchKey, LoadedFile> findLoads(List<DescribedFile> files) throws IOException {
        ListMultimap<MatchKey, LoadedFile> loads = ArrayListMultimap.create();
        SetMultimap<String, String> currentKeys = HashMultimap.create();
        files.forEach(file -> Stream.of(file.content().hash(), earlierKeys.get(file.file()))
                .filter(Objects::nonNull)
                .forEach(hash -> currentKeys.put(getContentKey(file, hash), getContentKey(file))));
        findValues(BY_CONTENT, currentKeys.keySet(), LoadedFile::number).forEach((storedKey, load) -> {
            for (String key : currentKeys.get(storedKey)) {
                Stream.of(
                                load.realPath(),
                                load.linkedPath(),
                                HashMultiset.create(load.partitionValues().values()))
                        .forEach(attribute -> loads.put(new MatchKey(key, attribute), load));
            }
        });
        return loads;
    }

    private <T> ListMultimap<String, T> findValues(
            HistoryIndex<T> index, Collection<String> keys, ToLongFunction<T> getNumber) throws IOException {
        ListMultimap<String, T> values = index.findValues(trie, keys, blobs);
        if (!earlierKeys.isEmpty()) {
            Function<Map.Entry<String, T>, String> createKey =
                    item -> item.getKey() + '/' + getNumber.applyAsLong(item.getValue());
            Set<String> markedKeys = EARLIER_ITEMS
                    .findValues(trie, values.entries().stream().map(createKey).toList(), blobs)
                    .keySet();
            values.entries().removeIf(item -> markedKeys.contains(createKey.apply(item)));
        }
        return values;
    }

    /**
     * Returns the loads of the same content with the same partition values. At one of the file's paths, they may have fewer or
     * more values, because those depend on symbolic links and on the table's partition columns at the time. A value may
     * have another column name, because columns and directories are renamed.
     */
    private static List<LoadedFile> listMatches(DescribedFile file, ListMultimap<MatchKey, LoadedFile> loads) {
        Map<String, @Nullable String> values = file.getPartitionValues();
        return Stream.of(file.file().realPath(), file.file().path(), HashMultiset.create(values.values()))
                .flatMap(attribute -> loads.get(new MatchKey(getContentKey(file), attribute)).stream())
                .filter(load ->
                        hasAllValues(values, load.partitionValues()) || hasAllValues(load.partitionValues(), values))
                .toList();
    }

    /** Returns whether {@code values} has each of {@code others}: under its name or, if it lacks that, under a name that they lack. */
    static boolean hasAllValues(Map<String, @Nullable String> values, Map<String, @Nullable String> others) {
        MapDifference<String, @Nullable String> difference = Maps.difference(values, others);
        return difference.entriesDiffering().isEmpty()
                && Multisets.containsOccurrences(
                        HashMultiset.create(difference.entriesOnlyOnLeft().values()),
                        HashMultiset.create(difference.entriesOnlyOnRight().values()));
    }

    private static String getContentKey(DescribedFile file) {
        return getContentKey(file, file.content().hash());
    }

    /** All files without rows of one writer are identical, and a copy of one duplicates nothing. */
    private static String getContentKey(DescribedFile file, String contentHash) {
        return contentHash + (file.content().rowCount() == 0 ? file.file().realPath() : "");
    }
}

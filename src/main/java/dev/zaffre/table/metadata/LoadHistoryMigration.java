package dev.zaffre.table.metadata;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.google.common.base.Splitter;
import dev.zaffre.storage.file.Partitions;
import dev.zaffre.table.metadata.BlobTrie.Item;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Builds the load history of a table in stored format 3 or 4. Those formats had no list of source files, so one source number
 * stands for each append, and one for each file name of {@code table add}. Not thread-safe.
 *
 * <p>A data file had a tag for each append with rows in it: {@code REQUEST} in release 72eaf68, and {@code REQUEST:DETAILS:FILE}
 * in 64e145e1. REQUEST is the hash of the request id or, without one, the <em>content id</em>: a hash of the predicate and of the
 * files' names and contents. With a request id, DETAILS starts with the content id. It contains a hash of the source's path.
 */
public final class LoadHistoryMigration {
    /** By content id. */
    public static final HistoryIndex<TaggedAppend> APPENDS = new HistoryIndex<>("format 4 append", TaggedAppend.class);

    /** The source number of the files of {@code table add}, by the last component of their paths. */
    public static final HistoryIndex<Long> FILE_NAMES = new HistoryIndex<>("format 4 file name", Long.class);

    /** Its keys are the row counts of the data files. */
    public static final HistoryIndex<Lineage> ROW_COUNTS = new HistoryIndex<>("format 4 row count", Lineage.class);

    private static final char TAG_SEPARATOR = ':';

    /**
     * One append of stored format 4.
     *
     * @param rowCount its rows in those data files that have no rows of another append
     */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    public record TaggedAppend(long number, long rowCount, String details) {}

    private final Map<String, TaggedAppend> appendsByTag = new LinkedHashMap<>();
    private final Map<String, Long> numbersByFileName = new LinkedHashMap<>();
    private final Map<Long, List<Lineage>> lineagesByRowCount = new LinkedHashMap<>();
    private final Set<String> partitionColumns = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    private long sourceCount;

    /** Returns the lineage of the table's next data file, which has the tags {@code requestIds}. */
    public Lineage addFile(String name, long rowCount, List<String> requestIds) {
        partitionColumns.addAll(Partitions.parseValues(name).keySet());
        Lineage lineage = requestIds.isEmpty()
                ? Lineage.of(numbersByFileName.computeIfAbsent(getFileName(name), _ -> sourceCount++))
                : Lineage.union(requestIds.stream()
                        .map(tag -> addTag(tag, requestIds.size() == 1 ? rowCount : 0))
                        .toList());
        lineagesByRowCount.computeIfAbsent(rowCount, _ -> new ArrayList<>()).add(lineage);
        return lineage;
    }

    /** Returns the history of the added files. Its {@link LoadHistory#getNewBlobs} are all of its blobs. */
    public LoadHistory createHistory(
            List<NamedRequest> namedRequests, List<String> replacedPartitionColumns, long upgradeMillis) {
        partitionColumns.addAll(replacedPartitionColumns);
        List<Item> files = new ArrayList<>();
        numbersByFileName.forEach((name, number) -> files.add(FILE_NAMES.createItem(name, number)));
        lineagesByRowCount.forEach(
                (rowCount, lineages) -> files.add(ROW_COUNTS.createItem(rowCount.toString(), Lineage.union(lineages))));
        Map<String, LoadedRequest> requests = new LinkedHashMap<>();
        appendsByTag.forEach((tag, append) -> {
            // A tag of 72eaf68 does not say whether it is a content id or the hash of a request id, so it counts as
            // both.
            String request = getField(tag, TAG_SEPARATOR, 0);
            String contentId = getField(append.details(), '#', 0);
            files.add(APPENDS.createItem(contentId.isEmpty() ? request : contentId, append));
            if (!contentId.isEmpty() || append.details().isEmpty()) {
                requests.put(
                        request, new LoadedRequest(Lineage.of(append.number()), true, upgradeMillis, contentId, null));
            }
        });
        for (NamedRequest named : namedRequests) {
            requests.compute(
                    named.requestId(),
                    (_, tagged) -> new LoadedRequest(
                            tagged == null ? Lineage.NONE : tagged.sources(),
                            named.hasRows(),
                            named.epochMillis(),
                            named.contentId(),
                            null));
        }
        Lineage appendedSources = Lineage.union(appendsByTag.values().stream()
                .map(append -> Lineage.of(append.number()))
                .toList());
        return new LoadHistory(
                sourceCount,
                Lineage.NONE,
                createTrie(files),
                createTrie(requests.entrySet().stream()
                        .map(request -> LoadedRequest.INDEX.createItem(request.getKey(), request.getValue()))
                        .toList()),
                List.copyOf(partitionColumns),
                sourceCount == 0 ? null : new LoadHistory.Upgrade(upgradeMillis, appendedSources));
    }

    public static String getFileName(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }

    private Lineage addTag(String tag, long rowCount) {
        String details = getField(tag, TAG_SEPARATOR, 1);
        TaggedAppend append = appendsByTag.compute(
                getField(tag, TAG_SEPARATOR, 0) + TAG_SEPARATOR + details,
                (_, known) -> known == null
                        ? new TaggedAppend(sourceCount++, rowCount, details)
                        : new TaggedAppend(known.number(), known.rowCount() + rowCount, details));
        return Lineage.of(append.number());
    }

    private static String getField(String text, char separator, int index) {
        return Splitter.on(separator)
                .splitToStream(text)
                .skip(index)
                .findFirst()
                .orElse("");
    }

    private static BlobTrie createTrie(List<Item> items) {
        try {
            return BlobTrie.EMPTY.addItems(items, blobId -> {
                throw new NoSuchFileException(blobId);
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

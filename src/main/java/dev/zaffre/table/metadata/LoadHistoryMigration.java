package dev.zaffre.table.metadata;

import com.google.common.base.Splitter;
import dev.zaffre.storage.file.Partitions;
import dev.zaffre.table.metadata.BlobTrie.Item;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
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
    private static final char TAG_SEPARATOR = ':';

    private record TaggedAppend(long number, String details) {}

    private final Map<String, TaggedAppend> appendsByTag = new LinkedHashMap<>();
    private final Map<String, Long> numbersByFileName = new LinkedHashMap<>();
    private final Set<String> partitionColumns = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    private long sourceCount;

    /** Returns the lineage of the table's next data file, which has the tags {@code requestIds}. */
    public Lineage addFile(String name, List<String> requestIds) {
        partitionColumns.addAll(Partitions.parseValues(name).keySet());
        return requestIds.isEmpty()
                ? Lineage.of(numbersByFileName.computeIfAbsent(getFileName(name), _ -> sourceCount++))
                : Lineage.union(requestIds.stream().map(this::addTag).toList());
    }

    /** Returns the history of the added files. Its {@link LoadHistory#getNewBlobs} are all of its blobs. */
    public LoadHistory createHistory(
            List<NamedRequest> namedRequests, List<String> replacedPartitionColumns, long upgradeMillis) {
        partitionColumns.addAll(replacedPartitionColumns);
        Map<String, LoadedRequest> requests = new LinkedHashMap<>();
        appendsByTag.forEach((tag, append) -> {
            // A tag of 72eaf68 does not say whether it is a content id or the hash of a request id, so it counts as
            // both.
            String request = getField(tag, TAG_SEPARATOR, 0);
            String contentId = getField(append.details(), '#', 0);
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
                BlobTrie.EMPTY,
                createTrie(requests.entrySet().stream()
                        .map(request -> LoadedRequest.INDEX.createItem(request.getKey(), request.getValue()))
                        .toList()),
                List.copyOf(partitionColumns),
                sourceCount == 0 ? null : new LoadHistory.Upgrade(upgradeMillis, appendedSources));
    }

    private static String getFileName(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }

    private Lineage addTag(String tag) {
        String details = getField(tag, TAG_SEPARATOR, 1);
        TaggedAppend append = appendsByTag.computeIfAbsent(
                getField(tag, TAG_SEPARATOR, 0) + TAG_SEPARATOR + details,
                _ -> new TaggedAppend(sourceCount++, details));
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

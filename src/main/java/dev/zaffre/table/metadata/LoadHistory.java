package dev.zaffre.table.metadata;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a table has loaded. Each loaded source file gets the next <em>source number</em> when its load commits.
 *
 * @param sourceCount the next source number
 * @param deletedSources the sources of which a delete may have removed a row
 * @param files the loaded files since the table was added or replaced
 * @param requests the appends that had a request id
 * @param partitionColumns the columns for which a loaded file had a {@code column=value} directory
 * @param upgrade present if the table was converted from stored format 3 or 4
 */
public record LoadHistory(
        long sourceCount,
        Lineage deletedSources,
        BlobTrie files,
        BlobTrie requests,
        List<String> partitionColumns,
        @Nullable Upgrade upgrade) {
    public static final LoadHistory EMPTY =
            new LoadHistory(0, Lineage.NONE, BlobTrie.EMPTY, BlobTrie.EMPTY, List.of(), null);

    /** Bounds the size of a manifest's header. */
    private static final int MAX_DELETED_GAP_COUNT = 4_096;

    /**
     * The conversion from a stored format that had no list of source files.
     *
     * @param appendedSources the numbers that stand for the appends of that format
     */
    public record Upgrade(long epochMillis, Lineage appendedSources) {}

    public LoadHistory {
        partitionColumns = List.copyOf(partitionColumns);
    }

    /** Returns this history after data files with {@code lineages} have lost rows. */
    public LoadHistory recordDeletion(Collection<Lineage> lineages) {
        Lineage deleted = Lineage.union(
                Stream.concat(Stream.of(deletedSources), lineages.stream()).toList(), MAX_DELETED_GAP_COUNT);
        return new LoadHistory(sourceCount, deleted, files, requests, partitionColumns, upgrade);
    }

    /** Returns this history after all rows of the table were removed. Only the request ids remain. */
    public LoadHistory recordReplacement() {
        return new LoadHistory(sourceCount, Lineage.ofRange(0, sourceCount), BlobTrie.EMPTY, requests, List.of(), null);
    }

    /** Returns this history with {@code newName} among its partition columns if {@code oldName} is one. */
    public LoadHistory recordRenaming(String oldName, String newName) {
        List<String> names = partitionColumns.stream()
                .flatMap(name -> name.equalsIgnoreCase(oldName) ? Stream.of(name, newName) : Stream.of(name))
                .distinct()
                .toList();
        return new LoadHistory(sourceCount, deletedSources, files, requests, names, upgrade);
    }

    public List<String> listBlobIds() {
        return Stream.of(files, requests)
                .flatMap(trie -> trie.blobIdsByPrefix().values().stream())
                .distinct()
                .toList();
    }

    /** Returns, by id, those of {@link #listBlobIds} that the next commit must store. */
    @JsonIgnore
    public Map<String, byte[]> getNewBlobs() {
        Map<String, byte[]> blobs = new HashMap<>(files.newBlobs());
        blobs.putAll(requests.newBlobs());
        return blobs;
    }

    public LoadHistory withoutNewBlobs() {
        return new LoadHistory(
                sourceCount,
                deletedSources,
                files.withoutNewBlobs(),
                requests.withoutNewBlobs(),
                partitionColumns,
                upgrade);
    }
}

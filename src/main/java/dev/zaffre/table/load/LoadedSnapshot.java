package dev.zaffre.table.load;

import com.google.common.base.CharMatcher;
import dev.zaffre.storage.lakehouse.SourceSnapshot;
import dev.zaffre.table.metadata.BlobTrie;
import dev.zaffre.table.metadata.HistoryIndex;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestCodec.BlobReader;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** The number of data files that an Iceberg or Delta table had when it was loaded. It is an item of the load history. */
record LoadedSnapshot(int fileCount) {
    private static final HistoryIndex<LoadedSnapshot> INDEX = new HistoryIndex<>("snapshot", LoadedSnapshot.class);

    /** {@code sourceName} is the table's name in the catalog, or else the text of {@code --data}. */
    static List<BlobTrie.Item> createItems(SourceSnapshot snapshot, String sourceName) {
        LoadedSnapshot loaded = new LoadedSnapshot(snapshot.files().get().size());
        return streamKeys(snapshot, sourceName)
                .map(key -> INDEX.createItem(key, loaded))
                .toList();
    }

    /**
     * Returns whether {@code table} has loaded other files of the source than the {@code knownFileCount} that its history finds in
     * {@code snapshot}. A compaction or a delete gives new files with rows of those.
     */
    static boolean hasOtherFiles(
            Manifest table, SourceSnapshot snapshot, String sourceName, int knownFileCount, BlobReader blobs)
            throws IOException {
        // The release of cluster version 10 recorded only the name, and for a synchronized table only its state.
        List<String> keys = Stream.concat(
                        streamKeys(snapshot, sourceName), snapshot.table().metadataLocations().stream())
                .map(CharMatcher.is('/')::trimTrailingFrom)
                .flatMap(key -> Stream.of(key, key + "/"))
                .toList();
        return SyncState.readState(table, blobs)
                        .filter(sync -> keys.contains(sync.describeSource())
                                || snapshot.isOwnSnapshot().test(sync.snapshotId()))
                        .isPresent()
                || INDEX.findValues(table.loadHistory().files(), keys, blobs).values().stream()
                        .anyMatch(loaded -> loaded.fileCount() > knownFileCount);
    }

    private static Stream<String> streamKeys(SourceSnapshot snapshot, String sourceName) {
        return Stream.concat(Stream.of(sourceName), snapshot.table().listKeys().stream())
                .distinct();
    }
}

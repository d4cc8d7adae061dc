package dev.zaffre.table.catalog;

import com.google.common.collect.Sets;
import dev.zaffre.columnar.Hashing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The content of a catalog of stored format 4, which each log entry repeated. */
public record Format4State(
        List<String> workerIds,
        Set<String> drainedWorkerIds,
        Map<String, List<String>> blobIdsByTable,
        Map<String, Import> imports) {
    /** A table with other blobs than {@code blobIds} was changed by a command. */
    public record Import(String sourceFingerprint, List<String> blobIds) {}

    /** Returns the same content as the entries of the current log. Equal states give equal entries. */
    public Map<String, String> createEntries() {
        Map<String, String> entries = new HashMap<>();
        Sets.union(Set.copyOf(workerIds), drainedWorkerIds)
                .forEach(id -> putEntry(entries, EntryKind.WORKER, id, new WorkerEntry(drainedWorkerIds.contains(id))));
        blobIdsByTable.forEach((name, blobIds) ->
                putEntry(entries, EntryKind.TABLE, name, new TableEntry(Hashing.hashText(name), blobIds)));
        imports.forEach((name, last) -> putEntry(
                entries,
                EntryKind.IMPORT,
                name,
                new ImportEntry(last.sourceFingerprint(), last.blobIds().equals(blobIdsByTable.get(name)))));
        if (!imports.isEmpty()) {
            putEntry(entries, EntryKind.IMPORT, ImportEntry.DATA_DIRECTORY_NAME, ImportEntry.NONE);
        }
        return entries;
    }

    private static <T extends Record> void putEntry(
            Map<String, String> entries, EntryKind<T> kind, String name, T value) {
        entries.put(kind.createKey(name), kind.encodeValue(value));
    }
}

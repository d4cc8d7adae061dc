package dev.zaffre.table.backup;

import dev.zaffre.plan.RelationName;
import dev.zaffre.table.catalog.CatalogState;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.EntryKind;
import dev.zaffre.table.catalog.ImportEntry;
import dev.zaffre.table.metadata.AssignedFile;
import dev.zaffre.table.metadata.ManifestIndex;
import dev.zaffre.table.metadata.PartIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** What of a catalog belongs in a backup. A new kind of entry is included without a change here. */
final class CatalogContent {
    /** These describe one cluster's nodes and data directory, and not what its users have stored. */
    private static final Set<EntryKind<?>> NODE_KINDS =
            Set.of(EntryKind.WORKER, EntryKind.NON_VOTER, EntryKind.CLUSTER, EntryKind.IMPORT);

    private CatalogContent() {}

    /** Returns the entries to back up, in the form of the log. */
    static Map<String, String> encodeEntries(CatalogState state) {
        Map<String, String> valuesByKey = new TreeMap<>();
        EntryKind.ALL.stream()
                .filter(kind -> !NODE_KINDS.contains(kind))
                .forEach(kind -> encodeEntries(state, kind, valuesByKey));
        state.getEntries(EntryKind.TABLE).keySet().stream()
                .filter(name -> !state.isChangedByCommand(name))
                .forEach(name -> valuesByKey.put(
                        EntryKind.IMPORT.createKey(name), EntryKind.IMPORT.encodeValue(ImportEntry.RESTORED)));
        return valuesByKey;
    }

    /** Makes {@code update} write every entry of {@code content}. */
    static void putEntries(CatalogState content, CatalogUpdate update) {
        EntryKind.ALL.forEach(kind -> putEntries(content, kind, update));
    }

    /** Returns the files in table order. */
    static List<AssignedFile> listFiles(ManifestIndex table) {
        List<AssignedFile> files = new ArrayList<>();
        for (PartIndex part : table.getParts()) {
            for (int index = 0; index < part.getFileCount(); index++) {
                files.add(table.getAssignedFile(part, index));
            }
        }
        return files;
    }

    private static <T extends Record> void encodeEntries(
            CatalogState state, EntryKind<T> kind, Map<String, String> valuesByKey) {
        state.getEntries(kind).forEach((name, value) -> {
            if (!isTemporary(kind, name)) {
                String key = kind.createKey(name);
                kind.requireAvailable(key, value);
                valuesByKey.put(key, state.getText(key));
            }
        });
    }

    private static boolean isTemporary(EntryKind<?> kind, String name) {
        if (kind.hasRelationKeys()) {
            return RelationName.isTemporarySchema(RelationName.parseKey(name).schemaName());
        }
        return kind.equals(EntryKind.SCHEMA) && RelationName.isTemporarySchema(name);
    }

    private static <T extends Record> void putEntries(CatalogState content, EntryKind<T> kind, CatalogUpdate update) {
        content.getEntries(kind).forEach((name, value) -> update.copyEntry(kind, name, value));
    }
}

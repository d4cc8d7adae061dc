package dev.zaffre.table.migration;

import dev.zaffre.table.catalog.CatalogChange;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.EntryKind;
import dev.zaffre.table.catalog.StoredEntry;
import dev.zaffre.table.catalog.TableSet;
import java.io.IOException;

/** Moves the bulk entries that cluster version 10 has stored in the log to blobs; see {@link StoredEntry}. */
public final class BulkEntryMigration {
    private static final int ENTRIES_PER_COMMIT = 256;

    private BulkEntryMigration() {}

    public static boolean isDue(TableSet tables) {
        return tables.getUsage().inlineBulkLength() > 0;
    }

    /** Blocks. A commit that conflicts with another change leaves its entries to the next call. */
    public static void moveNextEntries(CatalogChange change) throws IOException {
        CatalogUpdate update = new CatalogUpdate(change.readLatestTables().getState());
        EntryKind.ALL.forEach(kind -> rewriteEntries(update, kind));
        var _ = change.commitUpdate(update);
    }

    private static <T extends Record> void rewriteEntries(CatalogUpdate update, EntryKind<T> kind) {
        update.getBase().getStoredEntries(kind).entrySet().stream()
                .filter(entry -> entry.getValue().isInlineBulk())
                .limit(ENTRIES_PER_COMMIT)
                .forEach(entry -> update.copyEntry(
                        kind,
                        entry.getKey(),
                        kind.valueClass().cast(entry.getValue().value())));
    }
}

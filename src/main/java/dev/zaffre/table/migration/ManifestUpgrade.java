package dev.zaffre.table.migration;

import com.google.common.collect.Lists;
import dev.zaffre.table.catalog.CatalogChange;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.TableVersion;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;

/** Stores the manifests of earlier formats in the current one, so that coordinators no longer convert them at each start. */
public final class ManifestUpgrade {
    private static final int TABLES_PER_COMMIT = 100;

    private ManifestUpgrade() {}

    /** Blocks. A commit that conflicts with another change leaves its tables to the next call. */
    public static void upgradeManifests(TableSet tables, Supplier<CatalogChange> beginChange) throws IOException {
        List<TableVersion> outdated =
                tables.listTables().stream().filter(TableVersion::isOutdated).toList();
        for (List<TableVersion> batch : Lists.partition(outdated, TABLES_PER_COMMIT)) {
            try (CatalogChange change = beginChange.get()) {
                CatalogUpdate update = new CatalogUpdate(tables.getState());
                for (TableVersion table : batch) {
                    update.moveTable(table.getManifest().schema().name(), table.getManifest());
                }
                var _ = change.commitUpdate(update);
            }
        }
    }
}

package dev.zaffre.table.view;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.ViewDefinition;
import dev.zaffre.sql.write.WritePlan;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.TableProperties;
import dev.zaffre.table.metadata.TableSet;
import dev.zaffre.table.transaction.CatalogUpdate;
import dev.zaffre.table.transaction.Definitions;
import dev.zaffre.table.transaction.EntryKind;
import dev.zaffre.table.transaction.Operation;
import dev.zaffre.table.transaction.TableEntry;
import dev.zaffre.table.write.StateWriter;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Runs one CREATE MATERIALIZED VIEW. It commits a view that covers nothing, which the {@link ViewUpdater} completes. */
public final class ViewCreator implements Operation {
    private final WritePlan.ViewCreation creation;
    private final String owner;
    private final StateWriter writer;
    private final StoredView view;
    private final long viewId = ThreadLocalRandom.current().nextLong();
    private @Nullable Manifest states;

    public ViewCreator(WritePlan.ViewCreation creation, String owner, StateWriter writer) {
        this.creation = creation;
        this.owner = owner;
        this.writer = writer;
        view = StoredView.createEmpty(creation.definition(), creation.propertyValues());
    }

    /** Returns the number of the view's stored rows in {@code tables}; 0 if it existed already. */
    public long countRows(TableSet tables) {
        TableEntry entry = tables.getState().findEntry(EntryKind.TABLE, creation.viewName());
        return entry == null || entry.id() != viewId
                ? 0
                : tables.getReadableTable(creation.viewName())
                        .getManifest()
                        .schema()
                        .rowCount();
    }

    @Override
    public void applyTo(TableSet base, CatalogUpdate update) throws IOException {
        String name = creation.viewName();
        if (new Definitions(update).reserveKey(name, creation.ifNotExists())) {
            requireSources(base, creation.definition());
            if (states == null) {
                states = ViewLayout.createTable(name, view, TableProperties.NONE.withOwner(owner), base, writer);
            }
            update.createView(name, viewId, states, view);
        }
    }

    private static void requireSources(TableSet base, ViewDefinition definition) {
        for (String tableName : definition.getColumnsByTable().keySet()) {
            if (base.getState().findEntry(EntryKind.TABLE, tableName) == null
                    || base.getState().isView(tableName)) {
                throw new ZaffreException(
                        ErrorCode.WRITE_CONFLICT,
                        "Table " + tableName + " was dropped while the view was created, which had no effect");
            }
        }
    }
}

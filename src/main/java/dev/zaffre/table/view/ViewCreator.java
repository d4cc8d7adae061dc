package dev.zaffre.table.view;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.ViewDefinition;
import dev.zaffre.sql.write.WritePlan;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.TableSet;
import dev.zaffre.table.transaction.CatalogChange;
import dev.zaffre.table.transaction.CatalogUpdate;
import dev.zaffre.table.transaction.EntryKind;
import dev.zaffre.table.transaction.RevisionCommitter;
import dev.zaffre.table.write.StateWriter;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Runs one CREATE MATERIALIZED VIEW. It commits a view that covers nothing, which the {@link ViewUpdater} completes. */
public final class ViewCreator {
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

    /** Blocks until the view is confirmed, and returns the number of its stored rows. */
    public long createView(CatalogChange change, RevisionCommitter committer) throws IOException {
        committer.commitUpdate(change, creation.definition().getFactTableName(), this::createUpdate);
        return states == null
                ? 0
                : change.readLatestTables()
                        .findTable(creation.viewName())
                        .map(table -> table.getManifest().schema().rowCount())
                        .orElse(0L);
    }

    private CatalogUpdate createUpdate(TableSet base) throws IOException {
        String name = creation.viewName();
        CatalogUpdate update = new CatalogUpdate(base.getState());
        if (base.getState().findTableName(name).isPresent()) {
            if (!creation.ifNotExists()) {
                throw new ZaffreException(ErrorCode.INVALID_SQL, "A table or view named " + name + " already exists");
            }
            // The commit confirms that every coordinator has it.
            update.requireUnchanged(EntryKind.TABLE, name);
            states = null;
            return update;
        }
        requireSources(base, creation.definition());
        if (states == null) {
            states = ViewLayout.createTable(name, view, owner, base, writer);
        }
        update.createView(name, viewId, states, view);
        return update;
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

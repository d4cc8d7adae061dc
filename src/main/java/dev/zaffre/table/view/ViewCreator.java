package dev.zaffre.table.view;

import dev.zaffre.plan.access.Authorizer;
import dev.zaffre.sql.write.WritePlan;
import dev.zaffre.table.catalog.CatalogState;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.Definitions;
import dev.zaffre.table.catalog.EntryKind;
import dev.zaffre.table.catalog.TableEntry;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.coverage.StoredView;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.TableProperties;
import dev.zaffre.table.transaction.Operation;
import dev.zaffre.table.transaction.RelationIdentities;
import dev.zaffre.table.write.StateWriter;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs one CREATE MATERIALIZED VIEW. It commits a view that covers nothing, which the {@link ViewUpdater} completes. */
public final class ViewCreator implements Operation {
    private final WritePlan.ViewCreation creation;
    private final RelationIdentities sources;
    private final String owner;
    private final Function<TableSet, Authorizer> createAuthorizer;
    private final StateWriter writer;
    private final long viewId = ThreadLocalRandom.current().nextLong();
    private @Nullable Manifest states;

    /** {@code creation} was bound in {@code planned}. {@code createAuthorizer} returns the privileges of {@code owner}. */
    public ViewCreator(
            WritePlan.ViewCreation creation,
            CatalogState planned,
            String owner,
            Function<TableSet, Authorizer> createAuthorizer,
            StateWriter writer) {
        sources = RelationIdentities.read(
                planned, creation.definition().getColumnsByTable().keySet());
        this.createAuthorizer = createAuthorizer;
        this.creation = creation;
        this.owner = owner;
        this.writer = writer;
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
    public long estimateHeapBytes() {
        return Operation.estimatePlanBytes(creation.definition());
    }

    @Override
    public void applyTo(TableSet base, CatalogUpdate update) throws IOException {
        String name = creation.viewName();
        if (new Definitions(update).reserveKey(name, creation.ifNotExists())) {
            sources.requireSame(base.getState(), update);
            // The commit reads the latest rows, and its errors can quote them.
            createAuthorizer.apply(base).requireColumns(creation.definition());
            StoredView view = StoredView.createEmpty(creation.definition(), creation.propertyValues());
            if (states == null) {
                states = ViewLayout.createTable(name, view, TableProperties.NONE.withOwner(owner), base, writer);
            }
            update.createView(name, viewId, states, view);
        }
    }
}

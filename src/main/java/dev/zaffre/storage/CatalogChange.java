package dev.zaffre.storage;

import dev.zaffre.storage.manifest.Manifest;
import java.io.IOException;
import java.util.Collection;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One change of the catalog. While it is open, no node deletes a file that was stored for it. It ends with its first
 * successful commit, or is aborted by {@link #close}. Changes run concurrently, on any coordinator. Its methods block.
 */
final class CatalogChange implements AutoCloseable {
    private final CatalogPublisher publisher;

    CatalogChange(CatalogPublisher publisher) {
        this.publisher = publisher;
    }

    /** Returns tables that include every change that was confirmed before this call, and every conflicting one. */
    TableSet readLatestTables() throws IOException {
        return publisher.readLatestTables();
    }

    /**
     * Publishes {@code manifest}, or drops the table if it is null. Every later statement on every coordinator sees the
     * result. Returns false, and changes nothing, if the table is no longer as it was in {@code base}.
     */
    boolean commitTable(TableSet base, String tableName, @Nullable Manifest manifest) throws IOException {
        CatalogUpdate update = new CatalogUpdate(base.getState());
        if (manifest == null) {
            update.dropTable(tableName);
        } else {
            update.putTable(tableName, manifest);
        }
        return publisher.commitUpdate(update);
    }

    /** Like {@link #commitTable}, for {@code manifests} that only assign the same files to other workers. */
    boolean commitPlacement(TableSet base, Collection<Manifest> manifests, Set<String> drainedWorkerIds)
            throws IOException {
        CatalogUpdate update = new CatalogUpdate(base.getState());
        update.setDrainedWorkerIds(drainedWorkerIds);
        for (Manifest manifest : manifests) {
            update.putTable(manifest.schema().name(), manifest);
        }
        return publisher.commitUpdate(update);
    }

    @Override
    public void close() {
        publisher.endChange();
    }
}

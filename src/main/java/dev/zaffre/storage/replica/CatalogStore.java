package dev.zaffre.storage.replica;

import dev.zaffre.storage.manifest.CatalogState;
import dev.zaffre.storage.manifest.Manifest;
import dev.zaffre.storage.manifest.MetadataCodec;
import dev.zaffre.storage.manifest.StorageDirectory;
import dev.zaffre.transport.Connection;
import java.io.IOException;

/** One node's durable copy of the catalog and its manifests. Its generation never decreases. Thread-safe. */
public final class CatalogStore {
    private final StorageDirectory directory;
    private volatile CatalogState state;

    /** A catalog that lacks one of its manifests counts as empty, so that the node pulls it again. */
    public CatalogStore(StorageDirectory directory) {
        this.directory = directory;
        CatalogState stored = directory.readCatalog();
        boolean isComplete = stored.manifestIds().values().stream().allMatch(this::hasManifest);
        state = isComplete ? stored : CatalogState.EMPTY;
    }

    public CatalogState getState() {
        return state;
    }

    public Manifest readManifest(String manifestId) throws IOException {
        byte[] bytes = directory.readManifestBytes(manifestId);
        if (bytes == null) {
            throw new IOException("the manifest " + manifestId + " is missing or damaged");
        }
        return MetadataCodec.decode(bytes, Manifest.class);
    }

    /** Stores a manifest that the next {@link #advanceTo} refers to, and returns its id. */
    public String writeManifest(Manifest manifest) throws IOException {
        return directory.writeManifest(MetadataCodec.encode(manifest));
    }

    /** Stores {@code next}, whose manifests are stored. Returns false if it is not newer. */
    public synchronized boolean advanceTo(CatalogState next) throws IOException {
        if (next.generation() <= state.generation()) {
            return false;
        }
        directory.writeCatalog(next);
        state = next;
        return true;
    }

    /** Copies the catalog of {@code source}, unless this store already has {@code generation}. Blocks. */
    public synchronized void pull(Connection source, long generation) throws IOException {
        if (state.generation() >= generation) {
            return;
        }
        CatalogState remote = MetadataCodec.decode(
                FileTransfer.downloadBytes(source, StorageDirectory.CATALOG_NAME), CatalogState.class);
        for (String manifestId : remote.manifestIds().values()) {
            if (!hasManifest(manifestId)) {
                byte[] bytes = FileTransfer.downloadBytes(source, StorageDirectory.getManifestName(manifestId));
                if (!directory.writeManifest(bytes).equals(manifestId)) {
                    throw new IOException("the manifest " + manifestId + " of " + source + " is damaged");
                }
            }
        }
        advanceTo(remote);
    }

    private boolean hasManifest(String manifestId) {
        return directory.readManifestBytes(manifestId) != null;
    }
}

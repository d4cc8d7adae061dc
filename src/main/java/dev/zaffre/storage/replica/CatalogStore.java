package dev.zaffre.storage.replica;

import dev.zaffre.storage.manifest.CatalogState;
import dev.zaffre.storage.manifest.ContentHash;
import dev.zaffre.storage.manifest.MetadataCodec;
import dev.zaffre.storage.manifest.StorageDirectory;
import dev.zaffre.transport.Connection;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** One node's durable copy of the catalog and of its manifest stripes. Its generation never decreases. Thread-safe. */
public final class CatalogStore {
    /** The nodes that may have each stripe of one catalog. */
    public interface StripeSources {
        List<Connection> listSources(String stripeId);
    }

    private final StorageDirectory directory;
    private final Function<CatalogState, Set<String>> listOwnStripeIds;
    private volatile CatalogState state;
    private volatile long reservedGeneration;

    /** A catalog that lacks one of the node's stripes counts as empty, so that the node pulls it again. */
    public CatalogStore(StorageDirectory directory, Function<CatalogState, Set<String>> listOwnStripeIds) {
        this.directory = directory;
        this.listOwnStripeIds = listOwnStripeIds;
        CatalogState stored = directory.readCatalog();
        boolean isComplete = listOwnStripeIds.apply(stored).stream().allMatch(id -> directory.findBlob(id) != null);
        state = isComplete ? stored : CatalogState.EMPTY;
        reservedGeneration = directory.readReservedGeneration();
    }

    public CatalogState getState() {
        return state;
    }

    /** Stores {@code next}, whose stripes are stored. Returns false if it is not newer. */
    public synchronized boolean advanceTo(CatalogState next) throws IOException {
        if (next.generation() <= state.generation()) {
            return false;
        }
        directory.writeCatalog(next, listOwnStripeIds.apply(next));
        state = next;
        return true;
    }

    /** Copies the catalog of {@code source}, unless this store already has {@code generation}. Blocks. */
    public synchronized void pull(Connection source, long generation, Function<CatalogState, StripeSources> findSources)
            throws IOException {
        if (state.generation() >= generation) {
            return;
        }
        CatalogState remote = MetadataCodec.decode(
                FileTransfer.downloadBytes(source, StorageDirectory.CATALOG_NAME), CatalogState.class);
        state.requireSameCluster("this node", source.getPeer().nodeId(), remote.clusterId(), remote.generation());
        pullStripes(listOwnStripeIds.apply(remote), findSources.apply(remote));
        advanceTo(remote);
    }

    /** Copies the catalog and the stripes from a coordinator, unless this store already has {@code generation}. */
    void pull(Connection coordinator, long generation) throws IOException {
        pull(coordinator, generation, _ -> _ -> List.of(coordinator));
    }

    /** Returns the highest generation that the writer has prepared on this node. */
    long getReservedGeneration() {
        return reservedGeneration;
    }

    /** Pulls the previous catalog first, because storing that one later would delete the new stripes. Blocks. */
    synchronized void prepareCatalog(Connection writer, StorageMessages.Preparation preparation) throws IOException {
        pull(writer, preparation.previousGeneration());
        pullStripes(preparation.stripeIds(), _ -> List.of(writer));
        if (preparation.generation() > reservedGeneration) {
            directory.writeReservedGeneration(preparation.generation());
            reservedGeneration = preparation.generation();
        }
    }

    /** Fails before it reads anything if a stripe has no source, because each report repeats the attempt until then. */
    private void pullStripes(Collection<String> stripeIds, StripeSources sources) throws IOException {
        for (String stripeId : stripeIds) {
            if (sources.listSources(stripeId).isEmpty()
                    && !Files.exists(directory.resolve(StorageDirectory.getBlobName(stripeId)))) {
                throw new IOException("no connected worker has the manifest stripe " + stripeId);
            }
        }
        for (String stripeId : stripeIds) {
            if (directory.findBlob(stripeId) == null) {
                directory.writeBlob(downloadStripe(stripeId, sources.listSources(stripeId)));
            }
        }
    }

    private static byte[] downloadStripe(String stripeId, List<Connection> sources) throws IOException {
        List<String> failures = new ArrayList<>();
        for (Connection source : sources) {
            try {
                byte[] bytes = FileTransfer.downloadBytes(source, StorageDirectory.getBlobName(stripeId));
                if (ContentHash.compute(bytes).equals(stripeId)) {
                    return bytes;
                }
                failures.add(source + ": the copy is damaged");
            } catch (IOException e) {
                failures.add(source + ": " + e.getMessage());
            }
        }
        throw new IOException("no source of the manifest stripe " + stripeId + " worked " + failures);
    }
}

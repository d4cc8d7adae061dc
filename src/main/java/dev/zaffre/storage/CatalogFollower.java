package dev.zaffre.storage;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.MoreExecutors;
import dev.zaffre.catalog.CatalogClient;
import dev.zaffre.catalog.CatalogService;
import dev.zaffre.catalog.CatalogVersion;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.manifest.CatalogRoot;
import dev.zaffre.storage.manifest.CatalogState;
import dev.zaffre.storage.manifest.GarbageCollector.Horizon;
import dev.zaffre.storage.replica.BlobStore;
import dev.zaffre.storage.replica.Holdings;
import dev.zaffre.transport.Connection;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads each committed version of the catalog on a coordinator, and each proposed one in advance. Thread-safe. */
final class CatalogFollower implements CatalogClient.VersionListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(CatalogFollower.class);

    /** A version whose tables are current. */
    record LoadedVersion(long historyId, long generation, CatalogRoot root) {
        Horizon getHorizon() {
            return new Horizon(
                    historyId,
                    generation,
                    root.openChanges().stream()
                            .mapToLong(CatalogRoot.OpenChange::generation)
                            .min()
                            .orElse(Long.MAX_VALUE));
        }
    }

    private record Proposal(TableSet base, TableSet tables) {}

    private final CatalogService catalog;
    private final BlobStore blobs;
    private final TablePins pins;
    private final Holdings holdings;
    private final Executor loader;
    private volatile VersionPreparer preparer = _ -> CompletableFuture.completedFuture(null);
    private volatile @Nullable LoadedVersion loaded;
    private final AtomicReference<@Nullable Proposal> lastProposal = new AtomicReference<>();
    private volatile @Nullable String loadFailure;

    CatalogFollower(CatalogService catalog, BlobStore blobs, TablePins pins, Holdings holdings, Executor executor) {
        this.catalog = catalog;
        this.blobs = blobs;
        this.pins = pins;
        this.holdings = holdings;
        loader = MoreExecutors.newSequentialExecutor(executor);
    }

    /** The current tables are at least as new as the result. */
    @Nullable
    LoadedVersion findLoadedVersion() {
        return loaded;
    }

    Optional<String> findLoadFailure() {
        return Optional.ofNullable(loadFailure);
    }

    void setPreparer(VersionPreparer versionPreparer) {
        preparer = versionPreparer;
    }

    @Override
    public CompletableFuture<?> applyVersion(long historyId, CatalogVersion version) {
        return hasLoaded(historyId, version)
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.runAsync(() -> loadVersion(historyId, version), loader);
    }

    /** Loads the tables that {@code writer} is about to commit, and blocks until the {@link VersionPreparer} has ended. */
    void prepareTables(CatalogState state, Connection writer) throws IOException {
        TableSet current = pins.getCurrent();
        blobs.pullBlobs(Sets.difference(state.listBlobIds(), current.getState().listBlobIds()), writer);
        TableSet proposed = current.advanceTo(state, blobs::readBlob);
        lastProposal.set(new Proposal(current, proposed));
        try (TableSnapshot snapshot = new TableSnapshot(pins, proposed)) {
            preparer.prepareVersions(snapshot).handle((_, _) -> true).join();
        }
    }

    private void loadVersion(long historyId, CatalogVersion version) {
        if (hasLoaded(historyId, version)) {
            return;
        }
        try {
            CatalogRoot root = CatalogRoot.decode(version);
            activateTables(root.state());
            loaded = new LoadedVersion(historyId, version.generation(), root);
            loadFailure = null;
        } catch (IOException | RuntimeException e) {
            if (loadFailure == null) {
                LOGGER.warn("Cannot load the tables yet: {}", e.toString());
            }
            loadFailure = "it cannot load the tables: " + e.getMessage();
            throw new ZaffreException(ErrorCode.DATA_UNAVAILABLE, "Cannot load the tables: " + e.getMessage(), e);
        }
    }

    private void activateTables(CatalogState state) throws IOException {
        TableSet current = pins.getCurrent();
        if (!state.equals(current.getState())) {
            blobs.fetchBlobs(state.listBlobIds(), this::listBlobSources);
            Proposal proposal = lastProposal.getAndSet(null);
            pins.setCurrent(
                    proposal != null
                                    && proposal.base().equals(current)
                                    && proposal.tables().getState().equals(state)
                            ? proposal.tables()
                            : current.advanceTo(state, blobs::readBlob));
        }
    }

    private boolean hasLoaded(long historyId, CatalogVersion version) {
        LoadedVersion current = loaded;
        return current != null && current.historyId() == historyId && current.generation() >= version.generation();
    }

    /** Former voters keep their blobs, and may be the only workers with them just after a change of the voters. */
    private List<Connection> listBlobSources() {
        Set<String> nodeIds = new HashSet<>(catalog.getNode().listParticipantIds());
        holdings.listWorkers().stream()
                .filter(worker -> !worker.report().blobIds().isEmpty())
                .forEach(worker -> nodeIds.add(worker.id()));
        return catalog.listConnections(nodeIds);
    }
}

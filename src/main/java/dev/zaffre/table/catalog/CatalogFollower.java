package dev.zaffre.table.catalog;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.MoreExecutors;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.consensus.CatalogClient;
import dev.zaffre.consensus.CatalogCommand;
import dev.zaffre.consensus.CatalogService;
import dev.zaffre.consensus.CatalogVersion;
import dev.zaffre.storage.file.BlockingHandlers;
import dev.zaffre.storage.file.StallGuard;
import dev.zaffre.table.replica.BlobStore;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads each committed version of the catalog on a coordinator, and each proposed one in advance. Thread-safe. */
public final class CatalogFollower implements CatalogClient.VersionListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(CatalogFollower.class);

    /** For this long, a missing manifest fails the whole version, so that clients turn to another coordinator. */
    private static final Duration MISSING_BLOB_TIMEOUT = Duration.ofSeconds(8);

    /** A version whose tables are current. */
    public record LoadedVersion(long historyId, CatalogVersion version) {}

    /** What a coordinator is about to commit. */
    record Proposal(Map<String, String> valuesByKey, Set<String> newBlobIds) {}

    private record LoadedProposal(TableSet base, TableSet tables) {}

    private final CatalogService catalog;
    private final BlobStore blobs;
    private final TablePins pins;
    private final ReplicaLocations replicaLocations;
    private final Executor loader;
    private final StallGuard stallGuard;
    private final Transport transport;
    private volatile VersionPreparer preparer = _ -> CompletableFuture.completedFuture(null);
    private volatile @Nullable LoadedVersion loaded;
    private final AtomicReference<@Nullable LoadedProposal> lastProposal = new AtomicReference<>();
    private volatile @Nullable String loadFailure;
    private final AtomicReference<CompletableFuture<Boolean>> nextVersion =
            new AtomicReference<>(new CompletableFuture<>());

    /** Runs while a manifest blob is missing. Only the loader uses it. */
    private final Stopwatch missingBlobTime = Stopwatch.createUnstarted();

    /** Only the catalog's thread uses these two. */
    private CompletableFuture<?> lastDiscard = CompletableFuture.completedFuture(null);

    private CompletableFuture<?> lastRetry = CompletableFuture.completedFuture(null);

    public CatalogFollower(
            CatalogService catalog,
            BlobStore blobs,
            TablePins pins,
            ReplicaLocations replicaLocations,
            BlockingHandlers handlers) {
        this.catalog = catalog;
        this.blobs = blobs;
        this.pins = pins;
        this.replicaLocations = replicaLocations;
        loader = MoreExecutors.newSequentialExecutor(handlers.executor());
        stallGuard = handlers.stallGuard();
        transport = handlers.transport();
    }

    /** The current tables are at least as new as the result. */
    public @Nullable LoadedVersion findLoadedVersion() {
        return loaded;
    }

    CompletableFuture<Boolean> whenNextVersionLoaded() {
        return nextVersion.get();
    }

    public Optional<String> findLoadFailure() {
        return Optional.ofNullable(loadFailure);
    }

    public void setPreparer(VersionPreparer versionPreparer) {
        preparer = versionPreparer;
    }

    @Override
    public CompletableFuture<?> applyVersion(long historyId, CatalogVersion version) {
        if (!lastDiscard.isDone() || !hasLoaded(historyId, version)) {
            return stallGuard.submitTask(
                    () -> {
                        loadVersion(historyId, version);
                        return version;
                    },
                    loader);
        }
        if (lastRetry.isDone() && !isComplete(pins.getCurrent())) {
            lastRetry = CompletableFuture.runAsync(this::retryMissingBlobs, loader);
        }
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public void discardVersions() {
        lastDiscard = CompletableFuture.runAsync(() -> loaded = null, loader);
    }

    /** Returns the tables of {@code state}. Throws unless every one that it changes can be loaded. This node has their blobs. */
    TableSet verifyTables(TableSet current, CatalogState state) throws IOException {
        TableSet proposed = loadProposal(current, state);
        CatalogState base = current.getState();
        for (String name : proposed.getUnloadedNames()) {
            // A drain cannot move files that it does not know.
            if (!Objects.equals(listRootBlobIds(state, name), listRootBlobIds(base, name))
                    || !base.drainedWorkerIds().containsAll(state.drainedWorkerIds())) {
                throw new ZaffreException(
                        ErrorCode.DATA_CORRUPT,
                        "Nothing was changed. "
                                + proposed.findTable(name)
                                        .orElseThrow()
                                        .getManifest()
                                        .schema()
                                        .failure());
            }
        }
        return proposed;
    }

    /** Loads the tables that {@code writer} is about to commit, and blocks until the {@link VersionPreparer} has ended. */
    void prepareTables(Proposal proposal, Connection writer) throws IOException {
        blobs.pullBlobs(proposal.newBlobIds(), writer);
        TableSet current = pins.getCurrent();
        CatalogState state = current.getState().applyValues(proposal.valuesByKey(), this::fetchBlob);
        try (TableSnapshot snapshot = new TableSnapshot(pins, loadProposal(current, state))) {
            preparer.prepareVersions(snapshot).handle((_, _) -> true).join();
        }
    }

    /** Blocks until this node again has the blobs of the loaded tables, if some were deleted or damaged. */
    public void restoreBlobs() throws IOException {
        blobs.fetchBlobs(pins.getBlobIds(), this::listBlobSources);
    }

    private static boolean isComplete(TableSet tables) {
        return tables.getUnloadedNames().isEmpty()
                && tables.getState().getUnavailableKeys().isEmpty();
    }

    private TableSet loadProposal(TableSet current, CatalogState state) throws IOException {
        TableSet proposed =
                advanceTables(current, state, !current.getUnloadedNames().isEmpty());
        lastProposal.set(new LoadedProposal(current, proposed));
        return proposed;
    }

    private TableSet advanceTables(TableSet current, CatalogState state, boolean toleratesMissingBlobs)
            throws IOException {
        LoadedProposal proposal = lastProposal.getAndSet(null);
        return proposal != null
                        && proposal.base().equals(current)
                        && proposal.tables().getState().hasSameOrigin(state)
                        && proposal.tables().getUnloadedNames().isEmpty()
                ? proposal.tables()
                : current.advanceTo(state, this::fetchBlob, toleratesMissingBlobs);
    }

    private void retryMissingBlobs() {
        try {
            activateTables(applyValues(Map.of()));
        } catch (IOException e) {
            LOGGER.debug("A manifest is still missing", e);
        }
    }

    private void loadVersion(long historyId, CatalogVersion version) {
        if (hasLoaded(historyId, version)) {
            return;
        }
        try {
            CatalogState state = decodeState(historyId, version);
            ClusterUpgrade.applyVersion(state, transport);
            activateTables(state);
            loaded = new LoadedVersion(historyId, version);
            nextVersion.getAndSet(new CompletableFuture<>()).complete(true);
            loadFailure = null;
        } catch (IOException | RuntimeException e) {
            if (loadFailure == null) {
                LOGGER.warn("Cannot load the tables yet: {}", e.toString());
            }
            loadFailure = "it cannot load the tables: " + e.getMessage();
            throw new ZaffreException(ErrorCode.DATA_UNAVAILABLE, "Cannot load the tables: " + e.getMessage(), e);
        }
    }

    /** Decodes only the entries that differ from those of the current tables. */
    private CatalogState decodeState(long historyId, CatalogVersion version) {
        CatalogState current = pins.getCurrent().getState();
        LoadedVersion previous = loaded;
        Set<String> keys = previous != null && previous.historyId() == historyId
                ? version.listChangedKeys(previous.version())
                : Sets.union(version.entries().keySet(), current.listKeys());
        return applyValues(Maps.asMap(keys, key -> version.entries().getOrDefault(key, CatalogCommand.REMOVED)));
    }

    /** Returns the current state after {@code changedValues}, and with those of its unavailable entries that can be read now. */
    private CatalogState applyValues(Map<String, String> changedValues) {
        CatalogState current = pins.getCurrent().getState();
        Map<String, String> valuesByKey = new HashMap<>(Maps.asMap(current.getUnavailableKeys(), current::getText));
        valuesByKey.putAll(changedValues);
        Set<String> blobIds = valuesByKey.values().stream()
                .flatMap(text -> Stream.ofNullable(StoredEntry.parseBlobId(text)))
                .collect(Collectors.toSet());
        try {
            blobs.fetchBlobs(blobIds, this::listBlobSources);
            return current.applyValues(valuesByKey, this::fetchBlob);
        } catch (IOException _) {
            // A search for each missing blob would wait for every silent node again.
            return current.applyValues(valuesByKey, blobs::readBlob);
        }
    }

    private static Set<String> listChangedBlobIds(TableSet current, CatalogState next) {
        return next.listChangedNames(EntryKind.TABLE, current.getState()).stream()
                .flatMap(name -> listRootBlobIds(next, name).stream())
                .collect(Collectors.toSet());
    }

    private static List<String> listRootBlobIds(CatalogState state, String tableName) {
        TableEntry entry = state.findEntry(EntryKind.TABLE, tableName);
        return entry == null
                ? List.of()
                : Stream.concat(entry.blobIds().stream(), Stream.ofNullable(entry.viewBlobId()))
                        .toList();
    }

    /** Reads a blob, which it first copies from another node if this one lacks it or has a damaged copy. */
    public byte[] fetchBlob(String blobId) throws IOException {
        try {
            return blobs.readBlob(blobId);
        } catch (IOException _) {
            blobs.fetchBlobs(Set.of(blobId), this::listBlobSources);
            return blobs.readBlob(blobId);
        }
    }

    private void activateTables(CatalogState state) throws IOException {
        TableSet current = pins.getCurrent();
        if (state.equals(current.getState()) && !missingBlobTime.isRunning()) {
            return;
        }
        try {
            if (!state.getUnavailableKeys().isEmpty()) {
                throw new IOException(
                        "no responsive node has the blobs of " + Iterables.limit(state.getUnavailableKeys(), 10));
            }
            blobs.fetchBlobs(listChangedBlobIds(current, state), this::listBlobSources);
            pins.setCurrent(advanceTables(current, state, false));
            missingBlobTime.reset();
        } catch (IOException e) {
            if (!missingBlobTime.isRunning()) {
                missingBlobTime.start();
            }
            if (missingBlobTime.elapsed().compareTo(MISSING_BLOB_TIMEOUT) < 0) {
                throw e;
            }
            pins.setCurrent(advanceTables(current, state, true));
        }
    }

    private boolean hasLoaded(long historyId, CatalogVersion version) {
        LoadedVersion current = loaded;
        return current != null
                && current.historyId() == historyId
                && current.version().generation() >= version.generation();
    }

    /** Former voters keep their blobs, and may be the only workers with them just after a change of the voters. */
    private List<Connection> listBlobSources() {
        Set<String> nodeIds = new HashSet<>(catalog.getNode().listParticipantIds());
        nodeIds.addAll(replicaLocations.listBlobHolderIds());
        return catalog.listConnections(nodeIds);
    }
}

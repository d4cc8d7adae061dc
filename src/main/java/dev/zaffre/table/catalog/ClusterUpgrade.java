package dev.zaffre.table.catalog;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.zaffre.common.ClusterVersions;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.LinkProbe;
import dev.zaffre.transport.RequestType;
import dev.zaffre.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/** The version of the cluster in its catalog, and {@code cluster finalize}, which raises it. See {@link ClusterVersions}. */
public final class ClusterUpgrade {
    public static final RequestType<Request, Result> FINALIZE_CLUSTER =
            new RequestType<>("storage.finalize_cluster", Request.class, Result.class);

    static final String ENTRY_NAME = "version";
    private static final int MAX_LISTED_NODE_COUNT = 20;

    /** A node that has lost power leaves its connections open. After this much silence, it counts as absent. */
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(10);

    /** The only entry of {@link EntryKind#CLUSTER}. Every release must read it, so it may not change. */
    public record VersionEntry(int version) {}

    /** With {@code isDryRun}, the coordinator only checks that it could finalize. */
    public record Request(int version, boolean isDryRun) {}

    /** {@code absentWorkerIds}, which include coordinators, were not connected, so their releases are unknown. */
    public record Result(int previousVersion, List<String> absentWorkerIds) {}

    private ClusterUpgrade() {}

    /** Returns the version whose formats the cluster may store. */
    public static int readVersion(CatalogState state) {
        VersionEntry entry = state.findEntry(EntryKind.CLUSTER, ENTRY_NAME);
        return entry == null ? ClusterVersions.FIRST : entry.version();
    }

    /** Returns the log's values that give a new cluster the newest version. They go with the first workers that it records. */
    public static Map<String, String> createInitialValues(CatalogState state) {
        return isNewCluster(state)
                ? Map.of(
                        EntryKind.CLUSTER.createKey(ENTRY_NAME),
                        EntryKind.CLUSTER.encodeValue(new VersionEntry(ClusterVersions.SUPPORTED.newest())))
                : Map.of();
    }

    /** Makes a coordinator's {@code transport} follow the version of {@code state}. Throws if this release does not support it. */
    public static void applyVersion(CatalogState state, Transport transport) {
        if (isNewCluster(state)) {
            return;
        }
        int version = Math.max(readVersion(state), ClusterVersions.SUPPORTED.oldest());
        if (!ClusterVersions.SUPPORTED.contains(version)) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION,
                    ClusterVersions.SUPPORTED.describeMismatch(
                            transport.getSelf().nodeId(), version));
        }
        transport.setClusterVersion(version);
    }

    /** Returns whether {@code state} is older than every release that may run beside this one. */
    public static boolean isOutdated(CatalogState state) {
        return readVersion(state) < ClusterVersions.SECOND && !isNewCluster(state);
    }

    /** Converts an {@linkplain #isOutdated outdated} catalog to the previous release's version. It concerns no running node. */
    public static void convertOutdatedCatalog(CatalogChange change) throws IOException {
        for (TableSet tables = change.readLatestTables();
                isOutdated(tables.getState());
                tables = change.readLatestTables()) {
            CatalogUpdate update = new CatalogUpdate(tables.getState());
            update.putEntry(EntryKind.CLUSTER, ENTRY_NAME, new VersionEntry(ClusterVersions.SECOND));
            ViewMigration.bindColumns(tables, update);
            AddedColumns.declareTypes(tables, update);
            if (change.commitUpdate(update)) {
                return;
            }
        }
    }

    /**
     * Raises the version, unless a connected node runs an earlier release. An absent one is refused when it returns.
     *
     * @param participantIds the other voters and lease holders of the catalog
     */
    public static Result finalizeCluster(
            Request request, Transport transport, Set<String> participantIds, Supplier<CatalogChange> beginChange)
            throws IOException {
        LinkProbe.closeSilentConnections(
                transport.listConnections().stream()
                        .filter(connection -> connection.getProtocolVersion()
                                < Math.min(request.version(), ClusterVersions.SUPPORTED.newest()))
                        .toList(),
                SILENCE_TIMEOUT);
        // All attempts share the change, whose reservations end the conflicts.
        try (CatalogChange change = beginChange.get()) {
            while (true) {
                CatalogState state = change.readLatestTables().getState();
                Result result = new Result(
                        readVersion(state),
                        checkNodes(request.version(), transport, Iterables.concat(state.workerIds(), participantIds)));
                if (result.previousVersion() >= request.version()) {
                    return result;
                }
                CatalogUpdate update = new CatalogUpdate(state);
                update.putEntry(EntryKind.CLUSTER, ENTRY_NAME, new VersionEntry(request.version()));
                if (request.isDryRun() || change.commitUpdate(update)) {
                    return result;
                }
            }
        }
    }

    private static boolean isNewCluster(CatalogState state) {
        return state.getEntries(EntryKind.WORKER).isEmpty()
                && state.getEntries(EntryKind.TABLE).isEmpty();
    }

    /** Returns the absent ones of {@code nodeIds}. */
    private static List<String> checkNodes(int version, Transport transport, Iterable<String> nodeIds) {
        if (version > ClusterVersions.SUPPORTED.newest()) {
            throw createRefusal(version, Set.of(transport.getSelf().nodeId()));
        }
        Set<String> absentIds = Sets.newTreeSet(nodeIds);
        Set<String> earlierIds = new TreeSet<>();
        for (Connection connection : transport.listConnections()) {
            absentIds.remove(connection.getPeer().nodeId());
            if (connection.getProtocolVersion() < version) {
                earlierIds.add(connection.getPeer().nodeId());
            }
        }
        if (!earlierIds.isEmpty()) {
            throw createRefusal(version, earlierIds);
        }
        return List.copyOf(absentIds);
    }

    private static ZaffreException createRefusal(int version, Set<String> nodeIds) {
        return new ZaffreException(
                ErrorCode.INVALID_REQUEST,
                "Nothing was finalized: the releases of %s%s do not support cluster version %d. Upgrade them first"
                        .formatted(
                                nodeIds.stream().limit(MAX_LISTED_NODE_COUNT).toList(),
                                nodeIds.size() > MAX_LISTED_NODE_COUNT
                                        ? " and " + (nodeIds.size() - MAX_LISTED_NODE_COUNT) + " more"
                                        : "",
                                version));
    }
}

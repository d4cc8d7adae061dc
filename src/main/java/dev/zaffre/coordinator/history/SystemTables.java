package dev.zaffre.coordinator.history;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.coordinator.access.Authenticator;
import dev.zaffre.coordinator.access.User;
import dev.zaffre.coordinator.cluster.Membership;
import dev.zaffre.coordinator.cluster.WorkerSession;
import dev.zaffre.coordinator.cluster.WorkerSummary;
import dev.zaffre.coordinator.query.QueryRecord;
import dev.zaffre.lookup.LookupCatalog;
import dev.zaffre.plan.RelationName;
import dev.zaffre.plan.access.Authorizer;
import dev.zaffre.plan.access.Securable;
import dev.zaffre.table.CoordinatorStorage;
import dev.zaffre.table.catalog.EntryKind;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.command.TableChanges;
import dev.zaffre.table.load.TableAdministration.TableSummary;
import dev.zaffre.transport.Transport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The rows of the schema {@code system} and of {@code pg_stat_activity}, whose columns are the components of the records. Thread-safe. */
public final class SystemTables {
    private static final String ABSENT = "ABSENT";

    public record NodeRow(
            String nodeId,
            String role,
            @Nullable String address,
            String state,
            @Nullable String rack) {}

    /** {@code liveReplicaCount} is the fewest live copies of any file. */
    public record TableRow(
            String schemaName,
            String tableName,
            String kind,
            @Nullable String owner,
            @Nullable Long rowCount,
            @Nullable Integer fileCount,
            @Nullable Long byteCount,
            @Nullable Integer replicaCount,
            @Nullable Integer liveReplicaCount) {}

    /** A PostgreSQL session, or without a {@code pid} a running query of another protocol. */
    public record ActivityRow(
            @Nullable Integer pid,
            String usename,
            String applicationName,
            @Nullable Long backendStart,
            @Nullable Long queryStart,
            String state,
            String query) {}

    private final String coordinatorId;
    private final Transport transport;
    private final HistoryStore history;
    private final PeerHistories peers;
    private final Membership membership;
    private final CoordinatorStorage storage;
    private final LookupCatalog lookups;
    private final Authenticator authenticator;
    private final Map<Integer, ActivityRow> sessionsByPid = new ConcurrentHashMap<>();

    /** Registers handlers, so {@code transport} is not started yet. */
    public SystemTables(
            NodeOptions options,
            Transport transport,
            HistoryStore history,
            Membership membership,
            CoordinatorStorage storage,
            LookupCatalog lookups,
            Authenticator authenticator) {
        coordinatorId = options.nodeId();
        this.transport = transport;
        this.history = history;
        this.membership = membership;
        this.storage = storage;
        this.lookups = lookups;
        this.authenticator = authenticator;
        peers = new PeerHistories(transport, options.coordinators(), history);
    }

    /** Returns the rows of {@code relationName} that {@code user} may see. It may wait for the other coordinators. */
    public List<? extends Record> listRows(User user, String relationName) {
        return switch (relationName) {
            case "queries" -> concatenate(history.listQueries(user), peers.fetchQueries(user));
            case "table_changes" -> concatenate(history.listChanges(user), peers.fetchChanges(user));
            case "nodes" -> listNodes();
            case "tables" -> listTables(user);
            case "pg_stat_activity" -> listActivity(user);
            default -> throw new IllegalArgumentException("The system relation " + relationName + " is unknown");
        };
    }

    /** As {@link #listRows}, without the other coordinators' queries. */
    public List<? extends Record> listLocalRows(User user, String relationName) {
        return relationName.equals("queries") ? history.listQueries(user) : listRows(user, relationName);
    }

    /** Returns the running {@code table} commands, which only an administrator sees. */
    public List<TableChanges.RunningCommand> listLoads(User user) {
        return user.isAdministrator() ? storage.listRunningCommands() : List.of();
    }

    /** Lists a session until the result is run. */
    public Runnable registerSession(int pid, User user, String applicationName) {
        sessionsByPid.put(
                pid,
                new ActivityRow(
                        pid, user.name(), applicationName, System.currentTimeMillis() * 1000, null, "idle", ""));
        return () -> sessionsByPid.remove(pid);
    }

    /** Returns the workers that the catalog knows, and that are neither drained nor connected. */
    public List<String> listAbsentWorkerIds() {
        Set<String> presentIds =
                membership.listWorkers().stream().map(WorkerSession::getId).collect(Collectors.toSet());
        try (TableSnapshot tables = storage.pinTablesWithoutLease()) {
            return tables.getTables().getState().workerIds().stream()
                    .filter(id -> !presentIds.contains(id))
                    .toList();
        }
    }

    /** Returns what an operator should act on. It names only the tables that {@code user} may see. */
    public List<String> listWarnings(User user) {
        List<String> warnings = new ArrayList<>();
        for (NodeRow node : listNodes()) {
            if (node.state().equals(ABSENT)) {
                warnings.add("The " + node.role() + " " + node.nodeId() + " is absent.");
            }
        }
        for (TableRow table : listTables(user)) {
            if (Integer.valueOf(0).equals(table.liveReplicaCount())
                    && !Integer.valueOf(0).equals(table.fileCount())) {
                warnings.add("Some data of " + table.schemaName() + "." + table.tableName()
                        + " is unavailable: no running worker has a copy.");
            }
        }
        lookups.listFailures().forEach(failure -> warnings.add("The lookup store does not answer: " + failure));
        return warnings;
    }

    private List<TableRow> listTables(User user) {
        Map<String, TableSummary> summariesByName = Maps.uniqueIndex(storage.summarizeTables(), TableSummary::name);
        try (TableSnapshot snapshot = storage.pinTablesWithoutLease()) {
            TableSet tables = snapshot.getTables();
            Authorizer authorizer = authenticator.createAuthorizer(user, tables);
            List<TableRow> rows = new ArrayList<>();
            for (String key : concatenate(
                    summariesByName.keySet(),
                    tables.getState().getEntries(EntryKind.VIEW).keySet())) {
                RelationName name = RelationName.parseKey(key);
                TableSummary stored = summariesByName.get(key);
                String owner = authorizer.getRules().findOwner(Securable.ofRelation(key));
                if (authorizer.canSee(Securable.ofRelation(key))) {
                    String kind = stored == null ? "view" : stored.view() == null ? "table" : "materialized view";
                    rows.add(
                            stored == null || !authorizer.canSeeSize(Securable.ofRelation(key))
                                    ? new TableRow(
                                            name.schemaName(),
                                            name.simpleName(),
                                            kind,
                                            owner,
                                            null,
                                            null,
                                            null,
                                            null,
                                            null)
                                    : new TableRow(
                                            name.schemaName(),
                                            name.simpleName(),
                                            kind,
                                            owner,
                                            stored.rowCount(),
                                            stored.fileCount(),
                                            stored.byteCount(),
                                            stored.replicaCount(),
                                            stored.liveReplicaCount()));
                }
            }
            authorizer
                    .selectVisibleTables(lookups.listTables())
                    .forEach(table -> rows.add(new TableRow(
                            RelationName.PUBLIC_SCHEMA,
                            table.name(),
                            "lookup table",
                            null,
                            table.rowCount(),
                            null,
                            null,
                            null,
                            null)));
            return rows;
        }
    }

    private List<NodeRow> listNodes() {
        List<NodeRow> nodes = new ArrayList<>(List.of(
                new NodeRow(coordinatorId, "coordinator", transport.getAddress().toString(), "ACTIVE", null)));
        for (PeerHistories.PeerState peer : peers.listPeers()) {
            String address = peer.address().toString();
            nodes.add(new NodeRow(
                    requireNonNullElse(peer.nodeId(), address),
                    "coordinator",
                    address,
                    peer.isResponsive() ? "ACTIVE" : ABSENT,
                    null));
        }
        for (WorkerSession worker : membership.listWorkers()) {
            WorkerSummary summary = worker.createSummary();
            ReplicaLocations.Worker holder = storage.getReplicaLocations().findWorker(summary.id());
            nodes.add(new NodeRow(
                    summary.id(),
                    "worker",
                    summary.address(),
                    summary.state().name(),
                    holder == null ? null : Strings.emptyToNull(holder.rack())));
        }
        listAbsentWorkerIds().forEach(id -> nodes.add(new NodeRow(id, "worker", null, ABSENT, null)));
        return nodes;
    }

    private List<ActivityRow> listActivity(User user) {
        Map<Integer, ActivityRow> idleSessions = new HashMap<>(Maps.filterValues(
                sessionsByPid,
                session -> user.isAdministrator() || session.usename().equals(user.name())));
        List<ActivityRow> rows = new ArrayList<>();
        for (QueryRecord query : history.listOpenQueries(user)) {
            if (query.state() == QueryRecord.State.QUEUED || query.state() == QueryRecord.State.RUNNING) {
                ActivityRow session = idleSessions.remove(query.pid());
                rows.add(new ActivityRow(
                        query.pid(),
                        query.userName(),
                        session == null ? "" : session.applicationName(),
                        session == null ? null : session.backendStart(),
                        query.submittedAt(),
                        "active",
                        query.sql()));
            }
        }
        return concatenate(rows, idleSessions.values());
    }
}

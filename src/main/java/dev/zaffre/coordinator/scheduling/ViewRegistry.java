package dev.zaffre.coordinator.scheduling;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.cluster.Membership;
import dev.zaffre.coordinator.cluster.WorkerSession;
import dev.zaffre.dispatch.ControlMessages;
import dev.zaffre.dispatch.ControlMessages.HeldFiles;
import dev.zaffre.dispatch.ControlMessages.Members;
import dev.zaffre.dispatch.ControlMessages.TableInView;
import dev.zaffre.dispatch.ControlMessages.ViewId;
import dev.zaffre.dispatch.layout.WorkerStates;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Transport;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Keeps a coordinator's current {@link ClusterView}, and serves the views that attempts use to workers. */
public final class ViewRegistry {
    /** A new view costs bytes for each pair of workers, so a large cluster keeps an outdated one for longer. */
    private static final long MIN_AGE_NANOS_PER_PAIR = 5_000;

    /** Lost workers keep their indexes up to this share, so that the others keep their peers and their lookup keys. */
    private static final double MAX_LOST_SHARE = 0.1;

    private final Membership membership;
    private final LongSupplier locationsVersion;

    @GuardedBy("this")
    private final Set<ClusterView> usedViews = Collections.newSetFromMap(new WeakHashMap<>());

    @GuardedBy("this")
    private ClusterView view = new ClusterView(0, List.of());

    @GuardedBy("this")
    private long viewVersion;

    @GuardedBy("this")
    private long createdNanos = System.nanoTime();

    /** {@code locationsVersion} grows whenever the holders of a file change. */
    public ViewRegistry(Transport transport, Membership membership, LongSupplier locationsVersion) {
        this.membership = membership;
        this.locationsVersion = locationsVersion;
        transport.registerSyncHandler(ControlMessages.GET_MEMBERS, this::listMembers);
        transport.registerSyncHandler(ControlMessages.GET_FILES, this::listFiles);
    }

    /** Returns a view, which may lack the latest workers and copies of files unless it must be {@code current}. */
    public synchronized ClusterView getView(boolean current) {
        long version = membership.getVersion() + locationsVersion.getAsLong();
        long size = view.getMembers().size();
        if (version != viewVersion
                && (current || System.nanoTime() - createdNanos >= size * size * MIN_AGE_NANOS_PER_PAIR)) {
            view = new ClusterView(view.getId() + 1, chooseMembers(view.getMembers()));
            viewVersion = version;
            createdNanos = System.nanoTime();
            usedViews.add(view);
        }
        return view;
    }

    private List<WorkerSession> chooseMembers(List<WorkerSession> previousMembers) {
        List<WorkerSession> workers = membership.listWorkers();
        Map<String, WorkerSession> membersById = new TreeMap<>();
        Stream.concat(previousMembers.stream(), workers.stream())
                .forEach(worker -> membersById.put(worker.getId(), worker));
        boolean keepsLostWorkers = membersById.size() - workers.size() <= membersById.size() * MAX_LOST_SHARE;
        return keepsLostWorkers ? List.copyOf(membersById.values()) : workers;
    }

    private Members listMembers(Connection worker, ViewId request) {
        ClusterView requested = findView(request.viewId());
        return new Members(
                requested.getMembers().stream().map(WorkerSession::getAddress).toList(), findIndex(requested, worker));
    }

    private HeldFiles listFiles(Connection worker, TableInView request) {
        ClusterView requested = findView(request.viewId());
        TablePlacement placement = requested.findPlacement(request.tableName(), request.tableVersion());
        if (placement == null) {
            throw new ZaffreException(ErrorCode.DATA_UNAVAILABLE, "No query has placed " + request);
        }
        return new HeldFiles(placement.listGroups(findIndex(requested, worker), request.knownGroupIds()));
    }

    private synchronized ClusterView findView(long viewId) {
        return usedViews.stream()
                .filter(used -> used.getId() == viewId)
                .findAny()
                .orElseThrow(() -> new ZaffreException(ErrorCode.WORKER_LOST, "No attempt uses view " + viewId));
    }

    private static int findIndex(ClusterView requested, Connection worker) {
        int index = requested.findIndex(worker.getPeer().nodeId());
        if (index == WorkerStates.NO_WORKER
                || !requested.getMembers().get(index).getConnection().equals(worker)) {
            throw new ZaffreException(
                    ErrorCode.WORKER_LOST, "Worker " + worker + " joined again after the query began");
        }
        return index;
    }
}

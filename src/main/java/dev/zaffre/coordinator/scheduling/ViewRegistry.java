package dev.zaffre.coordinator.scheduling;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.EventClock;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.cluster.Membership;
import dev.zaffre.coordinator.cluster.WorkerSession;
import dev.zaffre.dispatch.ControlMessages;
import dev.zaffre.dispatch.ControlMessages.HeldFiles;
import dev.zaffre.dispatch.ControlMessages.Members;
import dev.zaffre.dispatch.ControlMessages.ViewId;
import dev.zaffre.dispatch.layout.FileCopies;
import dev.zaffre.dispatch.layout.FileGroup;
import dev.zaffre.dispatch.layout.WorkerStates;
import dev.zaffre.table.metadata.PartIndex;
import dev.zaffre.table.replica.PartPlacement;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.HandlerRegistry;
import dev.zaffre.transport.Response;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Keeps a coordinator's current {@link ClusterView}, and serves the views and the placements that attempts use to workers. */
public final class ViewRegistry {
    /** A new view costs bytes for each pair of workers, so a large cluster keeps an outdated one for longer. */
    private static final long MIN_AGE_NANOS_PER_PAIR = 5_000;

    /** Lost workers keep their indexes up to this share, so that the others keep their peers and their lookup keys. */
    private static final double MAX_LOST_SHARE = 0.1;
    /** Every worker asks at once, so larger requests would occupy the event loops for seconds. */
    private static final int MAX_INLINE_GROUP_COUNT = 16;

    private final Membership membership;
    private final UnaryOperator<String> getRack;
    private final EventClock clock;

    @GuardedBy("this")
    private final Set<ClusterView> usedViews = Collections.newSetFromMap(new WeakHashMap<>());

    @GuardedBy("this")
    private ClusterView view;

    @GuardedBy("this")
    private long viewVersion;

    @GuardedBy("this")
    private long createdNanos;

    /** {@code getRack} takes the id of a worker. */
    public ViewRegistry(
            HandlerRegistry transport, Membership membership, UnaryOperator<String> getRack, EventClock clock) {
        this.getRack = getRack;
        this.clock = clock;
        view = new ClusterView(0, List.of(), clock);
        this.membership = membership;

        transport.registerSyncHandler(ControlMessages.GET_MEMBERS, this::listMembers);
        Executor largeRequests = MoreExecutors.newSequentialExecutor(BlockingTasks::start);
        transport.registerHandler(
                ControlMessages.GET_FILES,
                (worker, request, _) -> CompletableFuture.supplyAsync(
                        () -> Response.of(listFiles(worker, request)),
                        request.ids().size() > MAX_INLINE_GROUP_COUNT ? largeRequests : Runnable::run));
    }

    /** Returns a view, which may lack the latest workers unless it must be {@code current}. */
    public synchronized ClusterView getView(boolean current) {
        long version = membership.getVersion();
        long size = view.getMembers().size();
        if (version != viewVersion
                && (current || clock.getNanos() - createdNanos >= size * size * MIN_AGE_NANOS_PER_PAIR)) {
            view = new ClusterView(view.getId() + 1, chooseMembers(view.getMembers()), clock);
            viewVersion = version;
            createdNanos = clock.getNanos();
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
                Lists.transform(requested.getMembers(), WorkerSession::getId),
                requested.getMembers().stream().map(WorkerSession::getAddress).toList(),
                findIndex(requested, worker),
                Lists.transform(requested.getMembers(), member -> getRack.apply(member.getId())));
    }

    private static HeldFiles listFiles(Connection worker, ControlMessages.GroupIds request) {
        return new HeldFiles(request.ids().stream()
                .map(id -> createGroup(id, worker.getPeer().nodeId()))
                .toList());
    }

    private static FileGroup createGroup(long groupId, String workerId) {
        PartPlacement placement = PartPlacement.findPlacement(groupId);
        if (placement == null) {
            throw new ZaffreException(ErrorCode.DATA_UNAVAILABLE, "No attempt uses file group " + groupId);
        }
        PartIndex part = placement.getPart();
        return new FileGroup(
                groupId,
                placement.listFileIndexes(workerId).stream()
                        .mapToObj(index -> new FileCopies(
                                part.getFileId(index),
                                part.getFirstSplitIndex(index),
                                part.getSplitRowCounts(index),
                                placement.getHolders(index),
                                part.getDistribution(index).bucket()))
                        .toList());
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

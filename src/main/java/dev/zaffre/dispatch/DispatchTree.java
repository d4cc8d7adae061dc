package dev.zaffre.dispatch;

import dev.zaffre.common.Futures;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.dispatch.ControlMessages.AttemptId;
import dev.zaffre.dispatch.ControlMessages.LookupWaitSearch;
import dev.zaffre.dispatch.ControlMessages.Start;
import dev.zaffre.dispatch.ControlMessages.StragglerSearch;
import dev.zaffre.dispatch.ControlMessages.Usage;
import dev.zaffre.dispatch.layout.TaskLayout;
import dev.zaffre.dispatch.layout.WorkerGrid;
import dev.zaffre.dispatch.layout.WorkerGrid.Range;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.RequestType;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/**
 * One node's children in the tree that carries the control messages of an attempt. A node that is responsible for a range
 * of the {@link WorkerGrid} passes each message to one worker in each part of it, and serves its own part likewise.
 */
public final class DispatchTree {
    /** A {@link ControlMessages#RELEASE} that bypasses the tree. Its response covers the receiver alone. */
    public static final RequestType<AttemptId, Usage> DIRECT_RELEASE =
            new RequestType<>("control.direct_release", AttemptId.class, Usage.class);

    /** A worker that is responsible for {@code range}, which is at {@code depth}. A leaf is the only worker in it that has tasks. */
    public record Child(int workerIndex, Range range, int depth, boolean isLeaf, Connection connection) {}

    /** Is told about a child that could not start. */
    @FunctionalInterface
    public interface FailureListener {
        void handleFailure(int workerIndex, ZaffreException failure);
    }

    private final Start start;
    private final int ownIndex;
    private final List<Child> children = new ArrayList<>();
    private final Set<Child> acknowledgedChildren = ConcurrentHashMap.newKeySet();
    private final AtomicInteger acknowledgedCount = new AtomicInteger();
    private final CompletableFuture<Void> halfAcknowledged = new CompletableFuture<>();
    private final CompletableFuture<Void> allAcknowledged = new CompletableFuture<>();

    /**
     * Finds the children of one node.
     *
     * @param ownIndex this worker's index in the view, or {@link TaskLayout#COORDINATOR}
     * @param relays gives the preferred worker of a range; one without a task is replaced by the next
     */
    public DispatchTree(Start start, int ownIndex, ToIntFunction<Range> relays, IntFunction<Connection> connections) {
        this.ownIndex = ownIndex;
        this.start = start;
        WorkerGrid grid = start.grid();
        BitSet workers = BitSet.valueOf(start.workers());
        boolean isCoordinator = ownIndex == TaskLayout.COORDINATOR;
        for (int depth = start.depth(); depth < (isCoordinator ? 1 : grid.getMaxDepth()); depth++) {
            Range parent = isCoordinator ? new Range(0, grid.workerCount()) : grid.findRange(depth, ownIndex);
            for (Range range : grid.listRanges(depth + 1, parent)) {
                int firstIndex = workers.nextSetBit(range.start());
                if (range.contains(firstIndex) && !range.contains(ownIndex)) {
                    int nextIndex = workers.nextSetBit(relays.applyAsInt(range));
                    int index = range.contains(nextIndex) ? nextIndex : firstIndex;
                    boolean isLeaf = !range.contains(workers.nextSetBit(firstIndex + 1));
                    children.add(new Child(index, range, depth + 1, isLeaf, connections.apply(index)));
                }
            }
        }
    }

    public List<Child> getChildren() {
        return children;
    }

    /** Returns a future that completes when all workers below have acknowledged {@code spec}. It never fails. */
    public CompletableFuture<Void> sendStart(byte[] spec, FailureListener listener) {
        handleAcknowledgements(0);
        for (Child child : children) {
            var _ = child.connection()
                    .call(
                            ControlMessages.START,
                            start.forChild(ownIndex, child.depth()),
                            Unpooled.wrappedBuffer(spec),
                            start.getPriority(),
                            ControlMessages.CALL_TIMEOUT)
                    .whenComplete((response, failure) -> {
                        if (failure != null) {
                            listener.handleFailure(child.workerIndex(), ZaffreException.from(failure));
                            return;
                        }
                        response.payload().release();
                        acknowledgedChildren.add(child);
                        handleAcknowledgements(acknowledgedCount.incrementAndGet());
                    });
        }
        return allAcknowledged;
    }

    /** An only child has no sibling to be compared with, so the future is then complete from the start. */
    public CompletableFuture<Void> whenHalfAcknowledged() {
        return halfAcknowledged;
    }

    /** Returns the stragglers below; a worker is also one if it is asked and does not respond within {@code timeout}. */
    public CompletableFuture<Set<Integer>> findStragglers(Duration timeout, boolean checksStreams) {
        StragglerSearch search = new StragglerSearch(start.attemptId(), timeout.toNanos(), checksStreams);
        return uniteWorkers(children.stream()
                .filter(child -> checksStreams || !acknowledgedChildren.contains(child))
                .map(child -> child.isLeaf() && !checksStreams
                        ? CompletableFuture.completedFuture(Set.of(child.workerIndex()))
                        : child.connection()
                                .call(ControlMessages.FIND_STRAGGLERS, search, timeout)
                                .handle((found, failure) ->
                                        failure == null ? found.indexes() : Set.of(child.workerIndex())))
                .toList());
    }

    /**
     * Returns the workers below that have waited for the lookup store for {@code minWait}, and say so within {@code timeout}. While
     * some children have not acknowledged the start, only those delay the attempt, and are asked.
     */
    public CompletableFuture<Set<Integer>> findLookupWaits(Duration timeout, Duration minWait) {
        LookupWaitSearch search = new LookupWaitSearch(start.attemptId(), timeout.toNanos(), minWait.toNanos());
        return uniteWorkers(children.stream()
                .filter(child -> allAcknowledged.isDone() || !acknowledgedChildren.contains(child))
                .map(child -> child.connection()
                        .call(ControlMessages.FIND_LOOKUP_WAITS, search, timeout)
                        .handle((found, failure) -> failure == null ? found.indexes() : Set.<Integer>of()))
                .toList());
    }

    public static CompletableFuture<Set<Integer>> uniteWorkers(List<CompletableFuture<Set<Integer>>> parts) {
        return Futures.collectResults(parts)
                .thenApply(sets -> sets.stream().flatMap(Set::stream).collect(Collectors.toSet()));
    }

    /** Sends a request to all workers below, and sums their responses. */
    public CompletableFuture<Usage> collectUsage(RequestType<AttemptId, Usage> type) {
        return sumUsage(children.stream()
                .map(child -> child.connection()
                        .call(
                                type,
                                new AttemptId(start.attemptId()),
                                start.getPriority(),
                                ControlMessages.CALL_TIMEOUT))
                .toList());
    }

    public static CompletableFuture<Usage> sumUsage(List<CompletableFuture<Usage>> parts) {
        return Futures.whenAllSucceed(parts)
                .thenApply(_ -> parts.stream().map(CompletableFuture::join).reduce(Usage.NONE, Usage::add));
    }

    private void handleAcknowledgements(int count) {
        if (2 * count >= children.size() || children.size() == 1) {
            halfAcknowledged.complete(null);
        }
        if (count == children.size()) {
            allAcknowledged.complete(null);
        }
    }
}

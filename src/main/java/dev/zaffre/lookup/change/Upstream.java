package dev.zaffre.lookup.change;

import dev.zaffre.columnar.Column;
import dev.zaffre.common.EventClock;
import dev.zaffre.common.Futures;
import dev.zaffre.common.NodeAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One parent of a feed: the store or a node. Its backlog has every change before its position that the feed's last barrier
 * may not cover, so the feed can continue from here without a gap. Confined to the executor of the feed.
 */
final class Upstream {
    private static final int MAX_BACKLOG_SET_COUNT = 4096;

    private record Entry(ChangeSet set, long arrivalNanos) {}

    private final EventClock clock;
    private final List<ChangeCursor> cursors;
    private final Deque<Entry> backlog = new ArrayDeque<>();
    private boolean isSuspected;

    Upstream(FeedServices services, FeedId id, Optional<NodeAddress> address, BiConsumer<Upstream, ChangeSet> sink) {
        clock = services.executor();
        Consumer<ChangeSet> cursorSink = set -> {
            boolean isFull = backlog.size() == MAX_BACKLOG_SET_COUNT;
            if (isFull) {
                backlog.clear();
            }
            backlog.add(new Entry(isFull ? ChangeSet.GAP : set.withoutRows(), clock.getNanos()));
            sink.accept(this, set);
        };
        cursors = address.isPresent()
                ? List.of(new PeerCursor(services, id, address.get(), cursorSink))
                : IntStream.range(0, services.source().getShardCount())
                        .<ChangeCursor>mapToObj(index -> new StoreCursor(services, id, index, cursorSink))
                        .toList();
    }

    /** See {@link ChangeCursor#fetchChanges}. */
    CompletableFuture<Void> fetchChanges(List<Column> columns, long barrierNanos, @Nullable Submission submission) {
        return Futures.whenAllSucceed(cursors.stream()
                .map(cursor -> cursor.fetchChanges(columns, barrierNanos, submission))
                .toList());
    }

    /** Keeps a recent position at a parent that is not in use. The store retains few changes, so they are fetched. */
    CompletableFuture<Void> fetchPosition() {
        return cursors.getFirst() instanceof PeerCursor peer
                ? peer.fetchCheckpoint()
                : fetchChanges(List.of(), clock.getNanos(), null);
    }

    /** Returns the cursor at this parent if it has sent {@code push}. */
    @Nullable
    PeerCursor findCursor(RelayLog.Push push) {
        return cursors.getFirst() instanceof PeerCursor peer && peer.isSenderOf(push) ? peer : null;
    }

    boolean isStore() {
        return !(cursors.getFirst() instanceof PeerCursor);
    }

    /** Returns the average duration of the parent's own barriers, which the response to an old barrier does not show. */
    long getParentLatencyNanos() {
        return cursors.getFirst() instanceof PeerCursor peer ? peer.getParentLatencyNanos() : 0;
    }

    String getServerSetId() {
        return cursors.stream().map(ChangeCursor::getServerSetId).collect(Collectors.joining(","));
    }

    void recordResponse() {
        isSuspected = false;
    }

    /** Records that a request has failed or is late. */
    void recordSuspicion() {
        isSuspected = true;
    }

    boolean isSuspected() {
        return isSuspected;
    }

    /** Returns whether the feed would lose no cached row by continuing from here. */
    boolean isContinuous() {
        return cursors.stream().allMatch(cursor -> cursor.getPosition() != null)
                && !(cursors.getFirst() instanceof PeerCursor peer && peer.hasOutdatedEpoch())
                && backlog.stream().noneMatch(entry -> entry.set().isGap());
    }

    /** One gap stands for a backlog that has any. Each follower would otherwise replay the gaps of both its parents to its own. */
    List<ChangeSet> listBacklog() {
        List<ChangeSet> sets = backlog.stream().map(Entry::set).toList();
        return sets.stream().anyMatch(ChangeSet::isGap) ? List.of(ChangeSet.GAP) : sets;
    }

    /** A change that arrived before {@code barrierNanos} happened before it, so a barrier of that time has covered it. */
    void trimBacklog(long barrierNanos) {
        if (cursors.getFirst() instanceof PeerCursor peer && peer.skipCoveredChanges(barrierNanos)) {
            backlog.clear();
        }
        while (!backlog.isEmpty() && barrierNanos - backlog.element().arrivalNanos() > 0) {
            backlog.remove();
        }
    }
}

package dev.zaffre.lookup.change;

import dev.zaffre.columnar.Column;
import dev.zaffre.common.EventClock;
import dev.zaffre.lookup.source.StreamPosition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A position in one stream. Its requests may overlap and end in any order, but each change is passed to the sink once and
 * in order, starting with a gap. Confined to the executor of the feed.
 */
abstract class ChangeCursor {
    /** Returns the sets of a response without its first {@code skippedCount} changes. It completes on the executor. */
    @FunctionalInterface
    interface ChangeReader {
        CompletableFuture<List<ChangeSet>> readChanges(int skippedCount);
    }

    final EventClock clock;
    private final Consumer<ChangeSet> sink;
    private @Nullable StreamPosition position;
    private String serverSetId = "";

    /** Completes when the sink has all changes before {@link #position}. */
    private CompletableFuture<Void> delivery = CompletableFuture.completedFuture(null);

    ChangeCursor(EventClock clock, Consumer<ChangeSet> sink) {
        this.clock = clock;
        this.sink = sink;
    }

    /** Returns a future that completes when the sink has every change that the store confirmed before {@code barrierNanos}, or else before {@code submission}. */
    final CompletableFuture<Void> fetchChanges(
            List<Column> columns, long barrierNanos, @Nullable Submission submission) {
        try {
            return sendRequest(position, columns, barrierNanos, submission);
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Returns the {@link Changes#serverSetId} at the position. */
    final String getServerSetId() {
        return serverSetId;
    }

    /** Returns whether {@link #position} is at {@code target} or after it. */
    final boolean hasReached(StreamPosition target) {
        return position != null
                && position.epoch().equals(target.epoch())
                && target.changeCount() <= position.changeCount();
    }

    final @Nullable StreamPosition getPosition() {
        return position;
    }

    /** Omits the changes before {@code target}, which the caller has from another stream. */
    final void skipChanges(StreamPosition target, String targetServerSetId) {
        position = target;
        serverSetId = targetServerSetId;
    }

    /** Returns the result of {@link #acceptResponse}. */
    abstract CompletableFuture<Void> sendRequest(
            @Nullable StreamPosition start, List<Column> columns, long barrierNanos, @Nullable Submission submission);

    /** {@code reader} is null for a gap. */
    final CompletableFuture<Void> acceptResponse(
            @Nullable StreamPosition start,
            List<Column> columns,
            StreamPosition barrier,
            String barrierServerSetId,
            @Nullable ChangeReader reader) {
        StreamPosition current = position;
        if (hasReached(barrier)) {
            return delivery;
        }
        if (current != null && (start == null || !start.epoch().equals(current.epoch()))) {
            // Another response has started an epoch, and this one may be from an earlier epoch.
            return fetchChanges(columns, clock.getNanos(), null);
        }
        CompletableFuture<List<ChangeSet>> sets = reader == null || start == null || current == null
                ? CompletableFuture.completedFuture(List.of(ChangeSet.GAP))
                : reader.readChanges(Math.toIntExact(current.changeCount() - start.changeCount()))
                        .exceptionally(_ -> List.of(ChangeSet.GAP));
        position = barrier;
        serverSetId = barrierServerSetId;
        delivery = delivery.thenAcceptBoth(sets, (_, changes) -> changes.forEach(sink));
        return delivery;
    }
}

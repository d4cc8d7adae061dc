package dev.zaffre.lookup.change;

import dev.zaffre.common.EventClock;
import dev.zaffre.lookup.source.StreamPosition;
import dev.zaffre.transport.Connection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The workers that take their changes from this node, and what each has been sent. Confined to the executor of the feed. */
final class Followers {
    /** A follower polls every second. */
    private static final long MAX_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A follower requests a larger backlog itself, which also bounds the bytes that wait for a paused one. */
    private static final int MAX_PUSH_BYTE_COUNT = 256 << 10;

    private record Follower(StreamPosition position, long requestNanos) {}

    private final EventClock clock;
    private final Map<Connection, Follower> followersByConnection = new LinkedHashMap<>();

    Followers(EventClock clock) {
        this.clock = clock;
    }

    /** A request without a start comes from a worker that only keeps a position here. */
    void recordResponse(Connection connection, RelayLog.GetChanges request, RelayLog.Suffix suffix) {
        StreamPosition start = request.start();
        if (start == null) {
            followersByConnection.remove(connection);
        } else {
            followersByConnection.put(connection, new Follower(suffix.end(), clock.getNanos()));
        }
    }

    void removeSilentFollowers() {
        long nowNanos = clock.getNanos();
        followersByConnection.values().removeIf(follower -> nowNanos - follower.requestNanos() > MAX_SILENCE_NANOS);
    }

    /** Sends each follower the rest of {@code log}, which has every change before {@code submissions}. */
    void pushChanges(FeedId id, RelayLog log, String serverSetId, List<Submission> submissions) {
        Map<StreamPosition, RelayLog.Suffix> suffixesByStart = new HashMap<>();
        followersByConnection.replaceAll((connection, follower) -> {
            RelayLog.Suffix suffix = suffixesByStart.computeIfAbsent(
                    follower.position(), start -> log.readSuffix(start, MAX_PUSH_BYTE_COUNT, serverSetId, 0));
            connection.send(RelayLog.PUSH_CHANGES, new RelayLog.Push(id, follower.position(), suffix, submissions));
            return new Follower(suffix.end(), follower.requestNanos());
        });
    }
}

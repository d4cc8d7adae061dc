package dev.zaffre.protocol.http;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.access.User;
import dev.zaffre.coordinator.query.Durability;
import dev.zaffre.coordinator.query.Query;
import dev.zaffre.coordinator.query.QueryRegistry;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.protocol.http.ApiRequests.Submission;
import dev.zaffre.sql.function.Session;
import dev.zaffre.sql.system.SessionParameter;
import dev.zaffre.transport.codec.RecordCodec;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Gives a repeated submission the query of the first one, until that query fails, is deleted or expires. It then runs again, unless
 * it is a write that may have taken effect. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The callbacks cannot fail.
final class IdempotentSubmissions {
    /** Twice as many take 16 MB. */
    private static final int RETAINED_WRITE_COUNT = 750_000;

    private record Key(String userName, String idempotencyKey) {}

    /** It has a digest of the submission, whose statement may take megabytes. */
    private record Entry(HashCode digest, CompletableFuture<Query> query) {}

    record Content(
            String userName,
            String idempotencyKey,
            String sql,
            List<Literal> parameters,
            Map<String, String> settings,
            boolean retain,
            boolean durable) {}

    private final QueryRegistry registry;
    private final Map<Key, Entry> entries = new ConcurrentHashMap<>();
    private final RecentFingerprints endedWrites = new RecentFingerprints(RETAINED_WRITE_COUNT);

    IdempotentSubmissions(QueryRegistry registry) {
        this.registry = registry;
    }

    /** Cancelling the future abandons a query without an idempotency key, and leaves any other to a retry. */
    CompletableFuture<Query> submitQuery(User user, int connection, Submission submission) {
        if (submission.idempotencyKey() == null) {
            return startQuery(user, connection, submission);
        }
        Key key = new Key(user.name(), submission.idempotencyKey());
        HashCode digest = computeDigest(key, submission);
        AtomicBoolean isNew = new AtomicBoolean();
        Entry entry = entries.computeIfAbsent(key, _ -> {
            if (endedWrites.containsFingerprint(digest.asLong())) {
                throw new ZaffreException(
                        ErrorCode.COMMIT_UNKNOWN,
                        "The write of this " + ApiRequests.IDEMPOTENCY_KEY_HEADER
                                + " may have been committed, so it is not run again");
            }
            isNew.set(true);
            return new Entry(digest, startQuery(user, connection, submission));
        });
        if (isNew.get()) {
            entry.query().whenComplete((query, failure) -> {
                if (failure == null) {
                    query.addFailureListener(() -> {
                        if (query.mayHaveCommitted()) {
                            endedWrites.addFingerprint(digest.asLong());
                        }
                        entries.remove(key, entry);
                    });
                } else {
                    entries.remove(key, entry);
                }
            });
        } else if (!entry.digest().equals(digest)) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    ApiRequests.IDEMPOTENCY_KEY_HEADER
                            + " belongs to a query with other sql, parameters, settings, retain or durable");
        }
        return entry.query().copy();
    }

    private static HashCode computeDigest(Key key, Submission submission) {
        return Hashing.sha256()
                .newHasher()
                .putBytes(RecordCodec.encodeValue(new Content(
                        key.userName(),
                        key.idempotencyKey(),
                        submission.statement().text(),
                        submission.statement().parameters(),
                        submission.settings(),
                        submission.retain(),
                        submission.durable())))
                .hash();
    }

    private CompletableFuture<Query> startQuery(User user, int connection, Submission submission) {
        Session session = SessionParameter.createSession(user.name(), submission.settings(), Instant.now());
        CompletableFuture<Query> future = registry.submitQuery(
                user, connection, submission.statement().withSession(session), submission.retain());
        future.thenAccept(query ->
                registry.setDurability(query, submission.durable() ? Durability.REQUESTED : Durability.ON_SHUTDOWN));
        return future;
    }
}

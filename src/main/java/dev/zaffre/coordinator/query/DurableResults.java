package dev.zaffre.coordinator.query;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Json;
import dev.zaffre.common.Workload;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.admission.QueryOwner;
import dev.zaffre.coordinator.admission.QueryOwners;
import dev.zaffre.spool.Spool;
import dev.zaffre.spool.StoredResult;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when the results of queries are persisted, and restores those of an earlier process. Thread-safe. */
final class DurableResults {
    private static final Logger LOGGER = LoggerFactory.getLogger(DurableResults.class);
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Attempt(CompletableFuture<?> end, long startNanos) {
        /** Only a disk that refused a write is tried again: after a failed sync, a later one proves nothing. */
        boolean canRepeat(long minIntervalNanos) {
            return end.isCompletedExceptionally()
                    && ZaffreException.from(end.exceptionNow()).getCode() == ErrorCode.DISK_FULL
                    && System.nanoTime() - startNanos >= minIntervalNanos;
        }
    }

    private final Map<Query, Attempt> attemptsByQuery = new ConcurrentHashMap<>();

    static List<Query> restoreQueries(Spool spool, QueryOwners owners, QueryQuotas quotas) {
        return spool.takeStoredResults().stream()
                .map(stored -> restoreQuery(stored, spool, owners, quotas))
                .toList();
    }

    /** Starts to persist the result of {@code query} if that is due. It never blocks, and may be called at any time. */
    void updateQuery(Query query, boolean isShuttingDown) {
        if (query.getDurability().needsPersistence(isShuttingDown)) {
            startAttempt(query, RETRY_NANOS);
        }
    }

    /** Persists the spooled results that outlive a shutdown, and waits for that. */
    void persistAll(Collection<Query> queries) {
        queries.stream()
                .filter(query -> query.getDurability().needsPersistence(/* isShuttingDown= */ true))
                .forEach(query -> startAttempt(query, 0));
        attemptsByQuery
                .values()
                .forEach(attempt -> attempt.end().handle((_, _) -> true).join());
    }

    private synchronized void startAttempt(Query query, long minIntervalNanos) {
        Attempt last = attemptsByQuery.get(query);
        if (query.getState() != QueryState.SPOOLED || (last != null && !last.canRepeat(minIntervalNanos))) {
            return;
        }
        CompletableFuture<?> end = query.persistResult().whenComplete((_, failure) -> {
            if (failure != null && last == null && query.getState() == QueryState.SPOOLED) {
                LOGGER.warn(
                        "query={} {}",
                        query.getId().substring(0, 8),
                        ZaffreException.from(failure).getMessage());
            }
        });
        attemptsByQuery.put(query, new Attempt(end, System.nanoTime()));
        if (last == null) {
            query.addFailureListener(() -> attemptsByQuery.remove(query));
        }
    }

    private static Query restoreQuery(StoredResult result, Spool spool, QueryOwners owners, QueryQuotas quotas) {
        StoredQuery stored = Json.parseText(result.getDescription(), StoredQuery.class);
        QueryOwner owner = owners.createOwner(stored.userName(), 0, stored.sql());
        Workload workload = new Workload(
                owner.user(),
                owner.group().name(),
                owner.group().priority(),
                Long.MAX_VALUE,
                owner.application(),
                /* interactive= */ false,
                0,
                stored.submissionMicros());
        return Query.restoreQuery(
                result.getName(),
                stored,
                owner,
                quotas,
                spool.restoreResult(result, workload, owner.group().spoolLimit()));
    }
}

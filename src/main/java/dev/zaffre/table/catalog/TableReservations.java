package dev.zaffre.table.catalog;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.SqlState;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.table.catalog.ReservationQueue.Target;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Gives one change that loses to concurrent commits its turn: on every coordinator, later commits to the tables that it has reserved wait
 * for it. No result depends on a reservation, because the log still validates each commit. See journal/table-reservations.md. Thread-safe.
 */
public final class TableReservations {
    /** A change reserves its tables after this many conflicts, or after a failed attempt of {@link #LONG_ATTEMPT_TIME}. */
    private static final int MAX_CONFLICT_COUNT = 3;

    private static final Duration LONG_ATTEMPT_TIME = Duration.ofMillis(300);

    /** A blocked change enters the queue this long after its first failure. Most reservations end earlier, and it saves the log entries. */
    private static final Duration QUEUE_DELAY = Duration.ofMillis(500);

    /** The first aggregation covers a view's rows, and the second those that were appended meanwhile. Appends wait for a later one. */
    private static final int MAX_CONCURRENT_AGGREGATION_COUNT = 2;

    /** Bounds what one failed attempt adds to the log. */
    private static final int MAX_TABLE_COUNT = 64;

    /** The background serves all tables with one thread. */
    private static final Duration BACKGROUND_TIMEOUT = Duration.ofSeconds(2);

    /** A transaction keeps the reservations of an earlier statement for this long, unless it is idle for {@link #IDLE_TIMEOUT}. */
    private static final Duration TRANSACTION_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(1);

    /** During an outage, a longer turn may be waiting for workers that other coordinators can reach or do without. */
    private static final Duration OUTAGE_TIMEOUT = Duration.ofSeconds(2);

    private final CatalogPublisher publisher;
    private final long changeId;
    private final long token = ThreadLocalRandom.current().nextLong();
    private volatile Runnable checkCancellation = () -> {};
    private volatile Duration lockTimeout = Duration.ZERO;
    private volatile boolean isBackground;

    /** When the change last reserved a table, or waited for one. */
    private volatile long turnStartNanos;

    private volatile boolean isWaiting;

    @GuardedBy("this")
    private final Map<Target, Long> idsByTarget = new HashMap<>();

    /** The tables of {@link #reserveExclusively}, whose appends would invalidate the whole statement. */
    @GuardedBy("this")
    private final Set<String> exclusiveKeys = new HashSet<>();

    /** The numbers of the attempts that have aggregated rows for a view. */
    @GuardedBy("this")
    private final Set<Integer> aggregatingAttempts = new HashSet<>();

    @GuardedBy("this")
    private int attemptNumber;

    @GuardedBy("this")
    private int conflictCount;

    @GuardedBy("this")
    private long firstFailureNanos;

    @GuardedBy("this")
    private int sequenceNumber;

    @GuardedBy("this")
    private CompletableFuture<Boolean> delayedRelease = CompletableFuture.completedFuture(true);

    @GuardedBy("this")
    private long releaseDeadlineNanos;

    @GuardedBy("this")
    private boolean hasStalled;

    @GuardedBy("this")
    private boolean isClosed;

    TableReservations(CatalogPublisher publisher, long changeId) {
        this.publisher = publisher;
        this.changeId = changeId;
    }

    /** {@code check} runs during each wait for another change, and throws to end it. */
    public void setCancellationCheck(Runnable check) {
        checkCancellation = check;
    }

    /** Runs the check of {@link #setCancellationCheck}. */
    public void checkCancellation() {
        checkCancellation.run();
    }

    /** Makes a wait for another change end with QUERY_TIMEOUT after a positive {@code timeout}. */
    public void setLockTimeout(Duration timeout) {
        lockTimeout = timeout;
    }

    public static ZaffreException createTimeoutError(Duration lockTimeout) {
        return new ZaffreException(
                ErrorCode.QUERY_TIMEOUT,
                SqlState.LOCK_NOT_AVAILABLE,
                "The wait for another write exceeded lock_timeout=" + lockTimeout.toMillis() + "ms");
    }

    public boolean isWaiting() {
        return isWaiting;
    }

    public synchronized boolean isEmpty() {
        return idsByTarget.isEmpty();
    }

    /** Makes a wait for another change end with WRITE_CONFLICT after {@link #BACKGROUND_TIMEOUT}. */
    public void yieldToStatements() {
        isBackground = true;
    }

    /** Blocks until no other change replaces a file of the tables, up to the commit or {@link #releaseAll}. Appends continue. */
    public void reserveFiles(Set<String> tableNames) {
        Set<Target> targets = createTargets(createKeys(tableNames), TableEffect.REPLACEMENT);
        addReservations(targets, /* fencesTables= */ true);
        awaitTargets(targets);
    }

    /** Makes appends wait too, after {@link #reserveFiles}, except while a view is aggregated. */
    public void reserveAppends(Set<String> tableNames) {
        addReservations(createTargets(createKeys(tableNames), TableEffect.APPEND), /* fencesTables= */ true);
    }

    /** Like {@link #reserveAppends}, without the exception. */
    public void reserveExclusively(Set<String> tableNames) {
        synchronized (this) {
            exclusiveKeys.addAll(createKeys(tableNames));
        }
        reserveAppends(tableNames);
    }

    /** Undoes {@link #reserveAppends}, unless the reservation is exclusive. It does not block. */
    public synchronized void releaseAppends(String tableName) {
        String key = CatalogUpdate.createTableKey(tableName);
        if (!exclusiveKeys.contains(key)) {
            releaseTargets(new Target(key, TableEffect.APPEND)::equals);
        }
    }

    /** It does not block. */
    public synchronized void releaseAll() {
        cancelDelayedRelease();
        releaseTargets(_ -> true);
        exclusiveKeys.clear();
        aggregatingAttempts.clear();
        attemptNumber = 0;
        conflictCount = 0;
    }

    /** Precedes each write statement of the transaction. */
    public void beginStatement() {
        scheduleRelease(TRANSACTION_TIMEOUT);
    }

    /** Follows each statement that has succeeded. Without its reservations, the next append would invalidate it before its commit. */
    public void endStatement() {
        scheduleRelease(IDLE_TIMEOUT);
    }

    /** Keeps the reservations until the change commits, or until the running statement ends. */
    public synchronized void cancelDelayedRelease() {
        delayedRelease.cancel(false);
    }

    private synchronized void scheduleRelease(Duration delay) {
        if (delayedRelease.isDone()) {
            releaseDeadlineNanos = System.nanoTime() + TRANSACTION_TIMEOUT.toNanos();
        }
        cancelDelayedRelease();
        if (!idsByTarget.isEmpty()) {
            long delayNanos = Math.min(delay.toNanos(), releaseDeadlineNanos - System.nanoTime());
            delayedRelease = new CompletableFuture<Boolean>().completeOnTimeout(true, delayNanos, TimeUnit.NANOSECONDS);
            var _ = delayedRelease.thenRun(this::releaseAll);
        }
    }

    /**
     * Runs repeatedly while this coordinator has recently lost a worker. A change that then reserves its tables again has completed an
     * attempt without that worker, so it keeps them.
     */
    synchronized void releaseIfStalled() {
        if (!hasStalled && System.nanoTime() - turnStartNanos >= OUTAGE_TIMEOUT.toNanos()) {
            hasStalled = true;
            releaseAll();
        }
    }

    synchronized void close() {
        isClosed = true;
        releaseAll();
    }

    /** Returns whether {@code update} must wait for another change. */
    boolean isBlocked(CatalogUpdate update) {
        return publisher.isBlocked(changeId, token, update.listTableWrites());
    }

    /** Lets appends to the fact table of a view continue while the current attempt aggregates its rows. They invalidate no state. */
    synchronized void beginAggregation(String factTableName) {
        aggregatingAttempts.add(attemptNumber);
        if (aggregatingAttempts.size() <= MAX_CONCURRENT_AGGREGATION_COUNT) {
            releaseAppends(factTableName);
        }
    }

    /**
     * Blocks until the next attempt should be derived, after that of {@code update} has failed in {@code duration}. It runs {@code
     * releaseLocks} before it waits for another change.
     */
    void prepareRetry(CatalogUpdate update, CatalogState latest, Duration duration, Runnable releaseLocks) {
        boolean isBlocked = isBlocked(update);
        boolean isStarving = recordFailure(duration, isBlocked);
        List<String> keys = update.listTableKeys(latest, MAX_TABLE_COUNT);
        Set<Target> replacements = createTargets(keys, TableEffect.REPLACEMENT);
        if (isBlocked) {
            releaseLocks.run();
            awaitTurn(update.listTableWrites(), replacements);
        }
        if (isStarving) {
            addReservations(
                    Sets.union(replacements, createTargets(keys, TableEffect.APPEND)), /* fencesTables= */ true);
        }
    }

    /** Returns whether an append to the table must wait for another change. It is cheaper than an attempt. */
    public boolean isAppendBlocked(String tableName) {
        return publisher.isBlocked(changeId, token, createTargets(createKeys(Set.of(tableName)), TableEffect.APPEND));
    }

    /** Like {@link #prepareRetry}, after {@link #isAppendBlocked}. */
    public void prepareAppend(String tableName, Runnable releaseLocks) {
        var _ = recordFailure(Duration.ZERO, /* isBlocked= */ true);
        releaseLocks.run();
        Set<String> keys = createKeys(Set.of(tableName));
        awaitTurn(createTargets(keys, TableEffect.APPEND), createTargets(keys, TableEffect.REPLACEMENT));
    }

    private void awaitTurn(Set<Target> writes, Set<Target> replacements) {
        if (!awaitTargets(writes, getQueueDelay())) {
            // This is a position in the queue, which delays no append.
            addReservations(replacements, /* fencesTables= */ false);
            awaitTargets(writes);
        }
    }

    /** Returns whether the change should reserve its tables. */
    private synchronized boolean recordFailure(Duration duration, boolean isBlocked) {
        if (attemptNumber++ == 0) {
            firstFailureNanos = System.nanoTime();
        }
        conflictCount += isBlocked ? 0 : 1;
        return conflictCount >= MAX_CONFLICT_COUNT || duration.compareTo(LONG_ATTEMPT_TIME) >= 0;
    }

    private synchronized Duration getQueueDelay() {
        return QUEUE_DELAY.minusNanos(System.nanoTime() - firstFailureNanos);
    }

    /** With {@code fencesTables}, the log refuses the commits that are in transit, and their coordinators then see the reservations. */
    private void addReservations(Set<Target> targets, boolean fencesTables) {
        Map<Long, String> keysById = new HashMap<>();
        CompletableFuture<?> confirmation;
        synchronized (this) {
            cancelDelayedRelease();
            sequenceNumber++;
            turnStartNanos = System.nanoTime();
            for (Target target : targets) {
                long id = ReservationQueue.createId(target, token, sequenceNumber);
                if (!isClosed && idsByTarget.putIfAbsent(target, id) == null) {
                    keysById.put(id, target.tableKey());
                }
            }
            if (keysById.isEmpty()) {
                return;
            }
            confirmation = publisher.beginReservations(
                    this, keysById.keySet(), fencesTables ? Set.copyOf(keysById.values()) : Set.of());
        }
        CatalogPublisher.awaitResult(confirmation);
    }

    @GuardedBy("this")
    private void releaseTargets(Predicate<Target> isReleased) {
        Map<Target, Long> released = Maps.filterKeys(idsByTarget, isReleased::test);
        if (!released.isEmpty()) {
            List<Long> ids = List.copyOf(released.values());
            released.clear();
            publisher.endReservations(this, ids);
        }
    }

    private void awaitTargets(Set<Target> targets) {
        if (!awaitTargets(targets, isBackground ? BACKGROUND_TIMEOUT : ChronoUnit.CENTURIES.getDuration())) {
            throw new ZaffreException(ErrorCode.WRITE_CONFLICT, "a statement has reserved the table");
        }
    }

    /** Every wait for another change is here. Returns false after {@code timeout}. */
    private boolean awaitTargets(Set<Target> targets, Duration timeout) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        try {
            while (true) {
                CompletableFuture<Boolean> nextVersion = publisher.whenNextVersionLoaded();
                checkCancellation.run();
                turnStartNanos = System.nanoTime();
                boolean isBlocked = publisher.isBlocked(changeId, token, targets);
                if (!isBlocked || stopwatch.elapsed().compareTo(timeout) >= 0) {
                    return !isBlocked;
                }
                if (lockTimeout.isPositive() && stopwatch.elapsed().compareTo(lockTimeout) >= 0) {
                    throw createTimeoutError(lockTimeout);
                }
                isWaiting = true;
                publisher.awaitVersion(nextVersion);
            }
        } finally {
            isWaiting = false;
        }
    }

    private static Set<String> createKeys(Set<String> tableNames) {
        return tableNames.stream().map(CatalogUpdate::createTableKey).collect(Collectors.toSet());
    }

    private static Set<Target> createTargets(Collection<String> tableKeys, TableEffect effect) {
        return tableKeys.stream().map(key -> new Target(key, effect)).collect(Collectors.toSet());
    }
}

package dev.zaffre.memory;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Units;
import dev.zaffre.common.Workload;
import dev.zaffre.common.ZaffreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Divides a node's {@link MemoryPool} among its queries by the {@link PressureThreshold}s, which apply both to the pool and
 * to each user's {@link Workload#memoryLimit}. A query's fair share follows from its {@link QueryGroup}. Thread-safe.
 *
 * <p>No wait is unbounded, so queries cannot deadlock across nodes: {@link #resolveWaits} aborts young paused queries, which
 * then wait on their coordinator, and lets the oldest go on until it finishes or fails at the ceiling. A query that is not
 * restartable takes the memory of others instead, by {@link Preemption}.
 */
public final class MemoryArbiter {
    /** How often {@link #resolveWaits} must be called. */
    public static final Duration TICK_INTERVAL = Duration.ofMillis(100);

    /** The bounds of what a task is expected to need for batches, frames and state that cannot spill. */
    private static final long MIN_BYTES_PER_TASK = 1 << 20;

    private static final long MAX_BYTES_PER_TASK = 8 << 20;
    /** The fraction of the pool that interactive queries within their fair share may use, whatever others hold. */
    private static final double INTERACTIVE_RESERVE =
            PressureThreshold.CEILING.interactive - PressureThreshold.CEILING.withinShare;
    /** The fraction of the pool beyond which the minimum memory of the tasks makes the node ask for fewer of them. */
    private static final double FEW_TASKS_THRESHOLD = 0.15;

    /** The fraction of a limit that queries which deliver rows may claim together for their growth. */
    private static final double MAX_CLAIM_FRACTION = 0.3;

    /** The fraction of a user's share of the pool that its oldest overdue queries may hold at their own thresholds. */
    private static final double OVERDUE_SHARE = 0.25;

    /** Memory counts as scarce for this many ticks after a rejection. */
    private static final int SCARCE_TICK_COUNT = 20;

    private final MemoryPool pool;
    private final QueryGroup allUsers = new QueryGroup();
    private final AtomicLong interactiveBytes = new AtomicLong();
    private final AtomicLong tickCount = new AtomicLong();
    private final Set<QueryMemory> queries = ConcurrentHashMap.newKeySet();
    private final Object externalReservationLock = new Object();
    private final AtomicLong claimedGrowth = new AtomicLong();
    private volatile long scarcityEndTick;

    /** The future that resumes each paused query, oldest query first. */
    @GuardedBy("this")
    private final TreeMap<QueryMemory, CompletableFuture<Void>> resumptions =
            new TreeMap<>(Comparator.comparingLong(query -> query.sequence));

    @GuardedBy("this")
    private long nextSequence;

    @GuardedBy("this")
    private long taskCount;

    public MemoryArbiter(MemoryPool pool) {
        this.pool = pool;
    }

    /** Throws BUSY unless the minimum memory of {@code addedTaskCount} tasks is available, or the node is idle. */
    public synchronized void checkAdmission(Workload workload, int addedTaskCount) {
        QueryGroup user = allUsers.getChild(workload.user());
        QueryGroup application = getApplication(user, workload);
        long byteCount = computeMinimumBytes(workload, application, addedTaskCount);
        boolean isWithinShare = byteCount <= computeFairShare(application, application.getQueryCount() + 1);
        double fraction = getFraction(PressureThreshold.REJECT, workload, isWithinShare, byteCount);
        if (user.getQueryCount() > 0 && user.getReservedBytes() + byteCount > fraction * workload.memoryLimit()) {
            throw createBusyException(describeUserLimit(workload));
        }
        // Others cannot use their reservations beyond their ceiling, so those do not count against the interactive
        // reserve.
        long maxReservedBytes = (long) (PressureThreshold.CEILING.aboveShare * pool.getLimit());
        long committedBytes = Math.max(pool.getUsedBytes(), Math.min(maxReservedBytes, allUsers.getReservedBytes()));
        if (allUsers.getQueryCount() > 0
                && committedBytes + byteCount > fraction * pool.getLimit()
                && !(isWithinShare && fitsInteractiveReserve(workload, byteCount))) {
            scarcityEndTick = tickCount.get() + SCARCE_TICK_COUNT;
            throw createBusyException(describePoolLimit());
        }
    }

    /** Reserves the minimum memory of {@code addedTaskCount} tasks, without a check. The caller closes the result. */
    public synchronized QueryMemory openQuery(Workload workload, int addedTaskCount) {
        QueryGroup user = allUsers.getChild(workload.user());
        QueryGroup application = getApplication(user, workload);
        QueryMemory query = new QueryMemory(
                this,
                workload,
                user,
                application,
                nextSequence++,
                addedTaskCount,
                computeMinimumBytes(workload, application, addedTaskCount));
        queries.add(query);
        application.addQueryCount(1);
        taskCount += addedTaskCount;
        setReservation(query, query.getNeededBytes());
        return query;
    }

    /** Aborts the youngest paused queries until the others have room. Failing that, it lets the oldest grow to the ceiling. */
    public void resolveWaits() {
        tickCount.incrementAndGet();
        Map<QueryMemory, ZaffreException> abortCauses = new HashMap<>();
        synchronized (this) {
            if (resumptions.isEmpty()) {
                return;
            }
            QueryMemory oldest = resumptions.firstKey();
            long freedBytes = 0;
            for (QueryMemory query : resumptions.descendingKeySet()) {
                query.pausedTickCount.incrementAndGet();
                if (query.sequence > oldest.sequence
                        && query.isCheapToRestart()
                        && exceedsLimits(PressureThreshold.REJECT, query, -freedBytes)) {
                    abortCauses.put(
                            query,
                            createBusyException(
                                    exceedsPoolLimit(PressureThreshold.REJECT, query, 0)
                                            ? describePoolLimit()
                                            : describeUserLimit(query.workload)));
                    freedBytes += query.getContext().getUsedBytes();
                }
            }
            oldest.mayExceedPauseThreshold = freedBytes == 0;
        }
        abortCauses.forEach(QueryMemory::abort);
        resumeQueries();
    }

    /** Returns the number of tasks of the open queries. */
    public synchronized long getTaskCount() {
        return taskCount;
    }

    /** Returns whether new attempts should come with few tasks, so that more of them fit. */
    public synchronized boolean hasMemoryPressure() {
        return taskCount * MIN_BYTES_PER_TASK > pool.getLimit() * FEW_TASKS_THRESHOLD
                && allUsers.getReservedBytes() > pool.getLimit() * FEW_TASKS_THRESHOLD;
    }

    boolean isScarce() {
        return pool.isScarce() || tickCount.get() < scarcityEndTick;
    }

    long getTickCount() {
        return tickCount.get();
    }

    MemoryPool getPool() {
        return pool;
    }

    /** Returns the fraction of the pool and of the user's limit at which {@code threshold} applies to {@code query}. */
    double getFraction(PressureThreshold threshold, QueryMemory query, long addedBytes) {
        boolean isWithinShare = isWithinShare(query, addedBytes);
        boolean hasPriority = !query.isRestartable() || (query.isEmitting() && allUsers.getQueryCount() == 1);
        return hasPriority && (isWithinShare || threshold == PressureThreshold.CEILING)
                ? threshold.interactive
                : getFraction(
                        threshold,
                        query.workload,
                        isWithinShare,
                        query.getContext().getUsedBytes() + addedBytes);
    }

    /** Throws MEMORY_LIMIT_EXCEEDED if {@code query} cannot fit by itself, and BUSY if it cannot fit now. */
    void checkCeiling(QueryMemory query, long addedBytes) {
        Workload workload = query.workload;
        long neededBytes = query.getContext().getUsedBytes() + addedBytes;
        if (query.exceedsUserLimit(1, addedBytes)
                && !tryPreempt(
                        query,
                        neededBytes,
                        query.getUserBytes() + addedBytes,
                        workload.memoryLimit(),
                        other -> other.user.equals(query.user))) {
            throw createCeilingException(
                    neededBytes, workload.memoryLimit(), query.user.getQueryCount(), describeUserLimit(workload));
        }
        boolean yields = allUsers.getQueryCount() > 1 && query.isCheapToRestart() && !query.mayExceedPauseThreshold;
        if (exceedsPoolLimit(yields ? PressureThreshold.ABORT : PressureThreshold.CEILING, query, addedBytes)
                && !tryPreempt(query, neededBytes, pool.getUsedBytes() + addedBytes, pool.getLimit(), _ -> true)) {
            throw createCeilingException(neededBytes, pool.getLimit(), allUsers.getQueryCount(), describePoolLimit());
        }
    }

    /** Returns whether {@code query} could grow by {@code growthBytes} in memory, beside the queries that it cannot preempt. */
    synchronized boolean canClaimGrowth(QueryMemory query, long growthBytes) {
        return fitsClaim(query, growthBytes, pool.getLimit(), _ -> true)
                && fitsClaim(query, growthBytes, query.workload.memoryLimit(), other -> other.user.equals(query.user));
    }

    /** Lets a query without a claim grow by {@code growthBytes} without spilling, until {@link #releaseClaim}, if that fits. */
    synchronized boolean tryClaimGrowth(QueryMemory query, long growthBytes) {
        if (!canClaimGrowth(query, growthBytes)) {
            return false;
        }
        query.claimedGrowth = growthBytes;
        query.claimedSize = query.getContext().getUsedBytes() + growthBytes;
        claimedGrowth.addAndGet(growthBytes);
        return true;
    }

    synchronized void releaseClaim(QueryMemory query) {
        claimedGrowth.addAndGet(-query.claimedGrowth);
        query.claimedGrowth = 0;
        query.claimedSize = 0;
    }

    /** Returns the memory that {@code query} must leave to the claims of others, because they cannot preempt it. */
    long countClaimsOfOthers(QueryMemory query) {
        return query.isRestartable() ? 0 : claimedGrowth.get() - query.claimedGrowth;
    }

    private boolean fitsClaim(QueryMemory query, long growthBytes, long limit, Predicate<QueryMemory> sharesLimit) {
        long heldBytes = 0;
        long claimedBytes = 0;
        for (QueryMemory other : queries) {
            if (other.equals(query) || (!other.isRestartable() && sharesLimit.test(other))) {
                heldBytes += Math.max(other.claimedSize, other.getContext().getUsedBytes());
                claimedBytes += other.claimedGrowth;
            }
        }
        return growthBytes <= MAX_CLAIM_FRACTION * limit - claimedBytes
                && growthBytes <= PressureThreshold.PAUSE.aboveShare * limit - heldBytes;
    }

    /** The lock keeps large simultaneous reservations from all passing the check. */
    void reserveExternalBytes(QueryMemory query, long byteCount) {
        synchronized (externalReservationLock) {
            checkCeiling(query, byteCount);
            query.getContext().addExternalBytes(byteCount);
        }
    }

    /** Makes the reservation of {@code query} follow its use, or else returns the future that ends its pause. */
    @Nullable
    CompletableFuture<?> updateReservation(QueryMemory query) {
        synchronized (this) {
            long neededBytes = query.getNeededBytes();
            if (neededBytes > query.reservedBytes) {
                query.application.peakQueryBytes = Math.max(query.application.peakQueryBytes, neededBytes);
                if (!exceedsLimits(PressureThreshold.PAUSE, query, 0)) {
                    query.mayExceedPauseThreshold = false;
                } else if (!query.mayExceedPauseThreshold) {
                    return resumptions.computeIfAbsent(query, _ -> new CompletableFuture<>());
                }
            }
            setReservation(query, neededBytes);
        }
        resumeQueries();
        return null;
    }

    void closeQuery(QueryMemory query) {
        synchronized (this) {
            setReservation(query, 0);
            var _ = resumptions.remove(query);
            queries.remove(query);
            taskCount -= query.taskCount;
            query.application.addQueryCount(-1);
        }
        resumeQueries();
    }

    /** Returns whether {@code query}, with {@code neededBytes} of {@code totalBytes}, may exceed {@code limit} until others have ended. */
    private boolean tryPreempt(
            QueryMemory query, long neededBytes, long totalBytes, long limit, Predicate<QueryMemory> sharesLimit) {
        return !query.isRestartable()
                && neededBytes <= limit
                && Preemption.tryFreeBytes(
                        query,
                        totalBytes - limit,
                        queries.stream()
                                .filter(sharesLimit)
                                .map(other -> new Preemption.Holding(
                                        other, other.getContext().getUsedBytes()))
                                .toList(),
                        createBusyException(describePoolLimit()));
    }

    private void resumeQueries() {
        List<CompletableFuture<Void>> due = new ArrayList<>();
        synchronized (this) {
            for (var iterator = resumptions.entrySet().iterator(); iterator.hasNext(); ) {
                var entry = iterator.next();
                QueryMemory query = entry.getKey();
                if (query.mayExceedPauseThreshold
                        || query.isAborted()
                        || query.getContext().getUsedBytes() <= query.reservedBytes
                        || !exceedsLimits(PressureThreshold.PAUSE, query, 0)) {
                    due.add(entry.getValue());
                    iterator.remove();
                }
            }
        }
        due.forEach(resumption -> resumption.complete(null));
    }

    @GuardedBy("this")
    private void setReservation(QueryMemory query, long byteCount) {
        long addedBytes = byteCount - query.reservedBytes;
        query.reservedBytes = byteCount;
        query.application.addReservedBytes(addedBytes);
        interactiveBytes.addAndGet(query.workload.interactive() ? addedBytes : 0);
    }

    /** A query that is alone under a limit has nothing to wait for. */
    private boolean exceedsLimits(PressureThreshold threshold, QueryMemory query, long addedBytes) {
        return (allUsers.getQueryCount() > 1 && exceedsPoolLimit(threshold, query, addedBytes))
                || (query.user.getQueryCount() > 1
                        && query.exceedsUserLimit(getFraction(threshold, query, addedBytes), addedBytes));
    }

    private boolean exceedsPoolLimit(PressureThreshold threshold, QueryMemory query, long addedBytes) {
        long poolBytes = pool.getUsedBytes() + addedBytes;
        if (poolBytes <= threshold.aboveShare * pool.getLimit()) {
            return false;
        }
        long unreservedBytes = query.getContext().getUsedBytes() + addedBytes - query.reservedBytes;
        return poolBytes > getFraction(threshold, query, addedBytes) * pool.getLimit()
                && !(isWithinShare(query, addedBytes) && fitsInteractiveReserve(query.workload, unreservedBytes));
    }

    private boolean fitsInteractiveReserve(Workload workload, long addedBytes) {
        return workload.interactive() && interactiveBytes.get() + addedBytes <= INTERACTIVE_RESERVE * pool.getLimit();
    }

    private boolean isWithinShare(QueryMemory query, long addedBytes) {
        return query.getContext().getUsedBytes() + Math.max(0, addedBytes)
                <= computeFairShare(query.application, query.application.getQueryCount());
    }

    private double computeFairShare(QueryGroup application, int queryCount) {
        return PressureThreshold.SPILL.aboveShare * pool.getLimit() * application.computeShare() / queryCount;
    }

    /** A table change waits for background work, so blocked queries must not keep that out. */
    private double getFraction(PressureThreshold threshold, Workload workload, boolean isWithinShare, long byteCount) {
        if (isWithinShare && (workload.interactive() || workload.isBackground())) {
            return threshold.interactive;
        }
        if (fitsOverdueShare(workload, byteCount)) {
            return threshold.overdue;
        }
        return isWithinShare ? threshold.withinShare : threshold.aboveShare;
    }

    /**
     * Returns whether an attempt began overdue, and its {@code byteCount} and the older queries of its user and class fit {@link
     * #OVERDUE_SHARE}. Batch work must leave the interactive reserve, so it qualifies only while that is in use.
     */
    private boolean fitsOverdueShare(Workload workload, long byteCount) {
        if (workload.ageNanos() <= Workload.OVERDUE_AGE_NANOS
                || (!workload.interactive() && interactiveBytes.get() <= INTERACTIVE_RESERVE * pool.getLimit())) {
            return false;
        }
        QueryGroup user = allUsers.getChild(workload.user());
        long olderBytes = queries.stream()
                .filter(other -> other.user.equals(user)
                        && other.workload.interactive() == workload.interactive()
                        && other.workload.submissionMicros() < workload.submissionMicros())
                .mapToLong(other -> other.reservedBytes)
                .sum();
        return olderBytes + byteCount <= OVERDUE_SHARE * pool.getLimit() * user.computeShare();
    }

    private static QueryGroup getApplication(QueryGroup user, Workload workload) {
        return user.getChild(workload.interactive()).getChild(workload.application());
    }

    /**
     * Expects a query to need what the others of its application have needed. The result is at most a quarter of a limit, so that a
     * few idle queries cannot keep an attempt with many tasks out.
     */
    private long computeMinimumBytes(Workload workload, QueryGroup application, int queryTaskCount) {
        return Math.min(
                Math.clamp(
                        application.peakQueryBytes,
                        queryTaskCount * MIN_BYTES_PER_TASK,
                        queryTaskCount * MAX_BYTES_PER_TASK),
                Math.min(pool.getLimit(), workload.memoryLimit()) / 4);
    }

    private String describePoolLimit() {
        return "the %s of %s".formatted(pool.getLimitName(), Units.formatSize(pool.getLimit()));
    }

    private static String describeUserLimit(Workload workload) {
        return "the memory_limit of %s of resource group %s"
                .formatted(Units.formatSize(workload.memoryLimit()), workload.group());
    }

    private static ZaffreException createCeilingException(
            long neededBytes, long limit, int queryCount, String limitDescription) {
        if (queryCount > 1 && neededBytes <= PressureThreshold.PAUSE.aboveShare * limit) {
            return createBusyException(limitDescription);
        }
        return new ZaffreException(
                ErrorCode.MEMORY_LIMIT_EXCEEDED,
                "The query needs at least %s on one node, which is more than one query may use of %s"
                        .formatted(Units.formatSize(neededBytes), limitDescription));
    }

    private static ZaffreException createBusyException(String limitDescription) {
        return new ZaffreException(ErrorCode.BUSY, "Other queries use " + limitDescription);
    }
}

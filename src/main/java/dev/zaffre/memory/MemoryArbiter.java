package dev.zaffre.memory;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Units;
import dev.zaffre.common.Workload;
import dev.zaffre.common.ZaffreException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Divides a node's {@link MemoryPool} among its queries by the {@link PressureThreshold}s, which apply both to the pool and
 * to each user's {@link Workload#memoryLimit}. A fair share is an equal part for the interactive and for the batch work of
 * each user, divided equally among its queries. Thread-safe.
 *
 * <p>No wait is unbounded, so queries cannot deadlock across nodes: {@link #resumeOldestQuery} lets a paused query go on,
 * and it then finishes, or fails at the ceiling and frees its memory.
 */
public final class MemoryArbiter {
    /** The batches, frames and unspillable state of a typical task. */
    private static final long INTERACTIVE_BYTES_PER_TASK = 1 << 20;

    private static final long BATCH_BYTES_PER_TASK = 2 << 20;
    /** The fraction of the pool that interactive queries within their fair share may use, whatever others hold. */
    private static final double INTERACTIVE_RESERVE =
            PressureThreshold.CEILING.interactive - PressureThreshold.CEILING.withinShare;
    /** The fraction of the pool beyond which the minimum memory of the tasks makes the node ask for fewer of them. */
    private static final double FEW_TASKS_THRESHOLD = 0.15;

    /** Some queries and their reservations. Written under the arbiter's lock. */
    static final class Totals {
        final AtomicInteger queryCount = new AtomicInteger();
        final AtomicLong reservedBytes = new AtomicLong();
    }

    record UserTotals(Totals interactive, Totals batch) {
        Totals getTotals(Workload workload) {
            return workload.interactive() ? interactive : batch;
        }

        long getReservedBytes() {
            return interactive.reservedBytes.get() + batch.reservedBytes.get();
        }

        int getQueryCount() {
            return interactive.queryCount.get() + batch.queryCount.get();
        }
    }

    private final MemoryPool pool;
    private final UserTotals allUsers = new UserTotals(new Totals(), new Totals());
    /** The number of {@link Totals} of users that have a query. */
    private final AtomicInteger shareCount = new AtomicInteger();

    @GuardedBy("this")
    private final Map<String, UserTotals> totalsByUser = new HashMap<>();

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
        long byteCount = computeMinimumBytes(workload, addedTaskCount);
        UserTotals user = totalsByUser.get(workload.user());
        int siblingCount =
                user == null ? 0 : user.getTotals(workload).queryCount.get();
        boolean isWithinShare =
                byteCount <= computeFairShare(shareCount.get() + (siblingCount == 0 ? 1 : 0), siblingCount + 1);
        double fraction = getFraction(PressureThreshold.REJECT, workload, isWithinShare);
        if (user != null && user.getReservedBytes() + byteCount > fraction * workload.memoryLimit()) {
            throw createBusyException(describeUserLimit(workload));
        }
        long committedBytes = Math.max(pool.getUsedBytes(), allUsers.getReservedBytes());
        if (allUsers.getQueryCount() > 0
                && committedBytes + byteCount > fraction * pool.getLimit()
                && !(isWithinShare && fitsInteractiveReserve(workload, byteCount))) {
            throw createBusyException(describePoolLimit());
        }
    }

    /** Reserves the minimum memory of {@code addedTaskCount} tasks, without a check. The caller closes the result. */
    public synchronized QueryMemory openQuery(Workload workload, int addedTaskCount) {
        UserTotals user =
                totalsByUser.computeIfAbsent(workload.user(), _ -> new UserTotals(new Totals(), new Totals()));
        QueryMemory query = new QueryMemory(
                this, workload, user, nextSequence++, addedTaskCount, computeMinimumBytes(workload, addedTaskCount));
        allUsers.getTotals(workload).queryCount.incrementAndGet();
        if (user.getTotals(workload).queryCount.incrementAndGet() == 1) {
            shareCount.incrementAndGet();
        }
        taskCount += addedTaskCount;
        setReservation(query, query.getNeededBytes());
        return query;
    }

    /** Resumes the paused queries that fit, and lets the oldest other one grow to the ceiling. Call it periodically. */
    public void resumeOldestQuery() {
        synchronized (this) {
            if (!resumptions.isEmpty()) {
                resumptions.firstKey().mayExceedPauseThreshold = true;
            }
        }
        resumeQueries();
    }

    /** Returns the number of tasks of the open queries. */
    public synchronized long getTaskCount() {
        return taskCount;
    }

    /** Returns whether new attempts should come with few tasks, so that more of them fit. */
    public synchronized boolean hasMemoryPressure() {
        return taskCount * INTERACTIVE_BYTES_PER_TASK > pool.getLimit() * FEW_TASKS_THRESHOLD
                && allUsers.getReservedBytes() > pool.getLimit() * FEW_TASKS_THRESHOLD;
    }

    MemoryPool getPool() {
        return pool;
    }

    /** Returns the fraction of the pool and of the user's limit at which {@code threshold} applies to {@code query}. */
    double getFraction(PressureThreshold threshold, QueryMemory query, long addedBytes) {
        return getFraction(threshold, query.workload, isWithinShare(query, addedBytes));
    }

    /** Throws MEMORY_LIMIT_EXCEEDED if {@code query} cannot fit by itself, and BUSY if it cannot fit now. */
    void checkCeiling(QueryMemory query, long addedBytes) {
        Workload workload = query.workload;
        long neededBytes = query.getContext().getUsedBytes() + addedBytes;
        if (query.exceedsUserLimit(1, addedBytes)) {
            throw createCeilingException(
                    neededBytes, workload.memoryLimit(), query.user.getQueryCount(), describeUserLimit(workload));
        }
        if (exceedsPoolLimit(PressureThreshold.CEILING, query, addedBytes)) {
            throw createCeilingException(neededBytes, pool.getLimit(), allUsers.getQueryCount(), describePoolLimit());
        }
    }

    /** Makes the reservation of {@code query} follow its use, or else returns the future that ends its pause. */
    @Nullable
    CompletableFuture<?> updateReservation(QueryMemory query) {
        synchronized (this) {
            long neededBytes = query.getNeededBytes();
            if (neededBytes > query.reservedBytes) {
                if (!exceedsPauseThreshold(query)) {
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
            taskCount -= query.taskCount;
            allUsers.getTotals(query.workload).queryCount.decrementAndGet();
            if (query.user.getTotals(query.workload).queryCount.decrementAndGet() == 0) {
                shareCount.decrementAndGet();
            }
            if (query.user.getQueryCount() == 0) {
                totalsByUser.remove(query.workload.user());
            }
        }
        resumeQueries();
    }

    private void resumeQueries() {
        List<CompletableFuture<Void>> due = new ArrayList<>();
        synchronized (this) {
            for (var iterator = resumptions.entrySet().iterator(); iterator.hasNext(); ) {
                var entry = iterator.next();
                QueryMemory query = entry.getKey();
                if (query.mayExceedPauseThreshold
                        || query.getContext().getUsedBytes() <= query.reservedBytes
                        || !exceedsPauseThreshold(query)) {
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
        query.user.getTotals(query.workload).reservedBytes.addAndGet(addedBytes);
        allUsers.getTotals(query.workload).reservedBytes.addAndGet(addedBytes);
    }

    /** A query that is alone under a limit has nothing to wait for. */
    private boolean exceedsPauseThreshold(QueryMemory query) {
        return (allUsers.getQueryCount() > 1 && exceedsPoolLimit(PressureThreshold.PAUSE, query, 0))
                || (query.user.getQueryCount() > 1
                        && query.exceedsUserLimit(getFraction(PressureThreshold.PAUSE, query, 0), 0));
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
        return workload.interactive()
                && allUsers.interactive().reservedBytes.get() + addedBytes <= INTERACTIVE_RESERVE * pool.getLimit();
    }

    private boolean isWithinShare(QueryMemory query, long addedBytes) {
        return query.getContext().getUsedBytes() + addedBytes
                <= computeFairShare(
                        shareCount.get(),
                        query.user.getTotals(query.workload).queryCount.get());
    }

    private double computeFairShare(int activeShareCount, int queryCount) {
        return PressureThreshold.SPILL.aboveShare * pool.getLimit() / activeShareCount / queryCount;
    }

    private static double getFraction(PressureThreshold threshold, Workload workload, boolean isWithinShare) {
        if (!isWithinShare) {
            return threshold.aboveShare;
        }
        return workload.interactive() ? threshold.interactive : threshold.withinShare;
    }

    /** It is at most half of a limit, so that a few idle queries cannot keep an attempt with many tasks out. */
    private long computeMinimumBytes(Workload workload, int queryTaskCount) {
        return Math.min(
                queryTaskCount * (workload.interactive() ? INTERACTIVE_BYTES_PER_TASK : BATCH_BYTES_PER_TASK),
                Math.min(pool.getLimit(), workload.memoryLimit()) / 2);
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

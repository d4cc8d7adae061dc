package dev.zaffre.memory;

import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ScratchDirectories;
import dev.zaffre.common.Units;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The disk space for the spill files of a node's queries. Thread-safe.
 *
 * <p>A query that delivers rows cannot start again, so it must always get the space that it would get alone. It takes that of the
 * restartable queries. Each that delivers has a <em>claim</em>, the most that it may need, and all claims fit together. Growth that
 * would take much of the space is claimed in memory instead, if it fits there.
 */
public final class SpillSpace {
    /** Beyond this fraction of the limit, only users who hold less than an equal share may spill. */
    private static final double FAIR_SHARE_THRESHOLD = 0.9;
    /** Beyond this fraction of the limit, state that fits in memory stays there. */
    private static final double OPTIONAL_SPILL_THRESHOLD = 0.8;

    /** Beyond this fraction of the limit, no result is read ahead. The rest is for the state of operators. */
    private static final double READ_AHEAD_THRESHOLD = 0.5;

    /** Spill files leave this much of the disk, or a tenth of a small one, to the node's other files. */
    private static final long MIN_FREE_BYTES = 1 << 30;

    private final Path directory;
    private final String limitName;
    private final long limit;

    @GuardedBy("this")
    private final Map<String, Long> bytesByUser = new HashMap<>();

    @GuardedBy("this")
    private final Map<QueryMemory, Long> bytesByQuery = new HashMap<>();

    @GuardedBy("this")
    private long usedBytes;

    /** The sum of all releases so far. */
    @GuardedBy("this")
    private long releasedBytes;

    /** A delivering query without an entry claims what it holds. */
    @GuardedBy("this")
    private final Map<QueryMemory, Long> claimsByQuery = new HashMap<>();

    /** It may include closed queries, which hold nothing. */
    @GuardedBy("this")
    private final Set<QueryMemory> deliveringQueries = Collections.newSetFromMap(new WeakHashMap<>());

    /** Results are read ahead one at a time, because only a complete one frees its workers. */
    @GuardedBy("this")
    private @Nullable QueryMemory readAheadQuery;

    @GuardedBy("this")
    private CompletableFuture<Void> readAheadEnd = new CompletableFuture<>();

    /** Creates the space in an existing {@code directory}; {@code limitName} is the setting that error messages name. */
    public SpillSpace(Path directory, String limitName, long limit) {
        this.directory = directory;
        this.limitName = limitName;
        this.limit = limit;
    }

    public Account createAccount(QueryMemory query) {
        return new Account(query);
    }

    public synchronized long getUsedBytes() {
        return usedBytes;
    }

    private long getAvailableDiskBytes() {
        return ScratchDirectories.restoreDirectory(directory).toFile().getUsableSpace() - getDiskReserve();
    }

    /** Returns the limit, or what the disk can hold if that is less. */
    private long computeCapacity() {
        return Math.min(limit, LongMath.saturatedAdd(getUsedBytes(), Math.max(0, getAvailableDiskBytes())));
    }

    private long getDiskReserve() {
        return Math.min(MIN_FREE_BYTES, directory.toFile().getTotalSpace() / 10);
    }

    private synchronized void reserveWithinLimit(QueryMemory query, long byteCount, boolean buffersOutput) {
        String user = query.workload.user();
        long neededBytes = bytesByQuery.getOrDefault(query, 0L) + byteCount;
        boolean mayUseAll = !query.isRestartable()
                || (query.isEmitting() && neededBytes > FAIR_SHARE_THRESHOLD * limit)
                || bytesByUser.getOrDefault(user, 0L) + byteCount <= computeUserShare(user);
        long maxBytes = mayUseAll ? limit : (long) (FAIR_SHARE_THRESHOLD * limit);
        long missingBytes = usedBytes + byteCount - maxBytes;
        if (byteCount > 0 && missingBytes > 0) {
            String limitDescription = "the %s of %s".formatted(limitName, Units.formatSize(limit));
            ZaffreException busy = new ZaffreException(ErrorCode.BUSY, "Other queries use " + limitDescription);
            if (neededBytes > maxBytes || !tryPreempt(query, missingBytes, busy)) {
                boolean mayFitLater = query.isRestartable() && !buffersOutput && isMemoryHeldByDeliveries();
                throw neededBytes > (query.isRestartable() ? maxBytes : FAIR_SHARE_THRESHOLD * limit) && !mayFitLater
                        ? new ZaffreException(
                                ErrorCode.MEMORY_LIMIT_EXCEEDED,
                                "The query fits neither in memory nor in " + limitDescription)
                        : busy;
            }
        }
        addBytes(query, byteCount);
    }

    /** Returns whether the delivering queries hold so much memory that another may exceed the limit only for lack of it. */
    @GuardedBy("this")
    private boolean isMemoryHeldByDeliveries() {
        long heldBytes = deliveringQueries.stream()
                .mapToLong(other -> other.getContext().getUsedBytes())
                .sum();
        return heldBytes > (1 - FAIR_SHARE_THRESHOLD) * limit;
    }

    private synchronized boolean tryStartDelivery(QueryMemory query, long growthBytes, long capacity) {
        if (!query.isRestartable()) {
            return true;
        }
        long heldBytes = getClaim(query);
        long maxClaim = Math.max(heldBytes, (long) (FAIR_SHARE_THRESHOLD * capacity));
        long claim = Math.min(LongMath.saturatedAdd(heldBytes, placeGrowth(query, growthBytes, capacity)), maxClaim);
        long otherBytes = sumClaimsExcept(query);
        if ((claim > 0 && otherBytes > 0 && claim > capacity - otherBytes) || !query.tryMarkDelivering()) {
            query.getArbiter().releaseClaim(query);
            return false;
        }
        claimsByQuery.put(query, claim);
        deliveringQueries.add(query);
        return true;
    }

    private synchronized boolean isSmallGrowth(QueryMemory query, long growthBytes, long capacity) {
        long unclaimedBytes = capacity - sumClaimsExcept(query) - bytesByQuery.getOrDefault(query, 0L);
        return growthBytes == 0 || growthBytes <= unclaimedBytes / 2;
    }

    /** Returns the part of {@code growthBytes} that needs spill space, after claiming memory for the rest. */
    @GuardedBy("this")
    private long placeGrowth(QueryMemory query, long growthBytes, long capacity) {
        return !isSmallGrowth(query, growthBytes, capacity)
                        && query.getArbiter().tryClaimGrowth(query, growthBytes)
                ? 0
                : growthBytes;
    }

    private synchronized void reduceClaimTo(QueryMemory query, long growthBytes, long capacity) {
        Long claim = claimsByQuery.get(query);
        if (claim != null && query.claimedGrowth == 0) {
            long heldBytes = bytesByQuery.getOrDefault(query, 0L);
            claimsByQuery.put(
                    query,
                    Math.min(claim, LongMath.saturatedAdd(heldBytes, placeGrowth(query, growthBytes, capacity))));
        }
    }

    /** Returns the bytes that the other delivering queries hold or may need. */
    @GuardedBy("this")
    private long sumClaimsExcept(QueryMemory query) {
        return Sets.union(bytesByQuery.keySet(), claimsByQuery.keySet()).stream()
                .filter(other -> !other.isRestartable() && !other.equals(query))
                .mapToLong(this::getClaim)
                .sum();
    }

    private synchronized long getClaim(QueryMemory query) {
        return Math.max(bytesByQuery.getOrDefault(query, 0L), claimsByQuery.getOrDefault(query, 0L));
    }

    private synchronized boolean hasSpareBytes(QueryMemory query, long byteCount, double threshold) {
        if (usedBytes + byteCount > threshold * limit) {
            return false;
        }
        return query.isRestartable() || computeRaisedClaim(query, byteCount) <= limit - sumClaimsExcept(query);
    }

    /** An optional spill leaves the rest of a claim to the required ones, unless that claim is the largest possible. */
    @GuardedBy("this")
    private long computeRaisedClaim(QueryMemory query, long byteCount) {
        return Math.min(getClaim(query) + byteCount, Math.max(getClaim(query), (long) (FAIR_SHARE_THRESHOLD * limit)));
    }

    private synchronized boolean tryReserveSpare(QueryMemory query, long byteCount) {
        if (!hasSpareBytes(query, byteCount, OPTIONAL_SPILL_THRESHOLD)) {
            return false;
        }
        if (claimsByQuery.containsKey(query)) {
            claimsByQuery.put(query, computeRaisedClaim(query, byteCount));
        }
        addBytes(query, byteCount);
        return true;
    }

    private synchronized @Nullable CompletableFuture<?> acquireReadAhead(QueryMemory query) {
        if ((readAheadQuery != null && !readAheadQuery.equals(query))
                || !hasSpareBytes(query, 0, READ_AHEAD_THRESHOLD)) {
            return readAheadEnd;
        }
        readAheadQuery = query;
        return null;
    }

    private void endGrowth(QueryMemory query) {
        CompletableFuture<Void> end;
        synchronized (this) {
            claimsByQuery.remove(query);
            query.getArbiter().releaseClaim(query);
            if (!query.equals(readAheadQuery)) {
                return;
            }
            readAheadQuery = null;
            end = readAheadEnd;
            readAheadEnd = new CompletableFuture<>();
        }
        end.complete(null);
    }

    private synchronized void addBytes(QueryMemory query, long byteCount) {
        usedBytes += byteCount;
        releasedBytes += Math.max(0, -byteCount);
        addToEntry(bytesByQuery, query, byteCount);
        addToEntry(bytesByUser, query.workload.user(), byteCount);
    }

    private static <K> void addToEntry(Map<K, Long> bytesByKey, K key, long byteCount) {
        bytesByKey.merge(key, byteCount, Long::sum);
        bytesByKey.remove(key, 0L);
    }

    @GuardedBy("this")
    private double computeUserShare(String user) {
        return FAIR_SHARE_THRESHOLD * limit / (bytesByUser.size() + (bytesByUser.containsKey(user) ? 0 : 1));
    }

    /** Age alone gives no claim to the space of a user who holds less. */
    private synchronized boolean tryPreempt(QueryMemory query, long missingBytes, ZaffreException cause) {
        long minUserBytes = query.isRestartable() ? bytesByUser.getOrDefault(query.workload.user(), 0L) : 0;
        List<Preemption.Holding> replicaLocations = new ArrayList<>();
        for (Map.Entry<QueryMemory, Long> entry : bytesByQuery.entrySet()) {
            if (entry.getKey().isAborted()
                    || bytesByUser.getOrDefault(entry.getKey().workload.user(), 0L) >= minUserBytes) {
                replicaLocations.add(new Preemption.Holding(entry.getKey(), entry.getValue()));
            }
        }
        return Preemption.tryFreeBytes(query, missingBytes, replicaLocations, cause);
    }

    private synchronized long getReleasedBytes() {
        return releasedBytes;
    }

    /** Returns the bytes that other queries hold, and those released since {@link #getReleasedBytes} was {@code earlierReleasedBytes}. */
    private synchronized long countReclaimableBytes(QueryMemory query, long earlierReleasedBytes) {
        return usedBytes - bytesByQuery.getOrDefault(query, 0L) + releasedBytes - earlierReleasedBytes;
    }

    /** The spill files of one query. */
    public final class Account {
        private final QueryMemory query;
        private volatile boolean buffersOutput;

        private Account(QueryMemory query) {
            this.query = query;
        }

        public Path getDirectory() {
            return directory;
        }

        /** Throws MEMORY_LIMIT_EXCEEDED if the query cannot fit by itself, and BUSY if it cannot fit now. */
        public void reserveBytes(long byteCount) {
            reserveWithinLimit(query, byteCount, buffersOutput);
        }

        /** Sets whether the query spills its whole output. If that exceeds the limit, it runs again without doing so instead of waiting. */
        public void setBuffersOutput(boolean isBuffering) {
            buffersOutput = isBuffering;
        }

        /** Reserves {@code byteCount} for a spill that could be left out, unless that could take space which a query needs. */
        public boolean tryReserveSpareBytes(long byteCount) {
            return tryReserveSpare(query, byteCount);
        }

        /** Returns whether {@code growthBytes} is at most half of the unclaimed space, or can be claimed in memory. */
        public boolean hasRoomForGrowth(long growthBytes) {
            return isSmallGrowth(query, growthBytes, computeCapacity())
                    || query.getArbiter().canClaimGrowth(query, growthBytes);
        }

        /**
         * Exempts the query from preemption, with a claim for {@code growthBytes} more until {@link #recordGrowthEnd}, or for as much as
         * one query may use. Returns false if the query is aborted, or its claim does not fit.
         */
        public boolean tryMarkDelivering(long growthBytes) {
            return tryStartDelivery(query, growthBytes, computeCapacity());
        }

        /** Records that a query which has been marked with an unknown growth needs at most {@code growthBytes} more. */
        public void reduceClaim(long growthBytes) {
            reduceClaimTo(query, growthBytes, computeCapacity());
        }

        /** Returns null if the query may spill more of its result only to release its workers, or else a future after which it might. */
        public @Nullable CompletableFuture<?> getReadAheadBlocker() {
            return acquireReadAhead(query);
        }

        /** Records that the query has produced all its rows on this node, or has ended. */
        public void recordGrowthEnd() {
            endGrowth(query);
        }

        public void releaseBytes(long byteCount) {
            addBytes(query, -byteCount);
        }

        /** Returns whether a spill that could be left out is unlikely to fail. */
        public boolean hasRoomFor(long byteCount) {
            return hasSpareBytes(query, byteCount, OPTIONAL_SPILL_THRESHOLD)
                    && !ScratchDirectories.isStalled(directory)
                    && byteCount <= OPTIONAL_SPILL_THRESHOLD * getAvailableDiskBytes();
        }

        /** Throws if writing {@code byteCount} would nearly fill the disk; BUSY if the spill files of other queries are the cause. */
        public void checkDiskSpace(long byteCount) throws IOException {
            long earlierReleasedBytes = getReleasedBytes();
            long missingBytes = byteCount - getAvailableDiskBytes();
            if (missingBytes <= 0) {
                return;
            }
            if (missingBytes > countReclaimableBytes(query, earlierReleasedBytes)) {
                throw new IOException(
                        "only " + Units.formatSize(directory.toFile().getUsableSpace()) + " of the disk is free");
            }
            ZaffreException busy =
                    new ZaffreException(ErrorCode.BUSY, "The spill files of other queries fill " + directory);
            // The write may use half of the reserve until the preempted queries have deleted their files.
            if (!tryPreempt(query, missingBytes, busy) || missingBytes > getDiskReserve() / 2) {
                throw busy;
            }
        }

        /** Returns the error of a failed write, after which another worker may run the attempt. */
        public ZaffreException createWriteFailure(IOException cause) {
            return new ZaffreException(
                    ErrorCode.DISK_FULL,
                    "The query does not fit in memory, and cannot spill to %s: %s".formatted(directory, cause),
                    cause);
        }
    }
}

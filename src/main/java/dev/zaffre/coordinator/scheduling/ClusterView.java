package dev.zaffre.coordinator.scheduling;

import com.google.common.collect.Lists;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.EventClock;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.cluster.WorkerSession;
import dev.zaffre.dispatch.layout.WorkerNumbering;
import dev.zaffre.dispatch.layout.WorkerStates;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A numbering of the workers. Workers fetch a view once, so that the start of a query need not tell them addresses. The health of
 * its members is captured for each attempt.
 */
public final class ClusterView {
    /** A task is added only if the worker has this much query memory for it. */
    private static final long MEMORY_PER_TASK = 32 << 20;

    /** A worker is slow if its scans take this many times as long as the median worker's. */
    private static final double SLOW_FACTOR = 1.2;

    private static final Duration SLOW_WORKERS_LIFETIME = Duration.ofSeconds(1);

    private final long id;
    private final List<WorkerSession> members;
    private final WorkerNumbering numbering;
    private final long medianJoinNanos;
    private final int protocolVersion;
    private final EventClock clock;
    private volatile @Nullable SlowWorkers slowWorkers;

    private record SlowWorkers(BitSet indexes, long nanos) {}

    /** {@code members} are in the order of their ids. */
    ClusterView(long id, List<WorkerSession> members, EventClock clock) {
        this.clock = clock;
        this.id = id;
        this.members = members;
        numbering = new WorkerNumbering(Lists.transform(members, WorkerSession::getId));
        medianJoinNanos = WorkerSession.computeMedian(members, WorkerSession::getJoinNanos);
        protocolVersion = members.stream()
                .mapToInt(member -> member.getConnection().getProtocolVersion())
                .min()
                .orElse(0);
    }

    /** Returns whether the releases of all members support the cluster version {@code version}. */
    public boolean supportsVersion(int version) {
        return protocolVersion >= version;
    }

    public long getId() {
        return id;
    }

    public List<WorkerSession> getMembers() {
        return members;
    }

    /** Returns the index of {@code session}, or NO_WORKER. Another session of the same worker is not a member. */
    public int findIndex(WorkerSession session) {
        int index = findIndex(session.getId());
        return index != WorkerStates.NO_WORKER && members.get(index).equals(session) ? index : WorkerStates.NO_WORKER;
    }

    int findIndex(String workerId) {
        return numbering.findIndex(workerId);
    }

    WorkerNumbering getNumbering() {
        return numbering;
    }

    /** Returns the present state of the members. If none is healthy, the avoided ones count as healthy, or else the unresponsive ones. */
    WorkerStates captureStates(boolean requiresWorker, Set<String> faultyWorkerIds, Set<String> avoidedWorkerIds) {
        // A faulty worker ranks below one that is warming up or drained, but not below one that an attempt would wait
        // for.
        byte maxFaultyShare =
                faultyWorkerIds.isEmpty() || hasUnresponsiveMember() ? WorkerStates.AVOIDED : WorkerStates.UNRESPONSIVE;
        byte[] shares = new byte[members.size()];
        byte[] taskLimits = new byte[members.size()];
        byte maxShare = WorkerStates.UNRESPONSIVE;
        for (int index = 0; index < shares.length; index++) {
            shares[index] = classifyMember(members.get(index), avoidedWorkerIds);
            if (faultyWorkerIds.contains(members.get(index).getId())) {
                shares[index] = (byte) Math.min(shares[index], maxFaultyShare);
            }
            maxShare = (byte) Math.max(maxShare, shares[index]);
        }
        long nowNanos = clock.getNanos();
        for (int index = 0; index < shares.length; index++) {
            WorkerSession member = members.get(index);
            if (shares[index] == maxShare) {
                shares[index] =
                        (byte) Math.max(1, WorkerStates.FULL_SHARE * member.getShare(medianJoinNanos, nowNanos));
            }
            int parallelism = Math.min(member.getParallelism(), Byte.MAX_VALUE);
            taskLimits[index] = (byte) Math.clamp(member.getMemoryLimit() / MEMORY_PER_TASK, 1, parallelism);
        }
        if (requiresWorker && IntStream.range(0, shares.length).allMatch(index -> shares[index] == WorkerStates.LOST)) {
            throw new ZaffreException(ErrorCode.WORKER_LOST, "No worker is connected to the coordinator");
        }
        return new WorkerStates(shares, taskLimits, getSlowWorkers(nowNanos).toByteArray());
    }

    private boolean hasUnresponsiveMember() {
        return members.stream().anyMatch(member -> member.getConnection().isOpen() && !member.isResponsive());
    }

    private static byte classifyMember(WorkerSession member, Set<String> avoidedWorkerIds) {
        if (member.isLost()) {
            return member.getConnection().isOpen() ? WorkerStates.UNRESPONSIVE : WorkerStates.LOST;
        }
        return member.isHealthy() && !avoidedWorkerIds.contains(member.getId())
                ? WorkerStates.FULL_SHARE
                : WorkerStates.AVOIDED;
    }

    private BitSet getSlowWorkers(long nowNanos) {
        SlowWorkers cached = slowWorkers;
        if (cached == null || nowNanos - cached.nanos() > SLOW_WORKERS_LIFETIME.toNanos()) {
            cached = new SlowWorkers(findSlowWorkers(), nowNanos);
            slowWorkers = cached;
        }
        return cached.indexes();
    }

    private BitSet findSlowWorkers() {
        ToLongFunction<WorkerSession> latency = WorkerSession::getScanLatencyNanos;
        double maxNanos = WorkerSession.computeMedian(members, latency) * SLOW_FACTOR;
        BitSet indexes = new BitSet();
        IntStream.range(0, members.size())
                .filter(index -> latency.applyAsLong(members.get(index)) > maxNanos)
                .forEach(indexes::set);
        return indexes;
    }
}

package dev.zaffre.dispatch.layout;

import dev.zaffre.columnar.Hashing;
import dev.zaffre.dispatch.layout.WorkerGrid.Range;
import java.util.List;
import java.util.Set;

/**
 * What a coordinator knew about each worker of a view when an attempt began.
 *
 * @param shares the percentage of its work that a worker takes where another could do it, or {@link #AVOIDED},
 *     {@link #UNRESPONSIVE} or {@link #LOST}; at least one is positive
 * @param taskLimits how many tasks of one fragment are useful on a worker
 * @param slowWorkers the bytes of a BitSet of the workers that should not do work that any other could do
 */
@SuppressWarnings("ArrayRecordComponent") // Each worker parses these for each query; instances are never compared.
public record WorkerStates(byte[] shares, byte[] taskLimits, byte[] slowWorkers) {
    /** The share of a worker that gets no work. */
    public static final byte LOST = -2;

    /** The share of a worker that gets only the splits that no responsive one holds. */
    public static final byte UNRESPONSIVE = -1;

    /** The share of a worker that gets only the splits that no healthy one holds. */
    public static final byte AVOIDED = 0;

    public static final byte FULL_SHARE = 100;
    public static final int NO_WORKER = -1;

    /** Returns the states in which {@code workerIndexes} are lost. */
    WorkerStates withoutWorkers(Set<Integer> workerIndexes) {
        byte[] remainingShares = shares.clone();
        workerIndexes.forEach(index -> remainingShares[index] = LOST);
        return new WorkerStates(remainingShares, taskLimits, slowWorkers);
    }

    public boolean isLost(int workerIndex) {
        return shares[workerIndex] == LOST;
    }

    public boolean isSlow(int workerIndex) {
        int byteIndex = workerIndex / Byte.SIZE;
        return byteIndex < slowWorkers.length && (slowWorkers[byteIndex] >> (workerIndex % Byte.SIZE) & 1) != 0;
    }

    public boolean isHealthy(int workerIndex) {
        return shares[workerIndex] > AVOIDED;
    }

    /** Returns the one of {@code holders} that scans {@code unit}, or {@link #NO_WORKER}. */
    public int chooseHolder(List<Integer> holders, ReadUnit unit) {
        int index = unit.holderIndex();
        int preferred = findHolder(holders, AVOIDED + 1, index);
        if (preferred == NO_WORKER) {
            return findHolder(holders, computeMinShare(holders), index);
        }
        if (Math.floorMod(Hashing.mix(unit.id() + 1), FULL_SHARE) < shares[preferred]) {
            return preferred;
        }
        int alternative = findHolder(holders, AVOIDED + 1, index + 1);
        return shares[alternative] > shares[preferred] ? alternative : preferred;
    }

    /** Returns the share that one of {@code holders} needs to scan their file: all healthy ones do, or else the next best. */
    public int computeMinShare(List<Integer> holders) {
        int maxShare = UNRESPONSIVE;
        for (int holder : holders) {
            maxShare = Math.max(maxShare, shares[holder]);
        }
        return Math.min(maxShare, AVOIDED + 1);
    }

    /** Returns the first worker with a share above {@code minShare}, from {@code offset} in {@code range} on, then after it. */
    int findWorker(Range range, int offset, int minShare) {
        for (int step = 0; step < shares.length; step++) {
            int index = range.start() + (step < range.size() ? (offset + step) % range.size() : step);
            if (shares[index % shares.length] > minShare) {
                return index % shares.length;
            }
        }
        return minShare > AVOIDED ? findWorker(range, offset, AVOIDED) : NO_WORKER;
    }

    /** Returns the holder at {@code index}, cyclically, among those with at least {@code minShare}. */
    private int findHolder(List<Integer> holders, int minShare, int index) {
        int count = 0;
        for (int holder : holders) {
            count += shares[holder] >= minShare ? 1 : 0;
        }
        int remainingCount = count == 0 ? 0 : index % count;
        for (int holder : holders) {
            if (shares[holder] >= minShare && remainingCount-- == 0) {
                return holder;
            }
        }
        return NO_WORKER;
    }
}

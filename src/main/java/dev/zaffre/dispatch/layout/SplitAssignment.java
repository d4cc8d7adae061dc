package dev.zaffre.dispatch.layout;

import dev.zaffre.columnar.Hashing;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The splits that {@code workers} give to the worker {@code primaryIndex}, and who reads them. The holders of a split agree
 * on its reader, because they apply the same rule to equal assignments.
 *
 * @param replacedWorkers the workers whose splits other holders read
 */
public record SplitAssignment(WorkerStates workers, int primaryIndex, Set<Integer> replacedWorkers) {
    /** Returns the one of {@code holders} that reads {@code unit}; NO_WORKER if it has another primary or no replica. */
    public int chooseReader(List<Integer> holders, ReadUnit unit) {
        if (workers.chooseHolder(holders, unit) != primaryIndex) {
            return WorkerStates.NO_WORKER;
        }
        if (!replacedWorkers.contains(primaryIndex)) {
            return primaryIndex;
        }
        List<Integer> replicas = listReplicas(holders);
        return replicas.isEmpty()
                ? WorkerStates.NO_WORKER
                : replicas.get(Math.floorMod(Hashing.mix(unit.id()), replicas.size()));
    }

    /** Returns those of {@code holders} that can read for a replaced worker. */
    public List<Integer> listReplicas(List<Integer> holders) {
        List<Integer> replicas = holders.stream()
                .filter(holder -> !replacedWorkers.contains(holder))
                .toList();
        int minShare = workers.computeMinShare(replicas);
        return replicas.stream()
                .filter(replica -> workers.shares()[replica] >= minShare)
                .toList();
    }

    /** Returns an assignment that has the same readers among {@code holders}, and is equal whatever the others' states are. */
    public SplitAssignment restrictTo(BitSet holders) {
        byte[] shares = new byte[workers.shares().length];
        for (int index = holders.nextSetBit(0); index >= 0; index = holders.nextSetBit(index + 1)) {
            shares[index] = workers.shares()[index];
        }
        return new SplitAssignment(
                new WorkerStates(shares, workers.taskLimits(), workers.slowWorkers()), primaryIndex, replacedWorkers);
    }

    /** Of {@code workers}, only the shares affect the readers. */
    @Override
    public boolean equals(@Nullable Object object) {
        return object instanceof SplitAssignment other
                && primaryIndex == other.primaryIndex
                && replacedWorkers.equals(other.replacedWorkers)
                && Arrays.equals(workers.shares(), other.workers.shares());
    }

    @Override
    public int hashCode() {
        return Objects.hash(primaryIndex, replacedWorkers, Arrays.hashCode(workers.shares()));
    }
}

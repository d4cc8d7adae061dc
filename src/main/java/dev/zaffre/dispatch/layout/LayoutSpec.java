package dev.zaffre.dispatch.layout;

import dev.zaffre.columnar.Hashing;
import dev.zaffre.dispatch.layout.WorkerGrid.Range;
import dev.zaffre.plan.Fragment;
import java.util.List;
import java.util.Map;

/**
 * Everything from which the tasks of an attempt follow. The coordinator sends the same specification to every worker, and
 * each node derives the same {@link TaskLayout} from it, so the coordinator encodes one message whatever the cluster size.
 *
 * @param scansByFragment the work of each SOURCE fragment
 * @param workersByFragment the worker of each SINGLE fragment that must run on a certain one
 * @param seed chooses the column of the {@link WorkerGrid}, and the workers of small fragments
 */
public record LayoutSpec(
        List<Fragment> fragments,
        Map<Integer, ScanSpec> scansByFragment,
        Map<Integer, Integer> workersByFragment,
        WorkerStates workers,
        Limits limits,
        long seed) {

    private static final int MAX_HEAD_DRAW_COUNT = 5;

    /**
     * The values of the coordinator's {@code exchange} settings.
     *
     * @param maxStreamCount {@link #VERSION_11} selects the layouts of that cluster version
     */
    public record Limits(int fanIn, int maxPartitionCount, int rowsPerTask, int maxStreamCount) {
        public static final int VERSION_11 = 0;
        public static final int DEFAULT_MAX_STREAM_COUNT = 320;

        public Limits(int fanIn, int maxPartitionCount, int rowsPerTask) {
            this(fanIn, maxPartitionCount, rowsPerTask, DEFAULT_MAX_STREAM_COUNT);
        }

        public Limits toVersion11() {
            return new Limits(fanIn, maxPartitionCount, rowsPerTask, VERSION_11);
        }

        /** Returns whether {@code maxPartitionCount} bounds only the workers that a task sends to, and not the tasks. */
        boolean sizesByCores() {
            return maxStreamCount != VERSION_11;
        }
    }

    public LayoutSpec withSeed(long otherSeed) {
        return new LayoutSpec(fragments, scansByFragment, workersByFragment, workers, limits, otherSeed);
    }

    public LayoutSpec withFragments(List<Fragment> otherFragments) {
        return new LayoutSpec(otherFragments, scansByFragment, workersByFragment, workers, limits, seed);
    }

    /** Returns a specification in whose grid each row is one worker. */
    public LayoutSpec withoutRelays() {
        Limits flatLimits = new Limits(
                Math.max(limits.fanIn(), workers.shares().length),
                limits.maxPartitionCount(),
                limits.rowsPerTask(),
                limits.maxStreamCount());
        return new LayoutSpec(fragments, scansByFragment, workersByFragment, workers, flatLimits, seed);
    }

    public WorkerGrid getGrid() {
        return new WorkerGrid(workers.shares().length, limits.fanIn());
    }

    /** Returns the query's column, as a fraction of any range. */
    public double getColumn() {
        return drawFraction(0);
    }

    /** Returns the random number, from 0 to 1, that all nodes draw for {@code index}. */
    double drawFraction(int index) {
        return (Hashing.mix(seed + index) >>> 11) * 0x1p-53;
    }

    /** Returns the worker that is {@code shift} indexes after the query's column of {@code range}, or a substitute. */
    int findWorker(Range range, int shift) {
        return findWorkerAt(range, range.toOffset(getColumn()) + shift);
    }

    /**
     * Returns the worker through which {@code range} talks to the coordinator. That needs no connection along the column, so
     * any worker of the range can replace a slow one.
     */
    public int findHead(Range range) {
        int head = findWorker(range, 0);
        for (int draw = 1; draw <= MAX_HEAD_DRAW_COUNT && workers.isSlow(head); draw++) {
            head = findWorkerAt(range, range.toOffset(drawFraction(-range.size() - draw)));
        }
        return head;
    }

    /** Each query draws its own substitute, so that no one worker gets twice the work while another is lost. */
    int findWorkerAt(Range range, int offset) {
        int minShare = (int) (drawFraction(1) * WorkerStates.FULL_SHARE);
        boolean isUsable = workers.shares()[range.start() + offset % range.size()] > minShare;
        return workers.findWorker(range, isUsable ? offset : range.toOffset(drawFraction(-1 - offset)), minShare);
    }
}

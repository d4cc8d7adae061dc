package dev.zaffre.storage.segment;

import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import java.util.Random;

/** Prints the nanoseconds for each row of a chunk in the CPU's cache: to filter it, and to decode the rows that pass. */
public final class ChunkBenchmark {
    private static final int ROW_COUNT = 62_500;
    private static final int REPETITION_COUNT = 2_000;

    private ChunkBenchmark() {}

    public static void main(String[] arguments) {
        MemoryContext memory = MemoryPool.UNLIMITED.createContext();
        for (int width : new int[] {10, 35, 10, 35}) {
            VectorBuilder values = new VectorBuilder(Type.BIGINT, memory);
            new Random(1).longs(ROW_COUNT, 0, 1L << width).forEach(values::appendLong);
            Chunk chunk = ChunkEncoder.encode(values.build(), ROW_COUNT, memory);
            for (double fraction : new double[] {0.0025, 0.025, 0.06, 0.07, 0.125, 0.5, 0.99, 1}) {
                System.out.printf("%d bits, %.2f%% selected: ", width, 100 * fraction);
                measureScan(chunk, (long) (fraction * (1L << width)), new ScratchVector(Type.BIGINT, memory));
            }
        }
    }

    private static void measureScan(Chunk chunk, long maximum, ScratchVector scratch) {
        RowMask mask = new RowMask();
        int[] indexes = new int[4096];
        long filterNanos = Long.MAX_VALUE;
        long decodeNanos = Long.MAX_VALUE;
        for (int repetition = 0; repetition < REPETITION_COUNT; repetition++) {
            long startNanos = System.nanoTime();
            mask.reset(ROW_COUNT);
            ChunkFilters.retainRange(chunk, 0, maximum, false, mask);
            long filteredNanos = System.nanoTime();
            ChunkValues values = ChunkValues.open(chunk, null, mask);
            for (Rows rows = mask.findRows(0, indexes.length, indexes);
                    rows != null;
                    rows = mask.findRows(rows.getEndRow(), indexes.length, indexes)) {
                values.read(rows, scratch);
            }
            filterNanos = Math.min(filterNanos, filteredNanos - startNanos);
            decodeNanos = Math.min(decodeNanos, System.nanoTime() - filteredNanos);
        }
        System.out.printf(
                "filter %.3f, decode %.3f%n", (double) filterNanos / ROW_COUNT, (double) decodeNanos / ROW_COUNT);
    }
}

package dev.zaffre.join.image;

import dev.zaffre.memory.BlockCache;
import dev.zaffre.memory.BlockChecksums;
import dev.zaffre.memory.Buffer;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** For each of the {@code count} numbers of an index, its table row plus one as an int, or 0 if the number is dead. */
public record RowOrder(int count, Buffer tableRows, BlockChecksums checksums) {
    public RowOrder(int count, Buffer tableRows) {
        this(count, tableRows, BlockChecksums.findRegistered(tableRows.address()));
    }

    @FunctionalInterface
    interface KeyVisitor {
        /** {@code number} is {@link WordTable#NO_ROW} if the index lacks {@code word}. */
        void visitKey(int tableRow, long word, int number);
    }

    /**
     * Returns the writer of {@code tableRows} for the {@code keys} of {@code table}. As in an {@link IndexPatch}, those that {@code index}
     * lacks take the following numbers below {@code numberCount}, in table order.
     */
    public static SectionWriter createWriter(KeyIndex index, int numberCount, StagedTable table, List<Integer> keys) {
        long size = 4L * numberCount;
        return SectionWriter.create(size + SectionCursor.MAX_OVERHEAD, cursor -> {
            Buffer tableRows = cursor.take(size);
            PrimitiveIterator.OfInt addedNumbers =
                    IntStream.range(index.getRowCount(), numberCount).iterator();
            visitKeys(index, table, keys, (tableRow, _, number) -> {
                if (number == WordTable.NO_ROW && !addedNumbers.hasNext()) {
                    throw cursor.createCorruptionException("the index lacks the key of table row " + tableRow);
                }
                tableRows.setInt(number == WordTable.NO_ROW ? addedNumbers.nextInt() : number, tableRow + 1);
            });
        });
    }

    /** Looks each non-NULL key of {@code table} up in {@code index}, in table order. */
    static void visitKeys(KeyIndex index, StagedTable table, List<Integer> keys, KeyVisitor visitor) {
        KeyProbe probe = new KeyProbe(IntStream.range(0, keys.size()).boxed().toList(), table.getMaxBatchSize());
        int[] numbers = probe.getFirstRows();
        table.visitBatches(keys, (batch, firstRow) -> {
            int count = probe.loadWords(batch);
            long[] words = probe.getWords();
            index.getTable().findRows(words, count, numbers, ProbeScratch.getForThread(count));
            for (int position = 0; position < count; position++) {
                visitor.visitKey(firstRow + probe.getWordRows()[position], words[position], numbers[position]);
            }
            return true;
        });
    }

    /** Returns whether each number is live and equals its table row. */
    public boolean isIdentity() {
        IntUnaryOperator reader = createReader();
        return IntStream.range(0, count).allMatch(number -> reader.applyAsInt(number) == number);
    }

    /** Returns one thread's function from a number to its table row, or -1 if it is dead. Consecutive reads of a block verify it once. */
    IntUnaryOperator createReader() {
        BlockCache cache = checksums.createCache();
        return number -> cache.readInt(tableRows.slice(4L * number, 4).address()) - 1;
    }
}

package dev.zaffre.storage.segment;

import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The distinct integers or dictionary codes of one column in each block of a split. They are stored as a chunk of integers that has, for
 * each block, a header and then the differences between its ascending values.
 */
public final class BlockValues {
    public static final int BLOCK_ROW_COUNT = 1 << ChunkHeader.DEFAULT_BLOCK_SHIFT;

    /** A header is the count of the values, shifted past these flags. */
    private static final int HAS_NULL = 1;

    private static final int IS_UNKNOWN = 2;
    private static final int FLAG_COUNT = 2;

    private BlockValues() {}

    public static int countBlocks(int rowCount) {
        return Math.ceilDiv(rowCount, BLOCK_ROW_COUNT);
    }

    /** Returns the rows of the block at {@code blockIndex} of a split with {@code rowCount} rows. */
    public static Rows getRows(int blockIndex, int rowCount) {
        int firstRow = blockIndex * BLOCK_ROW_COUNT;
        return Rows.ofRange(firstRow, Math.min(BLOCK_ROW_COUNT, rowCount - firstRow));
    }

    /** Takes the blocks of a split in order. */
    public static final class Writer {
        private final LongArrayList words = new LongArrayList();

        /** The value of each run of equal values in a block. */
        private long[] runValues = {};

        /** Adds a block that has the first {@code rowCount} of {@code values}, in any order and number. */
        public void addBlock(Vector values, int rowCount) {
            runValues = runValues.length < rowCount ? new long[rowCount] : runValues;
            int runCount = 0;
            int flags = 0;
            long previous = 0;
            for (int row = 0; row < rowCount; row++) {
                if (values.isNull(row)) {
                    flags = HAS_NULL;
                } else {
                    long value = values.getLong(row);
                    runValues[runCount] = value;
                    runCount += value != previous || runCount == 0 ? 1 : 0;
                    previous = value;
                }
            }
            // The values of an ordered split come in a few ascending runs, which this sort only merges.
            Arrays.sort(runValues, 0, runCount);
            int headerIndex = words.size();
            words.add(0);
            for (int index = 0; index < runCount; index++) {
                if (index == 0 || runValues[index] != runValues[index - 1]) {
                    words.add(runValues[index] - (index == 0 ? 0 : runValues[index - 1]));
                }
            }
            words.set(headerIndex, (long) (words.size() - headerIndex - 1) << FLAG_COUNT | flags);
        }

        /** Adds a block that may have any value. */
        public void addUnknownBlock() {
            words.add(IS_UNKNOWN);
        }

        /** As for {@link ChunkEncoder#encode}, {@code memory} also keeps temporary buffers. */
        public Chunk encodeBlocks(MemoryContext memory) {
            Buffer integers = memory.allocate((long) Long.BYTES * words.size());
            for (int index = 0; index < words.size(); index++) {
                integers.setLong(index, words.getLong(index));
            }
            return ChunkEncoder.encode(new Vector(Type.BIGINT, integers, null, null), words.size(), memory);
        }
    }

    /** Returns the blocks of a split in order. */
    public static final class Reader {
        private final Vector words;
        private final ScratchVector scratch;
        private final @Nullable Dictionary dictionary;
        private int nextIndex;
        private int valueCount;

        /** The values have {@code type}, and are codes of {@code dictionary} if that is present. */
        public Reader(Chunk chunk, Type type, @Nullable Dictionary dictionary, MemoryContext memory) {
            words = ChunkValues.readAll(chunk, Type.BIGINT, memory);
            scratch = new ScratchVector(type, memory);
            this.dictionary = dictionary;
        }

        /** Returns the {@link #getValueCount} values of the next block, of which only the last may be NULL; absent if it is unknown. */
        public @Nullable Vector readBlock() {
            long header = words.getLong(nextIndex++);
            if ((header & IS_UNKNOWN) != 0) {
                return null;
            }
            int count = (int) (header >>> FLAG_COUNT);
            valueCount = count + (int) (header & HAS_NULL);
            Buffer values = scratch.prepareValues(valueCount);
            long value = 0;
            for (int index = 0; index < count; index++) {
                value += words.getLong(nextIndex++);
                values.setLong(index, value);
            }
            if (valueCount == count) {
                return new Vector(scratch.getType(), values, null, dictionary);
            }
            // A NULL row must have a readable code or row number, as it does in a chunk.
            values.setLong(count, value);
            Buffer nulls = scratch.prepareNulls(valueCount).slice(0, valueCount);
            nulls.fill((byte) 0);
            nulls.setByte(count, (byte) 1);
            return new Vector(scratch.getType(), values, nulls, dictionary);
        }

        /** Returns the rows of the last result of {@link #readBlock}. */
        public int getValueCount() {
            return valueCount;
        }
    }
}

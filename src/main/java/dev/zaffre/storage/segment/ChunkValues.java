package dev.zaffre.storage.segment;

import dev.zaffre.columnar.CommonStep;
import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.PackedBits;
import dev.zaffre.columnar.Packing;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.storage.segment.ChunkHeader.Encoding;
import org.jspecify.annotations.Nullable;

/**
 * Decodes rows of a {@link Chunk} to vectors.
 *
 * @param dictionary gives codes to the entries of the chunk's dictionary, if they fit; or, if a chunk of integers is read as
 *     strings, the dictionary whose codes they are
 * @param mayHaveNulls false if no row that will be read is NULL
 */
public record ChunkValues(Chunk chunk, @Nullable Dictionary dictionary, boolean mayHaveNulls) {
    /** Returns a decoder of the rows of {@code mask}. */
    public static ChunkValues open(Chunk chunk, @Nullable Dictionary dictionary, RowMask mask) {
        return new ChunkValues(chunk, dictionary, ChunkFilters.hasNulls(chunk, mask));
    }

    /** Returns every row of {@code chunk}, flat. Strings point into the chunk. */
    public static Vector readAll(Chunk chunk, Type type, MemoryContext memory) {
        RowMask mask = new RowMask();
        mask.reset(chunk.getRowCount());
        return open(chunk, null, mask).read(Rows.ofRange(0, chunk.getRowCount()), new ScratchVector(type, memory));
    }

    /** Returns the values of {@code rows} with the type of {@code scratch}, valid until that is reused. */
    public Vector read(Rows rows, ScratchVector scratch) {
        int count = rows.getCount();
        Buffer values = scratch.prepareValues(count);
        Buffer nulls = mayHaveNulls ? readNulls(rows, scratch.prepareNulls(count)) : null;
        Encoding encoding = chunk.getHeader().encoding();
        if (encoding == Encoding.STRINGS || encoding == Encoding.WORD_PAIRS) {
            readWordPairs(rows, values);
            return new Vector(scratch.getType(), values, nulls, null);
        }
        readIntegers(rows, values.address());
        if (encoding == Encoding.DICTIONARY) {
            return new Vector(scratch.getType(), values, nulls, resolveEntries(values, count));
        }
        if (encoding == Encoding.SCALED_DOUBLES) {
            divideIntegers(values, count, chunk.getHeader().parameter());
        } else if (encoding == Encoding.FLOATS) {
            widenFloats(values, count);
        } else if (scratch.getType().getLayout() == Layout.INT128) {
            values.copyTo(0, values, 8L * count, 8L * count);
            Packing.extendSigns(values.address() + 8L * count, count, values.address());
        }
        return new Vector(scratch.getType(), values, nulls, dictionary);
    }

    /** Writes the integers of {@code count} rows of {@code block}, from the split's {@code firstRow} on. */
    static void unpackIntegers(Block block, int firstRow, int count, long target) {
        PackedBits.unpack(
                block.getIntegersAddress(),
                block.getWidth(),
                firstRow - block.firstRow(),
                count,
                getBase(block),
                target);
        applyStep(block, target, count);
    }

    private void readIntegers(Rows rows, long target) {
        long[] words = rows.getWords();
        if (words != null) {
            compactIntegers(words, rows.getStartRow(), rows.getEndRow(), target);
            return;
        }
        int[] indexes = rows.getIndexes();
        for (int index = 0, endIndex; index < rows.getCount(); index = endIndex) {
            Block block = chunk.findBlock(rows.getRow(index));
            if (indexes == null) {
                endIndex = rows.findEndIndex(index, block.endRow());
                unpackIntegers(block, rows.getRow(index), endIndex - index, target + 8L * index);
            } else {
                long width = block.getWidth();
                long origin = block.getIntegersAddress() - ((width * block.firstRow()) >>> 3);
                endIndex = PackedBits.gather(
                        origin, width, getBase(block), indexes, index, rows.getCount(), block.endRow(), target);
                applyStep(block, target + 8L * index, endIndex - index);
            }
        }
    }

    private void compactIntegers(long[] words, int firstRow, int endRow, long target) {
        for (int row = firstRow; row < endRow; ) {
            Block block = chunk.findBlock(row);
            int width = block.getWidth();
            long source = block.getIntegersAddress() + PackedBits.getByteCount(width, row - block.firstRow());
            int endWord = Math.ceilDiv(Math.min(endRow, block.endRow()), Long.SIZE);
            int count = PackedBits.compact(source, width, getBase(block), words, row / Long.SIZE, endWord, target);
            applyStep(block, target, count);
            target += 8L * count;
            row = block.endRow();
        }
    }

    private static long getBase(Block block) {
        return block.getStep() == 1 ? block.getMinimum() : 0;
    }

    private static void applyStep(Block block, long address, int count) {
        if (block.getStep() != 1) {
            CommonStep.scaleQuotients(new Buffer(address, 8L * count), count, block.getMinimum(), block.getStep());
        }
    }

    private Buffer readNulls(Rows rows, Buffer flags) {
        int[] indexes = rows.getIndexes();
        for (int index = 0, endIndex; index < rows.getCount(); index = endIndex) {
            Block block = chunk.findBlock(rows.getRow(index));
            endIndex = rows.findEndIndex(index, block.endRow());
            long origin = block.getContent().address() - block.firstRow() / Byte.SIZE;
            if (!block.hasNullBitmap()) {
                flags.slice(index, endIndex - index).fill((byte) (block.isAllNull() ? 1 : 0));
            } else if (indexes == null) {
                Packing.unpackFlags(origin, rows.getRow(index), endIndex - index, flags.address() + index);
            } else {
                gatherFlags(origin, indexes, index, endIndex, flags.address());
            }
        }
        return flags;
    }

    private static void gatherFlags(long bitmap, int[] rows, int firstIndex, int endIndex, long flags) {
        for (int index = firstIndex; index < endIndex; index++) {
            int row = rows[index];
            NativeMemory.setByte(flags + index, (byte) ((NativeMemory.getByte(bitmap + (row >>> 3)) >> (row & 7)) & 1));
        }
    }

    private void readWordPairs(Rows rows, Buffer target) {
        int[] indexes = rows.getIndexes();
        for (int index = 0, endIndex; index < rows.getCount(); index = endIndex) {
            Block block = chunk.findBlock(rows.getRow(index));
            endIndex = rows.findEndIndex(index, block.endRow());
            Buffer pairs = chunk.getWordPairs(block);
            if (indexes == null) {
                pairs.copyTo(
                        16L * (rows.getRow(index) - block.firstRow()), target, 16L * index, 16L * (endIndex - index));
            } else {
                gatherPairs(pairs, block.firstRow(), indexes, index, endIndex, target);
            }
        }
    }

    private static void gatherPairs(
            Buffer pairs, int firstRow, int[] rows, int firstIndex, int endIndex, Buffer target) {
        for (int index = firstIndex; index < endIndex; index++) {
            long word = 2L * (rows[index] - firstRow);
            target.setLong(2L * index, pairs.getLong(word));
            target.setLong(2L * index + 1, pairs.getLong(word + 1));
        }
    }

    /** Replaces entry indexes by codes and returns their dictionary, or else by flat strings. */
    private @Nullable Dictionary resolveEntries(Buffer values, int count) {
        CodeMap codes = dictionary == null ? null : chunk.translateEntries(dictionary);
        if (codes != null && codes.isComplete()) {
            codes.replaceIndexes(values.address(), count);
            return dictionary;
        }
        for (int index = count - 1; index >= 0; index--) {
            Buffer entry = chunk.getEntry((int) values.getLong(index));
            values.setLong(2L * index, entry.address());
            values.setLong(2L * index + 1, entry.size());
        }
        return null;
    }

    private static void divideIntegers(Buffer values, int count, double divisor) {
        for (int index = 0; index < count; index++) {
            values.setLong(index, Double.doubleToRawLongBits(values.getLong(index) / divisor));
        }
    }

    private static void widenFloats(Buffer values, int count) {
        for (int index = 0; index < count; index++) {
            values.setLong(index, Double.doubleToRawLongBits(Float.intBitsToFloat((int) values.getLong(index))));
        }
    }
}

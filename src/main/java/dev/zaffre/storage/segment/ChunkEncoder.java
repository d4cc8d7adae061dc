package dev.zaffre.storage.segment;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.BitPacking;
import dev.zaffre.columnar.CommonStep;
import dev.zaffre.columnar.Gather;
import dev.zaffre.columnar.LongBounds;
import dev.zaffre.columnar.Packing;
import dev.zaffre.columnar.Strings;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.storage.segment.ChunkHeader.Encoding;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Encodes a column as a {@link Chunk}. The bytes depend only on the type and the values, because file ids hash them. */
public final class ChunkEncoder {
    /** A block of long strings has fewer rows, so that reading one row decompresses about this much at most. */
    private static final int MAX_PAYLOAD_SIZE = 256 << 10;

    /** The bytes of 64 rows without their strings: a word of the bitmap, and up to two words for each row. */
    private static final long MAX_BYTES_PER_WORD = Long.BYTES + 16L * Long.SIZE;

    private final IntegerForm form;
    private final @Nullable Buffer nulls;
    private final ChunkHeader header;
    private final MemoryContext scratchMemory;

    private ChunkEncoder(Vector vector, int rowCount, MemoryContext scratchMemory) {
        this.scratchMemory = scratchMemory;
        form = IntegerForm.convert(vector, rowCount, scratchMemory);
        nulls = vector.nulls();
        long rowSize = form.encoding() == Encoding.STRINGS ? Math.max(1, form.stringByteCount() / rowCount) : 1;
        int blockShift = Math.clamp(
                BitPacking.countBits(MAX_PAYLOAD_SIZE / rowSize) - 1L,
                ChunkHeader.MIN_BLOCK_SHIFT,
                ChunkHeader.DEFAULT_BLOCK_SHIFT);
        header = new ChunkHeader(rowCount, form.encoding(), blockShift, form.parameter());
    }

    /** Returns the chunk of the first {@code rowCount} rows, at least one. {@code memory} also keeps temporary buffers, so copy a chunk that lives long. */
    public static Chunk encode(Vector vector, int rowCount, MemoryContext memory) {
        return new Chunk(new ChunkEncoder(vector, rowCount, memory).writeChunk(), memory);
    }

    /** Returns the chunk that repeats row 0 of {@code value}; unless it needs 128 bits, in constant space. A string is at most 1 MB. */
    public static Chunk encodeConstant(Vector value, int rowCount, MemoryContext memory) {
        Chunk oneRow = encode(value, 1, memory);
        ChunkHeader header = oneRow.getHeader();
        if (header.encoding() == Encoding.WORD_PAIRS) {
            try (MemoryContext scratch = memory.createChild()) {
                Buffer words = scratch.allocate(16L * rowCount);
                Gather.gatherValues(2, value.values(), new int[rowCount], rowCount, words, 0);
                return encode(new Vector(value.type(), words, null, null), rowCount, scratch)
                        .copyTo(memory);
            }
        }
        if (oneRow.getBlock(0).getContent().size() > 0) {
            throw new IllegalArgumentException("A constant of type " + value.type() + " needs a payload");
        }
        new ChunkHeader(rowCount, header.encoding(), ChunkHeader.MAX_BLOCK_SHIFT, header.parameter())
                .write(oneRow.getBytes());
        return new Chunk(oneRow.getBytes(), memory);
    }

    private Buffer writeChunk() {
        int entryCount = form.encoding() == Encoding.DICTIONARY ? form.parameter() : 0;
        long stringByteCount =
                entryCount > 0 ? Strings.sumLengths(form.wordPairs(), entryCount) : form.stringByteCount();
        Buffer bytes = scratchMemory.allocate(header.getDictionaryOffset()
                + 4L * (entryCount + 1)
                + MAX_BYTES_PER_WORD * Math.ceilDiv(header.rowCount(), Long.SIZE)
                + stringByteCount);
        bytes.slice(0, header.getDictionaryOffset()).fill((byte) 0);
        header.write(bytes);
        long offset = entryCount > 0 ? writeDictionary(entryCount, bytes) : header.getDictionaryOffset();
        Buffer quotients = scratchMemory.allocate(8L << header.blockShift());
        for (int index = 0; index < header.getBlockCount(); index++) {
            Block block = header.getBlock(bytes.address(), index);
            int nullCount = nulls == null
                    ? 0
                    : Packing.packFlags(nulls.address() + block.firstRow(), block.getRowCount(), quotients.address());
            block.startEntry(Math.toIntExact(offset), nullCount);
            writeIntegers(block, quotients);
            block.finishEntry(writePayload(block));
            offset += block.getContent().size();
        }
        return bytes.slice(0, Objects.checkIndex(offset, Integer.MAX_VALUE));
    }

    /** Returns the end offset. */
    private long writeDictionary(int entryCount, Buffer bytes) {
        Buffer offsets = bytes.slice(header.getDictionaryOffset(), 4L * (entryCount + 1));
        int offset = header.getDictionaryOffset() + (int) offsets.size();
        Strings.concatenate(form.wordPairs().address(), entryCount, 0, bytes.address() + offset);
        for (int index = 0; index < entryCount; index++) {
            offsets.setInt(index, offset);
            offset += (int) form.wordPairs().getLong(2L * index + 1);
        }
        offsets.setInt(entryCount, offset);
        return offset;
    }

    /** Writes the bounds, the bitmap of the NULL rows and the packed integers. */
    private void writeIntegers(Block block, Buffer quotients) {
        int count = block.getRowCount();
        Buffer integers = form.integers().slice(8L * block.firstRow(), 8L * count);
        if (block.isAllNull()) {
            integers.fill((byte) 0);
        } else if (block.hasNullBitmap()) {
            Buffer flags = requireNonNull(nulls).slice(block.firstRow(), count);
            if (form.encoding() != Encoding.STRINGS) {
                replaceNullRows(flags, count, integers);
            }
            long bitmapAddress = block.getContent().address();
            clearBytes(bitmapAddress, block.getIntegersAddress());
            Packing.packFlags(flags.address(), count, bitmapAddress);
        }
        LongBounds bounds = LongBounds.compute(integers, count);
        long minimum = bounds.minimum();
        long span = bounds.maximum() - minimum;
        long step = CommonStep.guessStep(integers, count, minimum, span);
        boolean hasStep = step > 1 && CommonStep.tryDivide(integers, count, minimum, span, step, quotients);
        block.setBounds(minimum, bounds.maximum(), hasStep ? step : 1);
        long endAddress = BitPacking.pack(
                hasStep ? quotients : integers,
                count,
                hasStep ? 0 : minimum,
                block.getWidth(),
                block.getIntegersAddress());
        clearBytes(endAddress, block.getPayloadAddress());
    }

    /** Returns the end address. */
    private long writePayload(Block block) {
        if (form.encoding() == Encoding.STRINGS) {
            return StringBlocks.write(form.wordPairs(), block, scratchMemory);
        }
        if (form.encoding() != Encoding.WORD_PAIRS) {
            return block.getPayloadAddress();
        }
        Buffer payload = new Buffer(block.getPayloadAddress(), 16L * block.getRowCount());
        form.wordPairs().copyTo(16L * block.firstRow(), payload, 0, payload.size());
        return payload.address() + payload.size();
    }

    /** Gives each NULL row the integer of the first other row, so that it does not widen the bounds. */
    private static void replaceNullRows(Buffer flags, int count, Buffer integers) {
        int firstValueRow = 0;
        while (flags.getByte(firstValueRow) != 0) {
            firstValueRow++;
        }
        long replacement = integers.getLong(firstValueRow);
        for (int row = 0; row < count; row++) {
            long nullMask = -flags.getByte(row);
            integers.setLong(row, (integers.getLong(row) & ~nullMask) | (replacement & nullMask));
        }
    }

    private static void clearBytes(long address, long endAddress) {
        new Buffer(address, endAddress - address).fill((byte) 0);
    }
}

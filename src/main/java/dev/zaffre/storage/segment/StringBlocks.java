package dev.zaffre.storage.segment;

import dev.zaffre.columnar.Strings;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import io.airlift.compress.v3.lz4.Lz4Decompressor;
import io.airlift.compress.v3.lz4.Lz4JavaCompressor;

/** Writes and reads the payload of a block of flat strings: their bytes, compressed if that pays. */
final class StringBlocks {
    private static final double MAX_COMPRESSION_RATIO = 0.8;

    private StringBlocks() {}

    /** Writes the payload of {@code block} from the flat {@code strings} of its chunk, and returns the end address. */
    static long write(Buffer strings, Block block, MemoryContext memory) {
        Buffer pairs = strings.slice(16L * block.firstRow(), 16L * block.getRowCount());
        Buffer plain = memory.allocate(Strings.sumLengths(pairs, block.getRowCount()));
        Strings.concatenate(pairs.address(), block.getRowCount(), 0, plain.address());
        // The Java compressor gives the same bytes, and so the same file id, on every platform.
        Lz4JavaCompressor compressor = new Lz4JavaCompressor();
        Buffer compressed = memory.allocate(compressor.maxCompressedLength(Math.toIntExact(plain.size())));
        long size = plain.size() == 0 ? 0 : compressor.compress(plain.asSegment(), compressed.asSegment());
        Buffer payload = plain;
        if (size < MAX_COMPRESSION_RATIO * plain.size()) {
            block.markCompressed();
            payload = compressed.slice(0, size);
        }
        NativeMemory.copy(payload.address(), block.getPayloadAddress(), payload.size());
        memory.free(plain);
        memory.free(compressed);
        return block.getPayloadAddress() + payload.size();
    }

    /** Returns the strings of {@code block} in the STRING layout. */
    static Buffer expand(Block block, MemoryContext memory) {
        int count = block.getRowCount();
        Buffer pairs = memory.allocate(16L * count);
        Buffer lengths = pairs.slice(8L * count, 8L * count);
        ChunkValues.unpackIntegers(block, block.firstRow(), count, lengths.address());
        Buffer plain = block.getPayload();
        long byteCount = sumLengths(lengths, count);
        if (block.isCompressed()) {
            plain = memory.allocate(byteCount);
            Lz4Decompressor.create().decompress(block.getPayload().asSegment(), plain.asSegment());
        }
        writePairs(lengths.address(), count, plain.slice(0, byteCount).address(), pairs.address());
        return pairs;
    }

    /** Returns the bytes that {@link #expand} allocates. */
    static long computeExpandedSize(Block block, MemoryContext scratchMemory) {
        int count = block.getRowCount();
        long byteCount = 16L * count;
        if (block.isCompressed()) {
            Buffer lengths = scratchMemory.allocate(8L * count);
            ChunkValues.unpackIntegers(block, block.firstRow(), count, lengths.address());
            byteCount += sumLengths(lengths, count);
            scratchMemory.free(lengths);
        }
        return byteCount;
    }

    private static long sumLengths(Buffer lengths, int count) {
        long sum = 0;
        for (int row = 0; row < count; row++) {
            sum += lengths.getLong(row);
        }
        return sum;
    }

    /** {@code lengths} may be the second half of {@code pairs}. */
    private static void writePairs(long lengths, int count, long stringAddress, long pairs) {
        for (int row = 0; row < count; row++) {
            long length = NativeMemory.getLong(lengths + 8L * row);
            NativeMemory.setLong(pairs + 16L * row, stringAddress);
            NativeMemory.setLong(pairs + 16L * row + 8, length);
            stringAddress += length;
        }
    }
}

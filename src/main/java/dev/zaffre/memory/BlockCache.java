package dev.zaffre.memory;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A write-back LRU cache of verified copies of the blocks of mapped files. Any access to a mapping may read its page from the disk
 * again, so only the bytes of a copy are those that were verified. An address outside the files is accessed directly. Not thread-safe.
 */
public final class BlockCache {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private static final class Block {
        BlockChecksums checksums = BlockChecksums.NONE;
        byte[] bytes = {};
        long startAddress;
        /** 0 if the block is unused. */
        long endAddress;

        long lastAccessIndex;
        boolean isDirty;

        int getOffset(long address) {
            return (int) (address - startAddress);
        }

        void writeBack() {
            if (isDirty) {
                checksums.writeBlock(startAddress, bytes);
                isDirty = false;
            }
        }
    }

    private final Block[] blocks;
    private final LongFunction<BlockChecksums> findChecksums;
    private long accessCount;

    /**
     * Creates an empty cache.
     *
     * @param blockCount at least 2 for a copy from a file to a file
     * @param findChecksums returns the checksums of the file at an address, or {@link BlockChecksums#NONE}
     */
    public BlockCache(int blockCount, LongFunction<BlockChecksums> findChecksums) {
        this.findChecksums = findChecksums;
        blocks = new Block[blockCount];
        Arrays.setAll(blocks, _ -> new Block());
    }

    /** Returns the 8 bytes at {@code address}, which need not be aligned. */
    public long readLong(long address) {
        Block block = findBlock(address);
        if (block == null) {
            return NativeMemory.getLong(address);
        }
        long missingByteCount = address + Long.BYTES - block.endAddress;
        if (missingByteCount <= 0) {
            return (long) WORDS.get(block.bytes, block.getOffset(address));
        }
        long boundary = block.endAddress;
        long shift = Byte.SIZE * missingByteCount;
        return (readLong(boundary - Long.BYTES) >>> shift) | (readLong(boundary) << (Long.SIZE - shift));
    }

    /** Returns the 4 bytes at {@code address}, which must be aligned, so that they are in one block. */
    public int readInt(long address) {
        Block block = findBlock(address);
        return block == null ? NativeMemory.getInt(address) : (int) INTS.get(block.bytes, block.getOffset(address));
    }

    public void copyBytes(long sourceAddress, long targetAddress, long byteCount) {
        for (long offset = 0; offset < byteCount; ) {
            offset += copyWithinBlocks(sourceAddress + offset, targetAddress + offset, byteCount - offset);
        }
    }

    public void flushBlocks() {
        Arrays.stream(blocks).forEach(Block::writeBack);
    }

    /** Drops the blocks of the file of {@code checksums} without writing them. It must precede the unmapping. */
    public void discardBlocks(BlockChecksums checksums) {
        Arrays.setAll(blocks, index -> blocks[index].checksums == checksums ? new Block() : blocks[index]);
    }

    /** Copies up to the next block boundary of either side, and returns the count of copied bytes. */
    private long copyWithinBlocks(long sourceAddress, long targetAddress, long maxByteCount) {
        Block source = findBlock(sourceAddress);
        Block target = findBlock(targetAddress);
        long count = source == null ? maxByteCount : Math.min(maxByteCount, source.endAddress - sourceAddress);
        if (target != null) {
            count = Math.min(count, target.endAddress - targetAddress);
            target.isDirty = true;
        }
        MemorySegment.copy(
                source == null ? NativeMemory.ALL : MemorySegment.ofArray(source.bytes),
                source == null ? sourceAddress : source.getOffset(sourceAddress),
                target == null ? NativeMemory.ALL : MemorySegment.ofArray(target.bytes),
                target == null ? targetAddress : target.getOffset(targetAddress),
                count);
        return count;
    }

    /** Returns the copy of the block at {@code address}; absent if that is in no file. */
    private @Nullable Block findBlock(long address) {
        for (Block block : blocks) {
            if (address >= block.startAddress && address < block.endAddress) {
                block.lastAccessIndex = ++accessCount;
                return block;
            }
        }
        BlockChecksums checksums = findChecksums.apply(address);
        return checksums == BlockChecksums.NONE ? null : loadBlock(checksums, address);
    }

    private Block loadBlock(BlockChecksums checksums, long address) {
        Block block = evictBlock();
        Buffer range = checksums.getBlock(address);
        if (block.bytes.length != range.size()) {
            block.bytes = new byte[(int) range.size()];
        }
        checksums.readBlock(range.address(), block.bytes);
        block.checksums = checksums;
        block.startAddress = range.address();
        block.endAddress = range.address() + range.size();
        block.lastAccessIndex = ++accessCount;
        return block;
    }

    private Block evictBlock() {
        Block oldest = blocks[0];
        for (Block block : blocks) {
            oldest = block.lastAccessIndex < oldest.lastAccessIndex ? block : oldest;
        }
        oldest.writeBack();
        oldest.endAddress = 0;
        return oldest;
    }
}

package dev.zaffre.execution.window;

import dev.zaffre.memory.BlockChecksums;
import dev.zaffre.memory.Buffer;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.BitSet;

/**
 * A mapped temporary file of a window. A block is verified before it is read, so that no wrong string address is followed, and again
 * after the reads, because its page may have been reclaimed and read back in between.
 */
final class MappedBuffer implements AutoCloseable {
    private static final int BLOCK_SIZE_LOG2 = 12;
    static final int BLOCK_SIZE = 1 << BLOCK_SIZE_LOG2;

    private static final Buffer ZERO_BLOCK =
            new Buffer(Arena.global().allocate(BLOCK_SIZE).address(), BLOCK_SIZE);

    private final Buffer content;
    private final Arena arena;
    private final BlockChecksums checksums;
    private final BitSet readBlocks = new BitSet();

    /** Takes over {@code arena}, which maps {@code content}: whole blocks of zeros, of a file in {@code directory}. */
    MappedBuffer(Buffer content, Arena arena, Path directory) {
        this.content = content;
        this.arena = arena;
        checksums = new BlockChecksums(content, BLOCK_SIZE_LOG2, () -> directory);
        for (long offset = 0; offset < content.size(); offset += BLOCK_SIZE) {
            checksums.updateRange(content.address() + offset, ZERO_BLOCK);
        }
    }

    boolean containsAddress(long address) {
        return checksums.containsAddress(address);
    }

    void beginRead(long address, long size) {
        for (int index = getBlockIndex(address); index <= getBlockIndex(address + size - 1); index++) {
            if (!readBlocks.get(index)) {
                checksums.verifyBlock(index);
                readBlocks.set(index);
            }
        }
    }

    boolean hasReads() {
        return !readBlocks.isEmpty();
    }

    void endReads() {
        readBlocks.stream().forEach(checksums::verifyBlock);
        readBlocks.clear();
    }

    /** Runs {@code writer}, which may change {@code target} and its padding. */
    void writeRange(Buffer target, Runnable writer) {
        long start = (long) BLOCK_SIZE * getBlockIndex(target.address());
        long end = BLOCK_SIZE * (getBlockIndex(target.address() + target.size() + Buffer.PADDING - 1) + 1L);
        Buffer blocks = content.slice(start, end - start);
        checksums.verifyRange(blocks.address(), blocks.size());
        writer.run();
        checksums.updateRange(blocks.address(), blocks);
    }

    @Override
    public void close() {
        checksums.close();
        arena.close();
    }

    private int getBlockIndex(long address) {
        return Math.toIntExact(checksums.getBlockIndex(address));
    }
}

package dev.zaffre.execution.window;

import dev.zaffre.memory.BlockChecksums;
import dev.zaffre.memory.Buffer;
import java.lang.foreign.Arena;
import java.nio.file.Path;

/** A mapped temporary file of a window, with the checksums of its blocks. */
final class MappedBuffer implements AutoCloseable {
    private static final int BLOCK_SIZE_LOG2 = 12;
    static final int BLOCK_SIZE = 1 << BLOCK_SIZE_LOG2;

    private static final Buffer ZERO_BLOCK =
            new Buffer(Arena.global().allocate(BLOCK_SIZE).address(), BLOCK_SIZE);

    private final Arena arena;
    private final BlockChecksums checksums;

    /** Takes over {@code arena}, which maps {@code content}: whole blocks of zeros, of a file in {@code directory}. */
    MappedBuffer(Buffer content, Arena arena, Path directory) {
        this.arena = arena;
        checksums = new BlockChecksums(content, BLOCK_SIZE_LOG2, () -> directory);
        for (long offset = 0; offset < content.size(); offset += BLOCK_SIZE) {
            checksums.updateRange(content.address() + offset, ZERO_BLOCK);
        }
    }

    BlockChecksums getChecksums() {
        return checksums;
    }

    @Override
    public void close() {
        checksums.close();
        arena.close();
    }
}

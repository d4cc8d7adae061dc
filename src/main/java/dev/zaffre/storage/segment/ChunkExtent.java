package dev.zaffre.storage.segment;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Where a {@link Chunk} is in a file. The header, which {@code headerChecksum} covers, has the checksums of the blocks. */
public record ChunkExtent(long offset, int size, int headerSize, int headerChecksum) {
    /** Reading this many unneeded bytes costs about as much as another request. */
    public static final int MAX_GAP_SIZE = 16 << 10;

    /**
     * Reads and verifies the chunk. With a {@code mask}, only the blocks of its rows are read, and no other row may be used.
     */
    public Chunk readChunk(ByteSource source, @Nullable RowMask mask, MemoryContext memory) throws IOException {
        Buffer bytes = memory.allocate(size);
        try {
            RowMask rows = size - headerSize <= MAX_GAP_SIZE ? null : mask;
            readRange(source, bytes, 0, rows == null ? size : headerSize);
            verifyChecksum(bytes.slice(0, headerSize), headerChecksum, 0);
            Chunk chunk = new Chunk(bytes, memory);
            List<Block> blocks = new ArrayList<>();
            for (int index = 0; index < chunk.getBlockCount(); index++) {
                if (rows == null || rows.hasRows(chunk.getBlock(index))) {
                    blocks.add(chunk.getBlock(index));
                }
            }
            if (rows != null) {
                readBlocks(source, bytes, blocks);
            }
            for (Block block : blocks) {
                verifyChecksum(
                        bytes.slice(block.getOffset(), block.getContent().size()),
                        block.getChecksum(),
                        block.getOffset());
            }
            return chunk;
        } catch (IOException e) {
            memory.free(bytes);
            throw e;
        }
    }

    static int computeChecksum(Buffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.asByteBuffer());
        return (int) checksum.getValue();
    }

    /** Reads blocks that are close to each other with one request. */
    private void readBlocks(ByteSource source, Buffer bytes, List<Block> blocks) throws IOException {
        int firstIndex = 0;
        for (int index = 0; index < blocks.size(); index++) {
            long end = blocks.get(index).getOffset()
                    + blocks.get(index).getContent().size();
            if (index + 1 == blocks.size() || blocks.get(index + 1).getOffset() - end > MAX_GAP_SIZE) {
                readRange(source, bytes, blocks.get(firstIndex).getOffset(), end);
                firstIndex = index + 1;
            }
        }
    }

    private void readRange(ByteSource source, Buffer bytes, long start, long end) throws IOException {
        source.readFully(offset + start, bytes.slice(start, end - start));
    }

    private void verifyChecksum(Buffer bytes, int expectedChecksum, long start) throws IOException {
        if (computeChecksum(bytes) != expectedChecksum) {
            throw new IOException("the block at offset " + (offset + start) + " does not match its checksum");
        }
    }
}

package dev.zaffre.memory;

import java.util.ArrayList;
import java.util.List;

/** A bump allocator for string bytes and other small items. Addresses stay valid until {@link #reset}. */
public final class ByteArena {
    private static final int MIN_CHUNK_SIZE = 4 << 10;
    private static final int MAX_CHUNK_SIZE = 256 << 10;

    private final MemoryContext memory;
    private final List<Buffer> chunks = new ArrayList<>();
    private long nextAddress;
    private long endAddress = -1;
    private long allocatedBytes;

    public ByteArena(MemoryContext memory) {
        this.memory = memory;
    }

    /** Returns the address of {@code byteCount} bytes. {@link Buffer#PADDING} more may be overwritten until the next call. */
    public long allocate(long byteCount) {
        if (nextAddress + byteCount > endAddress) {
            addChunk(byteCount);
        }
        long address = nextAddress;
        nextAddress += byteCount;
        allocatedBytes += byteCount;
        return address;
    }

    /** Returns the bytes handed out since the last reset. */
    public long getAllocatedBytes() {
        return allocatedBytes;
    }

    /** Invalidates every address, and frees all chunks but the last. */
    public void reset() {
        if (!chunks.isEmpty()) {
            Buffer lastChunk = chunks.removeLast();
            chunks.forEach(memory::free);
            chunks.clear();
            useChunk(lastChunk);
        }
        allocatedBytes = 0;
    }

    /** Invalidates every address, and frees all chunks. */
    public void release() {
        chunks.forEach(memory::free);
        chunks.clear();
        nextAddress = 0;
        endAddress = -1;
        allocatedBytes = 0;
    }

    private void addChunk(long minimumSize) {
        long doubledSize =
                chunks.isEmpty() ? MIN_CHUNK_SIZE : 2 * (chunks.getLast().size() + Buffer.PADDING);
        useChunk(memory.allocate(Math.max(minimumSize, Math.min(doubledSize, MAX_CHUNK_SIZE) - Buffer.PADDING)));
    }

    private void useChunk(Buffer chunk) {
        chunks.add(chunk);
        nextAddress = chunk.address();
        endAddress = chunk.address() + chunk.size();
    }
}

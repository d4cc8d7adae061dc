package dev.zaffre.execution.window;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.SpillSpace;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;

/** Allocates buffers in an operator's memory while that has room, and otherwise in mapped temporary files. */
final class SpillableMemory implements AutoCloseable {
    /** A smaller buffer is never a file, so its allocation does not block. */
    static final int MIN_FILE_SIZE = 256 << 10;

    private final MemoryContext memory;
    private final SpillSpace.Account spillAccount;
    private final Map<Buffer, Arena> mappings = new HashMap<>();
    private long reservedBytes;

    SpillableMemory(OperatorContext context) {
        memory = context.getMemory();
        spillAccount = context.getFragment().spillAccount();
    }

    @SuppressWarnings("MustBeClosedChecker") // The mappings are closed with their buffers.
    Buffer allocate(long size) {
        if (size < MIN_FILE_SIZE || memory.canGrow(size)) {
            return memory.allocate(size);
        }
        spillAccount.reserveBytes(size);
        reservedBytes += size;
        Arena mapping = Arena.ofShared();
        try {
            Buffer buffer = new Buffer(mapFile(size + Buffer.PADDING, mapping), size);
            mappings.put(buffer, mapping);
            return buffer;
        } catch (IOException e) {
            mapping.close();
            throw new ZaffreException(
                    ErrorCode.DISK_FULL,
                    "Cannot store a window's partition in " + spillAccount.getDirectory() + ": " + e.getMessage(),
                    e);
        }
    }

    /** Frees {@code buffer}, and returns one of {@code size} bytes that starts with its content. */
    Buffer grow(Buffer buffer, long size) {
        Buffer grown = allocate(size);
        buffer.copyTo(0, grown, 0, buffer.size());
        free(buffer);
        return grown;
    }

    void free(Buffer buffer) {
        Arena mapping = mappings.remove(buffer);
        if (mapping == null) {
            memory.free(buffer);
            return;
        }
        mapping.close();
        spillAccount.releaseBytes(buffer.size());
        reservedBytes -= buffer.size();
    }

    /** Deletes the files. The other buffers are freed with the operator's memory. */
    @Override
    public void close() {
        mappings.values().forEach(Arena::close);
        mappings.clear();
        spillAccount.releaseBytes(reservedBytes);
        reservedBytes = 0;
    }

    /** Returns the address of a new file. It is written first, because a full disk gives a mapped page no IOException. */
    private long mapFile(long size, Arena mapping) throws IOException {
        spillAccount.checkDiskSpace(size);
        Path path = Files.createTempFile(spillAccount.getDirectory(), "window-", "");
        try (FileChannel file = FileChannel.open(
                path, StandardOpenOption.READ, StandardOpenOption.WRITE, StandardOpenOption.DELETE_ON_CLOSE)) {
            ByteBuffer zeros = ByteBuffer.allocate(MIN_FILE_SIZE);
            for (long position = 0; position < size; ) {
                position += file.write(zeros.clear().limit((int) Math.min(MIN_FILE_SIZE, size - position)));
            }
            return file.map(FileChannel.MapMode.READ_WRITE, 0, size, mapping).address();
        }
    }
}

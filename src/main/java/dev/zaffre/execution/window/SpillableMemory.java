package dev.zaffre.execution.window;

import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Vector;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Allocates buffers in an operator's memory while that has room, and otherwise in mapped temporary files. To verify those, each
 * write goes through {@link #writeRange}, and each read lies between {@link #beginRead} and {@link #endReads}.
 */
final class SpillableMemory implements AutoCloseable {
    /** A smaller buffer is never a file, so its allocation does not block. */
    static final int MIN_FILE_SIZE = 256 << 10;

    private static final int COPY_STEP_SIZE = 256 << 10;

    private final MemoryContext memory;
    private final SpillSpace.Account spillAccount;
    private final NavigableMap<Long, MappedBuffer> mappings = new TreeMap<>();
    private final List<MappedBuffer> readMappings = new ArrayList<>();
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
            long fileSize = Math.ceilDiv(size + Buffer.PADDING, MappedBuffer.BLOCK_SIZE) * MappedBuffer.BLOCK_SIZE;
            Buffer content = new Buffer(mapFile(fileSize, mapping), fileSize);
            mappings.put(content.address(), new MappedBuffer(content, mapping, spillAccount.getDirectory()));
            return content.slice(0, size);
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
        for (long offset = 0; offset < buffer.size(); offset += COPY_STEP_SIZE) {
            Buffer source = buffer.slice(offset, Math.min(COPY_STEP_SIZE, buffer.size() - offset));
            Buffer target = grown.slice(offset, source.size());
            beginRead(source.address(), source.size());
            writeRange(target, () -> source.copyTo(0, target, 0, source.size()));
            endReads();
        }
        free(buffer);
        return grown;
    }

    boolean hasFiles() {
        return !mappings.isEmpty();
    }

    /** Runs {@code writer}, which may change {@code target} and its padding. */
    void writeRange(Buffer target, Runnable writer) {
        MappedBuffer mapping = findMapping(target.address());
        if (mapping == null) {
            writer.run();
        } else {
            mapping.writeRange(target, writer);
        }
    }

    /** Verifies {@code size} bytes at {@code address}, if they are in a file. What is read from them is valid after {@link #endReads}. */
    void beginRead(long address, long size) {
        MappedBuffer mapping = findMapping(address);
        if (mapping != null && size > 0) {
            if (!mapping.hasReads()) {
                readMappings.add(mapping);
            }
            mapping.beginRead(address, size);
        }
    }

    /** Applies {@link #beginRead} to {@code count} rows of the flat {@code column}, from {@code firstRow} on. */
    void beginRowReads(Vector column, int firstRow, int count) {
        if (!hasFiles()) {
            return;
        }
        long valueSize = (long) Long.BYTES * column.getWordCount();
        beginRead(column.values().address() + firstRow * valueSize, count * valueSize);
        if (column.nulls() != null) {
            beginRead(column.nulls().address() + firstRow, count);
        }
        for (int row = firstRow; column.getLayout() == Layout.STRING && row < firstRow + count; row++) {
            beginRead(column.getStringAddress(row), column.getStringLength(row));
        }
    }

    /** Throws DATA_CORRUPT if any bytes have changed since their {@link #beginRead}. */
    void endReads() {
        readMappings.forEach(MappedBuffer::endReads);
        readMappings.clear();
    }

    void free(Buffer buffer) {
        MappedBuffer mapping = mappings.remove(buffer.address());
        if (mapping == null) {
            memory.free(buffer);
            return;
        }
        try (mapping) {
            mapping.endReads();
        }
        spillAccount.releaseBytes(buffer.size());
        reservedBytes -= buffer.size();
    }

    /** Deletes the files. The other buffers are freed with the operator's memory. */
    @Override
    public void close() {
        mappings.values().forEach(MappedBuffer::close);
        mappings.clear();
        spillAccount.releaseBytes(reservedBytes);
        reservedBytes = 0;
    }

    private @Nullable MappedBuffer findMapping(long address) {
        Map.Entry<Long, MappedBuffer> entry = hasFiles() ? mappings.floorEntry(address) : null;
        return entry != null && entry.getValue().containsAddress(address) ? entry.getValue() : null;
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

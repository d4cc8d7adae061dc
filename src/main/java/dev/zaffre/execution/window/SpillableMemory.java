package dev.zaffre.execution.window;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Strings;
import dev.zaffre.columnar.Vector;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.memory.BlockCache;
import dev.zaffre.memory.BlockChecksums;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.memory.SpillSpace;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Allocates buffers in an operator's memory while that has room, and otherwise in mapped temporary files. Those are
 * verified, so while there are files, each access to a buffer must go through a method of this class.
 */
final class SpillableMemory implements AutoCloseable {
    /** A smaller buffer is never a file, so its allocation does not block. */
    static final int MIN_FILE_SIZE = 256 << 10;

    /** Above the count of positions that one function reads in turns: the values, NULL flags and strings of three rows, and a state. */
    private static final int CACHED_BLOCK_COUNT = 16;

    private final MemoryContext memory;
    private final SpillSpace.Account spillAccount;
    private final NavigableMap<Long, MappedBuffer> mappings = new TreeMap<>();
    private final BlockCache cache = new BlockCache(CACHED_BLOCK_COUNT, this::findChecksums);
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
        copyBytes(buffer.address(), grown.address(), buffer.size());
        free(buffer);
        return grown;
    }

    boolean hasFiles() {
        return !mappings.isEmpty();
    }

    void copyBytes(long sourceAddress, long targetAddress, long byteCount) {
        if (hasFiles()) {
            cache.copyBytes(sourceAddress, targetAddress, byteCount);
        } else {
            NativeMemory.copy(sourceAddress, targetAddress, byteCount);
        }
    }

    long readLong(Buffer buffer, long index) {
        return hasFiles()
                ? cache.readLong(buffer.slice(Long.BYTES * index, Long.BYTES).address())
                : buffer.getLong(index);
    }

    double readDouble(Vector column, int row) {
        return Double.longBitsToDouble(readLong(column.values(), row));
    }

    boolean isNull(Vector column, int row) {
        Buffer nulls = column.nulls();
        return (nulls != null && hasFiles())
                ? (byte) cache.readLong(nulls.slice(row, 1).address()) != 0
                : column.isNull(row);
    }

    /** As {@link Strings#copyAll}. The bytes may be in files, but {@code strings} itself must not be. */
    void copyStrings(Buffer strings, int count, long targetAddress) {
        if (!hasFiles()) {
            Strings.copyAll(strings, count, targetAddress);
            return;
        }
        long address = targetAddress;
        for (int index = 0; index < count; index++) {
            long length = strings.getLong(2L * index + 1);
            cache.copyBytes(strings.getLong(2L * index), address, length);
            strings.setLong(2L * index, address);
            address += length;
        }
    }

    /** Returns the row count of {@link Batch#sliceWithin}. It reads unverified string lengths, which decide no value. */
    int countRowsWithin(Batch rows, long maxByteCount) {
        cache.flushBlocks();
        return rows.sliceWithin(0, rows.rowCount(), maxByteCount).rowCount();
    }

    /** Returns a copy in {@code target} of the first {@code count} rows of the flat {@code column}. */
    Vector copyRows(Vector column, int count, ScratchVector target) {
        Buffer values = target.prepareValues(count);
        copyBytes(column.values().address(), values.address(), (long) Long.BYTES * column.getWordCount() * count);
        if (column.getLayout() == Layout.STRING) {
            copyStrings(values, count, target.allocateStringBytes(Strings.sumLengths(values, count)));
        }
        Buffer nulls = null;
        if (column.nulls() != null) {
            nulls = target.prepareNulls(count);
            copyBytes(column.nulls().address(), nulls.address(), count);
        }
        return new Vector(column.type(), values, nulls, null);
    }

    void free(Buffer buffer) {
        MappedBuffer mapping = mappings.remove(buffer.address());
        if (mapping == null) {
            memory.free(buffer);
            return;
        }
        cache.discardBlocks(mapping.getChecksums());
        mapping.close();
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

    private BlockChecksums findChecksums(long address) {
        Map.Entry<Long, MappedBuffer> entry = mappings.floorEntry(address);
        return entry != null && entry.getValue().getChecksums().containsAddress(address)
                ? entry.getValue().getChecksums()
                : BlockChecksums.NONE;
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

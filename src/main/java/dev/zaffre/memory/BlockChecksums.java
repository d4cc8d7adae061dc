package dev.zaffre.memory;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/**
 * The checksums of the blocks of a mapped file. The kernel may reclaim a mapped page and read it back from the disk at any time,
 * so a reader verifies the blocks that it has read before it uses their bytes. Several threads may verify at once.
 */
public final class BlockChecksums implements AutoCloseable {
    /** Verifies nothing, for memory that is not read from a file. */
    public static final BlockChecksums NONE = new BlockChecksums(Buffer.EMPTY, 0, () -> {
        throw new IllegalStateException("NONE has no blocks");
    });

    private static final NavigableMap<Long, BlockChecksums> REGISTERED_BY_ADDRESS = new ConcurrentSkipListMap<>();

    private final Buffer content;
    private final int blockSizeLog2;
    private final Supplier<Path> reportDamage;
    private final MemoryContext memory = MemoryPool.UNLIMITED.createContext();
    private final Buffer checksums;

    /**
     * Creates checksums that are undefined until {@link #updateRange}.
     *
     * @param reportDamage runs for a block that does not match, and returns the directory of the file
     */
    public BlockChecksums(Buffer content, int blockSizeLog2, Supplier<Path> reportDamage) {
        this.content = content;
        this.blockSizeLog2 = blockSizeLog2;
        this.reportDamage = reportDamage;
        checksums = content.size() == 0
                ? Buffer.EMPTY
                : memory.allocate(Integer.BYTES * Math.ceilDiv(content.size(), 1L << blockSizeLog2));
    }

    /** Returns the registered checksums whose content includes {@code address}, or {@link #NONE}. */
    public static BlockChecksums findRegistered(long address) {
        Map.Entry<Long, BlockChecksums> entry = REGISTERED_BY_ADDRESS.floorEntry(address);
        return entry != null && entry.getValue().containsAddress(address) ? entry.getValue() : NONE;
    }

    /** Makes {@link #findRegistered} return these checksums until {@link #close}, which must precede the unmapping. */
    public void registerContent() {
        REGISTERED_BY_ADDRESS.put(content.address(), this);
    }

    public boolean containsAddress(long address) {
        return address >= content.address() && address - content.address() < content.size();
    }

    public long getBlockIndex(long address) {
        return (address - content.address()) >> blockSizeLog2;
    }

    /** Records that the content from {@code address}, at which a block starts, is the whole blocks of {@code bytes}. */
    public void updateRange(long address, Buffer bytes) {
        for (long index = 0; index << blockSizeLog2 < bytes.size(); index++) {
            checksums.setInt(getBlockIndex(address) + index, computeChecksum(bytes, index));
        }
    }

    /** Throws DATA_CORRUPT unless the blocks of the {@code size} bytes at {@code address} are intact. */
    public void verifyRange(long address, long size) {
        if (this != NONE && size > 0) {
            for (long index = getBlockIndex(address); index <= getBlockIndex(address + size - 1); index++) {
                verifyBlock(index);
            }
        }
    }

    /** Verifies the {@code size} bytes at each of {@code count} addresses. Neighbors in one block share its verification. */
    public void verifyElements(int count, int size, IntToLongFunction getAddress) {
        long verifiedIndex = -1;
        for (int element = 0; this != NONE && size > 0 && element < count; element++) {
            long address = getAddress.applyAsLong(element);
            long lastIndex = getBlockIndex(address + size - 1);
            if (getBlockIndex(address) != verifiedIndex || lastIndex != verifiedIndex) {
                verifyRange(address, size);
                verifiedIndex = lastIndex;
            }
        }
    }

    public void verifyBlock(long index) {
        if (computeChecksum(content, index) != checksums.getInt(index)) {
            throw new ZaffreException(
                    ErrorCode.DATA_CORRUPT,
                    "The block at offset %d of a temporary file in %s does not match its checksum"
                            .formatted(index << blockSizeLog2, reportDamage.get()));
        }
    }

    /** Returns the verified element {@code index} of {@code field}, which is a part of the content. */
    public long readLong(Buffer field, long index) {
        long value = field.getLong(index);
        verifyRange(field.address() + Long.BYTES * index, Long.BYTES);
        return value;
    }

    /** As {@link #readLong}. */
    public int readInt(Buffer field, long index) {
        int value = field.getInt(index);
        verifyRange(field.address() + Integer.BYTES * index, Integer.BYTES);
        return value;
    }

    /** Returns a verified copy of {@code field} in {@code copyMemory}, or {@code field} itself if it is not mapped. */
    public Buffer loadField(Buffer field, MemoryContext copyMemory) {
        Buffer copy = this == NONE ? field : copyMemory.allocateCopy(field);
        verifyRange(field.address(), field.size());
        return copy;
    }

    @Override
    public void close() {
        REGISTERED_BY_ADDRESS.remove(content.address(), this);
        memory.close();
    }

    private int computeChecksum(Buffer bytes, long index) {
        long offset = index << blockSizeLog2;
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.slice(offset, Math.min(1L << blockSizeLog2, bytes.size() - offset))
                .asByteBuffer());
        return (int) checksum.getValue();
    }
}

package dev.zaffre.memory;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/**
 * The checksums of the blocks of a mapped file. The kernel may reclaim a mapped page and read it back from the disk at any time,
 * so a reader uses only verified copies of blocks; see {@link BlockCache}. Several threads may read at once.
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

    /** Returns a cache for the reads of one thread, in which consecutive reads of a block share its verification. */
    public BlockCache createCache() {
        return new BlockCache(1, address -> containsAddress(address) ? this : NONE);
    }

    /** Records that the content from {@code address}, at which a block starts, is the whole blocks of {@code bytes}. */
    public void updateRange(long address, Buffer bytes) {
        for (long index = 0; index << blockSizeLog2 < bytes.size(); index++) {
            checksums.setInt(
                    getBlockIndex(address) + index,
                    computeChecksum(sliceBlock(bytes, index).asByteBuffer()));
        }
    }

    /** Returns the verified element {@code index} of {@code field}, which is a part of the content. */
    public long readLong(Buffer field, long index) {
        return this == NONE ? field.getLong(index) : readElement(field, index, Long.BYTES);
    }

    /** As {@link #readLong}. At least 8 bytes of the content must follow {@code field}. */
    public int readInt(Buffer field, long index) {
        return this == NONE ? field.getInt(index) : (int) readElement(field, index, Integer.BYTES);
    }

    /** Returns a verified copy of {@code field} in {@code copyMemory}, or {@code field} itself if it is not mapped. */
    public Buffer loadField(Buffer field, MemoryContext copyMemory) {
        if (this == NONE) {
            return field;
        }
        Buffer copy = copyMemory.allocate(field.size());
        createCache().copyBytes(field.address(), copy.address(), field.size());
        return copy;
    }

    @Override
    public void close() {
        REGISTERED_BY_ADDRESS.remove(content.address(), this);
        memory.close();
    }

    /** Returns the block of the content that includes {@code address}. */
    Buffer getBlock(long address) {
        return sliceBlock(content, getBlockIndex(address));
    }

    /** Copies the block that starts at {@code address} to {@code target}, and throws DATA_CORRUPT unless the copy is intact. */
    void readBlock(long address, byte[] target) {
        MemorySegment.copy(NativeMemory.ALL, ValueLayout.JAVA_BYTE, address, target, 0, target.length);
        if (computeChecksum(ByteBuffer.wrap(target)) != checksums.getInt(getBlockIndex(address))) {
            throw new ZaffreException(
                    ErrorCode.DATA_CORRUPT,
                    "The block at offset %d of a temporary file in %s does not match its checksum"
                            .formatted(address - content.address(), reportDamage.get()));
        }
    }

    /** Replaces the block that starts at {@code address} by {@code source}. */
    void writeBlock(long address, byte[] source) {
        checksums.setInt(getBlockIndex(address), computeChecksum(ByteBuffer.wrap(source)));
        NativeMemory.copyFromArray(source, 0, address, source.length);
    }

    private long readElement(Buffer field, long index, int size) {
        return createCache().readLong(field.slice(size * index, size).address());
    }

    private long getBlockIndex(long address) {
        return (address - content.address()) >> blockSizeLog2;
    }

    private Buffer sliceBlock(Buffer bytes, long index) {
        long offset = index << blockSizeLog2;
        return bytes.slice(offset, Math.min(1L << blockSizeLog2, bytes.size() - offset));
    }

    private static int computeChecksum(ByteBuffer block) {
        CRC32C checksum = new CRC32C();
        checksum.update(block);
        return (int) checksum.getValue();
    }
}

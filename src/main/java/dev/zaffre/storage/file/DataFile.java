package dev.zaffre.storage.file;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/**
 * The identity of an immutable file.
 *
 * @param id a hash of the name and the content, so that two copies with one id are equal
 * @param name the table's name followed by the path below the table's directory
 * @param blockChecksums the CRC32C of each {@link #BLOCK_SIZE} bytes
 */
@SuppressWarnings("ArrayRecordComponent") // Files are compared by id.
public record DataFile(long id, String name, long size, int[] blockChecksums) {
    public static final int BLOCK_SIZE = 64 << 10;

    public DataFile {
        if (size < 0 || blockChecksums.length != Math.ceilDiv(size, BLOCK_SIZE)) {
            throw new IllegalArgumentException(blockChecksums.length + " checksums do not cover " + size + " bytes");
        }
    }

    public static DataFile compute(String name, MemorySegment content) {
        MessageDigest digest = ContentHash.createDigest();
        digest.update((name + '\0').getBytes(StandardCharsets.UTF_8));
        int[] checksums = new int[Math.toIntExact(Math.ceilDiv(content.byteSize(), BLOCK_SIZE))];
        MemorySegment buffer = MemorySegment.ofArray(new byte[BLOCK_SIZE]);
        for (int index = 0; index < checksums.length; index++) {
            // If a mapped file is truncated, a copy throws, but a checksum's intrinsic ends the process.
            MemorySegment source = getBlock(content, index);
            MemorySegment block = buffer.asSlice(0, source.byteSize()).copyFrom(source);
            digest.update(block.asByteBuffer());
            checksums[index] = computeChecksum(block);
        }
        return new DataFile(ByteBuffer.wrap(digest.digest()).getLong(), name, content.byteSize(), checksums);
    }

    /** Returns, in hexadecimal, the id of a file with the bytes of {@code content} and an empty name. Tables store it. */
    public static String hashBytes(InputStream content) throws IOException {
        MessageDigest digest = ContentHash.createDigest();
        digest.update((byte) 0);
        content.transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
        return HexFormat.of().formatHex(digest.digest(), 0, Long.BYTES);
    }

    /** Verifies {@code blocks}, which start at {@code offset} and end at a block boundary or the end of the file. */
    public void verifyBlocks(long offset, MemorySegment blocks) throws IOException {
        int firstBlockIndex = Math.toIntExact(offset / BLOCK_SIZE);
        for (int index = 0; (long) index * BLOCK_SIZE < blocks.byteSize(); index++) {
            if (computeChecksum(getBlock(blocks, index)) != blockChecksums[firstBlockIndex + index]) {
                throw new IOException(
                        "the block at offset " + (offset + (long) index * BLOCK_SIZE) + " does not match its checksum");
            }
        }
    }

    /** Returns the error for a file that cannot be read or decoded. A cause with an error code keeps it. */
    public static ZaffreException createReadError(String fileName, Throwable cause) {
        ErrorCode code = cause instanceof ZaffreException categorized ? categorized.getCode() : ErrorCode.DATA_CORRUPT;

        String reason = switch (cause) {
            case ZaffreException categorized -> categorized.getMessage();
            case IOException error -> IoErrors.describeError(error);
            case InternalError _ -> "it was truncated or became unreadable during the import";
            default -> "its content is malformed";
        };
        return new ZaffreException(code, "Cannot read file " + fileName + ": " + reason, cause);
    }

    private static MemorySegment getBlock(MemorySegment bytes, int index) {
        long offset = (long) index * BLOCK_SIZE;
        return bytes.asSlice(offset, Math.min(BLOCK_SIZE, bytes.byteSize() - offset));
    }

    private static int computeChecksum(MemorySegment block) {
        CRC32C checksum = new CRC32C();
        checksum.update(block.asByteBuffer());
        return (int) checksum.getValue();
    }
}

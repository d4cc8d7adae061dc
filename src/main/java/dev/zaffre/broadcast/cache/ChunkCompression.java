package dev.zaffre.broadcast.cache;

import dev.zaffre.transport.Payloads;
import io.airlift.compress.v3.MalformedInputException;
import io.airlift.compress.v3.zstd.ZstdCompressor;
import io.airlift.compress.v3.zstd.ZstdDecompressor;
import io.airlift.compress.v3.zstd.ZstdNativeCompressor;
import io.netty.buffer.ByteBuf;
import java.util.concurrent.Semaphore;

/** Converts between a chunk and its payload, which is a Zstandard frame if and only if it is shorter than the chunk. */
final class ChunkCompression {
    private static final int NATIVE_LEVEL = 1;

    /** A smaller saving does not pay for the decompression on every worker. */
    private static final double MAX_COMPRESSION_RATIO = 0.85;

    /** Makes the first of many requested chunks leave after its own compression time, and not after that of all. */
    private static final Semaphore PERMITS = new Semaphore(Runtime.getRuntime().availableProcessors(), true);

    private ChunkCompression() {}

    /** Returns a new reference to the payload of {@code chunk}. It blocks. */
    static ByteBuf compressChunk(ByteBuf chunk) {
        ZstdCompressor compressor =
                ZstdNativeCompressor.isEnabled() ? new ZstdNativeCompressor(NATIVE_LEVEL) : ZstdCompressor.create();
        int maxSize = compressor.maxCompressedLength(chunk.readableBytes());
        ByteBuf payload = Payloads.allocate(maxSize).writerIndex(maxSize);
        PERMITS.acquireUninterruptibly();
        try {
            int size = compressor.compress(Payloads.asSegment(chunk), Payloads.asSegment(payload));
            return size < MAX_COMPRESSION_RATIO * chunk.readableBytes() ? payload.copy(0, size) : chunk.retain();
        } finally {
            PERMITS.release();
            payload.release();
        }
    }

    /** Returns a new reference to the chunk in {@code payload}; it is empty if {@code payload} is malformed. */
    static ByteBuf decompressChunk(ByteBuf payload, int chunkSize) {
        if (payload.readableBytes() >= chunkSize) {
            return payload.retain();
        }
        ByteBuf chunk = Payloads.allocate(chunkSize).writerIndex(chunkSize);
        try {
            return chunk.writerIndex(
                    ZstdDecompressor.create().decompress(Payloads.asSegment(payload), Payloads.asSegment(chunk)));
        } catch (MalformedInputException | IllegalArgumentException _) {
            return chunk.clear();
        }
    }
}

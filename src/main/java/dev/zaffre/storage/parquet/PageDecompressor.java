package dev.zaffre.storage.parquet;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import io.airlift.compress.v3.lz4.Lz4Decompressor;
import io.airlift.compress.v3.snappy.SnappyDecompressor;
import io.airlift.compress.v3.zstd.ZstdDecompressor;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.parquet.ParquetCompressionUtils;
import io.trino.parquet.ParquetDataSourceId;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import org.apache.parquet.format.CompressionCodec;

/** Decompresses pages into a heap buffer of the calling thread, because the value decoders read from the heap. */
final class PageDecompressor {
    /** The bit unpackers read whole words beyond the last value. */
    private static final int PADDING = 64;

    private static final int MAX_RETAINED_SIZE = 4 << 20;
    private static final ThreadLocal<byte[]> BUFFER = ThreadLocal.withInitial(() -> new byte[0]);

    private PageDecompressor() {}

    /** Returns the uncompressed body of {@code page}, which is valid until this thread's next call. */
    static Slice decompress(Page page, CompressionCodec codec) throws IOException {
        int size = page.header().getUncompressed_page_size();
        byte[] buffer = getBuffer(size + PADDING);
        long storedSize = getStoredSize(page, codec);
        MemorySegment target = MemorySegment.ofArray(buffer).asSlice(0, size);
        target.copyFrom(page.body().asSlice(0, storedSize));
        long actualSize = storedSize;
        if (storedSize < size) {
            actualSize += decompress(codec, page.body().asSlice(storedSize), target.asSlice(storedSize));
        }
        if (actualSize != size) {
            throw new IOException("a page has " + actualSize + " bytes, but its header states " + size);
        }
        return Slices.wrappedBuffer(buffer, 0, size);
    }

    private static byte[] getBuffer(int size) {
        if (size > MAX_RETAINED_SIZE) {
            return new byte[size];
        }
        if (BUFFER.get().length < size) {
            BUFFER.set(new byte[size]);
        }
        return BUFFER.get();
    }

    /** Returns the bytes at the start of the page that are not compressed. */
    private static long getStoredSize(Page page, CompressionCodec codec) {
        return codec != CompressionCodec.UNCOMPRESSED && page.isCompressed()
                ? (long) page.getRepetitionLevelsSize() + page.getDefinitionLevelsSize()
                : page.body().byteSize();
    }

    private static int decompress(CompressionCodec codec, MemorySegment source, MemorySegment target)
            throws IOException {
        return switch (codec) {
            case SNAPPY -> SnappyDecompressor.create().decompress(source, target);
            case ZSTD -> ZstdDecompressor.create().decompress(source, target);
            case LZ4_RAW -> Lz4Decompressor.create().decompress(source, target);
            case BROTLI -> throw new ZaffreException(ErrorCode.UNSUPPORTED, "the codec BROTLI is not supported");
            case LZ4 -> decompressLz4(source, target);
            case UNCOMPRESSED, GZIP, LZO -> decompressOnHeap(codec, source, target);
        };
    }

    /** Writers have used this codec for blocks with Hadoop's framing and without, and nothing in the file says which. */
    private static int decompressLz4(MemorySegment source, MemorySegment target) throws IOException {
        try {
            return decompressOnHeap(CompressionCodec.LZ4, source, target);
        } catch (IOException | RuntimeException _) {
            return decompress(CompressionCodec.LZ4_RAW, source, target);
        }
    }

    private static int decompressOnHeap(CompressionCodec codec, MemorySegment source, MemorySegment target)
            throws IOException {
        Slice result = ParquetCompressionUtils.decompress(
                new ParquetDataSourceId("page"), codec, Slices.wrappedBuffer(source.toArray(JAVA_BYTE)), (int)
                        target.byteSize());
        MemorySegment.copy(result.byteArray(), result.byteArrayOffset(), target, JAVA_BYTE, 0, result.length());
        return result.length();
    }
}

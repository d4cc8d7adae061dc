package dev.zaffre.storage.external;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.FileChannels;
import dev.zaffre.common.ScratchDirectories;
import dev.zaffre.common.StoredObject;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import dev.zaffre.storage.file.IoErrors;
import dev.zaffre.storage.parquet.ChunkLocation.ByteRange;
import dev.zaffre.storage.segment.ByteSource;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;

/**
 * A sparse temporary file with some ranges of an object, at their own offsets. So a row group of any size takes no query memory,
 * and a short-lived copy never leaves the page cache. Its methods block. Not thread-safe.
 */
final class PartialCopy implements ByteSource, AutoCloseable {
    /** One connection to Amazon S3 transfers about this much in a tenth of a second. */
    private static final long REQUEST_SIZE = 8 << 20;

    /** Reading a gap of this size takes less time than another request. */
    private static final long MAX_GAP_SIZE = 256 << 10;

    private static final int MAX_CONCURRENT_REQUEST_COUNT = 8;
    private static final int BUFFER_SIZE = 256 << 10;

    /** Reads the mapped file. */
    interface Parser<T> {
        T parseContent(MemorySegment content) throws IOException;
    }

    private final RangeSet<Long> copiedRanges = TreeRangeSet.create();
    private final RangeReader reader;
    private final StoredObject object;
    private final FileChannel channel;

    PartialCopy(RangeReader reader, StoredObject object, Path scratchDirectory) {
        this.reader = reader;
        this.object = object;
        try {
            ScratchDirectories.requireResponsiveDisk(scratchDirectory);
            channel = FileChannel.open(
                    ScratchDirectories.restoreDirectory(scratchDirectory).resolve("source-" + UUID.randomUUID()),
                    StandardOpenOption.CREATE_NEW,
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
        } catch (IOException e) {
            throw createDiskError(e);
        }
    }

    /** Copies those parts of {@code ranges} that are still absent. */
    void copyRanges(List<ByteRange> ranges) {
        RangeSet<Long> absent = TreeRangeSet.create();
        ranges.forEach(range -> absent.add(Range.closedOpen(range.offset(), range.offset() + range.length())));
        absent.removeAll(copiedRanges);
        absent.addAll(absent.complement().asRanges().stream()
                .filter(gap -> gap.hasLowerBound()
                        && gap.hasUpperBound()
                        && gap.upperEndpoint() - gap.lowerEndpoint() <= MAX_GAP_SIZE)
                .toList());
        List<ByteRange> requests = new ArrayList<>();
        for (Range<Long> range : absent.asRanges()) {
            Objects.checkFromToIndex(range.lowerEndpoint(), range.upperEndpoint(), object.size());
            for (long offset = range.lowerEndpoint(); offset < range.upperEndpoint(); offset += REQUEST_SIZE) {
                requests.add(new ByteRange(offset, Math.min(REQUEST_SIZE, range.upperEndpoint() - offset)));
            }
        }
        var _ = BlockingTasks.mapConcurrently(requests, MAX_CONCURRENT_REQUEST_COUNT, this::copyRange);
        copiedRanges.addAll(absent);
    }

    /** Stores {@code bytes}, which the object is known to have at {@code offset}, unless that offset was copied. */
    void assumeBytes(long offset, byte[] bytes) {
        if (!copiedRanges.contains(offset)) {
            writeBytes(ByteBuffer.wrap(bytes), offset);
        }
    }

    /** The end of the object must have been copied. */
    <T> T parseFile(Parser<T> parser) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            return parser.parseContent(channel.map(FileChannel.MapMode.READ_ONLY, 0, object.size(), arena));
        }
    }

    @Override
    public void readFully(long offset, Buffer target) throws IOException {
        FileChannels.readFully(channel, offset, target.asByteBuffer());
    }

    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException e) {
            throw createDiskError(e);
        }
    }

    private ByteRange copyRange(ByteRange range) {
        byte[] buffer = new byte[(int) Math.min(BUFFER_SIZE, range.length())];
        try (InputStream input = reader.openRange(object, range.offset(), range.length())) {
            for (long done = 0; done < range.length(); done += buffer.length) {
                int count = (int) Math.min(buffer.length, range.length() - done);
                if (input.readNBytes(buffer, 0, count) < count) {
                    throw new IOException("it has fewer than the expected " + object.size() + " bytes");
                }
                writeBytes(ByteBuffer.wrap(buffer, 0, count), range.offset() + done);
            }
        } catch (IOException e) {
            throw new ZaffreException(ErrorCode.DATA_CORRUPT, IoErrors.describeError(e), e);
        }
        return range;
    }

    private void writeBytes(ByteBuffer bytes, long offset) {
        try {
            while (bytes.hasRemaining()) {
                channel.write(bytes, offset + bytes.position());
            }
        } catch (IOException e) {
            throw createDiskError(e);
        }
    }

    private static ZaffreException createDiskError(IOException cause) {
        return new ZaffreException(
                ErrorCode.DISK_FULL, "Cannot write its temporary copy: " + IoErrors.describeError(cause), cause);
    }
}

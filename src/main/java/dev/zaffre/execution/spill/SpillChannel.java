package dev.zaffre.execution.spill;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.columnar.BatchDecoder;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.FileChannels;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.SpillSpace;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A temporary file of encoded frames, accounted to the node's {@link dev.zaffre.memory.SpillSpace}. It is created by the first write, and
 * deleted when it is closed or the process ends. I/O runs on other threads.
 */
public final class SpillChannel implements AutoCloseable {
    private final OperatorContext context;
    private final SpillSpace.Account account;
    private long size;

    @GuardedBy("this")
    private @Nullable FileChannel channel;

    public SpillChannel(OperatorContext context) {
        this.context = context;
        account = context.getFragment().spillAccount();
    }

    /** Returns the position of the next write. */
    long getSize() {
        return size;
    }

    boolean hasRoomFor(long byteCount) {
        return account.hasRoomFor(byteCount);
    }

    /** Appends {@code frames}, which must stay valid until the result completes. */
    CompletableFuture<?> startWrite(List<Buffer> frames) {
        long startPosition = size;
        long byteCount = frames.stream().mapToLong(Buffer::size).sum();
        account.reserveBytes(byteCount);
        size += byteCount;
        return context.runIo(() -> {
            try {
                account.checkDiskSpace(byteCount);
                long position = startPosition;
                for (Buffer frame : frames) {
                    ByteBuffer bytes = frame.asByteBuffer();
                    while (bytes.hasRemaining()) {
                        position += openChannel().write(bytes, position);
                    }
                }
                return true;
            } catch (IOException e) {
                throw account.createWriteFailure(e);
            }
        });
    }

    /** Fills {@code frame} from {@code position} on, and verifies that it has {@code checksum}. */
    CompletableFuture<?> startRead(long position, Buffer frame, int checksum) {
        return context.runIo(() -> {
            try {
                FileChannels.readFully(openChannel(), position, frame.asByteBuffer());
                BatchDecoder.verifyChecksum(frame, checksum);
                return true;
            } catch (IOException | ZaffreException e) {
                throw new ZaffreException(
                        ErrorCode.DATA_CORRUPT,
                        "Cannot read position %d of a spill file in %s: %s"
                                .formatted(position, account.getDirectory(), e.getMessage()),
                        e);
            }
        });
    }

    synchronized FileChannel openChannel() throws IOException {
        if (channel == null) {
            Path path = account.getDirectory().resolve(UUID.randomUUID() + ".spill");
            channel = FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
        }
        return channel;
    }

    /** Deletes the file on another thread, since the kernel takes long to drop its pages. No I/O may be running. */
    @Override
    public synchronized void close() {
        long byteCount = size;
        size = 0;
        FileChannel openChannel = channel;
        if (openChannel != null) {
            var _ = context.runIo(() -> {
                try (openChannel) {
                    return true;
                } finally {
                    account.releaseBytes(byteCount);
                }
            });
        } else if (byteCount > 0) {
            account.releaseBytes(byteCount);
        }
    }
}

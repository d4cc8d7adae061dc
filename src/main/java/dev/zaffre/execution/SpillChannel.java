package dev.zaffre.execution;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.columnar.BatchDecoder;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.FileChannels;
import dev.zaffre.common.ScratchDirectories;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.SpillSpace;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A temporary file of encoded frames, accounted to the node's {@link dev.zaffre.memory.SpillSpace}. It is created by the first write, and
 * deleted when it is closed or the process ends. I/O runs on other threads.
 */
public final class SpillChannel implements AutoCloseable {
    /** How long a stalled disk may delay a write without which the query fails. */
    private static final Duration REQUIRED_WRITE_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration STALL_POLL_INTERVAL = Duration.ofMillis(100);

    private final OperatorContext context;
    private final SpillSpace.Account account;
    private long size;
    private final AtomicLong reservedBytes = new AtomicLong();

    @GuardedBy("this")
    private @Nullable FileChannel channel;

    @GuardedBy("this")
    private boolean isClosed;

    public SpillChannel(OperatorContext context) {
        this.context = context;
        account = context.getFragment().spillAccount();
    }

    /** Returns the position of the next write. */
    public long getSize() {
        return size;
    }

    public boolean hasRoomFor(long byteCount) {
        return account.hasRoomFor(byteCount);
    }

    /** Appends {@code frames}, which must stay valid until the result completes. The range of a failed write stays a hole in the file. */
    public CompletableFuture<?> startWrite(List<Buffer> frames, boolean isOptional) {
        long startPosition = size;
        long byteCount = frames.stream().mapToLong(Buffer::size).sum();
        size += byteCount;
        if (!isOptional) {
            account.reserveBytes(byteCount);
        } else if (!account.tryReserveSpareBytes(byteCount)) {
            return CompletableFuture.failedFuture(new IOException("No spill space is spare"));
        }
        reservedBytes.addAndGet(byteCount);
        // An abandoned write may outlive its frames. Only the kernel accesses them, and its range is never read.
        Callable<Boolean> write = addStallTimeout(isOptional ? Duration.ZERO : REQUIRED_WRITE_TIMEOUT, () -> {
            account.checkDiskSpace(byteCount);
            long position = startPosition;
            for (Buffer frame : frames) {
                ByteBuffer bytes = frame.asByteBuffer();
                while (bytes.hasRemaining()) {
                    position += openChannel().write(bytes, position);
                }
            }
            return true;
        });
        return context.runIo(context.getFragment().spillExecutor(), () -> {
            try {
                return write.call();
            } catch (ZaffreException e) {
                reservedBytes.addAndGet(-byteCount);
                account.releaseBytes(byteCount);
                throw e;
            }
        });
    }

    /** Fills {@code frame} from {@code position} on, and verifies that it has {@code checksum}. */
    public CompletableFuture<?> startRead(long position, Buffer frame, int checksum) {
        return startRead(position, frame, () -> BatchDecoder.verifyChecksum(frame, checksum));
    }

    /** Fills {@code target} from {@code position} on, and runs {@code verifier}, which throws if it is damaged. */
    public CompletableFuture<?> startRead(long position, Buffer target, Runnable verifier) {
        return context.runIo(() -> {
            try {
                FileChannels.readFully(openChannel(), position, target.asByteBuffer());
                verifier.run();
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

    public synchronized FileChannel openChannel() throws IOException {
        if (isClosed) {
            throw new ClosedChannelException();
        }
        if (channel == null) {
            Path path = account.getDirectory().resolve(UUID.randomUUID() + ".spill");
            channel = FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
        }
        return channel;
    }

    /** Deletes the file on another thread, since the kernel takes long to drop its pages. No I/O may be running. */
    @Override
    public void close() {
        if (size > 0) {
            long byteCount = reservedBytes.getAndSet(0);
            size = 0;
            var _ = context.runIo(context.getFragment().spillExecutor(), addStallTimeout(Duration.ZERO, () -> {
                try {
                    closeChannel();
                    return true;
                } finally {
                    account.releaseBytes(byteCount);
                }
            }));
        }
    }

    private synchronized void closeChannel() throws IOException {
        isClosed = true;
        if (channel != null) {
            channel.close();
        }
    }

    /**
     * Returns a call that abandons {@code operation} if the disk has stalled and {@code timeout} has passed. The operation has a thread
     * of its own, because a blocked call cannot be interrupted, and other queries need the I/O threads.
     */
    private Callable<Boolean> addStallTimeout(Duration timeout, Callable<Boolean> operation) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        return () -> {
            FutureTask<Boolean> task = new FutureTask<>(operation);
            BlockingTasks.start(task);
            try {
                return awaitTask(task, deadlineNanos);
            } catch (IOException e) {
                throw account.createWriteFailure(e);
            }
        };
    }

    private boolean awaitTask(Future<Boolean> task, long deadlineNanos) throws IOException {
        while (true) {
            try {
                return Uninterruptibles.getUninterruptibly(task, STALL_POLL_INTERVAL);
            } catch (ExecutionException _) {
                Throwables.throwIfInstanceOf(task.exceptionNow(), IOException.class);
                throw ZaffreException.from(task.exceptionNow());
            } catch (TimeoutException _) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    ScratchDirectories.requireResponsiveDisk(account.getDirectory());
                }
            }
        }
    }
}

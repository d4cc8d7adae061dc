package dev.zaffre.execution;

import com.google.common.collect.Lists;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Futures;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Moves the large blocks of an operator to disk, and later back to the same addresses, so that pointers into them stay valid. Until
 * then, no operator of the task may run. Not thread-safe.
 */
public final class SwappedMemory implements AutoCloseable {
    private static final long MIN_BLOCK_SIZE = 64 << 10;
    private static final long MAX_CHUNK_SIZE = 16 << 20;
    private static final long RETRY_INTERVAL_MILLIS = 100;

    private enum State {
        /** Next: SWAPPED or RESIDENT. */
        WRITING,
        /** Next: READING. */
        SWAPPED,
        /** Next: RESIDENT. */
        READING,
        RESIDENT
    }

    private final OperatorContext context;
    private final SpillChannel channel;
    private final List<Buffer> chunks = new ArrayList<>();
    private final CompletableFuture<List<Long>> checksums;
    private CompletableFuture<?> transfer;
    private State state = State.WRITING;

    /** Starts to write the blocks of {@code context}, in which no I/O may be running. */
    public SwappedMemory(OperatorContext context) {
        this.context = context;
        channel = new SpillChannel(context);
        for (Buffer block : context.getMemory().listBlocks(MIN_BLOCK_SIZE)) {
            for (long offset = 0; offset < block.size(); offset += MAX_CHUNK_SIZE) {
                chunks.add(block.slice(offset, Math.min(MAX_CHUNK_SIZE, block.size() - offset)));
            }
        }
        checksums = context.runIo(() -> List.copyOf(Lists.transform(chunks, SwappedMemory::computeChecksum)));
        transfer = CompletableFuture.allOf(checksums, channel.startWrite(chunks, /* isOptional= */ true));
    }

    /**
     * Frees the blocks once they are written, or restores them if {@code isNeeded}. Returns null once they are resident, as they
     * stay after a failed write, and otherwise the future to wait for. A change of {@code isNeeded} does not complete it.
     */
    public @Nullable CompletableFuture<?> continueTransfer(boolean isNeeded) {
        if (!transfer.isDone()) {
            return transfer;
        }
        if (state == State.WRITING && !isNeeded && !transfer.isCompletedExceptionally()) {
            context.getMemory().discardContent(chunks);
            state = State.SWAPPED;
        }
        if (state == State.SWAPPED) {
            return isNeeded ? startReading() : new CompletableFuture<>();
        }
        if (state == State.READING) {
            Futures.getResult(transfer);
        }
        state = State.RESIDENT;
        close();
        return null;
    }

    /** Deletes the file. No I/O may be running. */
    @Override
    public void close() {
        channel.close();
    }

    private CompletableFuture<?> startReading() {
        if (!context.getMemory().tryReserveDiscardedBytes(channel.getSize())) {
            // Results of other coordinators may have begun to deliver in this memory, and cannot be preempted either.
            return new CompletableFuture<Boolean>()
                    .completeOnTimeout(true, RETRY_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
        List<CompletableFuture<?>> reads = new ArrayList<>();
        long position = 0;
        for (Buffer chunk : chunks) {
            long expectedChecksum = checksums.join().get(reads.size());
            reads.add(channel.startRead(position, chunk, () -> {
                if (computeChecksum(chunk) != expectedChecksum) {
                    throw new ZaffreException(ErrorCode.DATA_CORRUPT, "its checksum differs");
                }
            }));
            position += chunk.size();
        }
        state = State.READING;
        transfer = CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new));
        return transfer;
    }

    private static long computeChecksum(Buffer chunk) {
        CRC32C checksum = new CRC32C();
        checksum.update(chunk.asByteBuffer());
        return checksum.getValue();
    }
}

package dev.zaffre.protocol.flight;

import dev.zaffre.columnar.Batch;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Units;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.query.Query;
import dev.zaffre.protocol.arrow.ArrowBodyEncoder;
import dev.zaffre.spool.Page;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.apache.arrow.flight.FlightProducer.ServerStreamListener;
import org.jspecify.annotations.Nullable;

/**
 * Sends one result as a sequence of steps, which never overlap. Every event that may allow progress schedules a step,
 * and a step returns as soon as it would have to wait for rows or for the client, so a waiting stream holds no thread.
 */
final class ResultStream {
    private static final long STEP_NANOS = 2_000_000;
    private static final long MEMORY_POLL_MILLIS = 50;
    private static final Duration FIRST_BATCH_TIMEOUT = Duration.ofSeconds(20);

    /** A smaller part would take less time than handing it to another thread. */
    private static final long MIN_PART_BYTES = 512 << 10;

    /** Why a stream has ended. */
    enum Outcome {
        /** It is complete, has failed or was cancelled. */
        CLOSED,
        /** Its client has read nothing for {@code query.idle_timeout}. */
        EXPIRED,
        /** It has sent no row, for lack of memory, and another stream may read the result. */
        REFUSED
    }

    private final Query query;
    private final BatchReader reader;
    private final BatchWriter writer;
    private final SendWindow window;
    private final ServerStreamListener listener;
    private final Executor executor;
    private final Consumer<Outcome> endAction;
    /** The events that no step has handled yet. It is positive while a step is queued or running. */
    private final AtomicInteger eventCount = new AtomicInteger();

    private @Nullable CompletableFuture<Page> requestedPage;
    /** The size of the batch that waits for memory, or 0. */
    private long blockedBatchBytes;

    private long blockedSinceNanos;
    private @Nullable ParallelEncoding encoding;
    private long encodingRowCount;
    /** The encoded size of a row of the last batch that a step has encoded itself; 0 if the next step must do that. */
    private long rowBytes;

    private boolean isStarted;
    private volatile boolean isEnded;
    private volatile boolean isCancelled;

    /** {@code endAction} runs once, when the stream completes, fails or is cancelled. */
    ResultStream(
            Query query,
            BatchReader reader,
            BatchWriter writer,
            ServerStreamListener listener,
            Executor executor,
            Consumer<Outcome> endAction) {
        this.query = query;
        this.reader = reader;
        this.writer = writer;
        window = writer.getWindow();
        this.listener = listener;
        this.executor = executor;
        this.endAction = endAction;
    }

    void start() {
        listener.setOnCancelHandler(() -> {
            isCancelled = true;
            scheduleStep();
        });
        query.addFailureListener(this::scheduleStep);
        scheduleStep();
    }

    private void scheduleStep() {
        if (!isEnded && eventCount.getAndIncrement() == 0) {
            executor.execute(this::runStep);
        }
    }

    private void runStep() {
        int handledEventCount = eventCount.get();
        long endNanos = System.nanoTime() + STEP_NANOS;
        try {
            while (advanceStream()) {
                if (System.nanoTime() - endNanos > 0) {
                    scheduleStep();
                    break;
                }
            }
        } catch (RuntimeException | Error e) {
            releaseResources(
                    ZaffreException.from(e).getCode() == ErrorCode.QUERY_EXPIRED ? Outcome.EXPIRED : Outcome.CLOSED);
            listener.error(FlightErrors.convertFailure(e));
        }
        if (!isEnded && eventCount.addAndGet(-handledEventCount) > 0) {
            executor.execute(this::runStep);
        }
    }

    /** Does the next piece of work, and returns whether more can follow at once. */
    private boolean advanceStream() {
        if (encoding != null && !tryFinishEncoding(encoding)) {
            return false;
        }
        if (isCancelled) {
            releaseResources(Outcome.CLOSED);
            return false;
        }
        query.checkNotFailed();
        if (!isStarted) {
            isStarted = true;
            writer.writeSchema();
        }
        if (reader.isFinished()) {
            reader.close();
            if (window.isEmpty()) {
                releaseResources(Outcome.CLOSED);
                listener.completed();
            }
            return false;
        }
        return reader.hasNextBatch() ? sendBatch() : openNextPage();
    }

    private boolean sendBatch() {
        if (!window.isOpen()) {
            if (!window.isWithinBudget()) {
                reader.releaseMemory();
            }
            return false;
        }
        if (blockedBatchBytes > 0 && !writer.tryReserve(blockedBatchBytes)) {
            scheduleRetry();
            return false;
        }
        if (tryStartEncoding()) {
            return true;
        }
        Batch batch = reader.readBatch();
        long size = ArrowBodyEncoder.getMaxEncodedSize(batch);
        if (!writer.tryReserve(size)) {
            batch = reader.shrinkBatch(batch);
            size = ArrowBodyEncoder.getMaxEncodedSize(batch);
            if (!writer.tryReserve(size)) {
                reader.unreadBatch(batch);
                blockedBatchBytes = size;
                blockedSinceNanos = System.nanoTime();
                scheduleRetry();
                return false;
            }
        }
        blockedBatchBytes = 0;
        rowBytes = Math.ceilDiv(size, batch.rowCount());
        writer.sendMessage(writer.encodeBatch(batch, size, query.createOutputMemory(), this::handleSentBatch));
        query.recordActivity();
        return true;
    }

    /** Encodes in parallel only for a client that keeps up with one thread, and while memory is plentiful. */
    private boolean tryStartEncoding() {
        Page rows = reader.getDivisibleRows();
        if (rows == null || rowBytes == 0 || !window.isWithinBudget() || !window.isHalfEmpty()) {
            return false;
        }
        int partCount = (int) Math.min(ParallelEncoding.MAX_PART_COUNT, rows.rowCount() * rowBytes / MIN_PART_BYTES);
        encodingRowCount = Math.min(rows.rowCount(), partCount * (ParallelEncoding.MAX_PART_BYTES / 2 / rowBytes));
        if (partCount < 2
                || encodingRowCount < partCount
                || !window.tryReserveBatches(partCount * ParallelEncoding.MAX_PART_BYTES)) {
            return false;
        }
        encoding = new ParallelEncoding(
                query,
                new Page(rows.offset(), encodingRowCount, false, rows.inMemory()),
                partCount,
                writer,
                executor,
                this::handleSentBatch);
        var _ = encoding.whenEnded().whenComplete((_, _) -> scheduleStep());
        return true;
    }

    private boolean tryFinishEncoding(ParallelEncoding parts) {
        if (!parts.whenEnded().isDone()) {
            return false;
        }
        encoding = null;
        window.releaseBatchReservation();
        if (isCancelled) {
            parts.discardMessages();
            return true;
        }
        long sentRowCount = parts.sendRows(writer);
        reader.skipRows(sentRowCount);
        rowBytes = sentRowCount == encodingRowCount ? rowBytes : 0;
        query.recordActivity();
        return true;
    }

    /** Polls for memory that other streams hold. A stream with unsent batches continues when those are sent. */
    private void scheduleRetry() {
        if (!window.isEmpty()) {
            return;
        }
        if (reader.isAtFirstRow() && System.nanoTime() - blockedSinceNanos > FIRST_BATCH_TIMEOUT.toNanos()) {
            releaseResources(Outcome.REFUSED);
            listener.error(FlightErrors.convertFailure(new ZaffreException(
                    ErrorCode.BUSY,
                    "Other Flight streams hold the memory for a batch of %s; repeat DoGet later, or without %s"
                            .formatted(Units.formatSize(blockedBatchBytes), ResultSender.BATCH_ROWS_HEADER))));
        } else {
            query.recordActivity();
            CompletableFuture.delayedExecutor(MEMORY_POLL_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
                    .execute(this::scheduleStep);
        }
    }

    /** Waking a thread for each batch would cost about as much as encoding it. */
    private void handleSentBatch() {
        query.recordActivity();
        if (window.isHalfEmpty()) {
            scheduleStep();
        }
    }

    private boolean openNextPage() {
        CompletableFuture<Page> page = requestedPage;
        if (page == null) {
            page = reader.requestNextPage();
            requestedPage = page;
            var _ = page.whenComplete((_, _) -> scheduleStep());
        }
        if (!page.isDone()) {
            return false;
        }
        requestedPage = null;
        reader.openPage(page);
        return true;
    }

    private void releaseResources(Outcome outcome) {
        if (!isEnded) {
            isEnded = true;
            reader.close();
            endAction.accept(outcome);
        }
    }
}

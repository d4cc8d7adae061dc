package dev.zaffre.coordinator.flight;

import dev.zaffre.columnar.Batch;
import dev.zaffre.coordinator.query.Query;
import dev.zaffre.spool.Page;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.arrow.flight.FlightProducer.ServerStreamListener;
import org.jspecify.annotations.Nullable;

/**
 * Sends one result as a sequence of steps, which never overlap. Every event that may allow progress schedules a step,
 * and a step returns as soon as it would have to wait for rows or for the client, so a waiting stream holds no thread.
 */
final class ResultStream {
    private static final long STEP_NANOS = 2_000_000;

    private final Query query;
    private final BatchReader reader;
    private final BatchWriter writer;
    private final ServerStreamListener listener;
    private final Executor executor;
    private final Runnable endAction;
    /** The events that no step has handled yet. It is positive while a step is queued or running. */
    private final AtomicInteger eventCount = new AtomicInteger();

    private @Nullable CompletableFuture<Page> requestedPage;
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
            Runnable endAction) {
        this.query = query;
        this.reader = reader;
        this.writer = writer;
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
            releaseResources();
            listener.error(FlightErrors.convertFailure(e));
        }
        if (!isEnded && eventCount.addAndGet(-handledEventCount) > 0) {
            executor.execute(this::runStep);
        }
    }

    /** Does the next piece of work, and returns whether more can follow at once. */
    private boolean advanceStream() {
        if (isCancelled) {
            releaseResources();
            return false;
        }
        query.checkNotFailed();
        if (!isStarted) {
            isStarted = true;
            writer.writeSchema();
        }
        if (reader.isFinished()) {
            releaseResources();
            listener.completed();
            return false;
        }
        return reader.hasNextBatch() ? sendBatch() : openNextPage();
    }

    private boolean sendBatch() {
        if (!writer.canWriteBatch()) {
            if (!writer.isWithinBudget()) {
                reader.closeCursor();
            }
            return false;
        }
        Batch batch = reader.readBatch();
        writer.writeBatch(batch, query.createOutputMemory(), this::handleSentBatch);
        query.recordActivity();
        return true;
    }

    /** Waking a thread for each batch would cost about as much as encoding it. */
    private void handleSentBatch() {
        query.recordActivity();
        if (writer.isWindowHalfEmpty()) {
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

    private void releaseResources() {
        if (!isEnded) {
            isEnded = true;
            reader.close();
            endAction.run();
        }
    }
}

package dev.zaffre.exchange;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.exchange.Inbox.Delivery;
import dev.zaffre.exchange.StreamMessages.Credit;
import dev.zaffre.exchange.StreamMessages.End;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import java.util.Arrays;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The receiving ends of one task's streams: it grants credit, and checks each end marker. Not thread-safe. */
public final class InboundStreams {

    private static final int MAX_WINDOW = 4 << 20;

    private final Inbox inbox;
    private final MemoryPool pool;
    /** By input index, the messages that precede those in the inbox. No value is empty. */
    private final TreeMap<Integer, SpilledDeliveries> spilledByInput = new TreeMap<>();

    private final long[] rowCounts;
    private final long[] consumedBytes;
    private final long[] acknowledgedBytes;
    private final int[] windows;
    private final long totalWindow;
    private int maxWindow;
    private SplitCoverage coverage = SplitCoverage.NONE;
    private int endedCount;

    /** All streams together have up to {@code maxTotalWindow} bytes in flight, unless each is down to the initial window. */
    InboundStreams(Inbox inbox, int inputCount, int maxTotalWindow, MemoryContext memory) {
        this.inbox = inbox;
        inbox.accountTo(memory);
        pool = memory.getPool();
        totalWindow = Math.min(maxTotalWindow, pool.getLimit() / 32);
        maxWindow = computeMaxWindow(inputCount);
        rowCounts = new long[inputCount];
        consumedBytes = new long[inputCount];
        acknowledgedBytes = new long[inputCount];
        windows = new int[inputCount];
        Arrays.fill(windows, StreamMessages.INITIAL_WINDOW);
    }

    /** Returns the splits that the streams that have ended account for. */
    public SplitCoverage getCoverage() {
        return coverage;
    }

    /** Returns whether the task has taken the end marker of every stream. */
    public boolean hasEnded() {
        return endedCount == rowCounts.length;
    }

    /** Returns a reader of every stream, in {@code order}, which is not MERGED. */
    public FrameCursor openAll(InputOrder order) {
        if (order == InputOrder.SEQUENTIAL) {
            // Only the stream that is being read gets credit.
            maxWindow = computeMaxWindow(1);
        }
        return new FrameCursor(this, order == InputOrder.SEQUENTIAL ? 0 : Inbox.ANY_INPUT, rowCounts.length);
    }

    public FrameCursor openOne(int inputIndex) {
        return new FrameCursor(this, inputIndex, 1);
    }

    @Nullable
    CompletableFuture<?> getBlocker(int inputIndex) {
        SpilledDeliveries spilled = findSpilled(inputIndex);
        return spilled == null ? inbox.getBlocker(inputIndex) : spilled.loadFirst();
    }

    @Nullable
    Delivery poll(int inputIndex) {
        SpilledDeliveries spilled = findSpilled(inputIndex);
        if (spilled == null) {
            return inbox.poll(inputIndex);
        }
        if (spilled.loadFirst() != null) {
            return null;
        }
        Delivery delivery = spilled.removeFirst();
        if (spilled.isEmpty()) {
            spilledByInput.remove(delivery.header().stream().inputIndex());
        }
        return delivery;
    }

    /** Moves the messages that have arrived to the file of {@code context}. Their memory is freed by later calls. */
    void spillDeliveries(OperatorContext context) {
        for (Delivery delivery = inbox.poll(Inbox.ANY_INPUT);
                delivery != null;
                delivery = inbox.poll(Inbox.ANY_INPUT)) {
            spilledByInput
                    .computeIfAbsent(delivery.header().stream().inputIndex(), _ -> new SpilledDeliveries(context))
                    .add(delivery);
        }
        spilledByInput.values().forEach(SpilledDeliveries::continueSpill);
    }

    /** Records that the task has taken {@code delivery}. */
    void consume(Delivery delivery) {
        int inputIndex = delivery.header().stream().inputIndex();
        FrameTag tag = delivery.header().tag();
        rowCounts[inputIndex] += tag == null ? 0 : tag.rowCount();
        consumedBytes[inputIndex] += delivery.payload().readableBytes();
        End end = delivery.header().end();
        if (end == null) {
            grantCredit(delivery, inputIndex);
        } else if (end.rowCount() == rowCounts[inputIndex]) {
            coverage = coverage.add(end.coverage());
            endedCount++;
        } else {
            throw new ZaffreException(
                    ErrorCode.INTERNAL_ERROR,
                    "%s ended after %d of %d rows"
                            .formatted(delivery.header().stream(), rowCounts[inputIndex], end.rowCount()));
        }
    }

    private @Nullable SpilledDeliveries findSpilled(int inputIndex) {
        if (spilledByInput.isEmpty()) {
            return null;
        }
        return spilledByInput.get(inputIndex == Inbox.ANY_INPUT ? spilledByInput.firstKey() : inputIndex);
    }

    private int computeMaxWindow(int activeStreamCount) {

        return Math.clamp(totalWindow / Math.max(1, activeStreamCount), StreamMessages.INITIAL_WINDOW, MAX_WINDOW);
    }

    private void grantCredit(Delivery delivery, int inputIndex) {
        if (delivery.header().tag() == null) {
            windows[inputIndex] = maxWindow;
        } else if (consumedBytes[inputIndex] - acknowledgedBytes[inputIndex] < windows[inputIndex] / 4) {
            return;
        }

        windows[inputIndex] =
                pool.isScarce() ? StreamMessages.INITIAL_WINDOW : Math.min(maxWindow, 2 * windows[inputIndex]);
        acknowledgedBytes[inputIndex] = consumedBytes[inputIndex];
        delivery.connection()
                .send(
                        StreamMessages.CREDIT,
                        new Credit(delivery.header().stream(), consumedBytes[inputIndex], windows[inputIndex]));
    }
}

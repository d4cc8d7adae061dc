package dev.zaffre.exchange;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchDecoder;
import dev.zaffre.columnar.Type;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.RewindableSource;
import dev.zaffre.execution.spill.FrameQueue;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Decodes the frames of a cursor into batches. */
public final class ExchangeSource implements RewindableSource {
    private final FrameCursor cursor;
    private final OperatorContext context;
    private final List<Type> types;
    private MemoryContext decoderMemory;
    private BatchDecoder decoder;
    private Buffer frameBytes = Buffer.EMPTY;
    /** Holds the open frame after {@link #releaseBuffers}. */
    private @Nullable FrameQueue spilledFrame;
    /** The open frame, if it has been read back. */
    private Buffer reloadedBytes = Buffer.EMPTY;

    private int sourceId;
    private int frameRowCount;
    private int nextRow;

    /** Unless the source {@code keepsDictionaries}, its strings are flat. */
    public ExchangeSource(FrameCursor cursor, List<Type> types, boolean keepsDictionaries, OperatorContext context) {
        this.types = types;
        this.cursor = cursor;
        this.context = context;
        decoderMemory = context.getMemory().createChild();
        decoder = new BatchDecoder(
                types, decoderMemory, keepsDictionaries ? context.getFragment().memory() : null);
    }

    @Override
    public @Nullable Batch getOutput() {
        if (spilledFrame != null) {
            if (spilledFrame.loadFirst() != null) {
                return null;
            }
            frameBytes = spilledFrame.removeFirst(this::copyFrame);
            spilledFrame = null;
            decoder.open(frameBytes);
        } else if (nextRow == frameRowCount) {
            releaseFrame();
            Frame frame = cursor.poll();
            if (frame == null) {
                return null;
            }
            sourceId = frame.tag().sourceId();
            frameBytes = frame.bytes();
            frameRowCount = decoder.open(frameBytes);
            nextRow = 0;
        }
        int rowCount = Math.min(context.getBatchSize(), frameRowCount - nextRow);
        Batch batch = decoder.decodeRange(nextRow, rowCount);
        nextRow += rowCount;
        return new Batch(rowCount, batch.columns(), sourceId);
    }

    @Override
    public void rewindRows(int rowCount) {
        nextRow -= rowCount;
    }

    @Override
    public boolean isFinished() {
        return nextRow == frameRowCount && cursor.isFinished();
    }

    @Override
    public @Nullable CompletableFuture<?> getBlocker() {
        if (spilledFrame != null) {
            return spilledFrame.loadFirst();
        }
        return nextRow == frameRowCount ? cursor.getBlocker() : null;
    }

    @Override
    public void releaseBuffers() {
        if (spilledFrame == null && nextRow < frameRowCount) {
            spilledFrame = new FrameQueue(context);
            spilledFrame.add(frameBytes);
        }
        releaseFrame();
        decoderMemory.close();
        decoderMemory = context.getMemory().createChild();
        // Dictionaries live as long as the query, so each new decoder would add to them.
        decoder = new BatchDecoder(types, decoderMemory);
        if (spilledFrame != null) {
            spilledFrame.spillFrames(0);
        }
        cursor.spillDeliveries(context);
    }

    @Override
    public void close() {
        releaseFrame();
    }

    private Buffer copyFrame(Buffer frame) {
        reloadedBytes = context.getMemory().allocate(frame.size());
        frame.copyTo(0, reloadedBytes, 0, frame.size());
        return reloadedBytes;
    }

    private void releaseFrame() {
        cursor.releaseFrame();
        context.getMemory().free(reloadedBytes);
        reloadedBytes = Buffer.EMPTY;
    }
}

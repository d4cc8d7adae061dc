package dev.zaffre.exchange;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.columnar.BatchEncoder;
import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.RowClusterer;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the rows of each partition of a task's output, and writes them as frames of the size that their sink prefers. */
final class FrameAssembler {
    private static final int MAX_FRAME_ROW_COUNT = 32_768;

    /** A batch of this many rows is a frame by itself, which saves copying it. */
    private static final int MIN_DIRECT_ROW_COUNT = 3_072;

    /** Each frame repeats the entries that it uses, which for a larger dictionary cost more than copying the rows does. */
    private static final int MAX_DIRECT_DICTIONARY_SIZE = 1_024;

    private static final int MIN_FRAME_SIZE = 8 << 10;
    private static final int MAX_FRAME_SIZE = 1 << 20;
    private static final int MAX_BUFFERED_BYTES = 8 << 20;

    private final List<FrameSink> sinks;
    private final int partitionCount;
    private final List<BatchBuilder> builders = new ArrayList<>();
    private final List<Type> types;
    private final List<Integer> hashKeys;
    private final MemoryContext parentMemory;
    private MemoryContext memory;
    private BatchEncoder encoder;
    private final @Nullable RowHasher hasher;
    private @Nullable RowClusterer clusterer;
    private final long maxFrameSize;

    /** Whether a frame takes fewer bytes for each row the larger it is, so that the size that a sink prefers is ignored. */
    private boolean prefersLargeFrames;

    private int sourceId = Batch.NO_SOURCE;

    /** The last frame of {@code encoder}, until it is known whether it ends its source. */
    private @Nullable EncodedFrame pendingFrame;

    private record EncodedFrame(Buffer bytes, int rowCount, long rowHash) {}

    /** Each sink gets the same number of consecutive partitions. With {@code hashKeys}, the rows of a frame may be reordered. */
    FrameAssembler(
            List<Type> types,
            List<FrameSink> sinks,
            int partitionCount,
            List<Integer> hashKeys,
            @Nullable RowHasher hasher,
            MemoryContext parentMemory) {
        this.types = types;
        this.sinks = sinks;
        this.partitionCount = partitionCount;
        this.hashKeys = hashKeys;
        this.parentMemory = parentMemory;
        this.hasher = hasher;
        prefersLargeFrames = hasIntegerKey();
        long bufferedBytes = Math.min(MAX_BUFFERED_BYTES, parentMemory.getPool().getLimit() / 128);
        maxFrameSize = Math.clamp(bufferedBytes / partitionCount, MIN_FRAME_SIZE, MAX_FRAME_SIZE);
        createBuffers();
    }

    /** Appends rows for the only sink. A frame never mixes sources. */
    void append(Batch batch) {
        if (batch.sourceId() != sourceId) {
            writeFrame(0, true);
            sourceId = batch.sourceId();
        }
        prefersLargeFrames = hasher == null && hasLargeDictionary(batch);
        if (batch.rowCount() >= MIN_DIRECT_ROW_COUNT && !prefersLargeFrames) {
            writeFrame(0, false);
            pendingFrame = encodeFrame(0, batch);
        } else if (batch.rowCount() > 0) {
            prepareBuilder(0).append(batch);
        }
    }

    /** Appends {@code batch[rows[i]]} for each {@code i} below {@code count}. */
    void appendRows(int partition, Batch batch, int[] rows, int count) {
        prepareBuilder(partition).appendRows(batch, rows, count);
    }

    /** Writes every collected row. */
    void writeFrames(boolean endsSource) {
        for (int partition = 0; partition < partitionCount; partition++) {
            writeFrame(partition, endsSource);
        }
    }

    /** Writes every collected row, and frees the memory in which rows are collected and encoded. */
    void releaseBuffers() {
        writeFrames(false);
        memory.close();
        createBuffers();
    }

    private void createBuffers() {
        memory = parentMemory.createChild();
        encoder = new BatchEncoder(memory);
        clusterer = hasIntegerKey() ? new RowClusterer(types, hashKeys.getFirst(), memory) : null;
        builders.clear();
        while (builders.size() < partitionCount) {
            builders.add(new BatchBuilder(types, memory));
        }
    }

    private boolean hasIntegerKey() {
        return hashKeys.size() == 1 && types.get(hashKeys.getFirst()).getLayout() == Layout.LONG;
    }

    /** A full frame is written only when more rows come, so that the last frame of a source is known as such. */
    private BatchBuilder prepareBuilder(int partition) {
        BatchBuilder builder = builders.get(partition);
        if (pendingFrame != null
                || builder.getRowCount() >= MAX_FRAME_ROW_COUNT
                || builder.getByteCount() >= chooseFrameSize(partition)) {
            writeFrame(partition, false);
        }
        return builder;
    }

    private long chooseFrameSize(int partition) {
        return prefersLargeFrames
                ? maxFrameSize
                : Math.min(maxFrameSize, getSink(partition).getFrameSize());
    }

    private FrameSink getSink(int partition) {
        return sinks.get(partition / (partitionCount / sinks.size()));
    }

    private static boolean hasLargeDictionary(Batch batch) {
        for (Vector column : batch.columns()) {
            Dictionary dictionary = column.dictionary();
            if (dictionary != null && dictionary.getSize() > MAX_DIRECT_DICTIONARY_SIZE) {
                return true;
            }
        }
        return false;
    }

    /** Writes the pending frame or the collected rows. There are never both. */
    private void writeFrame(int partition, boolean endsSource) {
        BatchBuilder builder = builders.get(partition);
        EncodedFrame frame = builder.getRowCount() > 0 ? encodeFrame(partition, builder.build(sourceId)) : pendingFrame;
        if (frame != null) {
            getSink(partition)
                    .write(
                            frame.bytes(),
                            new FrameTag(
                                    sourceId,
                                    frame.rowCount(),
                                    frame.rowHash(),
                                    endsSource,
                                    partition % (partitionCount / sinks.size())));
            builder.reset();
            pendingFrame = null;
        }
    }

    private EncodedFrame encodeFrame(int partition, Batch batch) {
        // A frame with a row hash, or for one of several partitions of its sink, is forwarded to another node.
        boolean staysOnNode = hasher == null
                && partitionCount == sinks.size()
                && getSink(partition).isLocal();
        Buffer bytes = staysOnNode
                ? encoder.encodeAligned(batch)
                : encoder.encode(clusterer == null ? batch : clusterer.clusterRows(batch));
        return new EncodedFrame(bytes, batch.rowCount(), hasher == null ? 0 : hasher.sumHashes(batch));
    }
}

package dev.zaffre.execution.spill;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchDecoder;
import dev.zaffre.columnar.BatchEncoder;
import dev.zaffre.columnar.Type;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.SourceOperator;
import dev.zaffre.execution.rows.RowCursor;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The encoded rows of many partitions. They stay in memory while that has room, and otherwise all move to the operator's file. The
 * frames of all partitions share segments, so that few allocations and writes are needed. No method waits.
 */
public final class PartitionedRows {
    private static final int MAX_PENDING_WRITE_COUNT = 2;

    /** The rows stay in memory while this fraction of their size is free for the work on one partition. */
    private static final int RESERVE_DIVISOR = 4;

    /** The frames of a segment follow each other, and belong to {@code partitions}. */
    private record Segment(Buffer bytes, IntArrayList partitions) {}

    private final List<Type> types;
    private final OperatorContext context;
    private final MemoryContext memory;
    private final MemoryContext scratchMemory;
    private final BatchEncoder encoder;
    private final List<SpillRun> runs;
    private final ArrayDeque<Segment> residentSegments = new ArrayDeque<>();
    private final TransferQueue writes = new TransferQueue();
    private Buffer openBytes = Buffer.EMPTY;
    private long openSize;
    private IntArrayList openPartitions = new IntArrayList();
    private boolean isSpilling;
    private boolean isWaiting;
    private int openReaderCount;

    public PartitionedRows(List<Type> types, int partitionCount, OperatorContext context) {
        this.types = types;
        this.context = context;
        memory = context.getMemory().createChild();
        scratchMemory = memory.createChild();
        encoder = new BatchEncoder(scratchMemory);
        runs = Stream.generate(SpillRun::new).limit(partitionCount).toList();
    }

    /** Appends a copy of {@code batch} to {@code partition}, in the open segment. */
    public void addRows(int partition, Batch batch) {
        for (int firstRow = 0; firstRow < batch.rowCount(); ) {
            Batch slice = batch.sliceWithin(firstRow, context.getBatchSize(), RowCursor.MAX_BYTE_COUNT);
            long maxSize = BatchEncoder.getMaxEncodedSize(slice);
            openBytes = scratchMemory.grow(openBytes, openSize + maxSize);
            openSize += encoder.encode(slice, openBytes.slice(openSize, maxSize), /* isAligned= */ !isSpilling);
            openPartitions.add(partition);
            firstRow += slice.rowCount();
        }
    }

    /** Closes the open segment. Call it only while the rows are {@linkplain #isWritable writable}. */
    public void endSegment() {
        if (openSize > 0) {
            residentSegments.add(new Segment(memory.allocateCopy(openBytes.slice(0, openSize)), openPartitions));
            openPartitions = new IntArrayList();
            openSize = 0;
        }
    }

    /** Continues to spill, and returns whether more rows may be added. */
    public boolean isWritable() {
        isSpilling =
                isSpilling || !context.getMemory().canGrow(context.getMemory().getUsedBytes() / RESERVE_DIVISOR);
        return continueWrites(MAX_PENDING_WRITE_COUNT - 1);
    }

    /** Returns whether every write has completed, so that {@link #createReaders} may be called. */
    public boolean flush() {
        return continueWrites(0);
    }

    /** Returns the write to wait for, if the last {@link #isWritable} or {@link #flush} returned false. */
    public @Nullable CompletableFuture<?> getBlocker() {
        return isWaiting ? writes.getBlocker() : null;
    }

    /** Returns a source of the rows of each partition, whose strings are flat. Closing the last frees the memory. */
    public List<SourceOperator> createReaders() {
        scratchMemory.close();
        if (isSpilling) {
            memory.close();
            return runs.stream()
                    .<SourceOperator>map(run ->
                            new SpillReader(context.getSpillChannel(), run, types, context.getMemory(), Map.of()))
                    .toList();
        }
        BatchDecoder decoder = new BatchDecoder(types, memory);
        List<ResidentReader> readers = Stream.generate(() -> new ResidentReader(decoder))
                .limit(runs.size())
                .toList();
        for (Segment segment : residentSegments) {
            visitFrames(
                    segment,
                    (frame, partition) -> readers.get(partition).addresses.add(frame.address()));
        }
        residentSegments.clear();
        openReaderCount = readers.size();
        return List.copyOf(readers);
    }

    /** Returns whether all segments that must spill have started to, and at most {@code maxCount} writes are pending. */
    private boolean continueWrites(int maxCount) {
        for (Buffer written = writes.poll(); written != null; written = writes.poll()) {
            memory.free(written);
        }
        while (isSpilling && !residentSegments.isEmpty() && writes.getSize() < MAX_PENDING_WRITE_COUNT) {
            startWrite(residentSegments.remove());
        }
        isWaiting = writes.getSize() > maxCount;
        return !isWaiting;
    }

    private void startWrite(Segment segment) {
        long addressOffset =
                context.getSpillChannel().getSize() - segment.bytes().address();
        visitFrames(
                segment,
                (frame, partition) -> runs.get(partition)
                        .addFrame(
                                new SpillRun.Frame(
                                        frame.address() + addressOffset,
                                        (int) frame.size(),
                                        BatchDecoder.getChecksum(frame)),
                                0));
        writes.add(
                segment.bytes(),
                context.getSpillChannel().startWrite(List.of(segment.bytes()), /* isOptional= */ false));
    }

    private static void visitFrames(Segment segment, ObjIntConsumer<Buffer> visitor) {
        long address = segment.bytes().address();
        for (int index = 0; index < segment.partitions().size(); index++) {
            Buffer frame = getFrame(address);
            visitor.accept(frame, segment.partitions().getInt(index));
            address += frame.size();
        }
    }

    private static Buffer getFrame(long address) {
        return new Buffer(address, BatchDecoder.getFrameSize(new Buffer(address, BatchDecoder.HEADER_SIZE)));
    }

    /** The readers of one instance share {@code decoder}, so a batch is valid until the next call of any. */
    private final class ResidentReader implements SourceOperator {
        private final BatchDecoder decoder;
        private final LongArrayList addresses = new LongArrayList();
        private int nextIndex;

        ResidentReader(BatchDecoder decoder) {
            this.decoder = decoder;
        }

        @Override
        public Batch getOutput() {
            return decoder.decode(getFrame(addresses.getLong(nextIndex++)));
        }

        @Override
        public boolean isFinished() {
            return nextIndex == addresses.size();
        }

        @Override
        public void close() {
            if (--openReaderCount == 0) {
                memory.close();
            }
        }
    }
}

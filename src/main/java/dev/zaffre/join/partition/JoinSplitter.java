package dev.zaffre.join.partition;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.columnar.CountingSort;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.SourceOperator;
import dev.zaffre.execution.rows.ScratchArrays;
import dev.zaffre.execution.spill.PartitionedRows;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.PlanNode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes both sides of a partition that is too large for one image to smaller partitions, which spill if memory is short. */
final class JoinSplitter {
    private static final int MIN_PARTITION_COUNT = 16;
    private static final int MAX_PARTITION_COUNT = 64;
    private static final int MIN_BUFFERED_BYTES_PER_PARTITION = 16 << 10;
    private static final int MEMORY_PER_BUFFERED_BYTE = 64;

    /** Differs from the seeds of the exchanges, whose hash the rows of one task share a part of. */
    private static final long FIRST_SEED = Hashing.hashText("join splitter");

    /**
     * The rows of both sides that have some of the keys.
     *
     * @param depth the number of splits that led to it
     * @param isSkewed whether it has nearly all rows of the side that was too large, so that another split is unlikely to divide them
     */
    record Partition(Map<JoinSide, SourceOperator> sources, int depth, boolean isSkewed) {}

    private final int depth;
    private final JoinSide largeSide;
    private final int[] keyIndexes;
    private final MemoryContext memory;
    private final Map<JoinSide, SideWriter> writers;
    private final long maxBufferedSize;
    private long[] hashes = {};
    private int[] partitionIndexes = {};
    private int[] sortedRows = {};
    private int[] partitionRows = {};
    private final int partitionCount;
    private final int[] partitionEnds;

    JoinSplitter(PlanNode.PartitionedJoin node, int depth, JoinSide largeSide, OperatorContext context) {
        this.largeSide = largeSide;
        this.depth = depth;
        keyIndexes = IntStream.range(0, node.join().probeKeys().size()).toArray();
        memory = context.getMemory().createChild();
        maxBufferedSize = Math.min(Batch.MAX_BYTE_COUNT, memory.getPool().getLimit() / MEMORY_PER_BUFFERED_BYTE);
        partitionCount = Math.clamp(
                maxBufferedSize / MIN_BUFFERED_BYTES_PER_PARTITION, MIN_PARTITION_COUNT, MAX_PARTITION_COUNT);
        partitionEnds = new int[partitionCount + 1];
        writers = Maps.toMap(List.of(JoinSide.values()), side -> new SideWriter(side.listTypes(node), context));
    }

    /** Returns whether {@link #addRows} may be called. */
    boolean isWritable() {
        return writers.values().stream().allMatch(writer -> writer.partitions.isWritable());
    }

    /** Returns whether every write has completed, so that {@link #finish} may be called. */
    boolean flush() {
        writers.values().forEach(SideWriter::writeBuffer);
        return writers.values().stream().allMatch(writer -> writer.partitions.flush());
    }

    @Nullable
    CompletableFuture<?> getBlocker() {
        return writers.values().stream()
                .flatMap(writer -> Stream.ofNullable(writer.partitions.getBlocker()))
                .findFirst()
                .orElse(null);
    }

    void addRows(JoinSide side, Batch rows) {
        SideWriter writer = requireNonNull(writers.get(side));
        writer.buffer.append(rows);
        if (writer.buffer.getByteCount() >= maxBufferedSize) {
            writer.writeBuffer();
        }
    }

    private void sortByPartition(Batch rows) {
        hashes = ScratchArrays.ensureLength(hashes, rows.rowCount());
        partitionIndexes = ScratchArrays.ensureLength(partitionIndexes, rows.rowCount());
        sortedRows = ScratchArrays.ensureLength(sortedRows, rows.rowCount());
        Hashing.hashRows(rows, keyIndexes, FIRST_SEED + depth, hashes);
        Hashing.toRanges(hashes, rows.rowCount(), partitionCount, partitionIndexes);
        CountingSort.sortRows(partitionIndexes, rows.rowCount(), partitionEnds, partitionCount, sortedRows);
    }

    List<Partition> finish() {
        memory.close();
        long[] rowCounts = requireNonNull(writers.get(largeSide)).rowCounts;
        long totalRowCount = LongStream.of(rowCounts).sum();
        Map<JoinSide, List<SourceOperator>> readers = Maps.toMap(
                writers.keySet(),
                side -> requireNonNull(writers.get(side)).partitions.createReaders());
        return IntStream.range(0, partitionCount)
                .mapToObj(index -> new Partition(
                        Maps.toMap(
                                readers.keySet(),
                                side -> requireNonNull(readers.get(side)).get(index)),
                        depth + 1,
                        rowCounts[index] > totalRowCount - totalRowCount / MIN_PARTITION_COUNT - 1))
                .toList();
    }

    private final class SideWriter {
        final PartitionedRows partitions;

        /** Collects rows, so that the frames do not shrink with each split. */
        final BatchBuilder buffer;

        final List<ScratchVector> columns;
        final long[] rowCounts = new long[partitionCount];

        SideWriter(List<Type> types, OperatorContext context) {
            partitions = new PartitionedRows(types, partitionCount, context);
            buffer = new BatchBuilder(types, memory);
            columns = ScratchVector.createAll(types, memory);
        }

        void writeBuffer() {
            Batch rows = buffer.build(Batch.NO_SOURCE);
            sortByPartition(rows);
            for (int index = 0, start = 0; index < partitionCount; start = partitionEnds[index++]) {
                int count = partitionEnds[index] - start;
                rowCounts[index] += count;
                partitionRows = ScratchArrays.ensureLength(partitionRows, Math.max(1, count));
                System.arraycopy(sortedRows, start, partitionRows, 0, count);
                partitions.addRows(index, ScratchVector.gatherRows(columns, rows, partitionRows, count));
            }
            partitions.endSegment();
            buffer.reset();
        }
    }
}

package dev.zaffre.execution.spill;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.CpuAccount;
import dev.zaffre.execution.FragmentContext;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.execution.Pipeline;
import dev.zaffre.execution.SourceOperator;
import dev.zaffre.execution.SpillChannel;
import dev.zaffre.execution.aggregate.AggregateFactory;
import dev.zaffre.execution.sort.SortFactory;
import dev.zaffre.execution.window.WindowOperator;
import dev.zaffre.join.partition.PartitionedJoinOperator;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.SortKey;
import dev.zaffre.testing.MappedFiles;
import dev.zaffre.testing.OperatorHarness;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs each operator that spills once for each of its writes, which fails. */
class FailedWriteTest {
    private static final int BATCH_SIZE = 512;
    private static final List<Type> TYPES = List.of(Type.BIGINT, Type.VARCHAR, Type.BOOLEAN);
    private static final PlanNode SOURCE = new PlanNode.RemoteSource(List.of(0), TYPES);
    private static final List<SortKey> ORDER = SortKey.listAscending(List.of(1));
    private static final OperatorFactory SORT = new SortFactory(new PlanNode.Sort(SOURCE, ORDER, Long.MAX_VALUE));
    private static final OperatorFactory AGGREGATION =
            new AggregateFactory(new PlanNode.Aggregate(SOURCE, List.of(1), List.of(), false));

    @TempDir
    Path directory;

    private final OperatorHarness harness = new OperatorHarness(BATCH_SIZE);
    private final Batch input = harness.createBatch(
            TYPES,
            LongStream.range(0, 20 * BATCH_SIZE)
                    .mapToObj(row ->
                            List.of(row / 2, Long.toHexString(Hashing.mix(row)).repeat(16), row % 2 == 0))
                    .toList());

    private int failedWriteIndex;
    private int writeCount;
    private boolean countsWrites;

    @AfterEach
    void closeHarness() {
        harness.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"sort", "merge", "aggregation"})
    void failedWriteOfAnOutputLosesNothing(String operator) {
        OperatorFactory factory = operator.equals("aggregation") ? AGGREGATION : SORT;
        boolean isStarved = operator.equals("merge");
        long expectedHash = hashOutput(factory, isStarved, true, -1);
        assertThat(writeCount).isGreaterThan(2);
        for (int writeIndex : IntStream.range(0, writeCount).toArray()) {
            assertThat(hashOutput(factory, isStarved, true, writeIndex)).isEqualTo(expectedHash);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"sort", "aggregation", "window", "join"})
    void failedRequiredWriteIsDiskFull(String operator) {
        OperatorFactory factory = switch (operator) {
            case "sort" -> SORT;
            case "aggregation" -> AGGREGATION;
            case "window" ->
                context -> new WindowOperator(
                        new PlanNode.Window(SOURCE, List.of(), List.of(), List.of(1), List.of()), context);
            default -> context -> new PartitionedJoinOperator(createJoin(), context);
        };
        long expectedHash = hashOutput(factory, true, false, -1);
        int failureCount = 0;
        for (int writeIndex : IntStream.range(0, writeCount).toArray()) {
            try {
                assertThat(hashOutput(factory, true, false, writeIndex)).isEqualTo(expectedHash);
            } catch (ZaffreException e) {
                assertThat(e.getCode()).as("%s", e).isEqualTo(ErrorCode.DISK_FULL);
                failureCount++;
            }
            assertThat(MappedFiles.listAddresses(directory)).isEmpty();
            assertThat(directory.toFile().list()).containsExactly("spill");
        }

        assertThat(failureCount).isGreaterThan(1);
    }

    private static PlanNode.PartitionedJoin createJoin() {
        List<Integer> columns = List.of(0, 1, 2);
        return new PlanNode.PartitionedJoin(
                SOURCE,
                columns,
                columns,
                new PlanNode.BroadcastJoin(SOURCE, JoinType.INNER, 0, TYPES, List.of(0), null, null, columns, columns),
                false);
    }

    /** If the task {@code spillsOutput}, it does so after its first batch, and only those writes count. */
    private long hashOutput(OperatorFactory factory, boolean isStarved, boolean spillsOutput, int writeIndex) {
        failedWriteIndex = writeIndex;
        writeCount = 0;
        countsWrites = !spillsOutput;
        MemoryPool pool = new MemoryPool("worker.memory_limit", SpillHarness.MEMORY_LIMIT);
        FragmentContext fragment = OperatorHarness.createFragment(
                pool, BATCH_SIZE, new CpuAccount(), this::runIo, linkSpillDirectory("."));
        fragment.memory().addExternalBytes(isStarved ? SpillHarness.OCCUPIED_BYTES : 0);
        HashingSink sink = new HashingSink();
        Pipeline pipeline = new Pipeline();
        try {
            Stream.<OperatorFactory>of(_ -> createSource(), factory, _ -> sink)
                    .forEach(step -> pipeline.addOperator(step, fragment));
            while (!pipeline.isFinished()) {
                SpillHarness.await(pipeline.advance());
                if (spillsOutput && sink.hash != 0) {
                    countsWrites = true;
                    Stream.generate(pipeline::releaseMemory)
                            .takeWhile(Objects::nonNull)
                            .forEach(SpillHarness::await);
                    pipeline.releaseBuffers();
                }
            }
            return sink.hash;
        } finally {
            pipeline.close().join();
            fragment.memory().close();
            assertThat(pool.getUsedBytes()).isZero();
            pool.trim();
        }
    }

    /** Runs I/O on the calling thread. A write fails because the spill directory is a dangling link during it. */
    private void runIo(Runnable operation) {
        boolean isWrite = StackWalker.getInstance()
                .walk(frames -> frames.noneMatch(frame -> frame.getClassName().equals(SpillChannel.class.getName())
                        && !frame.getMethodName().equals("startWrite")));
        if (isWrite && countsWrites && writeCount++ == failedWriteIndex) {
            linkSpillDirectory("missing");
            operation.run();
            linkSpillDirectory(".");
        } else {
            operation.run();
        }
    }

    private Path linkSpillDirectory(String target) {
        try {
            Files.deleteIfExists(directory.resolve("spill"));
            return Files.createSymbolicLink(directory.resolve("spill"), Path.of(target));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private SourceOperator createSource() {
        return new SourceOperator() {
            private int batchIndex;

            @Override
            public Batch getOutput() {
                return input.slice(BATCH_SIZE * batchIndex++, BATCH_SIZE);
            }

            @Override
            public boolean isFinished() {
                return BATCH_SIZE * batchIndex == input.rowCount();
            }
        };
    }

    /** Is done with each batch at once, as {@link Pipeline#releaseBuffers} requires. */
    private static final class HashingSink implements Operator {
        private long hash;
        private boolean isFinished;

        @Override
        public boolean needsInput() {
            return !isFinished;
        }

        @Override
        public void finishInput() {
            isFinished = true;
        }

        @Override
        public boolean isFinished() {
            return isFinished;
        }

        @Override
        public Batch getOutput() {
            return null;
        }

        @Override
        public void addInput(Batch batch) {
            long[] hashes = new long[batch.rowCount()];
            Hashing.hashRows(batch, IntStream.range(0, batch.columns().size()).toArray(), 0, hashes);
            hash = LongStream.of(hashes).reduce(hash, Hashing::combine);
        }
    }
}

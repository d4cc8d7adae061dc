package dev.zaffre.compatibility;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchEncoder;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.Type;
import dev.zaffre.dispatch.layout.LayoutSpec;
import dev.zaffre.dispatch.layout.LayoutSpec.Limits;
import dev.zaffre.dispatch.layout.ReadUnit;
import dev.zaffre.dispatch.layout.ScanSpec;
import dev.zaffre.dispatch.layout.TaskGroup;
import dev.zaffre.dispatch.layout.TaskLayout;
import dev.zaffre.dispatch.layout.WorkerStates;
import dev.zaffre.exchange.BucketPartitioner;
import dev.zaffre.exchange.Partitioner;
import dev.zaffre.exchange.RowHasher;
import dev.zaffre.exchange.SplitSet;
import dev.zaffre.join.image.ColumnWriter;
import dev.zaffre.join.image.KeyIndexWriter;
import dev.zaffre.join.image.SectionWriter;
import dev.zaffre.join.image.StagedTable;
import dev.zaffre.lookup.PeerTopology;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.memory.SpillSpace;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.Fragment.Placement;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.storage.file.ContentHash;
import dev.zaffre.table.metadata.FileDistribution;
import dev.zaffre.table.metadata.Split;
import dev.zaffre.testing.OperatorHarness;
import dev.zaffre.testing.ReleaseRecords;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Pins what each node computes by itself, and on which the nodes of two releases must agree to give right answers. */
class LayoutCompatibilityTest {
    private static final int ROW_COUNT = 3_000;
    private static final Limits LIMITS = new Limits(32, 64, 100_000);

    private record Sample(String name, Type type, IntFunction<Object> valueOfRow) {}

    private static final List<Sample> SAMPLES = List.of(
            new Sample("dense integers", Type.BIGINT, row -> 1_000L + row),
            new Sample("sparse integers", Type.BIGINT, row -> row * 6364136223846793005L),
            new Sample("few integers", Type.INTEGER, row -> row % 11 == 0 ? null : row % 7 * 50L),
            new Sample("doubles", Type.DOUBLE, row -> row == 0 ? -0.0 : row == 1 ? Double.NaN : row / 7.0),
            new Sample(
                    "wide decimals",
                    Type.decimal(30, 2),
                    row -> BigDecimal.valueOf(-row, 2).scaleByPowerOfTen(22).setScale(2)),
            new Sample("labels", Type.VARCHAR, row -> row % 13 == 0 ? null : "label " + row % 9),
            new Sample("texts", Type.VARCHAR, row -> "the caf\u00e9 of row ".repeat(1 + row % 5) + row));

    @AutoClose
    private final OperatorHarness harness = new OperatorHarness(4096);

    private final MemoryContext memory = harness.getFragment().memory();
    private final List<String> lines = new ArrayList<>();

    @Test
    void rowsKeepTheirHashes() throws IOException {
        for (Sample sample : SAMPLES) {
            Batch batch = createBatch(sample);
            addLine("row hash of " + sample.name(), new RowHasher().sumHashes(batch));
            addLine("partitions of " + sample.name(), hashPartitions(Partitioner.byHash(List.of(0), 5, 1000), batch));
            addLine("buckets of " + sample.name(), hashPartitions(new BucketPartitioner(List.of(0), 1000), batch));
        }
        addLine("words", Hashing.combine(Hashing.mix(1), 2));
        addLine("split set", SplitSet.ofRange(3, 900).fingerprint());
        addLine("rank of a lookup owner", PeerTopology.computeRank("worker-7"));
        ReleaseRecords.assertExtendsRecords("hashes.txt", lines);
    }

    @Test
    void framesAndImageSectionsKeepTheirBytes(@TempDir Path directory) throws IOException {
        for (Sample sample : SAMPLES) {
            Batch batch = createBatch(sample);
            Buffer frame = memory.allocateZeroed(BatchEncoder.getMaxEncodedSize(batch));
            addLine("frame of " + sample.name(), hashBytes(frame, new BatchEncoder(memory).encode(batch, frame)));
            addLine(
                    "image column of " + sample.name(),
                    hashSection(sample, directory, table -> new ColumnWriter(table, 0)));
            addLine(
                    "image index of " + sample.name(),
                    hashSection(sample, directory, table -> new KeyIndexWriter(table, List.of(0))));
        }
        ReleaseRecords.assertExtendsRecords("frames-and-images.txt", lines);
    }

    @Test
    void tasksAndSplitsKeepTheirWorkers() throws IOException {
        for (int workerCount : new int[] {3, 40, 300}) {
            WorkerStates workers = createWorkers(workerCount);
            for (long rowCount : new long[] {100, 3_000_000, 1_000_000_000}) {
                String shape = " of %d rows on %d workers".formatted(rowCount, workerCount);
                for (Limits limits : List.of(LIMITS.toVersion11(), LIMITS)) {
                    String suffix = shape + (limits.equals(LIMITS) ? " in version 12" : "");
                    Output hash = new Output.Hash(List.of(0), null, rowCount);
                    addLine("hash shuffle" + suffix, hashTasks(hash, rowCount, workers, limits));
                    addLine(
                            "range shuffle" + suffix,
                            hashTasks(new Output.Range(List.of()), rowCount, workers, limits));
                }
            }
            List<Integer> readers = IntStream.range(0, 500)
                    .mapToObj(id -> workers.chooseHolder(
                            List.of(id % workerCount, (id + 1) % workerCount),
                            ReadUnit.of(
                                    new Split(id, id / 4, id % 4, 1),
                                    id % 3 == 0 ? id % 16 : FileDistribution.NO_BUCKET,
                                    false,
                                    Map.of())))
                    .toList();
            addLine("readers on " + workerCount + " workers", ContentHash.compute(readers.toString()));
        }
        ReleaseRecords.assertExtendsRecords("task-layouts.txt", lines);
    }

    private void addLine(String name, Object value) {
        lines.add(name + ": " + value + ";");
    }

    private Batch createBatch(Sample sample) {
        return harness.createBatch(
                List.of(sample.type()),
                IntStream.range(0, ROW_COUNT)
                        .mapToObj(row ->
                                Collections.singletonList(sample.valueOfRow().apply(row)))
                        .toList());
    }

    private static int hashPartitions(Partitioner partitioner, Batch batch) {
        int[] partitions = new int[batch.rowCount()];
        partitioner.assignPartitions(batch, partitions);
        return Arrays.hashCode(partitions);
    }

    private static String hashBytes(Buffer bytes, long size) {
        return ContentHash.compute(NativeMemory.toArray(bytes.address(), (int) size));
    }

    private String hashSection(Sample sample, Path directory, Function<StagedTable, SectionWriter> createWriter)
            throws IOException {
        SpillSpace space = new SpillSpace(directory, "execution.spill_limit", Long.MAX_VALUE);
        try (StagedTable table = new StagedTable(
                List.of(sample.type()),
                memory,
                space.createAccount(harness.getFragment().queryMemory()))) {
            table.append(createBatch(sample));
            table.seal();
            SectionWriter writer = createWriter.apply(table);
            Buffer section = memory.allocateZeroed(writer.getMaxSize());
            return hashBytes(section, writer.write(section));
        }
    }

    /** The second worker is lost, and the third takes a part of its share. */
    private static WorkerStates createWorkers(int workerCount) {
        byte[] shares = new byte[workerCount];
        Arrays.fill(shares, WorkerStates.FULL_SHARE);
        shares[1] = WorkerStates.LOST;
        shares[2] = 30;
        byte[] taskLimits = new byte[workerCount];
        Arrays.fill(taskLimits, (byte) 2);
        return new WorkerStates(shares, taskLimits, new byte[] {1});
    }

    private static String hashTasks(Output output, long rowCount, WorkerStates workers, Limits limits) {
        List<Type> types = List.of(Type.BIGINT);
        PlanNode scan = new PlanNode.Scan("t", "v", List.of(new Column("key", Type.BIGINT)), null, List.of(0));
        List<Fragment> fragments = List.of(
                new Fragment(0, scan, Placement.SOURCE, output, rowCount, null),
                new Fragment(
                        1,
                        new PlanNode.RemoteSource(List.of(0), types),
                        Placement.PARTITIONED,
                        new Output.Merge(List.of()),
                        rowCount,
                        null),
                new Fragment(
                        2,
                        new PlanNode.RemoteSource(List.of(1), types),
                        Placement.ROOT,
                        new Output.Gather(null),
                        rowCount,
                        null));
        byte[] taskCounts = workers.taskLimits().clone();
        taskCounts[1] = 0;
        Map<Integer, ScanSpec> scans = Map.of(0, new ScanSpec(taskCounts, List.of(), SplitSet.EMPTY));
        StringBuilder text = new StringBuilder();
        for (long seed = 0; seed < 5; seed++) {
            TaskLayout layout = new TaskLayout(new LayoutSpec(fragments, scans, Map.of(), workers, limits, seed));
            Map<Integer, List<List<Literal>>> bounds = Map.of(
                    0,
                    LongStream.range(0, layout.countPartitions(fragments.getFirst()) - 1)
                            .mapToObj(bound -> List.of(Literal.of(Type.BIGINT, bound)))
                            .toList());
            for (int worker = TaskLayout.COORDINATOR; worker < taskCounts.length; worker++) {
                for (TaskGroup group : layout.listGroups(worker, TaskLayout.LocalInputs.NONE, bounds)) {
                    TaskGroup.Route route = group.route();
                    text.append(List.of(
                            worker,
                            group.fragmentId(),
                            group.firstTaskId(),
                            group.taskCount(),
                            group.input().streamCount(),
                            route.firstInputIndex(),
                            route.hashSeed()));
                    route.destinations()
                            .forEach(target -> text.append(
                                    List.of(target.workerIndex(), target.firstTaskId(), target.taskCount())));
                }
            }
        }
        return ContentHash.compute(text.toString());
    }
}

package dev.zaffre.execution;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.aggregate.AggregateFactory;
import dev.zaffre.execution.rows.RowFields;
import dev.zaffre.execution.sort.RangePartitioner;
import dev.zaffre.execution.sort.SortFactory;
import dev.zaffre.execution.spill.SpillHarness;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.memory.QueryMemory;
import dev.zaffre.plan.AggregateCall;
import dev.zaffre.plan.AggregateCall.Function;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.SortKey;
import dev.zaffre.testing.OperatorHarness;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times aggregations and sorts. It prints, for each shape whose name matches the pattern in the first argument, the
 * nanoseconds for each input row of one task, without the time to generate the input, and the longest call.
 */
public final class OperatorBenchmark {
    private static final int BATCH_SIZE = 4096;
    private static final int REPETITION_COUNT = 5;
    private static final long LARGE_MEMORY = 8L << 30;
    private static final Type AMOUNT = Type.decimal(12, 2);
    private static final List<SortKey> ORDER = List.of(new SortKey(0, true, true), new SortKey(1, false, false));
    private static final MemoryContext INPUT_MEMORY = new MemoryPool("input", LARGE_MEMORY).createContext();

    /** Computes a value, or a code of {@code strings}, from a row number; -1 is NULL. */
    private record Generator(Type type, LongUnaryOperator function, Dictionary strings, boolean isFlat) {}

    private record Shape(
            String name,
            int taskCount,
            long rowCount,
            long memoryLimit,
            List<Generator> columns,
            OperatorFactory factory) {}

    private record Timing(double nanosPerRow, long longestCallNanos, long outputRowCount) {}

    private OperatorBenchmark() {}

    public static void main(String[] arguments) {
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            for (Shape shape : createShapes()) {
                if (arguments.length == 0 || shape.name().matches(arguments[0])) {
                    report(shape, executor);
                }
            }
        }
    }

    private static List<Shape> createShapes() {
        Generator amount =
                generateNumbers(AMOUNT, row -> (1 + draw(row, 1, 5)) * (99 + draw(row, 2, 300) * draw(row, 3, 300)));
        Generator id = generateNumbers(Type.BIGINT, row -> row);
        Generator category = generateStrings("category_", 40, false);
        Generator customer =
                generateNumbers(Type.BIGINT, row -> draw(row, 4, 10) == 0 ? -1 : 977 * draw(row, 5, 3_000_000));
        Generator unique = generateNumbers(Type.BIGINT, row -> Hashing.mix(row) >>> 1);
        List<Generator> export = List.of(
                amount,
                id,
                generateNumbers(Type.TIMESTAMP, row -> 1000 * row),
                generateNumbers(Type.INTEGER, row -> draw(row, 6, 1000)),
                generateStrings("sku_000", 60_000, true),
                category,
                generateStrings("segment_", 12, false),
                generateNumbers(Type.INTEGER, row -> draw(row, 1, 5)));
        List<Generator> twoKeys =
                List.of(amount, generateStrings("brand_", 5000, false), generateStrings("channel_", 4, false));
        Generator skewed =
                generateNumbers(Type.BIGINT, row -> draw(row, 4, 10) == 0 ? -1 : drawSkewed(row, 20_000_000, 1000));
        Generator product = generateNumbers(Type.BIGINT, row -> drawSkewed(row, 300_000, 3));
        Generator margin = generateNumbers(Type.decimal(24, 2), row -> 2 * draw(row, 7, 50_000) - 10_000);
        Generator quantity = export.getLast();
        Generator partialCount = generateNumbers(Type.BIGINT, row -> 1 + draw(row, 1, 5));
        Generator partialSum = generateNumbers(Type.decimal(38, 2), amount.function());
        return List.of(
                createSums("sums-20k", 25_000_000, List.of(quantity, amount), twoKeys.subList(1, 3), true),
                createSums("sums-40", 2_000_000, List.of(amount, margin), List.of(category), true),
                createSums("sums-40-tiny", 100, List.of(amount, margin), List.of(category), true),
                createSums("sums-1000", 25_000_000, List.of(amount), List.of(export.get(3)), true),
                createSums("sums-skewed-small", 40_000, List.of(amount), List.of(product), true),
                createSums("sums-merge", 15_000_000, List.of(partialCount, partialSum), List.of(customer), false),
                createAggregation("group-skewed", 1, 15_000_000, LARGE_MEMORY, List.of(amount, skewed), true),
                createSort("top-10-tiny", 1, 100, LARGE_MEMORY, export, 10),
                createSort("top-10-small", 1, 10_000, LARGE_MEMORY, List.of(partialSum, id), 10),
                createAggregation("group-none", 1, 25_000_000, LARGE_MEMORY, List.of(amount), true),
                createAggregation("group-40", 1, 25_000_000, LARGE_MEMORY, List.of(amount, category), true),
                createAggregation("group-40-small", 1, 10_000, LARGE_MEMORY, List.of(amount, category), true),
                createAggregation("group-20k", 1, 25_000_000, LARGE_MEMORY, twoKeys, true),
                createAggregation("group-60k-flat", 1, 10_000_000, LARGE_MEMORY, List.of(amount, export.get(4)), false),
                createAggregation("group-3m", 1, 25_000_000, LARGE_MEMORY, List.of(amount, customer), false),
                createAggregation("group-3m-partial", 1, 25_000_000, LARGE_MEMORY, List.of(amount, customer), true),
                createAggregation("group-unique-partial", 1, 25_000_000, LARGE_MEMORY, List.of(amount, unique), true),
                createAggregation("group-20m-512mb", 5, 4_000_000, 512 << 20, List.of(amount, unique), false),
                createAggregation("group-4m-16mb", 1, 4_000_000, 16 << 20, List.of(amount, unique), false),
                createSort("sort", 1, 3_333_333, LARGE_MEMORY, export, Long.MAX_VALUE),
                createSort("sort-presorted", 1, 3_333_333, LARGE_MEMORY, export.subList(1, 8), Long.MAX_VALUE),
                createSort("sort-string", 1, 3_333_333, LARGE_MEMORY, List.of(export.get(4), amount), Long.MAX_VALUE),
                createSort("sort-15-tasks", 15, 3_333_333, LARGE_MEMORY, export, Long.MAX_VALUE),
                createSort("sort-50m-512mb", 5, 10_000_000, 512 << 20, export, Long.MAX_VALUE),
                createSort("sort-16mb", 1, 3_333_333, 16 << 20, export, Long.MAX_VALUE),
                createSort("top-10", 1, 25_000_000, LARGE_MEMORY, export, 10),
                createSort("top-100k", 1, 10_000_000, LARGE_MEMORY, export, 100_000),
                new Shape(
                        "range-15",
                        1,
                        25_000_000,
                        LARGE_MEMORY,
                        List.of(amount, id),
                        OperatorBenchmark::createPartitioner));
    }

    private static long draw(long row, int stream, int bound) {
        return Math.unsignedMultiplyHigh(Hashing.combine(stream, row), bound);
    }

    /** Draws one of {@code keyCount} sparse keys, with a probability proportional to 1 / (rank + rankOffset). */
    private static long drawSkewed(long row, int keyCount, int rankOffset) {
        double fraction = (double) draw(row, 8, 1 << 30) / (1 << 30);
        long rank = (long) (rankOffset * Math.expm1(fraction * Math.log1p((double) keyCount / rankOffset)));
        return Hashing.mix(rank) >>> 24;
    }

    private static Generator generateNumbers(Type type, LongUnaryOperator function) {
        return new Generator(type, function, null, true);
    }

    private static Generator generateStrings(String prefix, int count, boolean isFlat) {
        Dictionary strings = new Dictionary(INPUT_MEMORY, count + 1, 1 << 24);
        Buffer buffer = INPUT_MEMORY.allocate(64);
        for (int index = 0; index < count; index++) {
            byte[] bytes = (prefix + index).getBytes(UTF_8);
            NativeMemory.copyFromArray(bytes, 0, buffer.address(), bytes.length);
            strings.intern(buffer.address(), bytes.length);
        }
        return new Generator(Type.VARCHAR, row -> 1 + draw(row, count, count), strings, isFlat);
    }

    private static PlanNode describeInput(List<Generator> columns) {
        return new PlanNode.Values(columns.stream().map(Generator::type).toList(), List.of());
    }

    /** Counts rows and sums the first column, by the other columns. */
    private static Shape createAggregation(
            String name, int taskCount, long rowCount, long memoryLimit, List<Generator> columns, boolean partial) {
        List<AggregateCall> calls = List.of(
                new AggregateCall(Function.COUNT_ROWS, 0, Type.BIGINT),
                new AggregateCall(Function.SUM, 0, Type.decimal(38, 2)));
        List<Integer> keys = IntStream.range(1, columns.size()).boxed().toList();
        PlanNode.Aggregate node = new PlanNode.Aggregate(describeInput(columns), keys, calls, partial);
        return new Shape(name, taskCount, rowCount, memoryLimit, columns, new AggregateFactory(node));
    }

    private static Shape createSums(
            String name, long rowCount, List<Generator> addends, List<Generator> keys, boolean partial) {
        List<Generator> columns = Stream.concat(addends.stream(), keys.stream()).toList();
        List<AggregateCall> calls = IntStream.range(0, addends.size())
                .mapToObj(index -> new AggregateCall(
                        Function.SUM,
                        index,
                        addends.get(index).type().scale() == 0 ? Type.BIGINT : Type.decimal(38, 2)))
                .toList();
        List<Integer> keyIndexes =
                IntStream.range(addends.size(), columns.size()).boxed().toList();
        PlanNode.Aggregate node = new PlanNode.Aggregate(describeInput(columns), keyIndexes, calls, partial);
        return new Shape(name, 1, rowCount, LARGE_MEMORY, columns, new AggregateFactory(node));
    }

    private static Shape createSort(
            String name, int taskCount, long rowCount, long memoryLimit, List<Generator> columns, long limit) {
        List<SortKey> order = name.endsWith("presorted") ? ORDER.subList(1, 2) : ORDER;
        return new Shape(
                name,
                taskCount,
                rowCount,
                memoryLimit,
                columns,
                new SortFactory(new PlanNode.Sort(describeInput(columns), order, limit)));
    }

    private static Operator createPartitioner(OperatorContext context) {
        List<List<Literal>> bounds = IntStream.range(0, 14)
                .mapToObj(index -> List.of(
                        Literal.of(AMOUNT, BigDecimal.valueOf(1400 - 100L * index)), Literal.of(Type.BIGINT, 0L)))
                .toList();
        RangePartitioner partitioner =
                new RangePartitioner(List.of(AMOUNT, Type.BIGINT), ORDER, bounds, context.getMemory());
        int[] partitions = new int[BATCH_SIZE];
        return new StreamingOperator() {
            @Override
            protected Batch transform(Batch batch) {
                partitioner.assignPartitions(batch, partitions);
                return batch;
            }
        };
    }

    private static void report(Shape shape, ExecutorService executor) {
        MemoryPool pool = new MemoryPool("worker.memory_limit", shape.memoryLimit());
        int repetitionCount = shape.rowCount() < 100_000 ? (int) (20_000_000 / shape.rowCount()) : REPETITION_COUNT;
        List<Timing> timings = new ArrayList<>();
        for (int repetition = 0; repetition < repetitionCount; repetition++) {
            FragmentContext fragment = OperatorHarness.createFragment(
                    pool, BATCH_SIZE, new CpuAccount(), executor, SpillHarness.TEMPORARY_DIRECTORY);
            try (QueryMemory _ = fragment.queryMemory()) {
                List<CompletableFuture<Timing>> tasks = IntStream.range(0, shape.taskCount())
                        .mapToObj(_ -> CompletableFuture.supplyAsync(() -> runTask(shape, fragment), executor))
                        .toList();
                tasks.forEach(task -> timings.add(task.join()));
            }
        }
        pool.trim();
        double[] nanos =
                timings.stream().mapToDouble(Timing::nanosPerRow).sorted().toArray();
        long[] calls =
                timings.stream().mapToLong(Timing::longestCallNanos).sorted().toArray();
        System.out.printf(
                "%-22s ns/row min %6.1f median %6.1f max %7.1f; median longest call %5.1f ms; %,d rows out%n",
                shape.name(),
                nanos[0],
                nanos[nanos.length / 2],
                nanos[nanos.length - 1],
                calls[calls.length / 2] / 1e6,
                timings.getLast().outputRowCount());
    }

    private static Timing runTask(Shape shape, FragmentContext fragment) {
        GeneratingSource source = new GeneratingSource(shape);
        long[] outputRowCount = new long[1];
        long startNanos = System.nanoTime();
        Pipeline pipeline = new Pipeline();
        pipeline.addOperator(_ -> source, fragment);
        pipeline.addOperator(shape.factory(), fragment);
        pipeline.addOperator(
                _ -> new StreamingOperator() {
                    @Override
                    protected Batch transform(Batch batch) {
                        outputRowCount[0] += batch.rowCount();
                        return null;
                    }
                },
                fragment);
        long longestCallNanos = 0;
        while (!pipeline.isFinished()) {
            long callStartNanos = System.nanoTime();
            CompletableFuture<?> blocker = pipeline.advance();
            longestCallNanos = Math.max(longestCallNanos, System.nanoTime() - callStartNanos);
            SpillHarness.await(blocker);
        }
        pipeline.close().join();
        double nanos = System.nanoTime() - startNanos - source.elapsedNanos;
        return new Timing(nanos / shape.rowCount(), longestCallNanos, outputRowCount[0]);
    }

    private static final class GeneratingSource implements SourceOperator {
        private final Shape shape;
        private final MemoryContext memory = INPUT_MEMORY.createChild();
        private final List<ScratchVector> generated;
        private final List<ScratchVector> flattened;
        private long nextRow;
        private long elapsedNanos;

        GeneratingSource(Shape shape) {
            this.shape = shape;
            generated = ScratchVector.createAll(describeInput(shape.columns()).getOutputTypes(), memory);
            flattened = ScratchVector.createAll(describeInput(shape.columns()).getOutputTypes(), memory);
        }

        @Override
        public Batch getOutput() {
            long startNanos = System.nanoTime();
            int rowCount = (int) Math.min(BATCH_SIZE, shape.rowCount() - nextRow);
            Vector[] columns = new Vector[generated.size()];
            Arrays.setAll(columns, index -> generateColumn(index, rowCount));
            nextRow += rowCount;
            elapsedNanos += System.nanoTime() - startNanos;
            return new Batch(rowCount, List.of(columns));
        }

        @Override
        public boolean isFinished() {
            return nextRow == shape.rowCount();
        }

        @Override
        public void close() {
            memory.close();
        }

        private Vector generateColumn(int index, int rowCount) {
            Generator generator = shape.columns().get(index);
            Buffer values = generated.get(index).prepareValues(rowCount);
            Buffer nulls = generated.get(index).prepareNulls(rowCount);
            boolean hasNulls = false;
            for (int row = 0; row < rowCount; row++) {
                long value = generator.function().applyAsLong(nextRow + row);
                if (generator.type().getLayout() == Layout.INT128) {
                    values.setLong(2L * row, value);
                    values.setLong(2L * row + 1, value >> 63);
                } else {
                    values.setLong(row, value);
                }
                nulls.setByte(row, (byte) (value == -1 ? 1 : 0));
                hasNulls |= value == -1;
            }
            Vector vector = new Vector(generator.type(), values, hasNulls ? nulls : null, generator.strings());
            if (generator.strings() != null && generator.isFlat()) {
                vector = flattened.get(index).flatten(vector, rowCount);
                RowFields.copyStringBytes(vector.values(), rowCount, flattened.get(index));
            }
            return vector;
        }
    }
}

package dev.zaffre.lookup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.execution.CpuAccount;
import dev.zaffre.execution.FragmentContext;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.execution.Pipeline;
import dev.zaffre.execution.SourceOperator;
import dev.zaffre.execution.StreamingOperator;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.memory.QueryMemory;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.table.load.SourceTable;
import dev.zaffre.testing.OperatorHarness;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Measures one worker's lookup join against a simulator in another process, which serves {@code customer_profile} of
 * the {@code host} dataset. Arguments: data directory, {@code burst|sequential|misses|export|hits}, the columns to fetch
 * (comma-separated), the task count, then settings such as {@code lookup.endpoints=127.0.0.1:8480}. {@code sequential} is a shorter {@code burst}, for use with {@code lookup.max_in_flight_requests=1}.
 */
public final class LookupBenchmark {
    private static final int BATCH_SIZE = 4096;
    private static final int BURST_KEY_COUNT = 50_000;
    private static final int BURST_HIT_COUNT = 5_000;

    /** The share of a worker with 4 GB. */
    private static final long CACHE_BYTES = Long.getLong("cacheMegabytes", 348) << 20;

    /** If set, the join keeps only the rows whose first column, the segment, has this value. */
    private static final String SEGMENT = System.getProperty("segment");

    private final MemoryPool queryPool = new MemoryPool("worker.memory_limit", 16L << 30);
    private final MemoryContext memory = queryPool.createContext();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Executor executor =
            Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    private final Configuration configuration;
    private final Transport transport;
    private final PlanNode.LookupJoin join;
    private final Vector tableKeys;
    private final int tableRowCount;
    private final int taskCount;
    private Metrics metrics;
    private @Nullable Buffer keyNulls;

    private LookupBenchmark(Path dataDirectory, List<String> columnNames, int taskCount, Map<String, String> settings) {
        this.taskCount = taskCount;
        NodeOptions options = TestNodes.createOptions("worker", settings);
        configuration = options.configuration();
        transport = new Transport(options, new Metrics());
        SourceTable table = SourceTable.open(dataDirectory.resolve("customer_profile"));
        BatchBuilder keys = new BatchBuilder(List.of(Type.BIGINT), memory);
        for (int splitIndex = 0; splitIndex < table.getSplitCount(); splitIndex++) {
            keys.append(table.readSplit(splitIndex, List.of(new Column("customer_id", Type.BIGINT)), memory));
        }
        tableKeys = keys.build(Batch.NO_SOURCE).getColumn(0);
        tableRowCount = keys.getRowCount();
        List<Column> columns = table.getColumns().stream()
                .filter(column -> columnNames.contains(column.name()))
                .toList();
        PlanNode input = new PlanNode.Values(List.of(Type.BIGINT), List.of());
        List<Integer> outputs = IntStream.range(0, columns.size()).boxed().toList();
        Expression residual = SEGMENT == null
                ? null
                : new Expression.Call(
                        ScalarFunction.EQUAL,
                        List.of(
                                new Expression.ColumnReference(1, Type.VARCHAR),
                                Expression.Literal.of(Type.VARCHAR, SEGMENT)),
                        Type.BOOLEAN);
        join = new PlanNode.LookupJoin(
                input, JoinType.INNER, "customer_profile", 0, columns, residual, List.of(0), outputs, false);
    }

    public static void main(String[] arguments) {
        Map<String, String> settings = new HashMap<>();
        Arrays.stream(arguments)
                .skip(4)
                .map(text -> text.split("=", 2))
                .forEach(pair -> settings.put(pair[0], pair[1]));
        LookupBenchmark benchmark = new LookupBenchmark(
                Path.of(arguments[0]), List.of(arguments[2].split(",")), Integer.parseInt(arguments[3]), settings);
        switch (arguments[1]) {
            case "burst" -> IntStream.range(0, 3).forEach(_ -> benchmark.measureBursts(400));
            case "sequential" -> benchmark.measureBursts(40);
            case "misses" -> benchmark.measureMisses();
            case "hits" -> benchmark.measureHits();
            case "export" -> benchmark.measureExport();
            default -> throw new IllegalArgumentException("Unknown measurement " + arguments[1]);
        }
        benchmark.transport.close();
    }

    /** Times queries of 50,000 keys, 90% of them not cached. The first half of the runs is warm-up. */
    private void measureBursts(int runCount) {
        long cpuNanos = 0;
        double[] millis = new double[runCount];
        Buffer keys = memory.allocate(8L * BURST_KEY_COUNT);
        try (LookupService service = createService()) {
            for (int run = 0; run < runCount; run++) {
                int offset = run * BURST_KEY_COUNT;
                fillKeys(keys, index -> index % 10 == 0 ? index : offset + index);
                cpuNanos -= getProcessCpuNanos();
                long startNanos = System.nanoTime();
                runQuery(service, keys);
                millis[run] = (System.nanoTime() - startNanos) / 1e6;
                cpuNanos += getProcessCpuNanos();
            }
        }
        double[] sorted = Arrays.stream(millis).skip(runCount / 2).sorted().toArray();
        System.out.printf(
                "%d keys, %d cached: p50 %.2f ms, p99 %.2f ms, %.0f ns of process CPU per key%n",
                BURST_KEY_COUNT,
                BURST_HIT_COUNT,
                sorted[sorted.length / 2],
                sorted[sorted.length * 99 / 100],
                (double) cpuNanos / runCount / BURST_KEY_COUNT);
    }

    /** Looks every key of the table up once, with an empty cache. */
    private void measureMisses() {
        Buffer keys = memory.allocate(8L * tableRowCount);
        fillKeys(keys, index -> index);
        for (int run = 0; run < 4; run++) {
            try (LookupService service = createService()) {
                reportThroughput("all misses", service, keys);
            }
        }
    }

    /** Joins 50M rows that are skewed as the customers of sales are, first with an empty cache.  */
    private void measureExport() {
        Buffer keys = memory.allocate(8L * 50_000_000);
        try (LookupService service = createService()) {
            for (int run = 0; run < 4; run++) {
                fillKeys(keys, _ -> drawSkewedRank());
                reportThroughput("new keys", service, keys);
                reportThroughput("repeated", service, keys);
            }
        }
    }

    /** Joins skewed and then uniform keys, a tenth of them NULL as in sales, once the whole table is cached. */
    private void measureHits() {
        Buffer keys = memory.allocate(8L * tableRowCount);
        try (LookupService service = createService()) {
            fillKeys(keys, index -> index);
            reportThroughput("all misses", service, keys);
            keyNulls = memory.allocateZeroed(BATCH_SIZE);
            random.ints(BATCH_SIZE / 10, 0, BATCH_SIZE).forEach(row -> keyNulls.setByte(row, (byte) 1));
            for (int run = 0; run < Integer.getInteger("runs", 12); run++) {
                boolean isUniform = run % 4 == 3;
                fillKeys(keys, _ -> isUniform ? random.nextInt(tableRowCount) : drawSkewedRank());
                reportThroughput(isUniform ? "uniform" : "skewed", service, keys);
            }
        }
    }

    private int drawSkewedRank() {
        return (int) (1000 * Math.expm1(random.nextDouble() * Math.log1p(tableRowCount / 1000.0)));
    }

    private LookupService createService() {
        metrics = new Metrics();
        return new LookupService(
                LookupSources.createSource(transport, configuration),
                configuration,
                metrics,
                new MemoryPool("worker.cache_limit", CACHE_BYTES));
    }

    private void fillKeys(Buffer keys, IntUnaryOperator getRank) {
        for (int index = 0; index < keys.size() / 8; index++) {
            keys.setLong(index, tableKeys.getLong((int) (getRank.applyAsInt(index) * 1_000_003L % tableRowCount)));
        }
    }

    private void reportThroughput(String label, LookupService service, Buffer keys) {
        long startMissCount = readMissCount();
        long startCpuNanos = getProcessCpuNanos();
        long startNanos = System.nanoTime();
        runQuery(service, keys);
        double rowCount = keys.size() / 8.0;
        System.out.printf(
                "%s: %.1fM rows/s, %.1f ns of process CPU per row, %.1f%% requested%n",
                label,
                1e3 * rowCount / (System.nanoTime() - startNanos),
                (getProcessCpuNanos() - startCpuNanos) / rowCount,
                100 * (readMissCount() - startMissCount) / rowCount);
    }

    private long readMissCount() {
        Matcher sample = Pattern.compile("(?m)^zaffre_lookup_cache_misses_total (.*)")
                .matcher(new String(metrics.formatText(), UTF_8));
        return sample.find() ? (long) Double.parseDouble(sample.group(1)) : 0;
    }

    private static long getProcessCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    private void runQuery(LookupService service, Buffer keys) {
        long taskRowCount = keys.size() / 8 / taskCount;
        LongAdder matchCount = new LongAdder();
        FragmentContext fragment =
                OperatorHarness.createFragment(queryPool, BATCH_SIZE, new CpuAccount(), Runnable::run, Path.of(""));
        try (QueryMemory _ = fragment.queryMemory()) {
            OperatorFactory factory = service.createJoinFactory(join, fragment);
            List<CompletableFuture<Void>> tasks = IntStream.range(0, taskCount)
                    .mapToObj(index -> keys.slice(8 * index * taskRowCount, 8 * taskRowCount))
                    .map(taskKeys -> CompletableFuture.runAsync(
                            () -> runTask(taskKeys, factory, fragment, matchCount), executor))
                    .toList();
            tasks.forEach(CompletableFuture::join);
            factory.close();
        }
        if (SEGMENT == null && keyNulls == null && matchCount.sum() != taskRowCount * taskCount) {
            throw new IllegalStateException(matchCount + " rows matched, expected " + taskRowCount * taskCount);
        }
    }

    private void runTask(Buffer keys, OperatorFactory factory, FragmentContext fragment, LongAdder matchCount) {
        Pipeline pipeline = new Pipeline();
        pipeline.addOperator(_ -> new KeySource(keys), fragment);
        pipeline.addOperator(factory, fragment);
        pipeline.addOperator(
                _ -> new StreamingOperator() {
                    @Override
                    protected Batch transform(Batch batch) {
                        matchCount.add(batch.getColumn(1).nulls() == null ? batch.rowCount() : 0);
                        return null;
                    }
                },
                fragment);
        while (!pipeline.isFinished()) {
            CompletableFuture<?> blocker = pipeline.advance();
            if (blocker != null) {
                blocker.join();
            }
        }
        pipeline.close().join();
    }

    private final class KeySource implements SourceOperator {
        private final Buffer keys;
        private long offset;

        KeySource(Buffer keys) {
            this.keys = keys;
        }

        @Override
        public Batch getOutput() {
            Buffer values = keys.slice(offset, Math.min(8L * BATCH_SIZE, keys.size() - offset));
            offset += values.size();
            return new Batch((int) (values.size() / 8), List.of(new Vector(Type.BIGINT, values, keyNulls, null)));
        }

        @Override
        public boolean isFinished() {
            return offset == keys.size();
        }
    }
}

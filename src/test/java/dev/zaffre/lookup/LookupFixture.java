package dev.zaffre.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.Workload;
import dev.zaffre.execution.CpuAccount;
import dev.zaffre.execution.FragmentContext;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.execution.WorkClass;
import dev.zaffre.lookup.change.FeedId;
import dev.zaffre.lookup.change.Submission;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.testing.OperatorHarness;
import dev.zaffre.testing.Polling;
import dev.zaffre.transport.Transport;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A worker's lookup service on a {@link FakeStore}. Closing it checks that the cache is freed. */
final class LookupFixture implements AutoCloseable {
    static final List<Column> NAME_COLUMN = List.of(new Column("name", Type.VARCHAR));

    final MemoryPool cachePool;
    final LookupService service;
    final Metrics metrics = new Metrics();

    LookupFixture(FakeStore store, Map<String, String> settings) {
        this(store, settings, 64 << 20);
    }

    LookupFixture(FakeStore store, Map<String, String> settings, long cacheLimit) {
        cachePool = new MemoryPool("worker.cache_limit", cacheLimit);
        service = new LookupService(store, new Configuration(settings), metrics, cachePool);
        if (store.barrierGate.get().isDone()) {
            // Requests then reach the store on the thread of the test.
            service.getRegistry()
                    .openFeed(new FeedId("profiles", Type.BIGINT))
                    .whenStarted()
                    .join();
        }
    }

    /** Creates a worker that has peers. */
    LookupFixture(FakeStore store, Map<String, String> settings, Transport transport) {
        this(store, settings, transport, OwnerLink.MIN_PING_TIMEOUT);
    }

    LookupFixture(FakeStore store, Map<String, String> settings, Transport transport, Duration minPingTimeout) {
        cachePool = new MemoryPool("worker.cache_limit", 64 << 20);
        service = new LookupService(
                store,
                transport::connect,
                new Configuration(settings),
                metrics,
                cachePool,
                minPingTimeout,
                hasLoad -> LookupThreads.start(new Configuration(settings), hasLoad));
        service.registerHandlers(transport);
    }

    long readCounter(String name) {
        return readCounter(metrics, name);
    }

    static long readCounter(Metrics metrics, String name) {
        Matcher sample = Pattern.compile("(?m)^" + name + " (.*)")
                .matcher(new String(metrics.formatText(), StandardCharsets.UTF_8));
        assertThat(sample.find()).as(name).isTrue();
        return (long) Double.parseDouble(sample.group(1));
    }

    /** Returns a join of one key column that emits the key and every lookup column. */
    static PlanNode.LookupJoin createJoin(JoinType joinType, Type keyType, List<Column> columns) {
        return createJoin(joinType, keyType, columns, /* hasLocalKeys= */ false);
    }

    static PlanNode.LookupJoin createJoin(JoinType joinType, Type keyType, List<Column> columns, boolean hasLocalKeys) {
        PlanNode input = new PlanNode.Values(List.of(keyType), List.of());
        List<Integer> lookupOutputs = IntStream.range(0, columns.size()).boxed().toList();
        return new PlanNode.LookupJoin(
                input, joinType, "profiles", 0, columns, null, List.of(0), lookupOutputs, hasLocalKeys);
    }

    static List<Long> createKeys(long start, long end) {
        return LongStream.range(start, end).boxed().toList();
    }

    /** Returns the rows of a left join with the default values of {@link FakeStore}. */
    static List<List<Object>> createExpectedRows(String version, List<Long> keys) {
        return keys.stream()
                .map(key -> Arrays.<Object>asList(key, key == null ? null : version + ":" + key))
                .toList();
    }

    /** Runs a new query. */
    List<List<Object>> runJoin(PlanNode.LookupJoin join, List<?> keys, int batchSize) {
        return runJoin(join, keys, batchSize, Workload.SYSTEM);
    }

    List<List<Object>> runJoin(PlanNode.LookupJoin join, List<?> keys, int batchSize, Workload workload) {
        return runJoin(join, keys, batchSize, workload, /* isBarrierPushed= */ false);
    }

    List<List<Object>> runJoin(
            PlanNode.LookupJoin join, List<?> keys, int batchSize, Workload workload, boolean isBarrierPushed) {
        try (OperatorHarness harness = new OperatorHarness(batchSize)) {
            OperatorFactory factory =
                    service.createJoinFactory(join, createFragment(harness, workload), isBarrierPushed);
            try {
                return harness.run(OperatorHarness.createSource(join.input().getOutputTypes(), toRows(keys)), factory);
            } finally {
                factory.close();
            }
        }
    }

    /** Runs a new query that left-joins BIGINT keys with {@link #NAME_COLUMN}. */
    List<List<Object>> runJoin(List<Long> keys) {
        return runJoin(createJoin(JoinType.LEFT, Type.BIGINT, NAME_COLUMN), keys, 1024);
    }

    /** Starts the same query, whose only task the test drives. */
    Query startQuery(int batchSize) {
        return startQuery(batchSize, Workload.SYSTEM);
    }

    Query startQuery(int batchSize, Workload workload) {
        return new Query(new OperatorHarness(batchSize), workload);
    }

    static Workload createWorkload(int application, boolean isInteractive) {
        return new Workload("ann", "default", 1, Long.MAX_VALUE, application, isInteractive, Long.MAX_VALUE, 0);
    }

    /** Returns the workload of a query with {@code submission} that is {@code ageNanos} old. */
    static Workload createWorkload(Submission submission, long ageNanos) {
        return new Workload(
                "ann",
                "default",
                1,
                Long.MAX_VALUE,
                0,
                true,
                Long.MAX_VALUE,
                submission.micros(),
                submission.clockId(),
                ageNanos);
    }

    static FragmentContext createFragment(OperatorHarness harness, Workload workload) {
        FragmentContext fragment = harness.getFragment();
        CpuAccount account = new CpuAccount(workload, workload.interactive() ? WorkClass.INTERACTIVE : WorkClass.BATCH);
        return new FragmentContext(
                fragment.queryId(),
                fragment.batchSize(),
                fragment.queryMemory(),
                account,
                fragment.ioExecutor(),
                fragment.spillExecutor(),
                fragment.spillAccount());
    }

    @Override
    public void close() {
        service.close();
        Polling.waitUntil("the cache is freed", () -> cachePool.getUsedBytes() == 0);
        cachePool.trim();
    }

    private static List<List<Object>> toRows(List<?> keys) {
        return keys.stream().map(key -> Arrays.asList(new Object[] {key})).toList();
    }

    final class Query implements AutoCloseable {
        final OperatorHarness harness;
        final Operator operator;
        private final OperatorFactory factory;

        Query(OperatorHarness harness, Workload workload) {
            this.harness = harness;
            FragmentContext fragment =
                    workload.equals(Workload.SYSTEM) ? harness.getFragment() : createFragment(harness, workload);
            factory = service.createJoinFactory(createJoin(JoinType.LEFT, Type.BIGINT, NAME_COLUMN), fragment);
            operator = factory.createOperator(new OperatorContext(fragment));
        }

        void addKeys(List<Long> keys) {
            addKeys(keys, Batch.NO_SOURCE);
        }

        void addKeys(List<Long> keys, int sourceId) {
            assertThat(operator.needsInput()).isTrue();
            Batch batch = harness.createBatch(List.of(Type.BIGINT), toRows(keys));
            operator.addInput(new Batch(batch.rowCount(), batch.columns(), sourceId));
        }

        /** Returns the output for all input so far. */
        List<List<Object>> readRows() {
            List<List<Object>> rows = new ArrayList<>();
            for (Batch batch = readBatch(); batch != null; batch = readBatch()) {
                for (int row = 0; row < batch.rowCount(); row++) {
                    rows.add(JavaValues.getRow(batch, row));
                }
            }
            return rows;
        }

        /** Waits for the next output batch; returns null if the operator holds no more rows. */
        Batch readBatch() {
            while (true) {
                Batch batch = operator.getOutput();
                CompletableFuture<?> blocker = batch == null ? operator.getBlocker() : null;
                if (blocker == null) {
                    return batch;
                }
                blocker.handle((_, _) -> true).orTimeout(30, TimeUnit.SECONDS).join();
            }
        }

        @Override
        public void close() {
            operator.close();
            harness.close();
            factory.close();
        }
    }
}

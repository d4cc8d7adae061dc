package dev.zaffre.testing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.Workload;
import dev.zaffre.execution.CpuAccount;
import dev.zaffre.execution.FragmentContext;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.execution.Pipeline;
import dev.zaffre.execution.SourceOperator;
import dev.zaffre.execution.StreamingOperator;
import dev.zaffre.memory.MemoryArbiter;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.memory.QueryMemory;
import dev.zaffre.memory.SpillSpace;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Runs operators on the calling thread, over rows of the objects that {@link JavaValues} describes. */
public final class OperatorHarness implements AutoCloseable {
    private final ExecutorService ioExecutor = Executors.newVirtualThreadPerTaskExecutor();
    private final MemoryPool pool;
    private final FragmentContext fragment;

    public OperatorHarness(int batchSize) {
        this(batchSize, 1L << 30, Path.of(System.getProperty("java.io.tmpdir")));
    }

    public OperatorHarness(int batchSize, long memoryLimit, Path spillDirectory) {
        pool = new MemoryPool("worker.memory_limit", memoryLimit);
        fragment = createFragment(pool, batchSize, new CpuAccount(), ioExecutor, spillDirectory);
    }

    /** Returns the context of a query that is alone in {@code pool}. */
    public static FragmentContext createFragment(
            MemoryPool pool, int batchSize, CpuAccount cpuAccount, Executor ioExecutor, Path spillDirectory) {
        QueryMemory memory = new MemoryArbiter(pool).openQuery(Workload.SYSTEM, 1);
        return new FragmentContext(
                "query",
                batchSize,
                memory,
                cpuAccount,
                ioExecutor,
                ioExecutor,
                new SpillSpace(spillDirectory, "execution.spill_limit", Long.MAX_VALUE).createAccount(memory));
    }

    /** Takes the joins' share of the Java heap until the result is closed. */
    public static MemoryContext occupyJoinHeap() {
        MemoryContext memory = MemoryPool.UNLIMITED.createContext();
        memory.reserveHeapRows((int) (Runtime.getRuntime().maxMemory() / 1024), 1024);
        return memory;
    }

    public FragmentContext getFragment() {
        return fragment;
    }

    /** Returns one batch of {@code rows}, which is valid until the harness closes. */
    public Batch createBatch(List<Type> types, List<? extends List<?>> rows) {
        BatchBuilder builder = new BatchBuilder(types, fragment.memory());
        rows.forEach(builder::appendJavaRow);
        return builder.build(Batch.NO_SOURCE);
    }

    /** Returns a source of {@code rows} that overwrites each batch with the next one, as real operators do. */
    public static OperatorFactory createSource(List<Type> types, List<? extends List<?>> rows) {
        return context -> new SourceOperator() {
            private final BatchBuilder builder = new BatchBuilder(types, context.getMemory());
            private int nextRow;

            @Override
            public Batch getOutput() {
                builder.reset();
                while (!isFinished() && builder.getRowCount() < context.getBatchSize()) {
                    builder.appendJavaRow(rows.get(nextRow++));
                }
                return builder.getRowCount() == 0 ? null : builder.build(Batch.NO_SOURCE);
            }

            @Override
            public boolean isFinished() {
                return nextRow == rows.size();
            }
        };
    }

    /** Runs one task of {@code factories}, the first of which is a source, and returns its rows. */
    public List<List<Object>> run(OperatorFactory... factories) {
        List<List<Object>> rows = new ArrayList<>();
        Pipeline pipeline = new Pipeline();
        try {
            for (OperatorFactory factory : factories) {
                pipeline.addOperator(factory, fragment);
            }
            pipeline.addOperator(_ -> createCollector(rows), fragment);
            while (!pipeline.isFinished()) {
                CompletableFuture<?> blocker = pipeline.advance();
                if (blocker != null) {
                    blocker.handle((_, _) -> true)
                            .orTimeout(60, TimeUnit.SECONDS)
                            .join();
                }
            }
        } finally {
            pipeline.close().join();
        }
        return rows;
    }

    /** Waits for running I/O, as {@link Pipeline#close} does, because a read would write to the freed memory. */
    @Override
    public void close() {
        ioExecutor.close();
        fragment.memory().close();
        assertThat(pool.getUsedBytes()).isZero();
        pool.trim();
    }

    private StreamingOperator createCollector(List<List<Object>> rows) {
        return new StreamingOperator() {
            @Override
            protected Batch transform(Batch batch) {
                assertThat(batch.rowCount()).isBetween(1, fragment.batchSize());
                for (int row = 0; row < batch.rowCount(); row++) {
                    rows.add(JavaValues.getRow(batch, row));
                }
                return null;
            }
        };
    }
}

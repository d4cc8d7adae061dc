package dev.zaffre.execution.spill;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.execution.Pipeline;
import dev.zaffre.testing.OperatorHarness;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Runs operators while memory is short, or behind a consumer that stalls. */
public final class SpillHarness {
    public static final long MEMORY_LIMIT = 64 << 20;
    public static final long OCCUPIED_BYTES = 50 << 20;
    public static final Path TEMPORARY_DIRECTORY = Path.of(System.getProperty("java.io.tmpdir"));

    /** The rows of a task, and the query's memory before and after its operators released what they could. */
    public record StalledRun(List<List<Object>> rows, long bytesBeforeRelease, long bytesAfterRelease) {}

    private SpillHarness() {}

    /** Returns a harness whose pool is nearly full, so that an operator gets only its guaranteed memory. */
    public static OperatorHarness createStarvedHarness(int batchSize, Path spillDirectory) {
        OperatorHarness harness = new OperatorHarness(batchSize, MEMORY_LIMIT, spillDirectory);
        harness.getFragment().memory().addExternalBytes(OCCUPIED_BYTES);
        return harness;
    }

    /** Runs a task whose sink holds its first batch for {@code maxReleaseCount} calls of {@code releaseMemory}. */
    public static StalledRun runWithStall(OperatorHarness harness, int maxReleaseCount, OperatorFactory... factories) {
        Pipeline pipeline = new Pipeline();
        for (OperatorFactory factory : factories) {
            pipeline.addOperator(factory, harness.getFragment());
        }
        HoldingSink sink = new HoldingSink();
        pipeline.addOperator(_ -> sink, harness.getFragment());
        while (sink.heldBatch == null) {
            await(pipeline.advance());
        }
        long bytesBeforeRelease = harness.getFragment().memory().getUsedBytes();
        for (int callCount = 0; callCount < maxReleaseCount; callCount++) {
            CompletableFuture<?> release = pipeline.releaseMemory();
            if (release == null) {
                break;
            }
            await(release);
        }
        long bytesAfterRelease = harness.getFragment().memory().getUsedBytes();
        overwriteFreedMemory(harness);
        while (!pipeline.isFinished()) {
            await(pipeline.advance());
        }
        pipeline.close().join();
        return new StalledRun(sink.rows, bytesBeforeRelease, bytesAfterRelease);
    }

    /** Waits for {@code blocker}, if there is one, and ignores its result. */
    public static void await(CompletableFuture<?> blocker) {
        if (blocker != null) {
            blocker.handle((_, _) -> true).orTimeout(60, TimeUnit.SECONDS).join();
        }
    }

    private static void overwriteFreedMemory(OperatorHarness harness) {
        for (int size = 8 << 10; size <= 2 << 20; size *= 2) {
            harness.getFragment().memory().allocateZeroed(size - 64);
        }
    }

    /** Reads each batch only in the call after the one that delivered it. */
    private static final class HoldingSink implements Operator {
        private final List<List<Object>> rows = new ArrayList<>();
        private Batch heldBatch;
        private boolean inputFinished;

        @Override
        public boolean needsInput() {
            return heldBatch == null;
        }

        @Override
        public void addInput(Batch batch) {
            heldBatch = batch;
        }

        @Override
        public void finishInput() {
            inputFinished = true;
        }

        @Override
        public Batch getOutput() {
            for (int row = 0; heldBatch != null && row < heldBatch.rowCount(); row++) {
                rows.add(JavaValues.getRow(heldBatch, row));
            }
            heldBatch = null;
            return null;
        }

        @Override
        public boolean isFinished() {
            return inputFinished;
        }
    }
}

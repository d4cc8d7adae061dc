package dev.zaffre.storage.external;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Futures;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.transport.codec.RecordCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs {@link PlanNode.Export}. It encodes on the execution thread, and waits for each upload without one. */
final class ExportOperator implements Operator {
    private static final long MAX_FILE_SIZE = 512 << 20;
    private static final long UPLOAD_SIZE = 1 << 20;

    private final List<ExportFile.Result> results = new ArrayList<>();
    private final String taskId = UUID.randomUUID().toString();
    private final OperatorContext context;
    private final Function<String, ExportFile> createFile;
    private final Semaphore permits;
    private CompletableFuture<?> upload = CompletableFuture.completedFuture(true);
    private @Nullable ExportFile file;
    private long uploadedSize;
    private long reservedHeapBytes;
    private boolean hasPermit;
    private boolean isInputFinished;
    private boolean isFinished;

    /** It takes one of {@code permits} while it has rows on the heap. */
    ExportOperator(Function<String, ExportFile> createFile, Semaphore permits, OperatorContext context) {
        this.createFile = createFile;
        this.permits = permits;
        this.context = context;
    }

    @Override
    public boolean needsInput() {
        return !isInputFinished && upload.state() == Future.State.SUCCESS;
    }

    @Override
    public void addInput(Batch batch) {
        hasPermit = hasPermit || permits.tryAcquire();
        if (!hasPermit) {
            throw new ZaffreException(
                    ErrorCode.MEMORY_LIMIT_EXCEEDED,
                    "The Java heap of a worker is full of other exports; repeat this one when they have ended");
        }
        ExportFile current = file == null ? createFile.apply("%s-%05d".formatted(taskId, results.size())) : file;
        file = current;
        current.encodeBatch(batch);
        long addedHeapBytes = current.measureExcessHeapBytes() - reservedHeapBytes;
        if (addedHeapBytes > 0) {
            context.getMemory().reserveHeap(addedHeapBytes);
            reservedHeapBytes += addedHeapBytes;
        }
        if (current.getSize() >= MAX_FILE_SIZE) {
            finishFile(current);
        } else if (current.getSize() >= uploadedSize + UPLOAD_SIZE) {
            uploadedSize = current.getSize();
            upload = context.runIo(BlockingTasks::start, Executors.callable(current::uploadBytes, true));
        }
    }

    @Override
    public void finishInput() {
        isInputFinished = true;
        if (file != null) {
            finishFile(file);
        }
    }

    @Override
    public @Nullable Batch getOutput() {
        if (!upload.isDone()) {
            return null;
        }
        var _ = Futures.getResult(upload);
        if (!isInputFinished) {
            return null;
        }
        isFinished = true;
        BatchBuilder row = new BatchBuilder(List.of(Type.VARBINARY), context.getMemory());
        row.appendJavaRow(List.of(RecordCodec.encodeValue(new ExternalFiles.ExportedFiles(results))));
        return row.build(Batch.NO_SOURCE);
    }

    @Override
    public boolean isFinished() {
        return isFinished;
    }

    @Override
    public @Nullable CompletableFuture<?> getBlocker() {
        return upload.isDone() ? null : upload;
    }

    @Override
    public void close() {
        if (hasPermit) {
            permits.release();
        }
        if (file != null) {
            BlockingTasks.start(file::close);
        }
    }

    private void finishFile(ExportFile current) {
        file = null;
        uploadedSize = 0;
        upload = context.runIo(BlockingTasks::start, () -> {
            try (current) {
                return results.add(current.finishFile());
            }
        });
    }
}

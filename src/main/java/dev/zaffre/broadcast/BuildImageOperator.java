package dev.zaffre.broadcast;

import com.google.common.base.Throwables;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Units;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.join.image.KeyIndex;
import dev.zaffre.join.image.SectionFile;
import dev.zaffre.join.image.SectionId;
import dev.zaffre.join.image.StagedTable;
import dev.zaffre.plan.PlanNode.BuildImage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs {@link BuildImage}: it stages its input, on disk if that is large, and then has the sections written. */
final class BuildImageOperator implements Operator {
    private static final long FLUSH_SIZE = 4 << 20;
    /** A subquery's image up to this size travels inside its descriptor. */
    private static final long MAX_INLINE_SIZE = 48 << 10;

    private enum State {
        /** Waiting for another build of the same sections. Next: STAGING, or BUILDING if that built them all. */
        CLAIMING,
        /** Next: BUILDING. */
        STAGING,
        /** Next: FINISHED. */
        BUILDING,
        FINISHED
    }

    private final BuildImage node;
    private final BuildRequest request;
    private final ImageBuilder builder;
    private final OperatorContext context;
    private final long maxSize;
    private final StagedTable table;
    private State state = State.CLAIMING;
    private CompletableFuture<?> blocker = CompletableFuture.completedFuture(null);
    private CompletableFuture<List<SectionDescriptor>> sections = new CompletableFuture<>();

    BuildImageOperator(BuildImage node, ImageBuilder builder, long maxSize, OperatorContext context) {
        this.node = node;
        this.builder = builder;
        this.maxSize = maxSize;
        this.context = context;
        request = BuildRequest.parseJson(node.request(), BuildRequest.class);
        table = new StagedTable(
                node.input().getOutputTypes(),
                context.getMemory(),
                context.getFragment().spillAccount());
    }

    @Override
    public boolean needsInput() {
        return state == State.STAGING && blocker.state() == CompletableFuture.State.SUCCESS;
    }

    @Override
    public void addInput(Batch batch) {

        if (batch.rowCount() > KeyIndex.MAX_ROW_COUNT - table.getRowCount()) {
            throw createTooLargeException(KeyIndex.MAX_ROW_COUNT + " rows");
        }
        if (request.shared()) {
            table.appendCompressed(batch);
        } else {
            table.append(batch);
        }
        if (request.shared()) {
            checkSize(BroadcastSettings.MAX_SIZE.key(), maxSize);
        } else if (!request.imageId().startsWith(SectionId.SNAPSHOT_PREFIX)) {
            checkSize(BroadcastSettings.MAX_SIZE.key(), maxSize);
            checkSize("worker.memory_limit", context.getMemory().getPool().getLimit());
        }
        // The buffers may be twice their content, and must leave room for the rest of the task.
        if (table.getBufferedSize()
                >= Math.clamp(context.getMemory().getPool().getLimit() / 16, 2 * MAX_INLINE_SIZE, FLUSH_SIZE)) {
            blocker = context.runIo(() -> {
                table.flush();
                return true;
            });
        }
    }

    @Override
    public void finishInput() {
        if (state != State.STAGING || blocker.isCompletedExceptionally()) {
            return;
        }
        if (!request.shared() && table.estimateImageSize() <= MAX_INLINE_SIZE) {
            sealTable();
            startBuilding(CompletableFuture.completedFuture(builder.buildInline(request, table, context.getMemory())));
        } else {
            startBuilding(context.runIo(() -> {
                sealTable();
                try (table) {
                    return builder.buildFiles(request, table);
                }
            }));
        }
    }

    @Override
    public @Nullable Batch getOutput() {
        if (!blocker.isDone()) {
            return null;
        }
        if (blocker.isCompletedExceptionally()) {
            return emitResult(new BuildRequest.Result(List.of(), List.of(), convertFailure(blocker.exceptionNow())));
        }
        if (state == State.CLAIMING) {
            claimSections();
        }
        if (state != State.BUILDING) {
            return null;
        }
        return emitResult(
                new BuildRequest.Result(sections.resultNow(), request.shared() ? List.of() : table.listBounds(), null));
    }

    @Override
    public boolean isFinished() {
        return state == State.FINISHED;
    }

    @Override
    public @Nullable CompletableFuture<?> getBlocker() {
        return blocker.isDone() ? null : blocker;
    }

    @Override
    public void close() {
        if (state != State.CLAIMING) {
            builder.endBuild(request);
        }
        if (state == State.BUILDING && !request.shared()) {
            builder.discardSections(request);
        }
        try {
            table.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void claimSections() {
        CompletableFuture<?> otherBuild = builder.tryBeginBuild(request);
        if (otherBuild != null) {
            blocker = otherBuild;
            return;
        }
        state = State.STAGING;
        Map<String, SectionId> existingSections = builder.findExistingSections(request);
        if (existingSections.keySet().containsAll(request.listSectionNames())) {
            startBuilding(CompletableFuture.completedFuture(builder.describeSections(request, existingSections)));
        }
    }

    private void startBuilding(CompletableFuture<List<SectionDescriptor>> result) {
        state = State.BUILDING;
        sections = result;
        blocker = result;
    }

    /** Describes a failure that another builder may not have, and throws any other. */
    private BuildRequest.Failure convertFailure(Throwable cause) {
        ZaffreException failure = ZaffreException.from(cause);
        if (failure.getCode() == ErrorCode.INTERNAL_ERROR && isDiskFailure(Throwables.getRootCause(failure))) {
            failure = SectionFile.createDiskException(builder.getDirectory(), Throwables.getRootCause(failure));
        }
        if (!BuildCluster.dependsOnBuilder(failure)) {
            throw failure;
        }
        return new BuildRequest.Failure(
                failure.getCode(), failure.getMessage(), failure.getSqlState().getCode());
    }

    private static boolean isDiskFailure(Throwable cause) {
        return cause instanceof IOException || cause instanceof InternalError;
    }

    private Batch emitResult(BuildRequest.Result result) {
        state = State.FINISHED;
        BatchBuilder output = new BatchBuilder(node.getOutputTypes(), context.getMemory());
        output.appendJavaRow(List.of(BuildRequest.formatJson(result)));
        return output.build(Batch.NO_SOURCE);
    }

    private void sealTable() {
        try {
            table.seal();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void checkSize(String settingName, long limit) {
        if (table.estimateImageSize() > limit) {
            throw createTooLargeException(settingName + " (" + Units.formatSize(limit) + ")");
        }
    }

    private ZaffreException createTooLargeException(String limit) {
        return new ZaffreException(
                ErrorCode.MEMORY_LIMIT_EXCEEDED,
                "The build side of a join is too large to broadcast: image %s exceeds %s after %d rows"
                        .formatted(request.imageId(), limit, table.getRowCount()));
    }
}

package dev.zaffre.consensus;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends a coordinator's commands to the log, one batch at a time. The commands that arrive during a batch share the next.
 * A batch names its predecessor, so one that has timed out either precedes the next or never takes effect.
 */
final class CommandQueue {
    private static final Duration BATCH_TIMEOUT = Duration.ofSeconds(12);

    /** Longer than an election. */
    private static final Duration STALL_TIME = Duration.ofSeconds(8);

    private final CatalogNode node;
    private final LogClient log;
    private final Function<LogState, CatalogClient.Outcome> createOutcome;
    private final List<CatalogCommand> queuedCommands = new ArrayList<>();

    /** The result of the queued commands. Absent if no caller waits for the next batch. */
    private @Nullable CompletableFuture<CatalogClient.Outcome> nextResult;

    /** When the running batch has started. Absent if none runs. */
    private volatile @Nullable Long batchStartNanos;

    /** {@code createOutcome} takes a state whose receipt for this coordinator is that of the batch. */
    CommandQueue(CatalogNode node, LogClient log, Function<LogState, CatalogClient.Outcome> createOutcome) {
        this.node = node;
        this.log = log;
        this.createOutcome = createOutcome;
    }

    /** If the future fails, the commands may still take effect. */
    CompletableFuture<CatalogClient.Outcome> submitCommands(List<CatalogCommand> commands) {
        queuedCommands.addAll(commands);
        if (nextResult == null) {
            nextResult = new CompletableFuture<>();
        }
        CompletableFuture<CatalogClient.Outcome> result = nextResult;
        startBatch();
        return result;
    }

    /** Returns whether the running batch has waited for {@link #STALL_TIME}. Thread-safe. */
    boolean isStalled() {
        Long startNanos = batchStartNanos;
        return startNanos != null && node.getEnvironment().getNanos() - startNanos > STALL_TIME.toNanos();
    }

    private void startBatch() {
        CompletableFuture<CatalogClient.Outcome> result = nextResult;
        if (batchStartNanos != null || result == null) {
            return;
        }
        batchStartNanos = node.getEnvironment().getNanos();
        nextResult = null;
        List<CatalogCommand> commands = List.copyOf(queuedCommands);
        queuedCommands.clear();
        var _ = runBatch(commands).thenApply(createOutcome).whenComplete((outcome, failure) -> {
            batchStartNanos = null;
            if (failure == null) {
                result.complete(outcome);
            } else {
                result.completeExceptionally(failure);
            }
            startBatch();
        });
    }

    private CompletableFuture<LogState> runBatch(List<CatalogCommand> commands) {
        Member self = node.getSelf();
        long batchId = node.getEnvironment().getRandom().nextLong();
        boolean hadOwnReceipt = hasOwnReceipt(node.getCommittedState());
        return log.runUpdate(BATCH_TIMEOUT, state -> {
                    CatalogVersion version = state.version();
                    long lastBatchId = version.findLastBatchId(self.id());
                    // A process that has taken this coordinator's id may have replaced the receipt of this batch.
                    return lastBatchId == batchId || (hadOwnReceipt && !hasOwnReceipt(state))
                            ? Optional.empty()
                            : Optional.of(new LogOperation.Batch(
                                    self.id(),
                                    self.incarnation(),
                                    batchId,
                                    lastBatchId,
                                    version.revision().number(),
                                    commands));
                })
                .thenApply(state -> {
                    if (state.version().findLastBatchId(self.id()) != batchId) {
                        throw new ZaffreException(ErrorCode.BUSY, "Another process has the id " + self.id());
                    }
                    return state;
                });
    }

    private boolean hasOwnReceipt(LogState state) {
        CatalogVersion.Receipt receipt =
                state.version().receipts().get(node.getSelf().id());
        return receipt != null && receipt.incarnation() == node.getSelf().incarnation();
    }
}

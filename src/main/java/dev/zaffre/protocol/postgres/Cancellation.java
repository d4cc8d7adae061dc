package dev.zaffre.protocol.postgres;

import dev.zaffre.common.SqlState;
import dev.zaffre.common.Timeouts;
import dev.zaffre.storage.postgres.PostgresException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Ends the waits of a session on a cancel request, a disconnection or the statement timeout. */
final class Cancellation {
    private volatile boolean isStatementCancelled;
    private volatile boolean isSessionCancelled;
    private volatile @Nullable CompletableFuture<?> awaitedFuture;
    private long startNanos;
    private Duration timeout = Duration.ZERO;

    /** Any thread may call it. */
    void cancelStatement() {
        isStatementCancelled = true;
        CompletableFuture<?> future = awaitedFuture;
        if (future != null) {
            future.completeExceptionally(createCancellationError());
        }
    }

    /** Any thread may call it. */
    void cancelSession() {
        isSessionCancelled = true;
        cancelStatement();
    }

    boolean isSessionCancelled() {
        return isSessionCancelled;
    }

    /** Discards a request that arrived while the session was idle. */
    void clearRequest() {
        isStatementCancelled = false;
    }

    /** A {@code statementTimeout} of zero means none. */
    void startTimer(Duration statementTimeout) {
        startNanos = System.nanoTime();
        timeout = statementTimeout;
    }

    void checkNotCancelled() {
        if (isStatementCancelled || isSessionCancelled) {
            throw createCancellationError();
        }
        if (timeout.isPositive() && computeRemainingTime().isNegative()) {
            throw createTimeoutError(timeout);
        }
    }

    /** Lets a cancellation fail {@code future} until {@link #takeResult}, so that its producer releases the result. */
    <T> CompletableFuture<T> watchFuture(CompletableFuture<T> future) {
        awaitedFuture = future;
        if (isStatementCancelled || isSessionCancelled) {
            future.completeExceptionally(createCancellationError());
        }
        Duration statementTimeout = timeout;
        if (statementTimeout.isPositive()) {
            Timeouts.runOnTimeout(
                    future,
                    computeRemainingTime(),
                    () -> future.completeExceptionally(createTimeoutError(statementTimeout)));
        }
        return future;
    }

    <T> T takeResult(CompletableFuture<T> future) {
        try {
            return future.join();
        } finally {
            awaitedFuture = null;
        }
    }

    private Duration computeRemainingTime() {
        return timeout.minusNanos(System.nanoTime() - startNanos);
    }

    private static PostgresException createCancellationError() {
        return new PostgresException(SqlState.QUERY_CANCELED, "The statement was cancelled by its client");
    }

    private static PostgresException createTimeoutError(Duration timeout) {
        return new PostgresException(
                SqlState.QUERY_CANCELED, "The statement exceeded statement_timeout=" + timeout.toMillis() + "ms");
    }
}

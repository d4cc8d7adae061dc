package dev.zaffre.coordinator.query;

import dev.zaffre.common.UserText;
import dev.zaffre.transport.http.HttpResponses.ErrorDetail;
import org.jspecify.annotations.Nullable;

/** A snapshot of a query; {@code rowCount} is final once the state is SPOOLED. */
public record QueryStatus(
        String queryId,
        QueryState state,
        long rowCount,
        boolean durable,
        @Nullable ErrorDetail error,
        Stats stats) {
    QueryStatus truncateError(int maxLength) {
        if (error == null) {
            return this;
        }
        String message = UserText.truncateText(error.message(), maxLength);
        return new QueryStatus(
                queryId, state, rowCount, durable, new ErrorDetail(error.code(), message, error.retryable()), stats);
    }

    /** The {@code stats} that docs/api.md describes. */
    public record Stats(
            double planningMs,
            int retryCount,
            double workerCpuMs,
            @Nullable Double releasedAfterMs,
            double queuedMs,
            double elapsedMs,
            @Nullable Double spooledAfterMs,
            long resultBytes,
            long spoolBytes,
            @Nullable Double progress,
            @Nullable Long completedSplits,
            @Nullable Long totalSplits) {}
}

package dev.zaffre.bench.history;

import dev.zaffre.bench.check.Digest;
import dev.zaffre.bench.history.ChangeRequest.Operation;
import dev.zaffre.bench.history.Request.Failure;
import dev.zaffre.common.ErrorCode;
import java.net.URI;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Every attempt of one table change. Attempts may overlap.
 *
 * @param contents what a read of the partition must return after the change; {@link Digest#EMPTY} after a drop
 * @param expectedResult the result of the attempt that takes effect
 */
public record ChangeTrace(
        ChangeRequest request, int partitionId, Digest contents, ChangeResult expectedResult, List<Attempt> attempts)
        implements Event {

    /** One request with its response, which is either {@code result} or {@code failure}. */
    public record Attempt(
            URI coordinatorUrl,
            Interval time,
            @Nullable ChangeResult result,
            @Nullable Failure failure) {}

    public Partition getPartition() {
        return new Partition(request.table(), partitionId);
    }

    /** Returns the kind of change, such as {@code replace-where}. */
    public String getLabel() {
        if (expectedResult.isRepeat()) {
            return "repeated append";
        }
        return request.operation() == Operation.APPEND && request.predicate() != null
                ? "replace-where"
                : request.operation().name().toLowerCase(Locale.ROOT);
    }

    /** Returns the time from the first request to the first confirmation, or without one to the last response. */
    public Interval getTime() {
        return new Interval(
                attempts.stream()
                        .mapToLong(attempt -> attempt.time().startMs())
                        .min()
                        .orElseThrow(),
                findConfirmedMs().orElse(attempts.getLast().time().endMs()));
    }

    public OptionalLong findConfirmedMs() {
        return attempts.stream()
                .filter(attempt -> attempt.result() != null)
                .mapToLong(attempt -> attempt.time().endMs())
                .min();
    }

    /** Returns whether a response proves that the change has taken effect. */
    public boolean isApplied() {
        return findConfirmedMs().isPresent() || attempts.stream().anyMatch(this::isRedundant);
    }

    /** Returns whether {@code attempt} was refused because a failed attempt had already added or dropped the table. */
    public boolean isRedundant(Attempt attempt) {
        Failure failure = attempt.failure();
        return failure != null
                && !attempt.equals(attempts.getFirst())
                && failure.code().equals(ErrorCode.INVALID_REQUEST.name())
                && switch (request.operation()) {
                    case ADD -> failure.message().contains("already exists");
                    case DROP -> failure.message().contains("does not exist");
                    default -> false;
                };
    }
}

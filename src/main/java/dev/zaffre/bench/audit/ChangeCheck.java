package dev.zaffre.bench.audit;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.zaffre.bench.audit.Violation.Guarantee;
import dev.zaffre.bench.history.ChangeRequest.Operation;
import dev.zaffre.bench.history.ChangeResult;
import dev.zaffre.bench.history.ChangeTrace;
import dev.zaffre.bench.history.ChangeTrace.Attempt;
import dev.zaffre.bench.history.Fault;
import dev.zaffre.bench.history.Fault.Target;
import dev.zaffre.bench.history.History;
import dev.zaffre.bench.history.Interval;
import dev.zaffre.bench.history.Request.Failure;
import dev.zaffre.common.ErrorCode;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Checks the responses to table changes: their row counts, their errors and their times. */
record ChangeCheck(History history) {
    /** Changes resume within this time of the loss of a node, and of the end of an outage. */
    private static final Duration RESUMPTION_LIMIT = Duration.ofSeconds(15);

    private static final Set<String> UNKNOWN_OUTCOME_CODES =
            Set.of(ErrorCode.COMMIT_UNKNOWN.name(), Failure.CONNECTION_FAILED);

    Stream<Violation> findViolations(ChangeTrace change) {
        return Stream.of(findWrongResult(change), findForbiddenError(change), findStall(change))
                .flatMap(Optional::stream);
    }

    /** Exactly one attempt takes effect, which may be one that failed. The others must say that they changed nothing. */
    private Optional<Violation> findWrongResult(ChangeTrace change) {
        ChangeResult repeat = change.expectedResult().isRefused() ? ChangeResult.REFUSED : ChangeResult.REPEAT;
        ChangeResult noEffect = change.request().operation() == Operation.APPEND ? repeat : ChangeResult.NO_ROWS;
        List<ChangeResult> results = change.attempts().stream()
                .map(attempt -> isAmbiguous(change, attempt) ? noEffect : attempt.result())
                .filter(Objects::nonNull)
                .toList();
        List<ChangeResult> effects =
                results.stream().filter(result -> !result.equals(noEffect)).toList();
        boolean isCorrect = effects.isEmpty()
                ? change.expectedResult().equals(noEffect)
                        || results.size() < change.attempts().size()
                : effects.equals(List.of(change.expectedResult()));
        return isCorrect
                ? Optional.empty()
                : Optional.of(Violation.of(
                        Guarantee.ATOMIC_CHANGES,
                        change,
                        "The results are " + results + ", expected " + change.expectedResult() + " once"));
    }

    /**
     * Returns whether {@code attempt} was refused as ambiguous, and another change removed rows of the table between the first request
     * of the append and that response. A compaction may have merged the append's rows with those.
     */
    private boolean isAmbiguous(ChangeTrace change, Attempt attempt) {
        if (!ChangeResult.AMBIGUOUS.equals(attempt.result())) {
            return false;
        }
        Interval time = new Interval(findFirstRequestMs(change), attempt.time().endMs());
        return history.changes().stream()
                .anyMatch(
                        other -> other.request().table().equals(change.request().table())
                                && other.expectedResult().deletedRowCount() > 0
                                && !other.request().equals(change.request())
                                && other.getTime().overlaps(time));
    }

    /** Appends without an id have equal requests. A repeat is one of those since the last removal of rows from its partition. */
    private long findFirstRequestMs(ChangeTrace change) {
        long startMs = change.getTime().startMs();
        if (!change.expectedResult().isRepeat()) {
            return startMs;
        }
        return history.changes().stream()
                .filter(other -> other.getPartition().equals(change.getPartition())
                        && other.getTime().startMs() < startMs)
                .sorted(Comparator.comparingLong(other -> -other.getTime().startMs()))
                .takeWhile(other -> change.request().requestId() != null
                        || other.expectedResult().deletedRowCount() == 0)
                .filter(other -> other.request().equals(change.request()))
                .mapToLong(other -> other.getTime().startMs())
                .reduce(startMs, Math::min);
    }

    private Optional<Violation> findForbiddenError(ChangeTrace change) {
        return change.attempts().stream()
                .filter(attempt -> !change.isRedundant(attempt) && !isPermitted(change, attempt))
                .findFirst()
                .map(attempt -> Violation.of(Guarantee.CHANGE_PROGRESS, change, "No fault permits " + attempt));
    }

    /** The message of COMMIT_UNKNOWN has the code of its cause, before a colon. */
    private static boolean isInDoubtAfterRetryableError(Failure failure) {
        return failure.code().equals(ErrorCode.COMMIT_UNKNOWN.name())
                && Stream.of(ErrorCode.values())
                        .filter(cause -> !cause.isRetryable() && cause != ErrorCode.COMMIT_UNKNOWN)
                        .noneMatch(cause -> failure.message().contains(cause + ":"));
    }

    /** An error must be a true conflict, or else be retryable or leave the change in doubt, and have a fault as its cause. */
    private boolean isPermitted(ChangeTrace change, Attempt attempt) {
        Failure failure = attempt.failure();
        if (failure == null) {
            return true;
        }
        if (failure.code().equals(ErrorCode.WRITE_CONFLICT.name())) {
            return change.request().operation() == Operation.TRANSACTION && hasConflictingWriter(change, attempt);
        }
        return (failure.isRetryable() || isInDoubtAfterRetryableError(failure))
                && history.faults().stream().anyMatch(fault -> canCauseFailure(fault, attempt, failure));
    }

    /**
     * A table has one source of transactions, so the only conflicting writer is an earlier attempt whose outcome was unknown. If that
     * has committed, no later attempt changes a row.
     */
    private static boolean hasConflictingWriter(ChangeTrace change, Attempt attempt) {
        return change.attempts().stream()
                        .takeWhile(other -> !other.equals(attempt))
                        .map(Attempt::failure)
                        .filter(Objects::nonNull)
                        .map(Failure::code)
                        .anyMatch(UNKNOWN_OUTCOME_CODES::contains)
                && change.attempts().stream()
                        .noneMatch(other -> change.expectedResult().equals(other.result()));
    }

    /** No change reads the lookup store, and the loss of a worker ends no client's connection. */
    private boolean canCauseFailure(Fault fault, Attempt attempt, Failure failure) {
        return fault.time().extendBy(RESUMPTION_LIMIT).overlaps(attempt.time())
                && fault.target() != Target.SIMULATOR
                && (!failure.code().equals(Failure.CONNECTION_FAILED)
                        || history.hitsCoordinator(fault, attempt.coordinatorUrl()));
    }

    /** Each fault restarts the limit, and only the time counts in which the change could have been confirmed. */
    private Optional<Violation> findStall(ChangeTrace change) {
        Interval time = change.getTime();
        RangeSet<Long> availableTime = computeAvailableTime(change);
        long[] boundaries = LongStream.concat(
                        LongStream.of(time.startMs(), time.endMs()),
                        history.findFaults(time).stream()
                                .mapToLong(fault -> fault.time().startMs()))
                .sorted()
                .toArray();
        long stallMs = IntStream.range(1, boundaries.length)
                .mapToLong(index -> sumLengths(
                        availableTime.subRangeSet(Range.closedOpen(boundaries[index - 1], boundaries[index]))))
                .max()
                .orElseThrow();
        if (change.isApplied() && stallMs <= RESUMPTION_LIMIT.toMillis()) {
            return Optional.empty();
        }
        String reason = "No confirmation for %d ms; the last of %d attempts is %s"
                .formatted(stallMs, change.attempts().size(), change.attempts().getLast());
        return Optional.of(Violation.of(Guarantee.CHANGE_PROGRESS, change, reason));
    }

    /** Leaves out outages, faults of every coordinator that the change tried, and waits for a failed coordinator. */
    private RangeSet<Long> computeAvailableTime(ChangeTrace change) {
        RangeSet<Long> time = TreeRangeSet.create(List.of(toRange(change.getTime())));
        for (Fault fault : history.findFaults(change.getTime())) {
            List<Attempt> hitAttempts = change.attempts().stream()
                    .filter(attempt -> history.hitsCoordinator(fault, attempt.coordinatorUrl()))
                    .toList();
            RangeSet<Long> faultTime = time.subRangeSet(toRange(fault.time()));
            if (fault.target() == Target.OUTAGE || hitAttempts.equals(change.attempts())) {
                faultTime.clear();
            } else {
                hitAttempts.forEach(attempt -> faultTime.remove(toRange(attempt.time())));
            }
        }
        return time;
    }

    private static Range<Long> toRange(Interval time) {
        return Range.closedOpen(time.startMs(), time.endMs());
    }

    private static long sumLengths(RangeSet<Long> ranges) {
        return ranges.asRanges().stream()
                .mapToLong(range -> range.upperEndpoint() - range.lowerEndpoint())
                .sum();
    }
}

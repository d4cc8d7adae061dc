package dev.zaffre.bench.audit;

import dev.zaffre.bench.audit.Violation.Guarantee;
import dev.zaffre.bench.history.Fault;
import dev.zaffre.bench.history.Fault.Kind;
import dev.zaffre.bench.history.Fault.Target;
import dev.zaffre.bench.history.History;
import dev.zaffre.bench.history.Interval;
import dev.zaffre.bench.history.Protocol;
import dev.zaffre.bench.history.QueryTrace;
import dev.zaffre.bench.history.Request;
import dev.zaffre.bench.history.Request.Failure;
import dev.zaffre.bench.history.Request.NotReady;
import dev.zaffre.bench.history.Request.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Checks promises 3 and 5, recovery and hangs: every error needs a fault that permits it, and every wait ends. */
record FailureCheck(History history) {
    /** A query that lacks workers or data must fail within this time. */
    private static final Duration FAILURE_LIMIT = Duration.ofSeconds(30);
    /** The time after a fault in which nodes may still be reconnecting, or a client may see an earlier error. */
    private static final Duration RECOVERY_LIMIT = Duration.ofSeconds(5);
    /** An admitted query outlasts this much of any fault: the lease timeout, which is the shortest that can end it. */
    private static final Duration MIN_FAILURE_DELAY = Duration.ofSeconds(10);
    /** A worker retries a lookup every 500 ms, so it need not get an answer from a store that serves for less than this. */
    private static final Duration MIN_STORE_UPTIME = Duration.ofSeconds(1);

    Stream<Violation> findViolations(QueryTrace trace) {
        return Stream.of(
                        trace.findFailure().flatMap(request -> checkFailure(trace, request)),
                        findIdleRefusal(trace),
                        findHang(trace))
                .flatMap(Optional::stream);
    }

    /** Returns the faults that permit the error with which {@code request} failed. */
    List<Fault> findCauses(QueryTrace trace, Request request) {
        Interval time =
                new Interval(trace.getLifetime().startMs(), request.time().endMs());
        return history.findFaults(time).stream()
                .filter(fault -> permitsError(fault, trace, request))
                .toList();
    }

    private Optional<Violation> checkFailure(QueryTrace trace, Request request) {
        if (!findCauses(trace, request).isEmpty()) {
            return Optional.empty();
        }
        if (wasSpooled(trace, request)) {
            return Optional.of(Violation.of(Guarantee.SPOOLED_RESULT, trace, request, "An error after SPOOLED"));
        }
        Guarantee guarantee = switch (((Failure) request.response()).code()) {
            case "BUSY", "MEMORY_LIMIT_EXCEEDED", "PAGE_TOO_LARGE", "QUERY_EXPIRED", "CANCELLED" -> Guarantee.ADMISSION;
            case Failure.INVALID_RESPONSE -> Guarantee.EXACT_ROWS;
            default -> Guarantee.RECOVERY;
        };
        return Optional.of(Violation.of(guarantee, trace, request, "No fault permits this error"));
    }

    /** The workload has no ties and no floating-point sums, so the loss of a replica permits no error at all. */
    private boolean permitsError(Fault fault, QueryTrace trace, Request request) {
        if (fault.kind() == Kind.FULL_DISK || fault.kind() == Kind.PACKET_LOSS) {
            return false;
        }
        boolean hitsCoordinator = history.hitsCoordinator(fault, trace.coordinatorUrl());
        if (hitsCoordinator && isServedDuringShutdown(fault, request)) {
            return false;
        }
        long recoveredMs = fault.time().extendBy(RECOVERY_LIMIT).endMs();
        boolean isEarly = request.operation() != Operation.SUBMIT
                && request.time().endMs() < getExposureStartMs(fault, trace) + MIN_FAILURE_DELAY.toMillis();
        boolean canStopExecution =
                !wasSpooled(trace, request) && !isEarly && request.time().endMs() <= recoveredMs;
        boolean isOutage = hitsCoordinator || fault.target() == Target.OUTAGE;
        return switch (((Failure) request.response()).code()) {
            case Failure.CONNECTION_FAILED ->
                hitsCoordinator && request.time().startMs() <= recoveredMs + getReaderDelayMs(fault, trace, request);
            case "QUERY_NOT_FOUND" -> hitsCoordinator && fault.kind().endsProcess();
            case "DATA_UNAVAILABLE", "WORKER_LOST" -> canStopExecution && isOutage;
            case "LOOKUP_FAILED" -> canStopExecution && (isOutage || fault.target() == Target.SIMULATOR);
            default -> false;
        };
    }

    /**
     * A Flight client reads the batches that it has buffered before it sees that its coordinator has crashed. For a stream that
     * preceded the crash, returns the client's own pauses between the end of {@code fault} and the fetch {@code request}.
     */
    private static long getReaderDelayMs(Fault fault, QueryTrace trace, Request request) {
        boolean isBrokenStream = trace.protocol() == Protocol.FLIGHT
                && request.operation() == Operation.FETCH
                && fault.kind().endsProcess()
                && fault.kind() != Kind.TERMINATE
                && trace.getLifetime().startMs() <= fault.time().startMs();
        if (!isBrokenStream || request.time().startMs() <= fault.time().endMs()) {
            return 0;
        }
        Interval delay = new Interval(
                /* startMs= */ fault.time().endMs(), /* endMs= */ request.time().startMs());
        return delay.getDurationMs()
                - trace.requests().stream()
                        .mapToLong(other -> Math.max(0, other.time().getOverlapMs(delay)))
                        .sum();
    }

    /** Earlier faults of the same outage count only for as long as the query of {@code trace} was open in them. */
    private long getExposureStartMs(Fault fault, QueryTrace trace) {
        return Math.clamp(
                trace.getLifetime().startMs(),
                getOutageTime(fault).startMs(),
                fault.time().startMs());
    }

    /** Returns the time of {@code fault}, joined with that of the lookup store's faults that it directly follows. */
    private Interval getOutageTime(Fault fault) {
        Interval time = fault.time();
        return history.faults().stream()
                .filter(earlier -> fault.target() == Target.SIMULATOR
                        && earlier.target() == Target.SIMULATOR
                        && earlier.time().startMs() < time.startMs()
                        && earlier.time().extendBy(MIN_STORE_UPTIME).overlaps(time))
                .findFirst()
                .map(earlier -> new Interval(getOutageTime(earlier).startMs(), time.endMs()))
                .orElse(time);
    }

    /** After SIGTERM, a coordinator serves its open queries until its shutdown timeout. */
    private static boolean isServedDuringShutdown(Fault fault, Request request) {
        return fault.kind() == Kind.TERMINATE
                && request.operation() == Operation.FETCH
                && request.time().endMs() < fault.time().startMs() + Fault.SHUTDOWN_TIMEOUT.toMillis();
    }

    private static boolean wasSpooled(QueryTrace trace, Request request) {
        return trace.findSpooledMs().orElse(Long.MAX_VALUE) <= request.time().endMs();
    }

    /** A history does not show whether a spool is full, but it shows when the spool must be empty. */
    private Optional<Violation> findIdleRefusal(QueryTrace trace) {
        Interval time = trace.getLifetime();
        Stream<Interval> busyTimes = Stream.concat(
                history.faults().stream().map(fault -> fault.time().extendBy(RECOVERY_LIMIT)),
                history.queries().stream()
                        .filter(other -> !other.isRefused())
                        .map(other -> other.getLifetime().extendBy(ReleaseCheck.DELETION_LIMIT)));
        return trace.isRefused() && busyTimes.noneMatch(time::overlaps)
                ? Optional.of(Violation.of(
                        Guarantee.ADMISSION, trace, trace.requests().getFirst(), "A refusal while no query is open"))
                : Optional.empty();
    }

    /** A wait runs from a request until the response, and goes on while fetches answer that the page is not ready. */
    private Optional<Violation> findHang(QueryTrace trace) {
        long startMs = 0;
        boolean isWaiting = false;
        for (Request request : trace.requests()) {
            if (!isWaiting || request.operation() != Operation.FETCH) {
                startMs = request.time().startMs();
            }
            Interval wait = new Interval(startMs, request.time().endMs());
            if (wait.getDurationMs() >= history.header().timeoutMs() || isLongInOutage(wait)) {
                return Optional.of(
                        Violation.of(Guarantee.NO_HANG, trace, request, "A wait of " + wait.getDurationMs() + " ms"));
            }
            isWaiting = request.response() instanceof NotReady || request.operation() == Operation.SUBMIT;
        }
        return Optional.empty();
    }

    private boolean isLongInOutage(Interval wait) {
        return history.faults().stream()
                .filter(fault -> fault.target() == Target.OUTAGE || fault.target() == Target.SIMULATOR)
                .anyMatch(fault -> getOutageTime(fault).getOverlapMs(wait) > FAILURE_LIMIT.toMillis());
    }
}

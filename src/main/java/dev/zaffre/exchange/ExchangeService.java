package dev.zaffre.exchange;

import dev.zaffre.common.Timers;
import dev.zaffre.exchange.StreamMessages.Credit;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.Transport;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Routes a node's stream messages to their attempts. */
public final class ExchangeService {
    /**
     * How long frames wait for their attempt to start here, and how long a released attempt's late frames are dropped. It is
     * well above the time after which a coordinator abandons an attempt that a worker has not started.
     */
    private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(2);

    /** The most bytes in flight to one task. */
    private static final int TASK_WINDOW = 16 << 20;

    /** On one core, receiving a long query's bytes preempts the tasks of short queries, so fewer may be in flight. */
    private static final int ONE_THREAD_TASK_WINDOW = 1 << 20;

    private record SharedOutputs(RetainedOutputs outputs, int userCount) {
        SharedOutputs addUsers(int addedCount) {
            return new SharedOutputs(outputs, userCount + addedCount);
        }
    }

    private final int taskWindow;
    private final Map<String, SharedOutputs> outputsByAttemptId = new ConcurrentHashMap<>();
    private final Map<String, AttemptExchanges> attempts = new ConcurrentHashMap<>();

    public ExchangeService(Transport transport, int threadCount) {
        taskWindow = threadCount == 1 ? ONE_THREAD_TASK_WINDOW : TASK_WINDOW;
        transport.registerHandler(
                StreamMessages.DATA,
                (connection, data, payload) ->
                        getAttempt(data.stream().attemptId()).receiveData(connection, data, payload));
        transport.registerHandler(StreamMessages.CREDIT, (_, credit, _) -> addCredit(credit));
        transport.registerSyncHandler(StreamMessages.PING, (_, _) -> Empty.INSTANCE);
        Timers.scheduleRepeatedly(transport.getScheduler(), SWEEP_INTERVAL, this::removeUnusedAttempts);
    }

    /** Returns the streams of a query attempt, with the frames that came before it. The caller closes them. */
    public AttemptExchanges openAttempt(String attemptId) {
        AttemptExchanges attempt = getAttempt(attemptId);
        attempt.markInUse();
        return attempt;
    }

    /** Forgets an attempt whose tasks have ended, unless it has to drop late frames. Kept ones lengthen every young collection. */
    public void removeIfDrained(String attemptId) {
        attempts.computeIfPresent(attemptId, (_, attempt) -> attempt.isDrained() ? null : attempt);
    }

    /** Returns the retained outputs of an attempt, which may not have started yet. The caller uses them until {@code end}. */
    public RetainedOutputs acquireRetainedOutputs(String attemptId, CompletableFuture<?> end) {
        SharedOutputs shared = outputsByAttemptId.compute(
                attemptId, (_, used) -> used == null ? new SharedOutputs(new RetainedOutputs(), 1) : used.addUsers(1));
        var _ = end.thenRun(() -> outputsByAttemptId.computeIfPresent(
                attemptId, (_, used) -> used.userCount() == 1 ? null : used.addUsers(-1)));
        return shared.outputs();
    }

    private AttemptExchanges getAttempt(String attemptId) {
        return attempts.computeIfAbsent(attemptId, id -> new AttemptExchanges(id, taskWindow));
    }

    private void addCredit(Credit credit) {
        AttemptExchanges attempt = attempts.get(credit.stream().attemptId());
        OutboundStream stream = attempt == null ? null : attempt.findOutboundStream(credit.stream());
        if (stream != null) {
            stream.addCredit(credit);
        }
    }

    private void removeUnusedAttempts() {
        long oldestNanos = System.nanoTime() - RETENTION_NANOS;
        attempts.forEach((attemptId, attempt) -> {
            if (attempt.isUnusedSince(oldestNanos)) {
                attempt.close();
                attempts.remove(attemptId);
            }
        });
    }
}

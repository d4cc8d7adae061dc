package dev.zaffre.coordinator.execution;

import dev.zaffre.broadcast.ImageDescriptor;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.scheduling.TaskLayout;
import dev.zaffre.dispatch.ControlMessages;
import dev.zaffre.dispatch.ControlMessages.Failure;
import dev.zaffre.dispatch.DispatchSettings;
import dev.zaffre.dispatch.TaskHost;
import dev.zaffre.exchange.FrameSink;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.transport.Transport;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Runs attempts, and routes the failures that workers report to them. */
final class AttemptRunner {
    /**
     * What an attempt runs.
     *
     * @param small whether it may use the memory that workers keep from large queries
     * @param canMove whether to abandon a silent worker now, instead of waiting until it is dropped
     */
    record Request(
            TaskLayout layout,
            Map<Integer, ImageDescriptor> images,
            boolean small,
            Function<OperatorContext, FrameSink> resultSink,
            BooleanSupplier canMove) {}

    private final TaskHost host;
    private final Duration leaseTimeout;
    private final String idPrefix;
    private final AtomicLong attemptCount = new AtomicLong();
    private final Map<String, Attempt> attemptsById = new ConcurrentHashMap<>();

    AttemptRunner(Transport transport, TaskHost host, Configuration configuration) {
        this.host = host;
        leaseTimeout = configuration.get(DispatchSettings.LEASE_TIMEOUT);
        idPrefix = Long.toHexString(transport.getSelf().incarnation()) + "-";
        transport.registerHandler(ControlMessages.FAILURE, (_, failure, _) -> failAttempt(failure));
    }

    /** Runs one attempt on the calling virtual thread, and releases it. */
    void run(Request request, QueryScope scope) {
        String id = idPrefix + attemptCount.incrementAndGet();
        Attempt attempt = new Attempt(id, request.layout(), request.resultSink(), host);
        attemptsById.put(id, attempt);
        try {
            scope.await(attempt.start(
                    request.images(),
                    request.small(),
                    worker -> Thread.startVirtualThread(() -> {
                        if (request.canMove().getAsBoolean()) {
                            attempt.fail(new SilentWorkerException(worker.getId()));
                        }
                    })));
        } finally {
            attemptsById.remove(id);
            scope.addRelease(attempt.release());
        }
    }

    private void failAttempt(Failure failure) {
        Attempt attempt = attemptsById.get(failure.attemptId());
        if (attempt != null) {
            attempt.getWorkers().stream()
                    .filter(worker -> worker.getAddress().equals(failure.unreachablePeer()))
                    .forEach(worker -> worker.avoidFor(leaseTimeout));
            attempt.fail(new ZaffreException(failure.code(), failure.message()));
        }
    }
}

package dev.zaffre.coordinator.execution;

import dev.zaffre.broadcast.ImageDescriptor;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.cluster.Membership;
import dev.zaffre.coordinator.scheduling.TaskLayout;
import dev.zaffre.dispatch.ControlMessages;
import dev.zaffre.dispatch.ControlMessages.Failure;
import dev.zaffre.dispatch.TaskHost;
import dev.zaffre.exchange.FrameSink;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Transport;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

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
    private final Membership membership;
    private final String idPrefix;
    private final AtomicLong attemptCount = new AtomicLong();
    private final Map<String, Attempt> attemptsById = new ConcurrentHashMap<>();

    AttemptRunner(Transport transport, TaskHost host, Membership membership) {
        this.host = host;
        this.membership = membership;
        idPrefix = Long.toHexString(transport.getSelf().incarnation()) + "-";
        transport.registerHandler(ControlMessages.FAILURE, (reporter, failure, _) -> failAttempt(reporter, failure));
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

    private void failAttempt(Connection reporter, Failure failure) {
        Attempt attempt = attemptsById.get(failure.attemptId());
        if (attempt != null) {
            // The attempt's session goes first, because the peer may have restarted. An image's source may have no
            // task.
            Stream.concat(attempt.getWorkers().stream(), membership.listWorkers().stream())
                    .filter(peer -> peer.getAddress().equals(failure.unreachablePeer()))
                    .findFirst()
                    .ifPresent(peer -> attempt.getWorkers().stream()
                            .filter(worker -> worker.getConnection().equals(reporter))
                            .forEach(worker -> worker.recordBrokenLink(peer)));
            attempt.fail(new ZaffreException(failure.code(), failure.message()));
        }
    }
}

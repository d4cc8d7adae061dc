package dev.zaffre.coordinator.attempt;

import dev.zaffre.common.Futures;
import dev.zaffre.coordinator.cluster.WorkerSession;
import dev.zaffre.coordinator.result.ResultTarget;
import dev.zaffre.dispatch.ControlMessages;
import dev.zaffre.dispatch.ControlMessages.AttemptId;
import dev.zaffre.dispatch.ControlMessages.BufferedFragments;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.PlanNode;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Prepares the nodes of an attempt whose withheld rows have filled the spool; journal/results-above-the-spool.md. Thread-safe. */
final class EarlyDelivery implements ResultTarget.DeliveryMarker {
    private final Attempt attempt;
    private final List<Fragment> fragments;
    private final RootTask rootTask;
    private final Runnable workerReleaser;

    EarlyDelivery(Attempt attempt, List<Fragment> fragments, RootTask rootTask, Runnable workerReleaser) {
        this.attempt = attempt;
        this.fragments = fragments;
        this.rootTask = rootTask;
        this.workerReleaser = workerReleaser;
    }

    @Override
    public CompletableFuture<?> bufferOutputs() {
        Fragment root = fragments.getLast();
        Set<Integer> fragmentIds = findLastAccumulatingFragments(root).collect(Collectors.toSet());
        if (fragmentIds.contains(root.id())) {
            return rootTask.bufferOutputs(fragmentIds);
        }
        BufferedFragments request = new BufferedFragments(attempt.getId(), fragmentIds);
        return attempt.whenAcknowledged()
                .thenCompose(_ -> Futures.collectResults(attempt.listWorkers().stream()
                        .map(WorkerSession::getConnection)
                        .filter(_ -> !fragmentIds.isEmpty())
                        .map(connection ->
                                connection.call(ControlMessages.BUFFER_OUTPUTS, request, ControlMessages.CALL_TIMEOUT))
                        .toList()));
    }

    /** An attempt stays marked on the nodes before one that refuses. All use the same order, so no two wait for each other. */
    @Override
    public CompletableFuture<?> markDelivering() {
        CompletableFuture<?> marking = attempt.whenAcknowledged().thenRun(rootTask::markDelivering);
        for (WorkerSession worker : attempt.listWorkers().stream()
                .sorted(Comparator.comparing(WorkerSession::getId))
                .toList()) {
            marking = marking.thenCompose(_ -> worker.getConnection()
                    .call(
                            ControlMessages.MARK_DELIVERING,
                            new AttemptId(attempt.getId()),
                            ControlMessages.CALL_TIMEOUT));
        }
        return marking.thenRun(() -> {
            var _ = rootTask.readAhead().thenRun(workerReleaser);
        });
    }

    /** Such a fragment consumes all its input, so the fragments before it end without buffers of their own. */
    private Stream<Integer> findLastAccumulatingFragments(Fragment consumer) {
        if (Fragment.accumulatesRows(consumer.root())) {
            return Stream.of(consumer.id());
        }
        return consumer.getSource() instanceof PlanNode.RemoteSource source
                ? source.fragmentIds().stream().map(fragments::get).flatMap(this::findLastAccumulatingFragments)
                : Stream.empty();
    }
}

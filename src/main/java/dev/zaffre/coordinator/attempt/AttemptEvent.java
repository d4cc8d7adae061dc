package dev.zaffre.coordinator.attempt;

import dev.zaffre.common.ZaffreException;
import java.util.Set;

/** What an {@link AttemptRace} learns. The primary attempt has the index 0, and its backups follow in order. */
sealed interface AttemptEvent {
    /** Half of the coordinator's children in the dispatch tree have acknowledged the primary attempt. */
    record QuorumReached() implements AttemptEvent {}

    /** The attempt has become the only one that may write the result. */
    record Committed(int attemptIndex) implements AttemptEvent {}

    /** The root task has ended without a failure. */
    record RootEnded(int attemptIndex) implements AttemptEvent {}

    /** {@code workerIndex} has failed or is unreachable. It is NO_WORKER for a failure of the root task. */
    record Failed(int attemptIndex, int workerIndex, ZaffreException failure) implements AttemptEvent {}

    /** A worker is dropped, which may have no task in the attempt. */
    record WorkerLost(int attemptIndex, int workerIndex, ZaffreException failure) implements AttemptEvent {}

    record Cancelled() implements AttemptEvent {}

    /** The worker is suspected. It is repeated until the worker responds or is lost. */
    record WorkerUnresponsive(int workerIndex) implements AttemptEvent {}

    /** A worker has no response from another, whose connection is still open. */
    record PeerUnresponsive(Failed failure) implements AttemptEvent {}

    /** The result of {@link AttemptRace.Cluster#findStragglers}. {@code waitingWorkers} wait for the lookup store. */
    record StragglersFound(Set<Integer> workerIndexes, Set<Integer> waitingWorkers) implements AttemptEvent {}
}

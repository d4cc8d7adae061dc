package dev.zaffre.coordinator.attempt;

import dev.zaffre.common.ZaffreException;

/** How a primary attempt and its backups have ended. */
public sealed interface AttemptOutcome {
    record Completed() implements AttemptOutcome {}

    /** The client is idle and other queries need the workers' memory or one of them is stopping. A later attempt resumes the result. */
    record Suspended() implements AttemptOutcome {}

    /** The attempts were abandoned because a worker is unresponsive or stopping, and replicas can do its work. */
    record Rescheduled() implements AttemptOutcome {}

    /** {@code workerIndex} is the worker that failed, or NO_WORKER. */
    record Failed(ZaffreException failure, int workerIndex) implements AttemptOutcome {}
}

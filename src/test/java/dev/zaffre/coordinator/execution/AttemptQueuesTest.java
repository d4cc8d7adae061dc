package dev.zaffre.coordinator.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AttemptQueuesTest {
    private static final int WORKER_COUNT = 1_000;

    @Test
    void newQueriesAreRefusedOnlyWhileAnAdmittedOneWaitsTooLong() {
        AttemptQueues queues = new AttemptQueues(1, Duration.ZERO);
        CompletableFuture<Void> firstEnd = new CompletableFuture<>();
        assertThat(queues.awaitRun(WORKER_COUNT, firstEnd)).isCompleted();
        assertThatCode(queues::checkCapacity).doesNotThrowAnyException();

        CompletableFuture<Void> secondStart = queues.awaitRun(WORKER_COUNT, new CompletableFuture<>());
        assertThatThrownBy(queues::checkCapacity)
                .hasFieldOrPropertyWithValue("code", ErrorCode.BUSY)
                .hasMessageContaining("coordinator.max_queue_wait");

        firstEnd.complete(null);
        assertThat(secondStart).isCompleted();
        assertThatCode(queues::checkCapacity).doesNotThrowAnyException();
    }
}

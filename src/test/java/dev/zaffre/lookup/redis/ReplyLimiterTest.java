package dev.zaffre.lookup.redis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReplyLimiterTest {
    @Test
    void pipelinesStartInOrderWithinTheLimitAndAnOversizedOneRunsAlone() {
        ReplyLimiter limiter = new ReplyLimiter(10);
        List<CompletableFuture<Boolean>> pipelines = new ArrayList<>();
        for (long byteCount : new long[] {6, 4, 11, 1}) {
            var _ = limiter.runPipeline(byteCount, () -> {
                pipelines.add(new CompletableFuture<>());
                return pipelines.getLast();
            });
        }
        assertThat(pipelines).hasSize(2);

        pipelines.get(0).complete(true);
        assertThat(pipelines).hasSize(2);

        pipelines.get(1).completeExceptionally(new IllegalStateException("Connection closed"));
        assertThat(pipelines).hasSize(3);

        pipelines.get(2).complete(true);
        assertThat(pipelines).hasSize(4);
    }
}

package dev.zaffre.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PipelineDepthTest {
    private record Request(long sendNanos, long responseNanos) {}

    @ParameterizedTest
    @CsvSource({
        // A near server, a distant one, a very distant one, and a near one that many other workers saturate.
        "300, 1000, 32, 48",
        "50000, 1000, 67, 100",
        "500000, 1000, 384, 384",
        "300, 70000, 32, 48"
    })
    void bulkRequestsFillTheRoundTripAndNoMore(long roundTripMicros, long serviceMicros, int minDepth, int maxDepth) {
        PipelineDepth depth = new PipelineDepth(32, 384);
        Queue<Request> requests = new ArrayDeque<>();
        long nowNanos = 0;
        // The first requests also wait for their connection.
        long lastResponseNanos = TimeUnit.SECONDS.toNanos(1);
        for (int step = 0; step < 2_000; step++) {
            while (requests.size() < 0.75 * depth.getDepth()) {
                lastResponseNanos =
                        Math.max(lastResponseNanos, nowNanos + 1000 * roundTripMicros) + 1000 * serviceMicros;
                requests.add(new Request(nowNanos, lastResponseNanos));
            }
            Request request = requests.remove();
            nowNanos = request.responseNanos();
            depth.recordResponse(request.sendNanos(), nowNanos);
        }

        assertThat(depth.getDepth()).isBetween(minDepth, maxDepth);
    }
}

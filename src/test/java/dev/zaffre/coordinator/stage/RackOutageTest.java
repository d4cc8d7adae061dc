package dev.zaffre.coordinator.stage;

import static dev.zaffre.coordinator.stage.ControlSimulation.RACK_COUNT;
import static dev.zaffre.coordinator.stage.ControlSimulation.WORKER_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.coordinator.stage.ControlSimulation.Result;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** All times are simulated. */
class RackOutageTest {
    @Test
    void queriesAvoidAWholeSilentRackSoonAfterItsFirstWorkerIsSuspected() throws IOException {
        Random random = new Random(1);
        try (ControlSimulation simulation = new ControlSimulation(1)) {
            // Late heartbeats give the workers different phases and suspicion timeouts.
            for (int number = 0; number < WORKER_COUNT; number++) {
                simulation.getWorker(number).node.pause(Duration.ofMillis(random.nextInt(1_000)));
            }
            simulation.clock.advanceTime(Duration.ofSeconds(4));
            for (int number = 0; number < WORKER_COUNT; number += RACK_COUNT) {
                simulation.getWorker(number).node.pause(Duration.ofMinutes(1));
            }
            simulation.clock.advanceTime(Duration.ofMillis(1_600));

            List<CompletableFuture<Result>> queries = new ArrayList<>();
            for (int count = 0; count < 5; count++) {
                queries.add(simulation.submitQuery(0, 40, /* isBatch= */ true));
                simulation.clock.advanceTime(Duration.ofMillis(200));
            }
            simulation.clock.advanceTime(Duration.ofSeconds(4));

            assertThat(queries)
                    .map(CompletableFuture::resultNow)
                    .allMatch(result -> result.error() == null && result.retryCount() == 0);
        }
    }
}

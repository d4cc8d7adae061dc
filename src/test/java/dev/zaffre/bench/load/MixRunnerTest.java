package dev.zaffre.bench.load;

import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.workload.QueryGenerator;
import dev.zaffre.bench.workload.QueryKind;
import dev.zaffre.client.ZaffreClient;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Runs mixes whose queries send no request, and end only when the test releases them. */
class MixRunnerTest {
    private static final int THREAD_LIMIT = 50;

    private final Queue<BlockedRun> runs = new ConcurrentLinkedQueue<>();
    private final Queue<QueryRecord> records = new ConcurrentLinkedQueue<>();
    private final CountDownLatch release = new CountDownLatch(1);

    @AutoClose
    private final ZaffreClient client = new ZaffreClient(List.of(URI.create("http://127.0.0.1:1")));

    private final class BlockedRun implements ClientRun<QueryRecord> {
        final QueryRun run;
        final String queryName;
        volatile boolean isSent;

        BlockedRun(Submission submission, ReadPlan plan, Deadline arrival, Deadline deadline) {
            run = new QueryRun(submission, plan, arrival, deadline);
            queryName = submission.queryName();
            runs.add(this);
        }

        @Override
        public Outcome read(ZaffreClient unusedClient) throws InterruptedException {
            isSent = true;
            release.await();
            return Outcome.CLOSED;
        }

        @Override
        public void markUnsent() {
            run.markUnsent();
        }

        @Override
        public QueryRecord close() throws InterruptedException {
            return run.close();
        }
    }

    @AfterEach
    void releaseQueries() {
        release.countDown();
    }

    @Test
    void dashboardsBeyondTheThreadLimitArriveOnScheduleAndAreRecordedAsUnsent() throws Exception {
        // One service with a period of 5 s refreshes 10 tiles, so each whole period has exactly this many arrivals.
        int scheduledCount = 5 * 200;
        MixRunner<QueryRecord> runner = startMix(Duration.ofSeconds(5), 200, 0, Map.of());
        runner.awaitMeasurement();

        waitUntil("every further arrival is recorded", () -> records.size() == scheduledCount - THREAD_LIMIT);
        assertThat(records).extracting(QueryRecord::outcome).containsOnly(Outcome.UNSENT);
        assertThat(records).allMatch(record -> record.arrivalNanos() - record.endNanos() <= 0);
        assertThat(records.stream().map(QueryRecord::arrivalNanos).distinct())
                .hasSize((scheduledCount - THREAD_LIMIT) / 10);
        release.countDown();
        runner.awaitClients();
        assertThat(records).hasSize(scheduledCount);
        assertThat(runs).filteredOn(run -> run.isSent).hasSize(THREAD_LIMIT);
    }

    @Test
    void aFractionalMultiplierRaisesOnlyItsKindOfQuery() throws Exception {
        MixRunner<QueryRecord> runner = startMix(Duration.ofSeconds(2), 0, 0.1, Map.of(QueryKind.A2, 4.5));
        runner.awaitMeasurement();
        release.countDown();
        runner.awaitClients();

        // Each of the 57 analysts has submitted once.
        long a2AnalystCount = 57 - countRuns("A1") - countRuns("A3");
        assertThat(a2AnalystCount).isBetween(8L, 28L);
        assertThat(countRuns("A2")).isStrictlyBetween(4 * a2AnalystCount, 5 * a2AnalystCount);
    }

    private long countRuns(String queryName) {
        return runs.stream().filter(run -> run.queryName.equals(queryName)).count();
    }

    private MixRunner<QueryRecord> startMix(
            Duration duration, double dashboardRate, double clientScale, Map<QueryKind, Double> multipliers) {
        MixOptions options = new MixOptions(
                Mix.STEADY,
                Duration.ZERO,
                duration,
                1,
                dashboardRate,
                clientScale,
                duration,
                Duration.ZERO,
                multipliers,
                Map.of(),
                duration,
                0);
        QueryGenerator generator = new QueryGenerator(new DatasetSpec(3, 400_000, 20_000, 30_000));
        MixRunner<QueryRecord> runner =
                new MixRunner<>(client, generator, options, BlockedRun::new, records::add, THREAD_LIMIT);
        runner.startClients();
        return runner;
    }
}

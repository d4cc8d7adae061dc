package dev.zaffre.bench.audit;

import dev.zaffre.bench.change.ChangeLoad;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.history.Header;
import dev.zaffre.bench.history.HistoryClock;
import dev.zaffre.bench.history.Interval;
import dev.zaffre.bench.history.Sample;
import dev.zaffre.bench.load.MixOptions;
import dev.zaffre.bench.load.MixRunner;
import dev.zaffre.bench.load.RecordingClient;
import dev.zaffre.bench.report.MetricsSnapshot;
import dev.zaffre.bench.workload.QueryGenerator;
import dev.zaffre.bench.workload.QueryKind;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Runs a mix and table changes beside a source of faults, and records them and the nodes' gauges. Gauges cannot be
 * attributed to queries, so a run ends with two periods in which they must be zero: one with a single export that is
 * SPOOLED but unread, and one without any query.
 */
public record HistoryRecorder(
        RecordingClient recordingClient, ChangeLoad changes, DatasetSpec dataset, Map<String, URI> urlsByNode) {
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(500);
    private static final Duration CHECKED_PERIOD = SAMPLE_INTERVAL.multipliedBy(3);
    private static final int IDLE_EXPORT_ROW_COUNT = 20_000;

    public interface FaultSource {
        /** Injects faults for {@code duration}, and returns when the last one has ended. */
        void injectFaults(Duration duration) throws InterruptedException;
    }

    public void recordRun(MixOptions options, FaultSource faults) throws IOException, InterruptedException {
        changes.startClients();
        long warmUpEndMs = HistoryClock.getMillis() + options.warmUp().toMillis();
        recordingClient
                .history()
                .accept(new Header(dataset, options.seed(), options.timeout().toMillis(), warmUpEndMs, urlsByNode));
        QueryGenerator generator = new QueryGenerator(dataset);
        try (ScheduledExecutorService sampler = Executors.newScheduledThreadPool(
                urlsByNode.size(), Thread.ofPlatform().daemon().factory())) {
            urlsByNode.forEach((node, url) -> {
                var _ = sampler.scheduleWithFixedDelay(
                        () -> recordSample(node, url), 0, SAMPLE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
            });
            MixRunner<?> runner = recordingClient.createMixRunner(generator, options);
            runner.startClients();
            runner.awaitWarmUp();
            faults.injectFaults(options.duration());
            runner.awaitClients();
            changes.stopClients();
            recordingClient.runIdleExport(
                    "idle export",
                    generator.drawExport(QueryKind.E2, IDLE_EXPORT_ROW_COUNT, new SplittableRandom(options.seed())),
                    ReleaseCheck.LEASE_LIMIT.plus(CHECKED_PERIOD));
            Thread.sleep(ReleaseCheck.DELETION_LIMIT.plus(CHECKED_PERIOD));
        }
    }

    private void recordSample(String node, URI url) {
        long startMs = HistoryClock.getMillis();
        try {
            Map<String, Double> gauges = MetricsSnapshot.fetchGauges(url);
            recordingClient.history().accept(new Sample(node, Interval.since(startMs), gauges));
        } catch (IOException _) {
            // The node is down. ReleaseCheck reports it if that lasts until the end of the run.
        }
    }
}

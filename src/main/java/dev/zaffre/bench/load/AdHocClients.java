package dev.zaffre.bench.load;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.workload.AdHocGenerator;
import dev.zaffre.bench.workload.AdHocQuery;
import dev.zaffre.client.ZaffreClient;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The open loop of ad hoc queries, with Poisson arrivals. */
public final class AdHocClients {
    public static final String CLASS_NAME = "ad hoc";

    private static final int MAX_OPEN_COUNT = 1000;
    /** Covers every result. */
    private static final ReadPlan READ_PLAN = ReadPlan.ofJson(10_000, Duration.ZERO, ReadPlan.Ending.LAST_ROW);
    /** The timeout of a heavy query is this many times that of the others. */
    private static final int HEAVY_TIMEOUT_FACTOR = 5;

    private final ZaffreClient client;
    private final MixOptions options;
    private final LiveOptions liveOptions;
    private final Consumer<QueryRecord> records;
    private final RandomGenerator random;
    private final AdHocGenerator generator;
    private final Semaphore permits = new Semaphore(MAX_OPEN_COUNT);
    private final Multiset<String> submittedTemplates = HashMultiset.create();

    public AdHocClients(
            ZaffreClient client,
            DatasetSpec spec,
            MixOptions options,
            LiveOptions liveOptions,
            Consumer<QueryRecord> records) {
        this.client = client;
        this.options = options;
        this.liveOptions = liveOptions;
        this.records = records;
        random = new SplittableRandom(~options.seed());
        generator = new AdHocGenerator(spec, random);
    }

    public void startClients(MixRunner<QueryRecord> runner) {
        runner.startThread(() -> {
            double endSeconds = options.warmUp().plus(options.duration()).toNanos() / 1e9;
            for (double seconds = drawGapSeconds(); seconds < endSeconds; seconds += drawGapSeconds()) {
                submitQuery(runner, runner.getStart().plus(Duration.ofNanos((long) (seconds * 1e9))));
            }
        });
    }

    private double drawGapSeconds() {
        return random.nextExponential() / liveOptions.adHocRate();
    }

    private void submitQuery(MixRunner<QueryRecord> runner, Deadline arrival) throws InterruptedException {
        AdHocQuery query = generator.drawQuery();
        int ordinal = submittedTemplates.add(query.template(), 1);
        int interval = liveOptions.adHocCheckInterval();
        Submission submission = Submission.of(CLASS_NAME, query, interval > 0 && ordinal % interval == 0)
                .withSettings(options.settings());
        Duration timeout = options.timeout()
                .multipliedBy(AdHocQuery.HEAVY_TEMPLATES.containsKey(query.template()) ? HEAVY_TIMEOUT_FACTOR : 1);
        QueryRun run = new QueryRun(submission, READ_PLAN, arrival, arrival.plus(timeout));
        arrival.sleepUntilPassed();
        runner.startOpenLoopQuery(permits, run, () -> {
            run.read(client);
            records.accept(run.close());
        });
    }
}

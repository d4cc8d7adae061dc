package dev.zaffre.bench.load;

import dev.zaffre.bench.load.ReadPlan.Ending;
import dev.zaffre.bench.workload.QueryGenerator;
import dev.zaffre.bench.workload.QueryKind;
import dev.zaffre.bench.workload.WorkloadQuery;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.SpanEvent;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Phaser;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Runs the clients of a mix. Each closed-loop client has a thread, and so has each open-loop query up to a limit, beyond which
 * it is recorded as unsent. The run's clock starts at construction.
 *
 * @param <R> what a client observed of one query
 */
public final class MixRunner<R> {
    public static final String DASHBOARD = "dashboard";

    /** With this many open, dashboards have a latency of over a second at any rate up to 2,000 a second. */
    static final int MAX_OPEN_DASHBOARD_COUNT = 2000;

    /** The threads for the analysts' additional queries, and those that close queries, each have this limit. */
    private static final int MAX_BACKGROUND_THREAD_COUNT = 1000;

    public static final String ANALYST = "analyst";
    private static final String SLOW_EXPORT = "slow export";
    private static final String FAST_EXPORT = "fast export";
    private static final int TILE_COUNT = 10;
    private static final int REFRESH_SECONDS = 5;
    private static final Duration EXPORT_PAUSE = Duration.ofSeconds(10);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    private static final List<QueryKind> DASHBOARD_KINDS =
            List.of(QueryKind.D1, QueryKind.D2, QueryKind.D3, QueryKind.D4);
    private static final List<QueryKind> ANALYST_KINDS = List.of(QueryKind.A1, QueryKind.A2, QueryKind.A3);
    private static final List<QueryKind> EXPORT_KINDS = List.of(QueryKind.E1, QueryKind.E2);

    private final ZaffreClient client;
    private final QueryGenerator generator;
    private final MixOptions options;
    private final ClientRun.Factory<R> runFactory;
    private final Consumer<R> records;
    private final SplittableRandom clientSeeds;
    private final Deadline start = Deadline.now();
    private final Deadline measurementStart;
    private final Deadline end;
    /** One party for each running thread, and one for the caller of {@link #awaitClients}. */
    private final Phaser threads = new Phaser(1);

    private final Semaphore dashboardPermits;
    private final Semaphore additionalQueryPermits = new Semaphore(MAX_BACKGROUND_THREAD_COUNT);
    private final Semaphore closingPermits = new Semaphore(MAX_BACKGROUND_THREAD_COUNT);
    private final Map<String, Long> submissionCounts = new ConcurrentHashMap<>();

    private record DashboardService(Duration phase, RandomGenerator random) {}

    interface Task {
        void run() throws InterruptedException;
    }

    private interface ClientStep {
        void runQuery(RandomGenerator random) throws InterruptedException;
    }

    MixRunner(
            ZaffreClient client,
            QueryGenerator generator,
            MixOptions options,
            ClientRun.Factory<R> runFactory,
            Consumer<R> records,
            int maxOpenDashboardCount) {
        dashboardPermits = new Semaphore(maxOpenDashboardCount);
        this.runFactory = runFactory;
        this.records = records;
        this.client = client;
        this.generator = generator;
        this.options = options;
        clientSeeds = new SplittableRandom(options.seed());
        measurementStart = start.plus(options.warmUp());
        end = measurementStart.plus(options.duration());
    }

    /** Creates a runner that times each query. Any thread may call {@code records}. */
    public static MixRunner<QueryRecord> createTimed(
            ZaffreClient client, QueryGenerator generator, MixOptions options, Consumer<QueryRecord> records) {
        return new MixRunner<>(client, generator, options, QueryRun::new, records, MAX_OPEN_DASHBOARD_COUNT);
    }

    public void startClients() {
        if (options.mix() != Mix.SATURATION) {
            startDashboardServices();
            startSteadyAnalysts(570);
            startClients(16, EXPORT_PAUSE, random -> runExport(SLOW_EXPORT, ReadPlan.SLOW_EXPORT, random));
            startClients(4, EXPORT_PAUSE, random -> {
                runExport(FAST_EXPORT, ReadPlan.FAST_EXPORT, random);
                pause(EXPORT_PAUSE);
            });
        } else {
            Duration rampUp = options.warmUp().dividedBy(2);
            startClients(400, rampUp, random -> runAndClose(createDashboardRun(Deadline.now(), random)));
            startClients(180, rampUp, this::runSaturatingAnalyst);
            startClients(16, rampUp, random -> runExport(SLOW_EXPORT, ReadPlan.SLOW_EXPORT, random));
            startClients(4, rampUp, random -> runExport(FAST_EXPORT, ReadPlan.FAST_EXPORT, random));
        }
    }

    Deadline getStart() {
        return start;
    }

    public void awaitWarmUp() throws InterruptedException {
        measurementStart.sleepUntilPassed();
    }

    public void awaitMeasurement() throws InterruptedException {
        end.sleepUntilPassed();
        SpanEvent.recordSpan("measurement", "", measurementStart.nanos(), end.nanos());
    }

    /** Waits until every client has closed its last query. */
    public void awaitClients() {
        threads.arriveAndAwaitAdvance();
    }

    /**
     * A query counts if it arrived after the warm-up. An export, or an analyst's query in {@code saturation}, counts if it
     * was open then, so that the completions are those of the measured period.
     */
    public boolean isMeasured(QueryRecord record) {
        boolean isExport =
                record.className().equals(SLOW_EXPORT) || record.className().equals(FAST_EXPORT);
        boolean isSaturatingAnalyst =
                options.mix() == Mix.SATURATION && record.className().equals(ANALYST);
        long nanos = isExport || isSaturatingAnalyst ? record.endNanos() : record.arrivalNanos();
        return !new Deadline(nanos).isBefore(measurementStart);
    }

    /** One thread schedules all services. They have the same period, so the order of their phases never changes. */
    private void startDashboardServices() {
        int serviceCount = (int) Math.ceil(options.dashboardRate() * REFRESH_SECONDS / TILE_COUNT);
        if (serviceCount == 0) {
            return;
        }
        Duration period = Duration.ofNanos((long) (1e9 * serviceCount * TILE_COUNT / options.dashboardRate()));
        List<DashboardService> services = Stream.generate(clientSeeds::split)
                .limit(serviceCount)
                .map(random -> new DashboardService(Duration.ofNanos(random.nextLong(period.toNanos())), random))
                .sorted(Comparator.comparing(DashboardService::phase))
                .toList();
        startThread(() -> {
            for (Deadline periodStart = start; periodStart.isBefore(end); periodStart = periodStart.plus(period)) {
                for (DashboardService service : services) {
                    refreshTiles(periodStart.plus(service.phase()), service.random());
                }
            }
        });
    }

    private void refreshTiles(Deadline arrival, RandomGenerator random) throws InterruptedException {
        if (!arrival.isBefore(end)) {
            return;
        }
        arrival.sleepUntilPassed();
        for (int tile = 0; tile < TILE_COUNT; tile++) {
            ClientRun<R> run = createDashboardRun(arrival, random);
            startOpenLoopQuery(dashboardPermits, run, () -> {
                run.read(client);
                records.accept(run.close());
            });
        }
    }

    /** An open loop cannot wait for a thread, because that would delay its later arrivals. */
    void startOpenLoopQuery(Semaphore permits, ClientRun<R> run, Task task) throws InterruptedException {
        if (!tryStartThread(permits, task)) {
            run.markUnsent();
            records.accept(run.close());
        }
    }

    /** The first queries close at even intervals over one period after the ramp-up, as in a long run. */
    private void startSteadyAnalysts(int unscaledCount) {
        int clientCount = scaleClientCount(unscaledCount);
        for (int index = 0; index < clientCount; index++) {
            Duration rampUp = options.analystRampUp();
            Deadline firstArrival = start.plus(rampUp.multipliedBy(index).dividedBy(clientCount));
            Deadline firstClose = start.plus(rampUp)
                    .plus(options.analystPeriod().multipliedBy(index).dividedBy(clientCount));
            startClient(firstArrival, random -> runSteadyAnalyst(firstClose, random));
        }
    }

    /** Starts closed-loop clients at even intervals over {@code rampUp}. */
    private void startClients(int unscaledCount, Duration rampUp, ClientStep step) {
        int clientCount = scaleClientCount(unscaledCount);
        for (int index = 0; index < clientCount; index++) {
            startClient(start.plus(rampUp.multipliedBy(index).dividedBy(clientCount)), step);
        }
    }

    private int scaleClientCount(int unscaledCount) {
        return (int) Math.ceil(unscaledCount * options.clientScale());
    }

    private void startClient(Deadline firstArrival, ClientStep step) {
        RandomGenerator random = clientSeeds.split();
        startThread(() -> {
            firstArrival.limitTo(end).sleepUntilPassed();
            while (!end.hasPassed()) {
                step.runQuery(random);
            }
        });
    }

    private ClientRun<R> createDashboardRun(Deadline arrival, RandomGenerator random) {
        Submission submission = createSubmission(DASHBOARD, drawQuery(DASHBOARD_KINDS, random));
        return runFactory.createRun(submission, ReadPlan.DASHBOARD, arrival, arrival.plus(options.timeout()));
    }

    private void runSteadyAnalyst(Deadline firstClose, RandomGenerator random) throws InterruptedException {
        int variant = random.nextInt(10);
        boolean cancelsAtOnce = variant == 0;
        WorkloadQuery query = variant == 1 ? generator.drawWithUniqueFilter(random) : drawQuery(ANALYST_KINDS, random);
        ReadPlan plan =
                drawAnalystPlan(Duration.ofSeconds(1), cancelsAtOnce ? Ending.SUBMISSION : Ending.DEADLINE, random);
        Deadline closeTime =
                (firstClose.hasPassed() ? Deadline.after(options.analystPeriod()) : firstClose).limitTo(end);
        for (int count = drawAdditionalQueryCount(query.kind(), random); count > 0; count--) {
            ClientRun<R> run = createAnalystRun(generator.drawQuery(query.kind(), random), plan, closeTime);
            startOpenLoopQuery(additionalQueryPermits, run, () -> runAnalystQuery(run, closeTime));
        }
        runAnalystQuery(createAnalystRun(query, plan, closeTime), closeTime);
    }

    private int drawAdditionalQueryCount(QueryKind kind, RandomGenerator random) {
        double meanCount = options.multipliers().getOrDefault(kind, 1.0) - 1;
        double fraction = meanCount % 1;
        return (int) meanCount + (fraction > 0 && random.nextDouble() < fraction ? 1 : 0);
    }

    private ClientRun<R> createAnalystRun(WorkloadQuery query, ReadPlan plan, Deadline closeTime) {
        return runFactory.createRun(createSubmission(ANALYST, query), plan, Deadline.now(), closeTime);
    }

    private void runAnalystQuery(ClientRun<R> run, Deadline closeTime) throws InterruptedException {
        Outcome outcome = run.read(client);
        if (outcome == Outcome.COMPLETED) {
            closeTime.sleepUntilPassed();
        }
        closeRun(run, outcome);
    }

    private void runSaturatingAnalyst(RandomGenerator random) throws InterruptedException {
        Submission submission = createSubmission(ANALYST, drawQuery(ANALYST_KINDS, random));
        ReadPlan plan = drawAnalystPlan(Duration.ofMillis(200), Ending.DEADLINE, random);
        runAndClose(runFactory.createRun(submission, plan, Deadline.now(), end));
    }

    private void runExport(String className, ReadPlan plan, RandomGenerator random) throws InterruptedException {
        runAndClose(runFactory.createRun(
                createSubmission(className, drawQuery(EXPORT_KINDS, random)), plan, Deadline.now(), end));
    }

    private void runAndClose(ClientRun<R> run) throws InterruptedException {
        closeRun(run, run.read(client));
    }

    /** Closes in the background, because waiting for the server's timings would slow a closed loop. */
    private void closeRun(ClientRun<R> run, Outcome outcome) throws InterruptedException {
        if (!tryStartThread(closingPermits, () -> records.accept(run.close()))) {
            records.accept(run.close());
        }
        if (outcome == Outcome.REFUSED || outcome == Outcome.FAILED) {
            pause(RETRY_DELAY);
        }
    }

    private Submission createSubmission(String className, WorkloadQuery query) {
        long ordinal = submissionCounts.merge(className + query.kind(), 1L, Long::sum);
        int interval = options.checkInterval();
        return Submission.of(className, query, interval > 0 && (ordinal % interval == 0 || Long.bitCount(ordinal) == 1))
                .withSettings(options.settings());
    }

    private WorkloadQuery drawQuery(List<QueryKind> kinds, RandomGenerator random) {
        return generator.drawQuery(kinds.get(random.nextInt(kinds.size())), random);
    }

    private static ReadPlan drawAnalystPlan(Duration pagePause, Ending ending, RandomGenerator random) {
        return ReadPlan.ofJson(QueryGenerator.drawLogUniform(100, 10_001, random), pagePause, ending);
    }

    private void pause(Duration duration) throws InterruptedException {
        Deadline.after(duration).limitTo(end).sleepUntilPassed();
    }

    private boolean tryStartThread(Semaphore permits, Task task) {
        if (!permits.tryAcquire()) {
            return false;
        }
        startThread(() -> {
            try {
                task.run();
            } finally {
                permits.release();
            }
        });
        return true;
    }

    /** {@link #awaitClients} waits for {@code task}. */
    void startThread(Task task) {
        threads.register();
        BlockingTasks.start(() -> {
            try {
                task.run();
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            } finally {
                threads.arriveAndDeregister();
            }
        });
    }
}

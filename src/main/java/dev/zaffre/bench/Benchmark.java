package dev.zaffre.bench;

import dev.zaffre.bench.check.ChangeLog;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.event.EventLog;
import dev.zaffre.bench.event.EventRunner;
import dev.zaffre.bench.event.EventSchedule;
import dev.zaffre.bench.history.HistoryClock;
import dev.zaffre.bench.load.AdHocClients;
import dev.zaffre.bench.load.FlightExport;
import dev.zaffre.bench.load.LiveOptions;
import dev.zaffre.bench.load.MixOptions;
import dev.zaffre.bench.load.MixRunner;
import dev.zaffre.bench.load.QueryRecord;
import dev.zaffre.bench.load.ReadPlan;
import dev.zaffre.bench.load.SerialRunner;
import dev.zaffre.bench.load.Writers;
import dev.zaffre.bench.report.ClusterUsage;
import dev.zaffre.bench.report.LiveReport;
import dev.zaffre.bench.report.MetricsSnapshot;
import dev.zaffre.bench.report.Report;
import dev.zaffre.bench.report.TableSampler;
import dev.zaffre.bench.workload.QueryGenerator;
import dev.zaffre.bench.workload.QueryKind;
import dev.zaffre.client.ZaffreClient;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** The benchmarks of the retail workload, against a running cluster that serves the dataset of {@code spec}. */
public final class Benchmark {
    private static final int TABLE_SAMPLE_COUNT = 10;

    private final ZaffreClient client;
    private final Map<String, URI> urlsByNode;
    private final QueryGenerator generator;
    private final DatasetSpec spec;
    private final boolean defersChecks;

    /** The options of the benchmarks that run one query at a time. Each query has its own warm-up runs. */
    public record SerialOptions(int warmUpCount, int runCount, long seed, Duration timeout, boolean checksAnswers) {}

    /** The clients of the further users of the live mix. */
    public record LiveUsers(ZaffreClient adHoc, ZaffreClient writer) {}

    private interface SerialQuery {
        List<QueryRecord> run(SerialRunner runner, RandomGenerator random, boolean isChecked)
                throws InterruptedException;
    }

    /** The report covers the metrics of the nodes in {@code urlsByNode}. */
    public Benchmark(ZaffreClient client, DatasetSpec spec, Map<String, URI> urlsByNode) {
        this(client, spec, urlsByNode, /* defersChecks= */ false);
    }

    /** With {@code defersChecks}, the reports list the sampled answers instead of checking them. */
    public Benchmark(ZaffreClient client, DatasetSpec spec, Map<String, URI> urlsByNode, boolean defersChecks) {
        this.client = client;
        this.urlsByNode = urlsByNode;
        generator = new QueryGenerator(spec);
        this.spec = spec;
        this.defersChecks = defersChecks;
    }

    public Report runMix(MixOptions options) throws InterruptedException {
        return runMix(options, EventRunner.NONE);
    }

    public Report runMix(MixOptions options, EventRunner eventRunner) throws InterruptedException {
        List<QueryRecord> records = runFirstQuery(options);
        MixRunner<QueryRecord> runner = MixRunner.createTimed(client, generator, options, records::add);
        runner.startClients();
        runner.awaitWarmUp();
        CompletableFuture<EventLog> events = eventRunner.startEvents();
        ClusterUsage usage = measureUsage(runner);
        runner.awaitClients();
        List<QueryRecord> measured = records.stream().filter(runner::isMeasured).toList();
        String name = options.mix().name().toLowerCase(Locale.ROOT);
        return checkAnswers(Report.create(name, records, measured, usage, spec, events.join()));
    }

    /** Runs the live mix. With {@code hasRemoteChanges}, the answers need the change log of another client's report. */
    public Report runLiveMix(MixOptions options, LiveOptions liveOptions, LiveUsers users, boolean hasRemoteChanges)
            throws InterruptedException {
        List<QueryRecord> records = runFirstQuery(options);
        Writers writers = new Writers(users.writer(), spec, options, liveOptions, records::add);
        AdHocClients adHocClients = new AdHocClients(users.adHoc(), spec, options, liveOptions, records::add);
        writers.requireGeneratedRows();
        MixRunner<QueryRecord> runner = MixRunner.createTimed(
                client, new QueryGenerator(spec, /* hasCurrentDashboards= */ true), options, records::add);
        runner.startClients();
        adHocClients.startClients(runner);
        writers.startClients(runner);
        long startNanos;
        ClusterUsage usage;
        TableSampler sampler =
                new TableSampler(users.writer(), options.duration().dividedBy(TABLE_SAMPLE_COUNT));
        try (sampler) {
            runner.awaitWarmUp();
            startNanos = System.nanoTime();
            usage = measureUsage(runner);
        }
        runner.awaitClients();
        List<QueryRecord> measured = records.stream().filter(runner::isMeasured).toList();
        LiveReport live = LiveReport.create(
                options, records, measured, writers.getRefusalCount(), sampler.getSamples(), startNanos);
        ChangeLog changeLog = writers.finishChanges(records::add);
        EventLog noEvents = new EventLog(EventSchedule.EMPTY, HistoryClock.toMillis(startNanos), List.of());
        return checkAnswers(Report.create("live", records, measured, usage, spec, noEvents)
                .withLive(live, hasRemoteChanges ? null : changeLog));
    }

    /** Returns a thread-safe list with the record of one D1. */
    private List<QueryRecord> runFirstQuery(MixOptions options) throws InterruptedException {
        List<QueryRecord> records = Collections.synchronizedList(new ArrayList<>());
        records.add(new SerialRunner(client, options.timeout())
                .runQuery(
                        "first",
                        generator.drawQuery(QueryKind.D1, new SplittableRandom(options.seed())),
                        options.checkInterval() > 0));
        return records;
    }

    private ClusterUsage measureUsage(MixRunner<QueryRecord> runner) throws InterruptedException {
        MetricsSnapshot before = MetricsSnapshot.scrape(urlsByNode);
        runner.awaitMeasurement();
        return ClusterUsage.between(before, MetricsSnapshot.scrape(urlsByNode));
    }

    /** Runs each kind of query alone, with fresh parameters every time. */
    public Report runSingleQueries(List<QueryKind> kinds, long exportRowCount, SerialOptions options)
            throws InterruptedException {
        List<SerialQuery> queries = new ArrayList<>();
        for (QueryKind kind : kinds) {
            queries.add((runner, random, isChecked) -> List.of(runner.runQuery(
                    kind.name(),
                    kind.isExport()
                            ? generator.drawExport(kind, exportRowCount, random)
                            : generator.drawQuery(kind, random),
                    isChecked)));
        }
        return runSerially("single", queries, options);
    }

    /** Each run submits {@code copyCount} copies of one statement. The oracle does not know their answers. */
    public Report runStatements(List<String> statements, int copyCount, SerialOptions options)
            throws InterruptedException {
        List<SerialQuery> queries = new ArrayList<>();
        for (String sql : statements) {
            String className = "statement %02d".formatted(queries.size() + 1);
            queries.add((runner, _, _) -> runner.runSql(className, sql, copyCount));
        }
        return runSerially("single", queries, options);
    }

    public Report runExport(QueryKind kind, long rowCount, ReadPlan plan, SerialOptions options)
            throws InterruptedException {
        SerialQuery query = (runner, random, isChecked) ->
                List.of(runner.runQuery(kind.name(), generator.drawExport(kind, rowCount, random), plan, isChecked));
        return runSerially("export", List.of(query), options);
    }

    /** Spools an E1, calls {@code onSpooled}, and reads the rows once the coordinator has lost every worker. */
    public Report runExportAfterWorkerLoss(long rowCount, long seed, Duration timeout, Runnable onSpooled)
            throws InterruptedException {
        MetricsSnapshot before = MetricsSnapshot.scrape(Map.of());
        List<QueryRecord> records = List.of(new SerialRunner(client, timeout)
                .runExport(
                        generator.drawExport(QueryKind.E1, rowCount, new SplittableRandom(seed)),
                        new WorkerLoss(onSpooled, timeout)));
        return createReport("export", records, records, ClusterUsage.between(before, MetricsSnapshot.scrape(Map.of())));
    }

    public Report runFlightExport(QueryKind kind, long rowCount, FlightExport export, SerialOptions options)
            throws InterruptedException {
        SerialQuery query = (_, random, isChecked) ->
                List.of(export.runQuery(generator.drawExport(kind, rowCount, random), options.timeout(), isChecked));
        return runSerially("export", List.of(query), options);
    }

    /** Hashing rows would slow the client, so only the answers of the warm-up runs are checked. */
    private Report runSerially(String name, List<SerialQuery> queries, SerialOptions options)
            throws InterruptedException {
        SerialRunner runner = new SerialRunner(client, options.timeout());
        RandomGenerator random = new SplittableRandom(options.seed());
        List<QueryRecord> records = new ArrayList<>();
        for (SerialQuery query : queries) {
            for (int run = 0; run < options.warmUpCount(); run++) {
                records.addAll(query.run(runner, random, options.checksAnswers()));
            }
        }
        int warmUpRecordCount = records.size();
        MetricsSnapshot before = MetricsSnapshot.scrape(urlsByNode);
        for (SerialQuery query : queries) {
            for (int run = 0; run < options.runCount(); run++) {
                records.addAll(query.run(runner, random, /* isChecked= */ false));
            }
        }
        ClusterUsage usage = ClusterUsage.between(before, MetricsSnapshot.scrape(urlsByNode));
        return createReport(name, records, records.subList(warmUpRecordCount, records.size()), usage);
    }

    private Report createReport(
            String name, List<QueryRecord> records, List<QueryRecord> measured, ClusterUsage usage) {
        long startMs = HistoryClock.getMillis() - Math.round(usage.seconds() * 1e3);
        EventLog noEvents = new EventLog(EventSchedule.EMPTY, startMs, List.of());
        return checkAnswers(Report.create(name, records, measured, usage, spec, noEvents));
    }

    private Report checkAnswers(Report report) {
        return defersChecks ? report : report.checkAnswers();
    }
}

package dev.zaffre.coordinator.stage;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.SimulatedClock;
import dev.zaffre.common.Workload;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.admission.AdmissionQueue.Permit;
import dev.zaffre.coordinator.admission.QueryOwner;
import dev.zaffre.coordinator.admission.ResourceGroup;
import dev.zaffre.coordinator.attempt.AttemptOutcome;
import dev.zaffre.coordinator.result.MemoryPressure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The real admission of several coordinators, before workers that divide their capacity equally among applications and their attempts. */
final class AdmissionSimulation {
    private static final Duration STEP = Duration.ofMillis(2);
    private static final double STEP_SECONDS = STEP.toNanos() / 1e9;

    /** {@code workSeconds} is the time for which a query would occupy the whole cluster, and {@code latency} follows that. */
    record Application(String user, int id, double workSeconds, Duration latency) {}

    record Response(int applicationId, double seconds) {}

    final SimulatedClock clock = new SimulatedClock();
    final List<Response> responses = new ArrayList<>();
    final List<Integer> refusedApplicationIds = new ArrayList<>();

    /** Multiplies the capacity. */
    double speed = 1;

    /** The workers reject an attempt while this many of its application run. */
    int maxAttemptCount = Integer.MAX_VALUE;

    /** The attempts of these applications make no progress. */
    IntPredicate isStalled = _ -> false;

    int rejectionCount;

    private final Random random;
    private final int workerCount;
    private final List<AdmissionController> coordinators;
    private final List<Query> runningQueries = new ArrayList<>();

    private final class Query {
        final Application application;
        final PlanAdmission admission;
        final long startNanos = clock.getNanos();
        double remainingSeconds;

        Query(Application application, PlanAdmission admission) {
            this.application = application;
            this.admission = admission;
            remainingSeconds = application.workSeconds() * (0.5 + random.nextDouble());
        }
    }

    AdmissionSimulation(long seed, int coordinatorCount, int workerCount) {
        random = new Random(seed);
        this.workerCount = workerCount;
        coordinators = Stream.generate(() ->
                        new AdmissionController(Configuration.DEFAULTS, new MemoryPressure(clock::getNanos), clock))
                .limit(coordinatorCount)
                .toList();
    }

    /** Submits {@code rate} queries a second, each of a random one of {@code applications}. */
    void runLoad(double seconds, double rate, List<Application> applications) {
        for (int step = 0; step < seconds / STEP_SECONDS; step++) {
            for (int count = (int) (rate * STEP_SECONDS + random.nextDouble()); count > 0; count--) {
                submitQuery(applications.get(random.nextInt(applications.size())));
            }
            runWorkers();
            clock.advanceTime(STEP);
        }
    }

    void submitQuery(Application application) {
        AdmissionController coordinator = coordinators.get(random.nextInt(coordinators.size()));
        PlanAdmission admission = new PlanAdmission(
                coordinator,
                new QueryOwner(application.user(), ResourceGroup.DEFAULT, application.id(), 0, 0),
                Workload.SYSTEM,
                coordinator.getQueues(Workload.SYSTEM),
                /* scannedRowCount= */ 0,
                workerCount);
        try {
            admission.checkCapacity();
        } catch (ZaffreException _) {
            refusedApplicationIds.add(application.id());
            return;
        }
        Query query = new Query(application, admission);
        var _ = admission
                .requestAdmission(Duration.ZERO)
                .thenCompose(_ -> admission.requestStartPermit().whenGranted())
                .thenRunAsync(() -> startAttempt(query), clock)
                .exceptionally(_ -> {
                    refusedApplicationIds.add(application.id());
                    return null;
                });
    }

    void clearResults() {
        responses.clear();
        refusedApplicationIds.clear();
    }

    double computeResponseSeconds(double quantile) {
        double[] seconds =
                responses.stream().mapToDouble(Response::seconds).sorted().toArray();
        return seconds[(int) (quantile * (seconds.length - 1))];
    }

    private void startAttempt(Query query) {
        var _ = query.admission
                .admitAttempt(query.startNanos, Permit::whenGranted)
                .thenRunAsync(() -> receiveAttempt(query), clock);
    }

    private void receiveAttempt(Query query) {
        long attemptCount = runningQueries.stream()
                .filter(other -> other.application.id() == query.application.id())
                .count();
        if (attemptCount < maxAttemptCount) {
            runningQueries.add(query);
            return;
        }
        rejectionCount++;
        query.admission.endAttempt(new AttemptOutcome.Failed(new ZaffreException(ErrorCode.BUSY, "No memory"), 0));
        startAttempt(query);
    }

    private void runWorkers() {
        for (double availableSeconds = speed * STEP_SECONDS; availableSeconds > 1e-9; ) {
            Collection<List<Query>> applications = runningQueries.stream()
                    .filter(query -> query.remainingSeconds > 0 && !isStalled.test(query.application.id()))
                    .collect(Collectors.groupingBy(query -> query.application, LinkedHashMap::new, Collectors.toList()))
                    .values();
            if (applications.isEmpty()) {
                return;
            }
            double shareSeconds = availableSeconds / applications.size();
            for (List<Query> queries : applications) {
                for (Query query : queries) {
                    double seconds = Math.min(query.remainingSeconds, shareSeconds / queries.size());
                    availableSeconds -= seconds;
                    query.remainingSeconds -= seconds;
                    if (query.remainingSeconds <= 0) {
                        clock.schedule(query.application.latency(), () -> completeQuery(query));
                    }
                }
            }
        }
    }

    private void completeQuery(Query query) {
        runningQueries.remove(query);
        query.admission.endAttempt(new AttemptOutcome.Completed());
        responses.add(new Response(query.application.id(), (clock.getNanos() - query.startNanos) / 1e9));
    }
}

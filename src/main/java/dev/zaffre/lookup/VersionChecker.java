package dev.zaffre.lookup;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.Futures;
import dev.zaffre.lookup.source.LookupSource;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * Reads the data versions of lookup tables on a coordinator, once for all the workers of a query. While a table does not
 * change, an attempt starts with its last versions, and the check that must confirm them runs beside it. Thread-safe.
 */
public final class VersionChecker {
    /** After a change or a slow check, no attempt assumes versions for this long, since a wrong one has to be repeated. */
    private static final Duration INSTABILITY_PERIOD = Duration.ofSeconds(30);

    /** The workers may reach a store that the coordinator does not. */
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(1);

    /**
     * The versions for one attempt.
     *
     * @param confirmation never fails; no row and no error of the attempt is valid unless it completes with true
     */
    public record Check(LookupVersions versions, CompletableFuture<Boolean> confirmation) {
        Check(LookupVersions versions) {
            this(versions, CompletableFuture.completedFuture(true));
        }
    }

    /** The result of a table's last check, and the System.nanoTime from which attempts may assume it. */
    private record Observation(List<String> versions, long stableNanos) {}

    private final LookupSource source;
    private final RetryingCall.Policy retryPolicy;
    private final Set<String> uncheckedTableNames;
    private final int maxCheckingWorkerCount;
    private final Map<String, Observation> observationsByTable = new ConcurrentHashMap<>();
    private final Set<String> probedTableNames = ConcurrentHashMap.newKeySet();

    VersionChecker(LookupSource source, ScheduledExecutorService scheduler, Configuration configuration) {
        this.source = source;
        retryPolicy = RetryingCall.Policy.create(scheduler, configuration, new LongAdder());
        uncheckedTableNames = configuration.get(LookupSettings.MAX_STALENESS).keySet();
        maxCheckingWorkerCount = configuration.get(LookupSettings.MAX_CHECKING_WORKERS);
    }

    /**
     * Returns the versions of the lookup tables of {@code plan}, or none if its {@code workerCount} workers are to check
     * them themselves. The future fails with LOOKUP_FAILED.
     *
     * @param mayAssume whether the caller can repeat the attempt; otherwise the result is confirmed already
     */
    public CompletableFuture<Check> startCheck(QueryPlan plan, int workerCount, boolean mayAssume) {
        List<String> tableNames = listCheckedTables(plan, /* includesSingle= */ true);
        if (tableNames.isEmpty()) {
            return CompletableFuture.completedFuture(new Check(LookupVersions.NONE));
        }
        LookupVersions stableVersions = getStableVersions(tableNames);
        if (mayAssume && stableVersions.versionsByTable().size() == tableNames.size()) {
            CompletableFuture<Boolean> confirmation = fetchVersions(tableNames)
                    .orTimeout(CONFIRMATION_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                    .handle((versions, failure) -> {
                        if (failure != null) {
                            tableNames.forEach(tableName -> recordVersions(tableName, List.of()));
                        }
                        return stableVersions.equals(versions);
                    });
            return CompletableFuture.completedFuture(new Check(stableVersions, confirmation));
        }
        if (workerCount > maxCheckingWorkerCount) {
            // The one worker of a SINGLE fragment checks while it runs, which is faster.
            return fetchVersions(listCheckedTables(plan, /* includesSingle= */ false))
                    .thenApply(Check::new);
        }
        tableNames.forEach(this::probeVersions);
        return CompletableFuture.completedFuture(new Check(LookupVersions.NONE));
    }

    /** Returns {@code lookup.timeout}. */
    public Duration getTimeout() {
        return retryPolicy.timeout();
    }

    /** Returns the version of each shard of a table. */
    static CompletableFuture<List<String>> fetchShardVersions(
            LookupSource source, RetryingCall.Policy retryPolicy, String tableName) {
        if (!source.hasVersions()) {
            return CompletableFuture.completedFuture(
                    Collections.nCopies(source.getShardCount(), LookupSource.UNKNOWN_VERSION));
        }
        long startNanos = System.nanoTime();
        return Futures.collectResults(IntStream.range(0, source.getShardCount())
                .mapToObj(shardIndex -> {
                    OutageTimer outageTimer = retryPolicy.getOutageTimer(shardIndex, Set.of());
                    return RetryingCall.start(
                            retryPolicy,
                            outageTimer,
                            () -> startNanos,
                            timeout -> outageTimer.trackAttempt(source.fetchVersion(tableName, shardIndex, timeout)));
                })
                .toList());
    }

    private List<String> listCheckedTables(QueryPlan plan, boolean includesSingle) {
        return plan.fragments().stream()
                .filter(fragment -> includesSingle || fragment.placement() != Fragment.Placement.SINGLE)
                .flatMap(fragment -> fragment.listSteps().stream())
                .filter(PlanNode.LookupJoin.class::isInstance)
                .map(step -> ((PlanNode.LookupJoin) step).tableName())
                .filter(tableName -> !uncheckedTableNames.contains(tableName.toLowerCase(Locale.ROOT)))
                .distinct()
                .toList();
    }

    private LookupVersions getStableVersions(List<String> tableNames) {
        Map<String, List<String>> versionsByTable = new HashMap<>();
        for (String tableName : tableNames) {
            Observation last = observationsByTable.get(tableName);
            if (last != null && !last.versions().isEmpty() && System.nanoTime() - last.stableNanos() >= 0) {
                versionsByTable.put(tableName, last.versions());
            }
        }
        return new LookupVersions(versionsByTable);
    }

    /** Learns a table's versions for later attempts, with one request at a time. */
    private void probeVersions(String tableName) {
        if (probedTableNames.add(tableName)) {
            var _ = fetchVersions(List.of(tableName)).whenComplete((_, _) -> probedTableNames.remove(tableName));
        }
    }

    private CompletableFuture<LookupVersions> fetchVersions(List<String> tableNames) {
        long startNanos = System.nanoTime();
        Map<String, List<String>> versionsByTable = new ConcurrentHashMap<>();
        return Futures.whenAllEnd(tableNames.stream()
                        .map(tableName -> fetchShardVersions(source, retryPolicy, tableName)
                                .thenAccept(versions -> {
                                    boolean isUsable = System.nanoTime() - startNanos < CONFIRMATION_TIMEOUT.toNanos()
                                            && !versions.contains(LookupSource.UNKNOWN_VERSION);
                                    recordVersions(tableName, isUsable ? versions : List.of());
                                    versionsByTable.put(tableName, versions);
                                }))
                        .toList())
                .thenApply(_ -> new LookupVersions(Map.copyOf(versionsByTable)));
    }

    /** {@code versions} is empty if the check gave none that an attempt could assume. */
    private void recordVersions(String tableName, List<String> versions) {
        long nowNanos = System.nanoTime();
        observationsByTable.merge(
                tableName,
                new Observation(versions, nowNanos),
                (last, _) -> last.versions().equals(versions)
                        ? last
                        : new Observation(versions, nowNanos + INSTABILITY_PERIOD.toNanos()));
    }
}

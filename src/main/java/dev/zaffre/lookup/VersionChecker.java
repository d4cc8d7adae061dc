package dev.zaffre.lookup;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.Futures;
import dev.zaffre.lookup.source.LookupSource;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads the data versions of lookup tables on a coordinator, once for all the workers of a query. Thread-safe. */
public final class VersionChecker {
    private final LookupSource source;
    private final RetryingCall.Policy retryPolicy;
    private final Set<String> uncheckedTableNames;
    private final int maxCheckingWorkerCount;

    VersionChecker(LookupSource source, ScheduledExecutorService scheduler, Configuration configuration) {
        this.source = source;
        retryPolicy = RetryingCall.Policy.create(scheduler, configuration, new LongAdder());
        uncheckedTableNames = configuration.get(LookupSettings.MAX_STALENESS).keySet();
        maxCheckingWorkerCount = configuration.get(LookupSettings.MAX_CHECKING_WORKERS);
    }

    /**
     * Returns the versions of the lookup tables of {@code plan}, or none if its {@code workerCount} workers are to check
     * them themselves, as the one worker of a SINGLE fragment always does.
     * The future fails with LOOKUP_FAILED.
     */
    public CompletableFuture<LookupVersions> fetchVersions(QueryPlan plan, int workerCount) {
        if (workerCount <= maxCheckingWorkerCount) {
            return CompletableFuture.completedFuture(LookupVersions.NONE);
        }
        Map<String, CompletableFuture<List<String>>> checksByTable = new HashMap<>();
        plan.fragments().stream()
                .filter(fragment -> fragment.placement() != Fragment.Placement.SINGLE)
                .flatMap(fragment -> fragment.listSteps().stream())
                .filter(PlanNode.LookupJoin.class::isInstance)
                .map(step -> ((PlanNode.LookupJoin) step).tableName())
                .filter(tableName -> !uncheckedTableNames.contains(tableName.toLowerCase(Locale.ROOT)))
                .forEach(tableName -> checksByTable.computeIfAbsent(
                        tableName, _ -> fetchShardVersions(source, retryPolicy, tableName)));
        return Futures.whenAllEnd(checksByTable.values())
                .thenApply(_ -> new LookupVersions(checksByTable.entrySet().stream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey, entry -> entry.getValue().resultNow()))));
    }

    /** Returns the version of each shard of a table. */
    static CompletableFuture<List<String>> fetchShardVersions(
            LookupSource source, RetryingCall.Policy retryPolicy, String tableName) {
        long startNanos = System.nanoTime();
        return Futures.collectResults(IntStream.range(0, source.getShardCount())
                .mapToObj(shardIndex -> RetryingCall.start(
                        retryPolicy, () -> startNanos, timeout -> source.fetchVersion(tableName, shardIndex, timeout)))
                .toList());
    }
}

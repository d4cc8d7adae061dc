package dev.zaffre.table.write;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.FinalFailure;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.access.Privilege;
import dev.zaffre.plan.access.Securable;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.catalog.ReplicaLocations.Worker;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.metadata.FileDistribution;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.TableProperties;
import dev.zaffre.table.replica.CopySets;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs single attempts of the units of one write, and replicates their files. Its methods block. Thread-safe. */
record UnitRunner(WriteJob job, WriteTarget target, WriteServices services, ColumnEstimates estimates) {
    private static final Logger LOGGER = LoggerFactory.getLogger(UnitRunner.class);

    /** What the image of a dimension may fail with. */
    private static final Set<ErrorCode> IMAGE_ERRORS = Set.of(
            ErrorCode.MEMORY_LIMIT_EXCEEDED, ErrorCode.DATA_UNAVAILABLE, ErrorCode.DATA_CORRUPT, ErrorCode.DISK_FULL);

    UnitRetries createRetries() {
        return new UnitRetries(job, services.locations());
    }

    /** Returns the plan that runs {@code chain}, which reads {@code slices}, on the first usable of {@code preferredIds}, or on another worker. */
    QueryPlan planTask(UnitRetries retries, List<InputSlice> slices, List<String> preferredIds, PlanNode chain) {
        // The hash spreads the units of a lost worker.
        Comparator<String> preference = Comparator.comparing(
                        (String id) -> target.drainedWorkerIds().contains(id))
                .thenComparingLong(id -> Integer.toUnsignedLong(preferredIds.indexOf(id)))
                .thenComparingLong(
                        id -> Hashing.combine(slices.getFirst().name().hashCode(), id.hashCode()));
        return FragmentList.createSingleTaskPlan(
                chain, InputSlice.sumRowCounts(slices), retries.selectReader(slices, preference));
    }

    /** Runs a plan with the current version of the table's cluster_join dimension, or without it if that is absent or unreadable. */
    List<List<@Nullable Object>> runJoinedPlan(
            WriteSteps steps, List<InputSlice> slices, Function<WriteSteps, QueryPlan> createPlan) {
        TableProperties.ClusterJoin join = target.properties().clusterJoin();
        if (join != null) {
            try (TableSnapshot tables = new TableSnapshot(services.pins(), null)) {
                DimensionJoin dimension =
                        DimensionJoin.resolve(join, tables.findTables(join.tableName()), steps.rows());
                if (dimension != null && mayOwnerRead(dimension, tables)) {
                    QueryPlan plan = createPlan.apply(steps.withDimension(dimension));
                    return job.runPlan(plan.withParts(List.of(dimension.image()), plan.fragments()));
                }
            } catch (ZaffreException e) {
                if (!IMAGE_ERRORS.contains(e.getCode())) {
                    throw e;
                }
                LOGGER.warn(
                        "Repeating a unit of table {} without its cluster_join: {}",
                        target.tableName(),
                        e.getMessage());
            }
        }
        return readSlices(createPlan.apply(steps), slices);
    }

    private boolean mayOwnerRead(DimensionJoin dimension, TableSnapshot tables) {
        return services.owners()
                .createAuthorizer(target.properties().owner(), tables.getTables())
                .hasColumnPrivilege(
                        Privilege.SELECT,
                        Securable.ofRelation(dimension.image().tableName()),
                        Lists.transform(dimension.image().columns(), Column::name));
    }

    /** Another worker has another copy of a stored file, but would read the same corrupt source file. */
    List<List<@Nullable Object>> readSlices(QueryPlan plan, List<InputSlice> slices) {
        return runPlan(
                plan,
                code -> code == ErrorCode.DATA_CORRUPT && Iterables.any(slices, InputSlice.External.class::isInstance));
    }

    List<List<@Nullable Object>> runPlan(QueryPlan plan, Predicate<ErrorCode> isFinal) {
        try {
            return job.runPlan(plan);
        } catch (ZaffreException e) {
            throw e.getCode() != ErrorCode.INTERNAL_ERROR && isFinal.test(e.getCode()) ? new FinalFailure(e) : e;
        }
    }

    /** Returns the files that the writers' {@code resultRows} describe, once they are durable on all their workers. */
    List<Manifest.Entry> storeFiles(
            List<List<@Nullable Object>> resultRows,
            IntFunction<FileDistribution> describeRange,
            Function<List<Manifest.Entry>, List<List<String>>> placeFiles,
            UnitRetries retries) {
        List<WriteResult> results = WriteResult.decodeRows(resultRows);
        List<Manifest.Entry> files = WriteResult.listEntries(results, describeRange);
        List<Manifest.Entry> stored = services.workerCalls()
                .repeatAfterWorkerLoss(
                        target.drainedWorkerIds(),
                        _ -> new FileReplicator(services.locations(), services.workerCalls())
                                .replicateFiles(target, files, placeFiles.apply(files), retries.getSuspectedIds()));
        results.forEach(estimates::addResult);
        return stored;
    }

    List<List<String>> placeFiles(List<Manifest.Entry> files) {
        return FilePlacement.placeFiles(target, createRing(), files);
    }

    CopySets createRing() {
        return ReplicaLocations.createRing(listReceivers());
    }

    /** Ends the write if fewer workers than replicas remain. */
    List<Worker> listReceivers() {
        return services.awaitReceivers(target.drainedWorkerIds(), target.replicaCount(), job);
    }
}

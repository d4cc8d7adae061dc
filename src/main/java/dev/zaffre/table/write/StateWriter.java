package dev.zaffre.table.write;

import dev.zaffre.columnar.Column;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.sql.write.WritePlan;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.metadata.FileDistribution;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.PartIndex;
import dev.zaffre.table.metadata.TableProperties;
import dev.zaffre.table.transaction.WorkerCalls;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Stores the states of materialized views, as a part of one write. Its methods block. Thread-safe. */
public final class StateWriter {
    /** The plans of one view that run at once read about this many fact files for each task that the workers can run. */
    private static final int FILES_PER_TASK = 4;

    private static final int MAX_RUNNING_PLAN_COUNT = 32;

    /** Aggregating this many rows counts as the progress of writing one. */
    private static final int ROWS_PER_WRITTEN_ROW = 4;

    private final WriteJob job;
    private final WriteServices services;

    public StateWriter(WriteJob job, WriteServices services) {
        this.job = job;
        this.services = services;
    }

    /** Counts the views that a write of {@code rowCount} rows to a table will update toward the progress of {@code job}. */
    public static void reserveProgress(WriteJob job, TableSet tables, String tableName, long rowCount) {
        tables.getState().listDependentViewNames(tableName).stream()
                .flatMap(name -> Stream.ofNullable(tables.findView(name)))
                .map(view -> view.getFact().getManifest().schema())
                .forEach(fact -> job.getMeter()
                        .reserveRows(
                                (fact.name().equals(tableName) ? rowCount : fact.rowCount()) / ROWS_PER_WRITTEN_ROW));
    }

    public TableProperties parseProperties(
            String viewName,
            List<Column> columns,
            Map<String, String> values,
            TableProperties inherited,
            TableSet tables) {
        int workerCount = services.workerCalls()
                .listEligibleWorkers(tables.getState().drainedWorkerIds())
                .size();
        return new LayoutProperties(viewName, columns, tables, services.owners())
                .parseProperties(values, inherited, workerCount);
    }

    /** Returns a manifest without files. */
    public Manifest createTable(
            String viewName, List<Column> columns, TableProperties properties, int replicaCount, TableSet tables) {
        WriteTarget target = WriteTarget.forNewTable(
                viewName, properties, replicaCount, tables.getState().drainedWorkerIds());
        return new QueryWriter(job, services).writeRows(target, columns, null);
    }

    /**
     * Returns the manifest of new files with the result of {@code query}. They have the layout of {@code view}, unless {@code isTail}:
     * the states of the fact table's tail are rewritten too often for a file in each partition and bucket.
     */
    public Manifest writeStates(
            Manifest view,
            long existingSplitCount,
            QueryPlan query,
            boolean isTail,
            long inputRowCount,
            Set<String> drainedWorkerIds) {
        List<Column> columns = Manifest.listStoredColumns(view.schema().columns());
        List<Expression> values = IntStream.range(0, columns.size())
                .<Expression>mapToObj(index ->
                        new Expression.ColumnReference(index, columns.get(index).type()))
                .toList();
        WriteTarget target = new WriteTarget(
                view.schema().name(),
                isTail ? view.properties().withoutShuffle() : view.properties(),
                /* isNewTable= */ !isTail,
                /* allowsTail= */ false,
                existingSplitCount,
                view.replicaCount(),
                drainedWorkerIds);
        Manifest states = new QueryWriter(job.createSubtask(), services)
                .writeRows(target, columns, new WritePlan.NewRows(query, values));
        job.addCompletedRows(inputRowCount / ROWS_PER_WRITTEN_ROW);
        FileDistribution tail =
                FileDistribution.TAIL.withLayoutId(view.properties().layoutId());
        return isTail
                ? states.withEntries(states.entries().stream()
                        .map(file -> file.withDistribution(tail))
                        .toList())
                : states;
    }

    /**
     * Returns the results of {@code runUnit} in the order of {@code units}, which read {@code rowCount} rows, and each about {@code unitFileCount} files. Several
     * run at once if one would leave the workers idle. After a failure no further unit starts.
     */
    public <T, R> List<R> runUnits(List<T> units, long rowCount, long unitFileCount, Function<T, R> runUnit) {
        job.getMeter().addReservedRows(rowCount / ROWS_PER_WRITTEN_ROW);
        long taskCount = services.workerCalls().listEligibleWorkers(Set.of()).stream()
                .mapToLong(worker -> job.getTaskLimit(worker.id()))
                .sum();
        return job.runConcurrently(
                units,
                Math.clamp(Math.ceilDiv(FILES_PER_TASK * taskCount, unitFileCount), 1, MAX_RUNNING_PLAN_COUNT),
                runUnit);
    }

    /** See {@link WorkerCalls#evacuateFiles}. */
    public List<Manifest.Entry> evacuateFiles(List<Manifest.Entry> files, Set<String> drainedWorkerIds) {
        return services.workerCalls().evacuateFiles(files, drainedWorkerIds);
    }

    public List<List<@Nullable Object>> fetchRows(QueryPlan plan) {
        return job.runPlan(plan);
    }

    public BitSet findLostFiles(PartIndex part) {
        return services.locations().findLostFiles(part);
    }

    public void checkCancellation() {
        job.checkCancellation();
    }
}

package dev.zaffre.table.write;

import com.google.common.collect.Lists;
import dev.zaffre.columnar.Column;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.storage.file.ColumnNames;
import dev.zaffre.storage.segment.BlockValues;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.metadata.FileDistribution;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.TableProperties;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds out from the first rows of a file of {@code table} whether changes of the dimension have spoilt its cluster_join order. It blocks. */
public record JoinedOrderProbe(
        WriteJob job, WriteServices services, TableSet tables, TableVersion table, TableProperties.ClusterJoin join) {
    private static final int SAMPLED_ROW_COUNT = 8 * BlockValues.BLOCK_ROW_COUNT;

    /** A file is outdated once a filter on one value reads about this share of its blocks only for rows that are out of order. */
    private static final double MAX_EXTRA_BLOCK_SHARE = 0.1;

    /** Returns whether a sort of the file by itself keeps its layout, and could save the reads of enough blocks. */
    public static boolean isSortable(FileDistribution file, long rowCount, TableProperties properties) {
        return properties.isLayoutOf(file) && !file.spansPartitions() && rowCount >= SAMPLED_ROW_COUNT;
    }

    /** Returns false also if the dimension cannot be read. */
    public boolean isOutdated(Manifest.Entry file) {
        List<String> ownNames = join.order().stream()
                .takeWhile(column -> !column.isJoined())
                .map(TableProperties.OrderColumn::name)
                .toList();
        if (ownNames.size() == join.order().size()) {
            return false;
        }
        List<String> values =
                Lists.transform(readOrderValues(file, ownNames), row -> Arrays.deepToString(row.toArray()));
        long runCount = IntStream.range(0, values.size())
                .filter(index -> index == 0 || !values.get(index).equals(values.get(index - 1)))
                .count();
        // Rows that are out of order divide the run of another value.
        long displacedRunCount = runCount - Set.copyOf(values).size();
        return displacedRunCount
                > MAX_EXTRA_BLOCK_SHARE
                        * countValues(join.order().get(ownNames.size()).name())
                        * SAMPLED_ROW_COUNT
                        / BlockValues.BLOCK_ROW_COUNT;
    }

    /** Returns the columns {@code ownNames} and the first joined one of the order. */
    private List<List<@Nullable Object>> readOrderValues(Manifest.Entry file, List<String> ownNames) {
        List<Column> stored =
                Manifest.listStoredColumns(table.getManifest().schema().columns());
        List<Column> columns = Stream.concat(ownNames.stream(), join.keys().stream())
                .flatMap(name -> ColumnNames.findColumn(stored, name).stream())
                .distinct()
                .toList();
        List<Integer> ownIndexes = IntStream.range(0, Math.min(ownNames.size(), columns.size()))
                .boxed()
                .toList();
        WriteTarget target =
                WriteTarget.forExistingTable(table, tables.getState().drainedWorkerIds());
        UnitRunner runner = new UnitRunner(job, target, services, new ColumnEstimates(columns));
        List<InputSlice> slices = InputSlice.ofEntries(List.of(file));
        PlanNode scan = InputSlice.createScan(slices, columns);
        UnitRetries retries = runner.createRetries();
        List<List<@Nullable Object>> rows = retries.runAttempts(() ->
                runner.runJoinedPlan(new WriteSteps(target, RowFilter.keepAllRows(columns), 0), slices, steps -> {
                    DimensionJoin dimension = steps.dimension();
                    PlanNode chain = dimension == null
                            ? new PlanNode.Limit(scan, 0, 0)
                            : dimension.createStep(
                                    new PlanNode.Limit(scan, 0, SAMPLED_ROW_COUNT), JoinType.LEFT_ANY, ownIndexes);
                    return runner.planTask(retries, slices, file.workerIds(), chain);
                }));
        return Lists.transform(rows, row -> row.subList(0, ownIndexes.size() + 1));
    }

    private long countValues(String dimensionColumnName) {
        return tables.findTable(join.tableName()).stream()
                .flatMap(dimension -> dimension.getManifest().schema().columns().stream())
                .filter(column -> column.name().equalsIgnoreCase(dimensionColumnName))
                .mapToLong(TableColumn::distinctCount)
                .reduce(1, Math::max);
    }
}

package dev.zaffre.table.write;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.columnar.Column;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.storage.conversion.ColumnSketch;
import dev.zaffre.storage.file.ContentHash;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.storage.statistics.StatisticsUnion;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.MergedSchema;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** Merges what the writers of one write report about its columns. Thread-safe. */
public final class ColumnEstimates {
    private final List<Column> columns;

    @GuardedBy("this")
    private final List<ColumnSketch> sketches;

    @GuardedBy("this")
    private final long[] valueByteCounts;

    /** Counts a row once for each pass that has written it. */
    @GuardedBy("this")
    private long writtenRowCount;

    ColumnEstimates(List<Column> columns) {
        this.columns = columns;
        sketches = ColumnSketch.createAll(columns.size());
        valueByteCounts = new long[columns.size()];
    }

    synchronized void addResult(WriteResult result) {
        writtenRowCount += Manifest.countRows(Lists.transform(result.files(), WriteResult.WrittenFile::entry));
        for (int index = 0; index < columns.size(); index++) {
            sketches.get(index).addSketch(result.sketches().get(index));
            valueByteCounts[index] += result.valueByteCounts().get(index);
        }
    }

    /** Returns the manifest of {@code entries}. Those of {@code columnNames} that were not written have an unsupported type. */
    public synchronized Manifest createManifest(
            WriteTarget target, List<String> columnNames, List<Manifest.Entry> entries) {
        long rowCount = Manifest.countRows(entries);
        Map<String, TableColumn> columnsByName = new LinkedHashMap<>();
        columnNames.forEach(name -> columnsByName.put(name, new TableColumn(name, null, 0, 0, null, null)));
        for (int index = 0; index < columns.size(); index++) {
            Column column = columns.get(index);
            ChunkStatistics bounds =
                    StatisticsUnion.computeColumn(column, Lists.transform(entries, Manifest.Entry::statistics));
            int averageSize = (int) Math.ceilDiv(valueByteCounts[index], Math.max(1, writtenRowCount));
            columnsByName.put(
                    column.name(),
                    MergedSchema.createColumn(
                            column, bounds, sketches.get(index).estimateDistinctCount(rowCount), averageSize));
        }
        String version = ContentHash.compute(UUID.randomUUID().toString());
        TableSchema schema =
                new TableSchema(target.tableName(), version, List.copyOf(columnsByName.values()), rowCount, null);
        return Manifest.of(schema, target.replicaCount(), entries).withProperties(target.properties());
    }
}

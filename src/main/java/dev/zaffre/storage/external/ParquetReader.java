package dev.zaffre.storage.external;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.ExternalFile;
import dev.zaffre.plan.FileFormat;
import dev.zaffre.plan.TableField;
import dev.zaffre.storage.conversion.ColumnStatistics;
import dev.zaffre.storage.conversion.ConvertedSplit;
import dev.zaffre.storage.conversion.SourceSplit;
import dev.zaffre.storage.conversion.SplitStream;
import dev.zaffre.storage.file.ColumnNames;
import dev.zaffre.storage.file.ContentHash;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.storage.parquet.ParquetFooter;
import dev.zaffre.storage.parquet.ParquetFooter.StoredField;
import dev.zaffre.storage.statistics.StatisticsUnion;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the rows that a table has in one Parquet file: by its fields, with its partition values, and without deleted rows. */
final class ParquetReader implements AutoCloseable {
    private final ExternalFile file;
    private final FileFormat.@Nullable TableFile table;
    private final DeletedRows deletedRows;
    private final ParquetObject parquet;

    ParquetReader(ExternalFile file, DeleteFiles deleteFiles, RangeReader reader, Path scratchDirectory)
            throws IOException {
        this.file = file;
        table = file.format() instanceof FileFormat.TableFile format ? format : null;
        deletedRows = deleteFiles.readDeletions(table == null ? List.of() : table.deletions(), reader);
        parquet = new ParquetObject(reader, file.object(), scratchDirectory);
    }

    /** It reads only the footer, unless rows are deleted or there are {@code boundedColumns}. */
    FileSummary describeFile(List<Column> boundedColumns) throws IOException {
        if (table != null
                && !parquet.hasFieldIds()
                && table.fields().stream().allMatch(field -> field.storedNames().isEmpty())) {
            throw new IOException("it has no field ids, and its table has no name mapping");
        }
        ParquetFooter footer = parquet.getFooter();
        List<Long> storedRowCounts = footer.listRowCounts();
        List<FileSummary.Part> parts = new ArrayList<>();
        ListMultimap<Integer, ChunkStatistics> statistics = ArrayListMultimap.create();
        parquet.fetchRowGroups(0, storedRowCounts.size(), listReadFields(boundedColumns));
        long position = 0;
        for (int groupIndex = 0; groupIndex < storedRowCounts.size(); groupIndex++) {
            AtomicLong rowCount = new AtomicLong();
            if (deletedRows.isEmpty() && boundedColumns.isEmpty()) {
                rowCount.set(storedRowCounts.get(groupIndex));
            } else {
                openRowGroup(groupIndex, position, boundedColumns).forEachBatch(batch -> {
                    rowCount.addAndGet(batch.rowCount());
                    IntStream.range(0, boundedColumns.size())
                            .forEach(index -> statistics.put(
                                    index, ColumnStatistics.compute(batch.getColumn(index), batch.rowCount())));
                });
            }
            parts.add(new FileSummary.Part(rowCount.get(), 0, 0));
            position += storedRowCounts.get(groupIndex);
        }
        return new FileSummary(
                file.object(),
                ContentHash.compute(file.object().size() + " " + file.object().version()),
                new FileSummary.StoredColumns(
                        footer.listFields().stream().map(StoredField::name).toList(),
                        footer.listFields().stream()
                                .map(StoredField::column)
                                .filter(Objects::nonNull)
                                .map(column -> new Column(column.name(), column.type()))
                                .toList(),
                        footer.getDurationUnits()),
                parts,
                IntStream.range(0, boundedColumns.size())
                        .mapToObj(index -> StatisticsUnion.compute(
                                boundedColumns.get(index).type(), statistics.get(index)))
                        .toList(),
                null);
    }

    /** Closing the stream closes this reader. */
    SplitStream openRowGroups(int firstGroupIndex, int groupCount, List<Column> columns) {
        List<Long> rowCounts = parquet.getFooter().listRowCounts();
        return new SplitStream() {
            private int nextGroupIndex = firstGroupIndex;
            private long nextPosition = rowCounts.stream()
                    .limit(firstGroupIndex)
                    .mapToLong(Long::longValue)
                    .sum();
            private SplitStream group = _ -> null;

            @Override
            public @Nullable SourceSplit readNextSplit(MemoryContext memory) throws IOException {
                if (nextGroupIndex == firstGroupIndex) {
                    parquet.fetchRowGroups(firstGroupIndex, groupCount, listReadFields(columns));
                }
                SourceSplit split = group.readNextSplit(memory);
                if (split != null || nextGroupIndex == firstGroupIndex + groupCount) {
                    return split;
                }
                group = openRowGroup(nextGroupIndex, nextPosition, columns);
                nextPosition += rowCounts.get(nextGroupIndex++);
                return group.readNextSplit(memory);
            }

            @Override
            public void close() {
                ParquetReader.this.close();
            }
        };
    }

    @Override
    public void close() {
        parquet.close();
    }

    private SplitStream openRowGroup(int groupIndex, long firstPosition, List<Column> columns) throws IOException {
        SplitStream splits = parquet.openRowGroup(groupIndex, listReadFields(columns));
        return ConvertedSplit.convertSplits(
                deletedRows.isEmpty() ? splits : deletedRows.removeRows(splits, firstPosition, columns.size()),
                columns,
                index -> table != null
                        || parquet.findField(TableField.ofColumn(columns.get(index)))
                                .isPresent(),
                ConvertedSplit.Origin.of(file, /* refusesCodes= */ true),
                firstPosition);
    }

    /** Returns the fields of {@code columns}, followed by the keys of the equality deletes. */
    private List<TableField> listReadFields(List<Column> columns) {
        return Stream.concat(columns.stream().map(this::findField), deletedRows.listKeyFields().stream())
                .map(field -> table != null
                                && table.constants().containsKey(field.name())
                                && table.fields().contains(field)
                        ? new TableField(
                                field.name(),
                                field.type(),
                                TableField.NO_ID,
                                List.of(),
                                table.constants().get(field.name()))
                        : field)
                .toList();
    }

    /** Returns the field with the values of {@code column}, in the type that the source gives them. */
    private TableField findField(Column column) {
        if (table != null) {
            List<String> names = Lists.transform(table.fields(), TableField::name);
            return table.fields()
                    .get(names.indexOf(
                            ColumnNames.findName(names, column.name()).orElseThrow()));
        }
        return TableField.ofColumn(parquet.findField(TableField.ofColumn(column))
                .map(StoredField::column)
                .map(stored -> new Column(
                        stored.name(),
                        column.type().equals(Type.TIMESTAMPTZ)
                                        && parquet.getFooter().hasInstants(stored)
                                ? Type.TIMESTAMPTZ
                                : stored.type()))
                .orElse(column));
    }
}

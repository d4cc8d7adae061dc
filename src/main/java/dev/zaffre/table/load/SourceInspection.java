package dev.zaffre.table.load;

import dev.zaffre.columnar.Column;
import dev.zaffre.storage.file.ColumnNames;
import dev.zaffre.storage.file.DataFile;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.storage.parquet.ParquetFile;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.SchemaMerger;
import dev.zaffre.transport.RequestType;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.Map;

/** Reads, on the node that has the source files, what {@link EarlierLoads} compares. */
final class SourceInspection {
    static final RequestType<Request, Response> INSPECT_FILES =
            new RequestType<>("load.inspect_files", Request.class, Response.class);

    /** Asks for the ids of {@code files}, and for their bounds and a sample of the table's {@code columns}. */
    record Request(String tableName, List<DescribedFile> files, List<Column> columns) {}

    record Response(List<Inspected> files) {}

    /**
     * One source file.
     *
     * @param fileId the hash of its name and its content in stored format 4
     * @param relativeId the same without the partition directories that are not below the source
     * @param bounds see {@link SourceTable#computeBounds}
     * @param sample has those of the columns that are not partition columns, with the types in which they and their bounds are compared
     */
    record Inspected(
            long fileId, long relativeId, long rowCount, Map<String, ChunkStatistics> bounds, SampledRows sample) {
        boolean hasBoundsOf(Manifest.Entry entry) {
            return entry.countRows() == rowCount
                    && entry.statistics().entrySet().containsAll(bounds.entrySet());
        }
    }

    private SourceInspection() {}

    static Response inspectFiles(Request request) {
        return new Response(request.files().parallelStream()
                .map(file -> inspectFile(request, file))
                .toList());
    }

    private static Inspected inspectFile(Request request, DescribedFile described) {
        ListedFile file = described.file();
        String relativeName = request.tableName() + "/" + file.relativePath();
        long fileId = computeFileId(file, file.name());
        long relativeId = relativeName.equals(file.name()) ? fileId : computeFileId(file, relativeName);
        long rowCount = described.content().rowCount();
        if (request.columns().isEmpty()) {
            return new Inspected(fileId, relativeId, rowCount, Map.of(), new SampledRows(List.of(), List.of()));
        }
        SourceTable source = SourceTable.open(request.tableName(), List.of(described.toLocation()), request.columns());
        List<Column> fileColumns = source.getFiles().getFirst().index().listColumns();
        List<Column> columns = request.columns().stream()
                .map(column -> widenColumn(column, fileColumns))
                .toList();
        Map<String, ChunkStatistics> bounds = source.computeBounds(columns);
        // Release 72eaf68 stored no partition value of a directory outside the source.
        List<String> storedNames = source.getFiles().getFirst().columnNames();
        List<Column> sampledColumns = columns.stream()
                .filter(column -> bounds.containsKey(column.name())
                        && ColumnNames.findName(storedNames, column.name()).isPresent())
                .toList();
        return new Inspected(fileId, relativeId, rowCount, bounds, SampledRows.readSample(source, sampledColumns));
    }

    /** Returns {@code column} with the file's type if that is a wider number, as which a scan can also read the table's values. */
    private static Column widenColumn(Column column, List<Column> fileColumns) {
        return ColumnNames.findColumn(fileColumns, column.name())
                .map(Column::type)
                .filter(type -> column.type().isExactNumeric() && SchemaMerger.isReadableAs(column.type(), type))
                .map(type -> new Column(column.name(), type))
                .orElse(column);
    }

    private static long computeFileId(ListedFile file, String name) {
        try (Arena arena = Arena.ofConfined()) {
            return DataFile.compute(name, ParquetFile.mapFile(SourceLocation.parsePath(file.realPath()), arena))
                    .id();
        } catch (IOException | InternalError e) {
            throw DataFile.createReadError(file.name(), e);
        }
    }
}

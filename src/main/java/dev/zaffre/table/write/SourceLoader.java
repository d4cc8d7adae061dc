package dev.zaffre.table.write;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.sql.PredicatePlanner;
import dev.zaffre.storage.file.Partitions;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.table.load.DurationUnits;
import dev.zaffre.table.load.DurationUnits.ColumnUnit;
import dev.zaffre.table.load.ImportTarget;
import dev.zaffre.table.load.SchemaMerger;
import dev.zaffre.table.load.SourceLocation;
import dev.zaffre.table.load.SourceWriter;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.MergedSchema;
import dev.zaffre.table.metadata.TableProperties;
import dev.zaffre.table.metadata.TableVersion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Merges the schemas of a load's source files, and has the workers convert them. */
record SourceLoader(WriteJob job, WriteServices services) implements SourceWriter {
    @Override
    public Manifest writeFiles(ImportTarget request, List<SourceLocation> files, @Nullable String predicate) {
        int workerCount = services.workerCalls()
                .listEligibleWorkers(request.drainedWorkerIds())
                .size();
        WorkerCalls.requireWorkers(request.replicaCount(), workerCount);
        List<Column> knownColumns = listKnownColumns(request, files);
        List<OpenSource> sources = new ArrayList<>();
        try {
            if (request.fields() != null || files.getFirst().external() != null) {
                sources.add(new ExternalSource(request, files, services));
            } else {
                IntStream.range(0, files.size())
                        .boxed()
                        .collect(Collectors.groupingBy(
                                index -> requireNonNullElse(files.get(index).workerId(), ""),
                                LinkedHashMap::new,
                                Collectors.toList()))
                        .values()
                        .forEach(indexes ->
                                sources.add(new HostedSource(request, files, indexes, knownColumns, services)));
            }
            long rowCount = files.stream().mapToLong(SourceLocation::rowCount).sum();
            job.addPendingRows(rowCount);
            StateWriter.reserveProgress(job, services.pins().getCurrent(), request.tableName(), rowCount);
            return writeSources(request, sources, rowCount, workerCount, predicate);
        } finally {
            sources.forEach(OpenSource::close);
        }
    }

    /** A host infers the type of a partition column from its own values, so it must know which ones are text on any host. */
    private static List<Column> listKnownColumns(ImportTarget request, List<SourceLocation> files) {
        List<Column> columns = new ArrayList<>(request.listKnownColumns());
        Maps.filterValues(
                        Partitions.inferTypes(Lists.transform(files, SourceLocation::name), List.of()),
                        Type.VARCHAR::equals)
                .forEach((name, type) -> columns.add(new Column(name, type)));
        return columns;
    }

    private Manifest writeSources(
            ImportTarget request,
            List<OpenSource> sources,
            long rowCount,
            int workerCount,
            @Nullable String predicate) {
        List<SchemaMerger.FileSchema> schemas = sources.stream()
                .flatMap(source -> source.describeSchemas(request.isAppend() ? " (appended)" : "").stream())
                .toList();
        Map<String, @Nullable Type> tableTypes = mergeSchemas(request, schemas);
        Set<String> sourceNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        schemas.forEach(schema -> sourceNames.addAll(schema.typesByName().keySet()));
        Map<String, @Nullable Type> sourceTypes = new LinkedHashMap<>(tableTypes);
        sourceTypes.keySet().removeIf(name -> !sourceNames.contains(name));
        List<Column> columns = MergedSchema.listColumns(sourceTypes);
        List<ColumnUnit> durationUnits =
                DurationUnits.mergeUnits(Lists.transform(sources, OpenSource::listDurationUnits));

        WriteTarget target = services.placeBuckets(createTarget(request, columns, workerCount));
        RowFilter rows = RowFilter.keepAllRows(columns).enforceConstraints(target);
        if (predicate != null) {
            rows = rows.requireRows(
                    planPredicate(target.tableName(), tableTypes, predicate),
                    "The files have rows for which --replace-where \"" + predicate
                            + "\" is not true; no table was changed");
        }
        // An append is cut into smaller files to reach more workers.
        int fileRowCount = target.properties().fileRowCount();
        long sliceRowCount =
                request.isAppend() ? Math.clamp(rowCount / workerCount, fileRowCount / 2, fileRowCount) : fileRowCount;
        List<List<InputSlice>> slices = sources.stream()
                .map(source -> source.listSlices(sliceRowCount, columns.size()))
                .toList();

        DistributedWrite write = new DistributedWrite(job, new WriteSteps(target, rows, rowCount), services);
        List<Manifest.Entry> entries = target.requiresShuffle(rowCount)
                ? write.distributeSlices(interleaveSlices(slices))
                : convertSlices(write, slices, target);
        return write.getEstimates()
                .createManifest(target, List.copyOf(sourceTypes.keySet()), entries)
                .withDurationUnits(durationUnits);
    }

    private List<Manifest.Entry> convertSlices(
            DistributedWrite write, List<List<InputSlice>> slicesByHost, WriteTarget target) {
        List<InputSlice> slices = slicesByHost.stream()
                .flatMap(List::stream)
                .sorted(Comparator.comparingLong(slice -> slice.lineage().start()))
                .toList();
        List<Manifest.Entry> files = write.convertSlices(slices, services.placement());
        return target.isNewTable() ? files : Compaction.markAsTail(files, target.properties());
    }

    /** Orders slices by their relative position on their host, so that the same dates of all shards meet in one shuffle. */
    private static List<InputSlice> interleaveSlices(List<List<InputSlice>> slicesByHost) {
        return slicesByHost.stream()
                .flatMap(slices -> IntStream.range(0, slices.size())
                        .mapToObj(index -> Map.entry((index + 0.5) / slices.size(), slices.get(index))))
                .sorted(Map.Entry.comparingByKey())
                .map(Map.Entry::getValue)
                .toList();
    }

    /** Returns the columns that the table will have, so that a conflict is refused before any row is written. */
    private static Map<String, @Nullable Type> mergeSchemas(
            ImportTarget request, List<SchemaMerger.FileSchema> sourceSchemas) {
        List<SchemaMerger.FileSchema> schemas = new ArrayList<>();
        if (request.isAppend()) {
            Manifest table = requireNonNull(request.table()).getManifest();
            SchemaMerger.FileSchema stored = SchemaMerger.FileSchema.of(table, " (stored)");
            // The type that SQL has declared for a column holds although the column has no values yet.
            schemas.add(
                    table.properties().owner() == null
                            ? stored
                            : new SchemaMerger.FileSchema(
                                    stored.typesByName(), stored.findFileName(), _ -> ChunkStatistics.UNKNOWN));
        }
        schemas.addAll(sourceSchemas);
        return SchemaMerger.mergeSchemas(schemas);
    }

    private WriteTarget createTarget(ImportTarget request, List<Column> columns, int workerCount) {
        TableVersion table = request.table();
        TableProperties properties =
                table == null ? TableProperties.NONE : table.getManifest().properties();
        if (table != null && request.isAppend()) {
            new LayoutProperties(
                            request.tableName(),
                            request.listKnownColumns(),
                            services.pins().getCurrent(),
                            services.owners())
                    .requireUnchanged(request.propertyValues(), properties);
            return WriteTarget.forExistingTable(table, request.drainedWorkerIds());
        }
        return WriteTarget.forNewTable(
                request.tableName(),
                new LayoutProperties(
                                request.tableName(), columns, services.pins().getCurrent(), services.owners())
                        .parseProperties(request.propertyValues(), properties, workerCount),
                request.replicaCount(),
                request.drainedWorkerIds());
    }

    private static PlanNode.Scan planPredicate(
            String tableName, Map<String, @Nullable Type> typesByName, String predicate) {
        List<TableColumn> columns = new ArrayList<>();
        typesByName.forEach((name, type) -> columns.add(new TableColumn(name, type, 0, 0, null, null)));
        TableSchema schema = new TableSchema(tableName, "appended", columns, 1, null);
        return PredicatePlanner.planPredicate(List.of(schema), tableName, predicate)
                .orElse(new PlanNode.Scan(
                        tableName, schema.version(), List.of(), Literal.of(Type.BOOLEAN, false), List.of()));
    }
}

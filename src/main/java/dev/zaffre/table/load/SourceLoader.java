package dev.zaffre.table.load;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.sql.PredicatePlanner;
import dev.zaffre.storage.file.ColumnNames;
import dev.zaffre.storage.file.Partitions;
import dev.zaffre.table.catalog.ReplicaLocations.Worker;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.metadata.DurationUnits;
import dev.zaffre.table.metadata.DurationUnits.ColumnUnit;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.MergedSchema;
import dev.zaffre.table.metadata.SchemaMerger;
import dev.zaffre.table.metadata.TableProperties;
import dev.zaffre.table.write.Compaction;
import dev.zaffre.table.write.DistributedWrite;
import dev.zaffre.table.write.InputSlice;
import dev.zaffre.table.write.LayoutProperties;
import dev.zaffre.table.write.LoadReport;
import dev.zaffre.table.write.OpenSource;
import dev.zaffre.table.write.RowFilter;
import dev.zaffre.table.write.StateWriter;
import dev.zaffre.table.write.WriteJob;
import dev.zaffre.table.write.WriteServices;
import dev.zaffre.table.write.WriteSteps;
import dev.zaffre.table.write.WriteTarget;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decides the types of a load's source files, and has the workers convert them. */
public record SourceLoader(WriteJob job, WriteServices services) implements SourceWriter {
    @Override
    public Manifest writeFiles(ImportTarget request, List<SourceLocation> files, @Nullable String predicate) {
        List<Worker> workers = services.awaitReceivers(request.drainedWorkerIds(), request.replicaCount(), job);
        int workerCount = workers.size();
        ColumnTypeResolver resolver = new ColumnTypeResolver(request);
        List<Column> knownColumns = listKnownColumns(request, files);
        List<OpenSource> sources = new ArrayList<>();
        try {
            if (request.fields() != null || files.getFirst().external() != null) {
                sources.add(new ExternalSource(request, files, resolver, services));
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
            return writeSources(request, resolver, sources, rowCount, workerCount, predicate);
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
            ColumnTypeResolver resolver,
            List<OpenSource> sources,
            long rowCount,
            int workerCount,
            @Nullable String predicate) {
        List<SchemaMerger.FileSchema> schemas = sources.stream()
                .flatMap(source -> source.describeSchemas(request.isAppend() ? " (appended)" : "").stream())
                .toList();
        Map<String, @Nullable Type> tableTypes = resolver.resolveTypes(schemas);
        Set<String> sourceNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        schemas.forEach(schema -> sourceNames.addAll(schema.typesByName().keySet()));
        requireOptionColumns(request, sourceNames);
        Map<String, @Nullable Type> sourceTypes = new LinkedHashMap<>(tableTypes);
        sourceTypes.keySet().removeIf(name -> !sourceNames.contains(name));
        List<String> omissions = describeOmissions(request, sourceTypes);
        List<Column> columns = MergedSchema.listColumns(sourceTypes);
        List<ColumnUnit> durationUnits =
                DurationUnits.mergeUnits(Lists.transform(sources, OpenSource::listDurationUnits));

        job.setLoadReport(new LoadReport(Streams.concat(
                        resolver.describeChanges(tableTypes).stream(),
                        omissions.stream(),
                        sources.stream().flatMap(source -> source.describeSkippedLines().stream()))
                .toList()));

        WriteTarget placed = services.placeBuckets(createTarget(request, columns, workerCount), job);
        boolean isCsv = sources.getFirst() instanceof ExternalSource external && external.isCsv();
        WriteTarget target = placed.withProperties(resolver.declareTypes(placed.properties(), columns, schemas, isCsv));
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

    /** Returns a sentence for each column without a type. Throws UNSUPPORTED unless the request omits those, or the table does already. */
    private static List<String> describeOmissions(ImportTarget request, Map<String, @Nullable Type> sourceTypes) {
        // A COPY names its columns.
        boolean isAllowed = request.options().omitsUnsupportedColumns() || request.copyTarget() != null;
        List<String> acceptedNames = Optional.ofNullable(request.table()).stream()
                .flatMap(table -> table.getManifest().schema().columns().stream())
                .filter(column -> column.type() == null)
                .map(TableColumn::name)
                .toList();
        Set<String> names = Maps.filterValues(sourceTypes, Objects::isNull).keySet();
        if (!isAllowed
                && names.stream()
                        .anyMatch(name ->
                                ColumnNames.findName(acceptedNames, name).isEmpty())) {
            throw new ZaffreException(
                    ErrorCode.UNSUPPORTED,
                    "The columns %s of the source of table %s have unsupported types, such as lists, maps, structs or times. To load only the others, pass --option %s=omit to `zaffre table add`, `replace` or `append`"
                            .formatted(names, request.tableName(), SourceOptions.UNSUPPORTED_COLUMNS));
        }
        return names.stream()
                .map("Omitted column %s, whose type is unsupported."::formatted)
                .toList();
    }

    private static void requireOptionColumns(ImportTarget request, Set<String> sourceNames) {
        Set<String> unknownNames =
                Sets.difference(request.options().columnTypes().keySet(), sourceNames);
        if (!unknownNames.isEmpty()) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "--column names " + unknownNames + ", but the files have the columns " + sourceNames);
        }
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

package dev.zaffre.table.write;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.ExternalSlice;
import dev.zaffre.plan.WriteSpec;
import dev.zaffre.plan.external.CsvNotation;
import dev.zaffre.plan.external.ExternalFile;
import dev.zaffre.plan.external.FileFormat;
import dev.zaffre.plan.external.TableField;
import dev.zaffre.storage.external.CsvSummary;
import dev.zaffre.storage.external.CsvTypes;
import dev.zaffre.storage.external.FileSummary;
import dev.zaffre.storage.file.ColumnNames;
import dev.zaffre.storage.file.Partitions;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.storage.statistics.StatisticsUnion;
import dev.zaffre.table.load.DurationUnits;
import dev.zaffre.table.load.FileDescriber;
import dev.zaffre.table.load.ImportTarget;
import dev.zaffre.table.load.SchemaMerger;
import dev.zaffre.table.load.SourceLocation;
import dev.zaffre.table.metadata.Lineage;
import dev.zaffre.table.placement.ReplicaLocations.Worker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The source files of one load that each worker reads by itself: those in S3, in CSV, or of an Iceberg or Delta table. */
final class ExternalSource implements OpenSource {
    private static final List<Type> TIMESTAMP_TYPES = List.of(Type.TIMESTAMP, Type.TIMESTAMPTZ);

    private final ImportTarget target;
    private final List<SourceLocation> files;
    private final WriteServices services;
    private final Map<String, Type> partitionTypes;
    private final Map<String, Type> csvTypesByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final Map<String, CsvNotation> notationsByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final Map<String, Type> timestampTypesByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final Map<String, Worker> hostsById = new HashMap<>();

    ExternalSource(ImportTarget target, List<SourceLocation> files, WriteServices services) {
        this.target = target;
        this.files = files;
        this.services = services;
        partitionTypes = Partitions.inferTypes(Lists.transform(files, SourceLocation::name), target.listKnownColumns());
        target.listKnownColumns().forEach(this::adoptTimestampType);
        for (SourceLocation file : files) {
            String workerId = file.workerId();
            Worker host = workerId == null ? null : services.locations().findWorker(workerId);
            if (workerId != null) {
                hostsById.put(
                        workerId,
                        Optional.ofNullable(host)
                                .orElseThrow(() -> HostedSource.createLossError(workerId, file.name())));
            }
        }
        List<CsvSummary> csvFiles = files.stream()
                .map(file -> getSummary(file).csv())
                .filter(Objects::nonNull)
                .toList();
        if (!csvFiles.isEmpty() && target.fields() == null) {
            chooseCsvTypes(new CsvTypes(csvFiles, target.options().getCsvOptions()));
        }
    }

    @Override
    public List<SchemaMerger.FileSchema> describeSchemas(String role) {
        List<TableField> fields = target.fields();
        if (fields != null) {
            Map<String, @Nullable Type> typesByName = new LinkedHashMap<>();
            fields.forEach(field -> typesByName.put(field.name(), field.type()));

            return List.of(
                    new SchemaMerger.FileSchema(typesByName, _ -> "the source" + role, _ -> ChunkStatistics.UNKNOWN));
        }
        return files.stream()
                .collect(Collectors.groupingBy(this::listTypes, LinkedHashMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .map(group -> new SchemaMerger.FileSchema(
                        group.getKey(),
                        _ -> group.getValue().getFirst().path() + role,
                        column -> computeBounds(group.getValue(), column)))
                .toList();
    }

    @Override
    public List<DurationUnits.ColumnUnit> listDurationUnits() {
        return DurationUnits.mergeUnits(files.stream()
                .map(file -> getSummary(file).schema().durationUnits().entrySet().stream()
                        .map(unit -> new DurationUnits.ColumnUnit(unit.getKey(), unit.getValue(), file.name()))
                        .toList())
                .toList());
    }

    @Override
    public List<InputSlice> listSlices(long sliceRowCount, int columnCount) {
        List<InputSlice> slices = new ArrayList<>();
        for (int number = 0; number < files.size(); number++) {
            SourceLocation file = files.get(number);
            List<FileSummary.Part> parts = getSummary(file).parts();
            CsvSummary csv = getSummary(file).csv();
            int[] bounds = csv != null && !csv.isSeekable()
                    ? new int[] {0, parts.size()}
                    : OpenSource.divideSplits(parts.size(), file.rowCount(), sliceRowCount, columnCount);
            for (int index = 1; index < bounds.length; index++) {
                int start = bounds[index - 1];
                int end = bounds[index];
                List<Integer> rowCounts = planSplits(parts.subList(start, end), csv != null);
                if (!rowCounts.isEmpty()) {
                    slices.add(new InputSlice.External(
                            this,
                            new ExternalSlice("", start, end - start, locateParts(file, start, end)),
                            file.name(),
                            rowCounts,
                            Lineage.of(number),
                            file.workerId() == null ? List.of() : List.of(file.workerId())));
                }
            }
        }
        return slices;
    }

    @Override
    public void requireHost() {
        hostsById.forEach((workerId, host) -> {
            if (!host.connection().isOpen()) {
                throw HostedSource.createLossError(workerId, "some source files");
            }
        });
    }

    @Override
    public void close() {}

    private void chooseCsvTypes(CsvTypes inference) {
        Map<String, Type> declaredTypes = target.options().resolveColumnTypes();
        Map<String, Type> storedTypes = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        // The plain cast does not validate the variants of VARCHAR, so a merge with one reports a conflict.
        target.listKnownColumns()
                .forEach(column -> storedTypes.put(
                        column.name(), column.type().kind() == Type.Kind.VARCHAR ? Type.VARCHAR : column.type()));
        for (SourceLocation file : files) {
            for (String name : getSummary(file).schema().names()) {
                csvTypesByName.computeIfAbsent(name, _ -> {
                    Type type = declaredTypes.containsKey(name)
                            ? declaredTypes.get(name)
                            : inference.chooseType(name, storedTypes.get(name));
                    notationsByName.put(
                            name,
                            type.getLayout() == Layout.STRING
                                    ? CsvNotation.TEXT
                                    : inference.chooseNotation(name, type, declaredTypes.containsKey(name)));
                    return type;
                });
            }
        }
        if (csvTypesByName.isEmpty() && !target.isAppend()) {
            throw new ZaffreException(
                    ErrorCode.INVALID_VALUE, files.getFirst().path() + " is empty, so the table would have no column");
        }
        Set<String> unknownNames = Sets.difference(declaredTypes.keySet(), csvTypesByName.keySet());
        if (!unknownNames.isEmpty()) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "--column names " + unknownNames + ", but the files have the columns " + csvTypesByName.keySet());
        }
    }

    /** Returns the columns of {@code file} and of its partition directories, in order; an unsupported one has no type. */
    private Map<String, @Nullable Type> listTypes(SourceLocation file) {
        FileSummary.StoredColumns schema = getSummary(file).schema();
        Map<String, @Nullable Type> types = new LinkedHashMap<>();
        schema.names().forEach(name -> types.put(name, csvTypesByName.get(name)));
        schema.columns().forEach(column -> types.put(column.name(), adoptTimestampType(column)));
        Partitions.parseValues(file.name()).keySet().stream()
                .filter(name -> ColumnNames.findName(schema.names(), name).isEmpty())
                .forEach(name -> types.put(name, partitionTypes.get(name)));
        return types;
    }

    /** A timestamp column keeps the type that it has in the table or in the first file. */
    private Type adoptTimestampType(Column column) {
        return !TIMESTAMP_TYPES.contains(column.type())
                ? column.type()
                : timestampTypesByName.computeIfAbsent(column.name(), _ -> column.type());
    }

    /** Reads the column, because a file's own statistics may be incorrect. */
    private ChunkStatistics computeBounds(List<SourceLocation> group, Column column) {
        if (getSummary(group.getFirst()).csv() != null) {
            return ChunkStatistics.UNKNOWN;
        }
        List<FileSummary> summaries = new FileDescriber(services.workerCalls(), target.drainedWorkerIds())
                .describeFiles(
                        group.stream()
                                .map(file -> requireNonNull(file.external()))
                                .toList(),
                        List.of(column));
        return StatisticsUnion.compute(
                column.type(),
                Lists.transform(summaries, summary -> summary.bounds().getFirst()));
    }

    /** Returns the rows of the splits to store. The blocks of a CSV file are smaller than splits, so they are joined. */
    private static List<Integer> planSplits(List<FileSummary.Part> parts, boolean joinsParts) {
        LongStream rowCounts = parts.stream().mapToLong(FileSummary.Part::rowCount);
        return (joinsParts ? LongStream.of(rowCounts.sum()) : rowCounts)
                .flatMap(rowCount -> {
                    long count = Math.ceilDiv(rowCount, WriteSpec.MAX_SPLIT_ROW_COUNT);
                    return LongStream.range(0, count)
                            .map(index -> rowCount * (index + 1) / count - rowCount * index / count);
                })
                .mapToObj(Math::toIntExact)
                .toList();
    }

    /** Returns what a worker needs to read the parts of {@code file} from {@code start} to the exclusive {@code end}. */
    private ExternalFile locateParts(SourceLocation file, int start, int end) {
        FileSummary summary = getSummary(file);
        CsvSummary csv = summary.csv();
        List<FileSummary.Part> parts = summary.parts();
        FileFormat format = csv == null
                ? requireNonNull(file.external()).format()
                : new FileFormat.CsvRange(
                        csv.layout(),
                        csv.layout().columnNames().stream()
                                .map(name -> notationsByName.getOrDefault(name, CsvNotation.TEXT))
                                .toList(),
                        parts.get(start).startOffset(),
                        end < parts.size() ? parts.get(end).startOffset() : csv.endOffset(),
                        parts.get(start).firstLine(),
                        target.options().copyColumns() != null);
        Worker host = hostsById.get(file.workerId());
        return new ExternalFile(
                summary.object(),
                file.name(),
                format,
                host == null ? services.transport().getAddress() : host.report().address());
    }

    private static FileSummary getSummary(SourceLocation file) {
        return requireNonNull(file.summary());
    }
}

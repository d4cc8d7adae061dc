package dev.zaffre.table.load;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.TimeZones;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.plan.ExternalFile;
import dev.zaffre.plan.ExternalSlice;
import dev.zaffre.plan.FileFormat;
import dev.zaffre.plan.TableField;
import dev.zaffre.plan.WriteSpec;
import dev.zaffre.plan.external.CsvNotation;
import dev.zaffre.storage.conversion.ColumnStatistics;
import dev.zaffre.storage.conversion.ConvertedSplit;
import dev.zaffre.storage.external.CsvSummary;
import dev.zaffre.storage.external.CsvTypes;
import dev.zaffre.storage.external.FileSummary;
import dev.zaffre.storage.external.SkippedLines;
import dev.zaffre.storage.file.ColumnNames;
import dev.zaffre.storage.file.Partitions;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.storage.statistics.StatisticsUnion;
import dev.zaffre.table.catalog.ReplicaLocations.Worker;
import dev.zaffre.table.metadata.DurationUnits;
import dev.zaffre.table.metadata.Lineage;
import dev.zaffre.table.metadata.SchemaMerger;
import dev.zaffre.table.write.InputSlice;
import dev.zaffre.table.write.OpenSource;
import dev.zaffre.table.write.WriteServices;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The source files of one load that each worker reads by itself: those in S3, in CSV, or of an Iceberg or Delta table. */
final class ExternalSource implements OpenSource {
    private final ImportTarget target;
    private final List<SourceLocation> files;
    private final WriteServices services;
    private final Map<String, Type> partitionTypes;
    private final Map<String, Worker> hostsById = new HashMap<>();

    /** Present for CSV files, unless they are those of a COPY. */
    private final @Nullable CsvTypes csvTypes;

    ExternalSource(
            ImportTarget target, List<SourceLocation> files, ColumnTypeResolver resolver, WriteServices services) {
        this.target = target;
        this.files = files;
        this.services = services;
        partitionTypes = Partitions.inferTypes(Lists.transform(files, SourceLocation::name), target.listKnownColumns());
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
        csvTypes = csvFiles.isEmpty() || target.fields() != null
                ? null
                : new CsvTypes(
                        csvFiles,
                        target.options().getCsvOptions(),
                        resolver::findPreferredType,
                        resolver::findCurrentType,
                        resolver::hasOption);
        if (csvTypes != null
                && !target.isAppend()
                && files.stream()
                        .allMatch(file -> getSummary(file).schema().names().isEmpty())) {
            throw new ZaffreException(
                    ErrorCode.INVALID_VALUE, files.getFirst().path() + " is empty, so the table would have no column");
        }
        if (csvTypes != null) {
            refusePartsWithoutHeader(files);
        }
    }

    /** Only the first part of a split file has the header. The fields of the others must not go to different columns. */
    private static void refusePartsWithoutHeader(List<SourceLocation> files) {
        Map<Boolean, List<SourceLocation>> filesByHasHeader = files.stream()
                .filter(file -> !getSummary(file).schema().names().isEmpty())
                .collect(Collectors.partitioningBy(
                        file -> requireNonNull(getSummary(file).csv()).hasHeader()));
        SourceLocation part =
                requireNonNull(filesByHasHeader.get(false)).stream().findFirst().orElse(null);
        for (SourceLocation file : requireNonNull(filesByHasHeader.get(true))) {
            List<String> names = getSummary(file).schema().names();
            if (part != null
                    && !names.toString()
                            .equalsIgnoreCase(getSummary(part).schema().names().toString())) {
                throw new ZaffreException(
                        ErrorCode.INVALID_VALUE,
                        "%s has no header, so its columns may be %s or those of %s: %s. Concatenate the parts of a split file, or load these files separately"
                                .formatted(
                                        part.path(), getSummary(part).schema().names(), file.path(), names));
            }
        }
    }

    @Override
    public List<SchemaMerger.FileSchema> describeSchemas(String role) {
        List<TableField> fields = target.fields();
        if (fields != null) {
            Map<String, @Nullable Type> typesByName = new LinkedHashMap<>();
            fields.forEach(field -> typesByName.put(field.name(), field.type()));
            return List.of(new SchemaMerger.FileSchema(
                    typesByName,
                    _ -> "the source" + role,
                    _ -> ChunkStatistics.UNKNOWN,
                    (column, type) -> convertsExactly(files, new Column(column.name(), type))));
        }
        return files.stream()
                .collect(Collectors.groupingBy(this::listTypes, LinkedHashMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .map(group -> new SchemaMerger.FileSchema(
                        group.getKey(),
                        _ -> group.getValue().getFirst().path() + role,
                        column -> computeBounds(group.getValue(), column),
                        (column, type) -> convertsExactly(group.getValue(), new Column(column.name(), type))))
                .toList();
    }

    boolean isCsv() {
        return csvTypes != null;
    }

    @Override
    public List<String> describeSkippedLines() {
        Map<String, List<SkippedLines>> linesByPath = new LinkedHashMap<>();
        for (SourceLocation file : files) {
            CsvSummary csv = getSummary(file).csv();
            if (csv != null) {
                linesByPath.put(
                        file.path() + (file.workerId() == null ? "" : " on " + file.workerId()), csv.skippedLines());
            }
        }
        return SkippedLines.describeFiles(linesByPath);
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

    /** Returns the columns of {@code file} and of its partition directories, in order; an unsupported one has no type. */
    private Map<String, @Nullable Type> listTypes(SourceLocation file) {
        FileSummary.StoredColumns schema = getSummary(file).schema();
        Map<String, @Nullable Type> types = new LinkedHashMap<>();
        schema.names().forEach(name -> types.put(name, csvTypes == null ? null : csvTypes.getType(name)));
        schema.columns().forEach(column -> types.put(column.name(), column.type()));
        Partitions.parseValues(file.name()).keySet().stream()
                .filter(name -> ColumnNames.findName(schema.names(), name).isEmpty())
                .forEach(name -> types.put(name, partitionTypes.get(name)));
        return types;
    }

    /** The type of a CSV file's own column is already the table's, if its values permit that. */
    private boolean convertsExactly(List<SourceLocation> group, Column column) {
        if (csvTypes != null && !group.stream().allMatch(file -> isPartitionColumn(file, column))) {
            return false;
        }
        return ConvertedSplit.isExact(() -> {
            var _ = computeBounds(group, column);
        });
    }

    /** Reads the column, because a file's own statistics may be incorrect. */
    private ChunkStatistics computeBounds(List<SourceLocation> group, Column column) {
        if (group.stream().allMatch(file -> isPartitionColumn(file, column))) {
            return StatisticsUnion.compute(
                    column.type(), Lists.transform(group, file -> computePartitionBounds(file, column)));
        }
        if (csvTypes != null) {
            return csvTypes.hasValues(column.name()) ? ChunkStatistics.UNKNOWN : ChunkStatistics.ALL_NULL;
        }
        List<FileSummary> summaries = new FileDescriber(
                        services.workerCalls(), target.drainedWorkerIds(), /* hashesBytes= */ false)
                .describeFiles(
                        group.stream()
                                .map(file -> requireNonNull(file.external()))
                                .toList(),
                        List.of(column));
        return StatisticsUnion.compute(
                column.type(),
                Lists.transform(summaries, summary -> summary.bounds().getFirst()));
    }

    private boolean isPartitionColumn(SourceLocation file, Column column) {
        return target.fields() == null
                && ColumnNames.findName(getSummary(file).schema().names(), column.name())
                        .isEmpty();
    }

    private static ChunkStatistics computePartitionBounds(SourceLocation file, Column column) {
        try (MemoryContext memory = MemoryPool.UNLIMITED.createContext()) {
            return ColumnStatistics.compute(
                    ConvertedSplit.Origin.of(requireNonNull(file.external()), /* refusesCodes= */ true)
                            .repeatPartitionValue(column, 1, memory),
                    1);
        }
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
                                .map(name -> csvTypes == null ? CsvNotation.TEXT : csvTypes.chooseNotation(csv, name))
                                .toList(),
                        parts.get(start).startOffset(),
                        end < parts.size() ? parts.get(end).startOffset() : csv.endOffset(),
                        parts.get(start).firstLine(),
                        target.options().copyColumns() != null);
        Worker host = hostsById.get(file.workerId());
        ImportTarget.CopyTarget copy = target.copyTarget();
        return new ExternalFile(
                summary.object(),
                file.name(),
                format,
                host == null ? services.transport().getAddress() : host.report().address(),
                copy == null || TimeZones.isUtc(copy.zone())
                        ? null
                        : copy.zone().getId());
    }

    private static FileSummary getSummary(SourceLocation file) {
        return requireNonNull(file.summary());
    }
}

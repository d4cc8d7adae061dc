package dev.zaffre.storage.lakehouse;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.StoredObject;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Deletion;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ExternalFile;
import dev.zaffre.plan.FileFormat;
import dev.zaffre.plan.TableField;
import dev.zaffre.storage.lakehouse.SourceSnapshot.SnapshotFile;
import dev.zaffre.storage.object.Locations;
import dev.zaffre.storage.object.ObjectStore;
import dev.zaffre.storage.object.ObjectStores;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.iceberg.util.PartitionUtil;
import org.apache.iceberg.util.UUIDUtil;
import org.jspecify.annotations.Nullable;

/** Describes the current snapshot of an Iceberg table. Its methods block. */
final class IcebergTable {
    private final String name;
    private final TableMetadata metadata;
    private final IcebergFiles files;
    private final NameMapping nameMapping;
    private final List<TableField> fields;

    private IcebergTable(String name, TableMetadata metadata, IcebergFiles files) {
        this.name = name;
        this.metadata = metadata;
        this.files = files;
        nameMapping = NameMappingParser.fromJson(metadata.property("schema.name-mapping.default", "[]"));
        fields = metadata.schema().columns().stream().map(this::convertField).toList();
    }

    static SourceSnapshot readFromFile(ObjectStore store, IcebergMetadata current) {
        String directory = Locations.getDirectory(current.location());
        String name = "the Iceberg table of " + current.location();
        try {
            TableMetadata metadata = current.metadata();
            // A table may keep its metadata elsewhere, and cannot be a copy then.
            IcebergFiles files =
                    directory.endsWith("/metadata/") && !metadata.properties().containsKey("write.metadata.path")
                            ? new IcebergFiles(
                                    store,
                                    Locations.normalizeLocation(metadata.location()),
                                    directory.substring(0, directory.lastIndexOf("metadata/")))
                            : new IcebergFiles(store, "", "");
            return new IcebergTable(name, metadata, files).describeSnapshot();
        } catch (RuntimeException e) {
            throw Lakehouses.translateFailure(name, e);
        }
    }

    static SourceSnapshot readFromCatalog(ObjectStores store, String tableName) {
        IcebergFiles files = new IcebergFiles(store, "", "");
        TableMetadata metadata =
                new IcebergCatalog(store.getConfiguration(), IcebergCatalog.TIMEOUT).readMetadata(tableName, files);
        return new IcebergTable("the Iceberg table " + tableName, metadata, files).describeSnapshot();
    }

    private SourceSnapshot describeSnapshot() {
        String root =
                files.actualRoot().isEmpty() ? Locations.normalizeLocation(metadata.location()) : files.actualRoot();
        List<String> metadataLocations = Stream.concat(
                        Stream.ofNullable(metadata.metadataFileLocation()),
                        metadata.previousFiles().stream().map(TableMetadata.MetadataLogEntry::file))
                .map(file -> Locations.resolvePath(root, "metadata/" + Locations.getFileName(file)))
                .toList();
        return new SourceSnapshot(
                // Format version 1 needs no UUID.
                new SourceIdentity(requireNonNullElse(metadata.uuid(), ""), root, metadataLocations),
                id -> metadata.snapshots().stream()
                        .anyMatch(snapshot -> id.equals(Long.toString(snapshot.snapshotId()))),
                metadata.currentSnapshot() == null
                        ? "none"
                        : Long.toString(metadata.currentSnapshot().snapshotId()),
                fields,
                fields.stream()
                        .filter(field -> metadata.spec().getFieldsBySourceId(field.id()).stream()
                                .anyMatch(partition -> partition.transform().preservesOrder()))
                        .map(TableField::name)
                        .toList(),
                Suppliers.memoize(this::listFiles));
    }

    private List<SnapshotFile> listFiles() {
        try (CloseableIterable<FileScanTask> tasks = new BaseTable(
                        new StaticTableOperations(metadata, files), name, _ -> {})
                .newScan()
                .planFiles()) {
            return Streams.stream(tasks)
                    .sorted(Comparator.comparing((FileScanTask task) ->
                                    requireNonNullElse(task.file().dataSequenceNumber(), 0L))
                            .thenComparing(task -> task.file().location()))
                    .map(task -> new SnapshotFile(
                            describeFile(task),
                            task.file().dataSequenceNumber() + " " + task.file().recordCount()))
                    .toList();
        } catch (IOException | RuntimeException e) {
            throw Lakehouses.translateFailure(name, e);
        }
    }

    private ExternalFile describeFile(FileScanTask task) {
        Map<Integer, ?> valuesById = PartitionUtil.constantsMap(task);
        Map<String, Literal> constants = new TreeMap<>();
        for (TableField field : fields) {
            if (field.type() != null && valuesById.containsKey(field.id())) {
                constants.put(
                        field.name(), convertValue(metadata.schema().findType(field.id()), valuesById.get(field.id())));
            }
        }
        List<Deletion> deletions = task.deletes().stream()
                .sorted(Comparator.comparing(DeleteFile::location))
                .map(file -> describeDeletion(file, task.file().location()))
                .toList();
        StoredObject object = locateObject(task.file());
        return new ExternalFile(
                object,
                Locations.getFileName(object.location()),
                new FileFormat.TableFile(fields, constants, deletions),
                null);
    }

    private Deletion describeDeletion(DeleteFile file, String dataPath) {
        StoredObject object = locateObject(file);
        if (file.content() == FileContent.EQUALITY_DELETES) {
            return new Deletion.Keys(
                    object,
                    file.equalityFieldIds().stream().map(this::findKeyField).toList());
        }
        return file.format() == org.apache.iceberg.FileFormat.PUFFIN
                ? new Deletion.StoredVector(object, file.contentOffset(), Math.toIntExact(file.contentSizeInBytes()))
                : new Deletion.Positions(object, dataPath);
    }

    /** A delete still applies after its column has been dropped. */
    private TableField findKeyField(int id) {
        return Stream.concat(Stream.of(metadata.schema()), metadata.schemas().reversed().stream())
                .map(Schema::asStruct)
                .flatMap(schema -> Stream.ofNullable(schema.field(id)))
                .map(this::convertField)
                .filter(field -> field.type() != null)
                .findFirst()
                .orElseThrow(() -> new ZaffreException(
                        ErrorCode.UNSUPPORTED,
                        "it has an equality delete by the field " + id
                                + ", which is nested or has an unsupported type"));
    }

    private StoredObject locateObject(ContentFile<?> file) {
        if (file.keyMetadata() != null
                || (file.format() != org.apache.iceberg.FileFormat.PARQUET
                        && file.format() != org.apache.iceberg.FileFormat.PUFFIN)) {
            throw new ZaffreException(
                    ErrorCode.UNSUPPORTED,
                    "%s is %s; only unencrypted Parquet files are supported"
                            .formatted(
                                    file.location(),
                                    file.keyMetadata() != null ? "encrypted" : "an " + file.format() + " file"));
        }
        return new StoredObject(files.locateFile(file.location()), file.fileSizeInBytes(), "");
    }

    private TableField convertField(Types.NestedField field) {
        Type type = convertType(field.type());
        MappedField mapped = nameMapping.asMappedFields().field(field.fieldId());
        return new TableField(
                field.name(),
                type,
                field.fieldId(),
                mapped == null ? List.of() : sortByAge(mapped),
                type == null || field.initialDefault() == null
                        ? null
                        : convertValue(field.type(), field.initialDefault()));
    }

    /**
     * Returns the names of {@code field}, the oldest first. In a file with two of them, the later one is that of a column which was
     * dropped before the rename. The mapping itself has no order, and a name that no schema has is from an expired one.
     */
    private List<String> sortByAge(MappedField field) {
        List<String> schemaNames = metadata.schemas().stream()
                .sorted(Comparator.comparingInt(Schema::schemaId))
                .flatMap(schema -> Stream.ofNullable(schema.asStruct().field(field.id())))
                .map(Types.NestedField::name)
                .toList();
        return field.names().stream()
                .sorted(Comparator.<String>comparingInt(schemaNames::indexOf).thenComparing(Comparator.naturalOrder()))
                .toList();
    }

    private static @Nullable Type convertType(org.apache.iceberg.types.Type type) {
        return switch (type) {
            case Types.BooleanType _ -> Type.BOOLEAN;
            case Types.IntegerType _ -> Type.INTEGER;
            case Types.LongType _ -> Type.BIGINT;
            case Types.FloatType _ -> Type.REAL;
            case Types.DoubleType _ -> Type.DOUBLE;
            case Types.DateType _ -> Type.DATE;
            case Types.TimestampType time -> time.shouldAdjustToUTC() ? Type.TIMESTAMPTZ : Type.TIMESTAMP;
            case Types.TimestampNanoType time -> time.shouldAdjustToUTC() ? Type.TIMESTAMPTZ : Type.TIMESTAMP;
            case Types.StringType _ -> Type.VARCHAR;
            case Types.UUIDType _ -> Type.UUID;
            case Types.FixedType _, Types.BinaryType _ -> Type.VARBINARY;
            case Types.DecimalType decimal -> Type.decimal(decimal.precision(), decimal.scale());
            default -> null;
        };
    }

    /** {@code value} is in Iceberg's internal representation. */
    private static Literal convertValue(org.apache.iceberg.types.Type icebergType, @Nullable Object value) {
        Type type = requireNonNull(convertType(icebergType));
        return Literal.of(
                type,
                switch (value) {
                    case Long nanos
                    when icebergType instanceof Types.TimestampNanoType ->
                        JavaValues.fromLong(type, Math.floorDiv(nanos, 1_000));
                    case Integer number -> JavaValues.fromLong(type, number);
                    case Long number -> JavaValues.fromLong(type, number);
                    case Float number when type.equals(Type.DOUBLE) -> number.doubleValue();
                    case ByteBuffer bytes -> ByteBuffers.toByteArray(bytes);
                    case UUID uuid -> UUIDUtil.convert(uuid);
                    case null, default -> value;
                });
    }
}

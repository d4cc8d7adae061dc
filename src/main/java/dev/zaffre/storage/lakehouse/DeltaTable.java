package dev.zaffre.storage.lakehouse;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.StoredObject;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Deletion;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ExternalFile;
import dev.zaffre.plan.FileFormat;
import dev.zaffre.plan.TableField;
import dev.zaffre.storage.external.PartitionValues;
import dev.zaffre.storage.file.ColumnNames;
import dev.zaffre.storage.lakehouse.SourceSnapshot.SnapshotFile;
import dev.zaffre.storage.object.Locations;
import dev.zaffre.storage.object.ObjectStore;
import io.delta.kernel.Snapshot;
import io.delta.kernel.Table;
import io.delta.kernel.data.FilteredColumnarBatch;
import io.delta.kernel.data.Row;
import io.delta.kernel.engine.Engine;
import io.delta.kernel.exceptions.UnsupportedProtocolVersionException;
import io.delta.kernel.exceptions.UnsupportedTableFeatureException;
import io.delta.kernel.internal.InternalScanFileUtils;
import io.delta.kernel.internal.actions.DeletionVectorDescriptor;
import io.delta.kernel.types.BinaryType;
import io.delta.kernel.types.BooleanType;
import io.delta.kernel.types.ByteType;
import io.delta.kernel.types.DataType;
import io.delta.kernel.types.DateType;
import io.delta.kernel.types.DecimalType;
import io.delta.kernel.types.DoubleType;
import io.delta.kernel.types.FloatType;
import io.delta.kernel.types.IntegerType;
import io.delta.kernel.types.LongType;
import io.delta.kernel.types.ShortType;
import io.delta.kernel.types.StringType;
import io.delta.kernel.types.StructField;
import io.delta.kernel.types.TimestampNTZType;
import io.delta.kernel.types.TimestampType;
import io.delta.kernel.utils.CloseableIterator;
import io.delta.kernel.utils.FileStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Describes the latest version of a Delta table. Its methods block. */
final class DeltaTable {
    /** The Kernel knows more, but it is Zaffre that reads the data files. A VARIANT is a column of an unsupported type. */
    private static final Set<String> READER_FEATURES = Set.of(
            "columnMapping",
            "deletionVectors",
            "timestampNtz",
            "typeWidening",
            "typeWidening-preview",
            "v2Checkpoint",
            "vacuumProtocolCheck",
            "variantType",
            "variantType-preview",
            "variantShredding",
            "variantShredding-preview");

    private final String root;
    private final Engine engine;

    DeltaTable(ObjectStore store, String root) {

        this.root = root;
        engine = new DeltaEngine(store);
    }

    SourceSnapshot readSnapshot() {
        try {
            Snapshot snapshot = Table.forPath(engine, root).getLatestSnapshot(engine);
            Set<String> unknownFeatures =
                    new TreeSet<>(Sets.difference(snapshot.getProtocol().getReaderFeatures(), READER_FEATURES));
            if (!unknownFeatures.isEmpty()) {
                throw new ZaffreException(
                        ErrorCode.UNSUPPORTED,
                        "it needs the table features " + unknownFeatures + ", which are not supported");
            }
            String mappingMode = snapshot.getTableProperties().getOrDefault("delta.columnMapping.mode", "none");
            List<TableField> fields = snapshot.getSchema().fields().stream()
                    .map(field -> convertField(field, mappingMode.toLowerCase(Locale.ROOT)))
                    .toList();
            Set<String> partitionNames =
                    ImmutableSortedSet.copyOf(String.CASE_INSENSITIVE_ORDER, snapshot.getPartitionColumnNames());
            List<TableField> partitionFields = fields.stream()
                    .filter(field -> partitionNames.contains(field.name()))
                    .toList();
            String tableId = snapshot.getMetadata().getId();
            return new SourceSnapshot(
                    new SourceIdentity(tableId, Locations.parseLocation(snapshot.getPath()), List.of()),
                    id -> id.endsWith("@" + tableId),
                    // A table that is created again repeats the versions.
                    snapshot.getVersion() + "@" + tableId,
                    fields,
                    partitionFields.stream().map(TableField::name).toList(),
                    Suppliers.memoize(() -> listFiles(snapshot, fields, partitionFields)));
        } catch (UnsupportedTableFeatureException | UnsupportedProtocolVersionException e) {
            throw translateFailure(new ZaffreException(ErrorCode.UNSUPPORTED, String.valueOf(e.getMessage()), e));
        } catch (RuntimeException e) {
            throw translateFailure(e);
        }
    }

    private List<SnapshotFile> listFiles(Snapshot snapshot, List<TableField> fields, List<TableField> partitionFields) {
        List<SnapshotFile> files = new ArrayList<>();
        Map<Map<String, String>, Map<String, Literal>> constantsByText = new HashMap<>();
        try (CloseableIterator<FilteredColumnarBatch> batches =
                snapshot.getScanBuilder().build().getScanFiles(engine)) {
            while (batches.hasNext()) {
                for (Row row : batches.next().getRows().toInMemoryList()) {
                    FileStatus status = InternalScanFileUtils.getAddFileStatus(row);
                    String location = Locations.parseLocation(status.getPath());
                    DeletionVectorDescriptor vector = InternalScanFileUtils.getDeletionVectorDescriptorFromRow(row);
                    Map<String, Literal> constants = constantsByText.computeIfAbsent(
                            InternalScanFileUtils.getPartitionValues(row),
                            texts -> parseConstants(texts, partitionFields));
                    ExternalFile file = new ExternalFile(
                            new StoredObject(location, status.getSize(), ""),
                            Locations.getFileName(location),
                            new FileFormat.TableFile(
                                    fields,
                                    constants,
                                    vector == null ? List.of() : List.of(describeVector(vector, snapshot))),
                            null);
                    files.add(new SnapshotFile(file, Long.toString(status.getModificationTime())));
                }
            }
        } catch (IOException | RuntimeException e) {
            throw translateFailure(e);
        }
        // The paths of a partition are consecutive only without column mapping.
        files.sort(Comparator.comparing((SnapshotFile each) -> ((FileFormat.TableFile)
                                each.file().format())
                        .constants()
                        .toString())
                .thenComparing(each -> each.file().object().location()));
        return files;
    }

    private static Map<String, Literal> parseConstants(
            Map<String, String> textsByName, List<TableField> partitionFields) {
        Map<String, Literal> constants = new TreeMap<>();
        for (TableField field : partitionFields) {
            String name = ColumnNames.findName(
                            textsByName.keySet(), field.storedNames().getFirst())
                    .orElse("");
            String text = com.google.common.base.Strings.emptyToNull(textsByName.get(name));
            constants.put(
                    field.name(),
                    text != null && Type.VARBINARY.equals(field.type())
                            ? Literal.of(Type.VARBINARY, text.getBytes(UTF_8))
                            : PartitionValues.parseValue(text, field.toColumn()));
        }
        return constants;
    }

    private static Deletion describeVector(DeletionVectorDescriptor vector, Snapshot snapshot) {
        if (vector.isInline()) {
            return new Deletion.InlineVector(Base64.getEncoder().encodeToString(vector.inlineData()));
        }
        int offset = vector.getOffset().orElse(0);
        int length = vector.getSizeInBytes() + 2 * Integer.BYTES;
        // The log lacks the size of the file, of which only this much is read.
        StoredObject object = new StoredObject(
                Locations.parseLocation(vector.getAbsolutePath(snapshot.getPath())), (long) offset + length, "");
        return new Deletion.StoredVector(object, offset, length);
    }

    private static TableField convertField(StructField field, String mappingMode) {
        return new TableField(
                field.getName(),
                convertType(field.getDataType()),
                mappingMode.equals("id")
                        ? Math.toIntExact(field.getMetadata().getLong("delta.columnMapping.id"))
                        : TableField.NO_ID,
                List.of(
                        mappingMode.equals("none")
                                ? field.getName()
                                : field.getMetadata().getString("delta.columnMapping.physicalName")),
                null);
    }

    private static @Nullable Type convertType(DataType type) {
        return switch (type) {
            case BooleanType _ -> Type.BOOLEAN;
            case ByteType _ -> Type.TINYINT;
            case ShortType _ -> Type.SMALLINT;
            case IntegerType _ -> Type.INTEGER;
            case LongType _ -> Type.BIGINT;
            case FloatType _ -> Type.REAL;
            case DoubleType _ -> Type.DOUBLE;
            case DateType _ -> Type.DATE;
            case TimestampType _ -> Type.TIMESTAMPTZ;
            case TimestampNTZType _ -> Type.TIMESTAMP;
            case StringType _ -> Type.VARCHAR;
            case BinaryType _ -> Type.VARBINARY;
            case DecimalType decimal -> Type.decimal(decimal.getPrecision(), decimal.getScale());
            default -> null;
        };
    }

    private ZaffreException translateFailure(Exception failure) {
        return Lakehouses.translateFailure("the Delta table " + root, failure);
    }
}

package dev.zaffre.storage.parquet;

import dev.zaffre.columnar.Type;
import dev.zaffre.storage.parquet.ParquetColumn.Format;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.IntType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Maps the top-level fields of a Parquet schema to SQL types. */
@SuppressWarnings("NullAway") // Every Thrift getter is nullable; a missing field is reported as a corrupt file.
final class SchemaConverter {
    private SchemaConverter() {}

    /**
     * A top-level field. {@code column} is absent if it is nested or has no SQL type.
     *
     * @param physicalColumn the column without its logical type; absent if it is nested
     */
    record Field(
            String name,
            @Nullable Integer id,
            int leafIndex,
            @Nullable ParquetColumn column,
            @Nullable ParquetColumn physicalColumn) {}

    static List<Field> convertSchema(FileMetaData footer) {
        HybridCalendar.Usage calendar = HybridCalendar.readUsage(footer);
        boolean isFromDuckDb = String.valueOf(footer.getCreated_by()).startsWith("DuckDB");
        Iterator<SchemaElement> elements = footer.getSchema().iterator();
        int fieldCount = elements.next().getNum_children();
        List<Field> fields = new ArrayList<>();
        int leafCount = 0;
        while (fields.size() < fieldCount) {
            SchemaElement element = elements.next();
            if (element.getName().isEmpty()) {
                // SQL has no empty identifier.
                element.setName("_c" + fields.size());
            }
            SchemaElement physical = element.deepCopy().setLogicalType(null).setConverted_type(null);
            ParquetColumn column = convertField(element);
            if (column != null) {
                Format format = isFromDuckDb && column.format() == Format.TIMESTAMP_NANOS
                        ? Format.TIMESTAMP_NANOS_WITH_INFINITY
                        : column.format();
                column = new ParquetColumn(
                        column.name(),
                        column.type(),
                        format,
                        column.fixedLength(),
                        column.optional(),
                        findHybridCalendarZone(element, column, calendar));
            }
            fields.add(new Field(
                    element.getName(),
                    element.isSetField_id() ? element.getField_id() : null,
                    leafCount,
                    column,
                    convertField(physical)));
            leafCount += skipDescendants(element, elements);
        }
        return fields;
    }

    private static @Nullable String findHybridCalendarZone(
            SchemaElement element, ParquetColumn column, HybridCalendar.Usage calendar) {
        if (column.format() == Format.TIMESTAMP_INT96) {
            return calendar.int96Zone();
        }
        boolean isInstant =
                (element.isSetLogicalType() && element.getLogicalType().isSetTIMESTAMP())
                        ? element.getLogicalType().getTIMESTAMP().isIsAdjustedToUTC()
                        : column.type().equals(Type.TIMESTAMP);
        return isInstant || column.type().equals(Type.DATE) ? calendar.zone() : null;
    }

    /** Advances {@code elements} past the descendants of {@code field}, and returns its leaf count. */
    private static int skipDescendants(SchemaElement field, Iterator<SchemaElement> elements) {
        int leafCount = isLeaf(field) ? 1 : 0;
        for (long remaining = field.getNum_children(); remaining > 0; remaining--) {
            SchemaElement descendant = elements.next();
            remaining += descendant.getNum_children();
            leafCount += isLeaf(descendant) ? 1 : 0;
        }
        return leafCount;
    }

    private static boolean isLeaf(SchemaElement element) {
        return element.isSetType() && element.getNum_children() == 0;
    }

    private static @Nullable ParquetColumn convertField(SchemaElement element) {
        if (!isLeaf(element) || element.getRepetition_type() == FieldRepetitionType.REPEATED) {
            return null;
        }
        Mapping mapping = mapType(element);
        if (mapping == null) {
            return null;
        }
        int fixedLength = switch (element.getType()) {
            case BOOLEAN, BYTE_ARRAY -> 0;
            case INT32, FLOAT -> 4;
            case INT64, DOUBLE -> 8;
            case INT96 -> 12;
            case FIXED_LEN_BYTE_ARRAY -> element.getType_length();
        };
        boolean optional = element.getRepetition_type() != FieldRepetitionType.REQUIRED;
        return new ParquetColumn(element.getName(), mapping.type(), mapping.format(), fixedLength, optional);
    }

    private record Mapping(Type type, Format format) {}

    private static @Nullable Mapping mapType(SchemaElement element) {
        LogicalType logical = element.isSetLogicalType() ? element.getLogicalType() : new LogicalType();
        ConvertedType converted = element.getConverted_type();
        if (logical.isSetTIME()
                || converted == ConvertedType.TIME_MILLIS
                || converted == ConvertedType.TIME_MICROS
                || converted == ConvertedType.INTERVAL) {
            return null;
        }
        if (logical.isSetDECIMAL()) {
            return mapDecimal(
                    element,
                    logical.getDECIMAL().getPrecision(),
                    logical.getDECIMAL().getScale());
        }
        if (converted == ConvertedType.DECIMAL) {
            return mapDecimal(element, element.getPrecision(), element.getScale());
        }
        if (logical.isSetTIMESTAMP() && element.getType() == org.apache.parquet.format.Type.FIXED_LEN_BYTE_ARRAY) {
            return element.getType_length() == 12 ? mapWideTimestamp(logical) : null;
        }
        return switch (element.getType()) {
            case BOOLEAN -> new Mapping(Type.BOOLEAN, Format.BOOLEAN);
            case INT32 -> mapInt32(logical, converted);
            case INT64 -> mapInt64(logical, converted);
            case INT96 -> new Mapping(Type.TIMESTAMP, Format.TIMESTAMP_INT96);
            case FLOAT -> new Mapping(Type.REAL, Format.FLOAT);
            case DOUBLE -> new Mapping(Type.DOUBLE, Format.INT64);
            case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> mapByteArray(logical, converted);
        };
    }

    private static @Nullable Mapping mapDecimal(SchemaElement element, int precision, int scale) {
        if (precision < 1 || precision > Type.MAX_PRECISION || scale < 0 || scale > precision) {
            return null;
        }
        Type type = Type.decimal(precision, scale);
        boolean fitsLong = precision <= Type.MAX_LONG_PRECISION;
        return switch (element.getType()) {
            case INT32 -> fitsLong ? new Mapping(type, Format.INT32) : null;
            case INT64 -> fitsLong ? new Mapping(type, Format.INT64) : null;
            case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> new Mapping(type, Format.BIG_ENDIAN_DECIMAL);
            case BOOLEAN, INT96, FLOAT, DOUBLE -> null;
        };
    }

    private static Mapping mapInt32(LogicalType logical, @Nullable ConvertedType converted) {
        if (logical.isSetDATE() || converted == ConvertedType.DATE) {
            return new Mapping(Type.DATE, Format.INT32);
        }
        IntType integer = getIntegerType(logical, converted);
        int signedBitWidth = integer.isIsSigned() ? integer.getBitWidth() : 2 * integer.getBitWidth();
        return switch (signedBitWidth) {
            case 8 -> new Mapping(Type.TINYINT, Format.INT32);
            case 16 -> new Mapping(Type.SMALLINT, Format.INT32);
            case 64 -> new Mapping(Type.BIGINT, integer.isIsSigned() ? Format.INT32 : Format.UNSIGNED_INT32);
            default -> new Mapping(Type.INTEGER, Format.INT32);
        };
    }

    private static Mapping mapInt64(LogicalType logical, @Nullable ConvertedType converted) {
        TimeUnit unit = logical.isSetTIMESTAMP() ? logical.getTIMESTAMP().getUnit() : new TimeUnit();
        if (unit.isSetNANOS()) {
            return new Mapping(getTimestampType(logical), Format.TIMESTAMP_NANOS);
        }
        if (unit.isSetMICROS() || converted == ConvertedType.TIMESTAMP_MICROS) {
            return new Mapping(getTimestampType(logical), Format.INT64);
        }
        if (unit.isSetMILLIS() || converted == ConvertedType.TIMESTAMP_MILLIS) {
            return new Mapping(getTimestampType(logical), Format.TIMESTAMP_MILLIS);
        }
        return getIntegerType(logical, converted).isIsSigned()
                ? new Mapping(Type.BIGINT, Format.INT64)
                : new Mapping(Type.decimal(20, 0), Format.UNSIGNED_INT64);
    }

    private static @Nullable Mapping mapWideTimestamp(LogicalType logical) {
        TimeUnit unit = logical.getTIMESTAMP().getUnit();
        Type type = getTimestampType(logical);
        if (unit.isSetMILLIS()) {
            return new Mapping(type, Format.WIDE_TIMESTAMP_MILLIS);
        }
        if (unit.isSetMICROS()) {
            return new Mapping(type, Format.WIDE_TIMESTAMP_MICROS);
        }
        return unit.isSetNANOS() ? new Mapping(type, Format.WIDE_TIMESTAMP_NANOS) : null;
    }

    private static Type getTimestampType(LogicalType logical) {
        return logical.isSetTIMESTAMP() && logical.getTIMESTAMP().isIsAdjustedToUTC()
                ? Type.TIMESTAMPTZ
                : Type.TIMESTAMP;
    }

    private static IntType getIntegerType(LogicalType logical, @Nullable ConvertedType converted) {
        if (logical.isSetINTEGER()) {
            return logical.getINTEGER();
        }
        return switch (converted) {
            case INT_8 -> new IntType((byte) 8, true);
            case INT_16 -> new IntType((byte) 16, true);
            case UINT_8 -> new IntType((byte) 8, false);
            case UINT_16 -> new IntType((byte) 16, false);
            case UINT_32 -> new IntType((byte) 32, false);
            case UINT_64 -> new IntType((byte) 64, false);
            case null, default -> new IntType((byte) 32, true);
        };
    }

    private static Mapping mapByteArray(LogicalType logical, @Nullable ConvertedType converted) {
        if (logical.isSetFLOAT16()) {
            return new Mapping(Type.REAL, Format.FLOAT16);
        }
        if (logical.isSetUUID()) {
            return new Mapping(Type.UUID, Format.BYTES);
        }
        boolean isText = logical.isSetSTRING()
                || logical.isSetENUM()
                || logical.isSetJSON()
                || converted == ConvertedType.UTF8
                || converted == ConvertedType.ENUM
                || converted == ConvertedType.JSON;
        return new Mapping(isText ? Type.VARCHAR : Type.VARBINARY, Format.BYTES);
    }
}

package dev.zaffre.storage.postgres;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.columnar.ZoneOffsets;
import dev.zaffre.common.SqlState;
import dev.zaffre.common.TimeZones;
import dev.zaffre.common.Units;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.expression.function.TimeText;
import dev.zaffre.plan.Expression;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** Decodes COPY's binary format: a header, rows of values with their lengths, and a trailer. */
public final class BinaryCopyDecoder implements CopyDecoder {
    /** The signature, no flags, and an empty extension. */
    public static final byte[] HEADER = Arrays.copyOf("PGCOPY\n\377\r\n".getBytes(StandardCharsets.ISO_8859_1), 19);

    public static final short TRAILER = -1;

    private static final int FLAGS_END = 13;

    private final List<Column> targets;
    private final List<Type> types;
    private final ByteBuf input = Unpooled.buffer();
    private final ZoneOffsets utc = new ZoneOffsets(TimeZones.UTC);
    private long rowNumber = 1;
    private boolean hasHeader;
    private boolean hasEnded;

    BinaryCopyDecoder(List<Column> targets) {
        this.targets = targets;
        types = targets.stream().map(column -> chooseType(column.type())).toList();
    }

    @Override
    public List<Type> listTypes() {
        return types;
    }

    @Override
    public void decodeBytes(byte[] bytes, List<VectorBuilder> columns) {
        input.discardSomeReadBytes().writeBytes(bytes);
        hasHeader = hasHeader || trySkipHeader();
        while (hasHeader && input.isReadable() && hasCompleteRow()) {
            hasEnded = input.readShort() == TRAILER;
            for (int index = 0; !hasEnded && index < columns.size(); index++) {
                appendValue(targets.get(index), columns.get(index));
            }
            rowNumber++;
        }
    }

    /** As in PostgreSQL, the trailer may be absent. */
    @Override
    public void finishInput(List<VectorBuilder> columns) {
        if (!hasHeader || input.isReadable()) {
            throw createError("the data ends within " + (hasHeader ? "the row" : "the header"));
        }
    }

    @Override
    public long getBufferSize() {
        return input.capacity();
    }

    /** Values that Parquet cannot hold exactly, or that a cast must check, are text. */
    private static Type chooseType(Type target) {
        if (target.isArray()) {
            throw new PostgresException(
                    SqlState.FEATURE_NOT_SUPPORTED, "COPY reads an array only in the formats text and csv");
        }
        return switch (target.kind()) {
            case BOOLEAN, REAL, DOUBLE -> target;
            case TINYINT, SMALLINT, INTEGER, BIGINT -> Type.BIGINT;
            case VARBINARY -> target.equals(Type.UUID) ? Type.VARCHAR : target;
            default -> Type.VARCHAR;
        };
    }

    private boolean trySkipHeader() {
        if (input.readableBytes() < HEADER.length) {
            return false;
        }
        int extensionLength = input.getInt(HEADER.length - Integer.BYTES);
        if (!Arrays.equals(ByteBufUtil.getBytes(input, 0, FLAGS_END), 0, FLAGS_END, HEADER, 0, FLAGS_END)
                || extensionLength < 0
                || extensionLength > MAX_ROW_BYTE_COUNT) {
            throw createError("the data does not start with the header of the binary format");
        }
        if (input.readableBytes() < HEADER.length + extensionLength) {
            return false;
        }
        input.skipBytes(HEADER.length + extensionLength);
        return true;
    }

    private boolean hasCompleteRow() {
        if (hasEnded) {
            throw createError("data follows the trailer");
        }
        if (input.readableBytes() < Short.BYTES) {
            return false;
        }
        int fieldCount = input.getShort(input.readerIndex());
        if (fieldCount != TRAILER && fieldCount != targets.size()) {
            throw createError("it has %d fields, expected %d".formatted(fieldCount, targets.size()));
        }
        int size = Short.BYTES;
        for (int index = 0; index < fieldCount; index++) {
            if (input.readableBytes() < size + Integer.BYTES) {
                return false;
            }
            int length = input.getInt(input.readerIndex() + size);
            if (length < -1 || length > MAX_ROW_BYTE_COUNT - size) {
                throw createError("a field has the length %d; a row may have %s"
                        .formatted(length, Units.formatSize(MAX_ROW_BYTE_COUNT)));
            }
            size += Integer.BYTES + Math.max(length, 0);
        }
        return input.readableBytes() >= size;
    }

    private void appendValue(Column target, VectorBuilder column) {
        int length = input.readInt();
        if (length < 0) {
            column.appendNull();
            return;
        }
        PostgresType type = target.type().equals(Type.UUID) ? PostgresType.UUID : PostgresType.from(target.type());
        Object value;
        try {
            value = ParameterDecoder.decodeValue(
                    0,
                    type.getOid(),
                    /* isBinary= */ true,
                    input.readSlice(length).nioBuffer(),
                    TimeZones.UTC);
        } catch (PostgresException | ZaffreException e) {
            throw new PostgresException(
                    SqlState.INVALID_BINARY_REPRESENTATION,
                    "COPY, row %d: the value of column %s is not a valid %s"
                            .formatted(rowNumber, target.name(), type.getStandardName()),
                    e);
        }
        if (value instanceof String text && text.indexOf('\0') >= 0) {
            throw new PostgresException(
                    SqlState.CHARACTER_NOT_IN_REPERTOIRE,
                    "COPY, row %d: the value of column %s has the byte 0x00".formatted(rowNumber, target.name()));
        }
        JavaValues.append(
                column,
                switch (value) {
                    case Number number when column.getType().equals(Type.BIGINT) -> number.longValue();
                    case Float number -> number.doubleValue();
                    case Object other when !column.getType().equals(Type.VARCHAR) -> other;
                    case BigDecimal number -> number.toPlainString();
                    case Expression.Literal literal
                    when literal.type().equals(Type.INTERVAL) -> String.valueOf(literal.getValue());
                    case Expression.Literal time ->
                        TimeText.format(
                                JavaValues.toLong(time.type(), requireNonNull(time.getValue())), time.type(), utc);
                    default -> value.toString();
                });
    }

    private PostgresException createError(String problem) {
        return new PostgresException(SqlState.BAD_COPY_FILE_FORMAT, "COPY, row " + rowNumber + ": " + problem);
    }
}

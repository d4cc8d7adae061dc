package dev.zaffre.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Strings;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.spool.Page;
import java.util.Base64;

/** Writes a page as {@code {"rows": [[...]], "next_offset", "end_of_results"}}. */
final class JsonPageEncoder implements PageEncoder {
    static final String CONTENT_TYPE = "application/json";

    /** The longest value that is not a string is a negative DECIMAL(38,38), with its quotes and its comma. */
    private static final int MAX_VALUE_SIZE = 44;

    private static final int MAX_ESCAPE_SIZE = 6;
    /** The brackets of a row and the comma before it. */
    private static final int ROW_OVERHEAD = 3;

    private static final long NULL_WORD = JsonValues.toWord("null");
    private static final long TRUE_WORD = JsonValues.toWord("true");
    private static final long FALSE_WORD = JsonValues.toWord("false");

    private final JsonDates dates = new JsonDates();
    private final Page page;
    private final String prefix;
    private final String suffix;
    private boolean hasRows;

    /** Creates an encoder that puts the page's object between {@code prefix} and {@code suffix}. */
    JsonPageEncoder(Page page, String prefix, String suffix) {
        this.page = page;
        this.prefix = prefix;
        this.suffix = suffix;
    }

    @Override
    public String getContentType() {
        return CONTENT_TYPE;
    }

    @Override
    public byte[] encodeHeader() {
        return (prefix + "{\"rows\":[").getBytes(UTF_8);
    }

    @Override
    public long getMaxEncodedSize(Batch batch) {
        long size = Strings.READ_AHEAD + (long) ROW_OVERHEAD * batch.rowCount();
        for (Vector column : batch.columns()) {
            size += (long) MAX_VALUE_SIZE * batch.rowCount();
            if (column.getLayout() == Layout.STRING) {
                size += MAX_ESCAPE_SIZE * column.sumStringLengths(batch.rowCount());
            }
        }
        return size;
    }

    @Override
    public long encodeBatch(Batch batch, long address) {
        Vector[] columns = batch.columns().toArray(Vector[]::new);
        for (int row = 0; row < batch.rowCount(); row++) {
            address = encodeRow(columns, row, hasRows ? JsonValues.writeCharacter(',', address) : address);
            hasRows = true;
        }
        return address;
    }

    @Override
    public byte[] encodeTrailer() {
        return ("],\"next_offset\":" + page.getNextOffset() + ",\"end_of_results\":" + page.endOfResults() + "}"
                        + suffix)
                .getBytes(UTF_8);
    }

    private long encodeRow(Vector[] columns, int row, long address) {
        address = JsonValues.writeCharacter('[', address);
        for (Vector column : columns) {
            address = column.isNull(row) ? writeWord(NULL_WORD, 4, address) : encodeValue(column, row, address);
            address = JsonValues.writeCharacter(',', address);
        }
        return JsonValues.writeCharacter(']', columns.length == 0 ? address : address - 1);
    }

    private long encodeValue(Vector column, int row, long address) {
        return switch (column.type().kind()) {
            case BOOLEAN ->
                column.getLong(row) != 0 ? writeWord(TRUE_WORD, 4, address) : writeWord(FALSE_WORD, 5, address);
            case TINYINT, SMALLINT, INTEGER, BIGINT -> JsonValues.writeInteger(column.getLong(row), address);
            case REAL -> writeFloatingPoint(column, row, Float.toString((float) column.getDouble(row)), address);
            case DOUBLE -> writeFloatingPoint(column, row, Double.toString(column.getDouble(row)), address);
            case DECIMAL -> JsonValues.writeDecimal(column, row, address);
            case VARCHAR -> JsonStrings.writeString(column.getStringAddress(row), column.getStringLength(row), address);
            case VARBINARY -> writeBase64(column, row, address);
            case DATE -> dates.writeDate(column.getLong(row), address);
            case TIMESTAMP -> dates.writeTimestamp(column.getLong(row), address);
        };
    }

    private static long writeWord(long word, int length, long address) {
        NativeMemory.setLong(address, word);
        return address + length;
    }

    private static long writeFloatingPoint(Vector column, int row, String text, long address) {
        return Double.isFinite(column.getDouble(row))
                ? JsonValues.writeAscii(text, address)
                : JsonValues.writeQuoted(text, address);
    }

    private static long writeBase64(Vector column, int row, long address) {
        byte[] bytes = NativeMemory.toArray(column.getStringAddress(row), column.getStringLength(row));
        return JsonValues.writeQuoted(Base64.getEncoder().encodeToString(bytes), address);
    }
}

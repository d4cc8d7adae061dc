package dev.zaffre.storage.external;

import com.google.common.io.ByteStreams;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.common.StoredObject;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.ExternalFile;
import dev.zaffre.plan.FileFormat;
import dev.zaffre.plan.external.CsvLayout;
import dev.zaffre.storage.conversion.ConvertedSplit;
import dev.zaffre.storage.conversion.SourceSplit;
import dev.zaffre.storage.conversion.SplitStream;
import dev.zaffre.storage.file.ColumnNames;
import dev.zaffre.storage.file.DataFile;
import dev.zaffre.storage.postgres.Base64Fields;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.InputStream;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a range of a CSV file, with one split for each block of its text. A {@link ConvertedSplit} converts the values. */
final class CsvSplits implements SplitStream {
    private final ExternalFile file;
    private final FileFormat.CsvRange range;
    private final List<Column> columns;
    private final CsvText text;

    /** For each of {@link #columns}, its field of a record, or -1. */
    private final int[] fieldIndexes;

    CsvSplits(ExternalFile file, FileFormat.CsvRange range, List<Column> columns, RangeReader reader)
            throws IOException {
        this.file = file;
        this.range = range;
        this.columns = columns;
        CsvLayout layout = range.layout();
        fieldIndexes = columns.stream()
                .mapToInt(column -> ColumnNames.findName(layout.columnNames(), column.name())
                        .map(layout.columnNames()::indexOf)
                        .orElse(-1))
                .toArray();
        StoredObject object = file.object();
        long length = range.endOffset() - range.startOffset();
        boolean isSeekable = CsvText.isSeekable(object, layout.encoding());
        InputStream input = isSeekable
                ? reader.openRange(object, range.startOffset(), length)
                : reader.openRange(object, 0, object.size());
        try {
            if (!isSeekable) {
                input = CsvText.transcode(CsvText.decompress(object, input), layout.encoding());
                input.skipNBytes(range.startOffset());
            }
        } catch (IOException | RuntimeException e) {
            input.close();
            throw e;
        }
        text = new CsvText(ByteStreams.limit(input, length), layout, range.startOffset(), range.firstLine());
    }

    @Override
    public @Nullable SourceSplit readNextSplit(MemoryContext memory) throws IOException {
        CsvText.Block block = text.readBlock();
        if (block == null) {
            return null;
        }
        List<VectorBuilder> builders = columns.stream()
                .map(_ -> new VectorBuilder(Type.VARCHAR, memory))
                .toList();
        LongArrayList lines = new LongArrayList();
        CsvRecords.parseBlock(block, range.layout(), new SkippedLines.Builder(), (fields, line) -> {
            lines.add(line);
            for (int index = 0; index < fieldIndexes.length; index++) {
                if (fieldIndexes[index] >= 0) {
                    JavaValues.append(
                            builders.get(index), normalizeField(fields.get(fieldIndexes[index]), index, line));
                }
            }
        });
        return new ConvertedSplit(
                new TextSplit(builders.stream().map(VectorBuilder::build).toList(), lines.size(), block.length()),
                columns,
                index -> fieldIndexes[index] >= 0,
                ConvertedSplit.Origin.of(file, /* refusesCodes= */ false),
                row -> "line " + lines.getLong(row));
    }

    @Override
    public void close() {
        try {
            text.close();
        } catch (IOException e) {
            throw DataFile.createReadError(file.object().location(), e);
        }
    }

    private @Nullable String normalizeField(@Nullable String field, int columnIndex, long line) {
        Column column = columns.get(columnIndex);
        if (field == null || (!range.isStrict() && isMissingString(field, column, line))) {
            return null;
        }
        if (column.type().kind() == Type.Kind.VARBINARY) {
            return normalizeBytes(field, column, line);
        }
        if (column.type().getLayout() == Layout.STRING || range.isStrict()) {
            return field;
        }
        String value = field.strip();
        if (CsvValues.isMissing(value)) {
            return null;
        }
        String normalized = CsvValues.normalizeValue(value, range.notations().get(fieldIndexes[columnIndex]));
        if (normalized == null) {
            throw CsvText.createError(
                    line,
                    ConvertedSplit.describeInvalidValue(value, column)
                            + ". With --column %s=%s it is read as in SQL, which drops leading zeros; `table replace --column %1$s=text` keeps it"
                                    .formatted(column.name(), column.type().getCastName()));
        }
        return normalized;
    }

    /** Returns whether {@code field} is a missing value of a {@code column} that is stored as a string, but is not text. */
    private static boolean isMissingString(String field, Column column, long line) {
        Type type = column.type();
        if (type.getLayout() != Layout.STRING || type.equals(Type.VARCHAR)) {
            return false;
        }
        String value = field.strip();
        if (type.equals(Type.VARBINARY)
                && CsvValues.isMissing(value)
                && !value.isEmpty()
                && Base64Fields.isBase64(value)) {
            throw CsvText.createError(
                    line,
                    "the value %s of column %s may be NULL or Base64. Write an empty field or \\N for NULL, and \\x and hexadecimal digits for bytes"
                            .formatted(value, column.name()));
        }
        boolean isValid = (type.equals(Type.VARBINARY) && value.isEmpty()) || (type.isJson() && value.equals("null"));
        return CsvValues.isMissing(value) && !isValid;
    }

    /** See {@link Base64Fields}. */
    private String normalizeBytes(String field, Column column, long line) {
        boolean isUuid = column.type().equals(Type.UUID);
        boolean isPadded = field.endsWith("=");
        if (field.startsWith("\\x") || field.isEmpty() || ((isUuid || range.isStrict()) && !isPadded)) {
            return field;
        }
        boolean isBase64 = Base64Fields.isBase64(field);
        if (range.isStrict() && !isUuid) {
            if (isBase64) {
                throw CsvText.createError(line, Base64Fields.describeAmbiguity(column.name()));
            }
            return field;
        }
        if (!isBase64) {
            throw CsvText.createError(
                    line,
                    ConvertedSplit.describeInvalidValue(field, column)
                            + ": expected Base64, or \\x and hexadecimal digits");
        }
        return "\\x" + HexFormat.of().formatHex(Base64.getDecoder().decode(field));
    }

    /** The text of each field, from {@code byteCount} bytes of the file. */
    private record TextSplit(List<Vector> texts, int getRowCount, int byteCount) implements SourceSplit {
        @Override
        public int getColumnCount() {
            return texts.size();
        }

        @Override
        public long estimateDecodedSize() {
            return byteCount + 2L * Long.BYTES * texts.size() * getRowCount;
        }

        @Override
        public Vector decodeColumn(int columnIndex, int firstRow, int rowCount, MemoryContext memory) {
            return texts.get(columnIndex).slice(firstRow, rowCount);
        }
    }
}

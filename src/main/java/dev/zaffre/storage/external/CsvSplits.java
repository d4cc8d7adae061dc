package dev.zaffre.storage.external;

import com.google.common.io.ByteStreams;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.StoredObject;
import dev.zaffre.common.UserText;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.external.CsvLayout;
import dev.zaffre.plan.external.CsvNotation;
import dev.zaffre.plan.external.ExternalFile;
import dev.zaffre.plan.external.FileFormat;
import dev.zaffre.storage.conversion.EncodedSplit;
import dev.zaffre.storage.conversion.SourceSplit;
import dev.zaffre.storage.conversion.SplitStream;
import dev.zaffre.storage.file.ColumnNames;
import dev.zaffre.storage.file.DataFile;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a range of a CSV file, with one split for each block of its text. The casts of SQL convert the values. */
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
        CsvRecords.parseBlock(block, range.layout(), (fields, line) -> {
            lines.add(line);
            for (int index = 0; index < fieldIndexes.length; index++) {
                if (fieldIndexes[index] >= 0) {
                    JavaValues.append(
                            builders.get(index), normalizeField(fields.get(fieldIndexes[index]), index, line));
                }
            }
        });
        return new TextSplit(builders.stream().map(VectorBuilder::build).toList(), lines, block.length());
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
        if (field == null || column.type().getLayout() == Layout.STRING || range.isStrict()) {
            return field;
        }
        String value = field.strip();
        if (CsvValues.isMissing(value)) {
            return null;
        }
        CsvNotation notation = range.notations().get(fieldIndexes[columnIndex]);
        String normalized = CsvValues.normalizeValue(value, notation);
        // The cast to a DATE would drop a time of day.
        if (normalized == null
                || (notation != CsvNotation.TEXT
                        && column.type().equals(Type.DATE)
                        && normalized.matches(".* .*[1-9].*"))) {
            throw CsvText.createError(
                    line,
                    describeInvalidValue(value, column)
                            + ". With --column %s=%s it is cast as in SQL, which drops leading zeros; `table replace --column %1$s=text` keeps it"
                                    .formatted(column.name(), column.type().getCastName()));
        }
        return normalized;
    }

    private static String describeInvalidValue(String value, Column column) {
        return "the value '%s' of column %s is not a %s"
                .formatted(
                        UserText.truncateText(value, 100),
                        column.name(),
                        column.type().getCastName());
    }

    /** The text of each field of the rows at {@code lines}. */
    private final class TextSplit implements SourceSplit {
        private final List<Vector> texts;
        private final LongArrayList lines;
        private final int byteCount;

        TextSplit(List<Vector> texts, LongArrayList lines, int byteCount) {
            this.texts = texts;
            this.lines = lines;
            this.byteCount = byteCount;
        }

        @Override
        public int getRowCount() {
            return lines.size();
        }

        @Override
        public int getColumnCount() {
            return columns.size();
        }

        @Override
        public long estimateDecodedSize() {
            return byteCount + 2L * Long.BYTES * columns.size() * lines.size();
        }

        @Override
        public Vector decodeColumn(int columnIndex, int firstRow, int rowCount, MemoryContext memory) {
            Column column = columns.get(columnIndex);
            if (fieldIndexes[columnIndex] < 0) {
                Literal value = PartitionValues.findValue(file.name(), column);
                return EncodedSplit.repeatValue(column.type(), value.getValue(), rowCount, memory);
            }
            Vector values = texts.get(columnIndex).slice(firstRow, rowCount);
            try {
                return column.type().equals(Type.VARCHAR)
                        ? values
                        : EncodedSplit.castValues(values, column.type(), rowCount, memory);
            } catch (ZaffreException e) {
                if (e.getCode() == ErrorCode.MEMORY_LIMIT_EXCEEDED) {
                    throw e;
                }
                if (rowCount == 1) {
                    throw DataFile.createReadError(
                            file.object().location(),
                            CsvText.createError(
                                    lines.getLong(firstRow),
                                    describeInvalidValue(String.valueOf(JavaValues.get(values, 0)), column)));
                }
                // The half with the first invalid value throws.
                var _ = decodeColumn(columnIndex, firstRow, rowCount / 2, memory);
                var _ = decodeColumn(columnIndex, firstRow + rowCount / 2, rowCount - rowCount / 2, memory);
                throw e;
            }
        }
    }
}

package dev.zaffre.broadcast.image;

import dev.zaffre.broadcast.image.ColumnSection.Encoding;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import java.util.List;

/** Writes a {@link ColumnSection}. */
public final class ColumnWriter implements SectionWriter {
    private final StagedTable table;
    private final int columnIndex;
    private final Layout layout;

    public ColumnWriter(StagedTable table, int columnIndex) {
        this.table = table;
        this.columnIndex = columnIndex;
        layout = table.getType(columnIndex).getLayout();
    }

    @Override
    public long getMaxSize() {
        long rawSize = table.getRawSize(columnIndex);
        long valuesSize = layout == Layout.STRING
                ? StringColumnWriter.getMaxSize(rawSize, table.countCompressedSources(columnIndex))
                : rawSize;
        return valuesSize + Bitmaps.getSize(table.getRowCount()) + SectionCursor.MAX_OVERHEAD;
    }

    @Override
    public long write(Buffer target) {
        SectionCursor cursor = new SectionCursor(target);
        cursor.writeLong(table.getRowCount());
        writeNulls(cursor);
        if (layout == Layout.STRING) {
            new StringColumnWriter(table, columnIndex, cursor).write();
        } else {
            cursor.writeEnum(Encoding.PACKED);
            for (int wordIndex = 0; wordIndex < layout.getWordCount(); wordIndex++) {
                writeWords(wordIndex, cursor);
            }
        }
        return cursor.getSectionSize();
    }

    private void writeNulls(SectionCursor cursor) {
        Buffer flagField = cursor.take(Long.BYTES);
        if (!table.mayHaveNulls(columnIndex)) {
            return;
        }
        Buffer bitmap = cursor.peekRemaining();
        table.visitBatches(List.of(columnIndex), (batch, firstRow) -> {
            Vector column = batch.getColumn(0);
            for (int row = 0; row < batch.rowCount(); row++) {
                if (column.isNull(row)) {
                    Bitmaps.setBit(bitmap, firstRow + row);
                    flagField.setLong(0, 1);
                }
            }
            return true;
        });
        if (flagField.getLong(0) != 0) {
            cursor.take(Bitmaps.getSize(table.getRowCount()));
        }
    }

    private void writeWords(int wordIndex, SectionCursor cursor) {
        WordRange range = table.getWordRange(columnIndex, wordIndex);
        PackedArray words = PackedArray.create(cursor, table.getRowCount(), range.getMinimum(), range.getMaximum());
        table.visitBatches(List.of(columnIndex), (batch, firstRow) -> {
            packWords(batch.getColumn(0), batch.rowCount(), wordIndex, words, firstRow);
            return true;
        });
    }

    private static void packWords(Vector column, int count, int wordIndex, PackedArray words, int firstRow) {
        long wordCount = column.getWordCount();
        for (int row = 0; row < count; row++) {
            words.set(
                    firstRow + row,
                    column.isNull(row) ? words.base() : column.values().getLong(wordCount * row + wordIndex));
        }
    }
}

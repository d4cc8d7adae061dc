package dev.zaffre.broadcast.image;

import dev.zaffre.memory.Buffer;
import java.util.List;
import java.util.stream.IntStream;

/** Writes a {@link KeyIndex}. It works in the section itself, and needs no memory for each row. */
public final class KeyIndexWriter implements SectionWriter {
    /** Up to this many direct slots for each row take no more space than buckets. */
    private static final int MAX_DIRECT_SLOTS_PER_ROW = 3;

    private static final int MAX_EXTRA_DIRECT_SLOTS = 256;

    private final StagedTable staged;
    private final List<Integer> keys;
    private final int rowCount;
    private final KeyProbe probe;
    private int indexedRowCount;
    private int duplicateCount;

    public KeyIndexWriter(StagedTable staged, List<Integer> keys) {
        this.staged = staged;
        this.keys = keys;
        rowCount = staged.getRowCount();
        probe = new KeyProbe(IntStream.range(0, keys.size()).boxed().toList(), staged.getMaxBatchSize());
    }

    @Override
    public long getMaxSize() {
        return BucketTable.getSize(rowCount) + 4L * MAX_EXTRA_DIRECT_SLOTS + 8L * rowCount + SectionCursor.MAX_OVERHEAD;
    }

    @Override
    public long write(Buffer target) {
        SectionCursor cursor = new SectionCursor(target);
        WordRange range = findWordRange();
        cursor.writeLong(rowCount);
        cursor.writeBoolean(indexedRowCount < rowCount);
        long span = range.getMaximum() - range.getMinimum();
        long maxSlotCount =
                Math.min(Integer.MAX_VALUE, (long) MAX_DIRECT_SLOTS_PER_ROW * rowCount + MAX_EXTRA_DIRECT_SLOTS);
        boolean isDirect = Long.compareUnsigned(span, maxSlotCount) < 0;
        cursor.writeBoolean(isDirect);
        WordTable table = isDirect ? writeDirectTable(range.getMinimum(), span + 1, cursor) : writeBucketTable(cursor);
        cursor.writeBoolean(duplicateCount > 0);
        if (duplicateCount > 0) {
            writeGroups(table, RowGroups.take(cursor, rowCount));
        }
        return cursor.getSectionSize();
    }

    private WordRange findWordRange() {
        WordRange range = new WordRange();
        staged.visitBatches(keys, (batch, _) -> {
            int count = probe.loadWords(batch);
            long[] words = probe.getWords();
            for (int index = 0; index < count; index++) {
                range.add(words[index]);
            }
            indexedRowCount += count;
            return true;
        });
        return range;
    }

    private WordTable writeDirectTable(long minimum, long wordCount, SectionCursor cursor) {
        cursor.writeLong(minimum);
        cursor.writeLong(wordCount);
        WordTable table = new DirectTable(minimum, wordCount, cursor.take(DirectTable.getSize(wordCount)));
        tryInsertRows(table);
        return table;
    }

    private WordTable writeBucketTable(SectionCursor cursor) {
        Buffer seedField = cursor.take(Long.BYTES);
        cursor.alignTo(BucketTable.BUCKET_SIZE);
        Buffer buckets = cursor.take(BucketTable.getSize(rowCount));
        for (long seed = 0; ; seed++) {
            WordTable table = new BucketTable(buckets, rowCount, seed);
            if (tryInsertRows(table)) {
                seedField.setLong(0, seed);
                return table;
            }
            buckets.fill((byte) 0);
        }
    }

    private boolean tryInsertRows(WordTable table) {
        duplicateCount = 0;
        return staged.visitBatches(keys, (batch, firstRow) -> {
            int batchDuplicateCount = probe.insertWords(table, probe.loadWords(batch), firstRow);
            duplicateCount += batchDuplicateCount;
            return batchDuplicateCount >= 0;
        });
    }

    /** A counting sort by first row, in which {@code starts[r + 1]} is the cursor of group {@code r}. */
    private void writeGroups(WordTable table, RowGroups groups) {
        Buffer cursors = groups.starts().slice(4, 4L * rowCount);
        staged.visitBatches(keys, (batch, _) -> {
            int count = probe.findWords(table, probe.loadWords(batch));
            for (int index = 0; index < count; index++) {
                getAndIncrement(cursors, probe.getFirstRows()[index]);
            }
            return true;
        });
        int start = 0;
        for (int row = 0; row < rowCount; row++) {
            int groupSize = cursors.getInt(row);
            cursors.setInt(row, start);
            start += groupSize;
        }
        staged.visitBatches(keys, (batch, firstRow) -> {
            int count = probe.findWords(table, probe.loadWords(batch));
            for (int index = 0; index < count; index++) {
                int position = getAndIncrement(cursors, probe.getFirstRows()[index]);
                groups.rows().setInt(position, firstRow + probe.getProbeRows()[index]);
            }
            return true;
        });
    }

    private static int getAndIncrement(Buffer counters, int index) {
        int value = counters.getInt(index);
        counters.setInt(index, value + 1);
        return value;
    }
}

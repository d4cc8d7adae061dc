package dev.zaffre.join.image;

import dev.zaffre.memory.BlockChecksums;
import dev.zaffre.memory.Buffer;
import java.util.function.Predicate;

/** Chooses, writes and reads the {@link WordTable} of an index. */
final class WordTables {
    /** Up to this many direct slots for each row take no more space than buckets. */
    private static final int MAX_DIRECT_SLOTS_PER_ROW = 3;

    private static final int MAX_EXTRA_DIRECT_SLOTS = 256;

    private WordTables() {}

    static long getMaxSize(int rowCount) {
        return BucketTable.getSize(rowCount) + 4L * MAX_EXTRA_DIRECT_SLOTS;
    }

    /** Writes a table for words in {@code range}. {@code inserter} fills an empty one, and returns whether they fit. */
    static void writeTable(SectionCursor cursor, int rowCount, WordRange range, Predicate<WordTable> inserter) {
        long span = range.getMaximum() - range.getMinimum();
        long maxSlotCount =
                Math.min(Integer.MAX_VALUE, (long) MAX_DIRECT_SLOTS_PER_ROW * rowCount + MAX_EXTRA_DIRECT_SLOTS);
        boolean isDirect = Long.compareUnsigned(span, maxSlotCount) < 0;
        cursor.writeBoolean(isDirect);
        if (isDirect) {
            cursor.writeLong(range.getMinimum());
            cursor.writeLong(span + 1);
            var _ = inserter.test(new DirectTable(
                    range.getMinimum(), span + 1, cursor.take(DirectTable.getSize(span + 1)), BlockChecksums.NONE));
            return;
        }
        Buffer seedField = cursor.take(Long.BYTES);
        cursor.alignTo(BucketTable.BUCKET_SIZE);
        Buffer buckets = cursor.take(BucketTable.getSize(rowCount));
        long seed = 0;
        while (!inserter.test(new BucketTable(buckets, rowCount, seed, BlockChecksums.NONE))) {
            buckets.fill((byte) 0);
            seed += 1L << 32;
        }
        seedField.setLong(0, seed);
    }

    static WordTable readTable(SectionCursor cursor, int rowCount) {
        boolean isDirect = cursor.readBoolean();
        long minimumOrSeed = cursor.readLong();
        if (isDirect) {
            int wordCount = cursor.readInt(Integer.MAX_VALUE - 1);
            return new DirectTable(
                    minimumOrSeed, wordCount, cursor.take(DirectTable.getSize(wordCount)), cursor.getChecksums());
        }
        cursor.alignTo(BucketTable.BUCKET_SIZE);
        return new BucketTable(
                cursor.take(BucketTable.getSize(rowCount)), rowCount, minimumOrSeed, cursor.getChecksums());
    }
}

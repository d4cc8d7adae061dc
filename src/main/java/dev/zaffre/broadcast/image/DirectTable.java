package dev.zaffre.broadcast.image;

import dev.zaffre.memory.BlockChecksums;
import dev.zaffre.memory.Buffer;

/** The table of dense words. Slot {@code word - minimum} holds the row plus one; the slot after the range is empty. */
record DirectTable(long minimum, long wordCount, Buffer slots, BlockChecksums checksums) implements WordTable {
    private static final int VISIT_BATCH_SIZE = 1024;

    static long getSize(long wordCount) {
        return 4 * (wordCount + 1);
    }

    @Override
    public void findRows(long[] words, int count, int[] rows, ProbeScratch scratch) {
        for (int index = 0; index < count; index++) {
            rows[index] = slots.getInt(findSlot(words[index])) - 1;
        }
        checksums.verifyElements(
                count, Integer.BYTES, index -> slots.address() + Integer.BYTES * findSlot(words[index]));
    }

    private long findSlot(long word) {
        long slot = word - minimum;
        return Long.compareUnsigned(slot, wordCount) < 0 ? slot : wordCount;
    }

    @Override
    public int insertWords(long[] words, int[] rows, int count, ProbeScratch scratch) {
        int duplicateCount = 0;
        for (int index = 0; index < count; index++) {
            long slot = words[index] - minimum;
            if (slots.getInt(slot) == 0) {
                slots.setInt(slot, rows[index] + 1);
            } else {
                rows[index] = slots.getInt(slot) - 1;
                duplicateCount++;
            }
        }
        return duplicateCount;
    }

    @Override
    public void visitEntries(Buffer rowBitmap, EntryVisitor visitor) {
        int[] batch = new int[VISIT_BATCH_SIZE];
        for (long firstSlot = 0; firstSlot < wordCount; firstSlot += batch.length) {
            int count = (int) Math.min(batch.length, wordCount - firstSlot);
            for (int index = 0; index < count; index++) {
                batch[index] = slots.getInt(firstSlot + index);
            }
            checksums.verifyRange(slots.address() + Integer.BYTES * firstSlot, (long) Integer.BYTES * count);
            for (int index = 0; index < count; index++) {
                int row = batch[index] - 1;
                if (row != NO_ROW && Bitmaps.getBit(rowBitmap, row) != 0) {
                    visitor.visitEntry(minimum + firstSlot + index, row);
                }
            }
        }
    }

    @Override
    public long findLastRow() {
        return RowGroups.findUnsignedMaximum(slots) - 1;
    }
}

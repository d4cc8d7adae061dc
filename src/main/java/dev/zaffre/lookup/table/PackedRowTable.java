package dev.zaffre.lookup.table;

import static dev.zaffre.lookup.table.PackedKeys.ALTERNATE_BIT;

import dev.zaffre.lookup.table.PackedPages.Page;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/**
 * A cache from integer keys to rows, in which an entry is one word of a {@link PackedLayout}. It is in the key's home
 * bucket or, only if that is full, in an alternate one of the same page.
 *
 * <p>A word and its position always state a whole key and its row, so {@link #findEntries} may run beside one writer:
 * a race can hide an entry, but never restores one or pairs a key with another's row. {@link #dropPage} and a
 * {@link #setLayout} that moves bits need exclusive access.
 */
public final class PackedRowTable {
    public static final int PAGE_BYTE_COUNT = PackedBuckets.BYTE_COUNT << PackedKeys.BUCKET_BIT_COUNT;

    private static final int SPLIT_ENTRY_COUNT = (int) (0.6 * PAGE_BYTE_COUNT / Long.BYTES);

    /** In a fuller page, searching for an entry that can move costs more than an eviction. */
    private static final int MAX_RELOCATING_ENTRY_COUNT = (int) (0.9 * PAGE_BYTE_COUNT / Long.BYTES);

    private static final int MAX_COPIED_ENTRY_COUNT = (int) (0.85 * PAGE_BYTE_COUNT / Long.BYTES);
    public static final int MAX_LISTED_KEY_COUNT = 1 << PackedKeys.BUCKET_BIT_COUNT;

    /** The buckets of this many keys stay in the L1 cache and the TLB between their prefetch and their search. */
    public static final int CHUNK_KEY_COUNT = 128;

    private final PackedPages pages;
    private volatile PackedLayout layout;
    private int evictionCount;

    public PackedRowTable(int columnCount, MemoryContext memory) {
        pages = new PackedPages(memory);
        layout = new PackedLayout(columnCount);
    }

    public PackedLayout getLayout() {
        return layout;
    }

    public void setLayout(PackedLayout newLayout) {
        if (!newLayout.hasSameBits(layout) && !isEmpty()) {
            pages.listPages().forEach(page -> convertEntries(page.slots, layout, newLayout));
        }
        layout = newLayout;
    }

    public boolean isEmpty() {
        return pages.findFullestPage().entryCount == 0;
    }

    public boolean hasRoom() {
        return countEntries()
                < (long) MAX_COPIED_ENTRY_COUNT * pages.listPages().size();
    }

    public long countEntries() {
        return pages.listPages().stream().mapToLong(page -> page.entryCount).sum();
    }

    /**
     * Passes on the keys of some cached rows, at most {@link #MAX_LISTED_KEY_COUNT}, and returns the position of the next. A scan may miss a row that
     * moves between two calls. No writer may run beside it.
     */
    public ScanPosition listKeys(ScanPosition start, LongConsumer keys) {
        Page page = pages.getPageAt(start.firstIndex());
        int tagShift = layout.getTagShift();
        // A split has moved the entries to other slots.
        int slotIndex = page.indexCount == start.indexCount() ? start.slotIndex() : 0;
        boolean hasEntries = false;
        for (int bucketIndex = 0; bucketIndex < MAX_LISTED_KEY_COUNT; bucketIndex++) {
            long entry = page.slots.getLong((long) bucketIndex * PackedBuckets.SLOT_COUNT + slotIndex);
            hasEntries |= entry != 0;
            if (RowHeader.isResolved(entry)) {
                keys.accept(PackedKeys.restoreKey(entry >>> tagShift, bucketIndex));
            }
        }
        return hasEntries && slotIndex + 1 < PackedBuckets.SLOT_COUNT
                ? new ScanPosition(page.firstIndex, page.indexCount, slotIndex + 1)
                : new ScanPosition(page.firstIndex + page.indexCount, 0, 0);
    }

    /** Stores the entry of each key in {@code entries}, or 0, and sets REFERENCED on it in the table. */
    public void findEntries(PackedKeys keys, int rowCount, long[] entries) {
        for (int startRow = 0; startRow < rowCount; startRow += CHUNK_KEY_COUNT) {
            int count = Math.min(CHUNK_KEY_COUNT, rowCount - startRow);
            locateBuckets(keys, startRow, count);
            searchHomeBuckets(keys, startRow, count, entries);
            int alternateCount = selectAlternateBuckets(keys, startRow, count, entries);
            PackedBuckets.prefetchBuckets(keys.alternateBuckets, alternateCount);
            searchAlternateBuckets(keys, alternateCount, entries);
        }
    }

    /** As {@link #findEntries}, without a change of the table. */
    public void peekEntries(PackedKeys keys, int rowCount, long[] entries) {
        for (int startRow = 0; startRow < rowCount; startRow += CHUNK_KEY_COUNT) {
            peekChunk(keys, startRow, Math.min(CHUNK_KEY_COUNT, rowCount - startRow), entries);
        }
    }

    /**
     * Stores each resolved one of {@code entries} unless its key has a row or its page is nearly full, and sets the others to 0.
     *
     * @param previousEntries receives the entry that each key had, or 0
     */
    public void addMissingEntries(PackedKeys keys, int rowCount, long[] entries, long[] previousEntries) {
        for (int startRow = 0; startRow < rowCount; startRow += CHUNK_KEY_COUNT) {
            addChunk(keys, startRow, Math.min(CHUNK_KEY_COUNT, rowCount - startRow), entries, previousEntries);
        }
    }

    /** Loads the buckets of at most {@link #CHUNK_KEY_COUNT} of {@code rows}, for {@link #putIfAbsent}. */
    public void prefetchKeys(PackedKeys keys, int[] rows, int startIndex, int count) {
        for (int index = 0; index < count; index++) {
            keys.homeBuckets[index] = pages.getHomeBucket(keys.values[rows[startIndex + index]]);
        }
        PackedBuckets.prefetchBuckets(keys.homeBuckets, count);
        for (int index = 0; index < count; index++) {
            keys.alternateBuckets[index] =
                    findLastBucket(keys.values[rows[startIndex + index]], keys.homeBuckets[index]);
        }
        PackedBuckets.prefetchBuckets(keys.alternateBuckets, count);
    }

    /** As {@link #putEntry} for each key whose entry is not 0, with overlapping cache misses. */
    public void putEntries(PackedKeys keys, int rowCount, long[] entries) {
        for (int startRow = 0; startRow < rowCount; startRow += CHUNK_KEY_COUNT) {
            putChunk(keys, startRow, Math.min(CHUNK_KEY_COUNT, rowCount - startRow), entries);
        }
    }

    /**
     * Returns the entry of the key of {@code row} if it has one. Otherwise it adds {@code entry}, and returns 0.
     *
     * @param chunkIndex the index of the row in the last {@link #prefetchKeys}
     */
    public long putIfAbsent(PackedKeys keys, int row, int chunkIndex, long entry) {
        int tagShift = layout.getTagShift();
        long key = keys.values[row];
        long home = keys.homeBuckets[chunkIndex];
        long found = searchBuckets(key, home, tagShift);
        if (found == 0) {
            addEntry(key, home, (PackedKeys.getTag(key) << tagShift) | entry, tagShift);
        }
        return found;
    }

    /** Returns the entry of {@code key}, or 0. */
    public long findEntry(long key) {
        if (!layout.holdsKey(key)) {
            return 0;
        }
        long tag = PackedKeys.getTag(key);
        long entry = PackedBuckets.findEntry(pages.getHomeBucket(key), tag, layout.getTagShift());
        return entry != 0
                ? entry
                : PackedBuckets.findEntry(pages.getAlternateBucket(key), tag | ALTERNATE_BIT, layout.getTagShift());
    }

    public void putEntry(long key, long entry) {
        if (!replaceEntry(key, entry)) {
            int tagShift = layout.getTagShift();
            addEntry(key, pages.getHomeBucket(key), (PackedKeys.getTag(key) << tagShift) | entry, tagShift);
        }
    }

    /** Replaces the entry of {@code key}, if it has one. Unless {@code entry} is resolved, a cached row is invalidated. */
    public void updateEntry(long key, long entry) {
        long previousEntry = findEntry(key);
        if (previousEntry != 0 && RowHeader.isResolved(entry)) {
            var _ = replaceEntry(key, entry | (previousEntry & RowHeader.REFERENCED));
        } else if (RowHeader.isResolved(previousEntry)) {
            var _ = replaceEntry(key, RowHeader.INVALIDATED);
        }
    }

    public boolean needsPage() {
        Page page = pages.findFullestPage();
        return page.entryCount >= SPLIT_ENTRY_COUNT && page.indexCount > 1;
    }

    /** Splits the fullest page. */
    public void addPage() {
        splitPage(pages.findFullestPage());
    }

    public boolean canSplitWidestPage() {
        return pages.findWidestPage().indexCount > 1;
    }

    public void splitWidestPage() {
        splitPage(pages.findWidestPage());
    }

    public void dropPage() {
        pages.dropPage();
    }

    /** An entry keeps its bucket index, except that one from an alternate bucket is added anew. */
    private void splitPage(Page page) {
        Page upperPage = pages.splitRange(page);
        if (page.entryCount == 0) {
            return;
        }
        int tagShift = layout.getTagShift();
        LongStream.Builder displacedPairs = LongStream.builder();
        page.entryCount = 0;
        for (int bucketIndex = 0; bucketIndex < 1 << PackedKeys.BUCKET_BIT_COUNT; bucketIndex++) {
            splitBucket(bucketIndex, page, upperPage, tagShift, displacedPairs);
        }
        long[] pairs = displacedPairs.build().toArray();
        for (int index = 0; index < pairs.length; index += 2) {
            addEntry(pairs[index], pages.getHomeBucket(pairs[index]), pairs[index + 1], tagShift);
        }
    }

    /** A key may occur twice, so each is sought just before it is added. */
    private void addChunk(PackedKeys keys, int startRow, int count, long[] entries, long[] previousEntries) {
        int tagShift = layout.getTagShift();
        locateBuckets(keys, startRow, count);
        for (int index = 0; index < count; index++) {
            keys.alternateBuckets[index] = findLastBucket(keys.values[startRow + index], keys.homeBuckets[index]);
        }
        PackedBuckets.prefetchBuckets(keys.alternateBuckets, count);
        for (int row = startRow; row < startRow + count; row++) {
            long key = keys.values[row];
            long home = keys.homeBuckets[row - startRow];
            previousEntries[row] = searchBuckets(key, home, tagShift);
            if (!RowHeader.isResolved(entries[row] & ~previousEntries[row])
                    || pages.getPage(key).entryCount >= MAX_RELOCATING_ENTRY_COUNT) {
                entries[row] = 0;
            } else if (previousEntries[row] == 0) {
                addEntry(key, home, (PackedKeys.getTag(key) << tagShift) | entries[row], tagShift);
            } else {
                putEntry(key, entries[row]);
            }
        }
    }

    /** Returns the last bucket that a search for {@code key} may read. */
    private long findLastBucket(long key, long home) {
        return PackedBuckets.isFull(home) ? pages.getAlternateBucket(key) : home;
    }

    /** Returns the entry of {@code key}, or 0. */
    private long searchBuckets(long key, long home, int tagShift) {
        long tag = PackedKeys.getTag(key);
        long found = PackedBuckets.findEntry(home, tag, tagShift);
        return found == 0 && PackedBuckets.isFull(home)
                ? PackedBuckets.findEntry(pages.getAlternateBucket(key), tag | ALTERNATE_BIT, tagShift)
                : found;
    }

    private void peekChunk(PackedKeys keys, int startRow, int count, long[] entries) {
        locateBuckets(keys, startRow, count);
        searchHomeBuckets(keys, startRow, count, entries);
        int alternateCount = 0;
        for (int index = 0; index < count; index++) {
            if (entries[startRow + index] == 0 && PackedBuckets.isFull(keys.homeBuckets[index])) {
                listAlternateBucket(keys, startRow + index, alternateCount++);
            }
        }
        PackedBuckets.prefetchBuckets(keys.alternateBuckets, alternateCount);
        for (int index = 0; index < alternateCount; index++) {
            int row = keys.alternateRows[index];
            entries[row] = PackedBuckets.findEntry(
                    keys.alternateBuckets[index],
                    PackedKeys.getTag(keys.values[row]) | ALTERNATE_BIT,
                    layout.getTagShift());
        }
    }

    private boolean replaceEntry(long key, long entry) {
        int tagShift = layout.getTagShift();
        long tag = PackedKeys.getTag(key);
        long home = pages.getHomeBucket(key);
        return PackedBuckets.replaceEntry(home, tag, tagShift, entry)
                || (PackedBuckets.isFull(home)
                        && PackedBuckets.replaceEntry(
                                pages.getAlternateBucket(key), tag | ALTERNATE_BIT, tagShift, entry));
    }

    private void locateBuckets(PackedKeys keys, int startRow, int count) {
        long[] values = keys.values;
        long[] buckets = keys.homeBuckets;
        for (int index = 0; index < count; index++) {
            buckets[index] = pages.getHomeBucket(values[startRow + index]);
        }
        PackedBuckets.prefetchBuckets(buckets, count);
    }

    private void searchHomeBuckets(PackedKeys keys, int startRow, int count, long[] entries) {
        int tagShift = layout.getTagShift();
        long[] values = keys.values;
        long[] buckets = keys.homeBuckets;
        for (int index = 0; index < count; index++) {
            entries[startRow + index] =
                    PackedBuckets.findEntry(buckets[index], PackedKeys.getTag(values[startRow + index]), tagShift);
        }
    }

    /** Sets REFERENCED on the entries that were found, and lists the other keys whose home bucket is full. */
    private int selectAlternateBuckets(PackedKeys keys, int startRow, int count, long[] entries) {
        int alternateCount = 0;
        for (int index = 0; index < count; index++) {
            int row = startRow + index;
            if ((entries[row] & RowHeader.REFERENCED) != 0) {
                continue;
            }
            if (entries[row] != 0) {
                markReferenced(keys.homeBuckets[index], PackedKeys.getTag(keys.values[row]), entries[row]);
            } else if (PackedBuckets.isFull(keys.homeBuckets[index])) {
                listAlternateBucket(keys, row, alternateCount++);
            }
        }
        return alternateCount;
    }

    private void listAlternateBucket(PackedKeys keys, int row, int index) {
        keys.alternateRows[index] = row;
        keys.alternateBuckets[index] = pages.getAlternateBucket(keys.values[row]);
    }

    private void searchAlternateBuckets(PackedKeys keys, int count, long[] entries) {
        int tagShift = layout.getTagShift();
        for (int index = 0; index < count; index++) {
            int row = keys.alternateRows[index];
            long tag = PackedKeys.getTag(keys.values[row]) | ALTERNATE_BIT;
            entries[row] = PackedBuckets.findEntry(keys.alternateBuckets[index], tag, tagShift);
            if (entries[row] != 0 && (entries[row] & RowHeader.REFERENCED) == 0) {
                markReferenced(keys.alternateBuckets[index], tag, entries[row]);
            }
        }
    }

    private void markReferenced(long bucket, long tag, long entry) {
        PackedBuckets.markReferenced(bucket, (tag << layout.getTagShift()) | entry);
    }

    private void putChunk(PackedKeys keys, int startRow, int count, long[] entries) {
        int tagShift = layout.getTagShift();
        locateBuckets(keys, startRow, count);
        int alternateCount = 0;
        for (int index = 0; index < count; index++) {
            int row = startRow + index;
            if (entries[row] != 0
                    && !PackedBuckets.replaceEntry(
                            keys.homeBuckets[index], PackedKeys.getTag(keys.values[row]), tagShift, entries[row])) {
                listAlternateBucket(keys, row, alternateCount++);
            }
        }
        PackedBuckets.prefetchBuckets(keys.alternateBuckets, alternateCount);
        for (int index = 0; index < alternateCount; index++) {
            putEntry(keys.values[keys.alternateRows[index]], entries[keys.alternateRows[index]]);
        }
    }

    private void addEntry(long key, long home, long taggedEntry, int tagShift) {
        Page page = pages.getPage(key);
        if (!PackedBuckets.isFull(home)) {
            PackedBuckets.appendEntry(home, taggedEntry);
            page.entryCount++;
        } else if (moveEntry(key, taggedEntry, tagShift)
                || (page.entryCount < MAX_RELOCATING_ENTRY_COUNT && displaceEntry(key, home, taggedEntry, tagShift))) {
            page.entryCount++;
        } else {
            NativeMemory.setLong(PackedBuckets.chooseVictim(home, evictionCount++), taggedEntry);
        }
    }

    /** Stores an entry in place of one that can move to its other bucket, if {@code home} has one. */
    private boolean displaceEntry(long key, long home, long taggedEntry, int tagShift) {
        for (long slot = home; slot < home + PackedBuckets.BYTE_COUNT; slot += Long.BYTES) {
            long resident = NativeMemory.getLong(slot);
            if (resident == 0
                    || moveEntry(
                            PackedKeys.restoreKey(resident >>> tagShift, PackedKeys.getHomeIndex(key)),
                            resident,
                            tagShift)) {
                NativeMemory.setLong(slot, taggedEntry);
                return true;
            }
        }
        return false;
    }

    /** Copies an entry to the bucket of {@code key} that its tag does not name, unless that is full. */
    private boolean moveEntry(long key, long taggedEntry, int tagShift) {
        long alternateBit = (long) ALTERNATE_BIT << tagShift;
        long bucket = (taggedEntry & alternateBit) == 0 ? pages.getAlternateBucket(key) : pages.getHomeBucket(key);
        if (PackedBuckets.isFull(bucket)) {
            return false;
        }
        PackedBuckets.appendEntry(bucket, taggedEntry ^ alternateBit);
        return true;
    }

    /** Divides the home entries between the pages, and passes the key and the entry of each other to {@code displacedPairs}. */
    private static void splitBucket(
            int bucketIndex, Page page, Page upperPage, int tagShift, LongConsumer displacedPairs) {
        long bucket = page.slots.address() + (long) PackedBuckets.BYTE_COUNT * bucketIndex;
        long upperBucket = upperPage.slots.address() + (long) PackedBuckets.BYTE_COUNT * bucketIndex;
        long lowerSlot = bucket;
        long upperSlot = upperBucket;
        for (int offset = 0; offset < PackedBuckets.BYTE_COUNT; offset += Long.BYTES) {
            long entry = NativeMemory.getLong(bucket + offset);
            long key = PackedKeys.restoreKey(entry >>> tagShift, bucketIndex);
            NativeMemory.setLong(bucket + offset, 0);
            if ((entry >>> tagShift & ALTERNATE_BIT) != 0) {
                displacedPairs.accept(key);
                displacedPairs.accept(entry ^ ((long) ALTERNATE_BIT << tagShift));
                continue;
            }
            long isUpper = (upperPage.firstIndex - 1L - PackedKeys.getDirectoryIndex(key)) >> 63;
            long entrySize = (-entry >> 63) & Long.BYTES;
            NativeMemory.setLong((upperSlot & isUpper) | (lowerSlot & ~isUpper), entry);
            upperSlot += entrySize & isUpper;
            lowerSlot += entrySize & ~isUpper;
        }
        page.entryCount += (int) (lowerSlot - bucket) / Long.BYTES;
        upperPage.entryCount += (int) (upperSlot - upperBucket) / Long.BYTES;
    }

    private static void convertEntries(Buffer slots, PackedLayout source, PackedLayout target) {
        for (int index = 0; index < PAGE_BYTE_COUNT / Long.BYTES; index++) {
            long entry = slots.getLong(index);
            if (entry != 0) {
                slots.setLong(index, target.convertEntry(entry, source));
            }
        }
    }
}

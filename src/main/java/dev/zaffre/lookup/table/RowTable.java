package dev.zaffre.lookup.table;

import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Strings;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;

/**
 * An off-heap hash table, with linear probing, from the keys of one partition to packed rows. A slot holds the key's
 * hash, the row and, unless the hash is bijective, the heap offset of the key's bytes. Slots are passed around as
 * addresses, which a rebuild invalidates. Concurrent reads are safe; a change needs exclusive access.
 */
public final class RowTable {
    public static final int MIN_CAPACITY = 32;
    public static final double MAX_LOAD_FACTOR = 0.7;

    private static final int ROW_OFFSET = Long.BYTES;
    private static final int INT128_BYTE_COUNT = 16;

    private final RowFormat format;
    private final boolean storesKeyBytes;
    private final MemoryContext memory;
    private final int slotSize;
    private StringHeap heap;
    private Buffer slots;
    private int capacity;
    private int entryCount;

    public RowTable(RowFormat format, Layout keyLayout, int capacity, MemoryContext memory) {
        this.format = format;
        this.storesKeyBytes = keyLayout.getWordCount() > 1;
        this.memory = memory;
        this.slotSize = ROW_OFFSET + format.getRowSize() + (storesKeyBytes ? Long.BYTES : 0);
        this.heap = new StringHeap(memory);
        this.capacity = Math.max(MIN_CAPACITY, capacity);
        this.slots = memory.allocateZeroed((long) slotSize * this.capacity);
    }

    /** Returns the first word of the slot's row, which is 0 if the slot is free; see {@link RowHeader}. */
    public static long getHeader(long slot) {
        return NativeMemory.getLong(slot + ROW_OFFSET);
    }

    public static void setHeader(long slot, long header) {
        NativeMemory.setLong(slot + ROW_OFFSET, header);
    }

    public int getCapacity() {
        return capacity;
    }

    public int getEntryCount() {
        return entryCount;
    }

    public long getByteCount() {
        return slots.size() + heap.getCapacity();
    }

    /** Returns whether the table must be rebuilt before the next {@link #addKey}. */
    public boolean isFull() {
        return entryCount >= capacity * MAX_LOAD_FACTOR;
    }

    /** Loads the first two slots of each key with independent reads, so that their cache misses overlap. */
    public void prefetchSlots(PartitionedKeys keys, int startPosition, int endPosition) {
        long sum = 0;
        long lookahead = Math.min(2L * slotSize, Buffer.PADDING) - 1;
        for (int position = startPosition; position < endPosition; position++) {
            long slot = getHomeSlot(keys.getHash(position));
            sum += NativeMemory.getByte(slot) + NativeMemory.getByte(slot + lookahead);
        }
        keys.consumePrefetch(sum);
    }

    /** Returns the slot of {@code keys[row]}, or the free slot where it belongs. */
    public long findSlot(long hash, Vector keys, int row) {
        long slot = getHomeSlot(hash);
        while ((NativeMemory.getLong(slot) != hash || (storesKeyBytes && !hasKeyBytes(slot, keys, row)))
                && getHeader(slot) != 0) {
            slot = getNextSlot(slot);
        }
        return slot;
    }

    /** Stores a key in the free slot that {@link #findSlot} returned. The caller then writes a row or a header. */
    public void addKey(long slot, long hash, Vector keys, int row) {
        if (storesKeyBytes) {
            setKeyOffset(slot, heap.addString(getKeyAddress(keys, row), getKeyLength(keys, row)));
        }
        NativeMemory.setLong(slot, hash);
        entryCount++;
    }

    public void readRow(long slot, RowBlock target, int targetRow) {
        format.copyRow(slot + ROW_OFFSET, heap, target.getRowAddress(targetRow), target.getHeap());
    }

    /** Stores a row. If that fails for lack of memory, the slot keeps its previous header. */
    public void writeRow(long slot, RowBlock source, int sourceRow) {
        long previousHeader = getHeader(slot);
        try {
            format.copyRow(source.getRowAddress(sourceRow), source.getHeap(), slot + ROW_OFFSET, heap);
        } catch (RuntimeException e) {
            setHeader(slot, previousHeader);
            throw e;
        }
    }

    /**
     * Moves the entries to {@code newCapacity} slots. If there are more than {@code maxEntryCount}, it evicts evenly
     * over the table, first those that were not referenced since the last eviction.
     */
    public void rebuild(int newCapacity, int maxEntryCount) {
        RowTable rebuilt = new RowTable(format, storesKeyBytes ? Layout.STRING : Layout.LONG, newCapacity, memory);
        try {
            copyEntries(rebuilt, maxEntryCount);
        } catch (RuntimeException e) {
            rebuilt.free();
            throw e;
        }
        free();
        heap = rebuilt.heap;
        slots = rebuilt.slots;
        capacity = rebuilt.capacity;
        entryCount = rebuilt.entryCount;
    }

    public void free() {
        memory.free(slots);
        heap.free();
    }

    private void copyEntries(RowTable target, int maxEntryCount) {
        boolean isEviction = entryCount > maxEntryCount;
        double referencedFraction = 1;
        double unreferencedFraction = 1;
        if (isEviction) {
            int referencedCount = countReferencedEntries();
            referencedFraction = Math.min(1, maxEntryCount / (referencedCount + 1.0));
            unreferencedFraction = Math.max(0, maxEntryCount - referencedCount) / (entryCount - referencedCount + 1.0);
        }
        long headerMask = isEviction ? ~RowHeader.REFERENCED : -1;
        double referencedCredit = 0;
        double unreferencedCredit = 0;
        for (int index = 0; index < capacity; index++) {
            long slot = slots.address() + (long) slotSize * index;
            long header = getHeader(slot);
            if ((header & RowHeader.REFERENCED) != 0) {
                referencedCredit += referencedFraction;
                if (referencedCredit >= 1) {
                    referencedCredit--;
                    target.copyEntry(slot, heap, headerMask);
                }
            } else if (header != 0) {
                unreferencedCredit += unreferencedFraction;
                if (unreferencedCredit >= 1) {
                    unreferencedCredit--;
                    target.copyEntry(slot, heap, headerMask);
                }
            }
        }
    }

    private int countReferencedEntries() {
        long sum = 0;
        for (int index = 0; index < capacity; index++) {
            sum += getHeader(slots.address() + (long) slotSize * index) & RowHeader.REFERENCED;
        }
        return (int) (sum / RowHeader.REFERENCED);
    }

    private void copyEntry(long sourceSlot, StringHeap sourceHeap, long headerMask) {
        long hash = NativeMemory.getLong(sourceSlot);
        long slot = getHomeSlot(hash);
        while (getHeader(slot) != 0) {
            slot = getNextSlot(slot);
        }
        NativeMemory.setLong(slot, hash);
        format.copyRow(sourceSlot + ROW_OFFSET, sourceHeap, slot + ROW_OFFSET, heap);
        setHeader(slot, getHeader(slot) & headerMask);
        if (storesKeyBytes) {
            setKeyOffset(slot, heap.copyString(sourceHeap, getKeyOffset(sourceSlot)));
        }
        entryCount++;
    }

    private long getHomeSlot(long hash) {
        return slots.address() + (long) slotSize * PartitionedKeys.getSlotIndex(hash, capacity);
    }

    private long getNextSlot(long slot) {
        long nextSlot = slot + slotSize;
        return nextSlot == slots.address() + slots.size() ? slots.address() : nextSlot;
    }

    private boolean hasKeyBytes(long slot, Vector keys, int row) {
        int offset = getKeyOffset(slot);
        int length = getKeyLength(keys, row);
        return getHeader(slot) != 0
                && heap.getLength(offset) == length
                && Strings.areEqual(heap.getAddress(offset), getKeyAddress(keys, row), length);
    }

    private int getKeyOffset(long slot) {
        return NativeMemory.getInt(slot + slotSize - Long.BYTES);
    }

    private void setKeyOffset(long slot, int offset) {
        NativeMemory.setInt(slot + slotSize - Long.BYTES, offset);
    }

    private static long getKeyAddress(Vector keys, int row) {
        return keys.getLayout() == Layout.STRING
                ? keys.getStringAddress(row)
                : keys.values().address() + (long) INT128_BYTE_COUNT * row;
    }

    private static int getKeyLength(Vector keys, int row) {
        return keys.getLayout() == Layout.STRING ? keys.getStringLength(row) : INT128_BYTE_COUNT;
    }
}

package dev.zaffre.lookup;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchEncoder;
import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.lookup.CopyProtocol.CodeField;
import dev.zaffre.lookup.CopyProtocol.Entries;
import dev.zaffre.lookup.CopyProtocol.KnownCodes;
import dev.zaffre.lookup.change.Frames;
import dev.zaffre.lookup.source.Projection;
import dev.zaffre.lookup.table.PackedKeys;
import dev.zaffre.lookup.table.PackedLayout;
import dev.zaffre.lookup.table.RowHeader;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.transport.Payloads;
import dev.zaffre.transport.Response;
import java.util.ArrayList;
import java.util.List;

/** Encodes cached rows as {@link Entries}, without a look at their values. Reusable; not thread-safe. */
final class EntryEncoder {
    private final PackedKeys packedKeys = new PackedKeys();
    private long[] entries = new long[0];
    private PackedLayout layout = new PackedLayout(0);
    private int hitCount;
    private long usedBits;

    /** Reads the entries of {@code keys}, and returns the keys that have a row. The rows are as fresh as {@code cache} was before the call. */
    Vector readEntries(PackedCache cache, Vector keys, int keyCount, MemoryContext memory) {
        if (entries.length < keyCount) {
            entries = new long[Math.max(keyCount, 2 * entries.length)];
        }
        packedKeys.loadKeys(keys, keyCount);
        boolean isRead = cache.readTable(table -> {
            layout = table.getLayout();
            if (!layout.holdsKeys(packedKeys)) {
                return false;
            }
            table.peekEntries(packedKeys, keyCount, entries);
            return true;
        });
        Buffer hitKeys = memory.allocate(8L * keyCount);
        selectHits(isRead ? keyCount : 0, hitKeys.address());
        return new Vector(keys.type(), hitKeys, null, null);
    }

    int getHitCount() {
        return hitCount;
    }

    /** Encodes the columns of {@code projection} of the entries from {@link #readEntries}, which returned {@code hitKeys}. */
    Response<Entries> encodeEntries(
            RowCache cache, Vector hitKeys, Projection projection, KnownCodes knownCodes, MemoryContext memory) {
        long cacheId = cache.getPackedCache().getKeyLog().getId();
        int[] columnIndexes = cache.getProjection().findColumnIndexes(projection.columns());
        Buffer words = memory.allocate(8L * hitCount);
        copyStates(entries, hitCount, words.address());
        List<CodeField> fields = new ArrayList<>();
        int targetShift = Entries.STATE_BIT_COUNT;
        for (int columnIndex : columnIndexes) {
            int shift = layout.getShift(columnIndex);
            int width = Long.SIZE - Long.numberOfLeadingZeros((usedBits >>> shift) & layout.getMask(columnIndex));
            addCodes(entries, hitCount, shift, (1L << width) - 1, targetShift, words.address());
            targetShift += width;
            int firstCode =
                    knownCodes.cacheId() == cacheId ? knownCodes.counts().get(fields.size()) : 0;
            fields.add(new CodeField(width, firstCode, encodeStrings(cache, columnIndex, firstCode, memory)));
        }
        Batch batch = new Batch(hitCount, List.of(hitKeys, new Vector(Type.BIGINT, words, null, null)));
        return new Response<>(
                new Entries(
                        cacheId,
                        hitCount,
                        fields,
                        cache.getFreshness().getExpiryNanos() - cache.getClock().getNanos()),
                Payloads.copyOf(new BatchEncoder(memory).encode(batch).asSegment()));
    }

    private void selectHits(int keyCount, long hitKeys) {
        int count = 0;
        long bits = 0;
        for (int index = 0; index < keyCount; index++) {
            long entry = entries[index];
            if (RowHeader.isResolved(entry)) {
                NativeMemory.setLong(hitKeys + 8L * count, packedKeys.getKey(index));
                entries[count++] = entry;
                bits |= entry;
            }
        }
        hitCount = count;
        usedBits = bits;
    }

    /** The dictionary is read after the entries, so it has all their codes. */
    private static byte[] encodeStrings(RowCache cache, int columnIndex, int firstCode, MemoryContext memory) {
        Dictionary dictionary = cache.getFormat().findDictionary(columnIndex);
        int count = dictionary == null ? 0 : dictionary.getSize() - firstCode;
        if (dictionary == null || count == 0) {
            return new byte[0];
        }
        Vector strings = dictionary.asVector(Type.VARBINARY).slice(firstCode, count);
        return Frames.encodeBatch(new Batch(count, List.of(strings)), memory);
    }

    private static void copyStates(long[] entries, int count, long words) {
        for (int index = 0; index < count; index++) {
            NativeMemory.setLong(words + 8L * index, RowHeader.getState(entries[index]));
        }
    }

    private static void addCodes(long[] entries, int count, int shift, long mask, int targetShift, long words) {
        for (int index = 0; index < count; index++) {
            long word = words + 8L * index;
            NativeMemory.setLong(
                    word, NativeMemory.getLong(word) | (((entries[index] >>> shift) & mask) << targetShift));
        }
    }
}

package dev.zaffre.transport.codec;

import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Recently decoded records, by their type and bytes. Plans that differ in a literal share most of their other records, which are
 * then decoded once. Whoever decodes with a cache must not change the collections and arrays of the result. Thread-safe.
 */
public final class RecordCache {
    /** A shorter record is decoded about as fast as it is found. */
    private static final int MIN_BYTE_COUNT = 16;
    /** With {@link #SLOT_COUNT}, it bounds the heap at about 18 MB. Typical entries take a tenth of that. */
    private static final int MAX_BYTE_COUNT = 1024;

    private static final int SLOT_COUNT = 2048;

    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    private record Entry(RecordLayout layout, byte[] bytes, Object value) {}

    private final AtomicReferenceArray<@Nullable Entry> entries = new AtomicReferenceArray<>(SLOT_COUNT);
    /** The hash of each slot's last miss. A record is kept at its second one. A race costs only a miss. */
    private final int[] missedHashes = new int[SLOT_COUNT];

    /** Returns the record that ends at {@code endOffset} of {@code input}, which may stay before that offset. */
    Object readRecord(RecordLayout layout, WireInput input, int endOffset)
            throws IOException, ReflectiveOperationException {
        int startOffset = input.getOffset();
        int byteCount = endOffset - startOffset;
        if (byteCount < MIN_BYTE_COUNT || byteCount > MAX_BYTE_COUNT) {
            return layout.readComponents(input, endOffset);
        }
        byte[] bytes = input.getBytes();
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, startOffset, byteCount);
        int hash = (int) checksum.getValue();
        int slot = hash & (SLOT_COUNT - 1);
        Entry entry = entries.get(slot);
        if (entry != null
                && entry.layout().equals(layout)
                && Arrays.equals(entry.bytes(), 0, entry.bytes().length, bytes, startOffset, endOffset)) {
            return entry.value();
        }
        Object value = layout.readComponents(input, endOffset);
        if (missedHashes[slot] == hash) {
            entries.set(slot, new Entry(layout, Arrays.copyOfRange(bytes, startOffset, endOffset), value));
        }
        missedHashes[slot] = hash;
        return value;
    }
}

package dev.zaffre.table.metadata;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ListMultimap;
import dev.zaffre.storage.file.ContentHash;
import dev.zaffre.table.metadata.ManifestCodec.BlobReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/**
 * An immutable multimap from hashes to bytes, of which the heap holds only the blob ids. It is a buffered trie: each node is
 * one blob of items whose keys start with the node's prefix. New items enter the root, and a full node moves its largest group
 * to that group's child. So a lookup reads, and an insertion on average writes, a logarithmic number of bounded blobs.
 *
 * @param blobIdsByPrefix a prefix has one base-4 digit for each level
 * @param newBlobs by id, the blobs that are not stored yet
 */
public record BlobTrie(
        Map<String, String> blobIdsByPrefix, @JsonIgnore Map<String, byte[]> newBlobs) {
    public static final BlobTrie EMPTY = new BlobTrie(Map.of(), Map.of());

    private static final int DIGIT_BIT_COUNT = 2;
    private static final int MAX_DEPTH = Long.SIZE / DIGIT_BIT_COUNT;

    /** Every insertion writes the root, so the capacity starts small and doubles with each level. */
    private static final long ROOT_CAPACITY_BYTES = 32 << 10;

    private static final long MAX_CAPACITY_BYTES = 1 << 20;
    private static final int ITEM_HEADER_BYTES = Long.BYTES + Integer.BYTES;

    /** One item; its {@code key} must be uniformly distributed. */
    @SuppressWarnings("ArrayRecordComponent") // Items are not compared.
    public record Item(long key, byte[] value) {}

    public BlobTrie {
        blobIdsByPrefix = ImmutableSortedMap.copyOf(blobIdsByPrefix);
        newBlobs = newBlobs == null ? Map.of() : Map.copyOf(newBlobs);
    }

    /** Returns the values of each of {@code keys}. It reads each blob at most once. */
    public ListMultimap<Long, byte[]> findValues(Set<Long> keys, BlobReader reader) throws IOException {
        ListMultimap<Long, byte[]> values = ArrayListMultimap.create();
        collectValues("", keys, reader, values);
        return values;
    }

    /** Reads every blob, and applies {@code consumer} to each item's value. */
    public void forEachValue(BlobReader reader, Consumer<byte[]> consumer) throws IOException {
        for (String prefix : blobIdsByPrefix.keySet()) {
            readNode(prefix, _ -> true, reader).forEach(item -> consumer.accept(item.value()));
        }
    }

    public BlobTrie addItems(List<Item> items, BlobReader reader) throws IOException {
        if (items.isEmpty()) {
            return this;
        }
        Map<String, String> blobIds = new HashMap<>(blobIdsByPrefix);
        Map<String, byte[]> blobs = new HashMap<>(newBlobs);
        writeNode("", items, reader, blobIds, blobs);
        blobs.keySet().retainAll(Set.copyOf(blobIds.values()));
        return new BlobTrie(blobIds, blobs);
    }

    BlobTrie withoutNewBlobs() {
        return newBlobs.isEmpty() ? this : new BlobTrie(blobIdsByPrefix, Map.of());
    }

    private void collectValues(String prefix, Set<Long> keys, BlobReader reader, ListMultimap<Long, byte[]> values)
            throws IOException {
        if (keys.isEmpty() || !blobIdsByPrefix.containsKey(prefix)) {
            return;
        }
        readNode(prefix, keys::contains, reader).forEach(item -> values.put(item.key(), item.value()));
        Map<String, Set<Long>> keysByChild =
                keys.stream().collect(Collectors.groupingBy(key -> getChildPrefix(prefix, key), Collectors.toSet()));
        for (Map.Entry<String, Set<Long>> child : keysByChild.entrySet()) {
            collectValues(child.getKey(), child.getValue(), reader, values);
        }
    }

    private void writeNode(
            String prefix,
            List<Item> newItems,
            BlobReader reader,
            Map<String, String> blobIds,
            Map<String, byte[]> blobs)
            throws IOException {
        List<Item> items = readNode(prefix, _ -> true, reader);
        items.addAll(newItems);
        long excessBytes = countBytes(items) - Math.min(MAX_CAPACITY_BYTES, ROOT_CAPACITY_BYTES << prefix.length());
        if (excessBytes > 0 && prefix.length() < MAX_DEPTH) {
            Map<String, List<Item>> itemsByChild =
                    items.stream().collect(Collectors.groupingBy(item -> getChildPrefix(prefix, item.key())));
            while (excessBytes > 0) {
                Map.Entry<String, List<Item>> largest = Collections.max(
                        itemsByChild.entrySet(), Comparator.comparingLong(child -> countBytes(child.getValue())));
                writeNode(largest.getKey(), largest.getValue(), reader, blobIds, blobs);
                excessBytes -= countBytes(largest.getValue());
                itemsByChild.remove(largest.getKey());
            }
            items = itemsByChild.values().stream().flatMap(List::stream).toList();
        }
        ByteBuffer blob = ByteBuffer.allocate(Math.toIntExact(countBytes(items)));
        items.forEach(
                item -> blob.putLong(item.key()).putInt(item.value().length).put(item.value()));
        String blobId = ContentHash.compute(blob.array());
        blobIds.put(prefix, blobId);
        blobs.put(blobId, blob.array());
    }

    private List<Item> readNode(String prefix, LongPredicate isSelected, BlobReader reader) throws IOException {
        List<Item> items = new ArrayList<>();
        String blobId = blobIdsByPrefix.get(prefix);
        if (blobId == null) {
            return items;
        }
        byte[] unstored = newBlobs.get(blobId);
        ByteBuffer blob = ByteBuffer.wrap(unstored != null ? unstored : reader.readBlob(blobId));
        while (blob.hasRemaining()) {
            long key = blob.getLong();
            int length = blob.getInt();
            if (isSelected.test(key)) {
                byte[] value = new byte[length];
                blob.get(blob.position(), value);
                items.add(new Item(key, value));
            }
            blob.position(blob.position() + length);
        }
        return items;
    }

    private static String getChildPrefix(String prefix, long key) {
        return prefix + ((key << (DIGIT_BIT_COUNT * prefix.length())) >>> (Long.SIZE - DIGIT_BIT_COUNT));
    }

    private static long countBytes(List<Item> items) {
        return items.stream()
                .mapToLong(item -> ITEM_HEADER_BYTES + item.value().length)
                .sum();
    }
}

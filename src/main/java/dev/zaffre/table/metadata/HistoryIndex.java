package dev.zaffre.table.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.zaffre.common.Json;
import dev.zaffre.table.metadata.ManifestCodec.BlobReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * One kind of item in a {@link BlobTrie} of a load history: a multimap from strings to values. An item stores 128 bits of its
 * key's SHA-256, and its value in Smile. Both {@code name} and the components of {@code valueClass} are part of the stored format.
 */
public record HistoryIndex<T>(String name, Class<T> valueClass) {
    private record HashedKey(String key, long highBits, long lowBits) {}

    public BlobTrie.Item createItem(String key, T value) {
        HashedKey hash = hashKey(key);
        try {
            return new BlobTrie.Item(
                    hash.highBits(),
                    Bytes.concat(Longs.toByteArray(hash.lowBits()), Json.BINARY.writeValueAsBytes(value)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public ListMultimap<String, T> findValues(BlobTrie trie, Collection<String> keys, BlobReader reader)
            throws IOException {
        List<HashedKey> hashes = keys.stream().distinct().map(this::hashKey).toList();
        ListMultimap<Long, byte[]> items =
                trie.findValues(hashes.stream().map(HashedKey::highBits).collect(Collectors.toSet()), reader);
        ListMultimap<String, T> values = ArrayListMultimap.create();
        for (HashedKey hash : hashes) {
            for (byte[] item : items.get(hash.highBits())) {
                if (Longs.fromByteArray(item) == hash.lowBits()) {
                    values.put(
                            hash.key(), Json.BINARY.readValue(item, Long.BYTES, item.length - Long.BYTES, valueClass));
                }
            }
        }
        return values;
    }

    /** Reads all of {@code trie}. An item does not store the name of its index, so {@code isOwnValue} must tell its values from all others. */
    public void forEachValue(BlobTrie trie, Predicate<JsonNode> isOwnValue, BlobReader reader, Consumer<T> consumer)
            throws IOException {
        trie.forEachValue(reader, item -> {
            try {
                JsonNode value = Json.BINARY.readTree(item, Long.BYTES, item.length - Long.BYTES);
                if (isOwnValue.test(value)) {
                    consumer.accept(Json.BINARY.treeToValue(value, valueClass));
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private HashedKey hashKey(String key) {
        ByteBuffer digest = ByteBuffer.wrap(Hashing.sha256()
                .hashString(name + '\0' + key, StandardCharsets.UTF_8)
                .asBytes());
        return new HashedKey(key, digest.getLong(), digest.getLong());
    }
}

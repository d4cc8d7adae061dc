package dev.zaffre.storage.external;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.UncheckedExecutionException;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.StoredObject;
import dev.zaffre.common.Units;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Deletion;
import dev.zaffre.plan.TableField;
import dev.zaffre.storage.file.DataFile;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.zip.CRC32;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** Reads the deletes of Iceberg and Delta tables. It caches delete files, because each may apply to many data files. Thread-safe. */
final class DeleteFiles {
    private static final int VECTOR_MAGIC = 1_681_511_377;

    /** The heap of a key of an equality delete, without its bytes. */
    private static final int KEY_OVERHEAD_SIZE = 128;

    private static final long MAX_KEY_SIZE = Runtime.getRuntime().maxMemory() / 4;
    private static final List<TableField> POSITION_FIELDS = List.of(
            TableField.ofColumn(new Column("file_path", Type.VARCHAR)),
            TableField.ofColumn(new Column("pos", Type.BIGINT)));

    private record SizedKeys(DeletedRows.KeySet keys, long size) {}

    private final Cache<StoredObject, Map<String, Roaring64NavigableMap>> positionsByFile =
            createCache(positions -> positions.values().stream()
                    .mapToLong(Roaring64NavigableMap::getLongSizeInBytes)
                    .sum());
    private final Cache<Deletion.Keys, SizedKeys> keysByFile = createCache(SizedKeys::size);
    private final Path scratchDirectory;

    DeleteFiles(Path scratchDirectory) {
        this.scratchDirectory = scratchDirectory;
    }

    DeletedRows readDeletions(List<Deletion> deletions, RangeReader reader) throws IOException {
        List<Roaring64NavigableMap> positions = new ArrayList<>();
        List<DeletedRows.KeySet> keySets = new ArrayList<>();
        long keySize = 0;
        for (Deletion deletion : deletions) {
            switch (deletion) {
                case Deletion.Positions(StoredObject object, String dataPath) ->
                    positions.add(readCached(positionsByFile, object, object, () -> readPositions(object, reader))
                            .getOrDefault(dataPath, new Roaring64NavigableMap()));
                case Deletion.Keys file -> {
                    SizedKeys keys = readCached(keysByFile, file, file.object(), () -> readKeys(file, reader));
                    keySets.add(keys.keys());
                    keySize = requireKeySpace(keySize + keys.size());
                }
                case Deletion.StoredVector vector -> positions.add(readVector(vector, reader));
                case Deletion.InlineVector(String content) ->
                    positions.add(
                            decodeVector(ByteBuffer.wrap(Base64.getDecoder().decode(content))));
            }
        }
        return new DeletedRows(positions, keySets);
    }

    private static <K, V> Cache<K, V> createCache(ToLongFunction<V> getSize) {
        return CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight(MAX_KEY_SIZE / 2)
                .<K, V>weigher((_, value) -> Ints.saturatedCast(getSize.applyAsLong(value)))
                .expireAfterAccess(Duration.ofMinutes(1))
                .softValues()
                .build();
    }

    private static <K, V> V readCached(Cache<K, V> cache, K key, StoredObject object, Callable<V> reader) {
        try {
            return cache.get(key, reader);
        } catch (ExecutionException | UncheckedExecutionException e) {
            throw DataFile.createReadError(object.location(), requireNonNull(e.getCause()));
        }
    }

    private Map<String, Roaring64NavigableMap> readPositions(StoredObject object, RangeReader reader)
            throws IOException {
        Map<String, Roaring64NavigableMap> positionsByPath = new HashMap<>();
        readDeleteFile(object, reader, POSITION_FIELDS, batch -> {
            for (int row = 0; row < batch.rowCount(); row++) {
                positionsByPath
                        .computeIfAbsent(
                                String.valueOf(JavaValues.get(batch.getColumn(0), row)),
                                _ -> new Roaring64NavigableMap())
                        .addLong(batch.getColumn(1).getLong(row));
            }
        });
        return positionsByPath;
    }

    private SizedKeys readKeys(Deletion.Keys file, RangeReader reader) throws IOException {
        Set<ByteBuffer> keys = new HashSet<>();
        AtomicLong size = new AtomicLong();
        readDeleteFile(file.object(), reader, file.keyFields(), batch -> {
            for (int row = 0; row < batch.rowCount(); row++) {
                ByteBuffer key = DeletedRows.encodeKey(batch.columns(), row);
                if (keys.add(key)) {
                    size.set(requireKeySpace(size.get() + KEY_OVERHEAD_SIZE + key.remaining()));
                }
            }
        });
        return new SizedKeys(new DeletedRows.KeySet(file.keyFields(), keys), size.get());
    }

    private void readDeleteFile(
            StoredObject object, RangeReader reader, List<TableField> fields, Consumer<Batch> consumer)
            throws IOException {
        try (ParquetObject parquet = new ParquetObject(reader, object, scratchDirectory)) {
            for (TableField field : fields) {
                if (parquet.findField(field).isEmpty()) {
                    throw new IOException("it lacks the column " + field.name());
                }
            }
            parquet.forEachBatch(fields, consumer);
        }
    }

    private static long requireKeySpace(long size) {
        if (size > MAX_KEY_SIZE) {
            throw new ZaffreException(
                    ErrorCode.MEMORY_LIMIT_EXCEEDED,
                    "its equality deletes take more than %s, a quarter of the Java heap. Compact the source table first"
                            .formatted(Units.formatSize(MAX_KEY_SIZE)));
        }
        return size;
    }

    private static Roaring64NavigableMap readVector(Deletion.StoredVector vector, RangeReader reader)
            throws IOException {
        ByteBuffer stored;
        try (InputStream input = reader.openRange(vector.object(), vector.offset(), vector.length())) {
            stored = ByteBuffer.wrap(input.readNBytes(vector.length()));
        }
        int size = vector.length() - 2 * Integer.BYTES;
        ByteBuffer content = stored.slice(Integer.BYTES, size);
        CRC32 checksum = new CRC32();
        checksum.update(content.duplicate());
        if (stored.getInt(0) != size || stored.getInt(Integer.BYTES + size) != (int) checksum.getValue()) {
            throw new IOException(
                    "its deletion vector in " + vector.object().location() + " does not match its checksum");
        }
        return decodeVector(content);
    }

    private static Roaring64NavigableMap decodeVector(ByteBuffer content) throws IOException {
        int magic = content.order(ByteOrder.LITTLE_ENDIAN).getInt();
        if (magic != VECTOR_MAGIC) {
            throw new IOException("its deletion vector has the unknown magic number " + magic);
        }
        byte[] bitmap = new byte[content.remaining()];
        content.get(bitmap);
        Roaring64NavigableMap positions = new Roaring64NavigableMap();
        positions.deserializePortable(new DataInputStream(new ByteArrayInputStream(bitmap)));
        return positions;
    }
}

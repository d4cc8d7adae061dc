package dev.zaffre.table.catalog;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.zaffre.plan.RelationName;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the {@link CatalogLimits} count, of a whole catalog or as the difference between two.
 *
 * @param byteCount the estimated heap of the objects on a coordinator, without the lists of their files
 * @param objectCount the tables, views, schemas and roles
 * @param inlineBulkLength the characters of the entries in the log that belong in blobs
 * @param temporaryByteCounts by user, the part of {@code byteCount} that is in temporary schemas
 */
public record CatalogUsage(
        long byteCount, long objectCount, long inlineBulkLength, Map<String, Long> temporaryByteCounts) {
    public static final CatalogUsage NONE = new CatalogUsage(0, 0, 0, Map.of());

    /** Each voter has several copies of the log's text. So the limit of {@code byteCount} also bounds their heap, and their messages. */
    private static final int BYTES_PER_ROOT_CHARACTER = 16;

    private static final int BYTES_PER_TABLE = 3 << 10;
    private static final int BYTES_PER_COLUMN = 112;

    /** These are written as a side effect of other changes, which no limit may refuse for it. */
    private static final Set<EntryKind<?>> FREE_KINDS =
            Set.of(EntryKind.WORKER, EntryKind.IMPORT, EntryKind.NON_VOTER, EntryKind.CLUSTER, EntryKind.REVISION);

    /** Returns the usage of those of the entries {@code keys} that {@code state} has, and of the schemas of {@code tables}. */
    public static CatalogUsage measureUsage(
            CatalogState state, Collection<String> keys, Collection<TableVersion> tables) {
        Counter counter = new Counter(state);
        keys.forEach(counter::addEntry);
        for (TableVersion table : tables) {
            counter.addBytes(
                    RelationName.parseKey(table.getManifest().schema().name()).schemaName(),
                    BYTES_PER_TABLE
                            + table.getManifest().schema().columns().stream()
                                    .mapToLong(column ->
                                            BYTES_PER_COLUMN + column.name().length())
                                    .sum());
        }
        return new CatalogUsage(
                counter.byteCount, counter.objectCount, counter.inlineBulkLength, counter.temporaryByteCounts);
    }

    /** Returns the heap of the view definitions, column lists and large grants among the entries {@code keys} of {@code state}. */
    static long measureBulk(CatalogState state, Collection<String> keys) {
        long byteCount = 0;
        for (String key : keys) {
            EntryKind<?> kind = EntryKind.ofKey(key);
            StoredEntry entry = state.getStoredEntries(kind).get(kind.parseEntryName(key));
            byteCount += entry == null ? 0 : entry.bulkByteCount();
        }
        return byteCount;
    }

    public CatalogUsage add(CatalogUsage other) {
        return addMultiple(other, 1);
    }

    public CatalogUsage subtract(CatalogUsage other) {
        return addMultiple(other, -1);
    }

    long sumTemporaryBytes() {
        return temporaryByteCounts.values().stream().mapToLong(Long::longValue).sum();
    }

    private CatalogUsage addMultiple(CatalogUsage other, int factor) {
        Map<String, Long> byteCounts = new HashMap<>(temporaryByteCounts);
        other.temporaryByteCounts.forEach((user, count) -> byteCounts.merge(user, factor * count, Long::sum));
        byteCounts.values().removeIf(count -> count == 0);
        return new CatalogUsage(
                byteCount + factor * other.byteCount,
                objectCount + factor * other.objectCount,
                inlineBulkLength + factor * other.inlineBulkLength,
                byteCounts);
    }

    private static final class Counter {
        private final CatalogState state;
        private final Map<String, Long> temporaryByteCounts = new HashMap<>();
        private long byteCount;
        private long objectCount;
        private long inlineBulkLength;

        Counter(CatalogState state) {
            this.state = state;
        }

        void addEntry(String key) {
            EntryKind<?> kind = EntryKind.ofKey(key);
            String name = kind.parseEntryName(key);
            StoredEntry entry = state.getStoredEntries(kind).get(name);
            if (entry == null) {
                return;
            }
            // A snapshot also has the keys of the recent writes.
            long length = 2 * measureQuotedLength(key) + measureQuotedLength(entry.text());
            inlineBulkLength += entry.isInlineBulk() ? length : 0;
            if (!FREE_KINDS.contains(kind)) {
                objectCount += kind.equals(EntryKind.GRANTS) || kind.equals(EntryKind.COLUMN_LIST) ? 0 : 1;
                long textLength = entry.isInlineBulk()
                        ? StoredEntry.REFERENCE_LENGTH
                        : entry.text().length();
                addBytes(
                        findSchemaName(kind, name),
                        BYTES_PER_ROOT_CHARACTER * (key.length() + textLength) + entry.bulkByteCount());
            }
        }

        void addBytes(@Nullable String schemaName, long count) {
            byteCount += count;
            SchemaEntry schema = schemaName == null ? null : state.findEntry(EntryKind.SCHEMA, schemaName);
            if (schema != null && schema.coordinator() != null) {
                temporaryByteCounts.merge(schema.owner(), count, Long::sum);
            }
        }

        private static @Nullable String findSchemaName(EntryKind<?> kind, String name) {
            if (kind.hasRelationKeys()) {
                return RelationName.parseKey(name).schemaName();
            }
            if (kind.equals(EntryKind.GRANTS)) {
                return RelationName.parseKey(name.substring(name.indexOf('/') + 1))
                        .schemaName();
            }
            return kind.equals(EntryKind.SCHEMA) ? name : null;
        }

        private static long measureQuotedLength(String text) {
            return 8L + JsonStringEncoder.getInstance().quoteAsString(text).length;
        }
    }
}

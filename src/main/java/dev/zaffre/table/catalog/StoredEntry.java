package dev.zaffre.table.catalog;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import dev.zaffre.common.Json;
import dev.zaffre.storage.file.ContentHash;
import dev.zaffre.storage.file.MetadataCodec;
import dev.zaffre.table.metadata.ManifestCodec.BlobReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * An entry of the catalog, and its form in the log. From cluster version 11, the log has only the blob id of a bulk entry, so
 * its snapshots and messages do not grow with the texts of views or with grants.
 *
 * @param text the JSON form of {@code value}, or a reference to the blob that has it
 * @param bulkByteCount the estimated heap of {@code value} if it is bulk, in either form, and otherwise 0
 */
public record StoredEntry(String text, Record value, long bulkByteCount) {
    /** The length of {@link #text} for an entry in a blob. */
    static final int REFERENCE_LENGTH = 33;

    private static final int MAX_INLINE_LENGTH = 256;

    /** Text in the log counts far more than text in a blob, and there may be many more views than lists of grants. */
    private static final int MAX_INLINE_VIEW_LENGTH = 128;

    private static final String REFERENCE_PREFIX = "@";
    private static final int BYTES_PER_STRING = 32;
    private static final CharMatcher LATIN_1 = CharMatcher.inRange('\0', '\u00ff');

    /** A draft, a proposal, the committed version and a restored backup each decode the same entries. */
    private static final Interner<Record> BULK_VALUES = Interners.newWeakInterner();

    /** A stored format. */
    private record Blob(String json) {}

    /** Decodes the log's {@code text}, which is not a removal. */
    static StoredEntry decode(EntryKind<?> kind, String text, BlobReader blobs) throws IOException {
        String blobId = parseBlobId(text);
        String json = blobId == null
                ? text
                : MetadataCodec.decode(blobs.readBlob(blobId), Blob.class).json();
        return parseJson(kind, text, json);
    }

    static StoredEntry parseJson(EntryKind<?> kind, String json) {
        return parseJson(kind, json, json);
    }

    private static StoredEntry parseJson(EntryKind<?> kind, String text, String json) {
        Record value = Json.parseText(json, kind.valueClass());
        long bulkByteCount = estimateBulkBytes(kind, json);
        return new StoredEntry(text, bulkByteCount > 0 ? BULK_VALUES.intern(value) : value, bulkByteCount);
    }

    static @Nullable String parseBlobId(String text) {
        return text.startsWith(REFERENCE_PREFIX) ? text.substring(REFERENCE_PREFIX.length()) : null;
    }

    @Nullable
    String findBlobId() {
        return parseBlobId(text);
    }

    public boolean isInlineBulk() {
        return bulkByteCount > 0 && !text.startsWith(REFERENCE_PREFIX);
    }

    /** Returns the same bytes each time, because {@link #value} is immutable. */
    byte[] encodeBlob() {
        try {
            return MetadataCodec.encode(new Blob(Json.formatText(value)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the entry with a reference to the result of {@link #encodeBlob}. */
    StoredEntry withBlobReference() {
        return new StoredEntry(REFERENCE_PREFIX + ContentHash.compute(encodeBlob()), value, bulkByteCount);
    }

    private static long estimateBulkBytes(EntryKind<?> kind, String json) {
        if (kind.placeholder() == null
                || json.length() <= (kind.equals(EntryKind.VIEW) ? MAX_INLINE_VIEW_LENGTH : MAX_INLINE_LENGTH)) {
            return 0;
        }
        long quoteCount = 0;
        for (int index = 0; index < json.length(); index += json.charAt(index) == '\\' ? 2 : 1) {
            quoteCount += json.charAt(index) == '"' ? 1 : 0;
        }
        return json.length() * (LATIN_1.matchesAllOf(json) ? 1L : 2L) + quoteCount / 2 * BYTES_PER_STRING;
    }
}

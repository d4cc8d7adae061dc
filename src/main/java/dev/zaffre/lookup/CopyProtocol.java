package dev.zaffre.lookup;

import dev.zaffre.columnar.BatchEncoder;
import dev.zaffre.lookup.source.Projection;
import dev.zaffre.lookup.table.ScanPosition;
import dev.zaffre.transport.RequestType;
import dev.zaffre.transport.codec.Ignorable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The request with which a worker copies the packed cache of another. */
final class CopyProtocol {
    static final RequestType<CopyRows, Copy> COPY_ROWS =
            new RequestType<>("lookup.copy_rows", CopyRows.class, Copy.class);

    /** The most keys of a response, which include the requested ones. */
    static final int MAX_KEY_COUNT = BatchEncoder.MAX_ROW_COUNT;

    static final int MAX_REQUESTED_KEY_COUNT = MAX_KEY_COUNT / 4;

    /** The caller has the keys before {@code logCount} in one {@link KeyLog}, and of the earlier ones those before {@code scan}. */
    record Position(long logId, long logCount, ScanPosition scan) {}

    /** The caller knows the first {@code counts} strings of the dictionary of each column, if the receiver's cache has {@code cacheId}. */
    record KnownCodes(long cacheId, List<Integer> counts) {}

    /**
     * The codes of one column, as in {@link dev.zaffre.lookup.table.CodedRows#readCodes}.
     *
     * @param width the bits of a code
     * @param stringFrame the sender's dictionary from {@code firstCode} on; empty if that is no string
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record CodeField(int width, int firstCode, byte[] stringFrame) {}

    /**
     * Describes the payload, which is a frame of keys and words. A word has, from low to high, the state of the row and its {@code fields}.
     *
     * @param cacheTtlNanos see {@link OwnerProtocol.Rows}
     */
    record Entries(long cacheId, int rowCount, List<CodeField> fields, long cacheTtlNanos) {
        static final int STATE_BIT_COUNT = 2;
    }

    /**
     * A request for the next rows.
     *
     * @param serverSetId see {@link OwnerProtocol.GetRows}
     * @param isOwnedOnly always false; it keeps its position in the message
     * @param position absent in the first request
     * @param entryCount the size of the caller's cache
     * @param ageNanos the rows must have been current this long before the request, or later
     * @param requestedKeyFrame keys that the response includes if the receiver has them
     * @param offersRows whether the caller, as a child, has rows for a request with {@code isFromParent} on the same connection
     * @param isFromParent whether the response has only the rows that the receiver and its descendants have read, each of them once
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record CopyRows(
            Projection projection,
            String serverSetId,
            boolean isOwnedOnly,
            @Nullable Position position,
            long entryCount,
            @Ignorable long ageNanos,
            @Ignorable byte @Nullable [] requestedKeyFrame,
            @Ignorable KnownCodes knownCodes,
            @Ignorable boolean offersRows,
            boolean isFromParent) {}

    /**
     * The next rows.
     *
     * @param hasMore whether the next request follows at once
     * @param keyFrame always empty; it and {@code rows} keep their positions in the message
     * @param rows always absent
     * @param pageCount that of the sender's cache
     * @param isBehind whether the sender's own copy has a backlog
     * @param entries absent if there is no key
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Copy(
            Position position,
            boolean hasMore,
            byte[] keyFrame,
            OwnerProtocol.@Nullable Rows rows,
            @Ignorable int pageCount,
            @Ignorable boolean isBehind,
            @Nullable Entries entries) {
        int getRowCount() {
            return entries != null ? entries.rowCount() : 0;
        }
    }

    private CopyProtocol() {}
}

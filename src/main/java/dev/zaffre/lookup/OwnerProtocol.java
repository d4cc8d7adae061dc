package dev.zaffre.lookup;

import dev.zaffre.lookup.source.Projection;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.RequestType;
import dev.zaffre.transport.codec.Ignorable;
import java.util.List;

/** The requests that an owner of keys serves to other workers. */
final class OwnerProtocol {
    /** The rows were current {@link GetRows#ageNanos} before the request, or later. */
    static final RequestType<GetRows, Rows> GET_ROWS =
            new RequestType<>("lookup.get_owned_rows", GetRows.class, Rows.class);

    static final RequestType<Ping, Empty> PING = new RequestType<>("lookup.ping_owner", Ping.class, Empty.class);

    static final int MAX_KEY_COUNT = 4096;

    /** Larger rows are read from the store, since few of them fit a cache. */
    static final int MAX_ROW_BYTES = 1024;

    /**
     * A request for the rows of some keys.
     *
     * @param serverSetId that of the stream which reports the changes of the rows to the caller
     * @param fingerprint the caller's {@link PeerTopology#getFingerprint}
     * @param minCacheAgeNanos positive if the caller owns the keys and refills its cache. Only an older cache answers.
     * @param ageNanos how long the keys have waited, so that an earlier barrier of the owner may suffice
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record GetRows(
            Projection projection,
            byte[] keyFrame,
            KeyPriority priority,
            String serverSetId,
            long fingerprint,
            long minCacheAgeNanos,
            @Ignorable long ageNanos) {}

    /**
     * The rows of a request. A TTL counts from a time after its arrival.
     *
     * @param rowFrame in the layout of {@link LookupResult#rows}
     * @param hitCount the keys that the owner had cached or already requested
     * @param cacheTtlNanos no row expires sooner, except {@code expiringRows}
     * @param expiringTtlNanos none of those expires sooner
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Rows(byte[] rowFrame, int hitCount, long cacheTtlNanos, List<Integer> expiringRows, long expiringTtlNanos) {}

    /** It fails if the store has left all requests of the owner unanswered for {@code maxSilenceNanos}. */
    record Ping(long maxSilenceNanos) {}

    private OwnerProtocol() {}
}

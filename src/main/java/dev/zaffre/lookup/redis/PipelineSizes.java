package dev.zaffre.lookup.redis;

import com.google.common.cache.CacheBuilder;
import dev.zaffre.lookup.source.Projection;
import java.util.List;
import java.util.Map;

/** Learns how many keys of a projection fit one {@link ReplyBudget}, since Redis cannot limit a reply. Thread-safe. */
final class PipelineSizes {
    private static final int MAX_PROJECTION_COUNT = 1024;
    private static final int INITIAL_KEY_COUNT = 4;
    private static final int GROWTH_FACTOR = 8;
    private static final int FRAMING_BYTE_COUNT = 16;

    private record Sizes(int keyCount, long rowByteCount) {}

    private final Map<Projection, Sizes> sizesByProjection = CacheBuilder.newBuilder()
            .maximumSize(MAX_PROJECTION_COUNT)
            .<Projection, Sizes>build()
            .asMap();

    int getKeyCount(Projection projection) {
        return getSizes(projection).keyCount();
    }

    /** Returns the mean size of a row in the last reply, with its framing. */
    long getRowByteCount(Projection projection) {
        return getSizes(projection).rowByteCount()
                + FRAMING_BYTE_COUNT * (1L + projection.columns().size());
    }

    private Sizes getSizes(Projection projection) {
        return sizesByProjection.getOrDefault(projection, new Sizes(INITIAL_KEY_COUNT, 0));
    }

    /** Replies without values say nothing about the size of rows, so they are ignored. */
    void recordReplies(Projection projection, List<HashReply> replies) {
        long rowCount = 0;
        long byteCount = 0;
        for (HashReply reply : replies) {
            rowCount += reply.hasRequestedField() ? 1 : 0;
            byteCount += reply.getByteCount();
        }
        if (rowCount == 0) {
            return;
        }
        long fittingCount = ReplyBudget.REQUEST_BYTE_COUNT / 2L * rowCount / Math.max(1, byteCount);
        int maxCount = Math.max(getKeyCount(projection), GROWTH_FACTOR * (int) rowCount);
        sizesByProjection.put(projection, new Sizes(Math.clamp(fittingCount, 1, maxCount), byteCount / rowCount));
    }
}

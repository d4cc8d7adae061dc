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

    private final Map<Projection, Integer> keyCounts = CacheBuilder.newBuilder()
            .maximumSize(MAX_PROJECTION_COUNT)
            .<Projection, Integer>build()
            .asMap();

    int getKeyCount(Projection projection) {
        return keyCounts.getOrDefault(projection, INITIAL_KEY_COUNT);
    }

    /** Replies without values say nothing about the size of rows, so they are ignored. */
    void recordReplies(Projection projection, List<HashReply> replies) {
        long rowCount = replies.stream().filter(HashReply::hasRequestedField).count();
        if (rowCount == 0) {
            return;
        }
        long byteCount = replies.stream().mapToLong(HashReply::getByteCount).sum();
        long fittingCount = ReplyBudget.REQUEST_BYTE_COUNT / 2L * rowCount / Math.max(1, byteCount);
        int maxCount = Math.max(getKeyCount(projection), GROWTH_FACTOR * (int) rowCount);
        keyCounts.put(projection, Math.clamp(fittingCount, 1, maxCount));
    }
}

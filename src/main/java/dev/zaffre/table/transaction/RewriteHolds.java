package dev.zaffre.table.transaction;

import dev.zaffre.consensus.CatalogVersion;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Makes compaction yield to transactions. One that removes rows is valid only while the files that it has read exist, so it opens a
 * change for each such table, whose id starts with a part of the table's. Every coordinator knows the open changes, and a hold ends like
 * any other change when its coordinator is lost. No result depends on a hold: without one, the transaction has a conflict.
 */
final class RewriteHolds {
    private static final long TABLE_MASK = -1L << Integer.SIZE;

    private RewriteHolds() {}

    static long createChangeId(long tableId) {
        return (tableId & TABLE_MASK) | (ThreadLocalRandom.current().nextLong() & ~TABLE_MASK);
    }

    static boolean isHeld(CatalogVersion version, long tableId) {
        return version.openChanges().stream().anyMatch(change -> ((change.id() ^ tableId) & TABLE_MASK) == 0);
    }
}

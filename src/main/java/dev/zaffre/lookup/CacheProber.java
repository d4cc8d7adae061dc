package dev.zaffre.lookup;

import dev.zaffre.columnar.Vector;
import dev.zaffre.common.Metrics;
import dev.zaffre.lookup.change.RecentChanges;
import dev.zaffre.lookup.table.PartitionedKeys;
import dev.zaffre.lookup.table.RowHeader;
import dev.zaffre.memory.Buffer;
import java.util.List;

/** One task's access to a {@link RowCache}, a batch at a time. */
final class CacheProber {
    private static final LookupMetrics UNREGISTERED_METRICS = LookupMetrics.register(new Metrics());

    private final LookupMetrics metrics;

    private final KeyClaims claims = new KeyClaims();
    private final PackedProber packedProber = new PackedProber(claims);
    private final PartitionProber partitionProber = new PartitionProber(claims);
    private long[] hashes = new long[0];
    private int[] changedRows = new int[0];

    CacheProber(LookupMetrics metrics) {
        this.metrics = metrics;
    }

    /** Returns a prober for the keys of other workers, which are not this one's hits and misses. */
    static CacheProber createUncounted() {
        return new CacheProber(UNREGISTERED_METRICS);
    }

    /** Fills {@code result} with cached and pending rows, and requests the keys that are neither. */
    void probeKeys(RowCache cache, Vector keys, int rowCount, ProbeOptions options, ProbeResult result) {
        if (rowCount > RowHeader.MAX_PENDING_ROW_COUNT) {
            throw new IllegalArgumentException("rowCount " + rowCount + " exceeds " + RowHeader.MAX_PENDING_ROW_COUNT);
        }
        // The keys that a previous probe of the batch has requested stay in flight.
        List<KeyGroup> previousDependencies = result.reset(cache, options);
        claims.reset(rowCount);
        try {
            if (!packedProber.probeKeys(keys, rowCount, result)) {
                partitionProber.probeKeys(keys, rowCount, result);
            }
            if (claims.getClaimedCount() > 0) {
                cache.getRouter().addGroup(claims.openOwnGroup(result), rowCount);
            }
        } catch (RuntimeException | Error e) {
            KeyGroup ownGroup = result.getOwnGroup();
            if (ownGroup != null) {
                ownGroup.fail(e);
            }
            throw e;
        } finally {
            previousDependencies.forEach(KeyGroup::release);
        }
        metrics.hits().add(countKeys(keys, rowCount) - claims.getClaimedCount() - claims.getJoinedCount());
        metrics.misses().add(claims.getClaimedCount());
        metrics.coalesced().add(claims.getJoinedCount());
    }

    /**
     * Updates a speculative {@code result} once its cache is fresh. Returns false if {@code keys} must be probed again instead.
     */
    boolean confirmRows(Vector keys, int rowCount, ProbeResult result) {
        RecentChanges changes = result.getCache().findChangesSince(result.getChangeSequence());
        int changedCount = changes == null ? 0 : selectChangedRows(changes, keys, rowCount, result);
        if (changedCount > 0
                && !(result.isPacked() && packedProber.refreshRows(keys, changedRows, changedCount, result))) {
            return false;
        }
        result.markConfirmed();
        return true;
    }

    /** Caches the rows of the groups of {@code result}, which are complete, unless another probe has. */
    void installRows(ProbeResult result) {
        for (KeyGroup group : result.listDependencies()) {
            if (group.getRows().getRowCount() > 0
                    && group.tryStartInstall()
                    && !(group.isPacked() && packedProber.installGroup(result.getCache(), group))) {
                partitionProber.installGroup(result.getCache(), group);
            }
        }
    }

    /** Lists the rows whose keys have changed since the probe, except those that are being read late enough. */
    private int selectChangedRows(RecentChanges changes, Vector keys, int rowCount, ProbeResult result) {
        if (hashes.length < rowCount) {
            hashes = new long[rowCount];
            changedRows = new int[rowCount];
        }
        PartitionedKeys.hashKeys(keys, rowCount, hashes);
        long sequence = result.getChangeSequence();
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            if (changes.hasChangedSince(hashes[row], sequence) && !keys.isNull(row) && !isRequestedLate(row, result)) {
                changedRows[count++] = row;
            }
        }
        return count;
    }

    private static boolean isRequestedLate(int row, ProbeResult result) {
        long header = result.getRows().getHeader(row);
        return RowHeader.getState(header) == RowHeader.PENDING
                && result.getGroup((int) RowHeader.getGroupId(header))
                        .isSentAfter(result.getOptions().freshNanos());
    }

    /** Returns the number of keys that are not NULL. */
    static int countKeys(Vector keys, int rowCount) {
        Buffer nulls = keys.nulls();
        int nullCount = 0;
        for (int row = 0; nulls != null && row < rowCount; row++) {
            nullCount += nulls.getByte(row);
        }
        return rowCount - nullCount;
    }
}

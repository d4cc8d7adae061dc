package dev.zaffre.lookup;

import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.CpuAccount;
import dev.zaffre.lookup.table.RowHeader;
import dev.zaffre.memory.Buffer;

/** One task's access to a {@link RowCache}, a batch at a time. */
final class CacheProber {
    private final LookupMetrics metrics;
    private final CpuAccount cpuAccount;
    private final KeyClaims claims = new KeyClaims();
    private final PackedProber packedProber = new PackedProber(claims);
    private final PartitionProber partitionProber = new PartitionProber(claims);

    CacheProber(LookupMetrics metrics, CpuAccount cpuAccount) {
        this.metrics = metrics;
        this.cpuAccount = cpuAccount;
    }

    /** Fills {@code result} with cached and pending rows, and requests the keys that are neither. */
    void probeKeys(RowCache cache, Vector keys, int rowCount, ProbeResult result) {
        if (rowCount > RowHeader.MAX_PENDING_ROW_COUNT) {
            throw new IllegalArgumentException("rowCount " + rowCount + " exceeds " + RowHeader.MAX_PENDING_ROW_COUNT);
        }
        result.reset(cache);
        claims.reset(rowCount, cpuAccount.isInteractive());
        try {
            if (!packedProber.probeKeys(keys, rowCount, result)) {
                partitionProber.probeKeys(keys, rowCount, result);
            }
            if (claims.getClaimedCount() > 0) {
                cache.getPacker().addGroup(claims.openOwnGroup(result));
            }
        } catch (RuntimeException | Error e) {
            KeyGroup ownGroup = result.getOwnGroup();
            if (ownGroup != null) {
                ownGroup.fail(e);
            }
            throw e;
        }
        metrics.hits().add(countKeys(keys, rowCount) - claims.getClaimedCount() - claims.getJoinedCount());
        metrics.misses().add(claims.getClaimedCount());
        metrics.coalesced().add(claims.getJoinedCount());
    }

    /** Caches the rows of the complete own group of {@code result}, if it has one. */
    void installRows(ProbeResult result) {
        KeyGroup group = result.getOwnGroup();
        if (group == null || group.getRows().getRowCount() == 0) {
            return;
        }
        if (!result.isPacked() || !packedProber.installGroup(result.getCache(), group)) {
            partitionProber.installGroup(result.getCache(), group, /* addsKeys= */ result.isPacked());
        }
    }

    private static int countKeys(Vector keys, int rowCount) {
        Buffer nulls = keys.nulls();
        int nullCount = 0;
        for (int row = 0; nulls != null && row < rowCount; row++) {
            nullCount += nulls.getByte(row);
        }
        return rowCount - nullCount;
    }
}

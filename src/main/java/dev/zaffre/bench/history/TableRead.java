package dev.zaffre.bench.history;

import dev.zaffre.bench.check.Digest;
import java.net.URI;
import java.util.Map;

/**
 * What one statement saw of a changing table.
 *
 * @param time from the submission until the answer
 * @param hasChecksums false if the statement yields only row counts
 * @param contentsByPartitionId has no entry for an empty partition, and none at all if the table was not found
 */
public record TableRead(
        String table,
        String sql,
        URI coordinatorUrl,
        Interval time,
        boolean hasChecksums,
        Map<Integer, Digest> contentsByPartitionId)
        implements Event {

    public Digest getContents(int partitionId) {
        return contentsByPartitionId.getOrDefault(partitionId, Digest.EMPTY);
    }

    public boolean hasContents(int partitionId, Digest expected) {
        Digest actual = getContents(partitionId);
        return hasChecksums ? actual.equals(expected) : actual.rowCount() == expected.rowCount();
    }
}

package dev.zaffre.plan;

import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.StoredObject;
import org.jspecify.annotations.Nullable;

/**
 * All that any node needs to read the rows of one immutable file outside the cluster.
 *
 * @param name such as {@code sales/day=3/a.parquet}; its directories give the partition values
 * @param host the node on whose machine the locations outside S3 are; absent for the reader's own
 * @param timeZone the id of the zone of its times that have none; absent for UTC
 */
public record ExternalFile(
        StoredObject object,
        String name,
        FileFormat format,
        @Nullable NodeAddress host,
        @Nullable String timeZone) {
    /** The size of a file that its host has yet to inspect. */
    public static final long UNKNOWN_SIZE = -1;

    public ExternalFile(StoredObject object, String name, FileFormat format, @Nullable NodeAddress host) {
        this(object, name, format, host, null);
    }
}

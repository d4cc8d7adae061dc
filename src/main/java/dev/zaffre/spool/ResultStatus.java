package dev.zaffre.spool;

import dev.zaffre.common.ZaffreException;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of a result.
 *
 * @param rowCount the rows spooled so far, acknowledged ones included
 * @param byteCount the encoded size of the rows appended so far
 * @param usedBytes the memory and disk space that the result holds now
 */
public record ResultStatus(
        long rowCount,
        long byteCount,
        long usedBytes,
        boolean spooled,
        @Nullable ZaffreException failure) {}

package dev.zaffre.spool;

import dev.zaffre.columnar.Type;
import dev.zaffre.spool.Segment.Block;
import java.util.List;

/**
 * What another process needs to read a persisted result. It is a stored format, and is written once: the segments that a
 * client acknowledges later are simply missing.
 *
 * @param description what the result's owner has stored with it
 */
record ResultIndex(
        List<Type> types,
        long acknowledgedRowCount,
        long rowCount,
        long byteCount,
        List<SegmentEntry> segments,
        String description) {
    record SegmentEntry(long id, long firstRow, long endRow, int size, List<Block> blocks) {}
}

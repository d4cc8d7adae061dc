package dev.zaffre.spool;

import dev.zaffre.memory.Buffer;
import java.io.IOException;

/** Blocking, thread-safe storage for spilled segments. */
interface SegmentStore {
    long getFreeBytes();

    /** Returns, without blocking, whether writes and deletions are known to block. */
    boolean isStalled();

    /** Stores a whole segment. After a failure, nothing of it remains. */
    void writeSegment(long segmentId, Buffer bytes) throws IOException;

    /** Fills {@code target} with the segment's bytes from {@code offset} on. */
    void readSegment(long segmentId, long offset, Buffer target) throws IOException;

    void deleteSegment(long segmentId) throws IOException;
}

package dev.zaffre.spool;

import dev.zaffre.memory.Buffer;
import java.io.IOException;
import java.util.Map;
import java.util.Set;

/** Blocking, thread-safe storage for spilled segments, and for the indexes of persisted results. */
interface SegmentStore {
    long getFreeBytes();

    /** Returns, without blocking, whether writes and deletions are known to block. */
    boolean isStalled();

    /** Stores a whole segment. After a failure, nothing of it remains. */
    void writeSegment(long segmentId, Buffer bytes) throws IOException;

    /** Fills {@code target} with the segment's bytes from {@code offset} on. */
    void readSegment(long segmentId, long offset, Buffer target) throws IOException;

    void deleteSegment(long segmentId) throws IOException;

    Set<Long> listSegmentIds() throws IOException;

    /** Makes a segment's bytes durable. After a SyncFailedException they may be lost, whatever a later call reports. */
    void syncSegment(long segmentId) throws IOException;

    /** Atomically and durably stores an index, after the directory entries of all segments. */
    void writeIndex(String name, byte[] bytes) throws IOException;

    Map<String, byte[]> readIndexes() throws IOException;

    void deleteIndex(String name) throws IOException;
}

package dev.zaffre.spool;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.spool.ResultIndex.SegmentEntry;
import dev.zaffre.storage.file.MetadataCodec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What an earlier process has left in a store.
 *
 * @param nextSegmentId exceeds every id that an index names
 */
record SpoolRecovery(List<StoredResult> results, long nextSegmentId) {
    private static final Logger LOGGER = LoggerFactory.getLogger(SpoolRecovery.class);

    /** Reads the indexes, and deletes the damaged ones and every segment that no index names. */
    static SpoolRecovery recoverResults(SegmentStore store) {
        try {
            Set<Long> orphanIds = new HashSet<>(store.listSegmentIds());
            List<StoredResult> results = new ArrayList<>();
            long nextSegmentId = 0;
            for (Map.Entry<String, byte[]> file : store.readIndexes().entrySet()) {
                ResultIndex index;
                try {
                    index = MetadataCodec.decode(file.getValue(), ResultIndex.class);
                } catch (IOException | ZaffreException e) {
                    LOGGER.warn("Discarding a persisted result whose index is unreadable: {}", e.getMessage());
                    store.deleteIndex(file.getKey());
                    continue;
                }
                results.add(new StoredResult(file.getKey(), removeAcknowledgedSegments(index, orphanIds)));
                for (SegmentEntry segment : index.segments()) {
                    orphanIds.remove(segment.id());
                    nextSegmentId = Math.max(nextSegmentId, segment.id() + 1);
                }
            }
            for (long segmentId : orphanIds) {
                store.deleteSegment(segmentId);
            }
            return new SpoolRecovery(results, nextSegmentId);
        } catch (IOException e) {
            throw new ZaffreException(ErrorCode.INVALID_CONFIGURATION, "Cannot open the spool's directory: " + e, e);
        }
    }

    long computeDiskBytes() {
        return results.stream()
                .flatMap(result -> result.index.segments().stream())
                .mapToLong(SegmentEntry::size)
                .sum();
    }

    /** A missing segment behind an existing one stays, because it may be damage: a fetch of its rows is DATA_CORRUPT. */
    private static ResultIndex removeAcknowledgedSegments(ResultIndex index, Set<Long> existingIds) {
        List<SegmentEntry> segments = index.segments().stream()
                .dropWhile(segment -> !existingIds.contains(segment.id()))
                .toList();
        long firstRow =
                segments.isEmpty() ? index.rowCount() : segments.getFirst().firstRow();
        return new ResultIndex(
                index.types(),
                Math.max(index.acknowledgedRowCount(), firstRow),
                index.rowCount(),
                index.byteCount(),
                segments,
                index.description());
    }
}

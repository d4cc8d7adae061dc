package dev.zaffre.exchange;

/**
 * What the root needs to know about a frame without decoding it.
 *
 * @param sourceId the split that all rows of the frame come from, or Batch.NO_SOURCE
 * @param rowHash the {@link RowHasher} sum of the rows; 0 unless they are result rows
 * @param endsSource whether the frame is known to hold the last rows of its split
 * @param sinkIndex the sink to which a relay forwards the frame; 0 unless that relay has several
 */
public record FrameTag(int sourceId, int rowCount, long rowHash, boolean endsSource, int sinkIndex) {
    public FrameTag(int sourceId, int rowCount, long rowHash, boolean endsSource) {
        this(sourceId, rowCount, rowHash, endsSource, 0);
    }

    FrameTag withSinkIndex(int index) {
        return new FrameTag(sourceId, rowCount, rowHash, endsSource, index);
    }
}

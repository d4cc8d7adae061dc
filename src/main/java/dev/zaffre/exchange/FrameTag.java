package dev.zaffre.exchange;

/**
 * What the root needs to know about a frame without decoding it.
 *
 * @param sourceId the split that all rows of the frame come from, or Batch.NO_SOURCE
 * @param rowHash the {@link RowHasher} sum of the rows; 0 unless they are result rows
 * @param endsSource whether the frame is known to hold the last rows of its split
 */
public record FrameTag(int sourceId, int rowCount, long rowHash, boolean endsSource) {}

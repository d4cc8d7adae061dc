package dev.zaffre.dispatch.layout;

import java.util.List;

/**
 * The splits of one file, and the workers that may read it, alive or not.
 *
 * @param firstSplitIndex the index of the file's first split among those of its {@link FileGroup}
 * @param bucket its hash bucket when it was written, or {@code FileDistribution.NO_BUCKET}; it only chooses the reader
 */
public record FileCopies(
        long fileId, int firstSplitIndex, List<Integer> splitRowCounts, List<String> holderIds, int bucket) {}

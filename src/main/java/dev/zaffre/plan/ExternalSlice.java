package dev.zaffre.plan;

import org.jspecify.annotations.Nullable;

/**
 * Consecutive splits of a file outside the cluster.
 *
 * @param location where a node that has opened the file serves it; empty if the slice has a {@code file}
 * @param file lets any node read the slice by itself; the splits are then row groups
 */
public record ExternalSlice(
        String location,
        int firstSplitIndex,
        int splitCount,
        @Nullable ExternalFile file) {
    public ExternalSlice(String location, int firstSplitIndex, int splitCount) {
        this(location, firstSplitIndex, splitCount, null);
    }
}

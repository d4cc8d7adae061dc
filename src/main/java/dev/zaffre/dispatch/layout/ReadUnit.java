package dev.zaffre.dispatch.layout;

import dev.zaffre.table.metadata.FileDistribution;
import dev.zaffre.table.metadata.Split;
import java.util.Map;

/**
 * Splits that one of their holders reads together. A unit goes to the same holder in every query, so that it is cached once,
 * unless the coordinator rotates its bucket to spread the load.
 *
 * @param holderIndex selects the preferred one of the healthy holders, cyclically
 * @param id decides whether a holder with a reduced share takes the unit, and which replica reads it in a backup
 */
public record ReadUnit(int holderIndex, long id) {
    /**
     * Returns the unit of {@code split}: all files of its {@code bucket}, if it has one. The splits of any other file alternate
     * among its holders, unless the scan {@code keepsFilesWhole}.
     */
    public static ReadUnit of(
            Split split, int bucket, boolean keepsFilesWhole, Map<Integer, Integer> holderIndexesByBucket) {
        if (bucket != FileDistribution.NO_BUCKET) {
            return new ReadUnit(holderIndexesByBucket.getOrDefault(bucket, 0), bucket);
        }
        return keepsFilesWhole
                ? new ReadUnit((int) (split.fileId() >>> 34), split.fileId())
                : new ReadUnit(split.indexInFile(), split.fileId() + split.indexInFile());
    }
}

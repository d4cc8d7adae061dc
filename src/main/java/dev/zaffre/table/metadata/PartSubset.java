package dev.zaffre.table.metadata;

import java.util.BitSet;
import java.util.Collection;
import java.util.stream.LongStream;

/** Some files of a part. Nothing modifies {@code fileIndexes}. */
public record PartSubset(PartIndex part, BitSet fileIndexes) {
    public static int countFiles(Collection<PartSubset> subsets) {
        return subsets.stream()
                .mapToInt(subset -> subset.fileIndexes.cardinality())
                .sum();
    }

    public static long countRows(Collection<PartSubset> subsets) {
        return subsets.stream()
                .mapToLong(subset -> subset.fileIndexes.stream()
                        .mapToLong(subset.part::countRows)
                        .sum())
                .sum();
    }

    public static LongStream streamFileIds(Collection<PartSubset> subsets) {
        return subsets.stream()
                .flatMapToLong(subset -> subset.fileIndexes.stream().mapToLong(subset.part::getFileId));
    }
}

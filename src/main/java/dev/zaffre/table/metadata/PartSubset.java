package dev.zaffre.table.metadata;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.function.LongPredicate;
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

    public static List<PartSubset> listAllFiles(ManifestIndex table) {
        return table.getParts().stream()
                .map(part -> {
                    BitSet indexes = new BitSet();
                    indexes.set(0, part.getFileCount());
                    return new PartSubset(part, indexes);
                })
                .toList();
    }

    /** Returns the files of {@code subsets} whose ids pass {@code isSelected}. */
    public static List<PartSubset> selectFiles(Collection<PartSubset> subsets, LongPredicate isSelected) {
        List<PartSubset> selected = new ArrayList<>();
        for (PartSubset subset : subsets) {
            BitSet indexes = new BitSet();
            subset.fileIndexes.stream()
                    .filter(index -> isSelected.test(subset.part.getFileId(index)))
                    .forEach(indexes::set);
            if (!indexes.isEmpty()) {
                selected.add(new PartSubset(subset.part, indexes));
            }
        }
        return selected;
    }

    public static LongSet collectFileIds(Collection<PartSubset> subsets) {
        return LongOpenHashSet.toSet(streamFileIds(subsets));
    }

    public static LongStream streamFileIds(Collection<PartSubset> subsets) {
        return subsets.stream()
                .flatMapToLong(subset -> subset.fileIndexes.stream().mapToLong(subset.part::getFileId));
    }
}

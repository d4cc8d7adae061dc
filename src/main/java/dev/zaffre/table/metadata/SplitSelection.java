package dev.zaffre.table.metadata;

import dev.zaffre.columnar.Column;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.stream.IntStream;

/** Some splits of a table version, in table order. A large table has millions, so each is created on request. Immutable. */
public final class SplitSelection extends AbstractList<Split> implements RandomAccess {
    /** The selected {@code splitIndexes} of a part, whose first split has {@code firstSplitId}. They are not empty. */
    public record PartSplits(PartIndex part, int firstSplitId, BitSet splitIndexes) {
        /** Returns the indexes of the files that have a selected split. */
        public List<Integer> listFileIndexes() {
            List<Integer> fileIndexes = new ArrayList<>();
            int splitIndex = splitIndexes.nextSetBit(0);
            while (splitIndex >= 0) {
                fileIndexes.add(part.findFileOfSplit(splitIndex));
                splitIndex = splitIndexes.nextSetBit(part.getFirstSplitIndex(fileIndexes.getLast() + 1));
            }
            return fileIndexes;
        }

        private PartSplits widenToFiles() {
            BitSet indexes = new BitSet();
            for (int fileIndex : listFileIndexes()) {
                indexes.set(part.getFirstSplitIndex(fileIndex), part.getFirstSplitIndex(fileIndex + 1));
            }
            return new PartSplits(part, firstSplitId, indexes);
        }

        /** Returns the selected splits of one file. */
        public List<Split> listSplits(int fileIndex) {
            return IntStream.range(part.getFirstSplitIndex(fileIndex), part.getFirstSplitIndex(fileIndex + 1))
                    .filter(splitIndexes::get)
                    .mapToObj(index -> part.createSplit(firstSplitId, fileIndex, index))
                    .toList();
        }
    }

    /** The splits beyond the selected ones that a scan may read too, because its filter excludes all their rows. */
    public enum Scope {
        TABLE,
        /** The other splits of the files that have a selected split. */
        FILES,
        NONE
    }

    private record Range(PartSplits splits, int firstSplitIndex) {}

    private final List<PartSplits> parts;
    private final List<Range> ranges = new ArrayList<>();
    /** The index in this list of each range, and then the size. */
    private final int[] rangeOffsets;

    private final long estimatedRowCount;

    private final Scope scope;

    SplitSelection(List<PartSplits> parts, long estimatedRowCount, Scope scope) {
        this.scope = scope;
        this.parts = parts;
        this.estimatedRowCount = estimatedRowCount;
        IntStream.Builder lengths = IntStream.builder().add(0);
        parts.forEach(part -> BitRanges.forEachRange(part.splitIndexes(), (start, end) -> {
            ranges.add(new Range(part, start));
            lengths.add(end - start);
        }));
        rangeOffsets = lengths.build().toArray();
        for (int index = 1; index < rangeOffsets.length; index++) {
            rangeOffsets[index] += rangeOffsets[index - 1];
        }
    }

    public List<PartSplits> getParts() {
        return parts;
    }

    public Scope getScope() {
        return scope;
    }

    /** Returns a selection with all splits of the selected files, if the scope allows it. It has the same rows and fewer ranges. */
    public SplitSelection widenToFiles() {
        return scope == Scope.NONE
                ? this
                : new SplitSelection(
                        parts.stream().map(PartSplits::widenToFiles).toList(), estimatedRowCount, scope);
    }

    /** Returns false if the statistics of the parts show that {@code column} has no NULL. */
    public boolean mayHaveNulls(Column column) {
        return parts.stream()
                .anyMatch(splits -> splits.part().getStatistics(column).mayHaveNulls());
    }

    /** Returns the number of runs of consecutive splits. */
    public int getRangeCount() {
        return ranges.size();
    }

    /** Returns the rows of the splits that workers do not prune; exact if the sample is the whole table. */
    public long getEstimatedRowCount() {
        return estimatedRowCount;
    }

    @Override
    public int size() {
        return rangeOffsets[ranges.size()];
    }

    @Override
    public Split get(int index) {
        int rangeIndex = PartIndex.findRange(rangeOffsets, Objects.checkIndex(index, size()));
        Range range = ranges.get(rangeIndex);
        PartIndex part = range.splits().part();
        int splitIndex = range.firstSplitIndex() + index - rangeOffsets[rangeIndex];
        return part.createSplit(range.splits().firstSplitId(), part.findFileOfSplit(splitIndex), splitIndex);
    }
}

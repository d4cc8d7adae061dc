package dev.zaffre.coordinator.routing;

import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.table.metadata.PartIndex;
import dev.zaffre.table.metadata.Split;
import dev.zaffre.table.metadata.SplitSelection;
import dev.zaffre.table.metadata.SplitSelection.PartSplits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Some of a scan's splits, and the number of their rows that count toward a limit.
 *
 * @param end a bound of the scan's order that no row of another split precedes; empty without an order
 */
record LeadingSplits(List<Split> splits, long rowCount, List<Literal> end) {
    /** These bound the coordinator's work for one trial. */
    private static final int MAX_SPLIT_COUNT = 65_536;

    private static final int MAX_RANKED_FILE_COUNT = 16_384;

    /** A trial that reads more of the scan's splits would save too little for the risk that it must be repeated. */
    private static final double MAX_SPLIT_FRACTION = 0.6;

    private static final int WHOLE_PART = -1;

    /** A file, or a {@link #WHOLE_PART}, no row of which precedes {@code start}. */
    private record Candidate(PartSplits part, int fileIndex, List<@Nullable Object> start) {}

    /** A chosen file. No row follows {@code end}, whose last key is the first in which the file's rows may differ. */
    private record ChosenFile(long rowCount, List<@Nullable Object> start, List<@Nullable Object> end) {}

    /** Returns the first of {@code selection} that have {@code minRowCount} rows, unless they are most of it. */
    static Optional<LeadingSplits> selectFirst(SplitSelection selection, double minRowCount) {
        long rowCount = 0;
        for (int count = 1; count <= getMaxSplitCount(selection); count++) {
            rowCount += selection.get(count - 1).rowCount();
            if (rowCount >= minRowCount) {
                return Optional.of(new LeadingSplits(selection.subList(0, count), rowCount, List.of()));
            }
        }
        return Optional.empty();
    }

    /**
     * Returns the files of {@code selection} that start first in {@code order}, as soon as those of them that also end before the
     * others start have {@code minRowCount} rows. Files that do not follow the order never do, so there is no result for them.
     */
    static Optional<LeadingSplits> selectBest(SplitSelection selection, ScannedOrder order, double minRowCount) {
        FileBounds bounds = new FileBounds(order);
        // A shorter bound is the weaker one: as a start it comes first, and as an end last.
        Comparator<List<@Nullable Object>> byPrefix = order::comparePrefixes;
        Queue<Candidate> candidates =
                new PriorityQueue<>(Comparator.comparing(Candidate::start, byPrefix.thenComparingInt(List::size)));
        Queue<ChosenFile> overlappingFiles = new PriorityQueue<>(
                Comparator.comparing(ChosenFile::end, byPrefix.thenComparingInt(bound -> -bound.size())));
        for (PartSplits part : selection.getParts()) {
            candidates.add(new Candidate(
                    part, WHOLE_PART, bounds.findBound(part.part()::getStatistics, /* findsLast= */ false)));
        }
        List<Split> splits = new ArrayList<>();
        long rowCount = 0;
        int keyCount = 0;
        while (!candidates.isEmpty()
                && splits.size() <= getMaxSplitCount(selection)
                && candidates.size() - selection.getParts().size() <= MAX_RANKED_FILE_COUNT) {
            Candidate next = candidates.remove();
            while (!overlappingFiles.isEmpty() && endsBefore(overlappingFiles.element(), next, order)) {
                ChosenFile file = overlappingFiles.remove();
                rowCount += file.rowCount();
                keyCount = Math.max(keyCount, file.end().size());
            }
            if (rowCount >= minRowCount) {
                // Further keys would make the filter costly, and add few rows.
                List<@Nullable Object> end =
                        next.start().subList(0, Math.min(keyCount, next.start().size()));
                return Optional.of(new LeadingSplits(splits, rowCount, toLiterals(end, order)));
            }
            if (next.fileIndex() == WHOLE_PART) {
                next.part()
                        .listFileIndexes()
                        .forEach(fileIndex -> candidates.add(new Candidate(
                                next.part(),
                                fileIndex,
                                findBound(bounds, next.part().part(), fileIndex, /* findsLast= */ false))));
            } else {
                List<Split> fileSplits = next.part().listSplits(next.fileIndex());
                splits.addAll(fileSplits);
                List<@Nullable Object> end =
                        findBound(bounds, next.part().part(), next.fileIndex(), /* findsLast= */ true);
                int length = 0;
                while (length < end.size() && order.comparePrefixes(end.subList(0, length), next.start()) == 0) {
                    length++;
                }
                overlappingFiles.add(new ChosenFile(
                        fileSplits.stream().mapToLong(Split::rowCount).sum(), next.start(), end.subList(0, length)));
            }
        }
        return Optional.empty();
    }

    private static int getMaxSplitCount(SplitSelection selection) {
        return (int) Math.min(MAX_SPLIT_COUNT, MAX_SPLIT_FRACTION * selection.size());
    }

    private static List<@Nullable Object> findBound(
            FileBounds bounds, PartIndex part, int fileIndex, boolean findsLast) {
        return bounds.findBound(column -> part.getStatistics(fileIndex, column), findsLast);
    }

    /**
     * Adjacent ranges may share the value at which they are cut. Such a file counts although its last rows do not precede {@code next},
     * which costs at most another trial.
     */
    private static boolean endsBefore(ChosenFile file, Candidate next, ScannedOrder order) {
        return !file.end().isEmpty()
                && order.comparePrefixes(file.start(), next.start()) < 0
                && order.comparePrefixes(file.end(), next.start()) <= 0;
    }

    private static List<Literal> toLiterals(List<@Nullable Object> bound, ScannedOrder order) {
        return IntStream.range(0, bound.size())
                .mapToObj(index -> Literal.of(order.getColumn(index).type(), bound.get(index)))
                .toList();
    }
}

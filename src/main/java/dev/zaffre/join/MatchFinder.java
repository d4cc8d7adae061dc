package dev.zaffre.join;

import static java.util.Objects.requireNonNullElse;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Type;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.join.SelectionCache.BuildFilter;
import dev.zaffre.join.image.Bitmaps;
import dev.zaffre.join.image.Image;
import dev.zaffre.join.image.KeyIndex;
import dev.zaffre.join.image.KeyProbe;
import dev.zaffre.join.image.LazyKeyFilter;
import dev.zaffre.join.image.RowGroups;
import dev.zaffre.memory.Buffer;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanNode.BroadcastJoin;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the pairs of a probe row and an image row that have equal keys and pass the build filter and the residual. An
 * index without duplicates gives all the pairs of a batch in one step.
 */
final class MatchFinder {
    private final Image image;
    private final KeyIndex index;
    private final @Nullable BuildFilter buildFilter;
    private final @Nullable LazyKeyFilter keyFilter;
    private final KeyProbe probe;
    private final GroupCursors cursors;
    private final PairFilter keyComparison;
    private final PairFilter imageFilter;
    private final PairFilter residual;

    /** The part of the residual that {@link StoredMatches} have not passed. */
    private final PairFilter remainingResidual;

    private final int probeColumnCount;
    private final int maxPairCount;
    private final boolean ignoresDuplicates;
    private RowSelection selection = RowSelection.NONE;
    private @Nullable RowGroups groups;
    private boolean usesStoredMatches;
    private int matchCount;
    private int completedRowCount;

    MatchFinder(
            JoinDefinition join,
            Image image,
            @Nullable BuildFilter buildFilter,
            @Nullable LazyKeyFilter keyFilter,
            OperatorContext context) {
        this.image = image;
        this.buildFilter = buildFilter;
        this.keyFilter = keyFilter;
        BroadcastJoin node = join.node();
        index = image.index();
        ignoresDuplicates = node.joinType() == JoinType.LEFT_ANY;
        // The probe, the cursors and the join's operator each have at most two int arrays.
        int arrayCount = 2 + (index.getGroups() == null ? 0 : 2) + (node.joinType() == JoinType.INNER ? 0 : 2);
        maxPairCount = context.getMemory()
                .reserveHeapRows(image.limitBatchSize(context.getBatchSize()), arrayCount * Integer.BYTES);
        probe = new KeyProbe(node.probeKeys(), maxPairCount);
        cursors = new GroupCursors(index.getGroups() == null ? 0 : maxPairCount);
        List<Type> probeTypes = node.input().getOutputTypes();
        Expression filter = node.buildFilter();
        Expression shiftedFilter =
                filter == null ? null : Expressions.remapColumns(filter, column -> column + probeTypes.size());
        keyComparison =
                new PairFilter(join.createKeyComparison(), probeTypes, node.imageTypes(), image, context.getMemory());
        imageFilter = new PairFilter(shiftedFilter, probeTypes, node.imageTypes(), image, context.getMemory());
        residual = new PairFilter(node.residual(), probeTypes, node.imageTypes(), image, context.getMemory());
        List<Expression> remaining = new ArrayList<>(Expressions.splitConjuncts(node.residual()));
        remaining.removeAll(join.listComparisons());
        remainingResidual = new PairFilter(
                Expressions.combineConjuncts(remaining), probeTypes, node.imageTypes(), image, context.getMemory());
        probeColumnCount = probeTypes.size();
    }

    /** Looks {@code batch} up. If it returns a future, the caller waits for it and starts the batch again. */
    @Nullable
    CompletableFuture<?> startBatch(Batch batch) {
        usesStoredMatches = batch.columns().size() > probeColumnCount && tryLoadStoredMatches(batch);
        if (usesStoredMatches) {
            return null;
        }
        boolean isSelectionPending =
                buildFilter != null && !buildFilter.whenSelected().isDone();
        selection = buildFilter == null || isSelectionPending ? RowSelection.NONE : buildFilter.getSelection();
        groups = isUnique() ? null : requireNonNullElse(selection.groups(), index.getGroups());
        matchCount =
                probe.findMatches(batch, index, keyFilter == null ? selection.keyFilter() : keyFilter.findFilter());
        if (keyFilter != null) {
            keyFilter.recordProbes(index, batch.rowCount(), matchCount);
        }
        completedRowCount = 0;
        long pairCount = groups == null
                ? matchCount
                : cursors.reset(groups, batch.rowCount(), getProbeRows(), getImageRows(), matchCount);
        if (buildFilter != null && isSelectionPending && buildFilter.addEvaluations(pairCount, image)) {
            // With large groups, one batch can cost more than filtering the whole image.
            return pairCount >= index.getRowCount() && groups != null ? buildFilter.whenSelected() : null;
        }
        return null;
    }

    /** Returns the most pairs of a step, and the most rows that {@link #startBatch} accepts. */
    int getMaxPairCount() {
        return maxPairCount;
    }

    /** Returns whether each probe row has at most one match. */
    boolean isUnique() {
        return usesStoredMatches || ignoresDuplicates || index.getGroups() == null;
    }

    /** Returns the number of leading rows of the batch whose pairs have all been found. */
    int getCompletedRowCount() {
        return completedRowCount;
    }

    /** Returns the probe row of each pair of the last step. */
    int[] getProbeRows() {
        return probe.getProbeRows();
    }

    /** Returns the image row of each pair of the last step. */
    int[] getImageRows() {
        return probe.getFirstRows();
    }

    /** Finds the next pairs in probe order, and returns their number. */
    int findNextPairs(Batch batch) {
        return filterPairs(
                batch, groups == null ? matchCount : cursors.nextPairs(groups, getProbeRows(), getImageRows()));
    }

    /** Does one step of setting {@code matched} to 1 for each probe row that has a pair. */
    void markMatchedRows(Batch batch, byte[] matched) {
        int[] probeRows = getProbeRows();
        int count = filterPairs(
                batch,
                groups == null
                        ? matchCount
                        : cursors.nextPairsOfUnmatchedRows(groups, matched, probeRows, getImageRows()));
        for (int pair = 0; pair < count; pair++) {
            matched[probeRows[pair]] = 1;
        }
    }

    /** Returns false if a row of {@code batch} may have several matches. */
    private boolean tryLoadStoredMatches(Batch batch) {
        Buffer matches = batch.getColumn(probeColumnCount).values();
        int[] probeRows = getProbeRows();
        int[] imageRows = getImageRows();
        int count = 0;
        for (int row = 0; row < batch.rowCount(); row++) {
            int match = (int) matches.getLong(row);
            if (match == StoredMatches.UNKNOWN) {
                return false;
            }
            probeRows[count] = row;
            imageRows[count] = match;
            count += ~match >>> 31;
        }
        groups = null;
        matchCount = count;
        completedRowCount = 0;
        return true;
    }

    private int filterPairs(Batch batch, int candidateCount) {
        completedRowCount = groups == null ? batch.rowCount() : cursors.getCompletedRowCount();
        int[] probeRows = getProbeRows();
        int[] imageRows = getImageRows();
        if (usesStoredMatches) {
            return remainingResidual.retainPairs(
                    batch, probeRows, imageRows, imageFilter.retainPairs(batch, probeRows, imageRows, candidateCount));
        }
        Buffer rowBitmap = selection.rowBitmap();
        int count =
                rowBitmap == null ? candidateCount : retainSelected(rowBitmap, probeRows, imageRows, candidateCount);
        count = keyComparison.retainPairs(batch, probeRows, imageRows, count);
        if (!selection.isExact()) {
            count = imageFilter.retainPairs(batch, probeRows, imageRows, count);
        }
        return residual.retainPairs(batch, probeRows, imageRows, count);
    }

    private static int retainSelected(Buffer rowBitmap, int[] probeRows, int[] imageRows, int count) {
        int retainedCount = 0;
        for (int pair = 0; pair < count; pair++) {
            int imageRow = imageRows[pair];
            probeRows[retainedCount] = probeRows[pair];
            imageRows[retainedCount] = imageRow;
            retainedCount += Bitmaps.getBit(rowBitmap, imageRow);
        }
        return retainedCount;
    }
}

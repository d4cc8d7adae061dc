package dev.zaffre.join;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.join.image.ColumnSection;
import dev.zaffre.join.image.Image;
import dev.zaffre.memory.Buffer;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanNode.BroadcastJoin;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs INNER and LEFT joins. When each probe row gives one output row, the probe columns pass through uncopied. */
final class PairJoinOperator extends ProbeOperator {
    /** {@code section} is absent for the image's key, which is taken from the probe key. */
    private record ImageOutput(@Nullable ColumnSection section, ScratchVector scratch) {}

    private final BroadcastJoin node;
    private final List<ImageOutput> imageOutputs = new ArrayList<>();
    /** The output of a LEFT join, where a row without a match has the image row 0 and is flagged as unmatched. */
    private final int[] outerProbeRows;

    private final int[] outerImageRows;
    private final Buffer unmatchedFlags;
    /** The first row of the input batch that a LEFT join has not emitted. */
    private int nextProbeRow;

    PairJoinOperator(JoinDefinition join, Image image, MatchFinder finder, OperatorContext context) {
        super(join.node(), finder, context);
        node = join.node();
        for (int columnIndex : node.buildOutputs()) {
            imageOutputs.add(new ImageOutput(
                    join.isEqualToProbeKey(columnIndex) ? null : image.getColumn(columnIndex),
                    new ScratchVector(node.imageTypes().get(columnIndex), context.getMemory())));
        }
        int outerCapacity = node.joinType() == JoinType.INNER ? 0 : finder.getMaxPairCount();
        outerProbeRows = new int[outerCapacity];
        outerImageRows = new int[outerCapacity];
        unmatchedFlags = context.getMemory().allocate(outerCapacity);
    }

    @Override
    protected @Nullable Batch processStep(Batch batch, boolean isFirstStep) {
        int count = finder.findNextPairs(batch);
        if (finder.isUnique() && count == batch.rowCount()) {
            return createOutput(batch, null, finder.getImageRows(), count, null);
        }
        if (node.joinType() == JoinType.INNER) {
            return createOutput(batch, finder.getProbeRows(), finder.getImageRows(), count, null);
        }
        if (finder.isUnique()) {
            scatterPairs(finder.getProbeRows(), finder.getImageRows(), count, batch.rowCount());
            return createOutput(batch, null, outerImageRows, batch.rowCount(), unmatchedFlags);
        }
        if (isFirstStep) {
            nextProbeRow = 0;
        }
        int outerCount = mergeUnmatchedRows(finder.getProbeRows(), finder.getImageRows(), count);
        return createOutput(batch, outerProbeRows, outerImageRows, outerCount, unmatchedFlags);
    }

    private void scatterPairs(int[] probeRows, int[] imageRows, int count, int rowCount) {
        Arrays.fill(outerImageRows, 0, rowCount, 0);
        unmatchedFlags.slice(0, rowCount).fill((byte) 1);
        for (int pair = 0; pair < count; pair++) {
            outerImageRows[probeRows[pair]] = imageRows[pair];
            unmatchedFlags.setByte(probeRows[pair], (byte) 0);
        }
    }

    private int mergeUnmatchedRows(int[] probeRows, int[] imageRows, int count) {
        int outerCount = 0;
        for (int pair = 0; pair < count; pair++) {
            outerCount = appendUnmatchedRows(probeRows[pair], outerCount);
            setOuterRow(outerCount++, probeRows[pair], imageRows[pair], (byte) 0);
            nextProbeRow = probeRows[pair] + 1;
        }
        return appendUnmatchedRows(finder.getCompletedRowCount(), outerCount);
    }

    private int appendUnmatchedRows(int endProbeRow, int firstOuterRow) {
        int outerCount = firstOuterRow;
        while (nextProbeRow < endProbeRow) {
            setOuterRow(outerCount++, nextProbeRow++, 0, (byte) 1);
        }
        return outerCount;
    }

    private void setOuterRow(int outerRow, int probeRow, int imageRow, byte unmatchedFlag) {
        outerProbeRows[outerRow] = probeRow;
        outerImageRows[outerRow] = imageRow;
        unmatchedFlags.setByte(outerRow, unmatchedFlag);
    }

    private @Nullable Batch createOutput(
            Batch batch, int @Nullable [] probeRows, int[] imageRows, int count, @Nullable Buffer unmatched) {
        if (count == 0) {
            return null;
        }
        List<Vector> columns = selectProbeOutputs(batch, probeRows, count);
        for (ImageOutput output : imageOutputs) {
            Vector column = output.section() != null
                    ? output.section().gather(imageRows, count, output.scratch())
                    : selectProbeKey(batch, probeRows, count, output.scratch());
            columns.add(unmatched == null ? column : addNulls(column, unmatched, count));
        }
        return new Batch(count, columns, batch.sourceId());
    }

    private Vector selectProbeKey(Batch batch, int @Nullable [] probeRows, int count, ScratchVector scratch) {
        Vector key = new Vector(
                scratch.getType(), batch.getColumn(node.probeKeys().getFirst()).values(), null, null);
        return probeRows == null ? key : scratch.gather(key, probeRows, count);
    }

    private static Vector addNulls(Vector column, Buffer unmatched, int count) {
        Buffer nulls = column.nulls();
        if (nulls == null) {
            return new Vector(column.type(), column.values(), unmatched, column.dictionary());
        }
        for (int row = 0; row < count; row++) {
            nulls.setByte(row, (byte) (nulls.getByte(row) | unmatched.getByte(row)));
        }
        return column;
    }
}

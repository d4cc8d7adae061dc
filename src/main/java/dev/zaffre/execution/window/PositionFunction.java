package dev.zaffre.execution.window;

import com.google.common.primitives.Ints;
import dev.zaffre.columnar.Vector;
import dev.zaffre.plan.WindowCall;

/** The functions whose result follows from the indexes of a row, its peers and its frame. */
final class PositionFunction implements WindowFunction {
    private final WindowCall call;
    private final ResultColumn results;
    private long denseRank;

    PositionFunction(WindowCall call, ResultColumn results) {
        this.call = call;
        this.results = results;
    }

    @Override
    public Vector evaluate(WindowSlice slice, RowRanges frames) {
        results.reset(slice.count());
        if (call.argument() == null) {
            countRows(slice, frames);
        } else {
            selectValues(slice, frames);
        }
        return results.build();
    }

    private void countRows(WindowSlice slice, RowRanges frames) {
        int[] partitionStarts = slice.partitions().starts;
        int[] peerStarts = slice.peers().starts;
        for (int index = 0; index < slice.count(); index++) {
            int row = slice.firstRow() + index;
            long result = switch (call.function()) {
                case ROW_NUMBER -> row + 1L - partitionStarts[index];
                case RANK -> peerStarts[index] + 1L - partitionStarts[index];
                case DENSE_RANK -> {
                    denseRank = row == partitionStarts[index] ? 1 : denseRank + (row == peerStarts[index] ? 1 : 0);
                    yield denseRank;
                }
                default -> (long) frames.ends[index] - frames.starts[index];
            };
            results.setWord(index, result);
        }
    }

    /** Replaces the start of each frame by the row that it selects, or by -1. */
    private void selectRows(WindowSlice slice, RowRanges frames, boolean selectsLast) {
        int rowIndex = Ints.saturatedCast(call.rowIndex());
        for (int index = 0; index < slice.count(); index++) {
            int row = selectsLast ? frames.ends[index] - 1 : frames.starts[index] + rowIndex;
            frames.starts[index] = row | (frames.ends[index] - frames.starts[index] - 1 - rowIndex) >> 31;
        }
    }

    private void selectValues(WindowSlice slice, RowRanges frames) {
        Vector argument = slice.getColumn(call.argument());
        boolean selectsLast = call.function() == WindowCall.Function.LAST_VALUE;
        if (!slice.memory().hasFiles() && argument.getWordCount() == 1) {
            selectRows(slice, frames, selectsLast);
            results.gatherWords(argument, frames.starts);
            return;
        }
        for (int index = 0; index < slice.count(); index++) {
            if (call.rowIndex() < frames.ends[index] - frames.starts[index]) {
                int row = selectsLast ? frames.ends[index] - 1 : frames.starts[index] + (int) call.rowIndex();
                results.copyValue(index, argument, row, slice.memory());
            }
        }
    }
}

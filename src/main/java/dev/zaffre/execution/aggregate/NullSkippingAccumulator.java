package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.rows.RowPages;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;

/** An accumulator that ignores NULL inputs. It removes them first, so that the kernels need not check for them. */
abstract class NullSkippingAccumulator implements Accumulator {
    private static final int HEAP_BYTES = 400;

    final int argumentIndex;
    final ScratchVector selectedValues;

    NullSkippingAccumulator(int argumentIndex, Type argumentType, MemoryContext memory) {
        memory.reserveHeap(HEAP_BYTES);
        this.argumentIndex = argumentIndex;
        selectedValues = new ScratchVector(argumentType, memory);
    }

    /** Adds the first {@code count} of {@code values}, none of which is NULL, to their groups. */
    abstract void addValues(Vector values, int count, long[] groups, RowPages stringPages);

    @Override
    public final void add(Batch batch, long[] groups, RowPages stringPages) {
        Vector argument = batch.getColumn(argumentIndex);
        Buffer nulls = argument.nulls();
        if (nulls == null) {
            addValues(argument, batch.rowCount(), groups, stringPages);
            return;
        }
        GroupScratch scratch = GroupScratch.getForThread(batch.rowCount());
        int[] selectedRows = scratch.nonNullRows;
        long[] selectedGroups = scratch.nonNullGroups;
        int count = selectRows(nulls, batch.rowCount(), groups, selectedRows, selectedGroups);
        Vector values = new Vector(argument.type(), argument.values(), null, argument.dictionary());
        addValues(selectedValues.gather(values, selectedRows, count), count, selectedGroups, stringPages);
    }

    private static int selectRows(Buffer nulls, int rowCount, long[] groups, int[] rows, long[] selectedGroups) {
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            rows[count] = row;
            selectedGroups[count] = groups[row];
            count += 1 - nulls.getByte(row);
        }
        return count;
    }
}

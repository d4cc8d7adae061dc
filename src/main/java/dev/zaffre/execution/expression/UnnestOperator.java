package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs {@link PlanNode.Unnest}. */
public final class UnnestOperator implements Operator {
    private static final long MAX_ROW_COUNT = 1_000_000_000;

    /** The letters NULL in little-endian order. */
    private static final int NULL_WORD = 0x4c4c554e;

    private final PlanNode.Unnest node;
    private final boolean readsArray;
    private final List<ScratchVector> copies;
    private final ScratchVector indexes;
    private final ScratchVector elementTexts;
    private final int[] inputRows;

    private @Nullable Batch input;
    private boolean isInputFinished;
    private int row;

    /** The rows that the input row at {@link #row} yields, and how many of them have been emitted. */
    private long rowCount;

    private long emittedCount;
    private int elementOffset;

    public UnnestOperator(PlanNode.Unnest node, OperatorContext context) {
        this.node = node;
        readsArray = node.readsArray();
        List<Type> types = node.input().getOutputTypes();
        copies = ScratchVector.createAll(node.outputs().stream().map(types::get).toList(), context.getMemory());
        indexes = new ScratchVector(Type.BIGINT, context.getMemory());
        elementTexts = new ScratchVector(Type.VARCHAR, context.getMemory());
        inputRows = new int[context.getBatchSize()];
    }

    @Override
    public boolean needsInput() {
        return input == null && !isInputFinished;
    }

    @Override
    public void addInput(Batch batch) {
        input = batch;
        row = -1;
        rowCount = 0;
        emittedCount = 0;
    }

    @Override
    public void finishInput() {
        isInputFinished = true;
    }

    @Override
    public @Nullable Batch getOutput() {
        Batch batch = input;
        if (batch == null) {
            return null;
        }
        Vector source = batch.getColumn(node.sourceIndex());
        Buffer indexValues = indexes.prepareValues(inputRows.length);
        Buffer texts = elementTexts.prepareValues(inputRows.length);
        Buffer nulls = elementTexts.prepareNulls(inputRows.length);
        int count = 0;
        for (; count < inputRows.length && findNextRow(source, batch.rowCount()); count++) {
            inputRows[count] = row;
            indexValues.setLong(count, ++emittedCount);
            if (readsArray) {
                readElement(source, count, texts, nulls);
            }
        }
        if (count == 0) {
            // The previous output has aliased the input until now.
            input = null;
            return null;
        }
        Batch repeated = ScratchVector.gatherRows(
                copies,
                new Batch(
                        batch.rowCount(),
                        node.outputs().stream().map(batch::getColumn).toList()),
                inputRows,
                count);
        List<Vector> columns = new ArrayList<>(repeated.columns());
        columns.add(new Vector(Type.BIGINT, indexValues, null, null));
        if (readsArray) {
            columns.add(new Vector(Type.VARCHAR, texts, nulls, null));
        }
        return new Batch(count, columns);
    }

    @Override
    public boolean isFinished() {
        return isInputFinished;
    }

    /** Returns false if the input batch has no more output. */
    private boolean findNextRow(Vector source, int inputRowCount) {
        while (emittedCount >= rowCount) {
            if (row + 1 >= inputRowCount) {
                return false;
            }
            row++;
            emittedCount = 0;
            elementOffset = 1;
            if (source.isNull(row)) {
                rowCount = 0;
            } else if (readsArray) {
                // The count is known once the closing brace has been read.
                rowCount = source.getStringLength(row) > "{}".length() ? MAX_ROW_COUNT : 0;
            } else {
                rowCount = source.getLong(row);
            }
            if (rowCount > MAX_ROW_COUNT) {
                throw new ZaffreException(
                        ErrorCode.INVALID_VALUE, "generate_series has more than " + MAX_ROW_COUNT + " rows");
            }
        }
        return true;
    }

    /** Reads the next element of the array's normalized text in place, so an array takes no Java heap. */
    private void readElement(Vector arrays, int outputRow, Buffer texts, Buffer nulls) {
        long array = arrays.getStringAddress(row);
        long closingBrace = array + arrays.getStringLength(row) - 1;
        boolean isQuoted = NativeMemory.getByte(array + elementOffset) == '"';
        long start = array + elementOffset + (isQuoted ? 1 : 0);
        long end = start;
        int escapeCount = 0;
        for (byte terminator = (byte) (isQuoted ? '"' : ',');
                end < closingBrace && NativeMemory.getByte(end) != terminator;
                end++) {
            if (NativeMemory.getByte(end) == '\\') {
                escapeCount++;
                end++;
            }
        }
        long length = end - start - escapeCount;
        texts.setLong(2L * outputRow, escapeCount == 0 ? start : removeEscapes(start, length));
        texts.setLong(2L * outputRow + 1, length);
        nulls.setByte(outputRow, (byte)
                (!isQuoted && length == Integer.BYTES && NativeMemory.getInt(start) == NULL_WORD ? 1 : 0));
        long delimiter = end + (isQuoted ? 1 : 0);
        elementOffset = (int) (delimiter + 1 - array);
        if (delimiter >= closingBrace) {
            rowCount = emittedCount;
        }
    }

    private long removeEscapes(long start, long length) {
        long target = elementTexts.allocateStringBytes(length);
        long source = start;
        for (long index = 0; index < length; index++, source++) {
            source += NativeMemory.getByte(source) == '\\' ? 1 : 0;
            NativeMemory.setByte(target + index, NativeMemory.getByte(source));
        }
        return target;
    }
}

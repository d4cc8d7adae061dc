package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.plan.AggregateCall;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** What an aggregation computes. Its output is the input columns {@code keys}, followed by {@code calls}. */
record Aggregation(List<Type> inputTypes, List<Integer> keys, List<AggregateCall> calls, List<Type> outputTypes) {
    List<Type> getKeyTypes() {
        return outputTypes.subList(0, keys.size());
    }

    /** Returns whether the output rows can be input again, as {@link #convertToInput} arranges them. */
    boolean acceptsOwnOutput() {
        Set<Integer> usedColumns = new HashSet<>(keys);
        for (AggregateCall call : calls) {
            if (call.function().getMergeFunction() != call.function()
                    || !usedColumns.add(call.argumentIndex())
                    || !inputTypes.get(call.argumentIndex()).equals(call.type())) {
                return false;
            }
        }
        return true;
    }

    /** Input columns that the aggregation does not read are arbitrary. */
    Batch convertToInput(Batch output) {
        List<Vector> columns = new ArrayList<>(Collections.nCopies(inputTypes.size(), output.getColumn(0)));
        for (int index = 0; index < outputTypes.size(); index++) {
            columns.set(
                    index < keys.size()
                            ? keys.get(index)
                            : calls.get(index - keys.size()).argumentIndex(),
                    output.getColumn(index));
        }
        return new Batch(output.rowCount(), columns);
    }

    /** Returns the aggregation that merges rows of this one's output. */
    Aggregation createMerge() {
        List<AggregateCall> mergeCalls = new ArrayList<>();
        for (AggregateCall call : calls) {
            mergeCalls.add(new AggregateCall(
                    call.function().getMergeFunction(), keys.size() + mergeCalls.size(), call.type()));
        }
        return new Aggregation(
                outputTypes, IntStream.range(0, keys.size()).boxed().toList(), mergeCalls, outputTypes);
    }
}

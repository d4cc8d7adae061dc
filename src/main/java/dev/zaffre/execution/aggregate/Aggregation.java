package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.AggregateCall;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** What an aggregation computes. Its output is the input columns {@code keys}, followed by {@code calls}. */
record Aggregation(List<Type> inputTypes, List<Integer> keys, List<AggregateCall> calls, List<Type> outputTypes) {
    List<Type> getKeyTypes() {
        return outputTypes.subList(0, keys.size());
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

package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.common.ArrayText;
import dev.zaffre.common.Json;
import dev.zaffre.execution.expression.function.HeapCopyingKernel;
import dev.zaffre.execution.expression.function.Invocation;
import dev.zaffre.execution.expression.function.Kernel;
import dev.zaffre.execution.expression.function.Kernels;
import dev.zaffre.execution.expression.function.Utf8;
import dev.zaffre.execution.expression.text.ExpansionLimit;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.ElementFunction;
import dev.zaffre.plan.Expression.Call;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.StringJoiner;

/** MAP_ELEMENTS. The elements of one array are a batch for the evaluator of its {@link ElementFunction}. */
record ElementMapKernel(Evaluator function, VectorBuilder elements) implements Kernel {
    static Kernel create(Call call, MemoryContext memory) {
        ElementFunction function = Json.parseText(Kernels.getLiteralText(call, 1), ElementFunction.class);
        return new HeapCopyingKernel(
                new ElementMapKernel(
                        Evaluator.create(function.bindZone(call.arguments().getLast()), memory),
                        new VectorBuilder(Type.VARCHAR, memory)),
                /* parsesArguments= */ true);
    }

    @Override
    public void apply(Invocation invocation) {
        for (int row = 0; row < invocation.rowCount(); row++) {
            if (!invocation.isNull(row)) {
                String array = mapElements(Utf8.decode(invocation.getArgument(0), row));
                invocation.setString(row, array.getBytes(StandardCharsets.UTF_8));
            }
        }
    }

    private String mapElements(String array) {
        elements.reset();
        ArrayText.readElements(array, element -> JavaValues.append(elements, element));
        int elementCount = elements.getRowCount();
        if (elementCount == 0) {
            return array;
        }
        Vector texts = function.evaluate(new Batch(elementCount, List.of(elements.build())));
        ExpansionLimit limit = new ExpansionLimit(array);
        StringJoiner result = new StringJoiner(",", "{", "}");
        for (int index = 0; index < elementCount; index++) {
            result.add(limit.countPart(Utf8.decode(texts, index)));
        }
        return result.toString();
    }
}

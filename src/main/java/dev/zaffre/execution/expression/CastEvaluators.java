package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Casts literals with one evaluator for each pair of types, because creating an evaluator costs more than casting one value. */
final class CastEvaluators {

    /** These two bound the memory that the evaluators retain. */
    private static final int MAX_EVALUATOR_COUNT = 128;

    private static final int MAX_TEXT_LENGTH = 256;

    private record Entry(VectorBuilder operand, Evaluator evaluator) {}

    private final MemoryContext memory;
    private final Map<Call, Entry> entriesByCast = new HashMap<>();

    CastEvaluators(MemoryContext memory) {
        this.memory = memory;
    }

    /** Returns the value of {@code expression} if it casts a short literal to a type of fixed width, and otherwise null. */
    @Nullable
    Literal tryEvaluate(Expression expression) {
        if (!(expression instanceof Call call)
                || call.function() != ScalarFunction.CAST
                || call.type().getLayout() == Layout.STRING
                || !(call.arguments().getFirst() instanceof Literal value)
                || value.text() == null
                || value.text().length() > MAX_TEXT_LENGTH) {
            return null;
        }
        List<Expression> arguments = new ArrayList<>(call.arguments());
        arguments.set(0, new ColumnReference(0, value.type()));
        Call cast = new Call(ScalarFunction.CAST, arguments, call.type());
        Entry entry = entriesByCast.size() < MAX_EVALUATOR_COUNT
                ? entriesByCast.computeIfAbsent(cast, this::createEntry)
                : entriesByCast.get(cast);
        if (entry == null) {
            return null;
        }
        entry.operand().reset();
        JavaValues.append(entry.operand(), value.getValue());
        Batch batch = new Batch(1, List.of(entry.operand().build()));
        return Literal.of(call.type(), JavaValues.get(entry.evaluator().evaluate(batch), 0));
    }

    private Entry createEntry(Call cast) {
        return new Entry(
                new VectorBuilder(cast.arguments().getFirst().type(), memory),
                new EvaluatorFactory(memory, /* memoizes= */ false).createEvaluator(cast));
    }
}

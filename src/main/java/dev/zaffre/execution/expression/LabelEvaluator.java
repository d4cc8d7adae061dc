package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A string literal, or a CASE whose results are such literals. It computes their dictionary codes. */
record LabelEvaluator(Evaluator codes, Type type, Dictionary dictionary) implements Evaluator {
    static boolean canEvaluate(Expression expression) {
        List<Expression> arguments = listArguments(expression);
        return arguments.size() < Dictionary.MAX_CAPACITY
                && listResultIndexes(arguments).stream().map(arguments::get).allMatch(Literal.class::isInstance);
    }

    static LabelEvaluator create(Expression expression, EvaluatorFactory factory, MemoryContext dictionaryMemory) {
        List<Expression> arguments = new ArrayList<>(listArguments(expression));
        List<Integer> resultIndexes = listResultIndexes(arguments);
        Dictionary dictionary = new Dictionary(dictionaryMemory, resultIndexes.size() + 1, Long.MAX_VALUE);
        VectorBuilder builder = new VectorBuilder(expression.type(), factory.memory());
        for (int index : resultIndexes) {
            builder.reset();
            JavaValues.append(builder, ((Literal) arguments.get(index)).getValue());
            Vector label = builder.build();
            long code = dictionary.intern(label.getStringAddress(0), label.getStringLength(0));
            arguments.set(index, Literal.of(Type.BIGINT, label.isNull(0) ? null : code));
        }
        Expression codes =
                arguments.size() == 1 ? arguments.getFirst() : new Call(ScalarFunction.CASE, arguments, Type.BIGINT);
        return new LabelEvaluator(factory.createEvaluator(codes), expression.type(), dictionary);
    }

    /** A NULL literal has the value 0, which is a code of every dictionary. */
    @Override
    public Vector evaluate(Batch batch) {
        Vector result = codes.evaluate(batch);
        return new Vector(type, result.values(), result.nulls(), dictionary);
    }

    /** Any other expression counts as a CASE that has only an ELSE result. */
    private static List<Expression> listArguments(Expression expression) {
        return expression instanceof Call call && call.function() == ScalarFunction.CASE
                ? call.arguments()
                : List.of(expression);
    }

    private static List<Integer> listResultIndexes(List<Expression> arguments) {
        int count = arguments.size();
        return IntStream.range(0, count)
                .filter(index -> index % 2 == 1 || index == count - 1)
                .boxed()
                .toList();
    }
}

package dev.zaffre.sql.binder;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expression.Untyped;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.SqlExpression.Parameter;
import dev.zaffre.sql.function.FunctionBinder;
import dev.zaffre.sql.logical.Scalars;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Binds parameters. As in PostgreSQL, the first context of an untyped one decides its type for all later ones. */
final class ParameterBinder {
    private static final Literal UNTYPED_NULL = new Literal(Type.VARCHAR, null);

    private final ParameterValues parameters;
    private final FunctionBinder functions;
    private final SequencedMap<Integer, Type> inferredTypes = new LinkedHashMap<>();
    private final Map<Integer, SuggestedType> suggestedTypes = new HashMap<>();
    private final BitSet arrayIndexes = new BitSet();
    private final long untypedValueCount;
    private int parameterCount;

    ParameterBinder(ParameterValues parameters, FunctionBinder functions) {
        this.parameters = parameters;
        this.functions = functions;
        this.untypedValueCount = parameters.values().stream()
                .filter(value -> value.type().equals(Type.VARCHAR))
                .count();
        this.parameterCount = parameters.values().size();
    }

    boolean mayInferMoreTypes() {
        return parameters.isDescribed() || inferredTypes.size() < untypedValueCount;
    }

    boolean isDescribed() {
        return parameters.isDescribed();
    }

    /** A statement is described with NULL for each parameter, so only its execution can refuse a NULL. */
    boolean mayLackValue(Expression value) {
        return parameters.isDescribed() && Scalars.isNull(value);
    }

    boolean isUntyped(SqlExpression node) {
        return node instanceof Parameter parameter && getValue(parameter).type().equals(Type.VARCHAR);
    }

    Expression bindValue(Parameter parameter) {
        return applyInferredType(parameter.index(), getValue(parameter));
    }

    boolean isArray(Parameter parameter) {
        return parameters.arraysByIndex().containsKey(parameter.index());
    }

    boolean isNull(Parameter parameter) {
        return !isArray(parameter) && getValue(parameter).text() == null;
    }

    /** Returns the elements of an array; one NULL for a NULL array, which gives ANY and ALL the same result. */
    List<Expression> bindElements(Parameter parameter) {
        arrayIndexes.set(parameter.index());
        Literal value = getValue(parameter);
        List<Literal> elements = parameters.arraysByIndex().get(parameter.index());
        if (elements == null) {
            String text = value.text();
            elements = text == null ? List.of(value) : ArrayElements.parseText(text, parameter.position());
        }
        return elements.stream()
                .map(element -> applyInferredType(parameter.index(), element))
                .toList();
    }

    /** Runs {@code firstStep} and then {@code secondStep}, but infers types as if the second had come first. */
    <T> T inferInReverseOrder(Runnable firstStep, Supplier<T> secondStep) {
        int typeCount = inferredTypes.size();
        firstStep.run();
        List<Map.Entry<Integer, Type>> deferredTypes = new ArrayList<>();
        while (inferredTypes.size() > typeCount) {
            deferredTypes.add(inferredTypes.pollLastEntry());
        }
        T result = secondStep.get();
        deferredTypes.forEach(entry -> inferredTypes.putIfAbsent(entry.getKey(), entry.getValue()));
        return result;
    }

    /** Records the type of a context of {@code parameter}. The strictest one stays, or else the first. */
    void suggestType(Parameter parameter, SuggestedType type) {
        suggestedTypes.merge(parameter.index(), type, SuggestedType::selectStricter);
    }

    List<ParameterDescription> listDescriptions() {
        return IntStream.range(0, parameterCount)
                .mapToObj(index -> new ParameterDescription(
                        inferredTypes.getOrDefault(index, getValueOrNull(index).type()),
                        arrayIndexes.get(index),
                        suggestedTypes.getOrDefault(index, new SuggestedType(Type.VARCHAR))))
                .toList();
    }

    private Expression applyInferredType(int index, Literal value) {
        if (!value.type().equals(Type.VARCHAR)) {
            return value;
        }
        Untyped untyped = new Untyped(value.text(), type -> inferredTypes.putIfAbsent(index, type));
        Type inferredType = inferredTypes.getOrDefault(index, Type.VARCHAR);
        return inferredType.equals(Type.VARCHAR) ? untyped : functions.adapt(untyped, inferredType);
    }

    private Literal getValue(Parameter parameter) {
        if (parameter.index() >= parameters.values().size() && !parameters.isDescribed()) {
            throw parameter
                    .position()
                    .createError(
                            ErrorCode.INVALID_REQUEST,
                            "Parameter $" + (parameter.index() + 1) + " has no value; the number of values is "
                                    + parameters.values().size());
        }
        parameterCount = Math.max(parameterCount, parameter.index() + 1);
        return getValueOrNull(parameter.index());
    }

    private Literal getValueOrNull(int index) {
        return index < parameters.values().size() ? parameters.values().get(index) : UNTYPED_NULL;
    }
}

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
import org.jspecify.annotations.Nullable;

/** Binds parameters. As in PostgreSQL, the first context of an untyped one decides its type for all later ones. */
final class ParameterBinder {
    private static final Literal UNTYPED_NULL = new Literal(Type.VARCHAR, null);

    private final ParameterValues parameters;
    private final FunctionBinder functions;
    private final SequencedMap<Integer, Type> inferredTypes = new LinkedHashMap<>();
    private final Map<Integer, SuggestedType> suggestedTypes = new HashMap<>();
    private final BitSet arrayIndexes = new BitSet();
    /** The parameters whose type is inferred from a concatenation with an array. */
    private final BitSet concatenatedIndexes = new BitSet();
    /** The parameters that are declared as text, and that a context has read as a date. */
    private final BitSet dateIndexes = new BitSet();

    private final long untypedValueCount;
    private int parameterCount;

    ParameterBinder(ParameterValues parameters, FunctionBinder functions) {
        this.parameters = parameters;
        this.functions = functions;
        this.untypedValueCount = IntStream.range(0, parameters.values().size())
                .filter(index -> parameters.values().get(index).type().equals(Type.VARCHAR)
                        && !parameters.declaredTypes().containsKey(index))
                .count();
        this.parameterCount = parameters.values().size();
        if (parameters.declaredTypes().containsValue(Type.UUID)
                || parameters.declaredTypes().containsValue(Type.UUID.toArrayType())) {
            functions.acceptUuidText();
        }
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
        Literal value = getValue(parameter);
        Type declaredType = findDeclaredType(parameter);
        return declaredType != null && declaredType.isArray()
                ? new Literal(declaredType, isNull(parameter) ? null : "{}")
                : applyType(parameter, value);
    }

    /** Returns whether {@code node} is a parameter whose declared type would parse its text. */
    boolean isParsed(SqlExpression node) {
        return node instanceof Parameter parameter
                && isUntyped(node)
                && ParameterValues.isParsed(parameters.declaredTypes().get(parameter.index()));
    }

    /** Returns the text that the client has sent, which is also what a comparison with a text column binds. */
    Expression bindText(Parameter parameter) {
        return new Untyped(getValue(parameter).text(), _ -> {});
    }

    /** Returns {@code value}, the binding of {@code node}, for a context that gives it no type. Only there is a UUID not its text. */
    Expression resolveUuids(SqlExpression node, Expression value) {
        Type type = findDeclaredType(node);
        return type != null && (type.isArray() ? type.getElementType() : type).equals(Type.UUID)
                ? Scalars.cast(Scalars.resolveText(value), type)
                : value;
    }

    /** Returns {@code value}, the binding of {@code node}, as one of the {@code operands} of an operator that has several meanings for a literal. */
    Expression resolveDeclaredText(String operator, SqlExpression node, Expression value, List<Expression> operands) {
        if (!(node instanceof Parameter parameter) || findDeclaredType(node) == null) {
            return value;
        }
        if (operator.equals("||")) {
            boolean isUuid = Type.UUID.equals(parameters.declaredTypes().get(parameter.index()));
            return isUuid
                            && operands.stream()
                                    .noneMatch(operand -> operand.type().isArray())
                    ? value
                    : Scalars.resolveText(value);
        }
        boolean addsDays = (operator.equals("+") || operator.equals("-"))
                && dateIndexes.get(parameter.index())
                && operands.stream().anyMatch(operand -> operand.type().isInteger());
        return addsDays ? functions.adapt(value, Type.DATE) : value;
    }

    /** Records each untyped parameter among {@code nodes}, whose bindings are {@code operands}, that is concatenated with an array. */
    void recordConcatenation(List<SqlExpression> nodes, List<Expression> operands) {
        if (operands.stream().noneMatch(operand -> operand.type().isArray())) {
            return;
        }
        for (int index = 0; index < nodes.size(); index++) {
            if (nodes.get(index) instanceof Parameter parameter && operands.get(index) instanceof Untyped) {
                concatenatedIndexes.set(parameter.index());
            }
        }
    }

    private @Nullable Type findDeclaredType(SqlExpression node) {
        Type type =
                node instanceof Parameter parameter ? parameters.declaredTypes().get(parameter.index()) : null;
        if (type == null || parameters.use() == ParameterValues.Use.NEW_TABLE) {
            return type;
        }
        if (type.equals(Type.UUID.toArrayType())) {
            return Type.VARCHAR.toArrayType();
        }
        return type.equals(Type.UUID) ? Type.VARCHAR : type;
    }

    /** Returns whether the value is an array whose type follows from {@link #bindElements}. */
    boolean isArray(Parameter parameter) {
        List<Literal> elements = parameters.arraysByIndex().get(parameter.index());
        return elements != null
                && !(elements.isEmpty() && parameters.declaredTypes().containsKey(parameter.index()));
    }

    boolean isNull(Parameter parameter) {
        return !parameters.arraysByIndex().containsKey(parameter.index())
                && getValue(parameter).text() == null;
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
        return elements.stream().map(element -> applyType(parameter, element)).toList();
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
                        concatenatedIndexes.get(index),
                        suggestedTypes.getOrDefault(index, new SuggestedType(Type.VARCHAR))))
                .toList();
    }

    /** Declared text converts like a literal in a context that takes no text, because drivers declare every string so. */
    private Expression applyType(Parameter parameter, Literal value) {
        if (!value.type().equals(Type.VARCHAR)) {
            return value;
        }
        Type declaredType = parameters.declaredTypes().get(parameter.index());
        if (declaredType == null) {
            return applyInferredType(parameter.index(), value);
        }
        Type type = declaredType.isArray() ? declaredType.getElementType() : declaredType;
        if (type.equals(Type.VARCHAR) || type.equals(Type.UUID)) {
            return new Untyped(value.text(), contextType -> {
                if (contextType.equals(Type.DATE)) {
                    dateIndexes.set(parameter.index());
                }
            });
        }
        return functions.bindDeclared(value, type);
    }

    private Expression applyInferredType(int index, Literal value) {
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

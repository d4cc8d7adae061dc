package dev.zaffre.sql.binder;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expression.Untyped;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.SqlExpression.BinaryOperation;
import dev.zaffre.sql.ast.SqlExpression.CaseExpression;
import dev.zaffre.sql.ast.SqlExpression.FunctionCall;
import dev.zaffre.sql.ast.SqlExpression.Parameter;
import dev.zaffre.sql.ast.SqlExpression.UnaryOperation;
import dev.zaffre.sql.ast.SqlExpression.WhenClause;
import dev.zaffre.sql.binder.SuggestedType.Conversion;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Types;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Derives the type in which a Flight SQL client should send a parameter, from the call around it. */
record TypeSuggestions(ColumnRegistry columns) {
    private static final SuggestedType DIVIDED_NUMBER = new SuggestedType(Type.DOUBLE, Conversion.DIVIDED);

    private static final SuggestedType EXACT_NUMBER = new SuggestedType(Type.DOUBLE, Conversion.EXACT);
    private static final Set<String> EQUALITY_NAMES = Set.of("=", "<>", "in", "is not distinct from");
    private static final Set<String> SCALING_NAMES = Set.of("*", "/");
    private static final Set<String> COMPUTING_NAMES =
            Set.of("+", "-", "*", "/", "%", "mod", "coalesce", "nullif", "greatest", "least");

    /** Whether a double can hold each value of an exact number. */
    private enum Magnitude {
        SMALL,
        UNKNOWN,
        LARGE
    }

    /** Returns the type for a parameter that is cast to {@code target}. The cast, not the driver, must round it, and
     * only text carries every NUMERIC through the JDBC driver. */
    static SuggestedType deriveCastType(Type target) {
        if (target.equals(Type.UUID) || target.equals(Type.NUMERIC)) {
            return new SuggestedType(Type.VARCHAR);
        }
        return target.isExactNumeric() && fitsDouble(target) ? EXACT_NUMBER : new SuggestedType(target);
    }

    /** Suggests a type for each parameter among {@code nodes}, which are bound to the {@code values} of the call {@code name}. */
    static void recordCall(BindContext context, String name, List<SqlExpression> nodes, List<Expression> values) {
        ParameterBinder parameters = context.parameters;
        if (!parameters.isDescribed()) {
            return;
        }
        List<Expression> operands = Streams.zip(
                        nodes.stream(),
                        values.stream(),
                        (node, value) -> parameters.isUntyped(node) ? new Untyped(null, null) : value)
                .toList();
        TypeSuggestions suggestions = new TypeSuggestions(context.columns);
        List<Integer> indexes = name.equals("case")
                ? listResultIndexes(nodes.size())
                : IntStream.range(0, nodes.size()).boxed().toList();
        Supplier<Optional<SuggestedType>> commonType =
                Suppliers.memoize(() -> suggestions.deriveOperandType(name, Lists.transform(indexes, operands::get)));
        for (int index : indexes) {
            if (!(nodes.get(index) instanceof Parameter parameter)) {
                continue;
            }
            if (name.equals("substring") && index > 0) {
                parameters.suggestType(parameter, EXACT_NUMBER);
            } else if (name.equals("case") || isComparison(name) || COMPUTING_NAMES.contains(name)) {
                commonType
                        .get()
                        .ifPresent(type -> parameters.suggestType(
                                parameter,
                                new SuggestedType(
                                        type.type(), type.conversion(), isDateOrInteger(name, operands, index))));
            }
        }
        if (isIntegerDivision(name, operands)) {
            nodes.stream()
                    .flatMap(TypeSuggestions::findNumericParameters)
                    .forEach(parameter -> parameters.suggestType(parameter, DIVIDED_NUMBER));
        }
    }

    /** Returns whether the call {@code name} truncates if its untyped operands are integers. */
    private static boolean isIntegerDivision(String name, List<Expression> operands) {
        return name.equals("/")
                && !operands.stream().allMatch(Untyped.class::isInstance)
                && operands.stream()
                        .allMatch(operand ->
                                operand instanceof Untyped || operand.type().isInteger());
    }

    /** Returns the parameters in {@code node} whose numeric types determine its type. */
    private static Stream<Parameter> findNumericParameters(SqlExpression node) {
        if (node instanceof Parameter parameter) {
            return Stream.of(parameter);
        }
        Stream<SqlExpression> terms = switch (Syntax.expandSynonym(node)) {
            case CaseExpression choice ->
                Stream.concat(
                        choice.clauses().stream().map(WhenClause::result), Stream.ofNullable(choice.elseResult()));
            case UnaryOperation operation -> Stream.of(operation.operand());
            case BinaryOperation operation
            when COMPUTING_NAMES.contains(operation.operator()) -> Stream.of(operation.left(), operation.right());
            case FunctionCall call
            when COMPUTING_NAMES.contains(FunctionNames.getName(call)) -> call.arguments().stream();
            default -> Stream.empty();
        };
        return terms.flatMap(TypeSuggestions::findNumericParameters);
    }

    /** Returns whether the call is {@code date - ?}, or adds a variable number of days to the parameter. */
    private static boolean isDateOrInteger(String name, List<Expression> operands, int index) {
        Expression last = operands.getLast();
        return index == 0
                ? (name.equals("+") || name.equals("-")) && last.type().isInteger() && !(last instanceof Literal)
                : name.equals("-") && operands.getFirst().type().equals(Type.DATE);
    }

    /** The operands of CASE are pairs of a condition and a result, and then the result of ELSE. */
    private static List<Integer> listResultIndexes(int operandCount) {
        return IntStream.range(0, operandCount)
                .filter(index -> index % 2 == 1 || index == operandCount - 1)
                .boxed()
                .toList();
    }

    private Optional<SuggestedType> deriveOperandType(String name, List<Expression> operands) {
        List<Expression> typedOperands = operands.stream()
                .filter(operand -> !(operand instanceof Untyped))
                .toList();
        return typedOperands.stream().findFirst().map(Expression::type).map(type -> {
            if (Types.isNumeric(type)) {
                return deriveNumberType(name, typedOperands);
            }
            return name.equals("+") && Types.isTemporal(type) ? EXACT_NUMBER : new SuggestedType(type);
        });
    }

    /** Keeps the operands' own type where a value is more likely to need all its digits than to have a fraction. */
    private SuggestedType deriveNumberType(String name, List<Expression> operands) {
        if (operands.stream()
                .anyMatch(operand -> Types.isApproximate(operand.type()) || !Types.isNumeric(operand.type()))) {
            return new SuggestedType(Type.DOUBLE);
        }
        Expression largest = Collections.max(operands, Comparator.comparing(this::estimateMagnitude));
        SuggestedType ownType = new SuggestedType(largest.type());
        return switch (estimateMagnitude(largest)) {
            case SMALL -> isComparison(name) ? new SuggestedType(Type.DOUBLE, Conversion.COMPARED) : EXACT_NUMBER;
            case UNKNOWN -> {
                if (EQUALITY_NAMES.contains(name)) {
                    yield operands.stream().allMatch(this::hasSmallInputs) ? EXACT_NUMBER : ownType;
                }
                yield isComparison(name) ? new SuggestedType(Type.DOUBLE, Conversion.RANGE_BOUND) : EXACT_NUMBER;
            }
            case LARGE -> {
                if (largest.type().equals(Type.NUMERIC) && EQUALITY_NAMES.contains(name)) {
                    yield deriveCastType(Type.NUMERIC);
                }
                yield SCALING_NAMES.contains(name) && largest.type().isInteger() ? EXACT_NUMBER : ownType;
            }
        };
    }

    /** Returns whether {@code number} is small, or a sum or remainder of small numbers, and so is no large key. */
    private boolean hasSmallInputs(Expression number) {
        if (number instanceof ColumnReference column
                && columns.findDefinition(column) instanceof Call definition
                && definition.function() == ScalarFunction.EXTRACT) {
            return true;
        }
        if (!(number instanceof Call call) || fitsDouble(number.type())) {
            return number.type().isExactNumeric() && estimateMagnitude(number) == Magnitude.SMALL;
        }
        return switch (call.function()) {
            case MODULO -> call.arguments().stream().anyMatch(this::hasSmallInputs);
            case ADD, SUBTRACT, DIVIDE, NEGATE, COALESCE ->
                call.arguments().stream().allMatch(this::hasSmallInputs);
            default -> call.function() == ScalarFunction.EXTRACT;
        };
    }

    private Magnitude estimateMagnitude(Expression number) {
        if (fitsDouble(number.type())) {
            return Magnitude.SMALL;
        }
        if (number instanceof Literal literal) {
            String text = literal.text();
            return text == null || new BigDecimal(text).precision() <= SuggestedType.DOUBLE_DIGIT_COUNT
                    ? Magnitude.SMALL
                    : Magnitude.LARGE;
        }
        ColumnRegistry.Origin origin = columns.findOrigin(number);
        if (origin == null) {
            return Magnitude.UNKNOWN;
        }
        Literal minimum = origin.column().minimum();
        Literal maximum = origin.column().maximum();
        if (minimum == null || maximum == null) {
            return number.type().isInteger() ? Magnitude.UNKNOWN : Magnitude.LARGE;
        }
        return Collections.max(List.of(estimateMagnitude(minimum), estimateMagnitude(maximum)));
    }

    private static boolean fitsDouble(Type exactType) {
        return exactType.isInteger()
                ? !exactType.equals(Type.BIGINT)
                : exactType.isExactNumeric() && exactType.precision() <= SuggestedType.DOUBLE_DIGIT_COUNT;
    }

    private static boolean isComparison(String name) {
        return name.matches("[<>]=?") || EQUALITY_NAMES.contains(name) || name.contains("between");
    }
}

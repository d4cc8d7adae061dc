package dev.zaffre.sql.binder;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Types;
import dev.zaffre.sql.parser.Operation;
import dev.zaffre.sql.parser.ParameterType;
import dev.zaffre.sql.parser.ParameterType.Conversion;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.rex.RexNode;

/** Derives the type in which a Flight SQL client should send a parameter, from the call around it. */
record ParameterTypes(ColumnRegistry columns) {
    static final ParameterType CONDITION = new ParameterType(Type.BOOLEAN);
    static final ParameterType DIVIDED_NUMBER = new ParameterType(Type.DOUBLE, Conversion.DIVIDED);

    private static final ParameterType EXACT_NUMBER = new ParameterType(Type.DOUBLE, Conversion.EXACT);
    private static final Set<String> LOGICAL_NAMES = Set.of(Operation.CONDITION, "and", "or", "not");
    private static final Set<String> EQUALITY_NAMES =
            Set.of("=", "<>", "!=", "in", "not in", "is distinct from", "is not distinct from");
    private static final Set<String> SCALING_NAMES = Set.of("*", "/");
    private static final Set<String> COMPUTING_NAMES =
            Set.of("+", "-", "*", "/", "%", "mod", "coalesce", "nullif", "greatest", "least");

    /** Whether a double can hold each value of an exact number. */
    private enum Magnitude {
        SMALL,
        UNKNOWN,
        LARGE
    }

    /** Returns the type for a parameter that is cast to {@code target}. The cast, not the driver, must round it. */
    static ParameterType deriveCastType(Type target) {
        if (target.equals(Type.UUID)) {
            return new ParameterType(Type.VARCHAR);
        }
        return target.isExactNumeric() && fitsDouble(target) ? EXACT_NUMBER : new ParameterType(target);
    }

    static boolean unifiesOperands(String name) {
        return isComparison(name) || COMPUTING_NAMES.contains(name);
    }

    /** Returns whether the call {@code name} truncates if its untyped operands are integers. */
    static boolean isIntegerDivision(String name, List<Expression> operands) {
        return name.equals("/")
                && !operands.stream().allMatch(Coercions::isUntyped)
                && operands.stream()
                        .allMatch(operand ->
                                Coercions.isUntyped(operand) || operand.type().isInteger());
    }

    /** Returns the operands below {@code node} whose numeric types determine its type. */
    static Stream<RexNode> findNumericTerms(RexNode node) {
        List<RexNode> operands = ExpressionBinder.getOperands(node);
        if (ExpressionBinder.hasName(node, "case")) {
            return listResultIndexes(operands.size()).stream()
                    .map(operands::get)
                    .flatMap(ParameterTypes::findNumericTerms);
        }
        return ExpressionBinder.findOperation(node) instanceof Operation.Named named
                        && COMPUTING_NAMES.contains(named.name())
                ? operands.stream().flatMap(ParameterTypes::findNumericTerms)
                : Stream.of(node);
    }

    /** Returns the type for the operand at {@code index} of the call {@code name}, if the call implies one. */
    Optional<ParameterType> deriveType(String name, List<Expression> operands, int index) {
        if (name.equals("case")) {
            return deriveCaseType(operands, index);
        }
        if (LOGICAL_NAMES.contains(name)) {
            return Optional.of(CONDITION);
        }
        if (name.equals("substring") && index > 0) {
            return Optional.of(EXACT_NUMBER);
        }
        return unifiesOperands(name)
                ? deriveOperandType(name, operands)
                        .map(type -> new ParameterType(
                                type.type(), type.conversion(), isDateOrInteger(name, operands, index)))
                : Optional.empty();
    }

    /** Returns whether the call is {@code date - ?}, or adds a variable number of days to the parameter. */
    private static boolean isDateOrInteger(String name, List<Expression> operands, int index) {
        Expression last = operands.getLast();
        return index == 0
                ? (name.equals("+") || name.equals("-")) && last.type().isInteger() && !(last instanceof Literal)
                : name.equals("-") && operands.getFirst().type().equals(Type.DATE);
    }

    /** The operands of CASE are pairs of a condition and a result, and then the result of ELSE. */
    static List<Integer> listResultIndexes(int operandCount) {
        return IntStream.range(0, operandCount)
                .filter(index -> index % 2 == 1 || index == operandCount - 1)
                .boxed()
                .toList();
    }

    private Optional<ParameterType> deriveCaseType(List<Expression> operands, int index) {
        List<Integer> resultIndexes = listResultIndexes(operands.size());
        return resultIndexes.contains(index)
                ? deriveOperandType(
                        "case", resultIndexes.stream().map(operands::get).toList())
                : Optional.of(CONDITION);
    }

    private Optional<ParameterType> deriveOperandType(String name, List<Expression> operands) {
        List<Expression> typedOperands = operands.stream()
                .filter(operand -> !Coercions.isUntyped(operand))
                .toList();
        return typedOperands.stream().findFirst().map(Expression::type).map(type -> {
            if (Types.isNumeric(type)) {
                return deriveNumberType(name, typedOperands);
            }
            return name.equals("+") && Types.isTemporal(type) ? EXACT_NUMBER : new ParameterType(type);
        });
    }

    /** Keeps the operands' own type where a value is more likely to need all its digits than to have a fraction. */
    private ParameterType deriveNumberType(String name, List<Expression> operands) {
        if (!operands.stream().allMatch(operand -> operand.type().isExactNumeric())) {
            return new ParameterType(Type.DOUBLE);
        }
        Expression largest = Collections.max(operands, Comparator.comparing(this::estimateMagnitude));
        ParameterType ownType = new ParameterType(largest.type());
        return switch (estimateMagnitude(largest)) {
            case SMALL -> isComparison(name) ? new ParameterType(Type.DOUBLE, Conversion.COMPARED) : EXACT_NUMBER;
            case UNKNOWN -> {
                if (EQUALITY_NAMES.contains(name)) {
                    yield operands.stream().allMatch(this::hasSmallInputs) ? EXACT_NUMBER : ownType;
                }
                yield isComparison(name) ? new ParameterType(Type.DOUBLE, Conversion.RANGE_BOUND) : EXACT_NUMBER;
            }
            case LARGE -> SCALING_NAMES.contains(name) && largest.type().isInteger() ? EXACT_NUMBER : ownType;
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
            return text == null || new BigDecimal(text).precision() <= ParameterType.DOUBLE_DIGIT_COUNT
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
                : exactType.precision() <= ParameterType.DOUBLE_DIGIT_COUNT;
    }

    static boolean isComparison(String name) {
        return Operators.isComparison(name) || EQUALITY_NAMES.contains(name) || name.contains("between");
    }
}

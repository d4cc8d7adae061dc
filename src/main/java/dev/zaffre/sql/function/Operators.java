package dev.zaffre.sql.function;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.Scalars.FALSE;
import static dev.zaffre.sql.logical.Scalars.and;
import static dev.zaffre.sql.logical.Scalars.call;
import static dev.zaffre.sql.logical.Scalars.cast;
import static dev.zaffre.sql.logical.Scalars.coalesce;
import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static dev.zaffre.sql.logical.Scalars.isCall;
import static dev.zaffre.sql.logical.Scalars.not;
import static dev.zaffre.sql.logical.Scalars.or;
import static dev.zaffre.sql.logical.Scalars.toLiteral;
import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;
import static dev.zaffre.sql.logical.SqlErrors.createUnsupportedError;
import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Type;
import dev.zaffre.execution.expression.function.Uuids;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expression.Untyped;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.ComparisonKeys;
import dev.zaffre.sql.logical.Comparisons;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.Types;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds the operators and conditional expressions, by their symbols or lower-case keywords. */
record Operators(Coercions coercions) {
    private static final Map<String, ScalarFunction> COMPARISONS = Map.of(
            "=", ScalarFunction.EQUAL,
            "<>", ScalarFunction.NOT_EQUAL,
            "<", ScalarFunction.LESS_THAN,
            "<=", ScalarFunction.LESS_THAN_OR_EQUAL,
            ">", ScalarFunction.GREATER_THAN,
            ">=", ScalarFunction.GREATER_THAN_OR_EQUAL,
            "is not distinct from", ScalarFunction.IS_NOT_DISTINCT_FROM);
    private static final Map<String, ScalarFunction> ARITHMETIC = Map.of(
            "+", ScalarFunction.ADD,
            "-", ScalarFunction.SUBTRACT,
            "*", ScalarFunction.MULTIPLY,
            "/", ScalarFunction.DIVIDE,
            "%", ScalarFunction.MODULO);

    private static final Set<ScalarFunction> EQUALITIES =
            Set.of(ScalarFunction.EQUAL, ScalarFunction.NOT_EQUAL, ScalarFunction.IS_NOT_DISTINCT_FROM);

    Expression bind(String name, List<Expression> operands) {
        ScalarFunction comparison = COMPARISONS.get(name);
        if (comparison != null) {
            return compare(comparison, operands.getFirst(), operands.getLast());
        }
        ScalarFunction arithmetic = ARITHMETIC.get(name);
        if (arithmetic != null) {
            return operands.size() == 1
                    ? bindSign(name, operands.getFirst())
                    : bindArithmetic(arithmetic, operands.getFirst(), operands.getLast());
        }
        return switch (name) {
            case "and" -> and(operands.stream().map(this::toBoolean).toList());
            case "or" -> or(operands.stream().map(this::toBoolean).toList());
            case "not" -> not(toBoolean(operands.getFirst()));
            case "is null" -> createPredicate(ScalarFunction.IS_NULL, operands.getFirst());
            case "is unknown" -> createPredicate(ScalarFunction.IS_NULL, toBoolean(operands.getFirst()));
            case "is true" -> coalesce(toBoolean(operands.getFirst()), FALSE);
            case "is false" -> coalesce(not(toBoolean(operands.getFirst())), FALSE);
            case "is distinct from" -> not(bind("is not distinct from", operands));
            case "between", "between symmetric" -> bindBetween(operands, name.endsWith("symmetric"));
            case "in" -> compareWithList(operands.getFirst(), operands.subList(1, operands.size()));
            case "in array" -> compareWithArray(operands.getFirst(), operands.subList(1, operands.size()));
            case "like", "ilike" -> bindLike(operands, name.equals("ilike"));
            case "~" -> bindFunction("regexp_like", operands);
            case "~*" ->
                bind("~", List.of(operands.getFirst(), bind("||", List.of(toLiteral("(?i)"), operands.getLast()))));
            case "!~", "!~*" -> not(bind(name.substring(1), operands));
            case "^" -> bindFunction("power", operands);
            case "at time zone" -> bindFunction("timezone", operands.reversed());
            case "||" ->
                operands.stream().anyMatch(operand -> operand.type().isArray())
                        ? ArrayFunctions.bindConcatenation(new Arguments(name, operands, coercions))
                        : bindConcatenation(operands);
            case "->", "->>", "#>", "#>>" -> JsonFunctions.bindExtraction(new Arguments(name, operands, coercions));
            case "?" -> bindFunction("jsonb_exists", operands);
            case "?|" -> bindFunction("jsonb_exists_any", operands);
            case "?&" -> bindFunction("jsonb_exists_all", operands);
            case "<@" -> bind("@>", operands.reversed());
            case "@>", "&&" -> ArrayFunctions.bindContainment(new Arguments(name, operands, coercions));
            case "&", "|" -> bindBitwise(name, coercions.unify(operands));
            case "case" -> bindCase(operands);
            default -> throw createInvalidError("Unknown function or operator '" + name + "'");
        };
    }

    Expression compareRows(String operator, List<? extends Expression> left, List<? extends Expression> right) {
        if (left.size() != right.size()) {
            throw createInvalidError("Cannot compare " + left.size() + " columns with " + right.size());
        }
        List<Expression> firstFields = List.of(left.getFirst(), right.getFirst());
        if (left.size() == 1) {
            return bind(operator, firstFields);
        }
        Expression rest = compareRows(operator, left.subList(1, left.size()), right.subList(1, right.size()));
        return switch (operator) {
            case "=", "is not distinct from" -> and(List.of(bind(operator, firstFields), rest));
            case "<>" -> or(List.of(bind(operator, firstFields), rest));
            default ->
                or(List.of(bind(operator.substring(0, 1), firstFields), and(List.of(bind("=", firstFields), rest))));
        };
    }

    private Expression bindFunction(String name, List<Expression> arguments) {
        return Functions.bind(new Arguments(name, arguments, coercions));
    }

    private Expression compare(ScalarFunction operator, Expression left, Expression right) {
        if (left.type().equals(Type.VARCHAR)
                && !Coercions.isUntyped(left)
                && right instanceof Literal
                && right.type().equals(Type.BOOLEAN)) {
            // A flag in the names of partition directories is imported as text.
            return compare(operator, cast(left, Type.BOOLEAN), right);
        }
        List<Expression> values = coercions.makeCompatible(left, right);
        if (!EQUALITIES.contains(operator)) {
            Types.requireOrdered(values.getFirst());
        }
        Expression comparison = createPredicate(
                operator, ComparisonKeys.toKey(values.getFirst()), ComparisonKeys.toKey(values.getLast()));
        List<Expression> operands = Coercions.isUntyped(left) ? List.of(right, left) : List.of(left, right);
        if (!operands.getFirst().type().equals(Type.VARBINARY) || !isUuidText(operands.getLast())) {
            return comparison;
        }
        // A column without a Parquet annotation may hold either the 16 bytes or the 36 characters.
        Expression uuidBytes = cast(cast(operands.getLast(), Type.UUID), Type.VARBINARY);
        List<Expression> comparisons = List.of(comparison, createPredicate(operator, operands.getFirst(), uuidBytes));
        return switch (operator) {
            case EQUAL, IS_NOT_DISTINCT_FROM -> or(comparisons);
            case NOT_EQUAL -> and(comparisons);
            default -> comparison;
        };
    }

    private static boolean isUuidText(Expression value) {
        return Coercions.isUntyped(value) && Uuids.isCanonicalText(String.valueOf(Coercions.getText(value)));
    }

    /** The elements of an array have a common type among themselves, so exact numbers widen a REAL, unlike in a list. */
    private Expression compareWithArray(Expression value, List<Expression> elements) {
        Type type = findMemberType(elements);
        if (type == null) {
            return compareWithList(value, elements);
        }
        return compareWithMembers(
                value.type().equals(Type.REAL) && Types.isExact(type)
                        ? cast(value, Type.DOUBLE)
                        : coercions.adapt(value, type),
                elements.stream().map(element -> adaptMember(element, type)).toList());
    }

    /** Returns {@code value IN (candidates)}. As in PostgreSQL, several constants have a common type with the value. */
    private Expression compareWithList(Expression value, List<Expression> candidates) {
        Map<Boolean, List<Expression>> candidatesByConstancy = candidates.stream()
                .collect(Collectors.partitioningBy(candidate -> Scalars.resolveText(candidate) instanceof Literal));
        List<Expression> constants = requireNonNull(candidatesByConstancy.get(true));
        Type type = constants.size() > 1 ? findMemberType(concatenate(List.of(value), constants)) : null;
        if (type == null) {
            return compareWithMembers(value, candidates);
        }
        return or(List.of(
                compareWithMembers(
                        adaptMember(value, type),
                        constants.stream()
                                .map(constant -> adaptMember(constant, type))
                                .toList()),
                compareWithMembers(value, requireNonNull(candidatesByConstancy.get(false)))));
    }

    /** Returns the common type of those {@code values} that have a type, if they are all numbers or all times. */
    private @Nullable Type findMemberType(List<Expression> values) {
        List<Expression> typedValues =
                values.stream().filter(value -> !Coercions.isUntyped(value)).toList();
        boolean haveCommonType = typedValues.stream().allMatch(value -> Types.isNumeric(value.type()))
                || typedValues.stream().allMatch(value -> Types.isTemporal(value.type()));
        return haveCommonType && !typedValues.isEmpty() ? coercions.findCommonType(typedValues) : null;
    }

    /** Only a conversion to REAL can change the outcome for a value that has a type. */
    private Expression adaptMember(Expression value, Type type) {
        return type.equals(Type.REAL) ? coercions.convert(value, type) : coercions.adapt(value, type);
    }

    private Expression compareWithMembers(Expression value, List<Expression> members) {
        Expression key = ComparisonKeys.toKey(value);
        Set<Expression> literals = new LinkedHashSet<>();
        List<Expression> alternatives = new ArrayList<>();
        for (Expression member : members) {
            Expression equality = compare(ScalarFunction.EQUAL, value, member);
            List<Literal> values = Comparisons.listEqualValues(equality);
            if (!values.isEmpty() && ((Call) equality).arguments().getFirst().equals(key)) {
                literals.addAll(values);
            } else {
                alternatives.add(equality);
            }
        }
        if (!literals.isEmpty()) {
            ScalarFunction function = literals.size() == 1 ? ScalarFunction.EQUAL : ScalarFunction.IN;
            alternatives.addFirst(call(function, Type.BOOLEAN, concatenate(List.of(key), literals)));
        }
        return or(alternatives);
    }

    private Expression toBoolean(Expression value) {
        return coercions.coerce(value, Type.BOOLEAN);
    }

    private static Expression bindBitwise(String name, List<Expression> operands) {
        Type type = operands.getFirst().type();
        if (!type.isInteger()) {
            throw createInvalidError("The operator " + name + " requires integers, not " + type);
        }
        return call(name.equals("&") ? ScalarFunction.BITWISE_AND : ScalarFunction.BITWISE_OR, type, operands);
    }

    private Expression bindSign(String sign, Expression operand) {
        Expression value = operand.type().equals(Type.INTERVAL) ? operand : coercions.requireNumber(operand);
        return sign.equals("+") ? value : Arithmetic.negate(value);
    }

    private Expression bindArithmetic(ScalarFunction operator, Expression left, Expression right) {
        if (left.type().equals(Type.TIME) || right.type().equals(Type.TIME)) {
            return new TimeArithmetic(coercions).bindTimeOfDay(operator, left, right);
        }
        if (TimeArithmetic.isTimeOrInterval(left) || TimeArithmetic.isTimeOrInterval(right)) {
            return new TimeArithmetic(coercions).bind(operator, left, right);
        }
        Expression first =
                coercions.requireNumber(Coercions.isUntyped(right) ? left : coercions.adapt(left, right.type()));
        return Arithmetic.bind(operator, first, coercions.requireNumber(coercions.adapt(right, first.type())));
    }

    /** A parameter has one type in all comparisons, whereas a literal takes that of each bound. */
    private Expression bindBetween(List<Expression> operands, boolean isSymmetric) {
        Expression first = operands.get(1);
        Expression last = operands.get(2);
        Expression operand = operands.getFirst();
        Expression value = Coercions.isParameter(operand) && !Coercions.isUntyped(first)
                ? coercions.adapt(operand, first.type())
                : operand;
        Expression isInRange = compareWithRange(value, first, last);
        return isSymmetric ? or(List.of(isInRange, compareWithRange(value, last, first))) : isInRange;
    }

    private Expression compareWithRange(Expression value, Expression low, Expression high) {
        return and(List.of(bind(">=", List.of(value, low)), bind("<=", List.of(value, high))));
    }

    private Expression bindLike(List<Expression> operands, boolean ignoresCase) {
        Expression escape = operands.size() > 2 ? coercions.adapt(operands.get(2), Type.VARCHAR) : toLiteral("\\");
        if (!(escape instanceof Literal literal)
                || !Coercions.isUntyped(literal)
                || Objects.requireNonNullElse(literal.text(), "").codePoints().count() > 1) {
            throw createInvalidError("ESCAPE requires a constant of at most one character");
        }
        if (ignoresCase
                && Objects.requireNonNullElse(literal.text(), "").codePoints().anyMatch(Character::isLetter)) {
            throw createUnsupportedError(
                    "ILIKE with the letter '" + literal.text() + "' as its ESCAPE is not supported");
        }
        return call(
                ScalarFunction.LIKE,
                Type.BOOLEAN,
                Stream.of(operands.get(0), operands.get(1), escape)
                        .map(operand -> coercions.coerce(operand, Type.VARCHAR))
                        .map(operand -> ignoresCase ? call(ScalarFunction.LOWER, Type.VARCHAR, operand) : operand)
                        .toList());
    }

    private Expression bindConcatenation(List<Expression> values) {
        if (values.stream().anyMatch(value -> value.type().equals(Type.JSONB))
                && values.stream().allMatch(this::isJsonOperand)) {
            throw createUnsupportedError("The operator || of JSONB values is not supported");
        }
        boolean hasText =
                values.stream().anyMatch(value -> value.type().equals(Type.VARCHAR) && !(value instanceof Untyped));
        List<Expression> operands = hasText
                ? values
                : values.stream()
                        .map(value -> coercions.fitDeclared(value, Type.VARCHAR))
                        .toList();
        List<Type> types = operands.stream().map(Expression::type).toList();
        if (types.contains(Type.JSONB)) {
            // As in PostgreSQL, a literal beside a JSONB must be JSON.
            operands.stream().filter(Untyped.class::isInstance).forEach(operand -> {
                var _ = coercions.convert(operand, Type.JSONB);
            });
        }
        List<Expression> typedOperands = operands.stream()
                .filter(operand -> !(operand instanceof Untyped))
                .toList();
        if (typedOperands.stream().allMatch(operand -> operand.type().kind() == Type.Kind.VARBINARY)
                && (types.contains(Type.VARBINARY) || !types.contains(Type.VARCHAR))) {
            return call(
                    ScalarFunction.CONCAT,
                    Type.VARBINARY,
                    operands.stream()
                            .map(operand -> coercions.coerce(operand, Type.VARBINARY))
                            .toList());
        }
        if (!types.contains(Type.VARCHAR)) {
            throw createInvalidError("The operator || requires a string, not " + types);
        }
        return call(
                ScalarFunction.CONCAT,
                Type.VARCHAR,
                operands.stream()
                        .map(operand -> coercions.convert(operand, Type.VARCHAR))
                        .flatMap(part -> isCall(part, ScalarFunction.CONCAT)
                                ? ((Call) part).arguments().stream()
                                : Stream.of(part))
                        .toList());
    }

    private boolean isJsonOperand(Expression value) {
        return value.type().equals(Type.JSONB)
                || (value instanceof Untyped
                        && (Scalars.isNull(value)
                                || !Scalars.isNull(call(ScalarFunction.TRY_CAST, Type.JSONB, value))));
    }

    private Expression bindCase(List<Expression> operands) {
        int lastIndex = operands.size() - 1;
        List<Expression> results = coercions.unify(IntStream.rangeClosed(0, lastIndex)
                .filter(index -> index % 2 == 1 || index == lastIndex)
                .mapToObj(operands::get)
                .toList());
        List<Expression> arguments = IntStream.rangeClosed(0, lastIndex)
                .mapToObj(index ->
                        index % 2 == 1 || index == lastIndex ? results.get(index / 2) : toBoolean(operands.get(index)))
                .toList();
        return call(ScalarFunction.CASE, results.getFirst().type(), arguments);
    }
}

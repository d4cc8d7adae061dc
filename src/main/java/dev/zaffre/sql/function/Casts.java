package dev.zaffre.sql.function;

import static dev.zaffre.columnar.Type.VARCHAR;
import static dev.zaffre.sql.logical.Scalars.call;
import static dev.zaffre.sql.logical.Scalars.cast;
import static dev.zaffre.sql.logical.Scalars.coalesce;
import static dev.zaffre.sql.logical.Scalars.createCase;
import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static dev.zaffre.sql.logical.Scalars.toLiteral;
import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;
import static dev.zaffre.sql.logical.SqlErrors.createUnsupportedError;

import dev.zaffre.columnar.Interval;
import dev.zaffre.columnar.Type;
import dev.zaffre.execution.expression.function.IntervalParser;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.Types;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Explicit casts, with PostgreSQL's type names.
 *
 * @param toleratesErrors whether a value that cannot be converted gives NULL, as in TRY_CAST
 */
record Casts(Coercions coercions, boolean toleratesErrors) {
    private static final int MICROSECOND_SCALE = 6;

    static Type resolveType(TypeName target) {
        if (target.name().endsWith(TypeName.ARRAY_SUFFIX)) {
            return resolveType(target.getElementName()).toArrayType();
        }
        return switch (target.name()) {
            case "boolean", "bool" -> Type.BOOLEAN;
            case "tinyint" -> Type.TINYINT;
            case "smallint", "int2" -> Type.SMALLINT;
            case "integer", "int", "int4" -> Type.INTEGER;
            case "bigint", "int8" -> Type.BIGINT;
            case "real", "float4" -> Type.REAL;
            case "double", "float8" -> Type.DOUBLE;
            case "float" -> target.parameters().stream().anyMatch(bitCount -> bitCount <= 24) ? Type.REAL : Type.DOUBLE;
            case "decimal", "numeric", "dec" -> resolveDecimal(target.parameters());
            case "varchar", "text", "string", "char", "character", "bpchar" -> Type.VARCHAR;
            case "varbinary", "bytea", "blob" -> Type.VARBINARY;
            case "uuid" -> Type.UUID;
            case "date" -> Type.DATE;
            case "timestamp", "datetime" -> Type.TIMESTAMP;
            case "timestamptz" -> Type.TIMESTAMPTZ;
            case "interval" -> Type.INTERVAL;
            case "time" -> Type.TIME;
            case "json" -> Type.JSON;
            case "jsonb" -> Type.JSONB;
            case "timetz" -> throw createUnsupportedError("The type " + target.name() + " is not supported");
            default -> throw createInvalidError("Unknown type '" + target.name() + "'");
        };
    }

    /** Rounds the seconds of a timestamp or an interval to {@code digitCount} decimal places. */
    static Expression roundSeconds(Expression value, Expression digitCount) {
        UnaryOperator<Expression> roundMicros = micros -> call(
                ScalarFunction.ROUND,
                Type.BIGINT,
                micros,
                Arithmetic.subtract(digitCount, toLiteral(MICROSECOND_SCALE)));
        if (value.type().equals(Type.INTERVAL)) {
            IntervalFields fields = IntervalFields.of(value);
            return new IntervalFields(fields.months(), fields.days(), roundMicros.apply(fields.microseconds()))
                    .toInterval();
        }
        Expression micros = coalesce(TimeFields.extractField("microsecond", cast(value, Type.TIMESTAMP)), toLiteral(0));
        return call(
                ScalarFunction.ADD_MICROSECONDS,
                value.type(),
                value,
                Arithmetic.subtract(roundMicros.apply(micros), micros));
    }

    Expression bind(Expression value, TypeName target) {
        Type type = resolveType(target);
        if (!isCastable(value.type(), type)) {
            throw createInvalidError("Cannot cast " + value.type() + " to " + type);
        }
        if (type.isArray()) {
            return bindArray(value, type, target.getElementName());
        }
        String lastField = target.intervalField();
        Expression result = lastField != null && !lastField.equals("second") && type.equals(Type.INTERVAL)
                ? convertToFields(value, lastField)
                : convert(value, type);
        if (!target.parameters().isEmpty() && type.equals(Type.TIME)) {
            return cast(
                    cast(
                            roundSeconds(
                                    cast(result, Type.INTERVAL),
                                    toLiteral(target.parameters().getFirst())),
                            Type.VARCHAR),
                    type);
        }
        if (!hasModifier(target) || (target.parameters().isEmpty() && lastField != null)) {
            return result;
        }
        Literal limit = toLiteral(
                target.parameters().isEmpty() ? 1 : target.parameters().getFirst());
        return switch (type.kind()) {
            case VARCHAR -> call(ScalarFunction.LEFT, type, result, limit);
            case TIMESTAMP, TIMESTAMPTZ, INTERVAL -> roundSeconds(result, limit);
            default -> result;
        };
    }

    /** Casts each element, and then applies the length, the precision or the fields of {@code elementName} to it. */
    private Expression bindArray(Expression value, Type type, TypeName elementName) {
        Casts strictCasts = new Casts(coercions, /* toleratesErrors= */ false);
        Expression operand = toleratesErrors && Coercions.isUntyped(value) ? convert(value, type) : value;
        Expression result = coercions.convert(operand, type);
        if (hasModifier(elementName) && type.getElementType().kind() != Type.Kind.DECIMAL) {
            result = ArrayFunctions.mapElements(
                    result, type, coercions.getZone(), (element, _) -> strictCasts.bind(element, elementName));
        }
        if (!toleratesErrors) {
            return result;
        }
        // The first test raises the errors of the operand itself.
        Expression error = call(ScalarFunction.CATCH_ERROR, Type.VARCHAR, result);
        return createCase(
                Scalars.and(List.of(
                        createPredicate(ScalarFunction.IS_NOT_NULL, operand),
                        createPredicate(ScalarFunction.IS_NULL, error))),
                result);
    }

    private static boolean hasModifier(TypeName target) {
        return !target.parameters().isEmpty()
                || target.intervalField() != null
                || target.name().equals("char")
                || target.name().equals("character");
    }

    private Expression convert(Expression value, Type type) {
        if (value.type().equals(Type.JSONB) && type.isInteger()) {
            return convert(convert(value, Type.NUMERIC), type);
        }
        // An exact number and a literal keep their scale and all their digits.
        if (type.equals(Type.NUMERIC) && value.type().isExactNumeric()) {
            return Arithmetic.castToDecimal(value);
        }
        if (!toleratesErrors) {
            return type.equals(Type.NUMERIC) && Coercions.isUntyped(value)
                    ? coercions.adapt(value, type)
                    : coercions.convert(value, type);
        }
        Expression operand = coercions.adapt(value, Type.VARCHAR);
        Expression resultInUtc = call(ScalarFunction.TRY_CAST, type, operand);
        return type.equals(Type.TIMESTAMPTZ) || operand.type().equals(Type.TIMESTAMPTZ)
                ? createCase(
                        createPredicate(ScalarFunction.IS_NOT_NULL, resultInUtc),
                        coercions.getZone().convert(operand, type))
                : resultInUtc;
    }

    /** Converts to a type such as {@code interval day}, whose {@code lastField} is also the unit of a bare number. */
    private Expression convertToFields(Expression value, String lastField) {
        Interval unit = TimeFunctions.findUnit(lastField);
        Expression interval = Coercions.isUntyped(value)
                ? parseInterval(Coercions.resolve(value, Type.INTERVAL), lastField)
                : convert(value, Type.INTERVAL);
        return IntervalFields.of(interval).truncateTo(unit).toInterval();
    }

    private Literal parseInterval(Literal literal, String lastField) {
        String text = literal.text();
        try {
            return Literal.of(Type.INTERVAL, text == null ? null : IntervalParser.parse(text, lastField));
        } catch (IllegalArgumentException | ArithmeticException _) {
            if (toleratesErrors) {
                return new Literal(Type.INTERVAL, null);
            }
            throw Coercions.createSyntaxError(literal, Type.INTERVAL);
        }
    }

    private static Type resolveDecimal(List<Integer> parameters) {
        if (parameters.isEmpty()) {
            return Type.NUMERIC;
        }
        int precision = parameters.getFirst();
        int scale = parameters.size() > 1 ? parameters.get(1) : 0;
        if (precision < 1
                || precision > Type.MAX_PRECISION
                || scale < 0
                || scale > precision
                || parameters.size() > 2) {
            throw createInvalidError("Invalid type DECIMAL(" + precision + "," + scale
                    + "): the precision must be from 1 to " + Type.MAX_PRECISION + " and at least the scale");
        }
        return Type.decimal(precision, scale);
    }

    private static boolean isCastable(Type source, Type target) {
        return source.equals(Type.VARCHAR)
                || target.equals(Type.VARCHAR)
                || Types.findCommonType(source, target) != null
                || (source.isArray()
                        && target.isArray()
                        && isCastable(source.getElementType(), target.getElementType()))
                || (source.equals(Type.JSONB) && (Types.isNumeric(target) || target.equals(Type.BOOLEAN)))
                || (source.equals(Type.TIME) && target.equals(Type.INTERVAL))
                || (Types.isTemporal(source) && !source.equals(Type.DATE) && target.equals(Type.TIME))
                || (source.equals(Type.BOOLEAN) && target.isInteger())
                || (source.isInteger() && target.equals(Type.BOOLEAN));
    }
}

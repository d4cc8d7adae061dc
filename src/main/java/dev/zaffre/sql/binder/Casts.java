package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.Scalars.call;
import static dev.zaffre.sql.logical.Scalars.cast;
import static dev.zaffre.sql.logical.Scalars.coalesce;
import static dev.zaffre.sql.logical.Scalars.toLiteral;
import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;
import static dev.zaffre.sql.logical.SqlErrors.createUnsupportedError;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.Types;
import dev.zaffre.sql.parser.ParameterContexts;
import dev.zaffre.sql.parser.TypeName;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/** Explicit casts, with PostgreSQL's type names. */
final class Casts {
    static final Set<String> TEXT_TYPE_NAMES = Set.of("varchar", "text", "string", "char", "character");

    /** The scale of a NUMERIC without parameters whose operand is not exact. */
    private static final int DEFAULT_SCALE = 12;

    private static final int TIMESTAMP_SCALE = 6;

    private Casts() {}

    static Expression bind(Expression value, TypeName target) {
        Type type = resolveType(target, value);
        if (target.name().equals("timestamptz")) {
            ParameterContexts.recordInstant(value);
        }
        ParameterContexts.recordCast(value, target.toleratesErrors() ? Type.VARCHAR : type);
        if (!Coercions.isUntyped(value) && !isCastable(value.type(), type)) {
            throw createInvalidError("Cannot cast " + value.type() + " to " + type);
        }
        Expression result =
                target.toleratesErrors() ? call(ScalarFunction.TRY_CAST, type, value) : convert(value, type);
        if (target.parameters().isEmpty()) {
            return result;
        }
        return switch (type.kind()) {
            case VARCHAR ->
                call(
                        ScalarFunction.LEFT,
                        type,
                        result,
                        toLiteral(target.parameters().getFirst()));
            case TIMESTAMP -> roundSeconds(result, target.parameters().getFirst());
            default -> result;
        };
    }

    /**
     * Returns the common type of the sides of a column of USING, if it computes differently from {@code ownType}.
     * An integer becomes a DECIMAL of scale 0, which keeps its range and its text.
     */
    static Optional<TypeName> findMergedType(Type ownType, Type otherType) {
        return Optional.ofNullable(Types.findCommonType(ownType, otherType))
                .filter(type -> type.kind() != ownType.kind() && !type.isInteger())
                .map(type -> new TypeName(type.kind().name().toLowerCase(Locale.ROOT), List.of()));
    }

    private static Expression convert(Expression value, Type type) {
        return value instanceof Literal literal && Coercions.isUntyped(literal) && Types.isTemporal(type)
                ? Coercions.parseLiteral(literal, type)
                : cast(value, type);
    }

    private static Expression roundSeconds(Expression timestamp, int digitCount) {
        if (digitCount >= TIMESTAMP_SCALE) {
            return timestamp;
        }
        Expression microseconds =
                coalesce(call(ScalarFunction.EXTRACT, Type.BIGINT, toLiteral("microsecond"), timestamp), toLiteral(0));
        Expression rounded =
                Arithmetic.bindRounding(ScalarFunction.ROUND, microseconds, toLiteral(digitCount - TIMESTAMP_SCALE));
        return call(
                ScalarFunction.ADD_MICROSECONDS,
                Type.TIMESTAMP,
                timestamp,
                Arithmetic.bind(ScalarFunction.SUBTRACT, rounded, microseconds));
    }

    private static Type resolveType(TypeName target, Expression value) {
        return switch (target.name()) {
            case "boolean", "bool" -> Type.BOOLEAN;
            case "tinyint" -> Type.TINYINT;
            case "smallint", "int2" -> Type.SMALLINT;
            case "integer", "int", "int4" -> Type.INTEGER;
            case "bigint", "int8" -> Type.BIGINT;
            case "real", "float4" -> Type.REAL;
            case "double", "float8" -> Type.DOUBLE;
            case "float" -> target.parameters().stream().anyMatch(bitCount -> bitCount <= 24) ? Type.REAL : Type.DOUBLE;
            case "decimal", "numeric", "dec" -> resolveDecimal(target.parameters(), value);
            case String name when TEXT_TYPE_NAMES.contains(name) -> Type.VARCHAR;
            case "varbinary", "bytea", "blob" -> Type.VARBINARY;
            case ExtractedFields.TYPE_NAME -> value.type();
            case "uuid" -> Type.UUID;
            case "date" -> Type.DATE;
            case "timestamp", "timestamptz", "datetime" -> Type.TIMESTAMP;
            case "interval" -> throw Interval.createMisuseError();
            case "time", "json", "jsonb" ->
                throw createUnsupportedError("The type " + target.name() + " is not supported");
            default -> throw createInvalidError("Unknown type '" + target.name() + "'");
        };
    }

    private static Type resolveDecimal(List<Integer> parameters, Expression value) {
        if (parameters.isEmpty()) {
            Type source = value instanceof Literal literal
                            && String.valueOf(literal.text()).matches("[+-]?\\d{1,19}(\\.\\d{1,19})?")
                    ? Coercions.adapt(value, Type.INTEGER).type()
                    : value.type();
            return source.isExactNumeric()
                    ? Types.createDecimal(Types.countIntegerDigits(source), source.scale())
                    : Type.decimal(Type.MAX_PRECISION, DEFAULT_SCALE);
        }
        int precision = parameters.getFirst();
        int scale = parameters.size() > 1 ? parameters.get(1) : 0;
        if (precision < 1 || precision > Type.MAX_PRECISION || scale > precision || parameters.size() > 2) {
            throw createInvalidError("Invalid type DECIMAL(" + precision + "," + scale
                    + "): the precision must be from 1 to " + Type.MAX_PRECISION + " and at least the scale");
        }
        return Type.decimal(precision, scale);
    }

    private static boolean isCastable(Type source, Type target) {
        return source.equals(Type.VARCHAR)
                || target.equals(Type.VARCHAR)
                || Types.findCommonType(source, target) != null
                || (source.equals(Type.BOOLEAN) && target.isInteger())
                || (source.isInteger() && target.equals(Type.BOOLEAN));
    }
}

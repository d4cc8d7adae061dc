package dev.zaffre.sql.function;

import static dev.zaffre.sql.logical.Scalars.call;
import static dev.zaffre.sql.logical.Scalars.cast;
import static dev.zaffre.sql.logical.Scalars.isNull;
import static dev.zaffre.sql.logical.Scalars.toLiteral;
import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;

import dev.zaffre.columnar.Interval;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.TimeZones;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.expression.function.IntervalParser;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.Types;
import java.time.ZoneId;
import java.time.ZoneOffset;

/**
 * Builds the expressions that depend on a time zone. The engine's casts and calendar functions work in UTC, which needs no conversion.
 *
 * @param name a VARCHAR that {@link TimeZones#parseName} accepts
 */
record Zone(Expression name) {
    private static final Zone UTC = of(TimeZones.UTC);

    static Zone of(ZoneId zone) {
        return new Zone(toLiteral(TimeZones.formatName(zone)));
    }

    /** Returns the zone that the argument at {@code index} gives by its name, or as a constant interval east of Greenwich. */
    static Zone bindArgument(Arguments arguments, int index) {
        Expression value = arguments.get(index);
        if (value.type().equals(Type.INTERVAL)) {
            return isNull(value) ? new Zone(cast(value, Type.VARCHAR)) : of(toOffset(value));
        }
        Expression name = arguments.coerce(index, Type.VARCHAR);
        try {
            return name instanceof Literal literal && literal.getValue() instanceof String text
                    ? of(TimeZones.parseName(text))
                    : new Zone(name);
        } catch (ZaffreException e) {
            throw new ZaffreException(ErrorCode.INVALID_SQL, String.valueOf(e.getMessage()), e);
        }
    }

    private static ZoneOffset toOffset(Expression value) {
        if (value instanceof Literal literal && literal.getValue() instanceof Interval interval) {
            long seconds = interval.getLength() / Interval.MICROS_PER_SECOND;
            if (Math.abs(seconds) <= ZoneOffset.MAX.getTotalSeconds()) {
                return ZoneOffset.ofTotalSeconds((int) seconds);
            }
        }
        throw createInvalidError("An interval that is a time zone must be a constant of up to 18 hours");
    }

    /** Casts {@code value} to {@code type} in this zone. */
    Expression convert(Expression value, Type type) {
        if (value.type().isArray() && type.isArray() && !keepsText(value.type(), type)) {
            return ArrayFunctions.mapElements(
                    value, type, this, (element, zone) -> zone.convert(element, type.getElementType()));
        }
        if (type.equals(Type.TIMESTAMPTZ.toArrayType()) && !value.type().equals(type)) {
            return call(ScalarFunction.CAST_IN_ZONE, type, value, name);
        }
        boolean returnsInstant = type.equals(Type.TIMESTAMPTZ);
        if (equals(UTC) || value.type().equals(Type.TIMESTAMPTZ) == returnsInstant) {
            return cast(value, type);
        }
        if (type.equals(Type.VARCHAR) || value.type().equals(Type.VARCHAR)) {
            return call(ScalarFunction.CAST_IN_ZONE, type, value, name);
        }
        return returnsInstant
                ? call(ScalarFunction.FROM_LOCAL_TIME, type, cast(value, Type.TIMESTAMP), name)
                : cast(call(ScalarFunction.TO_LOCAL_TIME, Type.TIMESTAMP, value, name), type);
    }

    /** Returns whether every array of {@code source} has the same text as one of {@code target}. */
    private static boolean keepsText(Type source, Type target) {
        return source.equals(target)
                || (source.getElementType().isInteger()
                        && target.getElementType().isInteger()
                        && Types.isWidening(source.getElementType(), target.getElementType()));
    }

    /** Returns the DATE or TIMESTAMP whose fields {@code time} has in this zone. */
    Expression toLocalTime(Expression time) {
        return time.type().equals(Type.TIMESTAMPTZ) ? convert(time, Type.TIMESTAMP) : time;
    }

    /** Applies ADD_MONTHS, ADD_DAYS or ADD_MICROSECONDS. */
    Expression addUnits(ScalarFunction function, Expression time, Expression count) {
        if (count.equals(toLiteral(0))) {
            return time;
        }
        return function == ScalarFunction.ADD_MICROSECONDS
                        || equals(UTC)
                        || !time.type().equals(Type.TIMESTAMPTZ)
                ? call(function, time.type(), time, count)
                : call(function, time.type(), time, count, name);
    }

    /** Returns {@code date_trunc} of a TIMESTAMPTZ or a DATE. A unit below a day keeps the offset of a repeated hour. */
    Expression truncateInstant(String unitName, Expression time) {
        Interval unit = IntervalParser.findUnit(unitName);
        if (unit != null && unit.microseconds() > 0 && !equals(UTC)) {
            return call(
                    ScalarFunction.TRUNCATE_LOCAL_TIME,
                    Type.TIMESTAMPTZ,
                    convert(time, Type.TIMESTAMPTZ),
                    toLiteral(unit.microseconds()),
                    name);
        }
        Expression localTime = toLocalTime(time);
        return convert(
                call(ScalarFunction.DATE_TRUNC, localTime.type(), toLiteral(unitName), localTime), Type.TIMESTAMPTZ);
    }
}

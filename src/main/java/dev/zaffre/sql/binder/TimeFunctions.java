package dev.zaffre.sql.binder;

import static dev.zaffre.columnar.Type.BIGINT;
import static dev.zaffre.columnar.Type.VARCHAR;
import static dev.zaffre.sql.binder.Functions.requireConstantText;
import static dev.zaffre.sql.binder.Functions.requireTime;
import static dev.zaffre.sql.logical.Scalars.call;
import static dev.zaffre.sql.logical.Scalars.cast;
import static dev.zaffre.sql.logical.Scalars.choose;
import static dev.zaffre.sql.logical.Scalars.toLiteral;
import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.Types;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;

/** Binds the functions that take dates and timestamps apart or construct them. */
final class TimeFunctions {
    private static final Literal EPOCH = Literal.of(Type.TIMESTAMP, LocalDate.EPOCH.atStartOfDay());

    private TimeFunctions() {}

    /** The seconds and milliseconds of a timestamp have a fraction. */
    static Expression bindExtract(List<Expression> arguments) {
        Expression wholeUnits = callWithUnit(ScalarFunction.EXTRACT, arguments);
        Expression time = requireTime(arguments.getLast());
        if (time.type().equals(Type.DATE)) {
            return wholeUnits;
        }
        Expression microseconds = call(ScalarFunction.EXTRACT, BIGINT, toLiteral("microsecond"), time);
        return switch (requireConstantText(arguments.getFirst(), "A date or time field")
                .toLowerCase(Locale.ROOT)) {
            case "second", "seconds" -> Arithmetic.shiftPoint(microseconds, Type.decimal(8, 6));
            case "millisecond", "milliseconds" -> Arithmetic.shiftPoint(microseconds, Type.decimal(8, 3));
            case "epoch" -> Interval.subtract(time, EPOCH).toSeconds();
            default -> wholeUnits;
        };
    }

    /** Parses the date from its text, which rejects fields that are out of range. */
    static Expression bindMakeDate(List<Expression> arguments) {
        List<Expression> fields =
                arguments.stream().map(field -> Coercions.coerce(field, BIGINT)).toList();
        Expression year = TimeFormats.padNumber(call(ScalarFunction.ABS, BIGINT, fields.getFirst()), 4);
        Expression era =
                choose(Operators.bind("<", List.of(fields.getFirst(), toLiteral(0))), toLiteral(" BC"), toLiteral(""));
        Literal dash = toLiteral("-");
        return cast(
                call(
                        ScalarFunction.CONCAT,
                        VARCHAR,
                        year,
                        dash,
                        cast(fields.get(1), VARCHAR),
                        dash,
                        cast(fields.get(2), VARCHAR),
                        era),
                Type.DATE);
    }

    static Expression callWithUnit(ScalarFunction function, List<Expression> arguments) {
        String text = requireConstantText(arguments.getFirst(), "A date or time field");
        Literal unit = toLiteral(text.toLowerCase(Locale.ROOT));
        Expression time = requireTime(arguments.getLast());
        Type type = function == ScalarFunction.EXTRACT ? BIGINT : time.type();
        // The evaluator knows the fields: it folds the call for a sample value unless it rejects the field.
        if (!(call(function, type, unit, cast(Literal.of(Type.DATE, LocalDate.EPOCH), time.type()))
                instanceof Literal)) {
            throw createInvalidError("Unknown date or time field '" + text + "'");
        }
        return call(function, type, unit, time);
    }

    static Expression bindEpochSeconds(Expression seconds) {
        Expression microseconds = cast(Operators.bind("*", List.of(seconds, toLiteral(1_000_000))), BIGINT);
        Expression timestamp = call(ScalarFunction.ADD_MICROSECONDS, Type.TIMESTAMP, EPOCH, microseconds);
        if (!Types.isApproximate(seconds.type())) {
            return timestamp;
        }
        Expression isInfinite = Operators.bind("in", List.of(seconds, toLiteral("infinity"), toLiteral("-infinity")));
        return choose(isInfinite, cast(cast(seconds, VARCHAR), Type.TIMESTAMP), timestamp);
    }
}

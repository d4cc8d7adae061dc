package dev.zaffre.sql.view;

import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.Comparisons;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives ranges and coarser periods of a date or timestamp from a group key that truncates it. */
final class TimeKeys {
    /** The start of a period of each unit decides the periods of all later units. */
    private static final List<String> NESTED_UNITS =
            List.of("second", "minute", "hour", "day", "month", "quarter", "year", "decade", "century", "millennium");

    private static final Set<String> UNITS_OF_WHOLE_DAYS = Set.of("week", "dow", "isodow", "doy", "isoyear");

    /** The start of the period of {@code unit} that contains {@code time}. */
    private record Truncation(String unit, Expression time) {}

    private TimeKeys() {}

    /** Returns {@code call} in terms of {@code keyColumn}, which holds {@code key}; absent if the key does not decide it. */
    static @Nullable Expression rewrite(Call call, Expression key, ColumnReference keyColumn) {
        return call.function().isComparison()
                ? rewriteBound(call, key, keyColumn)
                : rewritePeriod(call, key, keyColumn);
    }

    /** The simplifier turns a bound on a truncated time into one on the time. This finds the bound that gives {@code comparison}. */
    private static @Nullable Expression rewriteBound(Call comparison, Expression key, ColumnReference keyColumn) {
        ColumnReference time = Comparisons.findComparedColumn(comparison);
        if (time == null
                || !Types.isTemporal(time.type())
                || !(Scalars.substitute(key, Map.of(time, comparison.arguments().getLast()))
                        instanceof Literal limit)) {
            return null;
        }
        Expression candidate = createPredicate(comparison.function(), key, limit);
        return time.equals(Comparisons.findComparedColumn(candidate))
                        && Implications.isImplied(candidate, List.of(comparison))
                        && Implications.isImplied(comparison, List.of(candidate))
                ? createPredicate(comparison.function(), keyColumn, limit)
                : null;
    }

    private static @Nullable Expression rewritePeriod(Call call, Expression key, ColumnReference keyColumn) {
        Expression time = call.arguments().getLast();
        String unit = call.function() == ScalarFunction.EXTRACT || call.function() == ScalarFunction.DATE_TRUNC
                ? ((Literal) call.arguments().getFirst()).text()
                : isCast(call, Type.TIMESTAMP, Type.DATE) ? "day" : null;
        Truncation stored = findTruncation(key);
        if (unit == null
                || stored == null
                || !stored.time().equals(removeDateCast(time))
                || !decides(stored.unit(), unit)) {
            return null;
        }
        List<Expression> arguments = new ArrayList<>(call.arguments());
        arguments.set(arguments.size() - 1, Scalars.cast(keyColumn, time.type()));
        return Scalars.call(call.function(), call.type(), arguments);
    }

    private static @Nullable Truncation findTruncation(Expression value) {
        if (!(removeDateCast(value) instanceof Call call)) {
            return null;
        }
        Expression time = call.arguments().getLast();
        if (isCast(call, Type.TIMESTAMP, Type.DATE)) {
            Truncation inner = findTruncation(time);
            return inner != null && decides("day", inner.unit()) ? inner : new Truncation("day", time);
        }
        return call.function() == ScalarFunction.DATE_TRUNC
                ? new Truncation(requireNonNull(((Literal) call.arguments().getFirst()).text()), removeDateCast(time))
                : null;
    }

    /** The field {@code second} has a fraction, so no truncation decides it. */
    private static boolean decides(String storedUnit, String unit) {
        int storedIndex = NESTED_UNITS.indexOf(storedUnit);
        int index = NESTED_UNITS.indexOf(UNITS_OF_WHOLE_DAYS.contains(unit) ? "day" : unit);
        // A century starts in year 1 of a decade.
        return storedIndex >= 0 && storedIndex <= Math.min(index, NESTED_UNITS.indexOf("year")) && index > 0;
    }

    static Expression removeDateCast(Expression value) {
        return isCast(value, Type.DATE, Type.TIMESTAMP)
                ? ((Call) value).arguments().getFirst()
                : value;
    }

    private static boolean isCast(Expression value, Type source, Type target) {
        return Scalars.isCall(value, ScalarFunction.CAST)
                && value.type().equals(target)
                && ((Call) value).arguments().getFirst().type().equals(source);
    }
}

package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.Scalars.call;
import static dev.zaffre.sql.logical.Scalars.toLiteral;
import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.parser.Operation;
import dev.zaffre.sql.parser.ParameterContexts;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import org.apache.calcite.rex.RexNode;

/**
 * Binds AT TIME ZONE. An instant is a TIMESTAMP in UTC, so the direction of the conversion follows from the origins of the
 * operand rather than from its type. A DATE or a string converts to an instant, as in PostgreSQL.
 */
record TimeZones(ValueOrigins origins) {
    /** PostgreSQL reads these as fixed offsets, and java.time as regions with daylight saving time. */
    private static final Map<String, String> ZONES_BY_ABBREVIATION =
            Map.of("WET", "Etc/GMT", "CET", "Etc/GMT-1", "MET", "Etc/GMT-1", "EET", "Etc/GMT-2");

    private enum TimeKind {
        INSTANT,
        LOCAL,
        UNKNOWN
    }

    /** {@code values} are the bound {@code operands}: a time and the name of a zone. */
    Expression bindConversion(List<RexNode> operands, List<Expression> values) {
        Functions.requireArgumentCount("at_timezone", values, 2, 2);
        String name = Functions.requireConstantText(values.getLast(), "A time zone", "UTC");
        String zoneId = ZoneId.getAvailableZoneIds().stream()
                .filter(name::equalsIgnoreCase)
                .findFirst()
                .orElseThrow(() -> createInvalidError(
                        "Unknown time zone '" + name + "'; expected a name such as 'UTC' or 'Europe/Paris'"));
        TimeKind kind = findArgumentKind(operands.getFirst());
        ParameterContexts.recordInstant(values.getFirst());
        if (kind == TimeKind.UNKNOWN && !zoneId.equals("UTC")) {
            throw createInvalidError(
                    "The operand of AT TIME ZONE '" + name
                            + "' needs a cast: ::timestamptz converts from UTC to that zone, and ::timestamp from that zone to UTC");
        }
        return call(
                kind == TimeKind.INSTANT ? ScalarFunction.TO_LOCAL_TIME : ScalarFunction.FROM_LOCAL_TIME,
                Type.TIMESTAMP,
                Coercions.coerce(values.getFirst(), Type.TIMESTAMP),
                toLiteral(ZONES_BY_ABBREVIATION.getOrDefault(zoneId, zoneId)));
    }

    boolean convertsFromInstant(RexNode operand) {
        return findArgumentKind(operand) == TimeKind.INSTANT;
    }

    /** Returns the kind of the argument of a function that takes either. */
    private TimeKind findArgumentKind(RexNode time) {
        Type type = origins.getValue(time).value().type();
        return Type.DATE.equals(type) || Type.VARCHAR.equals(type) ? TimeKind.INSTANT : findKind(time);
    }

    private TimeKind findKind(RexNode time) {
        List<RexNode> operands = ExpressionBinder.getOperands(time);
        TrackedValue value = origins.getValue(time);
        if (value.isInstant() || value.origins().contains(TrackedValue.Origin.ZONED_DATE)) {
            return TimeKind.INSTANT;
        }
        return switch (ExpressionBinder.findOperation(time)) {
            case Operation.Cast cast when cast.target().name().equals("timestamp") -> TimeKind.LOCAL;
            case Operation.Named named when named.name().equals("at_timezone") -> TimeKind.LOCAL;
            case Operation.Named named when named.name().equals("date_trunc") -> findArgumentKind(operands.getLast());
            case Operation.Named _
            when operands.size() == 2 && ExpressionBinder.isInterval(operands.getLast()) ->
                findKind(operands.getFirst());
            case null, default -> TimeKind.UNKNOWN;
        };
    }
}

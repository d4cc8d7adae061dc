package dev.zaffre.sql;

import dev.zaffre.columnar.Interval;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.UserText;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.sql.ast.Statement;
import dev.zaffre.sql.function.Session;
import dev.zaffre.sql.optimizer.OptimizerRule;
import dev.zaffre.sql.system.SessionParameter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One statement, the values of its parameters, and its session. Like literals, a string and NULL take the type of their context.
 *
 * @param syntax the parsed {@code text}, which may then have more values than parameters; if absent, the planner parses it
 * @param arraysByIndex the elements of the parameters that are arrays, for which {@code parameters} has placeholders
 * @param declaredTypes by index, the types that a client has declared for values that do not imply them, such as strings
 * @param commentedText what the history shows: {@code text} with any comments that the protocol has removed around it
 */
public record SqlStatement(
        String text,
        @Nullable Statement syntax,
        List<Literal> parameters,
        Map<Integer, List<Literal>> arraysByIndex,
        Map<Integer, Type> declaredTypes,
        Session session,
        @Nullable TransactionHandle transaction,
        String commentedText) {
    /** The uncommitted writes of a session. Only the coordinator's storage looks into it. */
    public interface TransactionHandle {
        boolean hasWrites();
    }

    /** Up to this year, the microseconds since 1970 fit a long. */
    private static final int MAX_YEAR = 290_000;

    private static final long PARAMETER_OBJECT_BYTES = 72;

    public SqlStatement(
            String text,
            @Nullable Statement syntax,
            List<Literal> parameters,
            Map<Integer, List<Literal>> arraysByIndex,
            Session session) {
        this(text, syntax, parameters, arraysByIndex, Map.of(), session, null, text);
    }

    public SqlStatement(String text) {
        this(text, List.of());
    }

    public SqlStatement(String text, List<Literal> parameters) {
        this(text, null, parameters, Map.of(), Session.createDefault());
    }

    public SqlStatement withSession(Session newSession) {
        return new SqlStatement(
                text, syntax, parameters, arraysByIndex, declaredTypes, newSession, transaction, commentedText);
    }

    /** Returns whether the session lets materialized views answer the statement. */
    public boolean usesViews() {
        return SessionParameter.USE_MATERIALIZED_VIEWS
                .getValue(session.settings())
                .equals("on");
    }

    public Set<OptimizerRule> getDisabledRules() {
        return SessionParameter.parseRules(SessionParameter.DISABLED_OPTIMIZER_RULES.getValue(session.settings()));
    }

    /** Returns this statement with {@code use_materialized_views = off}. */
    public SqlStatement withoutViews() {
        return withSession(session.withSetting(SessionParameter.USE_MATERIALIZED_VIEWS.getKey(), "off"));
    }

    /** Returns whether earlier statements of the transaction have writes that are not yet committed. */
    public boolean followsWrites() {
        return transaction != null && transaction.hasWrites();
    }

    public SqlStatement withSyntax(Statement newSyntax) {
        return new SqlStatement(
                text, newSyntax, parameters, arraysByIndex, declaredTypes, session, transaction, commentedText);
    }

    /** Binds booleans, numbers, strings, byte arrays, dates, times, Intervals and Literals, or throws INVALID_VALUE. */
    public static SqlStatement create(String text, List<? extends @Nullable Object> values) {
        UserText.requireUnicode(text, "The SQL text");
        List<Literal> parameters = new ArrayList<>();
        for (Object value : values) {
            if (value instanceof String string) {
                UserText.requireUnicode(string, "Parameter " + (parameters.size() + 1));
            }
            parameters.add(toLiteral(value));
        }
        return new SqlStatement(text, List.copyOf(parameters));
    }

    public long estimateHeapBytes() {
        return Character.BYTES * computeLength()
                + PARAMETER_OBJECT_BYTES * listValues().count();
    }

    private Stream<Literal> listValues() {
        return Stream.concat(
                parameters.stream(), arraysByIndex.values().stream().flatMap(List::stream));
    }

    /** Returns the characters of the text and the values. */
    public long computeLength() {
        return text.length()
                + listValues()
                        .mapToLong(parameter -> String.valueOf(parameter.text()).length())
                        .sum();
    }

    public static Literal toLiteral(@Nullable Object value) {
        return switch (value) {
            case null -> new Literal(Type.VARCHAR, null);
            case Literal literal -> literal;
            case String _ -> Literal.of(Type.VARCHAR, value);
            case Boolean _ -> Literal.of(Type.BOOLEAN, value);
            case Byte _, Short _, Integer _ -> Literal.of(Type.INTEGER, value);
            case Long _ -> Literal.of(Type.BIGINT, value);
            case Float number -> Literal.of(Type.REAL, number.doubleValue());
            case Double _ -> Literal.of(Type.DOUBLE, value);
            case BigInteger number -> Literal.ofDecimal(new BigDecimal(number));
            case BigDecimal number when number.scale() >= 0 -> Literal.ofDecimal(number);
            // A number with an exponent is a DOUBLE, as in a SQL text.
            case BigDecimal number
            when Double.isFinite(number.doubleValue()) -> Literal.of(Type.DOUBLE, number.doubleValue());
            case byte[] _ -> Literal.of(Type.VARBINARY, value);
            case LocalDate date when Math.abs(date.getYear()) <= MAX_YEAR -> Literal.of(Type.DATE, date);
            case LocalDateTime time
            when Math.abs(time.getYear()) <= MAX_YEAR ->
                Literal.of(Type.TIMESTAMP, time.truncatedTo(ChronoUnit.MICROS));
            case Instant instant
            when Math.abs(instant.getEpochSecond())
                    <= MAX_YEAR * ChronoUnit.YEARS.getDuration().toSeconds() ->
                Literal.of(Type.TIMESTAMPTZ, instant.truncatedTo(ChronoUnit.MICROS));
            case Interval _ -> Literal.of(Type.INTERVAL, value);
            default -> throw createRangeError(value);
        };
    }

    private static ZaffreException createRangeError(Object value) {
        return new ZaffreException(ErrorCode.INVALID_VALUE, "No SQL type can hold the parameter value " + value);
    }
}

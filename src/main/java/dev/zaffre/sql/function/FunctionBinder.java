package dev.zaffre.sql.function;

import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;

import com.google.common.collect.Sets;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.sql.logical.Scalars;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Binds the operators, functions and casts of one statement to expressions of the engine, by PostgreSQL's type rules. An operand may be
 * {@link Expression.Untyped}; a result never is. The session's zone and times enter the results as literals.
 */
public final class FunctionBinder {
    private final Coercions coercions;
    private final Operators operators;

    public FunctionBinder(Session session) {
        this(session, oid -> Scalars.cast(oid, Type.VARCHAR));
    }

    /** {@code formatOidAlias} returns the name for a value of one of the {@link Type#OID_ALIASES}. */
    public FunctionBinder(Session session, UnaryOperator<Expression> formatOidAlias) {
        coercions = new Coercions(session, formatOidAlias);
        operators = new Operators(coercions);
    }

    /** Runs {@code binding}, which reads the TIMESTAMPTZ literals without an offset in {@code zone}, and {@code 'now'} as {@code time} if there is one. */
    public <T> T withLiteralContext(ZoneId zone, @Nullable Instant time, Supplier<T> binding) {
        return coercions.withLiteralContext(zone, time, binding);
    }

    public static boolean isFunction(String name) {
        return Functions.listNames().contains(name);
    }

    /** Returns whether {@code name} has another result for each row. {@link #bindFunction} then only checks its arguments. */
    public static boolean isVolatile(String name) {
        return Functions.isVolatile(name);
    }

    /** Returns whether {@link #bindAggregate} accepts {@code name}. */
    public static boolean isAggregate(String name) {
        return AggregateFunctions.NAMES.contains(name);
    }

    /** Returns the names of the scalar and aggregate functions. */
    public static Set<String> listNames() {
        return Sets.union(Functions.listNames(), AggregateFunctions.NAMES);
    }

    /** Returns the type of a column that is declared as {@code name}. */
    public static Type resolveType(TypeName name) {
        return Casts.resolveType(name);
    }

    /** Returns the value of a numeric token with an optional sign. One with an exponent is a DOUBLE. */
    public static Literal bindNumber(String text) {
        if (text.indexOf('e') >= 0 || text.indexOf('E') >= 0) {
            double value = Double.parseDouble(text);
            if (Double.isInfinite(value)) {
                throw createInvalidError("The number " + text + " is out of range");
            }
            // As a numeric in PostgreSQL, the literal is never a negative zero.
            return Literal.of(Type.DOUBLE, value + 0.0);
        }
        BigDecimal value = new BigDecimal(text);
        int bitCount = value.unscaledValue().bitLength();
        return text.indexOf('.') < 0 && bitCount < Long.SIZE
                ? Literal.of(bitCount < Integer.SIZE ? Type.INTEGER : Type.BIGINT, value.longValueExact())
                : Literal.ofDecimal(value);
    }

    /** Returns {@code value}, or its text if it has no type yet. */
    public static Expression resolveText(Expression value) {
        return Scalars.resolveText(value);
    }

    /** Returns whether a result so far depends on the time of the statement or its transaction. */
    public boolean hasReadClock() {
        return coercions.hasReadClock();
    }

    /** {@code name} is a symbol or lower-case keywords, such as {@code <=} or {@code is null}. */
    public Expression bindOperator(String name, List<Expression> operands) {
        return operators.bind(name, operands);
    }

    public Expression bindOperator(String name, Expression... operands) {
        return bindOperator(name, List.of(operands));
    }

    public Expression bindFunction(String name, List<Expression> arguments) {
        return Functions.bind(new Arguments(name, arguments, coercions));
    }

    public Expression bindAggregate(
            String name, List<Expression> arguments, boolean isDistinct, AggregatePrimitives primitives) {
        return new AggregateFunctions(primitives, isDistinct).bind(new Arguments(name, arguments, coercions));
    }

    public static boolean isSetFunction(String name) {
        return SetFunctions.isSetFunction(name);
    }

    public RowSet bindSetFunction(String name, List<Expression> arguments) {
        return SetFunctions.bind(new Arguments(name, arguments, coercions));
    }

    public Series bindSeries(List<Expression> arguments) {
        return SeriesFunction.bind(new Arguments("generate_series", arguments, coercions));
    }

    public Expression bindCast(Expression value, TypeName target) {
        return new Casts(coercions, false).bind(value, target);
    }

    /** As {@link #bindCast}, but the result is NULL for a value that cannot be converted. */
    public Expression bindTryCast(Expression value, TypeName target) {
        return new Casts(coercions, true).bind(value, target);
    }

    /** Returns the value of a parameter that has {@code type} in each context that takes it, and is like a literal in any other. */
    public Expression bindDeclared(Literal text, Type type) {
        return coercions.bindDeclared(text, type);
    }

    /** Lets any text convert implicitly to a UUID, because that may be a UUID parameter that has become a column. */
    public void acceptUuidText() {
        coercions.acceptUuidText();
    }

    /** Converts {@code value} to {@code type}, to which its own type must convert implicitly. */
    public Expression coerce(Expression value, Type type) {
        return coercions.coerce(value, type);
    }

    /** Gives an untyped {@code value} the type that suits an operation with {@code otherType}, without rounding it. */
    public Expression adapt(Expression value, Type otherType) {
        return coercions.adapt(value, otherType);
    }

    /** Returns the type that all of {@code values} convert to. */
    public Type findCommonType(List<Expression> values) {
        return coercions.findCommonType(values);
    }

    /** Converts {@code values} to their common type. */
    public List<Expression> unify(List<Expression> values) {
        return coercions.unify(values);
    }

    /** Returns two operands that are compatible, as {@link dev.zaffre.plan.ScalarFunction} defines it. */
    public List<Expression> makeCompatible(Expression left, Expression right) {
        return coercions.makeCompatible(left, right);
    }

    /** Returns {@code value} as a number, or throws INVALID_SQL if it is none. */
    public Expression requireNumber(Expression value) {
        return coercions.requireNumber(value);
    }

    /** Compares two rows field by field. Rows of one field stand for that field. */
    public Expression compareRows(String operator, List<? extends Expression> left, List<? extends Expression> right) {
        return operators.compareRows(operator, left, right);
    }

    /** Returns a string that is never NULL, and is equal for two rows exactly if their {@code fields} are not distinct. */
    public Expression encodeRow(List<Expression> fields) {
        return StringFunctions.encodeRow(fields);
    }
}

package dev.zaffre.sql.function;

import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ArrayText;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.expression.function.TimeText;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expression.Untyped;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.ComparisonKeys;
import dev.zaffre.sql.logical.Comparisons;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.Types;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Implicit conversions in the zone of a session. As in PostgreSQL, a string literal or NULL takes the type that its context requires. */
final class Coercions {
    private static final Pattern DECIMAL_TEXT =
            Pattern.compile("[+-]?(\\d{1,400}(\\.\\d{0,1000})?|\\.\\d{1,1000})([eE][+-]?\\d{1,3})?");
    private static final Map<String, Integer> DAY_OFFSETS_BY_WORD = Map.of("yesterday", -1, "today", 0, "tomorrow", 1);

    private final Session session;
    private final Zone zone;
    /** For the value of each JSON or TIME parameter, the text that its client has sent. */
    private final IdentityHashMap<Expression, Untyped> sentTexts = new IdentityHashMap<>(0);

    private ZoneId literalZone;
    private @Nullable Instant literalTime;
    private boolean hasReadClock;
    private boolean parsesUuids;

    private final UnaryOperator<Expression> formatOidAlias;

    Coercions(Session session, UnaryOperator<Expression> formatOidAlias) {
        this.formatOidAlias = formatOidAlias;
        this.session = session;
        zone = Zone.of(session.zone());
        literalZone = session.literalZone();
    }

    /** Unlike in PostgreSQL, any constant text converts like a literal, so that a driver's string parameter does. */
    static boolean isUntyped(Expression value) {
        return value instanceof Untyped
                || (value instanceof Literal && value.type().equals(Type.VARCHAR));
    }

    /** Returns the text of an untyped {@code value}; absent for NULL. */
    static @Nullable String getText(Expression value) {
        return ((Literal) Scalars.resolveText(value)).text();
    }

    Zone getZone() {
        return zone;
    }

    ZoneId getZoneId() {
        return session.zone();
    }

    <T> T withLiteralContext(ZoneId innerZone, @Nullable Instant innerTime, Supplier<T> binding) {
        Instant outerTime = literalTime;
        literalTime = innerTime;
        ZoneId outerZone = literalZone;
        literalZone = innerZone;
        try {
            return binding.get();
        } finally {
            literalZone = outerZone;
            literalTime = outerTime;
        }
    }

    boolean hasReadClock() {
        return hasReadClock;
    }

    Literal readTransactionTime() {
        hasReadClock = true;
        return Literal.of(Type.TIMESTAMPTZ, session.transactionTime());
    }

    Literal readStatementTime() {
        hasReadClock = true;
        return Literal.of(Type.TIMESTAMPTZ, session.statementTime());
    }

    /** Returns the value of a parameter that is declared as {@code type}. If {@code text} is invalid, only its evaluation fails. */
    Expression bindDeclared(Literal text, Type type) {
        Expression value = Scalars.cast(text, type);
        sentTexts.put(value, new Untyped(text.text(), _ -> {}));
        return value;
    }

    void acceptUuidText() {
        parsesUuids = true;
    }

    /** A parameter that has become a column or an element is no longer known as one, so its conversions apply to its whole statement. */
    @Nullable
    Type findOperandType(Type first, Type second) {
        Type common = Types.findOperandType(first, second, parsesUuids);
        if (common != null || sentTexts.isEmpty()) {
            return common;
        }
        if (isTextOf(first, second)) {
            return first;
        }
        return isTextOf(second, first) ? second : null;
    }

    /** Returns whether {@code textType} is how a loaded table holds a JSON, a TIME or an array of them. */
    private static boolean isTextOf(Type textType, Type type) {
        return (textType.isArray() && type.isArray())
                ? isTextOf(textType.getElementType(), type.getElementType())
                : textType.equals(Type.VARCHAR) && (type.isJson() || type.equals(Type.TIME));
    }

    private boolean isDeclared(Expression value) {
        return sentTexts.containsKey(value);
    }

    /** Returns {@code value}, or its untyped text if it is a parameter whose declared type does not convert to {@code otherType}. */
    Expression fitDeclared(Expression value, Type otherType) {
        return isDeclared(value) && Types.findOperandType(value.type(), otherType, parsesUuids) == null
                ? Objects.requireNonNull(sentTexts.get(value))
                : value;
    }

    Expression coerce(Expression operand, Type type) {
        Expression value = fitDeclared(operand, type);
        if (!isUntyped(value)
                && !type.equals(findOperandType(value.type(), type))
                && !(type.isExactNumeric() && Types.isWholeNumber(value.type()))) {
            throw createInvalidError("Expected a value of type " + type + ", not " + value.type());
        }
        return convert(value, type);
    }

    /** Converts {@code value} to {@code type}, for which a cast must exist. */
    Expression convert(Expression value, Type type) {
        if (value.type().isOidAlias() && type.equals(Type.VARCHAR)) {
            return formatOidAlias.apply(value);
        }
        return isUntyped(value) ? parseText(value, type) : zone.convert(value, type);
    }

    Expression adapt(Expression value, Type otherType) {
        if (!isUntyped(value)) {
            return value;
        }
        String text = Objects.requireNonNullElse(getText(value), "").strip();
        if (otherType.isArray() && otherType.getElementType().kind() == Type.Kind.DECIMAL) {
            return parseText(
                    resolve(value, otherType),
                    widenElementType(otherType.getElementType(), text).toArrayType());
        }
        if (!Types.isExact(otherType) || !DECIMAL_TEXT.matcher(text).matches()) {
            return parseText(value, otherType);
        }
        resolve(value, otherType);
        Literal decimal = Literal.ofDecimal(new BigDecimal(text));
        return otherType.isInteger()
                ? Objects.requireNonNullElse(Comparisons.convertExactly(decimal, otherType), decimal)
                : decimal;
    }

    /** Returns the type that holds each value of {@code decimalType} and each number of {@code arrayText}. */
    private Type widenElementType(Type decimalType, String arrayText) {
        try {
            return ArrayText.listElements(arrayText).stream()
                    .map(element -> String.valueOf(element).strip())
                    .filter(element -> DECIMAL_TEXT.matcher(element).matches())
                    .map(element -> Literal.ofDecimal(new BigDecimal(element)).type())
                    .reduce(decimalType, this::requireCommonType);
        } catch (IllegalArgumentException _) {
            // The conversion reports the malformed text.
            return decimalType;
        }
    }

    Type findCommonType(List<Expression> operands) {
        List<Expression> values = fitDeclared(operands);
        List<Expression> typedValues =
                values.stream().filter(value -> !isUntyped(value)).toList();
        if (typedValues.isEmpty()) {
            return Type.VARCHAR;
        }
        Type typedCommon = reduceTypes(typedValues, Expression::type);
        List<Expression> adapted =
                values.stream().map(value -> adapt(value, typedCommon)).toList();
        Type common = reduceTypes(adapted, Expression::type);
        // A small integer literal fits a DECIMAL that lacks the digits for all of its type.
        return common.equals(Type.NUMERIC) ? reduceTypes(adapted, Arithmetic::findNarrowestType) : common;
    }

    List<Expression> unify(List<Expression> values) {
        Type type = findCommonType(values);
        return fitDeclared(values).stream()
                .map(value -> zone.convert(adapt(value, type), type))
                .toList();
    }

    /** Fits the parameters among {@code values} to the first other value that has a type. */
    private List<Expression> fitDeclared(List<Expression> values) {
        if (sentTexts.isEmpty()) {
            return values;
        }
        return values.stream()
                .filter(value -> !isUntyped(value) && !isDeclared(value))
                .findFirst()
                .map(other -> values.stream()
                        .map(value -> fitDeclared(value, other.type()))
                        .toList())
                .orElse(values);
    }

    List<Expression> makeCompatible(Expression left, Expression right) {
        if (isParsedForComparison(left, right.type())) {
            return List.of(toTextKey(left, right.type()), toTextKey(right, right.type()));
        }
        if (isParsedForComparison(right, left.type())) {
            return List.of(toTextKey(left, left.type()), toTextKey(right, left.type()));
        }
        List<Expression> values = fitDeclared(List.of(left, right));
        return convertOperands(
                fitUuidText(values.getFirst(), right.type()), fitUuidText(values.getLast(), left.type()));
    }

    /** A Parquet column without an annotation holds a UUID as bytes. */
    private Expression fitUuidText(Expression value, Type otherType) {
        return parsesUuids && value.type().equals(Type.VARCHAR) && !isUntyped(value) && otherType.equals(Type.VARBINARY)
                ? Scalars.cast(value, Type.UUID)
                : value;
    }

    /** Loaded tables hold JSON and times as text, in any spelling. */
    private static boolean isParsedForComparison(Expression value, Type otherType) {
        return !isUntyped(value) && !otherType.isArray() && isTextOf(value.type(), otherType);
    }

    /** Returns the text that all spellings of {@code value} share as a {@code type}, or its own text if it is no such value. */
    private Expression toTextKey(Expression value, Type type) {
        Expression text = Scalars.resolveText(fitDeclared(value, Type.VARCHAR));
        if (type.equals(Type.JSON) || !text.type().equals(Type.VARCHAR)) {
            return Scalars.cast(ComparisonKeys.toKey(text), Type.VARCHAR);
        }
        Expression parsed = Scalars.call(ScalarFunction.TRY_CAST, type, text);
        return Scalars.coalesce(Scalars.cast(ComparisonKeys.toKey(parsed), Type.VARCHAR), text);
    }

    private List<Expression> convertOperands(Expression left, Expression right) {
        List<Expression> operands = List.of(adapt(left, right.type()), adapt(right, left.type()));
        Type first = operands.getFirst().type();
        Type second = operands.getLast().type();
        if (first.equals(second) || (first.isExactNumeric() && second.isExactNumeric())) {
            return operands;
        }
        Type common = requireCommonType(first, second);
        return operands.stream()
                .map(operand -> zone.convert(operand, Types.isApproximate(common) ? Type.DOUBLE : common))
                .toList();
    }

    Expression requireNumber(Expression value) {
        // A driver would truncate a fraction for a parameter that is described as an integer.
        Expression number = adapt(value, isParameter(value) ? Type.decimal(1, 0) : Type.INTEGER);
        if (!Types.isNumeric(number.type())) {
            throw createInvalidError("Expected a number, not " + number.type());
        }
        return number;
    }

    /** Returns {@code value} as a date or timestamp. Text that has a zone, as that of any parameter may, is a TIMESTAMPTZ. */
    Expression requireTime(Expression value) {
        if (Types.isTemporal(value.type())) {
            return value;
        }
        boolean mayHaveZone =
                isParameter(value) || (isUntyped(value) && TimeText.hasZone(String.valueOf(getText(value))));
        return coerce(value, mayHaveZone ? Type.TIMESTAMPTZ : Type.TIMESTAMP);
    }

    static boolean isParameter(Expression value) {
        return value instanceof Untyped untyped && untyped.isParameter();
    }

    /** Reports that an untyped {@code value} takes {@code type}, and returns its text. */
    @CanIgnoreReturnValue
    static Literal resolve(Expression value, Type type) {
        return value instanceof Untyped untyped ? untyped.resolve(type) : (Literal) value;
    }

    private Literal parseText(Expression value, Type type) {
        Literal text = resolve(value, type);
        boolean hasInstants = (type.isArray() ? type.getElementType() : type).equals(Type.TIMESTAMPTZ);
        Zone textZone = hasInstants && value instanceof Untyped && !isParameter(value) ? Zone.of(literalZone) : zone;
        Instant fixedTime = value instanceof Untyped ? literalTime : null;
        Literal source = Types.isTemporal(type) ? replaceRelativeTime(text, fixedTime) : text;
        Zone clockZone = fixedTime == null ? zone : Zone.of(literalZone);
        if ((source.equals(text) ? textZone : clockZone).convert(source, type) instanceof Literal parsed) {
            return parsed;
        }
        throw createSyntaxError(text, type);
    }

    static ZaffreException createSyntaxError(Literal text, Type type) {
        return createInvalidError("'" + text.text() + "' is not a valid " + type.getCastName());
    }

    /** Returns the value of {@code now}, {@code today} and the like, and any other {@code text} unchanged. */
    private Literal replaceRelativeTime(Literal text, @Nullable Instant fixedTime) {
        String word = String.valueOf(text.text()).strip().toLowerCase(Locale.ROOT);
        Integer dayOffset = DAY_OFFSETS_BY_WORD.get(word);
        if (dayOffset == null && !word.equals("now")) {
            return text;
        }
        hasReadClock |= fixedTime == null;
        Instant time = Objects.requireNonNullElse(fixedTime, session.transactionTime());
        return dayOffset == null
                ? Literal.of(Type.TIMESTAMPTZ, time)
                : Literal.of(
                        Type.DATE,
                        LocalDate.ofInstant(time, fixedTime == null ? session.zone() : literalZone)
                                .plusDays(dayOffset));
    }

    private Type reduceTypes(List<Expression> values, Function<Expression, Type> typeFinder) {
        return values.stream().map(typeFinder).reduce(this::requireCommonType).orElseThrow();
    }

    private Type requireCommonType(Type first, Type second) {
        Type common = findOperandType(first, second);
        if (common == null) {
            throw createInvalidError("The types " + first + " and " + second + " do not match");
        }
        return common;
    }
}

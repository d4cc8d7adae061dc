package dev.zaffre.storage.conversion;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.common.ArrayText;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.TimeZones;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.expression.Evaluator;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The conversion of every load: the casts of SQL, except that a value which they would round or cut is an error.
 *
 * @param zone that of the times without one
 */
public record ExactCasts(ZoneId zone, MemoryContext memory) {
    /** Every decimal number of up to this many digits, without an exponent, is the text of its nearest REAL or DOUBLE. */
    private static final int REAL_DIGIT_COUNT = 7;

    private static final int DOUBLE_DIGIT_COUNT = 15;

    /** The cast to TIME would drop a date or an offset. */
    private static final Pattern TIME_OF_DAY = Pattern.compile("(?i)[\\d:.\\s]*+([ap]m\\s*)?");

    /** Returns whether both types are numbers, or both dates or timestamps, so that the values decide whether they convert. */
    public static boolean haveSameFamily(Type first, Type second) {
        return (isNumber(first) && isNumber(second)) || (isTime(first) && isTime(second));
    }

    /** Returns whether any value of {@code source} can have a value of {@code target}. */
    public static boolean isConvertible(Type source, Type target) {
        return haveSameFamily(source, target)
                || source.kind() == target.kind()
                || source.equals(Type.VARCHAR)
                || target.equals(Type.VARCHAR);
    }

    public static boolean isNumber(Type type) {
        return type.isExactNumeric() || type.equals(Type.NUMERIC) || type.getLayout() == Layout.DOUBLE;
    }

    public static boolean isTime(Type type) {
        return type.equals(Type.DATE) || type.equals(Type.TIMESTAMP) || type.equals(Type.TIMESTAMPTZ);
    }

    /** Returns whether the nearest value of {@code type}, which is REAL or DOUBLE, has every digit of the decimal {@code text}. */
    public static boolean fitsFloatingType(String text, Type type) {
        boolean isReal = type.equals(Type.REAL);
        int digitCount = text.length() - (text.startsWith("-") ? 1 : 0) - (text.indexOf('.') >= 0 ? 1 : 0);
        if (digitCount <= (isReal ? REAL_DIGIT_COUNT : DOUBLE_DIGIT_COUNT)
                && text.indexOf('e') < 0
                && text.indexOf('E') < 0) {
            return true;
        }
        return isTextOf(text, isReal ? Float.parseFloat(text) : Double.parseDouble(text), type);
    }

    /** Returns {@code values} as {@code type}, or throws a ZaffreException if any of them would change. */
    public Vector convertValues(Vector values, Type type, int rowCount) {
        Type source = values.type();
        // Some writers do not annotate their strings.
        if (source.equals(type) || (source.equals(Type.VARBINARY) && type.equals(Type.VARCHAR))) {
            return new Vector(type, values.values(), values.nulls(), values.dictionary());
        }
        // A column of NULLs may have a type without a cast.
        if (IntStream.range(0, rowCount).allMatch(values::isNull)) {
            return EncodedSplit.repeatValue(type, null, rowCount, memory);
        }
        if (isTime(type) && (isTime(source) || source.equals(Type.VARCHAR))) {
            return new ExactTimes(zone).convertValues(values, type, rowCount, memory);
        }
        if (type.isArray()) {
            return convertArrays(values, type, rowCount);
        }
        if (type.equals(Type.TIME) && source.equals(Type.VARCHAR)) {
            requireRows(
                    values,
                    rowCount,
                    row -> TIME_OF_DAY.matcher(getText(values, row)).matches());
            return castValues(mapTexts(values, rowCount, ExactTimes::truncateFraction), type, rowCount);
        }
        if (!isNumber(type)) {
            return castValues(values, type, rowCount);
        }
        return source.equals(Type.VARCHAR)
                ? parseNumbers(values, type, rowCount)
                : convertNumbers(values, type, rowCount);
    }

    /** Returns the text of one value, for an error message. */
    String formatValue(Vector values, int row) {
        Vector value = values.slice(row, 1);
        return getText(value.type().kind() == Type.Kind.VARCHAR ? value : castValues(value, Type.VARCHAR, 1), 0);
    }

    static ZaffreException createInexactError() {
        return new ZaffreException(ErrorCode.INVALID_VALUE, "The conversion would change a value");
    }

    private Vector convertArrays(Vector values, Type type, int rowCount) {
        Type elementType = type.getElementType();
        Vector texts = values.type().equals(Type.VARCHAR) && (isTime(elementType) || elementType.equals(Type.TIME))
                ? mapTexts(values, rowCount, ExactTimes::truncateFraction)
                : values;
        Vector result = castValues(texts, type, rowCount);
        if ((isNumber(elementType) && !elementType.isInteger()) || elementType.equals(Type.TIME)) {
            VectorBuilder elements = new VectorBuilder(Type.VARCHAR, memory);
            int elementCount = 0;
            for (int row = 0; row < rowCount; row++) {
                if (!texts.isNull(row)) {
                    for (String element : ArrayText.listElements(getText(texts, row))) {
                        JavaValues.append(elements, element);
                        elementCount++;
                    }
                }
            }
            var _ = convertValues(elements.build(), elementType, elementCount);
        } else if (elementType.equals(Type.DATE) || elementType.equals(Type.TIMESTAMP)) {
            // The cast drops offsets and times, so the text and the result must have the same instants.
            Type instantsType = Type.TIMESTAMPTZ.toArrayType();
            Vector expected = castValues(texts, instantsType, rowCount);
            Vector actual = castValues(
                    new Vector(Type.VARCHAR, result.values(), result.nulls(), result.dictionary()),
                    instantsType,
                    rowCount);
            requireRows(texts, rowCount, row -> getText(expected, row).equals(getText(actual, row)));
        }
        return result;
    }

    private Vector convertNumbers(Vector values, Type type, int rowCount) {
        Type source = values.type();
        boolean isSourceFloating = source.getLayout() == Layout.DOUBLE;
        if (isSourceFloating && type.equals(Type.NUMERIC)) {
            // This cast keeps only 15 digits.
            return parseNumbers(castValues(values, Type.VARCHAR, rowCount), type, rowCount);
        }
        Vector result = castValues(values, type, rowCount);
        if (source.isExactNumeric() && type.isExactNumeric() && source.scale() <= type.scale()) {
            return result;
        }
        IntPredicate isIdentical;
        if (isSourceFloating && type.getLayout() == Layout.DOUBLE) {
            isIdentical = row -> Double.compare(values.getDouble(row), result.getDouble(row)) == 0;
        } else if (isSourceFloating && type.isInteger()) {
            isIdentical = row -> isSameInteger(result.getLong(row), values.getDouble(row));
        } else if (source.isInteger() && type.getLayout() == Layout.DOUBLE) {
            isIdentical = row -> isSameInteger(values.getLong(row), result.getDouble(row));
        } else {
            isIdentical = _ -> false;
        }
        requireRows(values, rowCount, isIdentical.or(row -> hasValue(result, row, getDecimal(values, row))));
        return result;
    }

    private Vector parseNumbers(Vector texts, Type type, int rowCount) {
        Vector result;
        try {
            result = castValues(texts, type, rowCount);
        } catch (ZaffreException e) {
            if (!type.isInteger() || e.getCode() != ErrorCode.INVALID_VALUE) {
                throw e;
            }
            // The cast to an integer refuses whole numbers such as 7.0 and 1e3.
            return castValues(parseNumbers(texts, Type.decimal(Type.MAX_PRECISION, 0), rowCount), type, rowCount);
        }
        Vector numbers = result;
        if (type.getLayout() == Layout.DOUBLE) {
            int digitCount = type.equals(Type.REAL) ? REAL_DIGIT_COUNT : DOUBLE_DIGIT_COUNT;
            requireRows(
                    texts,
                    rowCount,
                    row -> !Double.isFinite(numbers.getDouble(row))
                            || (texts.getStringLength(row) <= digitCount && fitsScale(texts, row, digitCount))
                            || isTextOf(getText(texts, row).trim(), numbers.getDouble(row), type));
        } else if (!type.isInteger()) {
            requireRows(
                    texts,
                    rowCount,
                    row -> (type.isExactNumeric() && fitsScale(texts, row, type.scale()))
                            || hasValue(
                                    numbers,
                                    row,
                                    new BigDecimal(getText(texts, row).trim())));
        }
        return numbers;
    }

    private Vector castValues(Vector values, Type type, int rowCount) {
        Expression input = new ColumnReference(0, values.type());
        boolean usesZone =
                !TimeZones.isUtc(zone) && (type.isArray() || values.type().equals(Type.TIMESTAMPTZ));
        List<Expression> arguments =
                usesZone ? List.of(input, Literal.of(Type.VARCHAR, TimeZones.formatName(zone))) : List.of(input);
        return Evaluator.create(new Call(ScalarFunction.CAST, arguments, type), memory)
                .evaluate(new Batch(rowCount, List.of(values)));
    }

    private Vector mapTexts(Vector texts, int rowCount, UnaryOperator<String> function) {
        VectorBuilder result = new VectorBuilder(Type.VARCHAR, memory);
        for (int row = 0; row < rowCount; row++) {
            JavaValues.append(result, texts.isNull(row) ? null : function.apply(getText(texts, row)));
        }
        return result.build();
    }

    private static void requireRows(Vector values, int rowCount, IntPredicate isExact) {
        for (int row = 0; row < rowCount; row++) {
            if (!values.isNull(row) && !isExact.test(row)) {
                throw createInexactError();
            }
        }
    }

    /** Returns whether the number at {@code row} has no exponent, and at most {@code scale} characters after its point. */
    private static boolean fitsScale(Vector texts, int row, int scale) {
        long address = texts.getStringAddress(row);
        int length = texts.getStringLength(row);
        for (int index = 0; index < length; index++) {
            int character = NativeMemory.getByte(address + index);
            if (character > '9' || (character == '.' && length - 1 - index > scale)) {
                return false;
            }
        }
        return true;
    }

    private static boolean isSameInteger(long integer, double floating) {
        return (long) floating == integer && (double) integer == floating && floating < 0x1p63;
    }

    private static boolean hasValue(Vector numbers, int row, BigDecimal expected) {
        return numbers.getLayout() == Layout.DOUBLE
                ? isDecimalOf(expected, numbers.getDouble(row), numbers.type())
                : getDecimal(numbers, row).compareTo(expected) == 0;
    }

    private static boolean isTextOf(String text, double value, Type type) {
        return Double.isFinite(value)
                && (formatShortest(value, type).equals(text) || isDecimalOf(new BigDecimal(text), value, type));
    }

    /** Programs print a binary number with the fewest digits that identify it, or round it to a fixed count, as by {@code %.17g}. */
    private static boolean isDecimalOf(BigDecimal decimal, double value, Type type) {
        if (new BigDecimal(formatShortest(value, type)).compareTo(decimal) == 0) {
            return true;
        }
        if (type.equals(Type.REAL)) {
            // An amount of nine digits must not pass for such a text, so only that of the equal DOUBLE does.
            return isDecimalOf(decimal, value, Type.DOUBLE) && decimal.doubleValue() == value;
        }
        int digitCount = decimal.stripTrailingZeros().precision();
        return new BigDecimal(value)
                        .round(new MathContext(digitCount, RoundingMode.HALF_EVEN))
                        .compareTo(decimal)
                == 0;
    }

    private static String formatShortest(double value, Type type) {
        return type.equals(Type.REAL) ? Float.toString((float) value) : Double.toString(value);
    }

    private static BigDecimal getDecimal(Vector numbers, int row) {
        return switch (requireNonNull(JavaValues.get(numbers, row))) {
            case Double value -> new BigDecimal(formatShortest(value, numbers.type()));
            case Long value -> BigDecimal.valueOf(value);
            case Object value -> (BigDecimal) value;
        };
    }

    private static String getText(Vector texts, int row) {
        return (String) requireNonNull(JavaValues.get(texts, row));
    }
}

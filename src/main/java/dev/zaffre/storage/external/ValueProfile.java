package dev.zaffre.storage.external;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.external.CsvNotation;
import dev.zaffre.storage.conversion.ExactCasts;
import dev.zaffre.transport.codec.Ignorable;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What all values of one column of CSV files have in common.
 *
 * @param hasText whether any field is not NULL
 * @param hasValues whether any is more than a placeholder for a missing value
 * @param shapes for each notation that all values have, their extent in it
 * @param ambiguity the first value that two of those notations read differently
 */
public record ValueProfile(
        boolean hasText,
        boolean hasValues,
        Map<CsvNotation, Shape> shapes,
        @Nullable Example ambiguity) {
    private static final List<CsvNotation> NOTATIONS = List.of(
            CsvNotation.BOOLEAN,
            CsvNotation.DECIMAL_POINT,
            CsvNotation.DECIMAL_COMMA,
            CsvNotation.DAY_FIRST,
            CsvNotation.MONTH_FIRST);

    static final ValueProfile EMPTY = new Builder("", /* mayHaveDecimalCommas= */ true).build();

    /**
     * The largest counts of digits, and whether any value has an exponent, a time, or a time zone.
     *
     * @param paddingZeroCount the places of {@code scale} that are 0 in every value
     * @param excludedKinds those of the integer and floating-point types that lack a value, and DECIMAL if one is NaN or infinite
     * @param hasListForm whether any value {@link CsvValues#mayBeText}
     * @param hasNumberForm whether any other has a separator
     */
    public record Shape(
            int integerDigitCount,
            int scale,
            int digitCount,
            boolean isFloatingPoint,
            boolean hasTime,
            boolean hasZone,
            @Ignorable int paddingZeroCount,
            @Ignorable Set<Type.Kind> excludedKinds,
            @Ignorable boolean hasListForm,
            @Ignorable boolean hasNumberForm) {
        Shape merge(Shape other) {
            int mergedScale = Math.max(scale, other.scale);
            return new Shape(
                    Math.max(integerDigitCount, other.integerDigitCount),
                    mergedScale,
                    Math.max(digitCount, other.digitCount),
                    isFloatingPoint || other.isFloatingPoint,
                    hasTime || other.hasTime,
                    hasZone || other.hasZone,
                    mergedScale - Math.max(scale - paddingZeroCount, other.scale - other.paddingZeroCount),
                    Set.copyOf(Sets.union(excludedKinds, other.excludedKinds)),
                    hasListForm || other.hasListForm,
                    hasNumberForm || other.hasNumberForm);
        }

        /** For an integer type, it says only whether the integer parts fit. */
        boolean permits(Type type) {
            return !excludedKinds.contains(type.kind());
        }

        boolean isFinite() {
            return !excludedKinds.contains(Type.Kind.DECIMAL);
        }

        boolean mayBeText() {
            return hasListForm && !hasNumberForm;
        }
    }

    /** One value, and where it is. */
    public record Example(String location, long line, String value) {}

    ValueProfile merge(ValueProfile other) {
        Map<CsvNotation, Shape> common = new EnumMap<>(CsvNotation.class);
        Maps.filterKeys(shapes, other.shapes::containsKey)
                .forEach((notation, shape) ->
                        common.put(notation, shape.merge(requireNonNull(other.shapes.get(notation)))));
        return new ValueProfile(
                hasText || other.hasText,
                hasValues || other.hasValues,
                common,
                ambiguity != null ? ambiguity : other.ambiguity);
    }

    /** Collects the values of one block. Not thread-safe. */
    static final class Builder {
        private final List<Candidate> candidates =
                NOTATIONS.stream().map(Candidate::new).collect(Collectors.toCollection(ArrayList::new));
        private final String location;
        private boolean hasText;
        private boolean hasValues;
        private @Nullable Example ambiguity;

        Builder(String location, boolean mayHaveDecimalCommas) {
            this.location = location;
            candidates.removeIf(candidate -> !mayHaveDecimalCommas && candidate.notation == CsvNotation.DECIMAL_COMMA);
        }

        void addValue(@Nullable String field, long line) {
            hasText |= field != null;
            if (field == null || candidates.isEmpty()) {
                return;
            }
            String value = field.strip();
            if (CsvValues.isMissing(value)) {
                return;
            }
            hasValues = true;
            String previous = null;
            for (int index = candidates.size() - 1; index >= 0; index--) {
                String normalized = CsvValues.normalizeValue(value, candidates.get(index).notation);
                if (normalized == null) {
                    candidates.remove(index);
                    continue;
                }
                candidates.get(index).addValue(value, normalized);
                if (ambiguity == null && previous != null && !previous.equals(normalized)) {
                    ambiguity = new Example(location, line, value);
                }
                previous = normalized;
            }
        }

        ValueProfile build() {
            Map<CsvNotation, Shape> shapes = new EnumMap<>(CsvNotation.class);
            candidates.forEach(candidate -> shapes.put(candidate.notation, candidate.getShape()));
            return new ValueProfile(hasText, hasValues, shapes, ambiguity);
        }
    }

    /** The shape of the values so far in one notation. */
    private static final class Candidate {
        private static final String MAX_BIGINT = Long.toString(Long.MAX_VALUE);
        private static final String MIN_BIGINT_MAGNITUDE = Long.toUnsignedString(Long.MIN_VALUE);
        private static final List<Type> FLOATING_TYPES = List.of(Type.REAL, Type.DOUBLE);

        /** Beside longer lists, it is no evidence of a number. */
        private static final Pattern SHORT_LIST = Pattern.compile("\\d{3},\\d{3}");

        private static final int MAX_INTEGER_DIGIT_COUNT = 10;

        private final CsvNotation notation;
        private final Set<Type.Kind> excludedKinds = EnumSet.noneOf(Type.Kind.class);
        private int integerDigitCount;
        private int scale;
        private int significantScale;
        private int digitCount;
        private boolean isFloatingPoint;
        private boolean hasTime;
        private boolean hasZone;
        private boolean hasListForm;
        private boolean hasNumberForm;

        Candidate(CsvNotation notation) {
            this.notation = notation;
        }

        /** {@code value} is {@code field} as SQL spells it. */
        void addValue(String field, String value) {
            if (notation == CsvNotation.DAY_FIRST || notation == CsvNotation.MONTH_FIRST) {
                String date = value.endsWith(" BC") ? value.substring(0, value.lastIndexOf(' ')) : value;
                hasTime |= date.indexOf(' ') >= 0;
                hasZone |= date.indexOf(' ') != date.lastIndexOf(' ');
            } else if (notation != CsvNotation.BOOLEAN) {
                addNumber(field, value);
            }
        }

        Shape getShape() {
            return new Shape(
                    integerDigitCount,
                    scale,
                    digitCount,
                    isFloatingPoint,
                    hasTime,
                    hasZone,
                    scale - significantScale,
                    Set.copyOf(excludedKinds),
                    hasListForm,
                    hasNumberForm);
        }

        private void addNumber(String field, String value) {
            if (!hasNumberForm && (field.length() != value.length() || value.indexOf('.') >= 0)) {
                boolean mayBeText = CsvValues.mayBeText(field);
                hasListForm |= mayBeText;
                hasNumberForm = !mayBeText && !SHORT_LIST.matcher(field).matches();
            }
            if (!Character.isDigit(value.charAt(value.length() - 1))) {
                isFloatingPoint = true;
                excludedKinds.add(Type.Kind.DECIMAL);
                return;
            }
            for (Type type : FLOATING_TYPES) {
                if (!excludedKinds.contains(type.kind()) && !ExactCasts.fitsFloatingType(value, type)) {
                    excludedKinds.add(type.kind());
                }
            }
            boolean hasExponent = value.indexOf('e') >= 0 || value.indexOf('E') >= 0;
            isFloatingPoint |= hasExponent;
            addDigits(hasExponent ? new BigDecimal(value).toPlainString() : value, hasExponent);
        }

        private void addDigits(String value, boolean hasExponent) {
            int start = value.charAt(0) == '-' ? 1 : 0;
            int point = value.indexOf('.');
            int integerEnd = point < 0 ? value.length() : point;
            int count = value.charAt(start) == '0' ? 0 : integerEnd - start;
            // A count of 19 digits means that every value fits a BIGINT.
            boolean exceedsBigint = count == MAX_BIGINT.length()
                    && value.substring(start, integerEnd).compareTo(start == 0 ? MAX_BIGINT : MIN_BIGINT_MAGNITUDE) > 0;
            integerDigitCount = Math.max(integerDigitCount, exceedsBigint ? count + 1 : count);
            if (count > 2 && !excludedKinds.contains(Type.Kind.INTEGER)) {
                addInteger(count > MAX_INTEGER_DIGIT_COUNT ? Long.MAX_VALUE : Long.parseLong(value, 0, integerEnd, 10));
            }
            if (point >= 0) {
                int end = value.length();
                scale = Math.max(scale, end - point - 1);
                while (value.charAt(end - 1) == '0') {
                    end--;
                }
                significantScale = Math.max(significantScale, end - point - 1);
            }
            while (start < value.length() && (value.charAt(start) == '0' || start == point)) {
                start++;
            }
            if (!hasExponent) {
                digitCount = Math.max(digitCount, value.length() - start - (point > start ? 1 : 0));
            }
        }

        private void addInteger(long value) {
            if (value != (byte) value) {
                excludedKinds.add(Type.Kind.TINYINT);
            }
            if (value != (short) value) {
                excludedKinds.add(Type.Kind.SMALLINT);
            }
            if (value != (int) value) {
                excludedKinds.add(Type.Kind.INTEGER);
            }
        }
    }
}

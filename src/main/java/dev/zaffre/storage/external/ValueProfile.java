package dev.zaffre.storage.external;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.zaffre.plan.external.CsvNotation;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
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

    static final ValueProfile EMPTY = new Builder("").build();

    /** The largest counts of digits, and whether any value has an exponent, a time, or a time zone. */
    public record Shape(
            int integerDigitCount,
            int scale,
            int digitCount,
            boolean isFloatingPoint,
            boolean hasTime,
            boolean hasZone) {
        Shape merge(Shape other) {
            return new Shape(
                    Math.max(integerDigitCount, other.integerDigitCount),
                    Math.max(scale, other.scale),
                    Math.max(digitCount, other.digitCount),
                    isFloatingPoint || other.isFloatingPoint,
                    hasTime || other.hasTime,
                    hasZone || other.hasZone);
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

        Builder(String location) {
            this.location = location;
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
                candidates.get(index).addValue(normalized);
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

        private final CsvNotation notation;
        private int integerDigitCount;
        private int scale;
        private int digitCount;
        private boolean isFloatingPoint;
        private boolean hasTime;
        private boolean hasZone;

        Candidate(CsvNotation notation) {
            this.notation = notation;
        }

        void addValue(String value) {
            if (notation == CsvNotation.DAY_FIRST || notation == CsvNotation.MONTH_FIRST) {
                hasTime |= value.indexOf(' ') >= 0;
                hasZone |= value.indexOf(' ') != value.lastIndexOf(' ');
            } else if (value.indexOf('e') >= 0
                    || value.indexOf('E') >= 0
                    || !Character.isDigit(value.charAt(value.length() - 1))) {
                isFloatingPoint = true;
            } else {
                int start = value.charAt(0) == '-' ? 1 : 0;
                int point = value.indexOf('.');
                int count = (point < 0 ? value.length() : point) - start;
                // A count of 19 digits means that every value fits a BIGINT.
                boolean exceedsBigint = count == MAX_BIGINT.length()
                        && value.substring(start, start + count).compareTo(MAX_BIGINT) > 0;
                integerDigitCount = Math.max(integerDigitCount, exceedsBigint ? count + 1 : count);
                scale = Math.max(scale, point < 0 ? 0 : value.length() - point - 1);
                while (start < value.length() && (value.charAt(start) == '0' || start == point)) {
                    start++;
                }
                digitCount = Math.max(digitCount, value.length() - start - (point > start ? 1 : 0));
            }
        }

        Shape getShape() {
            return new Shape(integerDigitCount, scale, digitCount, isFloatingPoint, hasTime, hasZone);
        }
    }
}

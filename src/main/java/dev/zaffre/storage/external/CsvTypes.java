package dev.zaffre.storage.external;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.external.CsvNotation;
import dev.zaffre.plan.external.CsvOptions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Chooses the notation and the type of each column of the CSV files of one load. */
public final class CsvTypes {
    private static final int BIGINT_DIGIT_COUNT = 19;

    /** The text of a DOUBLE has at most this many significant digits. */
    private static final int DOUBLE_DIGIT_COUNT = 17;

    /** More places are a measurement rather than an amount. */
    private static final int MAX_AMOUNT_SCALE = 6;

    private static final Map<CsvNotation, CsvNotation> ALTERNATIVES = Map.of(
            CsvNotation.DECIMAL_POINT, CsvNotation.DECIMAL_COMMA, CsvNotation.DAY_FIRST, CsvNotation.MONTH_FIRST);

    private final Map<String, ValueProfile> profilesByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final CsvOptions options;
    private final boolean hasSemicolons;

    public CsvTypes(List<CsvSummary> files, CsvOptions options) {
        this.options = options;
        hasSemicolons = files.stream().anyMatch(file -> file.layout().delimiter() == ';');
        for (CsvSummary file : files) {
            Streams.forEachPair(
                    file.layout().columnNames().stream(),
                    file.profiles().stream(),
                    (name, profile) -> profilesByName.merge(name, profile, ValueProfile::merge));
        }
    }

    /**
     * Returns the type of the column {@code name}.
     *
     * @param storedType that of the table. It is kept, unless it would round a number
     */
    public Type chooseType(String name, @Nullable Type storedType) {
        if (storedType != null && !storedType.isExactNumeric()) {
            return storedType;
        }
        CsvNotation notation = chooseNotation(name, storedType, /* isDeclared= */ false);
        ValueProfile.Shape shape = getProfile(name).shapes().get(notation);
        if (shape == null) {
            return requireNonNullElse(storedType, Type.VARCHAR);
        }
        Type type = switch (notation) {
            case TEXT -> Type.VARCHAR;
            case BOOLEAN -> Type.BOOLEAN;
            case DECIMAL_POINT, DECIMAL_COMMA -> chooseNumericType(shape);
            case DAY_FIRST, MONTH_FIRST ->
                shape.hasZone() ? Type.TIMESTAMPTZ : shape.hasTime() ? Type.TIMESTAMP : Type.DATE;
        };
        if (storedType == null) {
            return type;
        }
        int digitCount = shape.integerDigitCount() + shape.scale();
        if (!shape.isFloatingPoint()
                && shape.scale() <= storedType.scale()
                && (storedType.isInteger()
                        || shape.integerDigitCount() <= storedType.precision() - storedType.scale())) {
            return storedType;
        }
        return shape.isFloatingPoint() || digitCount > Type.MAX_PRECISION
                ? type
                : Type.decimal(digitCount, shape.scale());
    }

    /**
     * Returns the notation of the column {@code name}, and throws INVALID_VALUE if two would give different values.
     *
     * @param type absent if it is to be inferred
     * @param isDeclared whether the user has named {@code type}, and so accepts whatever its cast does
     */
    public CsvNotation chooseNotation(String name, @Nullable Type type, boolean isDeclared) {
        ValueProfile profile = getProfile(name);
        if (options.isStrict() || !profile.hasValues()) {
            return CsvNotation.TEXT;
        }
        for (CsvNotation first : List.of(CsvNotation.DECIMAL_POINT, CsvNotation.DAY_FIRST)) {
            CsvNotation second = requireNonNull(ALTERNATIVES.get(first));
            CsvNotation declared = first == CsvNotation.DAY_FIRST ? options.dateNotation() : options.numberNotation();
            boolean hasFirst = profile.shapes().containsKey(first);
            boolean hasSecond = profile.shapes().containsKey(second);
            if (type == null ? !hasFirst && !hasSecond : !isNotationOf(first, type)) {
                continue;
            }
            if (declared != null) {
                return type != null || profile.shapes().containsKey(declared) ? declared : CsvNotation.TEXT;
            }
            ValueProfile.Example ambiguity = profile.ambiguity();
            if (hasFirst && hasSecond && ambiguity != null) {
                return resolveAmbiguity(name, first, second, ambiguity);
            }
            // Without a fitting notation, the conversion names the first value that it refuses.
            return hasFirst ? first : hasSecond ? second : isDeclared ? CsvNotation.TEXT : first;
        }
        return type == null && profile.shapes().containsKey(CsvNotation.BOOLEAN)
                ? CsvNotation.BOOLEAN
                : CsvNotation.TEXT;
    }

    /** The other columns decide if they agree. Only files with semicolons commonly group digits by points. */
    private CsvNotation resolveAmbiguity(
            String name, CsvNotation first, CsvNotation second, ValueProfile.Example example) {
        List<CsvNotation> evidence = profilesByName.values().stream()
                .map(profile -> Sets.intersection(profile.shapes().keySet(), Set.of(first, second)))
                .filter(notations -> notations.size() == 1)
                .map(Iterables::getOnlyElement)
                .distinct()
                .toList();
        if (evidence.size() == 1) {
            return evidence.getFirst();
        }
        boolean isNumber = first == CsvNotation.DECIMAL_POINT;
        if (isNumber && !hasSemicolons && !example.value().contains(",")) {
            return first;
        }
        throw new ZaffreException(
                ErrorCode.INVALID_VALUE,
                "Cannot read file %s: line %d: the value '%s' of column %s may be %s or %s. Pass the option %s"
                        .formatted(
                                example.location(),
                                example.line(),
                                example.value(),
                                name,
                                CsvValues.normalizeValue(example.value(), first),
                                CsvValues.normalizeValue(example.value(), second),
                                isNumber
                                        ? "decimal_separator=. or decimal_separator=,"
                                        : "date_order=dmy or date_order=mdy"));
    }

    private static boolean isNotationOf(CsvNotation notation, Type type) {
        return notation == CsvNotation.DECIMAL_POINT
                ? type.isExactNumeric()
                        || List.of(Type.REAL, Type.DOUBLE, Type.NUMERIC).contains(type)
                : List.of(Type.DATE, Type.TIMESTAMP, Type.TIMESTAMPTZ).contains(type);
    }

    /** No type loses a digit of a value. */
    private static Type chooseNumericType(ValueProfile.Shape shape) {
        int precision = shape.integerDigitCount() + shape.scale();
        if (!shape.isFloatingPoint()) {
            if (shape.scale() == 0 && precision <= BIGINT_DIGIT_COUNT) {
                return Type.BIGINT;
            }
            if (shape.scale() <= MAX_AMOUNT_SCALE && precision <= Type.MAX_LONG_PRECISION) {
                return Type.decimal(Type.MAX_LONG_PRECISION, shape.scale());
            }
        }
        if (shape.digitCount() <= DOUBLE_DIGIT_COUNT && (shape.isFloatingPoint() || shape.scale() > MAX_AMOUNT_SCALE)) {
            return Type.DOUBLE;
        }
        return !shape.isFloatingPoint() && precision <= Type.MAX_PRECISION
                ? Type.decimal(Type.MAX_PRECISION, shape.scale())
                : Type.VARCHAR;
    }

    private ValueProfile getProfile(String name) {
        return profilesByName.getOrDefault(name, ValueProfile.EMPTY);
    }
}

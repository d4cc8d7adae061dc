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
import dev.zaffre.storage.conversion.ExactCasts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the type of each column of the CSV files of one load, and its notation. Files with different delimiters come from
 * different writers, so they may have different notations.
 */
public final class CsvTypes {
    private static final int BIGINT_DIGIT_COUNT = 19;

    /** The shortest text of a DOUBLE has at most this many significant digits. */
    private static final int DOUBLE_DIGIT_COUNT = 17;

    /** More places are a measurement rather than an amount. */
    private static final int MAX_AMOUNT_SCALE = 6;

    /** The notations between which the values or an option decide. */
    private enum Family {
        NUMBER(CsvNotation.DECIMAL_POINT, CsvNotation.DECIMAL_COMMA),
        DATE(CsvNotation.DAY_FIRST, CsvNotation.MONTH_FIRST);

        private final CsvNotation first;
        private final CsvNotation second;

        Family(CsvNotation first, CsvNotation second) {
            this.first = first;
            this.second = second;
        }
    }

    private final Map<Character, Map<String, ValueProfile>> profilesByDelimiter = new HashMap<>();
    private final Map<String, Type> typesByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    /** It lacks the columns that have neither numbers nor dates. */
    private final Map<String, Family> familiesByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    private final CsvOptions options;
    private final Predicate<String> hasOption;

    /**
     * Throws INVALID_VALUE if two notations would give different values.
     *
     * @param findPreferredType the type that a column keeps unless it would round a number; null to infer one
     * @param findCurrentType the same for a column with only missing values, such as {@code NA}
     * @param hasOption whether {@code --column} names the type of a column, so that its numbers may have leading zeros
     */
    public CsvTypes(
            List<CsvSummary> files,
            CsvOptions options,
            Function<String, @Nullable Type> findPreferredType,
            Function<String, @Nullable Type> findCurrentType,
            Predicate<String> hasOption) {
        this.options = options;
        this.hasOption = hasOption;
        Map<String, @Nullable Type> preferredTypes = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        for (CsvSummary file : files) {
            Map<String, ValueProfile> profilesByName = profilesByDelimiter.computeIfAbsent(
                    file.layout().delimiter(), _ -> new TreeMap<>(String.CASE_INSENSITIVE_ORDER));
            Streams.forEachPair(
                    file.layout().columnNames().stream(),
                    file.profiles().stream(),
                    (name, profile) -> profilesByName.merge(name, profile, ValueProfile::merge));
            file.layout().columnNames().forEach(name -> preferredTypes.put(name, null));
        }
        preferredTypes.replaceAll((name, _) -> listProfiles(name).stream().anyMatch(ValueProfile::hasValues)
                ? findPreferredType.apply(name)
                : findCurrentType.apply(name));
        preferredTypes.forEach((name, type) -> familiesByName.compute(name, (_, _) -> chooseFamily(name, type)));
        preferredTypes.forEach((name, type) -> typesByName.put(name, chooseType(name, type)));
    }

    public Type getType(String name) {
        return requireNonNull(typesByName.get(name));
    }

    /** Returns whether any field of the column {@code name} is not NULL. */
    public boolean hasValues(String name) {
        return listProfiles(name).stream().anyMatch(ValueProfile::hasText);
    }

    /** Returns the notation of the column {@code name} in {@code file}. */
    public CsvNotation chooseNotation(CsvSummary file, String name) {
        return chooseNotation(file.layout().delimiter(), name);
    }

    private @Nullable Family chooseFamily(String name, @Nullable Type type) {
        if (type != null) {
            return ExactCasts.isNumber(type) ? Family.NUMBER : ExactCasts.isTime(type) ? Family.DATE : null;
        }
        List<ValueProfile> profiles = listProfiles(name);
        if (profiles.stream().noneMatch(ValueProfile::hasValues)) {
            return null;
        }
        for (Family family : Family.values()) {
            CsvNotation named = getNamedNotation(family);
            if (profiles.stream()
                    .allMatch(profile -> named != null
                            ? profile.shapes().containsKey(named)
                            : listNotations(profile, family).stream()
                                    .map(profile.shapes()::get)
                                    .anyMatch(shape -> !shape.mayBeText()))) {
                return family;
            }
        }
        return null;
    }

    private Type chooseType(String name, @Nullable Type preferredType) {
        Family family = familiesByName.get(name);
        if (family == null) {
            List<ValueProfile> profiles = listProfiles(name);
            boolean isBoolean = profiles.stream().anyMatch(ValueProfile::hasValues)
                    && profiles.stream().allMatch(profile -> profile.shapes().containsKey(CsvNotation.BOOLEAN));
            return requireNonNullElse(preferredType, isBoolean ? Type.BOOLEAN : Type.VARCHAR);
        }
        ValueProfile.Shape shape = mergeShapes(name);
        if (shape == null) {
            // The conversion names the first value that it refuses.
            return requireNonNull(preferredType);
        }
        if (family == Family.DATE) {
            return requireNonNullElse(
                    preferredType, shape.hasZone() ? Type.TIMESTAMPTZ : shape.hasTime() ? Type.TIMESTAMP : Type.DATE);
        }
        return preferredType == null ? inferNumericType(shape) : fitNumericType(shape, preferredType);
    }

    /** Returns null if the column has no value, or one without its notation. */
    private ValueProfile.@Nullable Shape mergeShapes(String name) {
        ValueProfile.Shape merged = null;
        for (Map.Entry<Character, Map<String, ValueProfile>> files : profilesByDelimiter.entrySet()) {
            ValueProfile profile = files.getValue().getOrDefault(name, ValueProfile.EMPTY);
            if (profile.hasValues()) {
                ValueProfile.Shape shape = profile.shapes().get(chooseNotation(files.getKey(), name));
                if (shape == null) {
                    return null;
                }
                merged = merged == null ? shape : merged.merge(shape);
            }
        }
        return merged;
    }

    private CsvNotation chooseNotation(char delimiter, String name) {
        Family family = familiesByName.get(name);
        ValueProfile profile =
                requireNonNull(profilesByDelimiter.get(delimiter)).getOrDefault(name, ValueProfile.EMPTY);
        if (family == null || !profile.hasValues()) {
            return CsvNotation.TEXT;
        }
        CsvNotation named = getNamedNotation(family);
        if (named != null) {
            return named;
        }
        Set<CsvNotation> notations = listNotations(profile, family);
        ValueProfile.Example ambiguity = profile.ambiguity();
        if (notations.size() > 1 && ambiguity != null) {
            return resolveAmbiguity(delimiter, name, family, ambiguity);
        }
        if (notations.isEmpty()) {
            return hasOption.test(name) ? CsvNotation.TEXT : family.first;
        }
        return notations.contains(family.first) ? family.first : family.second;
    }

    /** The other columns of {@code family} decide if they agree. Without semicolons, their {@code 1,2} may be a list, so it never makes 1234 of {@code 1.234}. */
    private CsvNotation resolveAmbiguity(char delimiter, String name, Family family, ValueProfile.Example example) {
        List<CsvNotation> evidence = requireNonNull(profilesByDelimiter.get(delimiter)).entrySet().stream()
                .filter(column -> familiesByName.get(column.getKey()) == family)
                .map(column -> listNotations(column.getValue(), family))
                .filter(notations -> notations.size() == 1)
                .map(Iterables::getOnlyElement)
                .distinct()
                .toList();
        boolean mayBeMisleading = evidence.contains(CsvNotation.DECIMAL_COMMA)
                && delimiter != ';'
                && !example.value().contains(",");
        if (evidence.size() == 1 && !mayBeMisleading) {
            return evidence.getFirst();
        }
        throw new ZaffreException(
                ErrorCode.INVALID_VALUE,
                "Cannot read file %s: line %d: the value '%s' of column %s may be %s or %s. Pass the option %s"
                        .formatted(
                                example.location(),
                                example.line(),
                                example.value(),
                                name,
                                CsvValues.normalizeValue(example.value(), family.first),
                                CsvValues.normalizeValue(example.value(), family.second),
                                family == Family.NUMBER
                                        ? "decimal_separator=. or decimal_separator=,"
                                        : "date_order=dmy or date_order=mdy"));
    }

    private @Nullable CsvNotation getNamedNotation(Family family) {
        return family == Family.DATE ? options.dateNotation() : options.numberNotation();
    }

    private static Set<CsvNotation> listNotations(ValueProfile profile, Family family) {
        return Sets.intersection(profile.shapes().keySet(), Set.of(family.first, family.second));
    }

    /** No type loses a digit of a value. */
    private static Type inferNumericType(ValueProfile.Shape shape) {
        int precision = shape.integerDigitCount() + shape.scale();
        if (!shape.isFloatingPoint()) {
            if (shape.scale() == 0 && precision <= BIGINT_DIGIT_COUNT) {
                return Type.BIGINT;
            }
            if (shape.scale() <= MAX_AMOUNT_SCALE && precision <= Type.MAX_LONG_PRECISION) {
                return Type.decimal(Type.MAX_LONG_PRECISION, shape.scale());
            }
        }
        if (shape.permits(Type.DOUBLE)
                && (shape.isFloatingPoint()
                        || (shape.scale() > MAX_AMOUNT_SCALE && shape.digitCount() <= DOUBLE_DIGIT_COUNT))) {
            return Type.DOUBLE;
        }
        return shape.isFinite() && precision <= Type.MAX_PRECISION
                ? Type.decimal(Type.MAX_PRECISION, shape.scale())
                : Type.VARCHAR;
    }

    /** Returns {@code type} if it has every value, or if no other would; otherwise a narrow one that has. */
    private static Type fitNumericType(ValueProfile.Shape shape, Type type) {
        Type floatingType = shape.permits(Type.DOUBLE) ? Type.DOUBLE : type;
        if (!type.isExactNumeric()) {
            return type.equals(Type.REAL) && !shape.permits(Type.REAL) ? floatingType : type;
        }
        int scale = shape.scale() - shape.paddingZeroCount();
        int precision = shape.integerDigitCount() + scale;
        if (!shape.isFinite() || precision > Type.MAX_PRECISION) {
            return floatingType;
        }
        if (!type.isInteger()) {
            boolean fits = scale <= type.scale() && shape.integerDigitCount() <= type.precision() - type.scale();
            return fits ? type : Type.decimal(precision, scale);
        }
        if (scale == 0 && precision <= BIGINT_DIGIT_COUNT) {
            return shape.permits(type) ? type : Type.BIGINT;
        }
        return shape.isFloatingPoint() && shape.permits(Type.DOUBLE) ? Type.DOUBLE : Type.decimal(precision, scale);
    }

    private List<ValueProfile> listProfiles(String name) {
        return profilesByDelimiter.values().stream()
                .map(profiles -> profiles.getOrDefault(name, ValueProfile.EMPTY))
                .toList();
    }
}

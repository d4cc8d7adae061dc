package dev.zaffre.sql.parser;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Records the types to which the binder converts untyped parameters while a statement is described. A reference to a
 * parameter is recognized by the identity of its literal. Outside {@link #observePlanning}, nothing is recorded.
 */
public final class ParameterContexts {
    private static final ScopedValue<ParameterContexts> CURRENT = ScopedValue.newInstance();

    /**
     * The type of a parameter's context. A TIMESTAMP that {@code isZoned} is PostgreSQL's {@code timestamptz}.
     *
     * @param isLocalTime whether an enclosing expression uses the value as a time without a zone
     * @param isBesideClock whether that local time may also be the clock, as in {@code coalesce(ended_at, now())}
     * @param comparand what all references to a TIMESTAMP that is not zoned are compared with
     */
    public record ContextType(
            Type type, boolean isZoned, boolean isLocalTime, boolean isBesideClock, Comparand comparand) {
        public static final ContextType TEXT = new ContextType(Type.VARCHAR, false, false, false, Comparand.OTHER);
    }

    /** The kind of the other operand of a comparison. */
    public enum Comparand {
        INSTANT,
        /** A local time in some rows and the clock in others, as in {@code coalesce(ended_at, now())}. */
        LOCAL_TIME_OR_CLOCK,
        OTHER
    }

    private static final class Reference {
        final int parameterIndex;

        @Nullable
        Type type;

        boolean isResolved;
        boolean isZoned;
        /** Whether the reference is an argument of a function that has a {@code timestamptz} variant. */
        boolean prefersZone;

        boolean isLocalTime;
        /** Whether the instant beside the reference is a local time with the clock as its default. */
        boolean isBesideLocalTime;

        Comparand comparand = Comparand.OTHER;

        Reference(int parameterIndex) {
            this.parameterIndex = parameterIndex;
        }
    }

    private final List<Reference> references = new ArrayList<>();
    private final IdentityHashMap<Expression, Reference> referencesByValue = new IdentityHashMap<>();

    private final IdentityHashMap<Expression, List<Expression>> sourcesByValue = new IdentityHashMap<>();
    private final Set<Expression> localTimes = Sets.newIdentityHashSet();
    private final Set<Expression> instants = Sets.newIdentityHashSet();
    private int integerDivisionCount;

    public int getIntegerDivisionCount() {
        return integerDivisionCount;
    }

    public <T> T observePlanning(Supplier<T> planning) {
        return ScopedValue.where(CURRENT, this).call(planning::get);
    }

    /**
     * Returns a type for each of the parameters with {@code suggestedTypes}: that of its first converted reference, or of
     * a later one that needs a fraction or a time of day, and otherwise text. A division of integers stays one.
     */
    public List<ContextType> listTypes(List<ParameterType> suggestedTypes) {
        Map<Integer, ContextType> typesByIndex = new HashMap<>();
        Set<Integer> localTimeIndexes = references.stream()
                .filter(reference ->
                        reference.isLocalTime || (reference.isBesideLocalTime && Type.TIMESTAMP.equals(reference.type)))
                .map(reference -> reference.parameterIndex)
                .collect(Collectors.toSet());
        Map<Integer, Comparand> comparandsByIndex = references.stream()
                .collect(Collectors.toMap(
                        reference -> reference.parameterIndex,
                        reference -> !reference.isZoned && Type.TIMESTAMP.equals(reference.type)
                                ? reference.comparand
                                : Comparand.OTHER,
                        (first, later) -> first == later ? first : Comparand.OTHER));
        Set<Integer> unzonedIndexes = references.stream()
                .filter(reference -> !reference.prefersZone
                        && (Type.DATE.equals(reference.type)
                                || (Type.TIMESTAMP.equals(reference.type) && !reference.isZoned)))
                .map(reference -> reference.parameterIndex)
                .collect(Collectors.toSet());
        for (Reference reference : references) {
            if (reference.type != null) {
                boolean infersZone = reference.prefersZone && !unzonedIndexes.contains(reference.parameterIndex);
                boolean isDivided =
                        suggestedTypes.get(reference.parameterIndex).conversion() == ParameterType.Conversion.DIVIDED;
                typesByIndex.merge(
                        reference.parameterIndex,
                        new ContextType(
                                infersZone ? Type.TIMESTAMP : reference.type,
                                infersZone || (reference.isZoned && reference.type.equals(Type.TIMESTAMP)),
                                localTimeIndexes.contains(reference.parameterIndex),
                                reference.isBesideLocalTime,
                                comparandsByIndex.getOrDefault(reference.parameterIndex, Comparand.OTHER)),
                        (first, later) -> !isDivided && losesDigits(first.type(), later.type()) ? later : first);
            }
        }
        return IntStream.range(0, suggestedTypes.size())
                .mapToObj(index -> typesByIndex.getOrDefault(
                        index,
                        new ContextType(Type.VARCHAR, false, localTimeIndexes.contains(index), false, Comparand.OTHER)))
                .toList();
    }

    /** Returns whether {@code value} is a parameter that is being described, and whose type is still open. */
    public static boolean isUnresolved(Expression value) {
        return findUnresolved(value).isPresent();
    }

    /** Returns whether {@code value} is an unresolved parameter whose first typed reference is a DATE. */
    public static boolean isInferredDate(Expression value) {
        return findUnresolved(value)
                .flatMap(current -> CURRENT.get().references.stream()
                        .filter(reference -> reference.parameterIndex == current.parameterIndex && reference.isResolved)
                        .findFirst())
                .filter(reference -> Type.DATE.equals(reference.type))
                .isPresent();
    }

    /** Records an implicit conversion. One to VARCHAR leaves {@code value} untyped, so a later one overrides it. */
    public static void recordCoercion(Expression value, Type type) {
        recordType(value, type, !type.equals(Type.VARCHAR));
    }

    public static void recordCast(Expression value, Type type) {
        recordType(value, type, /* isResolved= */ true);
    }

    /** Records that {@code value} is an instant unless another reference to its parameter is a time without a zone. */
    public static void recordZonePreference(Expression value) {
        findUnresolved(value).ifPresent(reference -> reference.prefersZone = true);
    }

    /** Records that {@code value} is an instant if it is converted to TIMESTAMP afterwards. */
    public static void recordInstant(Expression value) {
        findUnresolved(value).ifPresent(reference -> reference.isZoned = true);
    }

    /** Records that {@code value}, with its sources and {@code definitions}, stands beside an instant. */
    public static void recordInstant(
            Expression value, boolean isBesideLocalTime, Function<Expression, List<Expression>> definitions) {
        if (CURRENT.isBound()) {
            markReferences(value, definitions, CURRENT.get().instants, reference -> {
                reference.isZoned = true;
                reference.isBesideLocalTime = isBesideLocalTime;
            });
        }
    }

    /** Records that {@code value} is compared with both a local time and an instant, as in BETWEEN. */
    public static void recordBesideClock(Expression value) {
        findReference(value).ifPresent(reference -> reference.isBesideLocalTime = true);
    }

    public static void recordComparand(Expression value, Comparand comparand) {
        findReference(value).ifPresent(reference -> reference.comparand = comparand);
    }

    /** Forgets the references to times, before the statement is bound again with other types. */
    public static void discardTimes() {
        if (CURRENT.isBound()) {
            CURRENT.get()
                    .references
                    .removeIf(reference -> Type.TIMESTAMP.equals(reference.type) || Type.DATE.equals(reference.type));
        }
    }

    public static boolean isRecording() {
        return CURRENT.isBound();
    }

    /** Records the operands that {@code value} derives from, which constant folding may have removed from it. */
    public static void recordSources(Expression value, List<Expression> sources) {
        if (CURRENT.isBound()) {
            CURRENT.get()
                    .sourcesByValue
                    .computeIfAbsent(value, _ -> new ArrayList<>())
                    .addAll(sources);
        }
    }

    /** Records that {@code value}, with its sources and {@code definitions}, is used as a time without a zone. */
    public static void recordLocalTime(Expression value, Function<Expression, List<Expression>> definitions) {
        if (CURRENT.isBound()) {
            markReferences(value, definitions, CURRENT.get().localTimes, reference -> reference.isLocalTime = true);
        }
    }

    /** Records that the fields of {@code value} are read, which makes its sources local times. */
    public static void recordFieldAccess(Expression value) {
        if (CURRENT.isBound()) {
            markReferences(value, _ -> List.of(), Sets.newIdentityHashSet(), reference -> reference.isLocalTime = true);
        }
    }

    private static void markReferences(
            Expression value,
            Function<Expression, List<Expression>> definitions,
            Set<Expression> visitedValues,
            Consumer<Reference> marker) {
        if (visitedValues.add(value)) {
            findReference(value).ifPresent(marker);
            Iterables.concat(CURRENT.get().sourcesByValue.getOrDefault(value, List.of()), definitions.apply(value))
                    .forEach(source -> markReferences(source, definitions, visitedValues, marker));
        }
    }

    public static void recordIntegerDivision() {
        if (CURRENT.isBound()) {
            CURRENT.get().integerDivisionCount++;
        }
    }

    /** Returns a literal that equals {@code value}, and identifies one reference to its parameter. */
    static Literal trackReference(int parameterIndex, Literal value) {
        if (!CURRENT.isBound() || !value.type().equals(Type.VARCHAR)) {
            return value;
        }
        ParameterContexts contexts = CURRENT.get();
        Literal copy = new Literal(value.type(), value.text());
        contexts.references.add(new Reference(parameterIndex));
        contexts.referencesByValue.put(copy, contexts.references.getLast());
        return copy;
    }

    private static boolean losesDigits(Type type, Type requiredType) {
        return switch (requiredType.kind()) {
            case BIGINT, DECIMAL, REAL, DOUBLE -> type.isInteger();
            case TIMESTAMP -> type.equals(Type.DATE);
            default -> false;
        };
    }

    private static void recordType(Expression value, Type type, boolean isResolved) {
        findUnresolved(value).ifPresent(reference -> {
            reference.type = type;
            reference.isResolved = isResolved;
        });
    }

    private static Optional<Reference> findUnresolved(Expression value) {
        return findReference(value).filter(reference -> !reference.isResolved);
    }

    private static Optional<Reference> findReference(Expression value) {
        return CURRENT.isBound()
                ? Optional.ofNullable(CURRENT.get().referencesByValue.get(value))
                : Optional.empty();
    }
}

package dev.zaffre.protocol.flight;

import com.google.common.collect.Lists;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.sql.SqlStatement;
import dev.zaffre.sql.StatementDescription;
import dev.zaffre.sql.binder.ParameterDescription;
import dev.zaffre.sql.binder.SuggestedType;
import dev.zaffre.sql.binder.SuggestedType.Conversion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Finds the parameters of {@code sql} whose meaning a driver's conversion can change, by describing it again. */
record ParameterChecks(String sql, Function<SqlStatement, CompletableFuture<StatementDescription>> describer) {
    /** Each probe plans the whole statement, so they run one after another. */
    private static final int MAX_PROBE_COUNT = 32;

    /** Returns the types of {@code description}, in which a parameter stays a date or an integer only if the statement accepts both. */
    CompletableFuture<List<SuggestedType>> resolveAmbiguities(StatementDescription description) {
        List<SuggestedType> types = new ArrayList<>(description.parameters().stream()
                .map(ParameterDescription::suggestedType)
                .toList());
        return markDividedNumbers(types, description.integerDivisionCount())
                .thenCompose(_ -> runProbes(
                        IntStream.range(0, types.size())
                                .filter(index -> types.get(index).isDateOrInteger())
                                .limit(MAX_PROBE_COUNT)
                                .boxed()
                                .toList(),
                        index -> {
                            SuggestedType type = types.get(index);
                            Type otherType = type.type().equals(Type.DATE) ? Type.INTEGER : Type.DATE;
                            return describeWithType(createNulls(types.size()), List.of(index), otherType)
                                    .thenAccept(probe -> types.set(
                                            index,
                                            new SuggestedType(type.type(), type.conversion(), probe.isPresent())));
                        }))
                .thenApply(_ -> types);
    }

    /** Fails with INVALID_VALUE unless each parameter of {@code indexes} is still compared only with small numbers. */
    CompletableFuture<Void> checkRoundedValues(List<Integer> indexes) {
        return checkParameters(indexes, (index, parameter) -> {
            if (parameter.suggestedType().conversion() != Conversion.COMPARED) {
                throw createRoundingError(
                        index, "and its column now has values of that size; prepare the statement again");
            }
        });
    }

    /** Fails with INVALID_VALUE if a parameter of {@code indexes}, which the client has converted to an integer, now accepts fractions. */
    CompletableFuture<Void> checkIntegerValues(List<Integer> indexes) {
        return checkParameters(indexes, (index, parameter) -> {
            if (!parameter.type().isInteger()
                    && !parameter.suggestedType().type().isInteger()) {
                throw new ZaffreException(
                        ErrorCode.INVALID_VALUE,
                        "Parameter " + (index + 1) + " was sent as an integer, which may have truncated it, but its"
                                + " type is now " + parameter.type() + "; prepare the statement again");
            }
        });
    }

    private CompletableFuture<Void> checkParameters(
            List<Integer> indexes, BiConsumer<Integer, ParameterDescription> check) {
        return indexes.isEmpty()
                ? CompletableFuture.allOf()
                : describer
                        .apply(new SqlStatement(sql))
                        .thenAccept(description -> indexes.stream()
                                .filter(index ->
                                        index < description.parameters().size())
                                .forEach(index -> check.accept(
                                        index, description.parameters().get(index))));
    }

    static ZaffreException createRoundingError(int index, String consequence) {
        return new ZaffreException(
                ErrorCode.INVALID_VALUE,
                "Parameter " + (index + 1) + " was sent as a DOUBLE, which may have rounded it, " + consequence);
    }

    /** Fails with INVALID_VALUE if a division truncates only because the {@code values} at some of {@code indexes} are integers. */
    CompletableFuture<Void> checkDividedValues(List<Literal> values, List<Integer> indexes) {
        if (indexes.isEmpty()) {
            return CompletableFuture.allOf();
        }
        return describer
                .apply(new SqlStatement(sql, values))
                .thenCompose(description -> runProbes(
                        indexes,
                        index -> reachesDivision(values, List.of(index), description.integerDivisionCount())
                                .thenAccept(isDivided -> {
                                    if (isDivided || indexes.size() > MAX_PROBE_COUNT) {
                                        throw new ZaffreException(
                                                ErrorCode.INVALID_VALUE,
                                                "Parameter " + (index + 1)
                                                        + " is a whole number that was sent as a DOUBLE, which does not tell whether"
                                                        + " the division truncates; cast the parameter, as in ?::int or ?::double");
                                    }
                                })));
    }

    /** A number reaches a division of integers if the statement has fewer of those when that number is a decimal. */
    private CompletableFuture<Boolean> reachesDivision(List<Literal> values, List<Integer> indexes, int divisionCount) {
        return describeWithType(values, indexes, Type.decimal(2, 1))
                .thenApply(probe -> probe.isPresent() && probe.get().integerDivisionCount() < divisionCount);
    }

    private static <T> CompletableFuture<Void> runProbes(
            List<T> inputs, Function<T, CompletableFuture<Void>> runProbe) {
        CompletableFuture<Void> last = CompletableFuture.allOf();
        for (T input : inputs) {
            last = last.thenCompose(_ -> runProbe.apply(input));
        }
        return last;
    }

    private static List<Literal> createNulls(int count) {
        return Collections.nCopies(count, new Literal(Type.VARCHAR, null));
    }

    private CompletableFuture<Void> markDividedNumbers(List<SuggestedType> types, int divisionCount) {
        List<Integer> exactIndexes = IntStream.range(0, types.size())
                .filter(index -> types.get(index).conversion() == Conversion.EXACT)
                .boxed()
                .toList();
        if (divisionCount == 0 || exactIndexes.isEmpty()) {
            return CompletableFuture.allOf();
        }
        return runProbes(
                Lists.partition(exactIndexes, Math.ceilDiv(exactIndexes.size(), MAX_PROBE_COUNT)),
                indexes -> reachesDivision(createNulls(types.size()), indexes, divisionCount)
                        .thenAccept(isDivided -> {
                            if (isDivided) {
                                indexes.forEach(index -> types.set(
                                        index,
                                        new SuggestedType(
                                                Type.DOUBLE,
                                                Conversion.DIVIDED,
                                                types.get(index).isDateOrInteger())));
                            }
                        }));
    }

    /** Describes the statement with {@code type} for the parameters at {@code indexes}, if it is valid with that. */
    private CompletableFuture<Optional<StatementDescription>> describeWithType(
            List<Literal> originalValues, List<Integer> indexes, Type type) {
        List<Literal> values = new ArrayList<>(originalValues);
        indexes.forEach(index -> values.set(index, new Literal(type, null)));
        return describer
                .apply(new SqlStatement(sql, values))
                .thenApply(Optional::of)
                .exceptionally(failure -> {
                    ZaffreException error = ZaffreException.from(failure);
                    if (error.getCode() != ErrorCode.INVALID_SQL && error.getCode() != ErrorCode.UNSUPPORTED) {
                        throw error;
                    }
                    return Optional.empty();
                });
    }
}

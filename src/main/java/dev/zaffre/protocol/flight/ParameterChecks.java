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
import java.util.function.Function;
import java.util.stream.IntStream;

/** Finds the parameters of {@code sql} whose meaning a driver's conversion can change, by describing it again. */
record ParameterChecks(String sql, Function<SqlStatement, StatementDescription> describer) {
    /** Each probe plans the whole statement. */
    private static final int MAX_PROBE_COUNT = 32;

    /** Returns the types of {@code description}, in which a parameter stays a date or an integer only if the statement accepts both. */
    List<SuggestedType> resolveAmbiguities(StatementDescription description) {
        List<SuggestedType> types = markDividedNumbers(description);
        List<SuggestedType> resolvedTypes = new ArrayList<>(types);
        int probeCount = 0;
        for (int index = 0; index < types.size() && probeCount < MAX_PROBE_COUNT; index++) {
            SuggestedType type = types.get(index);
            if (type.isDateOrInteger()) {
                probeCount++;
                Type otherType = type.type().equals(Type.DATE) ? Type.INTEGER : Type.DATE;
                boolean acceptsBoth = describeWithType(createNulls(types.size()), List.of(index), otherType)
                        .isPresent();
                resolvedTypes.set(index, new SuggestedType(type.type(), type.conversion(), acceptsBoth));
            }
        }
        return resolvedTypes;
    }

    /** Throws INVALID_VALUE unless each parameter of {@code indexes} is still compared only with small numbers. */
    void checkRoundedValues(List<Integer> indexes) {
        if (indexes.isEmpty()) {
            return;
        }
        List<SuggestedType> types = describer.apply(new SqlStatement(sql)).parameters().stream()
                .map(ParameterDescription::suggestedType)
                .toList();
        for (int index : indexes) {
            if (types.get(index).conversion() != Conversion.COMPARED) {
                throw createRoundingError(
                        index, "and its column now has values of that size; prepare the statement again");
            }
        }
    }

    /** Throws INVALID_VALUE if a parameter of {@code indexes}, which the client has converted to an integer, now accepts fractions. */
    void checkIntegerValues(List<Integer> indexes) {
        if (indexes.isEmpty()) {
            return;
        }
        List<ParameterDescription> parameters =
                describer.apply(new SqlStatement(sql)).parameters();
        for (int index = 0; index < parameters.size(); index++) {
            ParameterDescription parameter = parameters.get(index);
            if (indexes.contains(index)
                    && !parameter.type().isInteger()
                    && !parameter.suggestedType().type().isInteger()) {
                throw new ZaffreException(
                        ErrorCode.INVALID_VALUE,
                        "Parameter " + (index + 1) + " was sent as an integer, which may have truncated it, but its"
                                + " type is now " + parameter.type() + "; prepare the statement again");
            }
        }
    }

    static ZaffreException createRoundingError(int index, String consequence) {
        return new ZaffreException(
                ErrorCode.INVALID_VALUE,
                "Parameter " + (index + 1) + " was sent as a DOUBLE, which may have rounded it, " + consequence);
    }

    /** Throws INVALID_VALUE if a division truncates only because the {@code values} at some of {@code indexes} are integers. */
    void checkDividedValues(List<Literal> values, List<Integer> indexes) {
        if (indexes.isEmpty()) {
            return;
        }
        int divisionCount = describer.apply(new SqlStatement(sql, values)).integerDivisionCount();
        for (int index : indexes) {
            if (indexes.size() > MAX_PROBE_COUNT || reachesDivision(values, List.of(index), divisionCount)) {
                throw new ZaffreException(
                        ErrorCode.INVALID_VALUE,
                        "Parameter " + (index + 1)
                                + " is a whole number that was sent as a DOUBLE, which does not tell whether"
                                + " the division truncates; cast the parameter, as in ?::int or ?::double");
            }
        }
    }

    /** A number reaches a division of integers if the statement has fewer of those when that number is a decimal. */
    private boolean reachesDivision(List<Literal> values, List<Integer> indexes, int divisionCount) {
        return describeWithType(values, indexes, Type.decimal(2, 1))
                .filter(probe -> probe.integerDivisionCount() < divisionCount)
                .isPresent();
    }

    private static List<Literal> createNulls(int count) {
        return Collections.nCopies(count, new Literal(Type.VARCHAR, null));
    }

    private List<SuggestedType> markDividedNumbers(StatementDescription description) {
        List<SuggestedType> types = new ArrayList<>(description.parameters().stream()
                .map(ParameterDescription::suggestedType)
                .toList());
        List<Integer> exactIndexes = IntStream.range(0, types.size())
                .filter(index -> types.get(index).conversion() == Conversion.EXACT)
                .boxed()
                .toList();
        if (description.integerDivisionCount() == 0 || exactIndexes.isEmpty()) {
            return types;
        }
        for (List<Integer> indexes :
                Lists.partition(exactIndexes, Math.ceilDiv(exactIndexes.size(), MAX_PROBE_COUNT))) {
            if (reachesDivision(createNulls(types.size()), indexes, description.integerDivisionCount())) {
                for (int index : indexes) {
                    types.set(
                            index,
                            new SuggestedType(
                                    Type.DOUBLE,
                                    Conversion.DIVIDED,
                                    types.get(index).isDateOrInteger()));
                }
            }
        }
        return types;
    }

    /** Describes the statement with {@code type} for the parameters at {@code indexes}, if it is valid with that. */
    private Optional<StatementDescription> describeWithType(
            List<Literal> originalValues, List<Integer> indexes, Type type) {
        List<Literal> values = new ArrayList<>(originalValues);
        indexes.forEach(index -> values.set(index, new Literal(type, null)));
        try {
            return Optional.of(describer.apply(new SqlStatement(sql, values)));
        } catch (RuntimeException e) {
            ErrorCode code = ZaffreException.from(e).getCode();
            if (code != ErrorCode.INVALID_SQL && code != ErrorCode.UNSUPPORTED) {
                throw e;
            }
            return Optional.empty();
        }
    }
}

package dev.zaffre.coordinator.flight;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.sql.SqlStatement;
import dev.zaffre.sql.StatementDescription;
import dev.zaffre.sql.parser.ParameterType;
import dev.zaffre.sql.parser.ParameterType.Conversion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/** Finds the parameters of {@code sql} whose meaning a driver's conversion can change, by describing it again. */
record ParameterChecks(String sql, Function<SqlStatement, StatementDescription> describer) {
    /** Each probe plans the whole statement. */
    private static final int MAX_PROBE_COUNT = 32;

    /** Returns {@code types}, in which a parameter stays a date or an integer only if the statement accepts both. */
    List<ParameterType> resolveAmbiguities(List<ParameterType> types) {
        List<ParameterType> resolvedTypes = new ArrayList<>(types);
        int probeCount = 0;
        for (int index = 0; index < types.size() && probeCount < MAX_PROBE_COUNT; index++) {
            ParameterType type = types.get(index);
            if (type.isDateOrInteger()) {
                probeCount++;
                List<Literal> values =
                        new ArrayList<>(Collections.nCopies(types.size(), new Literal(Type.VARCHAR, null)));
                values.set(index, new Literal(type.type().equals(Type.DATE) ? Type.INTEGER : Type.DATE, null));
                resolvedTypes.set(index, new ParameterType(type.type(), type.conversion(), acceptsValues(values)));
            }
        }
        return resolvedTypes;
    }

    /** Throws INVALID_VALUE unless each parameter of {@code indexes} is still compared only with small numbers. */
    void checkRoundedValues(List<Integer> indexes) {
        if (indexes.isEmpty()) {
            return;
        }
        List<ParameterType> types = describer.apply(new SqlStatement(sql)).parameterTypes();
        for (int index : indexes) {
            if (types.get(index).conversion() != Conversion.COMPARED) {
                throw new ZaffreException(
                        ErrorCode.INVALID_VALUE,
                        "Parameter " + (index + 1) + " was sent as a DOUBLE, which may have rounded it, and its"
                                + " column now has values of that size; prepare the statement again");
            }
        }
    }

    private boolean acceptsValues(List<Literal> values) {
        try {
            var _ = describer.apply(new SqlStatement(sql, values));
            return true;
        } catch (RuntimeException e) {
            ErrorCode code = ZaffreException.from(e).getCode();
            if (code != ErrorCode.INVALID_SQL && code != ErrorCode.UNSUPPORTED) {
                throw e;
            }
            return false;
        }
    }
}

package dev.zaffre.sql.parser;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.plan.Expression.Literal;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;

/**
 * The QUALIFY and DISTINCT ON clauses of one normalized SELECT. They become operands of its HAVING condition if it aggregates,
 * and otherwise of its WHERE condition, which reads the same columns as the select list.
 */
record WindowFilters(SqlSelect select, NameValidator validator, RewrittenSql source) {
    /** Replaces the clauses with a call of {@link Operation#WINDOW_FILTERS}. */
    void moveIntoCondition() {
        if (!(select.getQualify() instanceof SqlCall filters)) {
            return;
        }
        boolean isAggregate = validator.isAggregate(select);
        SqlNode condition = isAggregate ? select.getHaving() : select.getWhere();
        List<SqlNode> operands = new ArrayList<>();
        operands.add(condition != null ? condition : OpaqueFunction.createCall("and", filters, List.of()));
        for (SqlNode filter : filters.getOperandList()) {
            operands.add(
                    OpaqueFunction.hasName(filter, Operation.DISTINCT_ON)
                            ? selectFirstRows((SqlCall) filter)
                            : validator.resolveNames(filter, select, true));
        }
        SqlNode combined = OpaqueFunction.createCall(Operation.WINDOW_FILTERS, filters, operands);
        select.setQualify(null);
        if (isAggregate) {
            select.setHaving(combined);
        } else {
            select.setWhere(combined);
        }
    }

    /** Returns the condition {@code row_number() OVER (PARTITION BY keys ORDER BY ...) = 1}. */
    private SqlNode selectFirstRows(SqlCall distinctOn) {
        List<SqlNode> keys = resolveKeys(distinctOn.getOperandList());
        List<SqlNode> order = select.getOrderList() == null ? List.of() : select.getOrderList();
        List<SqlNode> orderKeys = resolveKeys(order);
        List<SqlNode> leadingKeys = orderKeys.stream()
                .takeWhile(key -> GroupingSets.findIndex(keys, key) >= 0)
                .toList();
        if (leadingKeys.size() < order.size()
                && keys.stream().anyMatch(key -> GroupingSets.findIndex(leadingKeys, key) < 0)) {
            throw source.getPosition(distinctOn)
                    .createError(ErrorCode.INVALID_SQL, "ORDER BY must start with the keys of DISTINCT ON");
        }
        List<Direction> directions =
                order.stream().skip(leadingKeys.size()).map(Direction::of).toList();
        SqlNode rowNumber = new WindowDefinition(
                        "row_number",
                        false,
                        false,
                        directions,
                        true,
                        WindowDefinition.Bound.UNBOUNDED_PRECEDING,
                        WindowDefinition.Bound.CURRENT_ROW)
                .createCall(
                        distinctOn,
                        List.of(
                                List.of(),
                                List.of(),
                                keys,
                                orderKeys.subList(leadingKeys.size(), order.size()),
                                List.of()));
        SqlNode one = new OpaqueFunction("?one", new Operation.Constant(Literal.of(Type.BIGINT, 1L)))
                .createCall(distinctOn.getParserPosition());
        return OpaqueFunction.createCall("=", distinctOn, List.of(rowNumber, one));
    }

    private List<SqlNode> resolveKeys(List<SqlNode> items) {
        return items.stream()
                .map(item -> validator.resolveOrderKey(Direction.getKey(item), select))
                .toList();
    }
}

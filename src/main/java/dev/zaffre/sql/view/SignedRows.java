package dev.zaffre.sql.view;

import static dev.zaffre.sql.logical.Relations.concatenate;

import dev.zaffre.plan.AggregateCall;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregation;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.view.ViewRelations.Rows;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Adds and subtracts rows that have {@code keyCount} keys, and then exact sums. A result has each key once, unless all its sums are 0 or NULL. */
record SignedRows(int keyCount, ColumnRegistry columns) {
    static Expression isNonzero(Expression number) {
        return Scalars.createPredicate(
                ScalarFunction.NOT_EQUAL, number, Scalars.cast(Scalars.toLiteral(0), number.type()));
    }

    Rows subtractRows(Rows minuend, Rows subtrahend) {
        Map<ColumnReference, Expression> negations = new LinkedHashMap<>();
        List<ColumnReference> outputs = new ArrayList<>(subtrahend.outputs());
        outputs.subList(keyCount, outputs.size())
                .replaceAll(sum -> columns.assign(Scalars.call(ScalarFunction.NEGATE, sum.type(), sum), negations));
        return addRows(minuend, new Rows(Relations.extend(subtrahend.relation(), negations), outputs));
    }

    Rows addRows(Rows first, Rows second) {
        Rows union = Rows.uniteRows(first, second, columns);
        List<ColumnReference> keys = union.outputs().subList(0, keyCount);
        Map<ColumnReference, Aggregation> sums = new LinkedHashMap<>();
        union.outputs().stream()
                .skip(keyCount)
                .forEach(value ->
                        sums.put(columns.create(value.type()), new Aggregation(AggregateCall.Function.SUM, value)));
        Expression hasSum =
                Scalars.or(sums.keySet().stream().map(SignedRows::isNonzero).toList());
        return new Rows(
                Relations.filter(new Relation.Aggregate(union.relation(), keys, sums), List.of(hasSum)),
                concatenate(keys, sums.keySet()));
    }
}

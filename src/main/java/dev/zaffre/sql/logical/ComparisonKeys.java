package dev.zaffre.sql.logical;

import static dev.zaffre.sql.logical.Scalars.call;
import static dev.zaffre.sql.logical.Scalars.isCall;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.ClusterVersions;
import dev.zaffre.plan.AggregateCall;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Aggregation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Makes values equal that the engine's operators tell apart: the intervals {@code 1 day} and {@code 24 hours}, or the JSONB numbers 1 and 1.0. */
public final class ComparisonKeys {
    private ComparisonKeys() {}

    /** Returns the value by which SQL compares, sorts and partitions {@code value}. That of an interval is its length. */
    public static Expression toKey(Expression value) {
        Type type = value.type();
        if ((type.isArray() ? type.getElementType() : type).equals(Type.JSONB)
                && PlanningVersion.supportsVersion(ClusterVersions.THIRD)) {
            return call(ScalarFunction.JSON_KEY, type, value);
        }
        if (!value.type().equals(Type.INTERVAL)) {
            return value;
        }
        return isCall(value, ScalarFunction.LENGTH_TO_INTERVAL)
                ? ((Call) value).arguments().getFirst()
                : call(ScalarFunction.INTERVAL_LENGTH, Type.BIGINT, value);
    }

    /** Returns a relation with the columns {@code keys} and {@code aggregations}, in which a group has one of its equal values. */
    public static Relation createAggregate(
            Relation input,
            List<ColumnReference> keys,
            Map<ColumnReference, Aggregation> aggregations,
            ColumnRegistry columns) {
        Map<ColumnReference, Expression> keyValues = new LinkedHashMap<>();
        Map<ColumnReference, Aggregation> allAggregations = new LinkedHashMap<>(aggregations);
        List<ColumnReference> groupKeys = new ArrayList<>();
        for (ColumnReference key : keys) {
            ColumnReference groupKey = columns.assign(toKey(key), keyValues);
            groupKeys.add(groupKey);
            if (!groupKey.equals(key)) {
                allAggregations.put(key, new Aggregation(AggregateCall.Function.MAX, key));
            }
        }
        return new Aggregate(Relations.extend(input, keyValues), List.copyOf(groupKeys), allAggregations);
    }
}

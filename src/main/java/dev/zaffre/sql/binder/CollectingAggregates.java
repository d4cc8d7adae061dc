package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.Scalars.toLiteral;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.ast.SortItem;
import dev.zaffre.sql.ast.SqlExpression.FunctionCall;
import dev.zaffre.sql.function.ArrayFunctions;
import dev.zaffre.sql.function.FunctionBinder;
import dev.zaffre.sql.logical.ComparisonKeys;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.Types;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** The aggregates that collect a group into an array or a JSON value. Each concatenates the texts of its rows. */
record CollectingAggregates(
        FunctionBinder functions, OrderedAggregates aggregates, Function<Expression, ColumnReference> addArgument) {
    static final Set<String> NAMES =
            Set.of("array_agg", "json_agg", "jsonb_agg", "json_object_agg", "jsonb_object_agg");

    /** {@code operands} are the arguments of {@code call}, and then its order keys. */
    Expression bind(FunctionCall call, List<Expression> operands) {
        String name = FunctionNames.getName(call);
        boolean isObject = name.contains("_object_");
        List<Expression> arguments = operands.subList(0, call.arguments().size());
        Arguments.requireCount(name, arguments, isObject ? 2 : 1, isObject ? 2 : 1);
        Expression value = Scalars.resolveText(arguments.getFirst());
        if (call.isDistinct() && Types.isApproximate(value.type())) {
            // Adding 0 turns -0 into the 0 that it equals, whose text differs.
            value = Scalars.call(ScalarFunction.ADD, value.type(), value, Literal.of(value.type(), 0.0));
        }
        List<SortItem> directions = call.orderBy();
        List<Expression> keys = operands.subList(arguments.size(), operands.size());
        if (call.isDistinct() && directions.isEmpty() && !value.type().isJson()) {
            // PostgreSQL finds the distinct values by sorting, and users rely on that order.
            directions = List.of(
                    new SortItem(call.arguments().getFirst(), /* isDescending= */ false, /* nullsFirst= */ false));
            keys = List.of(value);
        }
        boolean isArray = name.equals("array_agg");
        Type type = isArray ? value.type().toArrayType() : Type.JSON;
        Function<List<Expression>, Expression> formatMember = values -> isArray
                ? ArrayFunctions.formatElement(values.getFirst())
                : removeBrackets(functions.bindFunction(isObject ? "json_build_object" : "json_build_array", values));
        List<Expression> values = isArray ? List.of(value) : arguments;
        Expression member = formatMember.apply(values);
        Expression members = aggregates.bindConcatenation(
                "string_agg",
                directions,
                concatenate(List.of(member, toLiteral(isArray ? "," : ", ")), keys),
                call.isDistinct()
                        ? formatMember.apply(
                                values.stream().map(ComparisonKeys::toKey).toList())
                        : null,
                addArgument);
        Expression result = Scalars.call(
                ScalarFunction.CONCAT,
                type,
                toLiteral(isArray ? "{" : isObject ? "{ " : "["),
                members,
                toLiteral(isArray ? "}" : isObject ? " }" : "]"));
        return name.startsWith("jsonb") ? Scalars.cast(result, Type.JSONB) : result;
    }

    private static Expression removeBrackets(Expression json) {
        Expression rest = Scalars.call(ScalarFunction.RIGHT, Type.VARCHAR, json, toLiteral(-1));
        return Scalars.call(ScalarFunction.LEFT, Type.VARCHAR, rest, toLiteral(-1));
    }
}

package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;
import static dev.zaffre.sql.logical.SqlErrors.locateErrors;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.ArrayText;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expression.Untyped;
import dev.zaffre.plan.PlanningBudget;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.ast.FromItem;
import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.ast.Position;
import dev.zaffre.sql.ast.Query;
import dev.zaffre.sql.ast.QueryBody;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.SqlExpression.ArrayConstructor;
import dev.zaffre.sql.ast.SqlExpression.NullLiteral;
import dev.zaffre.sql.ast.SqlExpression.Parameter;
import dev.zaffre.sql.ast.SqlExpression.StringLiteral;
import dev.zaffre.sql.ast.SqlExpression.TypeCast;
import dev.zaffre.sql.ast.TypeReference;
import dev.zaffre.sql.function.ArrayFunctions;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.parser.Parser;
import java.util.ArrayList;
import java.util.List;

/** Binds the syntax of arrays. An array whose elements are known stays a list in ANY and ALL, so that statistics and lookups can use it. */
record ArrayElements(BindContext context, ExpressionBinder binder) {
    /** Returns the untyped elements of a text such as <code>{1,2}</code>. */
    static List<Literal> parseText(String text, Position position) {
        List<Literal> elements = new ArrayList<>();
        try {
            ArrayText.readElements(text.strip(), element -> {
                PlanningBudget.chargeNode(0);
                elements.add(new Literal(Type.VARCHAR, element));
            });
        } catch (IllegalArgumentException _) {
            throw createInvalidError(position, "The string is not a valid array of one dimension");
        }
        return elements;
    }

    /** Returns whether {@code array} is a string, NULL, a parameter or {@code ARRAY[...]}, with any casts. */
    static boolean isList(SqlExpression array) {
        return switch (array) {
            case ArrayConstructor _, StringLiteral _, NullLiteral _, Parameter _ -> true;
            case TypeCast cast -> cast.type().isArray() && isList(cast.operand());
            default -> false;
        };
    }

    /** Binds a constructor, a parameter or a cast as one value. */
    Expression bindArray(SqlExpression array) {
        if (!(array instanceof TypeCast cast)) {
            List<Expression> elements = bind(array);
            return locateErrors(array.position(), () -> context.functions.bindFunction("array", elements));
        }
        if (!(cast.operand() instanceof ArrayConstructor) && !(cast.operand() instanceof Parameter)) {
            return binder.applyCast(cast, binder.bind(cast.operand()));
        }
        Type type = Binder.resolveType(cast.type());
        List<Expression> elements = bind(cast).stream()
                .map(element -> Scalars.cast(element, type.getElementType()))
                .toList();
        return cast.operand() instanceof Parameter parameter && context.parameters.isNull(parameter)
                ? new Literal(type, null)
                : ArrayFunctions.createArray(elements, type.getElementType());
    }

    /** Binds {@code ARRAY(query)} as an aggregation of the query's rows, in their order. */
    Expression bindSubquery(SqlExpression.ArraySubquery subquery) {
        return binder.bind(new SqlExpression.Subquery(
                subquery.position(),
                context.derivedQueries.computeIfAbsent(subquery, _ -> createAggregation(subquery))));
    }

    private static Query createAggregation(SqlExpression.ArraySubquery subquery) {
        Position position = subquery.position();
        SqlExpression array = Parser.parseExpression("coalesce(array_agg(element), '{}')", List.of());
        FromItem rows = new FromItem.DerivedTable(
                position,
                subquery.query(),
                /* isLateral= */ false,
                new FromItem.Alias(new Identifier(position, "elements"), List.of(new Identifier(position, "element"))));
        return new Query(
                new QueryBody.Select(position, List.of(new QueryBody.SelectItem(array, null)), List.of(rows), null));
    }

    /** Binds ANY or ALL of a computed array. */
    Expression bindComparison(SqlExpression.QuantifiedArray comparison) {
        Position position = comparison.position();
        if (comparison.operator().equals(comparison.isAll() ? "<>" : "=")) {
            Expression isMember = binder.bind(new SqlExpression.FunctionCall(
                    position, "contains", List.of(comparison.array(), comparison.operand())));
            return comparison.isAll() ? Scalars.not(isMember) : isMember;
        }
        Expression value = binder.bind(comparison.operand());
        Expression array = binder.bind(comparison.array());
        return locateErrors(
                position,
                () -> Scalars.createCase(
                        Scalars.createPredicate(ScalarFunction.IS_NOT_NULL, array),
                        binder.compareWithRows(
                                List.of(value),
                                comparison.operator(),
                                comparison.isAll(),
                                SetCalls.unnestArray(context, array))));
    }

    /** Returns the elements of an array that {@link #isList} accepts. */
    List<Expression> bind(SqlExpression array) {
        return switch (array) {
            case ArrayConstructor constructor -> binder.bindAll(constructor.elements());
            case Parameter parameter -> context.parameters.bindElements(parameter);
            case NullLiteral _ -> List.of(binder.bind(array));
            case StringLiteral string ->
                parseText(string.value(), string.position()).stream()
                        .<Expression>map(element -> new Untyped(element.text(), null))
                        .toList();
            case TypeCast cast -> {
                TypeReference type = cast.type();
                TypeCast elementCast = new TypeCast(
                        cast.position(),
                        cast.operand(),
                        new TypeReference(
                                type.position(),
                                type.name(),
                                type.modifiers(),
                                type.intervalField(),
                                /* isArray= */ false),
                        cast.kind());
                yield bind(cast.operand()).stream()
                        .map(element -> binder.applyCast(elementCast, element))
                        .toList();
            }
            default -> throw new IllegalArgumentException("The array " + array + " is not a list");
        };
    }
}

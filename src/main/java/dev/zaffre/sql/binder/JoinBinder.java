package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;
import static dev.zaffre.sql.logical.SqlErrors.locateErrors;
import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.sql.ast.FromItem;
import dev.zaffre.sql.ast.FromItem.JoinedTable;
import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.ast.Position;
import dev.zaffre.sql.ast.QualifiedName;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.SqlExpression.ColumnName;
import dev.zaffre.sql.binder.FromBinder.Source;
import dev.zaffre.sql.function.FunctionBinder;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.Types;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Binds the joins and commas of a FROM clause. */
final class JoinBinder {
    private final FromBinder from;
    private final BindContext context;

    JoinBinder(FromBinder from) {
        this.from = from;
        this.context = from.context();
    }

    Source bindJoin(JoinedTable join) {
        return joinRightSide(from.bindItem(join.left()), join, Namespace.EMPTY);
    }

    /** Returns the product of {@code earlier} and {@code item}. */
    Source bindAfterComma(Source earlier, FromItem item) {
        context.countQueryBlock();
        Source product = multiply(earlier, item);
        return new Source(product.rows(), earlier.names().concatenate(product.names(), item.position()));
    }

    /**
     * Returns the product with only the names of {@code item}. It binds {@code a, b JOIN c} as {@code (a, b) JOIN c} if the
     * condition reads {@code a}, or has a subquery, which would keep {@code a} from supplying the keys of a lookup table {@code b}.
     */
    private Source multiply(Source earlier, FromItem item) {
        if (item instanceof JoinedTable join && needsEarlierTables(join, earlier.names())) {
            return joinRightSide(multiply(earlier, join.left()), join, earlier.names());
        }
        Sides sides = bindRightSide(earlier, item, Namespace.EMPTY, /* isInner= */ true);
        return new Source(sides.createProduct(), sides.rightNames());
    }

    /** The inputs of a join. Without {@code right}, {@code left} already has the columns of both. */
    private record Sides(
            Relation left,
            @Nullable Relation right,
            List<Expression> conditions,
            List<ColumnReference> fields,
            Namespace rightNames) {
        BoundRelation createProduct() {
            return new BoundRelation(right == null ? left : new Join(JoinKind.INNER, left, right, conditions), fields);
        }
    }

    /** Binds {@code item}, which may read the columns of {@code orderedLeft} and {@code earlierNames} if it is lateral. */
    private Sides bindRightSide(Source orderedLeft, FromItem item, Namespace earlierNames, boolean isInner) {
        Source left = orderedLeft.removeOrder();
        Scope scope = isLateral(item) ? from.scope().createChild(left.names(), earlierNames) : from.scope();
        int readCount = scope.getReadCount();
        Source right = new FromBinder(context, scope, from.countedTables())
                .bindItem(item)
                .removeOrder();
        Relation leftRows = left.rows().relation();
        if (!isLateral(item) || scope.getReadCount() == readCount) {
            return new Sides(
                    leftRows,
                    right.rows().relation(),
                    List.of(),
                    concatenate(left.rows().fields(), right.rows().fields()),
                    right.names());
        }
        if (isInner && item instanceof FromItem.TableFunction function) {
            // Applying the function to each row needs no join.
            right = from.nameTable(
                    new SetCalls(context, new ComputedValues(scope), left.rows())
                            .bindTableFunction(
                                    function,
                                    Relations.findOrder(orderedLeft.rows().relation()),
                                    /* isAlone= */ false),
                    function.call().name().parts().getLast(),
                    function.alias());
            return new Sides(
                    right.rows().relation(),
                    null,
                    List.of(),
                    concatenate(left.rows().fields(), right.rows().fields()),
                    right.names());
        }
        Join join = new Decorrelator(context, leftRows)
                .joinRows(JoinKind.INNER, right.rows().relation(), null);
        return new Sides(
                join.left(),
                join.right(),
                join.conditions(),
                concatenate(left.rows().fields(), right.rows().fields()),
                right.names());
    }

    private static boolean isLateral(FromItem item) {
        return item instanceof FromItem.TableFunction
                || (item instanceof FromItem.DerivedTable table && table.isLateral());
    }

    private static boolean needsEarlierTables(JoinedTable join, Namespace earlierNames) {
        if (join.alias() != null || join.kind() == FromItem.JoinKind.RIGHT || join.kind() == FromItem.JoinKind.FULL) {
            return false;
        }
        SqlExpression condition = join.condition();
        return isLateral(join.right())
                || isLateral(join.left())
                || (condition != null
                        && Syntax.contains(
                                condition, node -> Syntax.isSubquery(node) || isColumnOf(node, earlierNames)))
                || (join.left() instanceof JoinedTable left && needsEarlierTables(left, earlierNames));
    }

    private static boolean isColumnOf(SqlExpression node, Namespace names) {
        if (!(node instanceof ColumnName(QualifiedName name))) {
            return false;
        }
        String tableName = name.findQualifier();
        return tableName == null
                ? names.fields().stream().anyMatch(field -> field.name.equalsIgnoreCase(name.getSimpleName()))
                : names.tables().stream().anyMatch(table -> table.name().equalsIgnoreCase(tableName));
    }

    private Source joinRightSide(Source left, JoinedTable join, Namespace earlierNames) {
        context.countQueryBlock();
        Sides inputs = bindRightSide(left, join.right(), earlierNames, join.kind() == FromItem.JoinKind.INNER);
        if (!inputs.conditions().isEmpty()
                && join.kind() != FromItem.JoinKind.INNER
                && join.kind() != FromItem.JoinKind.LEFT) {
            throw createInvalidError(
                    join.position(), "The right side of a " + join.kind() + " JOIN cannot read its left side");
        }
        Namespace names =
                left.names().concatenate(inputs.rightNames(), join.right().position());
        BoundRelation product = inputs.createProduct();
        List<Expression> conditions = new ArrayList<>();
        List<Identifier> usingColumns = join.isNatural()
                ? listCommonColumns(left.names(), inputs.rightNames(), join.position())
                : join.usingColumns();
        if (!usingColumns.isEmpty()) {
            names = new Namespace(
                    names.tables(), mergeColumns(join, usingColumns, left.names(), inputs.rightNames(), conditions));
        }
        ComputedValues values = new ComputedValues(from.scope().createChild(names, earlierNames));
        SqlExpression condition = join.condition();
        if (join.kind() == FromItem.JoinKind.INNER) {
            BoundRelation matches = product.withRelation(Relations.filter(product.relation(), conditions));
            return new Source(ExpressionBinder.filterRows(context, values, matches, condition), names);
        }
        conditions.addAll(inputs.conditions());
        List<Relation> sides = List.of(inputs.left(), requireNonNull(inputs.right()));
        ExpressionBinder binder = new ExpressionBinder(
                context, values, product.fields(), join.kind() == FromItem.JoinKind.RIGHT ? sides.reversed() : sides);
        if (condition != null) {
            conditions.addAll(binder.bindConjuncts(List.of(condition)));
        }
        JoinKind kind = join.kind() == FromItem.JoinKind.FULL ? JoinKind.FULL : JoinKind.LEFT;
        return new Source(
                product.withRelation(new Join(kind, binder.getInput(0), binder.getInput(1), conditions)), names);
    }

    /** A column that has an exact match on the other side is not also matched with one that differs in case. */
    private static List<Identifier> listCommonColumns(Namespace left, Namespace right, Position position) {
        Set<String> leftNames =
                left.fields().stream().map(field -> field.name).collect(Collectors.toCollection(LinkedHashSet::new));
        return leftNames.stream()
                .filter(name -> Names.selectBestMatches(right.fields(), field -> field.name, name).stream()
                        .anyMatch(match -> match.name.equals(name) || !leftNames.contains(match.name)))
                .map(name -> new Identifier(position, name))
                .toList();
    }

    /** Returns the fields of a join with USING, and adds its equalities to {@code conditions}. */
    private List<Field> mergeColumns(
            JoinedTable join, List<Identifier> names, Namespace left, Namespace right, List<Expression> conditions) {
        List<Field> mergedFields = new ArrayList<>();
        Set<Field> otherFields = new LinkedHashSet<>(concatenate(left.fields(), right.fields()));
        for (Identifier name : names) {
            Field leftField = resolveJoinColumn(name, left);
            Field rightField = resolveJoinColumn(name, right);
            if (!otherFields.remove(leftField) || !otherFields.remove(rightField)) {
                throw createInvalidError(name.position(), "The join column '" + name + "' is repeated");
            }
            conditions.addAll(locateErrors(
                    name.position(),
                    () -> Scalars.toConjuncts(context.functions.bindOperator("=", leftField.value, rightField.value))));
            mergedFields.add(mergeFields(join.kind(), leftField, rightField));
        }
        return concatenate(mergedFields, otherFields);
    }

    private Field resolveJoinColumn(Identifier name, Namespace side) {
        List<Field> matches = Names.selectBestMatches(side.fields(), field -> field.name, name.text());
        if (matches.size() != 1) {
            throw createInvalidError(
                    name.position(),
                    "The join column '" + name + "' occurs " + matches.size() + " times on one side; expected 1");
        }
        matches.getFirst().requireReadable();
        context.requireSupported(matches.getFirst().value);
        return matches.getFirst();
    }

    /** Outside a full join, the result is the preserved side itself, unless the common type computes differently. */
    private Field mergeFields(FromItem.JoinKind kind, Field left, Field right) {
        FunctionBinder functions = context.functions;
        List<Expression> sides = List.of(left.value, right.value);
        if (kind == FromItem.JoinKind.FULL) {
            return new Field(left.name, functions.bindFunction("coalesce", sides), context.columns);
        }
        Field preserved = kind == FromItem.JoinKind.RIGHT ? right : left;
        Type ownType = preserved.value.type();
        Type commonType = functions.findCommonType(sides);
        if (commonType.kind() == ownType.kind()) {
            context.columns.addMergedValue(preserved.value, kind == FromItem.JoinKind.RIGHT ? left.value : right.value);
            return preserved;
        }
        // With scale 0, an integer keeps its range and its text.
        Type type = commonType.kind() == Type.Kind.DECIMAL
                ? Types.createDecimal(Types.countIntegerDigits(ownType), 0)
                : commonType;
        return new Field(preserved.name, functions.coerce(preserved.value, type), context.columns);
    }
}

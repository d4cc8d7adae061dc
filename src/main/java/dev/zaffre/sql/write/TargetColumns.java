package dev.zaffre.sql.write;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.PlainView;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.RelationName;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.plan.access.Catalog;
import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.ast.Position;
import dev.zaffre.sql.ast.QualifiedName;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.TypeReference;
import dev.zaffre.sql.binder.Names;
import dev.zaffre.sql.binder.TableResolver;
import dev.zaffre.sql.function.FunctionBinder;
import dev.zaffre.sql.function.Session;
import dev.zaffre.sql.function.TypeName;
import dev.zaffre.sql.logical.Scalars;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** The {@code columns} of {@code table} that a statement assigns, in its order. A value converts to a column's type by an assignment cast. */
record TargetColumns(TableSchema table, List<Column> columns) {
    /** Returns the stored table that a statement may change. */
    static TableSchema resolveTable(TableResolver resolver, QualifiedName name) {
        TableSchema table = resolver.resolveTable(name);
        String text = "'" + RelationName.formatKey(table.name()) + "' is read-only";
        if (table.lookupKey() != null) {
            throw name.position().createError(ErrorCode.UNSUPPORTED, "The lookup table " + text);
        }
        if (PlainView.isView(table)) {
            throw name.position().createError(ErrorCode.UNSUPPORTED, "The view " + text);
        }
        if (resolver.catalog().findView(table.name()) != null) {
            throw name.position().createError(ErrorCode.INVALID_SQL, "The materialized view " + text);
        }
        return table;
    }

    static TableColumn resolveColumn(TableSchema table, Identifier name) {
        List<TableColumn> matches = Names.selectBestMatches(table.columns(), TableColumn::name, name.text());
        if (matches.size() != 1) {
            String reason =
                    matches.isEmpty() ? "not found in table " + RelationName.formatKey(table.name()) : "is ambiguous";
            throw name.position().createError(ErrorCode.INVALID_SQL, "Column '" + name + "' " + reason);
        }
        return matches.getFirst();
    }

    /** Without {@code names}, it selects the first {@code maxCount} columns. */
    static TargetColumns select(TableSchema table, List<Identifier> names, int maxCount, Position position) {
        List<TableColumn> targets = new ArrayList<>();
        for (Identifier name : names) {
            TableColumn column = resolveColumn(table, name);
            if (targets.contains(column)) {
                throw name.position()
                        .createError(ErrorCode.INVALID_SQL, "Column '" + name + "' is specified more than once");
            }
            targets.add(column);
        }
        if (names.isEmpty()) {
            table.columns().stream().limit(maxCount).forEach(targets::add);
        }
        for (TableColumn target : targets) {
            if (target.type() == null) {
                throw position.createError(
                        ErrorCode.UNSUPPORTED,
                        "Column '" + target.name()
                                + "' has an unsupported type; list the other columns after the table's name");
            }
        }
        return new TargetColumns(table, listStoredColumns(targets));
    }

    static List<Column> listStoredColumns(List<TableColumn> columns) {
        return columns.stream()
                .flatMap(column -> Stream.ofNullable(column.type()).map(type -> new Column(column.name(), type)))
                .toList();
    }

    /** Returns the rows of {@code query}, which has a value for each of {@link #columns}, with NULL in the table's other columns. */
    WritePlan.NewRows createRows(QueryPlan query, Session session, Map<Column, Integer> maxLengths) {
        List<Expression> values = cutExcessSpaces(columns, convertValues(query, columns, session), maxLengths);
        return new WritePlan.NewRows(
                query,
                listStoredColumns(table.columns()).stream()
                        .map(column -> columns.contains(column)
                                ? values.get(columns.indexOf(column))
                                : new Expression.Literal(column.type(), null))
                        .toList(),
                columns);
    }

    /** Returns each column of {@code query} with the type of the one of {@code targets} at its index. */
    static List<Expression> convertValues(QueryPlan query, List<Column> targets, Session session) {
        FunctionBinder functions = new FunctionBinder(session);
        return Streams.zip(
                        WritePlan.NewRows.of(query).values().stream(),
                        targets.stream().map(Column::type),
                        (value, type) -> value.type().equals(type)
                                ? value
                                : functions.coerce(functions.bindCast(value, toTypeName(type)), type))
                .toList();
    }

    /** Returns the length of each of {@link #columns} that is a VARCHAR with one. */
    Map<Column, Integer> readMaxLengths(Catalog catalog) {
        return Map.copyOf(Maps.filterValues(
                Maps.toMap(
                        columns.stream()
                                .filter(column -> column.type().equals(Type.VARCHAR))
                                .toList(),
                        column -> catalog.getColumnRules(table.name(), column.name())
                                .maxLength()),
                maxLength -> maxLength > 0));
    }

    /** Returns the {@code values} of {@code targets}. One that exceeds its length only by spaces loses those. */
    static List<Expression> cutExcessSpaces(
            List<Column> targets, List<Expression> values, Map<Column, Integer> maxLengths) {
        return Streams.zip(targets.stream(), values.stream(), (target, value) -> {
                    Integer maxLength = maxLengths.get(target);
                    return maxLength == null ? value : cutExcessSpaces(value, maxLength);
                })
                .toList();
    }

    private static Expression cutExcessSpaces(Expression text, int maxLength) {
        Expression space = Scalars.toLiteral(" ");
        Expression limit = Scalars.toLiteral(maxLength);
        Expression trimmed = Scalars.call(ScalarFunction.RIGHT_TRIM, Type.VARCHAR, text, space);
        return Scalars.createCase(
                Scalars.and(List.of(
                        Scalars.createPredicate(ScalarFunction.ENDS_WITH, text, space),
                        Scalars.createPredicate(
                                ScalarFunction.LESS_THAN_OR_EQUAL,
                                Scalars.call(ScalarFunction.LENGTH, Type.INTEGER, trimmed),
                                limit))),
                Scalars.call(ScalarFunction.LEFT, Type.VARCHAR, text, limit),
                text);
    }

    /** No column has a default other than NULL. */
    static SqlExpression castValue(SqlExpression value, Type type) {
        TypeName name = toTypeName(type);
        return new SqlExpression.TypeCast(
                value.position(),
                value instanceof SqlExpression.DefaultValue ? new SqlExpression.NullLiteral(value.position()) : value,
                new TypeReference(value.position(), name.name(), name.parameters(), null, /* isArray= */ false),
                SqlExpression.CastKind.ASSIGNMENT);
    }

    static TypeName toTypeName(Type type) {
        if (type.isArray()) {
            TypeName element = toTypeName(type.getElementType());
            return new TypeName(element.name() + TypeName.ARRAY_SUFFIX, element.parameters(), null);
        }
        return type.kind() == Type.Kind.DECIMAL
                ? new TypeName("decimal", List.of(type.precision(), type.scale()), null)
                : new TypeName(type.getCastName().toLowerCase(Locale.ROOT));
    }
}

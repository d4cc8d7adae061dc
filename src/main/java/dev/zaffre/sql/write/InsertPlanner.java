package dev.zaffre.sql.write;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Catalog;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.sql.QueryPlanner;
import dev.zaffre.sql.SqlStatement;
import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.ast.Query;
import dev.zaffre.sql.ast.QueryBody;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.TypeReference;
import dev.zaffre.sql.ast.WriteStatement;
import dev.zaffre.sql.binder.Names;
import dev.zaffre.sql.binder.TableResolver;
import dev.zaffre.sql.function.FunctionBinder;
import dev.zaffre.sql.function.TypeName;
import dev.zaffre.sql.logical.Types;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/** Matches the columns of one INSERT with those of its table. A value converts to its column's type by an assignment cast. */
final class InsertPlanner {
    private final WriteStatement.Insert insert;
    private final TableSchema table;

    /** The columns that get the values of a row, in order. Without a column list, a row may omit the last ones. */
    private final List<TableColumn> targets = new ArrayList<>();

    InsertPlanner(WriteStatement.Insert insert, Catalog catalog) {
        this.insert = insert;
        table = TableResolver.resolveTable(catalog, insert.table());
        if (table.lookupKey() != null) {
            throw insert.table()
                    .position()
                    .createError(ErrorCode.UNSUPPORTED, "The lookup table '" + table.name() + "' is read-only");
        }
        if (catalog.findView(table.name()) != null) {
            throw insert.table()
                    .position()
                    .createError(ErrorCode.INVALID_SQL, "The materialized view '" + table.name() + "' is read-only");
        }
        for (Identifier name : insert.columnNames()) {
            List<TableColumn> matches = Names.selectBestMatches(table.columns(), TableColumn::name, name.text());
            if (matches.size() != 1 || targets.contains(matches.getFirst())) {
                String reason = matches.isEmpty()
                        ? "not found in table " + table.name()
                        : matches.size() > 1 ? "is ambiguous" : "is specified more than once";
                throw name.position().createError(ErrorCode.INVALID_SQL, "Column '" + name + "' " + reason);
            }
            targets.addAll(matches);
        }
        if (targets.isEmpty()) {
            targets.addAll(table.columns());
        }
    }

    WritePlan planInsertion(QueryPlanner planner, SqlStatement statement) {
        QueryPlan query = planner.planQuery(createTypedQuery(), statement, this::checkValues);
        FunctionBinder functions = new FunctionBinder(statement.session());
        Map<String, Expression> valuesByName = new HashMap<>();
        for (int index = 0; index < query.columns().size(); index++) {
            Type type = getTargetType(index);
            Expression value =
                    new ColumnReference(index, query.columns().get(index).type());
            valuesByName.put(
                    targets.get(index).name(),
                    value.type().equals(type)
                            ? value
                            : functions.coerce(functions.bindCast(value, toTypeName(type)), type));
        }
        List<Column> columns = table.columns().stream()
                .filter(column -> column.type() != null)
                .map(column -> new Column(column.name(), requireNonNull(column.type())))
                .toList();
        List<Expression> values = columns.stream()
                .map(column -> valuesByName.getOrDefault(column.name(), new Literal(column.type(), null)))
                .toList();
        return new WritePlan.Insertion(table.name(), columns, new WritePlan.NewRows(query, values));
    }

    /** Returns the query. In a list of VALUES, each value has the type of its column instead of one that all rows share. */
    Query createTypedQuery() {
        Query query = insert.query();
        if (!(query.body() instanceof QueryBody.Values values)
                || !query.orderBy().isEmpty()) {
            return query;
        }
        List<List<SqlExpression>> rows = new ArrayList<>();
        for (List<SqlExpression> row : values.rows()) {
            requireValueCount(row.size());
            rows.add(IntStream.range(0, row.size())
                    .mapToObj(index -> castValue(row.get(index), getTargetType(index)))
                    .toList());
        }
        return new Query(
                query.position(),
                query.with(),
                query.isRecursive(),
                new QueryBody.Values(values.position(), rows),
                List.of(),
                query.limit(),
                query.offset(),
                query.withTies());
    }

    private void checkValues(List<Expression> values) {
        requireValueCount(values.size());
        for (int index = 0; index < values.size(); index++) {
            Type type = getTargetType(index);
            try {
                Types.requireAssignable(values.get(index), type);
            } catch (ZaffreException e) {
                throw insert.query()
                        .position()
                        .createError(
                                e.getCode(), "Column '" + targets.get(index).name() + "': " + e.getMessage());
            }
        }
    }

    private void requireValueCount(int valueCount) {
        if (valueCount > targets.size() || valueCount < insert.columnNames().size()) {
            throw insert.query()
                    .position()
                    .createError(
                            ErrorCode.INVALID_SQL,
                            "INSERT has %d values for %d target columns".formatted(valueCount, targets.size()));
        }
    }

    private Type getTargetType(int index) {
        Type type = targets.get(index).type();
        if (type == null) {
            throw insert.table()
                    .position()
                    .createError(
                            ErrorCode.UNSUPPORTED,
                            "Column '" + targets.get(index).name()
                                    + "' has an unsupported type; list the other columns after the table's name");
        }
        return type;
    }

    /** No column has a default other than NULL. */
    private static SqlExpression castValue(SqlExpression value, Type type) {
        TypeName name = toTypeName(type);
        return new SqlExpression.TypeCast(
                value.position(),
                value instanceof SqlExpression.DefaultValue ? new SqlExpression.NullLiteral(value.position()) : value,
                new TypeReference(value.position(), name.name(), name.parameters(), null, /* isArray= */ false),
                SqlExpression.CastKind.ASSIGNMENT);
    }

    private static TypeName toTypeName(Type type) {
        return type.kind() == Type.Kind.DECIMAL
                ? new TypeName("decimal", List.of(type.precision(), type.scale()), null)
                : new TypeName(type.getCastName().toLowerCase(Locale.ROOT));
    }
}

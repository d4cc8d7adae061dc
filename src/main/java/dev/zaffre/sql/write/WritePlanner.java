package dev.zaffre.sql.write;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Catalog;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.sql.QueryPlanner;
import dev.zaffre.sql.SqlStatement;
import dev.zaffre.sql.StatementDescription;
import dev.zaffre.sql.ViewPlanner;
import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.ast.Option;
import dev.zaffre.sql.ast.QualifiedName;
import dev.zaffre.sql.ast.Query;
import dev.zaffre.sql.ast.Statement;
import dev.zaffre.sql.ast.TypeReference;
import dev.zaffre.sql.ast.WriteStatement;
import dev.zaffre.sql.ast.WriteStatement.ColumnDefinition;
import dev.zaffre.sql.binder.Binder;
import dev.zaffre.sql.binder.TableResolver;
import dev.zaffre.sql.parser.Parser;
import dev.zaffre.sql.write.WritePlan.NewColumn;
import dev.zaffre.sql.write.WritePlan.NewRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Plans one write {@code statement}. Its methods throw a ZaffreException. */
public record WritePlanner(QueryPlanner planner, Catalog catalog, SqlStatement statement) {
    private static final int MICROSECOND_DIGIT_COUNT = 6;

    /** Decides without parsing the text, so that queries pay nothing for it. */
    public static boolean isWrite(SqlStatement statement) {
        return statement.syntax() != null
                ? statement.syntax() instanceof WriteStatement
                : Parser.startsWriteStatement(statement.text());
    }

    public WritePlan planStatement() {
        Statement syntax = QueryPlanner.parseStatement(statement, /* isDescribed= */ false);
        WriteAuthorizer.authorizeStatement(syntax, catalog);
        AccessChange accessChange = new AccessPlanner(catalog).planStatement(syntax);
        if (accessChange != null) {
            return accessChange;
        }
        return switch (syntax) {
            case WriteStatement.CreateTable create ->
                planCreation(
                        create.name(),
                        create.isTemporary(),
                        create.ifNotExists(),
                        create.columns().stream().map(WritePlanner::planColumn).toList(),
                        create.properties(),
                        null);
            case WriteStatement.CreateTableAs create -> planCreationFromQuery(create);
            case WriteStatement.Insert insert -> new InsertPlanner(insert, catalog).planInsertion(planner, statement);
            case WriteStatement.AlterTable(QualifiedName name, boolean ifExists, WriteStatement.SetProperties change) ->
                planLayoutChange(name, ifExists, change.properties());
            case WriteStatement.AlterTable _ ->
                throw new ZaffreException(
                        ErrorCode.UNSUPPORTED, "ALTER TABLE supports only SET and RESET of a table's properties");
            case WriteStatement.Drop drop
            when drop.kind() == WriteStatement.ObjectKind.TABLE
                    || drop.kind() == WriteStatement.ObjectKind.MATERIALIZED_VIEW ->
                new WritePlan.TableRemoval(
                        drop.names().stream().map(WritePlanner::getTableName).toList(),
                        drop.kind() == WriteStatement.ObjectKind.MATERIALIZED_VIEW,
                        drop.ifExists(),
                        drop.isCascade());
            case WriteStatement.CreateMaterializedView create ->
                new WritePlan.ViewCreation(
                        getTableName(create.name()),
                        create.ifNotExists(),
                        new ViewPlanner(planner).defineView(create, statement),
                        collectProperties(create.properties()));
            case WriteStatement.RefreshMaterializedView refresh -> planRefresh(refresh.name());
            default ->
                throw new ZaffreException(
                        ErrorCode.UNSUPPORTED, syntax.getCommandName() + " statements are not supported");
        };
    }

    /** The values of the parameters may be absent. */
    public StatementDescription describeStatement() {
        Statement syntax = QueryPlanner.parseStatement(statement, /* isDescribed= */ true);
        WriteAuthorizer.authorizeStatement(syntax, catalog);
        Query query = switch (syntax) {
            case WriteStatement.CreateTableAs create -> create.query();
            case WriteStatement.Insert insert -> new InsertPlanner(insert, catalog).createTypedQuery();
            default -> null;
        };
        if (query == null) {
            var _ = planStatement();
            return new StatementDescription(WritePlan.RESULT_COLUMNS, List.of(), 0);
        }
        StatementDescription source = planner.describe(statement.withSyntax(query));
        return new StatementDescription(WritePlan.RESULT_COLUMNS, source.parameters(), source.integerDivisionCount());
    }

    private WritePlan planCreationFromQuery(WriteStatement.CreateTableAs create) {
        QueryPlan query = planner.planQuery(create.query(), statement);
        List<Identifier> names = create.columnNames();
        if (names.size() > query.columns().size()) {
            throw names.getLast()
                    .position()
                    .createError(
                            ErrorCode.INVALID_SQL,
                            "The table has %d column names, but its query has %d columns"
                                    .formatted(names.size(), query.columns().size()));
        }
        List<NewColumn> columns = new ArrayList<>();
        List<Expression> values = new ArrayList<>();
        for (Column column : query.columns()) {
            String name =
                    columns.size() < names.size() ? names.get(columns.size()).text() : column.name();
            columns.add(new NewColumn(new Column(name, column.type()), /* isNotNull= */ false, 0));
            values.add(new ColumnReference(values.size(), column.type()));
        }
        return planCreation(
                create.name(),
                create.isTemporary(),
                create.ifNotExists(),
                columns,
                create.properties(),
                create.withData() ? new NewRows(query, values) : null);
    }

    private static WritePlan planCreation(
            QualifiedName name,
            boolean isTemporary,
            boolean ifNotExists,
            List<NewColumn> columns,
            List<Option> properties,
            @Nullable NewRows rows) {
        if (isTemporary || columns.isEmpty()) {
            throw name.position()
                    .createError(
                            ErrorCode.UNSUPPORTED,
                            (isTemporary ? "A temporary table" : "A table without columns") + " is not supported");
        }
        Set<String> names = new HashSet<>();
        for (NewColumn column : columns) {
            if (!names.add(column.column().name())) {
                throw name.position()
                        .createError(
                                ErrorCode.INVALID_SQL,
                                "Column '" + column.column().name() + "' is specified more than once");
            }
        }
        return new WritePlan.TableCreation(
                getTableName(name), ifNotExists, columns, collectProperties(properties), rows);
    }

    private WritePlan planLayoutChange(QualifiedName name, boolean ifExists, List<Option> properties) {
        if (ifExists && catalog.findTables(getTableName(name)).isEmpty()) {
            return new WritePlan.NoChange();
        }
        TableSchema table = TableResolver.resolveTable(catalog, name);
        if (table.lookupKey() != null
                || catalog.findView(table.name()) != null
                || !TableResolver.isInPublicSchema(name)) {
            throw name.position()
                    .createError(
                            ErrorCode.UNSUPPORTED,
                            "Only a stored table's layout can be changed, and '" + name
                                    + "' is a lookup table or a view");
        }
        return new WritePlan.LayoutChange(table.name(), collectProperties(properties));
    }

    private WritePlan planRefresh(QualifiedName name) {
        if (catalog.findView(TableResolver.resolveTable(catalog, name).name()) == null) {
            throw name.position().createError(ErrorCode.INVALID_SQL, "'" + name + "' is not a materialized view");
        }
        return new WritePlan.NoChange();
    }

    private static Map<String, String> collectProperties(List<Option> properties) {
        Map<String, String> values = new HashMap<>();
        for (Option property : properties) {
            if (values.put(property.name(), property.value()) != null) {
                throw property.position()
                        .createError(
                                ErrorCode.INVALID_SQL,
                                "Property '" + property.name() + "' is specified more than once");
            }
        }
        return values;
    }

    private static NewColumn planColumn(ColumnDefinition definition) {
        TypeReference reference = definition.type();
        Type type = Binder.resolveType(reference);
        List<Integer> modifiers = reference.modifiers();
        int maxLength = 0;
        if (type.equals(Type.VARCHAR)) {
            boolean hasDefaultLength = Set.of("char", "character").contains(reference.name());
            maxLength = modifiers.isEmpty() ? (hasDefaultLength ? 1 : 0) : modifiers.getFirst();
            if (!modifiers.isEmpty() && maxLength < 1) {
                throw reference
                        .position()
                        .createError(ErrorCode.INVALID_SQL, "The length of a string type must be at least 1");
            }
        } else if (List.of(Type.TIMESTAMP, Type.TIMESTAMPTZ, Type.INTERVAL).contains(type)
                && (reference.intervalField() != null
                        || modifiers.stream().anyMatch(digitCount -> digitCount < MICROSECOND_DIGIT_COUNT))) {
            throw reference
                    .position()
                    .createError(
                            ErrorCode.UNSUPPORTED,
                            "A column of type " + type + " keeps microseconds; omit its precision and its fields");
        }
        return new NewColumn(new Column(definition.name().text(), type), definition.isNotNull(), maxLength);
    }

    private static String getTableName(QualifiedName name) {
        if (!TableResolver.isInPublicSchema(name)) {
            throw name.position()
                    .createError(
                            ErrorCode.INVALID_SQL,
                            "Table '" + name + "' is not in the schema zaffre." + TableResolver.SCHEMA_NAME);
        }
        return name.getSimpleName();
    }
}

package dev.zaffre.sql.write;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.zaffre.columnar.Column;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.PlainView;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.RelationName;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.access.Catalog;
import dev.zaffre.sql.QueryPlanner;
import dev.zaffre.sql.SqlStatement;
import dev.zaffre.sql.StatementDescription;
import dev.zaffre.sql.ViewPlanner;
import dev.zaffre.sql.ast.Option;
import dev.zaffre.sql.ast.QualifiedName;
import dev.zaffre.sql.ast.Query;
import dev.zaffre.sql.ast.SessionStatement;
import dev.zaffre.sql.ast.Statement;
import dev.zaffre.sql.ast.WriteStatement;
import dev.zaffre.sql.ast.WriteStatement.ColumnDefinition;
import dev.zaffre.sql.binder.Binder;
import dev.zaffre.sql.binder.BoundQuery;
import dev.zaffre.sql.binder.TableResolver;
import dev.zaffre.sql.parser.Parser;
import dev.zaffre.sql.write.WritePlan.NewColumn;
import dev.zaffre.sql.write.WritePlan.NewRows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Plans one write {@code statement}. Its methods throw a ZaffreException. */
public record WritePlanner(QueryPlanner planner, Catalog catalog, SqlStatement statement) {
    /** Decides without parsing the text, so that queries pay nothing for it. */
    public static boolean isWrite(SqlStatement statement) {
        return statement.syntax() != null
                ? statement.syntax() instanceof WriteStatement || statement.syntax() instanceof SessionStatement.Commit
                : Parser.startsWriteStatement(statement.text());
    }

    public WritePlan planStatement() {
        Statement syntax = QueryPlanner.parseStatement(statement, /* isDescribed= */ false);
        WriteAuthorizer.authorizeStatement(syntax, getResolver());
        AccessChange accessChange = new AccessPlanner(getResolver()).planStatement(syntax);
        if (accessChange != null) {
            return accessChange;
        }
        if (syntax instanceof WriteStatement.AlterTable alter) {
            new DefinitionPlanner(getResolver()).requireKind(alter);
        }
        return switch (syntax) {
            case WriteStatement.CreateTable create ->
                planCreation(
                        create.name(),
                        create.isTemporary(),
                        create.ifNotExists(),
                        create.columns().stream()
                                .map(ColumnDeclarations::declareColumn)
                                .toList(),
                        create.properties(),
                        null);
            case WriteStatement.CreateTableAs create -> planCreationFromQuery(create);
            case WriteStatement.Insert insert ->
                new InsertPlanner(insert, getResolver()).planInsertion(planner, statement);
            case WriteStatement.Update _, WriteStatement.Delete _, WriteStatement.Merge _ ->
                new RowChangePlanner(planner, getResolver(), statement).planChange((WriteStatement) syntax);
            case WriteStatement.CopyFrom copy -> new Upload(copy, getResolver(), statement);
            case WriteStatement.CopyToUrl copy -> UrlExport.planExport(copy, planner, statement);
            case WriteStatement.Truncate truncate -> planTruncation(truncate);
            case WriteStatement.AlterTable alter ->
                switch (alter.alteration()) {
                    case WriteStatement.SetProperties change ->
                        planLayoutChange(alter.name(), alter.ifExists(), change.properties());
                    case WriteStatement.AddColumns addition -> planColumnAddition(alter, addition.columns());
                    case WriteStatement.RenameColumn rename -> planColumnRenaming(alter, rename);
                    case WriteStatement.RenameTo rename ->
                        new DefinitionPlanner(getResolver()).planRenaming(alter, rename.newName());
                };
            case WriteStatement.Drop drop -> new DefinitionPlanner(getResolver()).planRemoval(drop);
            case WriteStatement.CreateIndex create -> {
                var _ = TargetColumns.select(
                        getResolver().resolveTable(create.table()),
                        create.columnNames(),
                        0,
                        create.table().position());
                yield new WritePlan.NoChange();
            }
            case WriteStatement.CreateSchema create -> new DefinitionPlanner(getResolver()).planSchemaCreation(create);
            case WriteStatement.CreateView create ->
                new DefinitionPlanner(getResolver()).planViewCreation(create, planner, statement);
            case SessionStatement.Commit _ -> new WritePlan.NoChange();
            case WriteStatement.CreateMaterializedView create ->
                new WritePlan.ViewCreation(
                        resolveViewName(create.name()),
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
        WriteAuthorizer.authorizeStatement(syntax, getResolver());
        if (syntax instanceof WriteStatement.Update
                || syntax instanceof WriteStatement.Delete
                || syntax instanceof WriteStatement.Merge) {
            BoundQuery bound =
                    new RowChangePlanner(planner, getResolver(), statement).describeChange((WriteStatement) syntax);
            return new StatementDescription(
                    WritePlan.RESULT_COLUMNS,
                    bound.parameters(),
                    bound.parameters().isEmpty() ? 0 : bound.integerDivisionCount());
        }
        Query query = switch (syntax) {
            case WriteStatement.CreateTableAs create -> create.query();
            case WriteStatement.CopyToUrl copy -> copy.query();
            case WriteStatement.Insert insert -> new InsertPlanner(insert, getResolver()).createTypedQuery();
            default -> null;
        };
        if (query == null) {
            return new StatementDescription(WritePlan.RESULT_COLUMNS, List.of(), 0);
        }
        StatementDescription source = planner.describe(statement.withSyntax(query));
        return new StatementDescription(WritePlan.RESULT_COLUMNS, source.parameters(), source.integerDivisionCount());
    }

    private TableResolver getResolver() {
        return new TableResolver(catalog, statement.session());
    }

    private WritePlan planTruncation(WriteStatement.Truncate truncate) {
        return new WritePlan.Truncation(truncate.tables().stream()
                .map(name -> TargetColumns.resolveTable(getResolver(), name))
                .distinct()
                .map(table -> new WritePlan.Deletion(
                        table.name(), new PlanNode.Scan(table.name(), table.version(), List.of(), null, List.of())))
                .toList());
    }

    private WritePlan planCreationFromQuery(WriteStatement.CreateTableAs create) {
        return planner.planTableQuery(statement, inputs -> {
            QueryPlanner.Planning planning = Binder.bindQuery(
                    create.query(),
                    inputs,
                    planner.inlinesWithQueries(),
                    bound -> new QueryPlanner.Planning(planner.planLogicalQuery(bound.query(), inputs), bound));
            QueryPlan query = planning.plan();
            ColumnDeclarations declarations = new ColumnDeclarations(catalog, inputs.columns());
            List<NewColumn> columns = Streams.zip(
                            DefinitionPlanner.nameColumns(create.name(), query.columns(), create.columnNames()).stream()
                                    .map(Column::name),
                            requireNonNull(planning.bound()).query().outputs().stream(),
                            declarations::deriveColumn)
                    .toList();
            List<Expression> values = Streams.zip(
                            NewRows.of(query).values().stream(),
                            columns.stream().map(NewColumn::column),
                            ColumnDeclarations::convertValue)
                    .toList();
            return planCreation(
                    create.name(),
                    create.isTemporary(),
                    create.ifNotExists(),
                    columns,
                    create.properties(),
                    create.withData() ? new NewRows(query, values) : null);
        });
    }

    private WritePlan planCreation(
            QualifiedName name,
            boolean isTemporary,
            boolean ifNotExists,
            List<NewColumn> columns,
            List<Option> properties,
            @Nullable NewRows rows) {
        if (columns.isEmpty()) {
            throw name.position().createError(ErrorCode.UNSUPPORTED, "A table without columns is not supported");
        }
        var _ = DefinitionPlanner.nameColumns(name, Lists.transform(columns, NewColumn::column), List.of());
        return new WritePlan.TableCreation(
                getResolver().resolveNewName(name, isTemporary).getKey(),
                ifNotExists,
                columns,
                collectProperties(properties),
                rows);
    }

    private String resolveViewName(QualifiedName name) {
        RelationName resolved = getResolver().resolveNewName(name, /* isTemporary= */ false);
        if (resolved.isTemporary()) {
            throw name.position().createError(ErrorCode.UNSUPPORTED, "A materialized view cannot be temporary");
        }
        return resolved.getKey();
    }

    private WritePlan planLayoutChange(QualifiedName name, boolean ifExists, List<Option> properties) {
        if (ifExists && getResolver().findTable(name) == null) {
            return new WritePlan.NoChange();
        }
        TableSchema table = getResolver().resolveTable(name);
        if (table.lookupKey() != null || catalog.findView(table.name()) != null || PlainView.isView(table)) {
            throw name.position()
                    .createError(
                            ErrorCode.UNSUPPORTED,
                            "Only a stored table's layout can be changed, and '" + name
                                    + "' is a lookup table or a view");
        }
        return new WritePlan.LayoutChange(table.name(), collectProperties(properties));
    }

    private WritePlan planColumnAddition(WriteStatement.AlterTable alter, List<ColumnDefinition> definitions) {
        if (alter.ifExists() && getResolver().findTable(alter.name()) == null) {
            return new WritePlan.NoChange();
        }
        if (definitions.stream().anyMatch(ColumnDefinition::isNotNull)) {
            throw alter.name()
                    .position()
                    .createError(
                            ErrorCode.UNSUPPORTED, "An added column is NULL in all rows, so it cannot be NOT NULL");
        }
        return new WritePlan.ColumnAddition(
                TargetColumns.resolveTable(getResolver(), alter.name()).name(),
                definitions.stream().map(ColumnDeclarations::declareColumn).toList());
    }

    private WritePlan planColumnRenaming(WriteStatement.AlterTable alter, WriteStatement.RenameColumn rename) {
        if (alter.ifExists() && getResolver().findTable(alter.name()) == null) {
            return new WritePlan.NoChange();
        }
        TableSchema table = TargetColumns.resolveTable(getResolver(), alter.name());
        String oldName = TargetColumns.resolveColumn(table, rename.oldName()).name();
        String newName = rename.newName().text();
        if (newName.equals(oldName)
                || table.columns().stream()
                        .anyMatch(column ->
                                !column.name().equals(oldName) && column.name().equalsIgnoreCase(newName))) {
            throw rename.newName()
                    .position()
                    .createError(
                            ErrorCode.INVALID_SQL,
                            "Table %s already has a column %s"
                                    .formatted(RelationName.formatKey(table.name()), newName));
        }
        return new WritePlan.ColumnRenaming(table.name(), oldName, newName);
    }

    private WritePlan planRefresh(QualifiedName name) {
        if (catalog.findView(getResolver().resolveTable(name).name()) == null) {
            throw name.position().createError(ErrorCode.INVALID_SQL, "'" + name + "' is not a materialized view");
        }
        return new WritePlan.NoChange();
    }

    private Map<String, String> collectProperties(List<Option> properties) {
        Map<String, String> values = new HashMap<>();
        for (Option property : properties) {
            if (values.put(property.name(), property.value()) != null) {
                throw property.position()
                        .createError(
                                ErrorCode.INVALID_SQL,
                                "Property '" + property.name() + "' is specified more than once");
            }
        }
        values.computeIfPresent(
                ClusterJoinSyntax.PROPERTY_NAME, (_, text) -> ClusterJoinSyntax.resolveDimension(text, getResolver()));
        return values;
    }
}

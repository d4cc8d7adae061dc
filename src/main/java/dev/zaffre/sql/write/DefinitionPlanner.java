package dev.zaffre.sql.write;

import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;
import static dev.zaffre.sql.logical.SqlErrors.createUnsupportedError;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Streams;
import dev.zaffre.columnar.Column;
import dev.zaffre.common.ClusterVersions;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.SqlState;
import dev.zaffre.plan.PlainView;
import dev.zaffre.plan.RelationName;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.ViewBinding;
import dev.zaffre.sql.QueryPlanner;
import dev.zaffre.sql.SqlStatement;
import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.ast.QualifiedName;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.SyntaxTrees;
import dev.zaffre.sql.ast.WriteStatement;
import dev.zaffre.sql.ast.WriteStatement.ObjectKind;
import dev.zaffre.sql.binder.BoundQuery;
import dev.zaffre.sql.binder.SystemRelation;
import dev.zaffre.sql.binder.TableResolver;
import dev.zaffre.sql.binder.UnknownTableException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Plans the statements that create schemas and plain views, and that rename and drop objects. */
record DefinitionPlanner(TableResolver resolver) {
    WritePlan planSchemaCreation(WriteStatement.CreateSchema create) {
        String name = TableResolver.requireValidName(create.name());
        if (SystemRelation.isReservedSchema(name)) {
            throw createInvalidError(create.name().position(), "The schema name '" + name + "' is reserved");
        }
        return new WritePlan.SchemaCreation(name, create.ifNotExists());
    }

    WritePlan planViewCreation(WriteStatement.CreateView create, QueryPlanner planner, SqlStatement statement) {
        if (!SyntaxTrees.findNodes(create.query(), SqlExpression.Parameter.class)
                .isEmpty()) {
            throw createUnsupportedError(create.query().position(), "A view cannot have a parameter");
        }
        BoundQuery bound = planner.bindQuery(create.query(), statement);
        ViewBinding binding =
                bound.relations().createBinding(statement.session().literalZone());
        if (bound.query().isVolatile() && resolver.catalog().supportsVersion(ClusterVersions.THIRD)) {
            binding = binding.withLiteralTime(statement.session().transactionTime());
        }
        RelationName name = resolver.resolveNewName(create.name(), create.isTemporary());
        if (!name.isTemporary()
                && binding.keysByName().values().stream()
                        .anyMatch(key -> RelationName.parseKey(key).isTemporary())) {
            throw createInvalidError(
                    create.name().position(),
                    "A view that reads a temporary table must be temporary; use CREATE TEMP VIEW");
        }
        List<Column> sources = Streams.zip(
                        bound.query().names().stream(),
                        bound.query().outputs().stream(),
                        (label, output) -> new Column(label, output.type()))
                .toList();
        List<PlainView.ViewColumn> columns = Streams.zip(
                        nameColumns(create.name(), sources, create.columnNames()).stream(),
                        sources.stream(),
                        (column, source) -> new PlainView.ViewColumn(column.name(), source.name(), column.type()))
                .toList();
        String key = resolver.catalog().findTables(name.getKey()).stream()
                .map(TableSchema::name)
                .findFirst()
                .orElse(name.getKey());
        return new WritePlan.PlainViewCreation(
                key,
                create.orReplace(),
                new PlainView(statement.session().user(), create.queryText(), columns, binding));
    }

    /** Throws if ALTER VIEW or ALTER MATERIALIZED VIEW names a relation of another kind. */
    void requireKind(WriteStatement.AlterTable alter) {
        TableSchema table = resolver.findTable(alter.name());
        if (table != null && alter.kind() != ObjectKind.TABLE) {
            requireKind(table, alter.name(), alter.kind(), "change it with ALTER");
        }
    }

    WritePlan planRenaming(WriteStatement.AlterTable alter, Identifier newName) {
        TableSchema table = resolver.findTable(alter.name());
        if (table == null && alter.ifExists()) {
            return new WritePlan.NoChange();
        }
        String key =
                requireStored(resolver.resolveTable(alter.name()), alter.name()).name();
        RelationName name =
                new RelationName(RelationName.parseKey(key).schemaName(), TableResolver.requireValidName(newName));
        return new WritePlan.Renaming(
                key, TableResolver.requireUserName(name, newName.position()).getKey());
    }

    WritePlan planRemoval(WriteStatement.Drop drop) {
        if (drop.kind() == ObjectKind.SCHEMA) {
            return planSchemaRemoval(drop);
        }
        Set<String> keys = new LinkedHashSet<>();
        List<String> absentKeys = new ArrayList<>();
        for (QualifiedName name : drop.names()) {
            TableSchema table = resolver.findTable(name);
            if (table != null) {
                requireKind(table, name, drop.kind(), "remove it with DROP");
                keys.add(requireStored(table, name).name());
            } else if (drop.ifExists()) {
                absentKeys.add(new RelationName(
                                requireNonNullElse(name.findQualifier(), RelationName.PUBLIC_SCHEMA),
                                name.getSimpleName())
                        .getKey());
            } else {
                throw new UnknownTableException(
                        name.position(),
                        switch (drop.kind()) {
                                    case VIEW -> "View";
                                    case MATERIALIZED_VIEW -> "Materialized view";
                                    default -> "Table";
                                }
                                + " '" + name + "' not found");
            }
        }
        return new WritePlan.RelationRemoval(List.copyOf(keys), absentKeys, drop.isCascade());
    }

    /** Returns {@code columns} with {@code aliases} as the names of the leading ones. All names must differ. */
    static List<Column> nameColumns(QualifiedName relation, List<Column> columns, List<Identifier> aliases) {
        if (aliases.size() > columns.size()) {
            throw createInvalidError(
                    aliases.getLast().position(),
                    "'%s' has %d column names, but its query has %d columns"
                            .formatted(relation, aliases.size(), columns.size()));
        }
        Map<String, Column> columnsByName = new LinkedHashMap<>();
        for (Column column : columns) {
            String name = columnsByName.size() < aliases.size()
                    ? aliases.get(columnsByName.size()).text()
                    : column.name();
            if (columnsByName.put(name, new Column(name, column.type())) != null) {
                throw createInvalidError(relation.position(), "Column '" + name + "' is specified more than once");
            }
        }
        return List.copyOf(columnsByName.values());
    }

    private WritePlan planSchemaRemoval(WriteStatement.Drop drop) {
        Set<String> names = new LinkedHashSet<>();
        for (QualifiedName name : drop.names()) {
            String schemaName = resolver.findSchema(name.toString());
            if (schemaName == null) {
                if (!drop.ifExists()) {
                    throw createInvalidError(name.position(), "Schema '" + name + "' does not exist");
                }
            } else if (schemaName.equals(RelationName.PUBLIC_SCHEMA) || RelationName.isTemporarySchema(schemaName)) {
                throw createUnsupportedError(name.position(), "The schema " + name + " cannot be dropped");
            } else {
                names.add(schemaName);
            }
        }
        return new WritePlan.SchemaRemoval(List.copyOf(names), drop.isCascade());
    }

    private void requireKind(TableSchema table, QualifiedName name, ObjectKind expectedKind, String advice) {
        ObjectKind kind = getKind(table);
        if (kind != expectedKind) {
            String keywords = kind.name().replace('_', ' ');
            throw name.position()
                    .createError(
                            ErrorCode.INVALID_SQL,
                            SqlState.WRONG_OBJECT_TYPE,
                            "%s is a %s; %s %s".formatted(name, keywords.toLowerCase(Locale.ROOT), advice, keywords));
        }
    }

    private ObjectKind getKind(TableSchema table) {
        if (PlainView.isView(table)) {
            return ObjectKind.VIEW;
        }
        return resolver.catalog().findView(table.name()) == null ? ObjectKind.TABLE : ObjectKind.MATERIALIZED_VIEW;
    }

    private static TableSchema requireStored(TableSchema table, QualifiedName name) {
        if (table.lookupKey() != null) {
            throw name.position()
                    .createError(
                            ErrorCode.INVALID_REQUEST,
                            "Cannot change table " + name + ": a lookup table has that name");
        }
        return table;
    }
}

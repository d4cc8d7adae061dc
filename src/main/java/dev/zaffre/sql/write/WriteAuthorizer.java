package dev.zaffre.sql.write;

import com.google.common.collect.Lists;
import dev.zaffre.plan.RelationName;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.access.Authorizer;
import dev.zaffre.plan.access.Privilege;
import dev.zaffre.plan.access.Securable;
import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.ast.QualifiedName;
import dev.zaffre.sql.ast.Statement;
import dev.zaffre.sql.ast.WriteStatement;
import dev.zaffre.sql.binder.Names;
import dev.zaffre.sql.binder.TableResolver;
import java.util.List;
import java.util.Optional;

/** Checks the privileges on the targets of a write statement. The binder checks what the statement reads. */
record WriteAuthorizer(TableResolver resolver, Authorizer authorizer) {
    static void authorizeStatement(Statement syntax, TableResolver resolver) {
        Authorizer authorizer = resolver.catalog().getAuthorizer();
        if (syntax instanceof WriteStatement write && !authorizer.getPrincipal().isAdministrator()) {
            new WriteAuthorizer(resolver, authorizer).authorizeWrite(write);
        }
    }

    private void authorizeWrite(WriteStatement syntax) {
        switch (syntax) {
            case WriteStatement.CreateTable create -> requireCreation(create.name(), create.isTemporary());
            case WriteStatement.CreateTableAs create -> requireCreation(create.name(), create.isTemporary());
            case WriteStatement.CreateMaterializedView create ->
                requireCreation(create.name(), /* isTemporary= */ false);
            case WriteStatement.CreateView create -> {
                requireCreation(create.name(), create.isTemporary());
                if (create.orReplace()) {
                    resolver.catalog()
                            .findTables(resolver.resolveNewName(create.name(), create.isTemporary())
                                    .getKey())
                            .forEach(view -> authorizer.requireOwnership(Securable.ofTable(view)));
                }
            }
            case WriteStatement.CreateSchema _ -> authorizer.requirePrivilege(Privilege.CREATE, Securable.DATABASE);
            case WriteStatement.Insert insert -> requireColumns(Privilege.INSERT, insert.table(), insert.columnNames());
            case WriteStatement.CopyToUrl _ -> authorizer.requireAdministrator("name a URL in COPY");
            case WriteStatement.CopyFrom copy
            when copy.url() != null -> authorizer.requireAdministrator("name a URL in COPY");
            case WriteStatement.CopyFrom copy -> requireColumns(Privilege.INSERT, copy.table(), copy.columnNames());
            case WriteStatement.Update update ->
                requireColumns(
                        Privilege.UPDATE,
                        update.table().name(),
                        Lists.transform(update.assignments(), WriteStatement.Assignment::column));
            case WriteStatement.Delete delete ->
                requirePrivilege(Privilege.DELETE, delete.table().name());
            case WriteStatement.Merge merge ->
                merge.clauses().forEach(clause -> {
                    switch (clause.action()) {
                        case INSERT ->
                            requireColumns(Privilege.INSERT, merge.table().name(), clause.columnNames());
                        case UPDATE ->
                            requireColumns(Privilege.UPDATE, merge.table().name(), clause.columnNames());
                        case DELETE ->
                            requirePrivilege(Privilege.DELETE, merge.table().name());
                        case DO_NOTHING ->
                            authorizer.requireColumnPrivilege(
                                    Privilege.SELECT,
                                    Securable.ofTable(
                                            resolver.resolveTable(merge.table().name())),
                                    List.of());
                    }
                });
            case WriteStatement.Truncate truncate ->
                truncate.tables().forEach(name -> requirePrivilege(Privilege.TRUNCATE, name));
            case WriteStatement.AlterTable alter -> {
                requireOwnership(alter.name());
                TableSchema table = resolver.findTable(alter.name());
                if (table != null && alter.alteration() instanceof WriteStatement.RenameTo) {
                    requireCreation(RelationName.parseKey(table.name()));
                }
            }
            case WriteStatement.CreateIndex create -> requireOwnership(create.table());
            case WriteStatement.RefreshMaterializedView refresh -> requireOwnership(refresh.name());
            case WriteStatement.Drop drop -> authorizeRemoval(drop);
            // AccessPlanner authorizes these.
            case WriteStatement.CreateRole _,
                    WriteStatement.GrantRole _,
                    WriteStatement.RevokeRole _,
                    WriteStatement.Grant _,
                    WriteStatement.Revoke _ -> {}
        }
    }

    private void authorizeRemoval(WriteStatement.Drop drop) {
        for (QualifiedName name : drop.names()) {
            switch (drop.kind()) {
                case TABLE, VIEW, MATERIALIZED_VIEW -> requireOwnership(name);
                case SCHEMA ->
                    Optional.ofNullable(resolver.findSchema(name.toString()))
                            .map(Securable::ofSchema)
                            .ifPresent(authorizer::requireOwnership);
                case ROLE -> {}
            }
        }
    }

    private void requireCreation(QualifiedName name, boolean isTemporary) {
        requireCreation(resolver.resolveNewName(name, isTemporary));
    }

    private void requireCreation(RelationName name) {
        if (name.isTemporary()) {
            authorizer.requirePrivilege(Privilege.TEMPORARY, Securable.DATABASE);
        } else {
            authorizer.requirePrivilege(Privilege.CREATE, Securable.ofSchema(name.schemaName()));
        }
    }

    /** The planner reports a missing relation. */
    private void requireOwnership(QualifiedName name) {
        TableSchema table = resolver.findTable(name);
        if (table != null) {
            authorizer.requireOwnership(Securable.ofTable(table));
        }
    }

    private void requirePrivilege(Privilege privilege, QualifiedName name) {
        authorizer.requirePrivilege(privilege, Securable.ofTable(resolver.resolveTable(name)));
    }

    /** No {@code columnNames} stand for all columns. */
    private void requireColumns(Privilege privilege, QualifiedName name, List<Identifier> columnNames) {
        TableSchema table = resolver.resolveTable(name);
        List<String> storedNames = Lists.transform(table.columns(), TableSchema.TableColumn::name);
        authorizer.requireColumnPrivilege(
                privilege,
                Securable.ofTable(table),
                columnNames.isEmpty()
                        ? storedNames
                        : columnNames.stream()
                                .flatMap(column ->
                                        Names.selectBestMatches(storedNames, stored -> stored, column.text()).stream())
                                .toList());
    }
}

package dev.zaffre.sql.ast;

import dev.zaffre.sql.ast.FromItem.NamedTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that changes rows, definitions or privileges. An empty list of column names stands for all columns. */
public sealed interface WriteStatement extends Statement {
    /** The parser refuses defaults, and all constraints but NOT NULL. */
    record CreateTable(
            QualifiedName name,
            boolean isTemporary,
            boolean ifNotExists,
            List<ColumnDefinition> columns,
            List<Option> properties)
            implements WriteStatement {}

    /** {@code withData} is false for WITH NO DATA. */
    record CreateTableAs(
            QualifiedName name,
            boolean isTemporary,
            boolean ifNotExists,
            List<Identifier> columnNames,
            List<Option> properties,
            Query query,
            boolean withData)
            implements WriteStatement {}

    record Insert(QualifiedName table, List<Identifier> columnNames, Query query) implements WriteStatement {}

    record Update(
            NamedTable table,
            List<Assignment> assignments,
            List<FromItem> from,
            @Nullable SqlExpression where) implements WriteStatement {}

    record Delete(
            NamedTable table,
            List<FromItem> using,
            @Nullable SqlExpression where) implements WriteStatement {}

    record Merge(NamedTable table, FromItem source, SqlExpression condition, List<MergeClause> clauses)
            implements WriteStatement {}

    /** A WHEN clause. The {@code values} of an INSERT without {@code columnNames} are those of the leading columns. */
    record MergeClause(
            boolean isMatched,
            SqlExpression condition,
            MergeAction action,
            List<Identifier> columnNames,
            List<SqlExpression> values) {}

    enum MergeAction {
        UPDATE,
        DELETE,
        INSERT,
        DO_NOTHING
    }

    record Truncate(List<QualifiedName> tables) implements WriteStatement {}

    /** Without a {@code url}, the source is STDIN. */
    record CopyFrom(
            QualifiedName table,
            List<Identifier> columnNames,
            @Nullable String url,
            List<Option> options) implements WriteStatement {}

    /** {@code COPY table (columns)} has the equivalent {@code query}. */
    record CopyToUrl(Query query, String url, List<Option> options) implements WriteStatement {
        @Override
        public String getCommandName() {
            return "COPY";
        }
    }

    /** With the {@code kind} TABLE, the relation may be of any kind. */
    record AlterTable(ObjectKind kind, QualifiedName name, boolean ifExists, Alteration alteration)
            implements WriteStatement {}

    /** Without UNIQUE. It has no effect, because block bounds and images do the work of indexes. */
    record CreateIndex(QualifiedName table, List<Identifier> columnNames) implements WriteStatement {}

    record CreateSchema(Identifier name, boolean ifNotExists) implements WriteStatement {}

    record CreateView(
            QualifiedName name,
            boolean orReplace,
            boolean isTemporary,
            List<Identifier> columnNames,
            Query query,
            String queryText)
            implements WriteStatement {}

    record CreateMaterializedView(
            QualifiedName name,
            boolean ifNotExists,
            List<Identifier> columnNames,
            List<Option> properties,
            Query query,
            String queryText)
            implements WriteStatement {}

    record RefreshMaterializedView(QualifiedName name) implements WriteStatement {}

    record Drop(ObjectKind kind, List<QualifiedName> names, boolean ifExists, boolean isCascade)
            implements WriteStatement {
        @Override
        public String getCommandName() {
            return "DROP " + kind.name().replace('_', ' ');
        }
    }

    record CreateRole(Identifier name) implements WriteStatement {}

    record GrantRole(List<Identifier> roles, List<Identifier> grantees) implements WriteStatement {}

    record RevokeRole(List<Identifier> roles, List<Identifier> grantees) implements WriteStatement {}

    record Grant(List<Privilege> privileges, GrantScope scope, List<QualifiedName> names, List<Identifier> grantees)
            implements WriteStatement {}

    record Revoke(
            List<Privilege> privileges,
            GrantScope scope,
            List<QualifiedName> names,
            List<Identifier> grantees,
            boolean cascades)
            implements WriteStatement {}

    record ColumnDefinition(Identifier name, TypeReference type, boolean isNotNull) {}

    record Assignment(Identifier column, SqlExpression value) {}

    /** The {@code name} is a keyword such as {@code select}, {@code usage} or {@code all}. */
    record Privilege(Identifier name, List<Identifier> columnNames) {}

    sealed interface Alteration {}

    record SetProperties(List<Option> properties) implements Alteration {}

    record AddColumns(List<ColumnDefinition> columns) implements Alteration {}

    record RenameTo(Identifier newName) implements Alteration {}

    record RenameColumn(Identifier oldName, Identifier newName) implements Alteration {}

    enum ObjectKind {
        TABLE,
        VIEW,
        MATERIALIZED_VIEW,
        SCHEMA,
        ROLE
    }

    /** TABLE includes views. */
    enum GrantScope {
        TABLE,
        SCHEMA,
        DATABASE,
        ALL_TABLES_IN_SCHEMA
    }
}

package dev.zaffre.sql.write;

import com.google.common.collect.Sets;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.PlainView;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.ViewDefinition;
import dev.zaffre.sql.binder.RowChangeBinder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a write statement does, with its query planned. It names each table and view by its {@linkplain RelationName key}. Its result is
 * one row with {@link #RESULT_COLUMNS}.
 */
public interface WritePlan {
    List<Column> RESULT_COLUMNS = List.of(new Column("row_count", Type.BIGINT));

    /** Returns the rows that the statement stores first, if any. */
    default @Nullable NewRows rows() {
        return null;
    }

    /** Returns the relation that the statement creates. */
    default @Nullable String findNewRelation() {
        return null;
    }

    /** Returns whether the statement is planned and run again if a concurrent change invalidates it. */
    default boolean isRepeatable() {
        return true;
    }

    /** Returns the tables whose files the statement relies on until its commit. */
    default Set<String> listHeldTables() {
        return Set.of();
    }

    /** Returns those of {@link #listHeldTables} whose writes the statement may delay. A user who can only read a table must not. */
    default Set<String> listReservableTables() {
        return listHeldTables();
    }

    /** Returns whether running the statement separately on each subset of its table's files has the same effect as running it once. */
    default boolean isIncremental() {
        return false;
    }

    /**
     * {@code values} computes each column of the table from a row of {@code query}.
     *
     * @param convertedColumns the columns of an existing table whose values may have had another type, here or in {@code query}
     */
    record NewRows(QueryPlan query, List<Expression> values, List<Column> convertedColumns) {
        public NewRows(QueryPlan query, List<Expression> values) {
            this(query, values, List.of());
        }

        public NewRows withConvertedColumns(List<Column> columns) {
            return new NewRows(query, values, columns);
        }

        public static NewRows of(QueryPlan query) {
            List<Expression> values = new ArrayList<>();
            query.columns().forEach(column -> values.add(new Expression.ColumnReference(values.size(), column.type())));
            return new NewRows(query, values);
        }
    }

    /** {@code maxLength} is in characters, and 0 for no limit. */
    record NewColumn(Column column, boolean isNotNull, int maxLength) {}

    record TableCreation(
            String tableName,
            boolean ifNotExists,
            List<NewColumn> columns,
            Map<String, String> propertyValues,
            @Nullable NewRows rows)
            implements WritePlan {
        @Override
        public String findNewRelation() {
            return tableName;
        }
    }

    record Insertion(String tableName, NewRows rows) implements WritePlan {}

    /** Removes rows from {@code tableName}, and depends on all rows of {@code readTableNames}. */
    interface RowChange extends WritePlan {
        String tableName();

        default Set<String> readTableNames() {
            return Set.of();
        }

        /** Returns those of {@link #readTableNames} that the user may write. */
        default Set<String> writableSourceNames() {
            return Set.of();
        }

        @Override
        default Set<String> listReservableTables() {
            return Sets.union(Set.of(tableName()), writableSourceNames());
        }

        @Override
        default Set<String> listHeldTables() {
            return Sets.union(Set.of(tableName()), readTableNames());
        }
    }

    /** Deletes by a condition that reads only the row itself. Without a {@code filter}, it is never true. */
    record Deletion(String tableName, PlanNode.@Nullable Scan filter) implements RowChange {
        @Override
        public boolean isIncremental() {
            return true;
        }
    }

    record Truncation(List<Deletion> deletions) implements WritePlan {
        @Override
        public boolean isIncremental() {
            return true;
        }

        @Override
        public Set<String> listHeldTables() {
            return deletions.stream().map(Deletion::tableName).collect(Collectors.toSet());
        }
    }

    /** Replaces the rows of a {@link Deletion} by {@code rows}, whose query evaluates the same bound {@code filter}. */
    record FilteredUpdate(
            String tableName,
            PlanNode.@Nullable Scan filter,
            NewRows rows,
            Set<String> readTableNames,
            Set<String> writableSourceNames,
            boolean isIncremental)
            implements RowChange {}

    /** MERGE, or any other UPDATE or DELETE. {@link RowChangeBinder.ByRowId} describes the {@code rows}. */
    record RowIdChange(
            String tableName,
            List<Column> assignedColumns,
            NewRows rows,
            Set<String> readTableNames,
            Set<String> writableSourceNames,
            boolean isIncremental)
            implements RowChange {}

    record ColumnAddition(String tableName, List<NewColumn> columns) implements WritePlan {}

    record ColumnRenaming(String tableName, String oldName, String newName) implements RowChange {}

    record LayoutChange(String tableName, Map<String, String> propertyValues) implements WritePlan {}

    /** Drops the tables or views {@code keys}. {@code absentKeys} are those that IF EXISTS has skipped. */
    record RelationRemoval(List<String> keys, List<String> absentKeys, boolean isCascade) implements WritePlan {}

    record Renaming(String oldKey, String newKey) implements WritePlan {
        @Override
        public String findNewRelation() {
            return newKey;
        }
    }

    record SchemaCreation(String schemaName, boolean ifNotExists) implements WritePlan {}

    record SchemaRemoval(List<String> schemaNames, boolean isCascade) implements WritePlan {}

    record PlainViewCreation(String viewName, boolean orReplace, PlainView view) implements WritePlan {
        @Override
        public String findNewRelation() {
            return viewName;
        }
    }

    /** Creates a materialized view. */
    record ViewCreation(
            String viewName, boolean ifNotExists, ViewDefinition definition, Map<String, String> propertyValues)
            implements WritePlan {
        @Override
        public String findNewRelation() {
            return viewName;
        }
    }

    /** COMMIT, CREATE INDEX, REFRESH MATERIALIZED VIEW, or ALTER IF EXISTS without the relation. */
    record NoChange() implements WritePlan {
        @Override
        public boolean isRepeatable() {
            return false;
        }
    }
}

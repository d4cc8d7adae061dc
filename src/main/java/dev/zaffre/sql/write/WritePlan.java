package dev.zaffre.sql.write;

import com.google.common.collect.Sets;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.PlainView;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.ViewDefinition;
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

    /** Returns the table from which the statement removes rows. */
    default @Nullable String findRewrittenTable() {
        return null;
    }

    /** Returns the tables whose files the statement relies on until its commit. */
    default Set<String> listHeldTables() {
        return Set.of();
    }

    /** {@code values} computes each column of the table from a row of {@code query}. */
    record NewRows(QueryPlan query, List<Expression> values) {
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

        @Override
        default String findRewrittenTable() {
            return tableName();
        }

        @Override
        default Set<String> listHeldTables() {
            return Sets.union(Set.of(tableName()), readTableNames());
        }
    }

    /** Deletes by a condition that reads only the row itself. Without a {@code filter}, it is never true. */
    record Deletion(String tableName, PlanNode.@Nullable Scan filter) implements RowChange {}

    record Truncation(List<Deletion> deletions) implements WritePlan {
        @Override
        public Set<String> listHeldTables() {
            return deletions.stream().map(Deletion::tableName).collect(Collectors.toSet());
        }
    }

    /** Replaces the rows of a {@link Deletion} by {@code rows}. */
    record FilteredUpdate(String tableName, PlanNode.@Nullable Scan filter, NewRows rows, Set<String> readTableNames)
            implements RowChange {}

    /**
     * Any other UPDATE, or a DELETE without {@code assignedNames}. What it does to a row depends only on the columns {@code keyNames}.
     *
     * @param rows each distinct key of the matching rows, some of whose columns may be cast to text, followed by the values of {@code assignedNames}
     */
    record KeyedChange(
            String tableName,
            List<String> keyNames,
            List<String> assignedNames,
            NewRows rows,
            Set<String> readTableNames)
            implements RowChange {}

    /**
     * Whether a row is replaced or deleted depends only on the columns {@code keyNames}.
     *
     * @param rows for each effect: the keys of its target row, whether it has one, whether it writes a row, and that row
     */
    record Merge(String tableName, List<String> keyNames, NewRows rows, Set<String> readTableNames)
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

        @Override
        public boolean isRepeatable() {
            return false;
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

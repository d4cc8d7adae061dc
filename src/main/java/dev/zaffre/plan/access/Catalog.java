package dev.zaffre.plan.access;

import dev.zaffre.plan.ColumnRules;
import dev.zaffre.plan.MaterializedView;
import dev.zaffre.plan.PlainView;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.ScanProperties;
import dev.zaffre.plan.TableSchema;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The tables that a query is planned against. */
public interface Catalog {
    /** Returns the authorizer of the statement's user. The other methods answer for every object, whoever asks. */
    default Authorizer getAuthorizer() {
        return Authorizer.createUnrestricted();
    }

    /** Returns the rows of a relation that describes the running cluster, as records whose components are its columns. */
    default List<? extends Record> listClusterRows(String relationName) {
        return List.of();
    }

    /** Returns the stored and the lookup tables. */
    List<TableSchema> listTables();

    /** Returns the tables whose names equal {@code name}, ignoring case. A catalog with many tables overrides it. */
    default List<TableSchema> findTables(String name) {
        return listTables().stream()
                .filter(table -> table.name().equalsIgnoreCase(name))
                .toList();
    }

    /** Returns the materialized views whose fact table is {@code table}. */
    default List<MaterializedView> listViews(TableSchema table) {
        return List.of();
    }

    /** Returns the materialized view with exactly {@code name}. It is also among the tables. */
    default @Nullable MaterializedView findView(String name) {
        return null;
    }

    /** Returns the rows in the row groups that the filter of {@code scan} does not exclude by their statistics. */
    long countCandidateRows(PlanNode.Scan scan);

    /** Returns false only if the bounds of this version's files prove that no row passes the filter of {@code scan}. */
    default boolean hasCandidateRows(PlanNode.Scan scan) {
        return true;
    }

    /**
     * Returns true only if no two rows of this version of a stored table have equal non-NULL {@code columnNames}. It
     * becomes known when an image with that key is built.
     */
    boolean isUniqueKey(TableSchema table, List<String> columnNames);

    /** Returns whether {@link #isUniqueKey} is false only because no image with that key is built yet. */
    default boolean isUnverifiedKey(TableSchema table, List<String> columnNames) {
        return false;
    }

    /** Returns whether queries keep joining {@code table}, so that a shared image of it pays. It affects only the cost of a plan. */
    default boolean isRecurringJoinInput(TableSchema table) {
        return true;
    }

    /** Returns the number of workers that may run the query. It affects only the cost of a plan. */
    default int getWorkerCount() {
        return Integer.MAX_VALUE;
    }

    /** Returns the fraction of the recent rows of a lookup table that missed the workers' caches. It affects only the cost of a plan. */
    default double getLookupMissRate(String tableName) {
        return 0;
    }

    /** Returns whether every node can run the plans of {@code clusterVersion}. */
    default boolean supportsVersion(int clusterVersion) {
        return true;
    }

    /** Returns the distribution of the rows that {@code scan} reads from a stored table. */
    default ScanProperties describeScan(PlanNode.Scan scan) {
        return ScanProperties.ofUndistributed(getWorkerCount(), 0);
    }

    /** Returns the view with exactly {@code key} that is not materialized. It is also among the tables. */
    default @Nullable PlainView findPlainView(String key) {
        return null;
    }

    /** Both names are exact. A relation that is no stored table has no rules. */
    default ColumnRules getColumnRules(String tableKey, String columnName) {
        return ColumnRules.NONE;
    }

    /** Returns the schemas other than {@code public}, including the temporary ones of all sessions. */
    default Collection<String> listSchemaNames() {
        return List.of();
    }
}

package dev.zaffre.sql;

import dev.zaffre.common.ClusterVersions;
import dev.zaffre.plan.ColumnRules;
import dev.zaffre.plan.MaterializedView;
import dev.zaffre.plan.PlainView;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.ScanProperties;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.access.Authorizer;
import dev.zaffre.plan.access.Catalog;
import dev.zaffre.sql.optimizer.JoinPolicy;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The catalog of one planning run. It keeps the first answer to each question that shapes a plan. */
final class RecordingCatalog implements Catalog {
    /** The plan of a view's difference reads two versions of a dimension. */
    private record UniqueKeyRequest(String tableName, String tableVersion, List<String> columnNames) {}

    private record UniqueKeyResult(TableSchema table, boolean isUnique) {}

    private record ViewList(TableSchema table, List<MaterializedView> views) {}

    private final Catalog catalog;
    private final AssumedKeys assumedKeys;
    private final @Nullable JoinHistory joinHistory;
    private final boolean isExecuted;
    private final Map<String, Boolean> recurrencesByTable = new HashMap<>();
    private final Map<String, List<TableSchema>> tablesByName = new HashMap<>();
    private final Map<UniqueKeyRequest, UniqueKeyResult> answers = new HashMap<>();
    private final Map<String, Optional<MaterializedView>> viewsByName = new HashMap<>();
    private final Map<String, Optional<PlainView>> plainViewsByKey = new HashMap<>();
    private final Map<String, ViewList> viewsByFactTable = new HashMap<>();
    private final Map<PlanNode.Scan, Long> candidateRowCounts = new HashMap<>();
    private final Map<String, Double> missRatesByTable = new HashMap<>();
    private final boolean wasFinalized;
    private Authorizer authorizer;

    private OptionalInt workerCount = OptionalInt.empty();

    RecordingCatalog(Catalog catalog) {
        this(catalog, new AssumedKeys(-1), null, /* isExecuted= */ false);
    }

    /** Without a {@code joinHistory} every join counts as recurring. Only a statement that {@code isExecuted} adds to it. */
    RecordingCatalog(Catalog catalog, AssumedKeys assumedKeys, @Nullable JoinHistory joinHistory, boolean isExecuted) {
        this.joinHistory = joinHistory;
        this.isExecuted = isExecuted;
        this.catalog = catalog;
        this.assumedKeys = assumedKeys;
        authorizer = catalog.getAuthorizer();
        wasFinalized = isFinalized();
    }

    private boolean isFinalized() {
        return catalog.supportsVersion(ClusterVersions.SUPPORTED.newest());
    }

    @Override
    public List<? extends Record> listClusterRows(String relationName) {
        return catalog.listClusterRows(relationName);
    }

    @Override
    public Authorizer getAuthorizer() {
        return authorizer;
    }

    @Override
    public List<TableSchema> listTables() {
        return catalog.listTables();
    }

    @Override
    public List<TableSchema> findTables(String name) {
        return tablesByName.computeIfAbsent(name, catalog::findTables);
    }

    @Override
    public List<MaterializedView> listViews(TableSchema table) {
        return viewsByFactTable
                .computeIfAbsent(table.name(), _ -> new ViewList(table, catalog.listViews(table)))
                .views();
    }

    @Override
    public @Nullable MaterializedView findView(String name) {
        return viewsByName
                .computeIfAbsent(name, _ -> Optional.ofNullable(catalog.findView(name)))
                .orElse(null);
    }

    @Override
    public @Nullable PlainView findPlainView(String key) {
        return plainViewsByKey
                .computeIfAbsent(key, _ -> Optional.ofNullable(catalog.findPlainView(key)))
                .orElse(null);
    }

    @Override
    public ColumnRules getColumnRules(String tableKey, String columnName) {
        return catalog.getColumnRules(tableKey, columnName);
    }

    @Override
    public Collection<String> listSchemaNames() {
        return catalog.listSchemaNames();
    }

    @Override
    public long countCandidateRows(PlanNode.Scan scan) {
        return candidateRowCounts.computeIfAbsent(scan, catalog::countCandidateRows);
    }

    @Override
    public boolean hasCandidateRows(PlanNode.Scan scan) {
        return catalog.hasCandidateRows(scan);
    }

    @Override
    public boolean isUniqueKey(TableSchema table, List<String> columnNames) {
        return answers.computeIfAbsent(
                        new UniqueKeyRequest(table.name(), table.version(), columnNames),
                        _ -> new UniqueKeyResult(
                                table,
                                catalog.isUnverifiedKey(table, columnNames)
                                        ? (table.rowCount() < JoinPolicy.MIN_LARGE_ROW_COUNT
                                                        || isRecurringJoinInput(table))
                                                && assumedKeys.tryAssume(table, columnNames)
                                        : catalog.isUniqueKey(table, columnNames)))
                .isUnique();
    }

    /** A join recurs if a recent statement has read the same tables, or if an image by a key of {@code table} exists. */
    @Override
    public boolean isRecurringJoinInput(TableSchema table) {
        JoinHistory history = joinHistory;
        return history == null
                || recurrencesByTable.computeIfAbsent(table.name(), name -> {
                    JoinHistory.Use use = new JoinHistory.Use(name, Set.copyOf(tablesByName.keySet()));
                    boolean isRepeated = history.contains(use);
                    if (isExecuted && !isRepeated) {
                        history.add(use);
                    }
                    return isRepeated
                            || table.columns().stream()
                                    .anyMatch(column -> AssumedKeys.seemsUnique(table, column)
                                            && !catalog.isUnverifiedKey(table, List.of(column.name())));
                });
    }

    /** Returns whether a repetition of the statement may get another plan, because a join of it would then recur. */
    boolean hasFirstJoinInput() {
        return recurrencesByTable.containsValue(false);
    }

    @Override
    public boolean supportsVersion(int clusterVersion) {
        return catalog.supportsVersion(clusterVersion);
    }

    @Override
    public int getWorkerCount() {
        workerCount = OptionalInt.of(workerCount.orElseGet(catalog::getWorkerCount));
        return workerCount.getAsInt();
    }

    @Override
    public double getLookupMissRate(String tableName) {
        return missRatesByTable.computeIfAbsent(tableName, catalog::getLookupMissRate);
    }

    /** Ends the planning run, so that a cached plan does not keep its version of the catalog reachable. */
    void detachRules() {
        authorizer = authorizer.detachRules();
    }

    /** Returns whether the catalog still gives every recorded answer. */
    boolean isCurrent() {
        if (workerCount.isPresent() && workerCount.getAsInt() != catalog.getWorkerCount()) {
            return false;
        }
        return catalog.getAuthorizer().agreesWith(authorizer)
                && (wasFinalized || !isFinalized())
                && missRatesByTable.entrySet().stream()
                        .allMatch(entry -> entry.getValue() == catalog.getLookupMissRate(entry.getKey()))
                && tablesByName.entrySet().stream()
                        .allMatch(entry -> entry.getValue().equals(catalog.findTables(entry.getKey())))
                && viewsByName.entrySet().stream()
                        .allMatch(
                                entry -> entry.getValue().equals(Optional.ofNullable(catalog.findView(entry.getKey()))))
                && (plainViewsByKey.isEmpty()
                        || plainViewsByKey.entrySet().stream()
                                .allMatch(entry -> entry.getValue()
                                        .equals(Optional.ofNullable(catalog.findPlainView(entry.getKey())))))
                && viewsByFactTable.values().stream()
                        .allMatch(list -> list.views().equals(catalog.listViews(list.table())))
                && answers.entrySet().stream()
                        .allMatch(entry -> entry.getValue().isUnique()
                                == catalog.isUniqueKey(
                                        entry.getValue().table(), entry.getKey().columnNames()));
    }

    @Override
    public ScanProperties describeScan(PlanNode.Scan scan) {
        return catalog.describeScan(scan);
    }
}

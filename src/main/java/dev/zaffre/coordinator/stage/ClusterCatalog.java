package dev.zaffre.coordinator.stage;

import static java.util.Objects.requireNonNull;

import dev.zaffre.broadcast.ImageDirectory;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.access.Authenticator;
import dev.zaffre.coordinator.access.User;
import dev.zaffre.coordinator.cluster.Membership;
import dev.zaffre.coordinator.history.SystemTables;
import dev.zaffre.coordinator.scheduling.ScanDistributions;
import dev.zaffre.lookup.LookupCatalog;
import dev.zaffre.plan.ColumnRules;
import dev.zaffre.plan.MaterializedView;
import dev.zaffre.plan.PlainView;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.ScanProperties;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.access.Authorizer;
import dev.zaffre.plan.access.Catalog;
import dev.zaffre.sql.binder.UnknownTableException;
import dev.zaffre.table.catalog.CatalogState;
import dev.zaffre.table.catalog.ClusterUpgrade;
import dev.zaffre.table.catalog.ColumnLists;
import dev.zaffre.table.catalog.EntryKind;
import dev.zaffre.table.catalog.ImportEntry;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.catalog.ViewCoverage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Shows the planner the lookup tables, and the stored tables that the query being planned has pinned. */
final class ClusterCatalog implements Catalog {
    private static final ScopedValue<TableSnapshot> PINNED_TABLES = ScopedValue.newInstance();

    private static final ScopedValue<User> USER = ScopedValue.newInstance();

    private final LookupCatalog lookups;
    private final ImageDirectory images;
    private final Membership membership;
    private final ReplicaLocations locations;
    private final Authenticator authenticator;
    private final SystemTables systemTables;

    ClusterCatalog(
            LookupCatalog lookups,
            ImageDirectory images,
            Membership membership,
            ReplicaLocations locations,
            Authenticator authenticator,
            SystemTables systemTables) {
        this.systemTables = systemTables;
        this.authenticator = authenticator;
        this.locations = locations;
        this.lookups = lookups;
        this.images = images;
        this.membership = membership;
    }

    /** Runs {@code planning}, during which this catalog answers from {@code tables}, and authorizes {@code user}. */
    <T> T planWith(User user, TableSnapshot tables, Supplier<T> planning) {
        boolean isComplete = lookups.isReady();
        try {
            return ScopedValue.where(PINNED_TABLES, tables).where(USER, user).call(planning::get);
        } catch (UnknownTableException e) {
            if (isComplete) {
                throw e;
            }
            throw new ZaffreException(
                    ErrorCode.LOOKUP_FAILED,
                    e.getMessage()
                            + ". It may be in the lookup store, which has not answered since the coordinator started",
                    e);
        }
    }

    @Override
    public List<TableSchema> listTables() {
        return addPlainViews(
                mergeTables(omitHiddenTables(PINNED_TABLES.get().listTables()), lookups.listTables()),
                getState().getEntries(EntryKind.VIEW).keySet());
    }

    /** See {@link LookupCatalog#listTables}. */
    List<TableSchema> listLookupTables() {
        return lookups.listTables();
    }

    @Override
    public List<? extends Record> listClusterRows(String relationName) {
        return systemTables.listRows(USER.get(), relationName);
    }

    @Override
    public Authorizer getAuthorizer() {
        return authenticator.createAuthorizer(USER.get(), PINNED_TABLES.get().getTables());
    }

    @Override
    public List<TableSchema> findTables(String name) {
        // Without this error, the name would denote a replaced import, or a table in a later schema of the search path.
        if (!lookups.isReady() && ImportEntry.isLookupTable(getState(), name)) {
            throw new ZaffreException(
                    ErrorCode.LOOKUP_FAILED,
                    "Table '" + name
                            + "' is in the lookup store, which has not answered since the coordinator started");
        }
        List<TableSchema> tables = mergeTables(
                PINNED_TABLES.get().findTables(name),
                lookups.listTables().stream()
                        .filter(table -> table.name().equalsIgnoreCase(name))
                        .toList());
        return addPlainViews(tables, getState().findNames(EntryKind.VIEW, name));
    }

    @Override
    public @Nullable PlainView findPlainView(String key) {
        PlainView view = getState().findEntry(EntryKind.VIEW, key);
        return view == null ? null : ColumnLists.resolveColumns(getState(), view);
    }

    @Override
    public ColumnRules getColumnRules(String tableKey, String columnName) {
        return PINNED_TABLES.get().getTables().findTable(tableKey).stream()
                .flatMap(table -> table.getManifest().properties().constraints().stream())
                .filter(constraint -> constraint.column().equals(columnName))
                .map(constraint -> new ColumnRules(constraint.isNotNull(), Math.max(0, constraint.maxLength())))
                .findFirst()
                .orElse(ColumnRules.NONE);
    }

    @Override
    public Collection<String> listSchemaNames() {
        return getState().getEntries(EntryKind.SCHEMA).keySet();
    }

    private List<TableSchema> addPlainViews(List<TableSchema> tables, Collection<String> viewKeys) {
        viewKeys.forEach(key -> tables.add(requireNonNull(findPlainView(key)).createSchema(key)));
        return tables;
    }

    private static CatalogState getState() {
        return PINNED_TABLES.get().getTables().getState();
    }

    /** An import that a lookup table has replaced may be outdated, so it is no substitute while the store is unknown. */
    private List<TableSchema> omitHiddenTables(List<TableSchema> storedTables) {
        return lookups.isReady()
                ? storedTables
                : storedTables.stream()
                        .filter(table -> !ImportEntry.isLookupTable(getState(), table.name()))
                        .toList();
    }

    private static List<TableSchema> mergeTables(
            List<TableSchema> storedTables, List<TableSchema> declaredLookupTables) {
        List<TableSchema> tables = new ArrayList<>();
        List<TableSchema> lookupTables = new ArrayList<>(declaredLookupTables);
        for (TableSchema stored : storedTables) {
            Predicate<TableSchema> hasSameName = lookup -> lookup.name().equalsIgnoreCase(stored.name());
            if (lookupTables.stream().noneMatch(hasSameName)) {
                tables.add(stored);
            } else if (PINNED_TABLES.get().isChangedByCommand(stored.name())) {
                lookupTables.replaceAll(lookup -> hasSameName.test(lookup) ? markAmbiguous(lookup) : lookup);
            }
        }
        tables.addAll(lookupTables);
        return tables;
    }

    /** A lookup table replaces an unchanged import of a data directory, but must not hide what a command has confirmed. */
    private static TableSchema markAmbiguous(TableSchema lookup) {
        return new TableSchema(
                lookup.name(),
                lookup.version(),
                lookup.columns(),
                lookup.rowCount(),
                lookup.lookupKey(),
                "Table name " + lookup.name() + " is ambiguous: a stored table and a lookup table have it."
                        + " Rename the lookup table, or remove the stored one with `zaffre table drop`");
    }

    @Override
    public List<MaterializedView> listViews(TableSchema fact) {
        List<ViewCoverage> views = PINNED_TABLES.get().getTables().listViewsOfFact(fact.name());
        return views.isEmpty() || fact.lookupKey() != null
                ? List.of()
                : views.stream()
                        .map(view -> view.describeView(locations::findLostFiles))
                        .toList();
    }

    @Override
    public @Nullable MaterializedView findView(String name) {
        ViewCoverage view = PINNED_TABLES.get().getTables().findView(name);
        return view == null ? null : view.describeView(locations::findLostFiles);
    }

    @Override
    public boolean hasCandidateRows(PlanNode.Scan scan) {
        return !PINNED_TABLES.get().listSplits(scan).isEmpty();
    }

    @Override
    public long countCandidateRows(PlanNode.Scan scan) {
        return PINNED_TABLES.get().countCandidateRows(scan);
    }

    @Override
    public boolean isUniqueKey(TableSchema table, List<String> columnNames) {
        return images.isUniqueKey(table.name(), table.version(), columnNames);
    }

    @Override
    public boolean supportsVersion(int clusterVersion) {
        return ClusterUpgrade.readVersion(getState()) >= clusterVersion;
    }

    @Override
    public int getWorkerCount() {
        return membership.listWorkers().size();
    }

    /** The rate is rounded to tenths, because each other value invalidates the cached plans that depend on it. */
    @Override
    public double getLookupMissRate(String tableName) {
        double percentage = membership.listWorkers().stream()
                .flatMap(worker -> Stream.ofNullable(worker.findLookupMissPercentage(tableName)))
                .mapToInt(Integer::intValue)
                .average()
                .orElse(0);
        return Math.rint(percentage / 10) / 10;
    }

    @Override
    public ScanProperties describeScan(PlanNode.Scan scan) {
        return ScanDistributions.describeScan(PINNED_TABLES.get(), scan, getWorkerCount());
    }

    @Override
    public boolean isUnverifiedKey(TableSchema table, List<String> columnNames) {
        return images.findIndex(table.name(), table.version(), columnNames) == null;
    }
}

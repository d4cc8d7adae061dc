package dev.zaffre.table.catalog;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestCodec;
import dev.zaffre.table.metadata.PartIndex;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** The table versions of one generation of the catalog. Immutable. */
public final class TableSet {
    public static final TableSet EMPTY = new TableSet(
            CatalogState.EMPTY,
            TreePMap.empty(),
            TreePMap.empty(),
            Set.of(),
            Set.of(),
            ImmutableMultiset.of(),
            CatalogUsage.NONE,
            CatalogUsage.NONE,
            0);

    private final CatalogState state;
    private final PSortedMap<String, TableVersion> tablesByName;
    private final PSortedMap<String, ViewCoverage> viewsByName;
    private final Set<String> unloadedNames;
    private final Set<String> changedNames;
    private final CatalogUsage usage;
    private final CatalogUsage growth;
    private final long droppedByteCount;

    /** Has the replica count of each table. */
    private final Multiset<Integer> replicaCounts;

    private final Supplier<List<TableSchema>> schemas = Suppliers.memoize(
            () -> listTables().stream().map(TableVersion::getPublicSchema).toList());

    private TableSet(
            CatalogState state,
            PSortedMap<String, TableVersion> tablesByName,
            PSortedMap<String, ViewCoverage> viewsByName,
            Set<String> unloadedNames,
            Set<String> changedNames,
            Multiset<Integer> replicaCounts,
            CatalogUsage usage,
            CatalogUsage growth,
            long droppedByteCount) {
        this.droppedByteCount = droppedByteCount;
        this.usage = usage;
        this.growth = growth;
        this.replicaCounts = replicaCounts;
        this.unloadedNames = unloadedNames;
        this.changedNames = changedNames;
        this.state = state;
        this.viewsByName = viewsByName;
        this.tablesByName = tablesByName;
    }

    /**
     * Returns the set of {@code next}, which shares the unchanged versions of this one. A table whose manifest cannot be
     * decoded gets a version that fails its queries. With {@code toleratesMissingBlobs}, so does one that cannot be read.
     */
    public TableSet advanceTo(CatalogState next, ManifestCodec.BlobReader blobs, boolean toleratesMissingBlobs)
            throws IOException {
        PSortedMap<String, TableVersion> tables = tablesByName;
        Set<String> nextUnloadedNames = new TreeSet<>();
        Set<String> nextChangedNames =
                Set.copyOf(Sets.union(next.listChangedNames(EntryKind.TABLE, state), unloadedNames));
        for (String name : nextChangedNames) {
            TableEntry entry = next.findEntry(EntryKind.TABLE, name);
            if (entry == null) {
                tables = tables.minus(name);
                continue;
            }
            try {
                tables = tables.plus(name, TableVersion.read(entry, blobs, tablesByName.get(name)));
            } catch (IOException | RuntimeException e) {
                if (!toleratesMissingBlobs && (e instanceof IOException || e instanceof UncheckedIOException)) {
                    throw e;
                }
                String failure = "Cannot load the manifest of table " + name + ": " + e.getMessage();
                tables = tables.plus(name, TableVersion.ofFailure(name, entry, failure));
                nextUnloadedNames.add(name);
            }
        }
        Multiset<Integer> nextReplicaCounts = HashMultiset.create(replicaCounts);
        for (String name : nextChangedNames) {
            Optional.ofNullable(tablesByName.get(name))
                    .ifPresent(table ->
                            nextReplicaCounts.remove(table.getManifest().replicaCount()));
            Optional.ofNullable(tables.get(name))
                    .ifPresent(
                            table -> nextReplicaCounts.add(table.getManifest().replicaCount()));
        }
        PSortedMap<String, ViewCoverage> views = viewsByName;
        for (String name : next.listAffectedViewNames(nextChangedNames)) {
            TableVersion table = tables.get(name);
            ViewCoverage view = table == null ? null : ViewCoverage.resolveView(table, tables, viewsByName.get(name));
            views = view == null ? views.minus(name) : views.plus(name, view);
        }
        List<String> changedKeys = next.listChangedKeys(state);
        CatalogUsage nextGrowth = CatalogUsage.measureUsage(next, changedKeys, selectVersions(tables, nextChangedNames))
                .subtract(CatalogUsage.measureUsage(state, changedKeys, listVersions(nextChangedNames)));
        return new TableSet(
                next,
                tables,
                views.minusAll(Sets.difference(nextChangedNames, tables.keySet())),
                nextUnloadedNames,
                nextChangedNames,
                nextReplicaCounts,
                usage.add(nextGrowth),
                nextGrowth,
                droppedByteCount
                        + CatalogUsage.measureBulk(state, changedKeys)
                        + CatalogUsage.measureUsage(
                                        state,
                                        List.of(),
                                        listVersions(Sets.difference(nextChangedNames, tables.keySet())))
                                .byteCount());
    }

    /** Returns the estimated heap of the definitions that all earlier sets had, and that were dropped or replaced. It never decreases. */
    public long getDroppedByteCount() {
        return droppedByteCount;
    }

    public CatalogUsage getUsage() {
        return usage;
    }

    /** Returns the change of {@link #getUsage} since the set from which this one is derived. */
    public CatalogUsage getGrowth() {
        return growth;
    }

    /** Returns 0 without a table. */
    public int getMaxReplicaCount() {
        return replicaCounts.elementSet().stream().max(Integer::compare).orElse(0);
    }

    /** Returns the materialized view of exactly this name, if it could be loaded. */
    public @Nullable ViewCoverage findView(String name) {
        return viewsByName.get(name);
    }

    public Collection<ViewCoverage> listViews() {
        return viewsByName.values();
    }

    /** Returns the materialized views whose fact table has exactly this name. */
    public List<ViewCoverage> listViewsOfFact(String factName) {
        return state.listDependentViewNames(factName).stream()
                .map(viewsByName::get)
                .filter(view ->
                        view != null && view.getDefinition().getFactTableName().equals(factName))
                .toList();
    }

    /** Returns the tables that were added, changed or dropped since the set from which this one is derived. */
    Set<String> getChangedNames() {
        return changedNames;
    }

    /** Returns the versions of those of {@code names} that exist. */
    List<TableVersion> listVersions(Collection<String> names) {
        return selectVersions(tablesByName, names);
    }

    private static List<TableVersion> selectVersions(Map<String, TableVersion> tables, Collection<String> names) {
        return names.stream().map(tables::get).filter(Objects::nonNull).toList();
    }

    boolean containsVersion(TableVersion table) {
        return table.equals(tablesByName.get(table.getManifest().schema().name()));
    }

    List<TableSchema> listSchemas(Collection<String> names) {
        return listVersions(names).stream().map(TableVersion::getPublicSchema).toList();
    }

    /** Returns the tables whose manifests could not be loaded, so that their files are unknown. */
    public Set<String> getUnloadedNames() {
        return unloadedNames;
    }

    /** Returns the table of this name, ignoring case. */
    public Optional<TableVersion> findTable(String name) {
        return state.findTableName(name).map(tablesByName::get);
    }

    /** Throws unless the table exists and could be imported. */
    public TableVersion getReadableTable(String name) {
        TableVersion table = findTable(name)
                .orElseThrow(() -> new ZaffreException(ErrorCode.INVALID_REQUEST, "Table " + name + " does not exist"));
        table.requireReadable();
        return table;
    }

    public Collection<TableVersion> listTables() {
        return tablesByName.values();
    }

    public CatalogState getState() {
        return state;
    }

    public List<TableSchema> getSchemas() {
        return schemas.get();
    }

    public List<Manifest> listManifests() {
        return tablesByName.values().stream().map(TableVersion::getManifest).toList();
    }

    @Nullable
    TableVersion findVersion(String name, String version) {
        TableVersion table = tablesByName.get(name);
        return table == null ? null : table.findVersion(version);
    }

    /** Returns the files that {@code earlier} lacks, or assigns to other workers. It visits only the parts that differ. */
    public Set<Long> listAddedFileIds(TableSet earlier) {
        Set<String> names = state.listChangedNames(EntryKind.TABLE, earlier.state);
        Set<PartIndex> parts = listParts(names);
        Set<PartIndex> earlierParts = earlier.listParts(names);
        Map<Long, List<String>> workerIdsByFileId = mapWorkerIds(Sets.difference(parts, earlierParts));
        mapWorkerIds(Sets.difference(earlierParts, parts)).forEach(workerIdsByFileId::remove);
        return workerIdsByFileId.keySet();
    }

    private Set<PartIndex> listParts(Set<String> tableNames) {
        return listVersions(tableNames).stream()
                .flatMap(table -> table.getIndex().getParts().stream())
                .collect(Collectors.toSet());
    }

    private static Map<Long, List<String>> mapWorkerIds(Set<PartIndex> parts) {
        Map<Long, List<String>> workerIdsByFileId = new HashMap<>();
        for (PartIndex part : parts) {
            for (int index = 0; index < part.getFileCount(); index++) {
                workerIdsByFileId.put(part.getFileId(index), part.getWorkerIds(index));
            }
        }
        return workerIdsByFileId;
    }

    /** Searches every table. */
    public Manifest.@Nullable Entry findEntry(long fileId) {
        for (TableVersion table : tablesByName.values()) {
            Manifest.Entry entry = table.getIndex().findEntry(fileId);
            if (entry != null) {
                return entry;
            }
        }
        return null;
    }
}

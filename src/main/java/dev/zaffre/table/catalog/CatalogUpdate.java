package dev.zaffre.table.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.SqlState;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.consensus.CatalogCommand;
import dev.zaffre.plan.RelationName;
import dev.zaffre.plan.RowIds;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.access.Securable;
import dev.zaffre.storage.file.ContentHash;
import dev.zaffre.table.coverage.StoredView;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestCodec;
import dev.zaffre.table.metadata.ManifestCodec.EncodedManifest;
import dev.zaffre.table.metadata.ManifestRevision;
import dev.zaffre.table.transaction.Operation;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One atomic commit of any number of tables and other entries. It is valid while the entries that it reads or writes, and the
 * drained workers, are as in the state that it was derived from. Not thread-safe.
 */
public final class CatalogUpdate {
    /** Every commit expects this key, and one that changes the drained workers fences it. */
    private static final String DRAINED_WORKERS_KEY = EntryKind.WORKER.createKey("");

    /** Each commit that is large for the {@link CatalogLimits} expects and fences this key, so that none overlooks another. */
    private static final String USAGE_KEY = EntryKind.CLUSTER.createKey("");

    /** The plain views are reserved together, like one table with this key. */
    private static final String VIEWS_KEY = new Dependency(EntryKind.REVISION, Definitions.VIEW_GRAPH).createKey();

    /** Stands for the entries of this name in any letter case, so that two commits cannot both create it. */
    private record Dependency(EntryKind<?> kind, String name) {
        String createKey() {
            StringBuilder folded = new StringBuilder();
            name.codePoints()
                    .forEach(point -> folded.appendCodePoint(Character.toLowerCase(Character.toUpperCase(point))));
            return kind.createKey(folded.toString());
        }

        boolean concernsViews() {
            return kind.equals(EntryKind.VIEW)
                    || (kind.equals(EntryKind.REVISION) && name.equals(Definitions.VIEW_GRAPH));
        }

        Map<String, ?> selectEntries(CatalogState state) {
            return Maps.toMap(state.findNames(kind, name), found -> requireNonNull(state.findEntry(kind, found)));
        }
    }

    private final CatalogState base;
    private final Set<Dependency> dependencies = new HashSet<>();

    /** An empty value removes its entry. */
    private final Map<String, Optional<StoredEntry>> entriesByKey = new HashMap<>();

    private final Set<String> fencedKeys = new HashSet<>();
    private final Map<String, byte[]> newBlobs = new HashMap<>();
    private final Map<String, List<ManifestRevision.Rewrite>> rewritesByTable = new HashMap<>();
    private final Map<Long, Long> originsByFileId = new HashMap<>();
    private final Map<String, SharedLimit> limitsByName = new HashMap<>();
    private final Map<String, TableEffect> effectsByKey = new HashMap<>();
    private final Set<String> sourceKeys = new HashSet<>();
    private Consumer<TableSet> limitCheck = _ -> {};

    public CatalogUpdate(CatalogState base) {
        this.base = base;
    }

    /** Creates or replaces a table, which gets a new id. */
    public void createTable(String tableName, Manifest manifest) throws IOException {
        createTable(tableName, ThreadLocalRandom.current().nextLong(), manifest);
    }

    public void createTable(String tableName, long tableId, Manifest manifest) throws IOException {
        requireUnchanged(EntryKind.VIEW, tableName);
        refuseView(base, tableName);
        RowIds.refuseReservedNames(manifest.schema());
        putManifest(tableName, tableId, manifest);
        AccessEntries.retainColumnGrants(this, tableName, manifest.schema());
        recordCommand(tableName);
    }

    /** Publishes the next version of an existing table. */
    public void putTable(String tableName, Manifest manifest) throws IOException {
        RowIds.refuseReservedNames(manifest.schema());
        moveTable(tableName, manifest);
        recordCommand(tableName);
    }

    /** Like {@link #putTable}, for the same rows in other files or on other workers, which a later import may replace. */
    public void moveTable(String tableName, Manifest manifest) throws IOException {
        putManifest(
                tableName,
                requireNonNull(base.findEntry(EntryKind.TABLE, tableName)).id(),
                manifest);
    }

    /** Creates a materialized view. Its tables exist. */
    public void createView(String viewName, long viewId, Manifest states, StoredView view) throws IOException {
        for (String tableName : view.getDefinition().getColumnsByTable().keySet()) {
            TableEntry table = requireNonNull(findTable(tableName));
            putEntry(
                    EntryKind.TABLE,
                    tableName,
                    table.withDependentViews(Stream.concat(table.dependentViewNames().stream(), Stream.of(viewName))
                            .toList()));
        }
        putView(viewName, viewId, states, view, null);
    }

    /** Publishes the version of a materialized view that follows {@code previous}. */
    public void putView(String viewName, long viewId, Manifest states, StoredView view, @Nullable StoredView previous)
            throws IOException {
        putEntry(
                EntryKind.TABLE,
                viewName,
                new TableEntry(viewId, encodeManifest(states), view.encode(previous, newBlobs), List.of()));
    }

    /** Lets the views of the table keep covering the rows that {@code rewrites} move to other files. */
    public void recordRewrites(String tableName, List<ManifestRevision.Rewrite> rewrites) {
        rewritesByTable.put(tableName, rewrites);
    }

    /** Lets views subtract only the removed rows of a file. Each key of {@code origins} has some of the rows of its value. */
    public void recordFileOrigins(Map<Long, Long> origins) {
        originsByFileId.putAll(origins);
    }

    public Map<Long, Long> getFileOrigins() {
        return originsByFileId;
    }

    public List<ManifestRevision.Rewrite> getRewrites(String tableName) {
        return rewritesByTable.getOrDefault(tableName, List.of());
    }

    /** Throws if a materialized view of {@code state} has this name, because only its maintenance may write its rows. */
    public static void refuseView(CatalogState state, String name) {
        if (!state.findNames(EntryKind.VIEW, name).isEmpty()) {
            throw new ZaffreException(ErrorCode.INVALID_REQUEST, name + " is a view, which has no rows of its own");
        }
        if (state.isView(name)) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    name
                            + " is a materialized view, whose rows follow those of its tables. To change it, drop it and create it again");
        }
    }

    /** Drops a table or a materialized view. It throws if a view that this update has not dropped reads the table. */
    public void dropTable(String tableName) {
        TableEntry entry = findTable(tableName);
        if (entry != null && !entry.dependentViewNames().isEmpty()) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    SqlState.DEPENDENT_OBJECTS_EXIST,
                    "Cannot drop table %s, because the materialized views %s depend on it. Drop them first, or run DROP TABLE ... CASCADE"
                            .formatted(tableName, entry.dependentViewNames()));
        }
        new Definitions(this).requireNoDependentViews(tableName);
        if (entry != null && entry.isView()) {
            replaceDependentView(tableName, List.of());
        }
        AccessEntries.removeGrants(this, Securable.ofRelation(tableName));
        removeTableEntry(tableName);
    }

    /** Gives another key to the table or materialized view of {@code manifest}, which no materialized view reads. */
    void renameTable(Manifest manifest, String newName) throws IOException {
        TableSchema schema = manifest.schema();
        TableEntry entry = requireNonNull(findTable(schema.name()));
        replaceDependentView(schema.name(), List.of(newName));
        removeTableEntry(schema.name());
        Manifest renamed = new Manifest(
                new TableSchema(
                        newName,
                        ContentHash.compute(UUID.randomUUID().toString()),
                        schema.columns(),
                        schema.rowCount(),
                        null),
                manifest.replicaCount(),
                manifest.properties(),
                manifest.isModified(),
                manifest.parts(),
                manifest.durationUnits(),
                manifest.loadHistory());
        putEntry(
                EntryKind.TABLE,
                newName,
                new TableEntry(entry.id(), encodeManifest(renamed), entry.viewBlobId(), List.of()));
        recordCommand(newName);
    }

    /** Adds the changes and the dependencies of {@code later}, which is based on the result of this update or on an equivalent state. */
    public void addUpdate(CatalogUpdate later) {
        dependencies.addAll(later.dependencies);
        entriesByKey.putAll(later.entriesByKey);
        fencedKeys.addAll(later.fencedKeys);
        newBlobs.putAll(later.newBlobs);
        originsByFileId.putAll(later.originsByFileId);
        limitsByName.putAll(later.limitsByName);
        sourceKeys.addAll(later.sourceKeys);
        later.effectsByKey.forEach((key, effect) -> effectsByKey.merge(key, effect, Comparators::max));
    }

    /** Describes the version of the table that this update has just written. The default is {@link TableEffect#REPLACEMENT}. */
    public void setEffect(String tableName, TableEffect effect) {
        effectsByKey.put(createTableKey(tableName), effect);
    }

    /** Keeps a commit that has lost from reserving a table that it only reads. A change of its rows repeats the whole statement anyway. */
    public void markAsSource(String tableName) {
        sourceKeys.add(createTableKey(tableName));
    }

    Set<ReservationQueue.Target> listTableWrites() {
        return effectsByKey.entrySet().stream()
                .map(entry -> new ReservationQueue.Target(entry.getKey(), entry.getValue()))
                .collect(Collectors.toSet());
    }

    /**
     * Returns the keys of at most {@code maxCount} of the tables that the update reads or writes, first those that differ in {@code latest}.
     * {@link #VIEWS_KEY} precedes them if the update has lost to a change of the plain views.
     */
    List<String> listTableKeys(CatalogState latest, int maxCount) {
        boolean hasChangedViews =
                dependencies.stream().anyMatch(entry -> entry.concernsViews() && hasChanged(entry, latest));
        Stream<String> tableKeys = dependencies.stream()
                .filter(entry -> entry.kind().equals(EntryKind.TABLE))
                .sorted(Comparator.comparing(entry -> !hasChanged(entry, latest)))
                .map(Dependency::createKey)
                .filter(key -> fencedKeys.contains(key) || !sourceKeys.contains(key));
        return Stream.concat(hasChangedViews ? Stream.of(VIEWS_KEY) : Stream.empty(), tableKeys)
                .limit(maxCount)
                .toList();
    }

    /** Returns the same key for each letter case of {@code tableName}. */
    static String createTableKey(String tableName) {
        return new Dependency(EntryKind.TABLE, tableName).createKey();
    }

    /**
     * Makes each attempt to commit the update of an {@link Operation} check {@code limit}. The log refuses an attempt that has not seen
     * another commit with the same {@code name}, so none overlooks the other, and neither is derived again.
     */
    public void requireLimit(String name, SharedLimit limit) {
        limitsByName.put(name, limit);
        fenceEntry(EntryKind.REVISION, "/limits/" + name);
    }

    /** {@code result} is {@code baseTables} with this update. */
    public void bindLimits(TableSet baseTables, Supplier<TableSet> result) {
        limitCheck = latest ->
                limitsByName.values().forEach(limit -> limit.requireCapacity(baseTables, result.get(), latest));
    }

    List<String> listLimitNames() {
        return limitsByName.keySet().stream().sorted().toList();
    }

    void checkLimits(TableSet latest) {
        limitCheck.accept(latest);
    }

    /** Returns the names of the entries of {@code kind} that the update reads or writes, each of which stands for any letter case. */
    public List<String> listDependencies(EntryKind<?> kind) {
        return dependencies.stream()
                .filter(entry -> entry.kind().equals(kind))
                .map(Dependency::name)
                .toList();
    }

    boolean writesEntry(EntryKind<?> kind, String name) {
        return entriesByKey.containsKey(kind.createKey(name));
    }

    /** Returns false if the update only removes entries and publishes versions of existing tables. */
    public boolean addsDefinitions() {
        return entriesByKey.entrySet().stream()
                .anyMatch(entry -> entry.getValue().isPresent()
                        && (!EntryKind.TABLE.hasKey(entry.getKey())
                                || base.getText(entry.getKey()).equals(CatalogCommand.REMOVED)));
    }

    private void removeTableEntry(String tableName) {
        putEntry(EntryKind.TABLE, tableName, null);
        if (RelationName.parseKey(tableName).isPublic()
                && base.findEntry(EntryKind.IMPORT, tableName) == null
                && base.findEntry(EntryKind.IMPORT, ImportEntry.DATA_DIRECTORY_NAME) != null) {
            putEntry(EntryKind.IMPORT, tableName, ImportEntry.NONE);
        }
        recordCommand(tableName);
    }

    /** For a command that changes nothing: an abandoned command on this name, even if no table has it, cannot commit later. */
    public void fenceTable(String tableName) {
        fenceEntry(EntryKind.TABLE, tableName);
    }

    /** A null {@code value} removes the entry. */
    public <T extends Record> void putEntry(EntryKind<T> kind, String name, @Nullable T value) {
        String json = kind.encodeValue(value);
        CatalogLimits.requireStorableEntry(
                kind.createKey(name),
                json,
                () -> kind.encodeValue(base.findEntry(kind, name)).length());
        putJson(kind, name, value, json);
    }

    /** Like {@link #putEntry}, for an entry that a catalog has held before. Cluster version 10 had no limit for its size. */
    public <T extends Record> void copyEntry(EntryKind<T> kind, String name, T value) {
        putJson(kind, name, value, kind.encodeValue(value));
    }

    private void putJson(EntryKind<?> kind, String name, @Nullable Record value, String json) {
        String key = kind.createKey(name);
        kind.requireAvailable(key, value);
        StoredEntry entry = value == null ? null : StoredEntry.parseJson(kind, json);
        if (entry != null && entry.isInlineBulk()) {
            entry = entry.withBlobReference();
        }
        entriesByKey.put(key, Optional.ofNullable(entry));
        if (kind.equals(EntryKind.TABLE)) {
            setEffect(name, TableEffect.REPLACEMENT);
        } else if (new Dependency(kind, name).concernsViews()) {
            effectsByKey.put(VIEWS_KEY, TableEffect.REPLACEMENT);
        }
        fenceEntry(kind, name);
    }

    /** Makes the commit depend on an entry that it does not write, or on its absence. */
    public void requireUnchanged(EntryKind<?> kind, String name) {
        dependencies.add(new Dependency(kind, name));
    }

    public void setDrainedWorkerIds(Set<String> workerIds) {
        for (String id : Sets.symmetricDifference(workerIds, base.drainedWorkerIds())) {
            putEntry(EntryKind.WORKER, id, new WorkerEntry(workerIds.contains(id)));
            fencedKeys.add(DRAINED_WORKERS_KEY);
        }
    }

    public CatalogState getBase() {
        return base;
    }

    /** Returns {@code state} with the entries of this update. */
    public CatalogState applyTo(CatalogState state) {
        return state.applyEntries(entriesByKey);
    }

    public Map<String, Optional<StoredEntry>> getEntriesByKey() {
        return Collections.unmodifiableMap(entriesByKey);
    }

    /** Returns a view of the entries in the form of the log. */
    public Map<String, String> getValuesByKey() {
        return Maps.transformValues(
                entriesByKey, entry -> entry.map(StoredEntry::text).orElse(CatalogCommand.REMOVED));
    }

    /** Returns {@link #getNewBlobs} and the blobs of the bulk entries, by id. The latter may not fit the heap together. */
    public Map<String, Supplier<byte[]>> collectBlobs() {
        Map<String, Supplier<byte[]>> blobsById = new HashMap<>();
        newBlobs.forEach((id, blob) -> blobsById.put(id, () -> blob));
        entriesByKey.values().stream()
                .flatMap(Optional::stream)
                .filter(entry -> entry.findBlobId() != null)
                .forEach(entry -> blobsById.put(entry.findBlobId(), entry::encodeBlob));
        return blobsById;
    }

    public Map<String, byte[]> getNewBlobs() {
        return newBlobs;
    }

    public boolean conflictsWith(CatalogState latest) {
        return !latest.drainedWorkerIds().equals(base.drainedWorkerIds())
                || dependencies.stream().anyMatch(entry -> hasChanged(entry, latest));
    }

    private boolean hasChanged(Dependency entry, CatalogState latest) {
        return !entry.selectEntries(latest).equals(entry.selectEntries(base));
    }

    /** This update must not conflict with the version {@code expectedGeneration}. */
    CatalogCommand createCommand(long changeId, long expectedGeneration, boolean isLarge) {
        Set<String> usageKeys = isLarge ? Set.of(USAGE_KEY) : Set.of();
        Set<String> expectedKeys = Stream.concat(
                        dependencies.stream().map(Dependency::createKey), Stream.of(DRAINED_WORKERS_KEY))
                .collect(Collectors.toSet());
        return new CatalogCommand.Commit(
                changeId,
                expectedGeneration,
                Set.copyOf(Sets.union(expectedKeys, usageKeys)),
                Map.copyOf(getValuesByKey()),
                Set.copyOf(Sets.union(Sets.difference(fencedKeys, entriesByKey.keySet()), usageKeys)));
    }

    /** See {@link #fenceTable}. */
    public void fenceEntry(EntryKind<?> kind, String name) {
        Dependency entry = new Dependency(kind, name);
        dependencies.add(entry);
        fencedKeys.add(entry.createKey());
    }

    private void putManifest(String tableName, long tableId, Manifest manifest) throws IOException {
        TableEntry previous = Objects.requireNonNullElse(findTable(tableName), new TableEntry(tableId, List.of()));
        putEntry(
                EntryKind.TABLE,
                tableName,
                new TableEntry(
                        tableId, encodeManifest(manifest), previous.viewBlobId(), previous.dependentViewNames()));
    }

    private List<String> encodeManifest(Manifest manifest) throws IOException {
        EncodedManifest encoded = ManifestCodec.encode(manifest);
        newBlobs.putAll(encoded.newBlobs());
        return List.of(encoded.blobIds().getFirst());
    }

    /** Returns the entry as this update leaves it. */
    public <T extends Record> @Nullable T findEntry(EntryKind<T> kind, String name) {
        Optional<StoredEntry> written = entriesByKey.get(kind.createKey(name));
        return written == null
                ? base.findEntry(kind, name)
                : kind.valueClass().cast(written.map(StoredEntry::value).orElse(null));
    }

    private @Nullable TableEntry findTable(String tableName) {
        return findEntry(EntryKind.TABLE, tableName);
    }

    /** Visits every table, because the definition of the view may be unreadable. */
    private void replaceDependentView(String viewName, List<String> newNames) {
        for (String tableName : base.getEntries(EntryKind.TABLE).keySet()) {
            TableEntry table = findTable(tableName);
            if (table != null && table.dependentViewNames().contains(viewName)) {
                putEntry(
                        EntryKind.TABLE,
                        tableName,
                        table.withDependentViews(table.dependentViewNames().stream()
                                .flatMap(name -> name.equals(viewName) ? newNames.stream() : Stream.of(name))
                                .toList()));
            }
        }
    }

    private void recordCommand(String tableName) {
        ImportEntry last = base.findEntry(EntryKind.IMPORT, tableName);
        if (last != null && last.isCurrent()) {
            putEntry(EntryKind.IMPORT, tableName, new ImportEntry(last.sourceFingerprint(), false));
        }
    }
}

package dev.zaffre.table.transaction;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** The decoded entries of the catalog. Immutable; a successor shares all that it does not change. */
public final class CatalogState {
    private static final Comparator<String> NAME_ORDER =
            String.CASE_INSENSITIVE_ORDER.thenComparing(Comparator.naturalOrder());

    public static final CatalogState EMPTY = new CatalogState(Map.of(), new Object(), Map.of(), List.of(), Set.of());

    private final Map<EntryKind<?>, PSortedMap<String, Record>> entriesByKind;

    /** Identifies this state in its successors, which must not keep it reachable. */
    private final Object token = new Object();

    private final Object predecessorToken;

    /** What differs from the predecessor, in the form of the log. */
    private final Map<String, String> changedValuesByKey;

    private final List<String> workerIds;
    private final Set<String> drainedWorkerIds;

    private CatalogState(
            Map<EntryKind<?>, PSortedMap<String, Record>> entriesByKind,
            Object predecessorToken,
            Map<String, String> changedValuesByKey,
            List<String> workerIds,
            Set<String> drainedWorkerIds) {
        this.entriesByKind = entriesByKind;
        this.predecessorToken = predecessorToken;
        this.changedValuesByKey = changedValuesByKey;
        this.workerIds = workerIds;
        this.drainedWorkerIds = drainedWorkerIds;
    }

    /** Returns the state after the log's {@code valuesByKey}, which is this one if they change nothing. */
    public CatalogState applyValues(Map<String, String> valuesByKey) {
        Map<EntryKind<?>, PSortedMap<String, Record>> next = new HashMap<>(entriesByKind);
        Map<String, String> changedValues = new HashMap<>();
        valuesByKey.forEach((key, text) -> {
            EntryKind<?> kind = EntryKind.ofKey(key);
            String name = kind.parseEntryName(key);
            Record value = kind.decodeValue(text);
            PSortedMap<String, Record> entries = selectEntries(next, kind);
            if (!Objects.equals(value, entries.get(name))) {
                next.put(kind, value == null ? entries.minus(name) : entries.plus(name, value));
                changedValues.put(key, text);
            }
        });
        if (changedValues.isEmpty()) {
            return this;
        }
        if (selectNames(changedValues.keySet(), EntryKind.WORKER).isEmpty()) {
            return new CatalogState(next, token, changedValues, workerIds, drainedWorkerIds);
        }
        Map<String, Record> workers = selectEntries(next, EntryKind.WORKER);
        Set<String> drainedIds = Set.copyOf(
                Maps.filterValues(workers, new WorkerEntry(true)::equals).keySet());
        return new CatalogState(
                next, token, changedValues, List.copyOf(Sets.difference(workers.keySet(), drainedIds)), drainedIds);
    }

    /** Returns the state with one more entry, or without it if {@code value} is null. */
    public <T extends Record> CatalogState withEntry(EntryKind<T> kind, String name, @Nullable T value) {
        return applyValues(Map.of(kind.createKey(name), kind.encodeValue(value)));
    }

    public <T extends Record> @Nullable T findEntry(EntryKind<T> kind, String name) {
        return kind.valueClass().cast(selectEntries(entriesByKind, kind).get(name));
    }

    /** Returns a view, sorted by name without regard to case. */
    public <T extends Record> Map<String, T> getEntries(EntryKind<T> kind) {
        return Maps.transformValues(selectEntries(entriesByKind, kind), kind.valueClass()::cast);
    }

    /** Returns the names that equal {@code name} without regard to case. */
    public List<String> findNames(EntryKind<?> kind, String name) {
        PSortedMap<String, Record> entries = selectEntries(entriesByKind, kind);
        List<String> names = new ArrayList<>();
        for (String key = entries.floorKey(name); name.equalsIgnoreCase(key); key = entries.lowerKey(key)) {
            names.addFirst(key);
        }
        for (String key = entries.higherKey(name); name.equalsIgnoreCase(key); key = entries.higherKey(key)) {
            names.add(key);
        }
        return names;
    }

    /** Returns the entries that were added, changed or removed. It visits all only if {@code previous} is not the predecessor. */
    public Set<String> listChangedNames(EntryKind<?> kind, CatalogState previous) {
        if (previous.token.equals(predecessorToken)) {
            return selectNames(changedValuesByKey.keySet(), kind);
        }
        return Sets.symmetricDifference(
                        selectEntries(entriesByKind, kind).entrySet(),
                        selectEntries(previous.entriesByKind, kind).entrySet())
                .stream()
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    /** Returns the sorted ids of the workers that have joined, and have not been drained since. */
    public List<String> workerIds() {
        return workerIds;
    }

    public Set<String> drainedWorkerIds() {
        return drainedWorkerIds;
    }

    /** Returns a view of the {@link TableEntry#blobIds} by table name. */
    public Map<String, List<String>> blobIdsByTable() {
        return Maps.transformValues(getEntries(EntryKind.TABLE), TableEntry::blobIds);
    }

    /** Returns whether a materialized view has this name, in any letter case. */
    public boolean isView(String name) {
        return findTableName(name)
                .map(found -> findEntry(EntryKind.TABLE, found))
                .filter(TableEntry::isView)
                .isPresent();
    }

    /** Returns the materialized views that read the table of exactly this name. */
    public List<String> listDependentViewNames(String tableName) {
        TableEntry entry = findEntry(EntryKind.TABLE, tableName);
        return entry == null ? List.of() : entry.dependentViewNames();
    }

    /** Returns the materialized views that are among {@code tableNames}, or read one of them. */
    public Set<String> listAffectedViewNames(Set<String> tableNames) {
        return tableNames.stream()
                .flatMap(name -> isView(name) ? Stream.of(name) : listDependentViewNames(name).stream())
                .collect(Collectors.toSet());
    }

    /** Returns the spelling of an existing table's name, if any, because SQL ignores the case of names. */
    public Optional<String> findTableName(String name) {
        return findEntry(EntryKind.TABLE, name) != null
                ? Optional.of(name)
                : findNames(EntryKind.TABLE, name).stream().findFirst();
    }

    /** Returns whether the table of this name in any letter case, or its absence, is the result of a command and not of an import. */
    public boolean isChangedByCommand(String tableName) {
        Map<String, ImportEntry> imports = getEntries(EntryKind.IMPORT);
        return Stream.concat(
                        findNames(EntryKind.TABLE, tableName).stream(), findNames(EntryKind.IMPORT, tableName).stream())
                .anyMatch(name -> !imports.getOrDefault(name, ImportEntry.NONE).isCurrent());
    }

    /** Returns whether both states are the result of the same changes to one predecessor. */
    boolean hasSameOrigin(CatalogState other) {
        return predecessorToken.equals(other.predecessorToken) && changedValuesByKey.equals(other.changedValuesByKey);
    }

    Set<String> listKeys() {
        return EntryKind.ALL.stream()
                .flatMap(kind -> getEntries(kind).keySet().stream().map(kind::createKey))
                .collect(Collectors.toSet());
    }

    private static PSortedMap<String, Record> selectEntries(
            Map<EntryKind<?>, PSortedMap<String, Record>> entriesByKind, EntryKind<?> kind) {
        return Objects.requireNonNullElseGet(entriesByKind.get(kind), () -> TreePMap.empty(NAME_ORDER));
    }

    private static Set<String> selectNames(Set<String> keys, EntryKind<?> kind) {
        return keys.stream()
                .filter(key -> EntryKind.ofKey(key).equals(kind))
                .map(kind::parseEntryName)
                .collect(Collectors.toSet());
    }
}

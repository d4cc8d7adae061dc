package dev.zaffre.table.catalog;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.zaffre.consensus.CatalogCommand;
import dev.zaffre.table.metadata.ManifestCodec.BlobReader;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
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

    public static final CatalogState EMPTY =
            new CatalogState(Map.of(), new Object(), Map.of(), List.of(), Set.of(), Set.of());

    private final Map<EntryKind<?>, PSortedMap<String, StoredEntry>> entriesByKind;

    /** Identifies this state in its successors, which must not keep it reachable. */
    private final Object token = new Object();

    private final Object predecessorToken;

    /** What differs from the predecessor, in the form of the log. */
    private final Map<String, String> changedValuesByKey;

    private final List<String> workerIds;
    private final Set<String> drainedWorkerIds;

    /** The entries that have the {@link EntryKind#placeholder} of their kind. */
    private final Set<String> unavailableKeys;

    private CatalogState(
            Map<EntryKind<?>, PSortedMap<String, StoredEntry>> entriesByKind,
            Object predecessorToken,
            Map<String, String> changedValuesByKey,
            List<String> workerIds,
            Set<String> drainedWorkerIds,
            Set<String> unavailableKeys) {
        this.unavailableKeys = unavailableKeys;
        this.entriesByKind = entriesByKind;
        this.predecessorToken = predecessorToken;
        this.changedValuesByKey = changedValuesByKey;
        this.workerIds = workerIds;
        this.drainedWorkerIds = drainedWorkerIds;
    }

    /** Like the other overload, for a caller that needs no entry that is stored in a blob. */
    public CatalogState applyValues(Map<String, String> valuesByKey) {
        return applyValues(valuesByKey, blobId -> {
            throw new NoSuchFileException(blobId);
        });
    }

    /**
     * Returns the state after the log's {@code valuesByKey}, which is this one if they change nothing. An entry whose blob cannot be
     * read is among its {@link #getUnavailableKeys}.
     */
    public CatalogState applyValues(Map<String, String> valuesByKey, BlobReader blobs) {
        Map<String, Optional<StoredEntry>> entriesByKey = new HashMap<>();
        valuesByKey.forEach((key, text) -> {
            if (!text.equals(getText(key)) || unavailableKeys.contains(key)) {
                entriesByKey.put(key, decodeEntry(EntryKind.ofKey(key), text, blobs));
            }
        });
        return applyEntries(entriesByKey);
    }

    /** An empty value removes its entry. */
    public CatalogState applyEntries(Map<String, Optional<StoredEntry>> entriesByKey) {
        Map<EntryKind<?>, PSortedMap<String, StoredEntry>> next = new HashMap<>(entriesByKind);
        Map<String, String> changedValues = new HashMap<>();
        Set<String> nextUnavailableKeys = new HashSet<>(unavailableKeys);
        entriesByKey.forEach((key, change) -> {
            EntryKind<?> kind = EntryKind.ofKey(key);
            String name = kind.parseEntryName(key);
            StoredEntry entry = change.orElse(null);
            PSortedMap<String, StoredEntry> entries = selectEntries(next, kind);
            if (!Objects.equals(entry, entries.get(name))) {
                next.put(kind, entry == null ? entries.minus(name) : entries.plus(name, entry));
                changedValues.put(key, entry == null ? CatalogCommand.REMOVED : entry.text());
                nextUnavailableKeys.remove(key);
                if (entry != null && kind.isPlaceholder(entry.value())) {
                    nextUnavailableKeys.add(key);
                }
            }
        });
        if (changedValues.isEmpty()) {
            return this;
        }
        if (selectNames(changedValues.keySet(), EntryKind.WORKER).isEmpty()) {
            return new CatalogState(next, token, changedValues, workerIds, drainedWorkerIds, nextUnavailableKeys);
        }
        Map<String, Record> workers = Maps.transformValues(selectEntries(next, EntryKind.WORKER), StoredEntry::value);
        Set<String> drainedIds = Set.copyOf(
                Maps.filterValues(workers, new WorkerEntry(true)::equals).keySet());
        return new CatalogState(
                next,
                token,
                changedValues,
                List.copyOf(Sets.difference(workers.keySet(), drainedIds)),
                drainedIds,
                nextUnavailableKeys);
    }

    public Set<String> getUnavailableKeys() {
        return Collections.unmodifiableSet(unavailableKeys);
    }

    /** Returns the entry {@code key} in the form of the log. */
    public String getText(String key) {
        EntryKind<?> kind = EntryKind.ofKey(key);
        StoredEntry entry = getStoredEntries(kind).get(kind.parseEntryName(key));
        return entry == null ? CatalogCommand.REMOVED : entry.text();
    }

    /** Returns the ids of the blobs that have the content of the entries {@code keys}, once for each entry. */
    public List<String> listEntryBlobIds(Collection<String> keys) {
        return keys.stream()
                .flatMap(key -> Stream.ofNullable(StoredEntry.parseBlobId(getText(key))))
                .toList();
    }

    /** Like {@link #listChangedNames}, for all kinds. */
    public List<String> listChangedKeys(CatalogState previous) {
        return EntryKind.ALL.stream()
                .flatMap(kind -> listChangedNames(kind, previous).stream().map(kind::createKey))
                .toList();
    }

    public Map<String, StoredEntry> getStoredEntries(EntryKind<?> kind) {
        return selectEntries(entriesByKind, kind);
    }

    /** Returns the state with one more entry, or without it if {@code value} is null. */
    public <T extends Record> CatalogState withEntry(EntryKind<T> kind, String name, @Nullable T value) {
        return applyValues(Map.of(kind.createKey(name), kind.encodeValue(value)));
    }

    public <T extends Record> @Nullable T findEntry(EntryKind<T> kind, String name) {
        StoredEntry entry = getStoredEntries(kind).get(name);
        return entry == null ? null : kind.valueClass().cast(entry.value());
    }

    /** Returns a view, sorted by name without regard to case. */
    public <T extends Record> Map<String, T> getEntries(EntryKind<T> kind) {
        return Maps.transformValues(
                getStoredEntries(kind), entry -> kind.valueClass().cast(entry.value()));
    }

    /** Returns the names that equal {@code name} without regard to case. */
    public List<String> findNames(EntryKind<?> kind, String name) {
        PSortedMap<String, StoredEntry> entries = selectEntries(entriesByKind, kind);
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
        if (previous.equals(this)) {
            return Set.of();
        }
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
        return predecessorToken.equals(other.predecessorToken)
                && changedValuesByKey.equals(other.changedValuesByKey)
                && unavailableKeys.equals(other.unavailableKeys);
    }

    Set<String> listKeys() {
        return EntryKind.ALL.stream()
                .flatMap(kind -> getEntries(kind).keySet().stream().map(kind::createKey))
                .collect(Collectors.toSet());
    }

    private static Optional<StoredEntry> decodeEntry(EntryKind<?> kind, String text, BlobReader blobs) {
        try {
            return text.equals(CatalogCommand.REMOVED)
                    ? Optional.empty()
                    : Optional.of(StoredEntry.decode(kind, text, blobs));
        } catch (IOException _) {
            return Optional.of(new StoredEntry(text, Objects.requireNonNull(kind.placeholder()), 0));
        }
    }

    private static PSortedMap<String, StoredEntry> selectEntries(
            Map<EntryKind<?>, PSortedMap<String, StoredEntry>> entriesByKind, EntryKind<?> kind) {
        return Objects.requireNonNullElseGet(entriesByKind.get(kind), () -> TreePMap.empty(NAME_ORDER));
    }

    private static Set<String> selectNames(Set<String> keys, EntryKind<?> kind) {
        return keys.stream().filter(kind::hasKey).map(kind::parseEntryName).collect(Collectors.toSet());
    }
}

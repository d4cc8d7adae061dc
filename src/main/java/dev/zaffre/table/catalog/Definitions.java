package dev.zaffre.table.catalog;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.SqlState;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.PlainView;
import dev.zaffre.plan.RelationName;
import dev.zaffre.plan.access.Securable;
import java.io.IOException;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * Creates, renames and drops schemas, relations and what depends on them, in {@code update}. Its methods throw INVALID_SQL or
 * INVALID_REQUEST, and take keys and names in the spelling of the catalog.
 */
public record Definitions(CatalogUpdate update) {
    /** The {@link EntryKind#REVISION} of which views read which relations. That of a schema's members has the schema's name. */
    static final String VIEW_GRAPH = "/views";

    /** Returns the spelling of the key of an existing table or view. */
    public static Optional<String> findRelationKey(CatalogState state, String key) {
        return state.findEntry(EntryKind.VIEW, key) != null
                ? Optional.of(key)
                : state.findTableName(key)
                        .or(() -> state.findNames(EntryKind.VIEW, key).stream().findFirst());
    }

    /** Returns the key of the table that a command adds, with the catalog's spelling of its schema. */
    public static String resolveNewKey(CatalogState state, RelationName name) {
        if (name.isPublic()) {
            String prefix =
                    name.simpleName().substring(0, Math.max(0, name.simpleName().indexOf('.')));
            if (!state.findNames(EntryKind.SCHEMA, prefix).isEmpty()) {
                throw new ZaffreException(
                        ErrorCode.INVALID_REQUEST,
                        "For a table in the schema " + prefix + ", write "
                                + name.simpleName().replaceFirst("\\.", "/"));
            }
            return name.getKey();
        }
        List<String> schemaNames = state.findNames(EntryKind.SCHEMA, name.schemaName());
        if (schemaNames.isEmpty() || name.isTemporary()) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "Invalid table name '" + name.getKey()
                            + "': a slash must follow the name of a schema that CREATE SCHEMA has created");
        }
        return new RelationName(schemaNames.getFirst(), name.simpleName()).getKey();
    }

    public void createSchema(String name, SchemaEntry schema, boolean ifNotExists) {
        update.requireUnchanged(EntryKind.SCHEMA, name);
        if (!name.equalsIgnoreCase(RelationName.PUBLIC_SCHEMA)
                && getState().findNames(EntryKind.SCHEMA, name).isEmpty()) {
            update.putEntry(EntryKind.SCHEMA, name, schema);
        } else if (!ifNotExists) {
            throw new ZaffreException(
                    ErrorCode.INVALID_SQL, SqlState.DUPLICATE_SCHEMA, "Schema " + name + " already exists");
        }
    }

    public void dropSchema(String name, boolean isCascade) {
        CatalogState state = getState();
        List<String> keys = Stream.of(EntryKind.VIEW, EntryKind.TABLE)
                .flatMap(kind -> state.getEntries(kind).keySet().stream())
                .filter(key -> RelationName.parseKey(key).schemaName().equals(name))
                .toList();
        if (!keys.isEmpty() && !isCascade) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    SqlState.DEPENDENT_OBJECTS_EXIST,
                    "Cannot drop schema %s, because it has %s. Run DROP SCHEMA ... CASCADE to drop its %d relations too"
                            .formatted(name, RelationName.formatKey(keys.getFirst()), keys.size()));
        }
        dropRelations(keys, /* isCascade= */ true);
        update.putEntry(EntryKind.SCHEMA, name, null);
        update.putEntry(EntryKind.REVISION, name, null);
        AccessEntries.removeGrants(update, Securable.ofSchema(name));
    }

    /** Returns false if a relation has {@code key} and {@code ifNotExists}. Otherwise, the caller creates one. */
    public boolean reserveKey(String key, boolean ifNotExists) {
        update.requireUnchanged(EntryKind.TABLE, key);
        update.requireUnchanged(EntryKind.VIEW, key);
        CatalogState state = getState();
        if (findRelationKey(state, key).isPresent()) {
            if (ifNotExists) {
                return false;
            }
            throw new ZaffreException(
                    ErrorCode.INVALID_SQL,
                    SqlState.DUPLICATE_TABLE,
                    "A table or view named " + RelationName.formatKey(key) + " already exists");
        }
        RelationName name = RelationName.parseKey(key);
        if (!name.isPublic()) {
            if (state.findEntry(EntryKind.SCHEMA, name.schemaName()) == null) {
                throw createError("Schema " + name.schemaName() + " does not exist");
            }
            update.requireUnchanged(EntryKind.SCHEMA, name.schemaName());
            advanceRevision(name.schemaName());
        }
        return true;
    }

    /** {@code sourceKeys} are the tables and views that {@code view} names, apart from lookup tables. */
    public void createView(String key, PlainView view, Collection<String> sourceKeys, boolean orReplace) {
        PlainView previous = orReplace ? getState().findEntry(EntryKind.VIEW, key) : null;
        if (previous == null) {
            var _ = reserveKey(key, /* ifNotExists= */ false);
        } else {
            EntryKind.VIEW.requireAvailable(EntryKind.VIEW.createKey(key), previous);
            requireCompatibleColumns(key, previous, view);
            if (!Collections.disjoint(collectDependents(List.of(key)), sourceKeys)) {
                throw createError("View " + RelationName.formatKey(key) + " would depend on itself");
            }
        }
        for (String sourceKey : sourceKeys) {
            update.requireUnchanged(EntryKind.TABLE, sourceKey);
            update.requireUnchanged(EntryKind.VIEW, sourceKey);
        }
        advanceRevision(VIEW_GRAPH);
        PlainView next = new PlainView(
                previous == null ? view.owner() : previous.owner(), view.queryText(), view.columns(), view.binding());
        update.putEntry(EntryKind.VIEW, key, ColumnLists.storeColumns(update, key, next));
        if (previous != null) {
            ColumnLists.removeUnusedLists(update);
        }
    }

    /** Makes the update conflict with the creation, the replacement and the rename of any plain view or its sources. */
    public void requireSameViews() {
        update.requireUnchanged(EntryKind.REVISION, VIEW_GRAPH);
    }

    /** Drops tables and views of both kinds. Without {@code isCascade}, it throws if another view reads one of them. */
    public void dropRelations(List<String> keys, boolean isCascade) {
        CatalogState state = getState();
        Set<String> droppedKeys = collectDependents(keys);
        List<String> dependents = droppedKeys.stream()
                .filter(key -> !keys.contains(key))
                .map(RelationName::formatKey)
                .toList();
        if (!isCascade && !dependents.isEmpty()) {
            throw createDependencyError(Lists.transform(keys, RelationName::formatKey), dependents);
        }
        for (String key : droppedKeys) {
            if (state.findEntry(EntryKind.VIEW, key) != null) {
                update.putEntry(EntryKind.VIEW, key, null);
                AccessEntries.removeGrants(update, Securable.ofRelation(key));
            }
        }
        // Each unavailable view can be dropped while there are others.
        requireKnownReaders(
                Sets.filter(droppedKeys, key -> !state.getUnavailableKeys().contains(EntryKind.VIEW.createKey(key))));
        requireSameViews();
        ColumnLists.removeUnusedLists(update);
        droppedKeys.stream()
                .filter(key -> state.findEntry(EntryKind.TABLE, key) != null)
                .sorted(Comparator.comparing(key -> !state.isView(key)))
                .forEach(update::dropTable);
    }

    /** The views that read the relation, and the grants on it, follow it. {@code tables} are the base of the update. */
    public void renameRelation(TableSet tables, String oldKey, String newKey) throws IOException {
        CatalogState state = getState();
        List<String> materializedViews = state.listDependentViewNames(oldKey);
        if (!materializedViews.isEmpty()) {
            throw new ZaffreException(
                    ErrorCode.UNSUPPORTED,
                    "Cannot rename table %s, because the materialized views %s read it. Drop them first"
                            .formatted(
                                    RelationName.formatKey(oldKey),
                                    Lists.transform(materializedViews, RelationName::formatKey)));
        }
        if (oldKey.equals(newKey) || !oldKey.equalsIgnoreCase(newKey)) {
            var _ = reserveKey(newKey, /* ifNotExists= */ false);
        }
        requireKnownReaders(List.of(oldKey));
        advanceRevision(VIEW_GRAPH);
        state.getEntries(EntryKind.VIEW).forEach((key, view) -> {
            if (view.readsRelation(oldKey)) {
                update.putEntry(EntryKind.VIEW, key, view.renameRelation(oldKey, newKey));
            }
        });
        PlainView view = state.findEntry(EntryKind.VIEW, oldKey);
        if (view == null) {
            update.renameTable(tables.getReadableTable(oldKey).getManifest(), newKey);
        } else {
            update.putEntry(EntryKind.VIEW, oldKey, null);
            update.putEntry(EntryKind.VIEW, newKey, view);
        }
        AccessEntries.moveGrants(update, Securable.ofRelation(oldKey), Securable.ofRelation(newKey));
    }

    /** Throws if any view reads the table {@code key}, because a view names its columns by the text of its query. */
    public void requireRenamableColumns(String key) {
        requireSameViews();
        requireKnownReaders(List.of(key));
        List<String> viewNames = collectDependents(List.of(key)).stream()
                .skip(1)
                .map(RelationName::formatKey)
                .toList();
        if (!viewNames.isEmpty()) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "Cannot rename a column of %s, because the views %s read it. Drop them first"
                            .formatted(RelationName.formatKey(key), viewNames));
        }
    }

    /** Throws if a view that is not materialized reads the table, which the update is about to drop. */
    void requireNoDependentViews(String key) {
        requireSameViews();
        requireKnownReaders(List.of(key));
        List<String> dependents = update.getBase().getEntries(EntryKind.VIEW).entrySet().stream()
                .filter(view ->
                        view.getValue().readsRelation(key) && !update.writesEntry(EntryKind.VIEW, view.getKey()))
                .map(view -> RelationName.formatKey(view.getKey()))
                .toList();
        if (!dependents.isEmpty()) {
            throw createDependencyError(List.of(RelationName.formatKey(key)), dependents);
        }
    }

    /** Returns {@code keys}, and the views that read them directly or indirectly. */
    public Set<String> collectDependents(List<String> keys) {
        CatalogState state = getState();
        SetMultimap<String, String> viewsBySource = HashMultimap.create();
        state.getEntries(EntryKind.VIEW)
                .forEach((key, view) -> view.keysByName().values().forEach(source -> viewsBySource.put(source, key)));
        return ImmutableSet.copyOf(Traverser.<String>forGraph(
                        key -> Iterables.concat(viewsBySource.get(key), state.listDependentViewNames(key)))
                .breadthFirst(keys));
    }

    /** Throws DATA_CORRUPT if a view whose definition is unavailable, and which the update keeps, may read one of the relations {@code keys}. */
    private void requireKnownReaders(Collection<String> keys) {
        CatalogState base = update.getBase();
        for (String entryKey : Iterables.filter(base.getUnavailableKeys(), EntryKind.VIEW::hasKey)) {
            String viewKey = EntryKind.VIEW.parseEntryName(entryKey);
            String schemaName = RelationName.parseKey(viewKey).schemaName();
            // Only the views of its session can read a temporary relation.
            if (!update.writesEntry(EntryKind.VIEW, viewKey)
                    && keys.stream()
                            .map(RelationName::parseKey)
                            .anyMatch(name ->
                                    !name.isTemporary() || name.schemaName().equals(schemaName))) {
                EntryKind.VIEW.requireAvailable(entryKey, base.findEntry(EntryKind.VIEW, viewKey));
            }
        }
    }

    private void advanceRevision(String name) {
        update.putEntry(
                EntryKind.REVISION,
                name,
                new RevisionEntry(ThreadLocalRandom.current().nextLong()));
    }

    private CatalogState getState() {
        return update.applyTo(update.getBase());
    }

    /** As in PostgreSQL, so that the views that read this one stay valid. */
    private static void requireCompatibleColumns(String key, PlainView previous, PlainView next) {
        for (int index = 0; index < previous.columns().size(); index++) {
            PlainView.ViewColumn column = previous.columns().get(index);
            if (index >= next.columns().size()
                    || !column.name().equals(next.columns().get(index).name())
                    || !column.type().equals(next.columns().get(index).type())) {
                throw createError(
                        "Cannot replace view %s, because its column %d would no longer be %s %s. Drop the view first"
                                .formatted(RelationName.formatKey(key), index + 1, column.name(), column.type()));
            }
        }
    }

    private static ZaffreException createDependencyError(List<String> names, List<String> dependents) {
        return new ZaffreException(
                ErrorCode.INVALID_REQUEST,
                SqlState.DEPENDENT_OBJECTS_EXIST,
                "Cannot drop %s, because the views %s depend on it. Drop them first, or run DROP ... CASCADE"
                        .formatted(String.join(", ", names), dependents));
    }

    private static ZaffreException createError(String message) {
        return new ZaffreException(ErrorCode.INVALID_SQL, message);
    }
}

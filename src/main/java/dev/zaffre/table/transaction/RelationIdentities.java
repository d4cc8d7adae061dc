package dev.zaffre.table.transaction;

import com.google.common.collect.Maps;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.PlainView;
import dev.zaffre.plan.RelationName;
import dev.zaffre.table.catalog.CatalogState;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.EntryKind;
import dev.zaffre.table.catalog.TableEntry;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The tables and views, or their absence, that some keys denoted when a statement was planned.
 *
 * <p>A table or a materialized view is identified by its {@link TableEntry#id}, and a plain view by its definition. No column is
 * dropped or renamed under one id, so the identity of its relation and its name identify a column.
 */
public final class RelationIdentities {
    private final Map<String, Optional<Object>> identitiesByKey;

    private RelationIdentities(Map<String, Optional<Object>> identitiesByKey) {
        this.identitiesByKey = identitiesByKey;
    }

    public static RelationIdentities read(CatalogState planned, Iterable<String> keys) {
        return new RelationIdentities(Maps.toMap(keys, key -> findIdentity(planned, key)));
    }

    /** Throws WRITE_CONFLICT unless each key denotes the same in {@code latest}, and makes {@code update} depend on that. */
    public void requireSame(CatalogState latest, CatalogUpdate update) {
        identitiesByKey.forEach((key, identity) -> {
            update.requireUnchanged(EntryKind.TABLE, key);
            update.requireUnchanged(EntryKind.VIEW, key);
            if (!identity.equals(findIdentity(latest, key))) {
                throw new ZaffreException(
                        ErrorCode.WRITE_CONFLICT,
                        "Table or view " + RelationName.formatKey(key)
                                + " was created, dropped or replaced during the write, which had no effect");
            }
        });
    }

    private static Optional<Object> findIdentity(CatalogState state, String key) {
        PlainView view = state.findEntry(EntryKind.VIEW, key);
        if (view == null) {
            return findTableId(state, key);
        }
        // The id of a source table survives its rename.
        Map<String, Object> sourcesByName = Map.copyOf(Maps.transformValues(
                view.keysByName(), sourceKey -> findTableId(state, sourceKey).orElse(sourceKey)));
        return Optional.of(List.of(view.owner(), view.text(), view.columns(), view.columnListsByName(), sourcesByName));
    }

    private static Optional<Object> findTableId(CatalogState state, String key) {
        return Optional.ofNullable(state.findEntry(EntryKind.TABLE, key)).map(TableEntry::id);
    }
}

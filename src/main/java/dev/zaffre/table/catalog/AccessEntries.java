package dev.zaffre.table.catalog;

import com.google.common.collect.Lists;
import dev.zaffre.plan.RelationName;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.access.Grant;
import dev.zaffre.plan.access.Securable;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Reads and writes the catalog entries that hold the grants on objects. */
public final class AccessEntries {
    private AccessEntries() {}

    /** Returns null if {@code object} has its default grants. */
    public static @Nullable List<Grant> findGrants(CatalogState state, Securable object) {
        GrantsEntry entry = state.findEntry(EntryKind.GRANTS, createName(object));
        return entry == null ? null : entry.grants();
    }

    /** Like {@link #findGrants}, for a change that derives other grants from them. Throws DATA_CORRUPT if they are unavailable. */
    public static @Nullable List<Grant> requireGrants(CatalogState state, Securable object) {
        String name = createName(object);
        EntryKind.GRANTS.requireAvailable(EntryKind.GRANTS.createKey(name), state.findEntry(EntryKind.GRANTS, name));
        return findGrants(state, object);
    }

    public static void putGrants(CatalogUpdate update, Securable object, List<Grant> grants) {
        update.putEntry(EntryKind.GRANTS, createName(object), new GrantsEntry(grants));
    }

    /** Removes the grants to PUBLIC, including the default ones, from a table that no statement has created. */
    public static void makePrivate(CatalogUpdate update, Securable table) {
        var _ = requireGrants(update.getBase(), table);
        putGrants(
                update,
                table,
                listUpdatedGrants(update, table).stream()
                        .filter(grant -> !grant.grantee().equals(Grant.PUBLIC))
                        .toList());
    }

    /** Ends the grants on {@code object}, which {@code update} drops. */
    public static void removeGrants(CatalogUpdate update, Securable object) {
        if (findGrants(update.getBase(), object) == null) {
            update.requireUnchanged(EntryKind.GRANTS, createName(object));
        } else {
            update.putEntry(EntryKind.GRANTS, createName(object), null);
        }
    }

    /** Lets the grants follow an object that {@code update} renames. */
    public static void moveGrants(CatalogUpdate update, Securable source, Securable target) {
        List<Grant> grants = requireGrants(update.getBase(), source);
        removeGrants(update, source);
        if (grants != null) {
            putGrants(update, target, grants);
        }
    }

    /** Lets the grants on a column follow it. Those on an earlier column with {@code newName} end. */
    public static void moveColumnGrants(CatalogUpdate update, Securable table, String oldName, String newName) {
        List<Grant> grants = requireGrants(update.getBase(), table);
        update.requireUnchanged(EntryKind.GRANTS, createName(table));
        if (grants != null) {
            putGrants(
                    update,
                    table,
                    grants.stream()
                            .filter(grant ->
                                    oldName.equalsIgnoreCase(newName) || !newName.equalsIgnoreCase(grant.columnName()))
                            .map(grant -> oldName.equals(grant.columnName())
                                    ? new Grant(grant.grantee(), grant.privilege(), newName)
                                    : grant)
                            .toList());
        }
    }

    /** Ends the grants on other columns of a table than those of {@code schema}, so that no later column inherits them. */
    public static void retainColumnGrants(CatalogUpdate update, String tableName, TableSchema schema) {
        Securable table = Securable.ofRelation(tableName);
        List<String> columnNames = Lists.transform(schema.columns(), TableSchema.TableColumn::name);
        List<Grant> grants = listUpdatedGrants(update, table);
        List<Grant> retained = grants.stream()
                .filter(grant -> grant.columnName() == null || columnNames.contains(grant.columnName()))
                .toList();
        update.requireUnchanged(EntryKind.GRANTS, createName(table));
        if (retained.size() < grants.size()) {
            putGrants(update, table, retained);
        }
    }

    /** Returns the grants as {@code update} leaves them, without the default ones. */
    private static List<Grant> listUpdatedGrants(CatalogUpdate update, Securable object) {
        GrantsEntry entry = update.findEntry(EntryKind.GRANTS, createName(object));
        return entry == null ? List.of() : entry.grants();
    }

    /** Returns the name of the object that the entry {@code entryName} belongs to. */
    static String formatObjectName(String entryName) {
        return RelationName.formatKey(entryName.substring(entryName.indexOf('/') + 1));
    }

    private static String createName(Securable object) {
        // A store may change the letter case of a lookup table's name, which SQL ignores.
        String name =
                object.kind() == Securable.Kind.LOOKUP_TABLE ? object.name().toLowerCase(Locale.ROOT) : object.name();
        return object.kind().name().toLowerCase(Locale.ROOT) + "/" + name;
    }
}

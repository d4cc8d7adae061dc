package dev.zaffre.table.catalog;

import com.google.common.collect.Sets;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Tells {@code cluster start} whether to import a table's source again.
 *
 * @param sourceFingerprint a hash of the clustering key and the names, sizes and modification times of the source files
 * @param isCurrent false once a command has changed or dropped the table, which no import may undo
 */
public record ImportEntry(String sourceFingerprint, boolean isCurrent) {
    /** The name of the entry that marks a cluster with a data directory. Only such a cluster records dropped tables. */
    public static final String DATA_DIRECTORY_NAME = ".";

    /** The entry of a name that was never imported. */
    public static final ImportEntry NONE = new ImportEntry("", false);

    /** The entry of an import that a backup has restored. A lookup table still hides it, but no source of this cluster replaces it. */
    public static final ImportEntry RESTORED = new ImportEntry("restored", true);

    /** Starts the name of an entry for each lookup table of the last import. No table that is imported from a file has a slash. */
    private static final String LOOKUP_PREFIX = "./lookup/";

    /** Returns whether the last import had a lookup table {@code tableName}, in any letter case. */
    public static boolean isLookupTable(CatalogState state, String tableName) {
        return !state.findNames(EntryKind.IMPORT, LOOKUP_PREFIX + tableName).isEmpty();
    }

    /** Records the lookup tables, which a coordinator that starts during an outage of their store cannot learn from it. */
    public static void putLookupTables(CatalogUpdate update, Set<String> tableNames) {
        Set<String> recordedNames = Sets.filter(
                update.getBase().getEntries(EntryKind.IMPORT).keySet(), name -> name.startsWith(LOOKUP_PREFIX));
        Set<String> names =
                tableNames.stream().map(name -> LOOKUP_PREFIX + name).collect(Collectors.toSet());
        Sets.symmetricDifference(recordedNames, names)
                .forEach(name -> update.putEntry(EntryKind.IMPORT, name, names.contains(name) ? NONE : null));
    }
}

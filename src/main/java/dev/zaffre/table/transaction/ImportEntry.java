package dev.zaffre.table.transaction;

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
}

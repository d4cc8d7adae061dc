package dev.zaffre.table.catalog;

/** What a commit does to a table, in the order of how much concurrent work it invalidates. */
public enum TableEffect {
    /** Assigns the same files to other workers. */
    MOVE,
    /** Keeps every file, and adds others. */
    APPEND,
    /** Any other change, such as the removal of a file. */
    REPLACEMENT
}

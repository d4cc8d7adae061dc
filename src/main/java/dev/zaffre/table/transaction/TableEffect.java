package dev.zaffre.table.transaction;

/** What a commit does to a table, in the order of how much concurrent work it invalidates. */
enum TableEffect {
    /** Assigns the same files to other workers. */
    MOVE,
    /** Keeps every file, and adds others. */
    APPEND,
    /** Any other change, such as the removal of a file. */
    REPLACEMENT
}

package dev.zaffre.table.load;

/** What a table's load history says about one source file. */
public sealed interface FileStatus {
    /** The table has never had its rows. */
    record New() implements FileStatus {}

    /** The table had its rows, and all of them were deleted. */
    record Deleted() implements FileStatus {}

    /** The table has all of its rows. */
    record Loaded() implements FileStatus {}

    /** Loading it may duplicate rows, and skipping it may lose some. In a message, {@code reason} follows the file's path. */
    record Ambiguous(String reason) implements FileStatus {}

    /** Like {@link Ambiguous}, but nothing shows that its content was ever loaded, so {@code --new-files-only} does not skip it. */
    record Unverified(String reason) implements FileStatus {}
}

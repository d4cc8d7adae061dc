package dev.zaffre.table.load;

import dev.zaffre.plan.ExternalFile;
import dev.zaffre.storage.external.FileSummary;
import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A source file to load.
 *
 * @param workerId the worker on whose machine the file is; absent for the coordinator's
 * @param path see {@link #parsePath}
 * @param name such as {@code sales/day=3/a.parquet}; its directories give the partition values
 * @param external absent, like {@code summary}, for a plain Parquet file on a node's machine
 */
public record SourceLocation(
        @Nullable String workerId,
        String path,
        String name,
        long size,
        String contentHash,
        long rowCount,
        @Nullable ExternalFile external,
        @Nullable FileSummary summary) {
    /** Returns the text of an absolute path. It is a URI if a name is not UTF-8, because only that keeps its bytes. */
    static String formatPath(Path path) {
        return path.equals(Path.of(path.toString()))
                ? path.toString()
                : path.toUri().toString();
    }

    /** The inverse of {@link #formatPath}. */
    public static Path parsePath(String text) {
        return text.startsWith("/") ? Path.of(text) : Path.of(URI.create(text));
    }
}

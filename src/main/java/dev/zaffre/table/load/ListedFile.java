package dev.zaffre.table.load;

import dev.zaffre.plan.ExternalFile;
import org.jspecify.annotations.Nullable;

/**
 * What is known about a source file without reading it.
 *
 * @param workerId the worker on whose machine it is; absent for the coordinator's
 * @param path absolute, below the source as the command names it
 * @param realPath {@code path} without symbolic links
 * @param name the table's name, the file's other partition directories, and {@code relativePath}
 * @param modifiedMillis the time of its last modification, or of its creation if that is earlier
 * @param statusHash a hash of the paths and of the inode's status, which changes with the content; absent if the file changed so
 *     recently that another change could leave its status equal
 * @param external absent for a plain Parquet file on a node's machine
 */
public record ListedFile(
        @Nullable String workerId,
        String path,
        String realPath,
        String relativePath,
        String name,
        long modifiedMillis,
        @Nullable String statusHash,
        @Nullable ExternalFile external) {
    public ListedFile(
            @Nullable String workerId,
            String path,
            String realPath,
            String relativePath,
            String name,
            long modifiedMillis,
            @Nullable String statusHash) {
        this(workerId, path, realPath, relativePath, name, modifiedMillis, statusHash, null);
    }

    ListedFile withExternal(ExternalFile file) {
        return new ListedFile(workerId, path, realPath, relativePath, name, modifiedMillis, statusHash, file);
    }
}

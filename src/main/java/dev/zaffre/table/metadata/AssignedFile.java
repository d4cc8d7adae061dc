package dev.zaffre.table.metadata;

import java.util.List;

/**
 * What placement needs of a {@link Manifest.Entry}. It is available without decoding.
 *
 * @param bucket the hash bucket whose workers the file should have, or {@link FileDistribution#NO_BUCKET}
 */
public record AssignedFile(long fileId, long size, List<String> workerIds, int bucket) {
    public AssignedFile(long fileId, long size, List<String> workerIds) {
        this(fileId, size, workerIds, FileDistribution.NO_BUCKET);
    }

    public AssignedFile withWorkerIds(List<String> newWorkerIds) {
        return new AssignedFile(fileId, size, newWorkerIds, bucket);
    }
}

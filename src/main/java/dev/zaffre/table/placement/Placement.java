package dev.zaffre.table.placement;

import dev.zaffre.table.metadata.AssignedFile;
import dev.zaffre.table.metadata.Manifest;
import java.util.List;

/** Chooses the workers of the files and buckets of the tables, which it is given in table order. */
interface Placement {
    /** Returns the workers of a file that has no bucket or cannot follow it. */
    List<String> selectWorkers(AssignedFile file);

    /** Returns the workers of {@code file}, which has a live copy and whose bucket has the connected {@code bucketIds}. */
    default List<String> selectWorkers(AssignedFile file, List<String> bucketIds) {
        // A placement counts each file, and may refuse it.
        var _ = selectWorkers(file);
        return bucketIds;
    }

    /** Returns the workers of each bucket of {@code table}; empty without a hash distribution. */
    List<List<String>> selectBucketWorkers(Manifest table);

    /** Returns the workers of {@code file} in place of {@code confinedIds}, which would cost it its second rack. */
    default List<String> avoidRackLoss(AssignedFile file, List<String> confinedIds) {
        return file.workerIds();
    }

    /** Returns whether all workers of {@code file} must have their copies even if the file does not move. */
    default boolean requiresAllCopies(AssignedFile file) {
        return false;
    }

    default boolean includesTable(String tableName) {
        return true;
    }
}

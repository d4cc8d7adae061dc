package dev.zaffre.table.placement;

import dev.zaffre.table.metadata.AssignedFile;
import dev.zaffre.table.metadata.Manifest;
import java.util.List;

/** Chooses the workers of the files and buckets of the tables, which it is given in table order. */
interface Placement {
    /** The choice is final unless the file follows its bucket. */
    List<String> selectWorkers(AssignedFile file);

    /** Returns the workers of each bucket of {@code table}; empty without a hash distribution. */
    List<List<String>> selectBucketWorkers(Manifest table);

    /** Returns whether {@code file}, which has a live copy, moves to the connected {@code workerIds} of its bucket now. */
    default boolean followsBucket(AssignedFile file, List<String> workerIds) {
        return true;
    }

    /** Returns whether all workers of {@code file} must have their copies even if the file does not move. */
    default boolean requiresAllCopies(AssignedFile file) {
        return false;
    }

    default boolean includesTable(String tableName) {
        return true;
    }
}

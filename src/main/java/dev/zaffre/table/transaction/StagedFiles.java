package dev.zaffre.table.transaction;

import com.google.common.collect.TreeMultiset;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.table.catalog.TableSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * The files that one transaction may commit. A file that it stores is first protected by an activity, which delays every deletion as
 * an open change does, and from the end of that activity by its id. Thread-safe.
 */
public final class StagedFiles {
    /** Includes the files that later operations have replaced or a savepoint has discarded, because a replay visits them. */
    private final Set<Long> fileIds = ConcurrentHashMap.newKeySet();

    @GuardedBy("this")
    private final TreeMultiset<Long> activeGenerations = TreeMultiset.create();

    /** Runs {@code activity}, which may store files, and which begins at {@code generation} of the catalog or later. */
    <T> T runActivity(long generation, Supplier<T> activity) {
        beginActivity(generation);
        try {
            return activity.get();
        } finally {
            endActivity(generation);
        }
    }

    /** Call it within the activity whose operation has turned {@code before} into {@code after}. */
    void addFiles(TableSet before, TableSet after) {
        fileIds.addAll(after.listAddedFileIds(before));
    }

    /** Delays every deletion for the rest of the transaction, because an operation may have files that are not listed. */
    void markIncomplete() {
        beginActivity(0);
    }

    Set<Long> getFileIds() {
        return fileIds;
    }

    /** Returns the maximum if the transaction is idle. Call it before reading {@link #getFileIds}. */
    synchronized long getOldestActiveGeneration() {
        return activeGenerations.isEmpty()
                ? Long.MAX_VALUE
                : activeGenerations.elementSet().first();
    }

    private synchronized void beginActivity(long generation) {
        activeGenerations.add(generation);
    }

    private synchronized void endActivity(long generation) {
        activeGenerations.remove(generation);
    }
}

package dev.zaffre.lookup;

import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.table.RowBlock;
import dev.zaffre.lookup.table.RowHeader;
import dev.zaffre.memory.MemoryContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The looked-up row for each row of one batch. A row whose key is NULL stays EMPTY. In a PENDING row, the group id is
 * an index into this result's dependencies. Reusable; not thread-safe.
 */
final class ProbeResult {
    private final RowBlock rows;
    private final List<KeyGroup> dependencies = new ArrayList<>();
    private RowCache cache;
    private @Nullable KeyGroup ownGroup;
    private int completeDependencyCount;

    ProbeResult(RowCache cache, MemoryContext memory) {
        this.cache = cache;
        this.rows = new RowBlock(cache.getFormat(), memory);
    }

    /** Throws the failure of a future that is done. */
    static void throwIfFailed(CompletableFuture<?> future) {
        try {
            var _ = future.getNow(null);
        } catch (CompletionException e) {
            throw ZaffreException.from(e);
        }
    }

    void reset(RowCache newCache, int rowCount) {
        releaseDependencies();
        cache = newCache;
        rows.reset(newCache.getFormat(), rowCount);
    }

    RowCache getCache() {
        return cache;
    }

    RowBlock getRows() {
        return rows;
    }

    /** Returns the group of the keys that this batch was the first to miss, if there are any. */
    @Nullable
    KeyGroup getOwnGroup() {
        return ownGroup;
    }

    /** Creates the own group, and returns its dependency index. */
    int addOwnGroup(boolean isInteractive) {
        ownGroup = cache.createGroup(isInteractive);
        return addDependency(ownGroup);
    }

    /** Takes over one reference to {@code group}, and returns its dependency index. */
    int addDependency(KeyGroup group) {
        dependencies.add(group);
        return dependencies.size() - 1;
    }

    boolean hasDependency(int dependencyIndex, long groupId) {
        return dependencyIndex < dependencies.size() && getGroupId(dependencyIndex) == groupId;
    }

    long getGroupId(int dependencyIndex) {
        return dependencies.get(dependencyIndex).getId();
    }

    boolean hasFailed() {
        for (int index = completeDependencyCount; index < dependencies.size(); index++) {
            if (dependencies.get(index).getCompletion().isCompletedExceptionally()) {
                return true;
            }
        }
        return false;
    }

    boolean hasSucceeded() {
        return dependencies.stream().allMatch(group -> group.getCompletion().state() == Future.State.SUCCESS);
    }

    /** Returns the first incomplete dependency, if any. Throws if a lookup has failed. */
    @Nullable
    CompletableFuture<?> findBlocker() {
        for (; completeDependencyCount < dependencies.size(); completeDependencyCount++) {
            CompletableFuture<?> completion =
                    dependencies.get(completeDependencyCount).getCompletion();
            if (!completion.isDone()) {
                return completion;
            }
            throwIfFailed(completion);
        }
        return null;
    }

    /** Replaces the PENDING rows, once there is no blocker, and releases the dependencies. */
    void resolveRows() {
        if (dependencies.isEmpty()) {
            return;
        }
        RowBlock[] sources = dependencies.stream().map(KeyGroup::getRows).toArray(RowBlock[]::new);
        copyPendingRows(sources, rows);
        releaseDependencies();
    }

    void releaseDependencies() {
        dependencies.forEach(KeyGroup::release);
        dependencies.clear();
        ownGroup = null;
        completeDependencyCount = 0;
    }

    private static void copyPendingRows(RowBlock[] sources, RowBlock target) {
        for (int row = 0; row < target.getRowCount(); row++) {
            long header = target.getHeader(row);
            if (RowHeader.getState(header) == RowHeader.PENDING) {
                target.copyRow(sources[(int) RowHeader.getGroupId(header)], RowHeader.getKeyIndex(header), row);
            }
        }
    }
}

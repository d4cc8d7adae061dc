package dev.zaffre.lookup;

import dev.zaffre.lookup.table.LookupRows;
import dev.zaffre.lookup.table.PackedLayout;
import dev.zaffre.lookup.table.PackedRows;
import dev.zaffre.lookup.table.RowBlock;
import dev.zaffre.memory.MemoryContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The looked-up row for each row of one batch. A row whose key is NULL is never FOUND. In a PENDING row, the group id is
 * an index into this result's dependencies. Reusable; not thread-safe.
 */
final class ProbeResult {
    private final RowBlock rowBlock;
    private final PackedRows packedRows;
    private final List<KeyGroup> dependencies = new ArrayList<>();
    private RowCache cache;
    private @Nullable KeyGroup ownGroup;
    private int completeDependencyCount;
    private boolean isPacked;
    private ProbeOptions options = new ProbeOptions(0, KeyPriority.BULK, ProbeOptions.Route.STORE);
    private long changeSequence;
    private boolean isSpeculative;

    ProbeResult(RowCache cache, MemoryContext memory) {
        this.cache = cache;
        rowBlock = RowBlock.createBounded(cache.getFormat(), memory);
        packedRows = new PackedRows(cache.getFormat(), memory);
    }

    /** Starts a probe, and returns the dependencies of the previous one, which the caller releases after it. */
    List<KeyGroup> reset(RowCache newCache, ProbeOptions newOptions) {
        List<KeyGroup> previousDependencies = List.copyOf(dependencies);
        clearDependencies();
        cache = newCache;
        options = newOptions;
        isSpeculative = !cache.getFreshness().isFreshAt(options.freshNanos());
        changeSequence = cache.getChangeSequence();
        return previousDependencies;
    }

    ProbeOptions getOptions() {
        return options;
    }

    /** Returns the number of the last change that the cache reflected before the probe. */
    long getChangeSequence() {
        return changeSequence;
    }

    /** Returns whether the probe preceded its barrier, and has not been confirmed since. */
    boolean isSpeculative() {
        return isSpeculative;
    }

    void markConfirmed() {
        isSpeculative = false;
    }

    PackedRows getPackedRows() {
        return packedRows;
    }

    List<KeyGroup> listDependencies() {
        return dependencies;
    }

    /** Returns whether a group that was joined has delivered a row that expired before the query began. */
    boolean hasExpiredRows() {
        return dependencies.stream().anyMatch(group -> group.hasExpiredAt(options.freshNanos()));
    }

    /** Makes the rows EMPTY ones of a block, and returns it. */
    RowBlock startRowBlock(int rowCount) {
        isPacked = false;
        rowBlock.reset(cache.getFormat(), rowCount);
        return rowBlock;
    }

    void startPackedRows(PackedLayout layout, long[] entries, int rowCount) {
        isPacked = true;
        packedRows.reset(cache.getFormat(), layout, entries, rowCount);
    }

    RowCache getCache() {
        return cache;
    }

    /** Returns whether the batch was probed in the {@link PackedCache}. */
    boolean isPacked() {
        return isPacked;
    }

    LookupRows getRows() {
        return isPacked ? packedRows : rowBlock;
    }

    /** Returns the group of the keys that this batch was the first to miss, if there are any. */
    @Nullable
    KeyGroup getOwnGroup() {
        return ownGroup;
    }

    /** Creates the own group, and returns its dependency index. */
    int addOwnGroup() {
        ownGroup = cache.createGroup(options, isPacked);
        return addDependency(ownGroup);
    }

    /** Takes over one reference to {@code group}, and returns its dependency index. */
    int addDependency(KeyGroup group) {
        dependencies.add(group);
        return dependencies.size() - 1;
    }

    boolean hasDependency(int dependencyIndex, long groupId) {
        return dependencyIndex < dependencies.size()
                && getGroup(dependencyIndex).getId() == groupId;
    }

    KeyGroup getGroup(int dependencyIndex) {
        return dependencies.get(dependencyIndex);
    }

    boolean hasFailed() {
        for (int index = completeDependencyCount; index < dependencies.size(); index++) {
            if (dependencies.get(index).getCompletion().isCompletedExceptionally()) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the last result of {@link #findBlocker} belongs to the group of another batch. */
    boolean isBlockedByOtherBatch() {
        return !dependencies.get(completeDependencyCount).equals(ownGroup);
    }

    boolean hasSucceeded() {
        return dependencies.stream().allMatch(group -> group.getCompletion().state() == Future.State.SUCCESS);
    }

    /** Returns the first dependency that is incomplete or has failed, if any. */
    @Nullable
    CompletableFuture<?> findBlocker() {
        for (; completeDependencyCount < dependencies.size(); completeDependencyCount++) {
            CompletableFuture<?> completion =
                    dependencies.get(completeDependencyCount).getCompletion();
            if (completion.state() != Future.State.SUCCESS) {
                return completion;
            }
        }
        return null;
    }

    /** Replaces the PENDING rows, once there is no blocker, and releases the dependencies. */
    void resolveRows() {
        if (dependencies.isEmpty()) {
            return;
        }
        RowBlock[] sources = dependencies.stream().map(KeyGroup::getRows).toArray(RowBlock[]::new);
        getRows().resolvePendingRows(sources);
        releaseDependencies();
    }

    void releaseDependencies() {
        dependencies.forEach(KeyGroup::release);
        clearDependencies();
    }

    private void clearDependencies() {
        dependencies.clear();
        ownGroup = null;
        completeDependencyCount = 0;
    }
}

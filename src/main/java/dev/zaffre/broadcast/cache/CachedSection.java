package dev.zaffre.broadcast.cache;

import dev.zaffre.memory.MemoryContext;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An entry of a {@link SectionCache}, whose lock guards the fields that are neither final nor volatile. */
final class CachedSection {
    /** The opened form of a section, which is being loaded or is in memory, and the memory that it allocates. */
    record View(CompletableFuture<Object> future, MemoryContext memory) {}

    final SectionId id;
    final DistributionTree tree = new DistributionTree();
    /** The parent of the view's memory. For a query-scoped section, it also accounts the file. */
    final MemoryContext memory;

    /** Absent until a download starts. */
    volatile @Nullable SectionFile file;
    /** Whether the section has left the cache and has no references. */
    volatile boolean deleted;

    @Nullable
    View view;

    int referenceCount;
    /** Until this time, the section is kept without references and regardless of limits. */
    long retainedUntilNanos = System.nanoTime();

    CachedSection(SectionId id, MemoryContext memory) {
        this.id = id;
        this.memory = memory;
        if (!id.shared()) {
            memory.addExternalBytes(id.size());
        }
    }

    boolean isIdle(long nowNanos) {
        return referenceCount == 0 && nowNanos - retainedUntilNanos >= 0;
    }

    boolean isDamaged() {
        SectionFile currentFile = file;
        return currentFile != null && currentFile.isDamaged();
    }

    /** Returns the memory that the section occupies. */
    long getLoadedBytes() {
        return view == null ? 0 : id.size() + memory.getUsedBytes();
    }
}

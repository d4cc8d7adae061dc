package dev.zaffre.storage.scan;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The chunks that one task needs of one split, which stay in memory until it is closed. */
final class SplitLoad implements AutoCloseable {
    private final ScanSplit split;
    private final List<ChunkLoad> loads = new ArrayList<>();
    private final List<Runnable> releaseActions = new ArrayList<>();

    SplitLoad(ScanSplit split) {
        this.split = split;
    }

    ScanSplit getSplit() {
        return split;
    }

    void addChunk(ChunkLoad load, Runnable releaseAction) {
        loads.add(load);
        addReleaseAction(releaseAction);
    }

    void addReleaseAction(Runnable releaseAction) {
        releaseActions.add(releaseAction);
    }

    /** Returns the chunks that the caller must read, because no other task has begun to. */
    List<ChunkLoad> claimReads() {
        List<ChunkLoad> claimed = new ArrayList<>();
        for (ChunkLoad load : loads) {
            if (load.claimRead()) {
                claimed.add(load);
            }
        }
        return claimed;
    }

    /** Takes at most one decoding step, and returns whether every chunk was already decoded. */
    boolean advance() {
        boolean isComplete = true;
        for (ChunkLoad load : loads) {
            if (load.advance()) {
                return false;
            }
            isComplete &= load.getChunk() != null;
        }
        return isComplete;
    }

    /** Returns the future to wait for, if every missing chunk is being read or decoded by another thread. */
    @Nullable
    CompletableFuture<?> getBlocker() {
        CompletableFuture<?> firstBlocker = null;
        for (ChunkLoad load : loads) {
            if (load.getChunk() == null) {
                CompletableFuture<?> blocker = load.getBlocker();
                if (blocker == null) {
                    return null;
                }
                firstBlocker = firstBlocker == null ? blocker : firstBlocker;
            }
        }
        return firstBlocker;
    }

    List<ColumnChunk> getChunks() {
        List<ColumnChunk> chunks = new ArrayList<>(loads.size());
        loads.forEach(load -> chunks.add(requireNonNull(load.getChunk())));
        return chunks;
    }

    @Override
    public void close() {
        releaseActions.forEach(Runnable::run);
        releaseActions.clear();
    }
}

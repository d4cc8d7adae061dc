package dev.zaffre.storage.scan;

import dev.zaffre.columnar.Hashing;
import dev.zaffre.storage.segment.Chunk;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Identifies a cached chunk, whose value is absent until the task that created the entry has loaded it. */
record ChunkKey(long fileId, int indexInFile, long columnVersion)
        implements ColumnCache.FileKey<AtomicReference<@Nullable Chunk>> {
    @Override
    public boolean isComplete(AtomicReference<@Nullable Chunk> chunk) {
        return chunk.get() != null;
    }

    long computeHash() {
        return Hashing.combine(Hashing.combine(fileId, indexInFile), columnVersion);
    }
}

package dev.zaffre.storage.scan;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Dictionary;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.storage.manifest.DataFile;
import dev.zaffre.storage.manifest.Partitions;
import dev.zaffre.storage.parquet.ChunkDecoder;
import dev.zaffre.storage.parquet.ChunkLocation;
import dev.zaffre.storage.parquet.DecodedChunk;
import dev.zaffre.storage.replica.LocalFile;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One chunk on its way from disk: it is read on an I/O thread, and then decoded in short steps. Any task that needs the
 * chunk takes the next step, so that no task waits for a query that is blocked or has a lower priority. Thread-safe.
 */
final class ChunkLoad {
    private static final long STEP_NANOS = 300_000;

    private final ScanSplit split;
    private final Column column;
    private final @Nullable Dictionary dictionary;
    private final MemoryContext memory;
    private final AtomicBoolean isReadClaimed = new AtomicBoolean();
    /** Completes at the end of the read or the step that is in progress. Whoever set it may use the fields below. */
    private final AtomicReference<@Nullable CompletableFuture<?>> activity =
            new AtomicReference<>(new CompletableFuture<>());

    private @Nullable MemoryContext pageMemory;
    private @Nullable ChunkDecoder decoder;
    private volatile @Nullable ColumnChunk chunk;
    private volatile @Nullable ZaffreException failure;

    ChunkLoad(ScanSplit split, Column column, @Nullable Dictionary dictionary, MemoryContext memory) {
        this.split = split;
        this.column = column;
        this.dictionary = dictionary;
        this.memory = memory;
    }

    /** Returns true to the one caller that must call {@link #readPages}. */
    boolean claimRead() {
        return !isReadClaimed.get() && isReadClaimed.compareAndSet(false, true);
    }

    /** Blocks for the disk. A failure is thrown from {@link #advance}. */
    void readPages() {
        runActivity(() -> decoder = openDecoder());
    }

    /** Returns the chunk, once it is decoded. */
    @Nullable
    ColumnChunk getChunk() {
        return chunk;
    }

    boolean hasFailed() {
        return failure != null;
    }

    /** Returns the future to wait for, if another thread is reading or decoding the chunk. */
    @Nullable
    CompletableFuture<?> getBlocker() {
        return activity.get();
    }

    /** Takes one step, and returns false if there is none to take now. */
    boolean advance() {
        boolean hasStepped = chunk == null && activity.compareAndSet(null, new CompletableFuture<>());
        if (hasStepped) {
            runActivity(this::decodeStep);
        }
        ZaffreException error = failure;
        if (error != null) {
            throw error;
        }
        return hasStepped;
    }

    private void runActivity(Activity action) {
        try {
            if (chunk == null && failure == null) {
                action.run();
            }
        } catch (IOException | RuntimeException e) {
            failure = DataFile.createReadError(split.file().getFile().name(), e);
        } finally {
            requireNonNull(activity.getAndSet(null)).complete(null);
        }
    }

    private ChunkDecoder openDecoder() {
        LocalFile file = split.file();
        int rowCount = split.getLayout().rowCount();
        int columnIndex = file.getLayout().findColumn(column.name());
        if (columnIndex < 0) {
            return () -> DecodedChunk.ofConstant(
                    Partitions.createVector(file.getFile().name(), column, rowCount, dictionary, memory));
        }
        ChunkLocation location = split.getLayout().chunks().get(columnIndex);
        pageMemory = memory.createChild();
        ChunkDecoder.Pages pages = file.readPages(location, pageMemory);
        return ChunkDecoder.create(
                file.getLayout().columns().get(columnIndex), location, rowCount, pages, dictionary, memory);
    }

    private void decodeStep() throws IOException {
        long deadline = System.nanoTime() + STEP_NANOS;
        DecodedChunk decoded;
        do {
            decoded = requireNonNull(decoder).decodeNextPage();
        } while (decoded == null && System.nanoTime() - deadline < 0);
        if (decoded != null) {
            decoder = null;
            if (pageMemory != null) {
                pageMemory.close();
            }
            chunk = new ColumnChunk(decoded, split.getLayout().rowCount(), memory);
        }
    }

    private interface Activity {
        void run() throws IOException;
    }
}

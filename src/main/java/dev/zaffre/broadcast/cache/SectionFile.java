package dev.zaffre.broadcast.cache;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Units;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file of one section, mapped for as long as it exists. One thread fills it in order, and others may read the
 * chunks that it already has. It is never synced: a restarted worker starts with an empty cache.
 */
public final class SectionFile implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SectionFile.class);

    private record Stamp(long size, FileTime modificationTime) {}

    private final Path path;

    @SuppressWarnings("MustBeClosedChecker") // close() closes the arena.
    private final Arena arena = Arena.ofShared();
    /** Keeps the mapping alive while a chunk is copied out. */
    private final ReentrantReadWriteLock mappingLock = new ReentrantReadWriteLock();

    private volatile MemorySegment content;
    private volatile long[] checksums = {};
    /** Present once the file is complete. */
    private volatile @Nullable Stamp stamp;

    private volatile boolean hasDamagedChunk;

    @GuardedBy("this")
    private int availableChunkCount;

    @GuardedBy("this")
    private boolean closed;

    /** Creates a sparse file of {@code size} zero bytes. */
    SectionFile(Path directory, long size) {
        path = directory.resolve("section-" + UUID.randomUUID());
        try (FileChannel channel = FileChannel.open(path, CREATE_NEW, READ, WRITE)) {
            content = channel.map(FileChannel.MapMode.READ_WRITE, 0, size, arena);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot create the broadcast cache file " + path, e);
        }
        NativeMemory.adviseHugePages(content.address(), size);
    }

    /**
     * Creates a complete file. {@code writer} gets {@code maxSize} zero bytes, and returns how many are the section.
     */
    public static SectionFile write(Path directory, long maxSize, ToLongFunction<Buffer> writer) throws IOException {
        SectionFile file = new SectionFile(directory, maxSize);
        try (FileChannel channel = FileChannel.open(file.path, WRITE)) {
            long size = writer.applyAsLong(file.getBuffer());
            file.content = file.content.asSlice(0, size);
            channel.truncate(size);
            file.checksums = Chunks.computeChecksums(file.content);
            file.publishChunks(file.checksums.length);
            return file;
        } catch (IOException | RuntimeException e) {
            file.close();
            throw e;
        } catch (InternalError e) {
            file.close();
            throw file.createWriteException(e);
        }
    }

    public Buffer getBuffer() {
        return new Buffer(content.address(), content.byteSize());
    }

    public long getContentHash() {
        return Chunks.combineChecksums(checksums);
    }

    @Override
    public void close() {
        synchronized (this) {
            if (closed) {
                return;
            }
            closed = true;
            notifyAll();
        }
        mappingLock.writeLock().lock();
        try {
            arena.close();
            Files.deleteIfExists(path);
        } catch (IOException e) {
            LOGGER.warn("Cannot delete the broadcast cache file {}: {}", path, e.toString());
        } finally {
            mappingLock.writeLock().unlock();
        }
    }

    long[] getChecksums() {
        return checksums;
    }

    void setChecksums(long[] expectedChecksums) {
        checksums = expectedChecksums;
    }

    boolean isComplete() {
        return stamp != null;
    }

    /** Returns whether something else is known to have changed or deleted the file, which the mapping would expose. */
    boolean isModified() {
        Stamp expected = stamp;
        try {
            return hasDamagedChunk || (expected != null && !expected.equals(readStamp()));
        } catch (IOException _) {
            return true;
        }
    }

    /** Reads the whole file, which also faults its pages in, and returns whether it matches its checksums. */
    boolean verifyContent() {
        return !isModified() && Arrays.equals(Chunks.computeChecksums(content), checksums);
    }

    /** Removes the pages from this process. */
    void unloadPages() {
        content.unload();
    }

    /** Stores the next chunk if it matches its checksum, and returns whether it does. */
    boolean appendChunk(int chunkIndex, MemorySegment chunk) throws IOException {
        if (!matchesChecksum(chunkIndex, chunk)) {
            return false;
        }
        try {
            Chunks.slice(content, chunkIndex).copyFrom(chunk);
            publishChunks(chunkIndex + 1);
        } catch (InternalError e) {
            throw createWriteException(e);
        }
        return true;
    }

    /** Waits until the file has a chunk, and returns false if it is closed first. */
    synchronized boolean awaitChunk(int chunkIndex) throws InterruptedException {
        while (chunkIndex >= availableChunkCount && !closed) {
            wait();
        }
        return !closed;
    }

    /** Copies an available chunk to {@code target}, which has its size, and returns whether the copy is intact. */
    boolean copyChunk(int chunkIndex, MemorySegment target) {
        mappingLock.readLock().lock();
        try {
            if (!arena.scope().isAlive() || isModified()) {
                return false;
            }
            if (!matchesChecksum(chunkIndex, target.copyFrom(Chunks.slice(content, chunkIndex)))) {
                hasDamagedChunk = true;
            }
            return !hasDamagedChunk;
        } finally {
            mappingLock.readLock().unlock();
        }
    }

    int getChunkSize(int chunkIndex) {
        return (int) Chunks.slice(content, chunkIndex).byteSize();
    }

    private boolean matchesChecksum(int chunkIndex, MemorySegment chunk) {
        return chunk.byteSize() == getChunkSize(chunkIndex) && Chunks.computeChecksum(chunk) == checksums[chunkIndex];
    }

    private void publishChunks(int chunkCount) throws IOException {
        if (chunkCount == checksums.length) {
            stamp = readStamp();
        }
        synchronized (this) {
            availableChunkCount = chunkCount;
            notifyAll();
        }
    }

    private Stamp readStamp() throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
        return new Stamp(attributes.size(), attributes.lastModifiedTime());
    }

    /** The JVM reports a store to a mapped page that has no disk space as an InternalError. */
    private ZaffreException createWriteException(InternalError cause) {
        return new ZaffreException(
                ErrorCode.MEMORY_LIMIT_EXCEEDED,
                "Cannot write " + Units.formatSize(content.byteSize()) + " to " + path
                        + ": the disk is full or failing",
                cause);
    }
}

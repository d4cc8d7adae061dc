package dev.zaffre.storage.file;

import com.google.common.primitives.ImmutableIntArray;
import dev.zaffre.columnar.Column;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.FileChannels;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.storage.segment.ByteSource;
import dev.zaffre.storage.statistics.BoundsFilter;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A worker's copy of a data file. Its index is read on first use. Thread-safe. */
public final class LocalFile {
    private static final int VERIFICATION_BUFFER_SIZE = 4 * DataFile.BLOCK_SIZE;

    /** Bounds the heap of the indexes that are being decoded. */
    private static final Semaphore INDEX_READ_PERMITS = new Semaphore(4, true);

    /** What stays on the heap when the index is evicted. */
    private record Summary(DataFile file, Path path, ImmutableIntArray splitRowCounts, SplitPruner pruner) {}

    private final long id;
    private final long storedSize;
    private volatile @Nullable Summary summary;
    private final AtomicBoolean isUnloaded = new AtomicBoolean();
    private final StorageDirectory directory;
    private final BiConsumer<LocalFile, IOException> failureListener;

    /** {@code index} is absent if it has not been read yet. */
    LocalFile(
            long id,
            @Nullable FileIndex index,
            StorageDirectory directory,
            BiConsumer<LocalFile, IOException> failureListener) {
        this.id = id;
        this.failureListener = failureListener;
        this.directory = directory;
        if (index == null) {
            storedSize = getPath().toFile().length();
            isUnloaded.set(true);
            MetadataCache.FILE_INDEXES.addUnloadedCount(1);
        } else {
            storedSize = index.file().size();
            MetadataCache.FILE_INDEXES.putValue(this, index);
            summary = createSummary(index);
        }
    }

    public long getId() {
        return id;
    }

    /** This and the other accessors of the splits may block and fail as {@link #getIndex} does, until one has succeeded. */
    public DataFile getFile() {
        return getSummary().file();
    }

    public int getSplitCount() {
        return getSummary().splitRowCounts().length();
    }

    public int getRowCount(int splitIndex) {
        return getSummary().splitRowCounts().get(splitIndex);
    }

    /** Returns the indexes of the splits that {@code filter} does not exclude by their statistics. */
    public BitSet findCandidateSplits(BoundsFilter filter) {
        return getSummary().pruner().findCandidates(filter);
    }

    long getStoredSize() {
        return storedSize;
    }

    /** Returns the name of the file, or the path of the copy if its index has never been read. */
    String describeFile() {
        Summary known = summary;
        return known == null ? getPath().toString() : known.file().name();
    }

    /** Blocks for the disk unless the index is cached. If it is missing or damaged, the copy is withdrawn before this throws. */
    public FileIndex getIndex() {
        try {
            return MetadataCache.FILE_INDEXES.getValue(this, this::readIndex);
        } finally {
            clearUnloaded();
        }
    }

    /** Stops counting this copy among those whose index has yet to be read. */
    void clearUnloaded() {
        if (isUnloaded.get() && isUnloaded.getAndSet(false)) {
            MetadataCache.FILE_INDEXES.addUnloadedCount(-1);
        }
    }

    public Path getPath() {
        Summary known = summary;
        return known == null ? directory.resolve(StorageDirectory.getDataName(id)) : known.path();
    }

    /** Runs {@code reader}, which verifies what it reads. A copy that is missing or damaged is withdrawn before this throws. */
    public <T> T read(ByteSource.Reader<T> reader) {
        try {
            return ByteSource.readFile(getPath(), reader);
        } catch (IOException e) {
            if (IoErrors.isTransient(e)) {
                throw new ZaffreException(ErrorCode.DISK_FULL, IoErrors.describeError(e), e);
            }
            failureListener.accept(this, e);
            throw e instanceof NoSuchFileException
                    ? new ZaffreException(ErrorCode.DATA_UNAVAILABLE, "the copy " + getPath() + " is missing", e)
                    : new ZaffreException(
                            ErrorCode.DATA_CORRUPT, "in the copy " + getPath() + ", " + e.getMessage(), e);
        }
    }

    /** Verifies the copy as it is on the disk, while {@code shouldRead} accepts the size of the next read. */
    void verify(LongPredicate shouldRead) throws IOException {
        try (FileChannel channel = openUncached();
                Arena arena = Arena.ofConfined()) {
            MemorySegment buffer = arena.allocate(VERIFICATION_BUFFER_SIZE, VERIFICATION_BUFFER_SIZE);
            long size = getFile().size();
            if (channel.size() != size) {
                throw new IOException("the copy has " + channel.size() + " bytes, expected " + size);
            }
            for (long offset = 0; offset < size; offset += buffer.byteSize()) {
                long byteCount = Math.min(buffer.byteSize(), size - offset);
                if (!shouldRead.test(byteCount)) {
                    return;
                }
                // Direct I/O needs an aligned length, so the last read also requests the whole buffer.
                ByteBuffer target = buffer.asByteBuffer();
                while (target.position() < byteCount) {
                    if (channel.read(target, offset + target.position()) < 0) {
                        throw new EOFException("the file ends at offset " + channel.size());
                    }
                }
                getFile().verifyBlocks(offset, buffer.asSlice(0, byteCount));
            }
        }
    }

    /** Verifies up to {@code maxLength} bytes from the block at {@code offset} on. Fails as {@link #read} does. */
    void verifyRange(long offset, int maxLength) {
        try (MemoryContext memory = MemoryPool.UNLIMITED.createContext()) {
            Buffer blocks = memory.allocate(Math.clamp(getFile().size() - offset, 0, maxLength));
            var _ = read(source -> {
                source.readFully(offset, blocks);
                getFile().verifyBlocks(offset, blocks.asSegment());
                return blocks;
            });
        }
    }

    /** Writes a missing or damaged index again. Unless it is cached, this fails as {@link #getIndex} does. */
    void restoreIndex() {
        if (findStoredIndex() == null) {
            try {
                directory.writeIndex(getIndex());
            } catch (IOException e) {
                throw new ZaffreException(ErrorCode.DISK_FULL, IoErrors.describeError(e), e);
            }
        }
    }

    private Summary getSummary() {
        Summary known = summary;
        if (known == null) {
            known = createSummary(getIndex());
            summary = known;
        }
        return known;
    }

    private Summary createSummary(FileIndex index) {
        int splitCount = index.getSplitCount();
        return new Summary(
                index.file(),
                getPath(),
                ImmutableIntArray.copyOf(IntStream.range(0, splitCount).map(index::getRowCount)),
                new SplitPruner(splitCount, this::listStatistics));
    }

    private List<ChunkStatistics> listStatistics(Column column) {
        FileIndex index = getIndex();
        return IntStream.range(0, index.getSplitCount())
                .mapToObj(split -> index.getStatistics(split, column))
                .toList();
    }

    private @Nullable FileIndex findStoredIndex() {
        INDEX_READ_PERMITS.acquireUninterruptibly();
        try {
            return directory.readIndex(id);
        } catch (UncheckedIOException e) {
            throw new ZaffreException(ErrorCode.DISK_FULL, String.valueOf(e.getMessage()), e);
        } finally {
            INDEX_READ_PERMITS.release();
        }
    }

    private FileIndex readIndex() {
        FileIndex index = findStoredIndex();
        if (index == null) {
            String message = "the index of the copy " + getPath() + " is missing or damaged";
            failureListener.accept(this, new IOException(message));
            throw DataFile.createReadError(describeFile(), new ZaffreException(ErrorCode.DATA_UNAVAILABLE, message));
        }
        return index;
    }

    /** Bypasses the page cache, whose pages belong to queries, unless the file system does not support that. */
    private FileChannel openUncached() throws IOException {
        try {
            if (VERIFICATION_BUFFER_SIZE % Files.getFileStore(getPath()).getBlockSize() == 0) {
                return FileChannel.open(getPath(), StandardOpenOption.READ, FileChannels.DIRECT);
            }
        } catch (IOException | UnsupportedOperationException _) {
            // An error that concerns the file itself recurs below.
        }
        return FileChannel.open(getPath());
    }
}

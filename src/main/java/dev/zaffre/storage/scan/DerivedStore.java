package dev.zaffre.storage.scan;

import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import dev.zaffre.common.FileChannels;
import dev.zaffre.common.Timers;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.storage.segment.ByteSource;
import dev.zaffre.storage.segment.Chunk;
import dev.zaffre.storage.segment.ChunkExtent;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The derived chunks on a worker's disk, such as join indexes. All are recomputable, so nothing is synced, a write may be
 * dropped, and a damaged chunk counts as absent. Each family of columns has a directory with a file for each data file: an
 * {@link Entry} for each split, then the chunks. The store takes at most as much space as the data files, and half of what is
 * free; families that have not been used for a while make room. Thread-safe.
 */
public final class DerivedStore implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DerivedStore.class);
    private static final Duration CLEANUP_INTERVAL = Duration.ofMinutes(1);
    /** A cleanup lists every file, so it waits until this fraction of them has lost its data file, or the store is full. */
    private static final double MAX_ORPHANED_FRACTION = 0.05;

    private static final long MAX_QUEUED_BYTES = 64 << 20;

    /** The cleanup leaves a part of the limit free for new families. */
    private static final double CLEANUP_TARGET = 0.8;

    private final Path root;
    private final Supplier<Map<Long, Long>> getSizesByFileId;
    /** The data files that may have derived files. Only the executor uses it. */
    private final Set<Long> sourceFileIds = new HashSet<>();

    private final MemoryContext queueMemory = MemoryPool.UNLIMITED.createContext();
    private final Map<Path, Long> lastUseMillis = new ConcurrentHashMap<>();
    /** The directories that exist. */
    private final Set<Path> storedFamilies = ConcurrentHashMap.newKeySet();

    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("derived-store").daemon().factory());

    /** Only the executor changes these. */
    private final AtomicLong usedBytes = new AtomicLong();

    private long limit;

    /** A stored chunk, and the versions of the column and of the mapper that it was computed from. */
    record Entry(long inputVersion, long mapperVersion, ChunkExtent extent) {
        private static final int SIZE = 40;

        private static @Nullable Entry parse(ByteBuffer bytes, long location) {
            Entry entry = new Entry(
                    bytes.getLong(),
                    bytes.getLong(),
                    new ChunkExtent(bytes.getLong(), bytes.getInt(), bytes.getInt(), bytes.getInt()));
            return entry.extent.size() > 0 && entry.serialize(location).equals(bytes.rewind()) ? entry : null;
        }

        /** The checksum also covers the entry's {@code location}, so that a misplaced file is not used. */
        private ByteBuffer serialize(long location) {
            ByteBuffer bytes = ByteBuffer.allocate(SIZE)
                    .putLong(inputVersion)
                    .putLong(mapperVersion)
                    .putLong(extent.offset())
                    .putInt(extent.size())
                    .putInt(extent.headerSize())
                    .putInt(extent.headerChecksum());
            CRC32C checksum = new CRC32C();
            checksum.update(bytes.array());
            return bytes.putInt((int) (checksum.getValue() ^ location)).flip();
        }
    }

    /** The position of one split's chunk in the store. {@code location} is a hash of the family, the file and the split. */
    record Slot(Path path, int splitIndex, int splitCount, long location) {
        /** Returns the slot's entry in {@code source}, the file at {@link #path}, if it is intact. */
        Optional<Entry> readEntry(ByteSource source) throws IOException {
            try (Arena arena = Arena.ofConfined()) {
                Buffer bytes = new Buffer(arena.allocate(Entry.SIZE).address(), Entry.SIZE);
                source.readFully((long) Entry.SIZE * splitIndex, bytes);
                return Optional.ofNullable(Entry.parse(bytes.asByteBuffer(), location));
            }
        }
    }

    /** {@code getSizesByFileId} returns the data files that the worker holds. */
    public DerivedStore(Path root, Supplier<Map<Long, Long>> getSizesByFileId) {
        this.root = root;
        this.getSizesByFileId = getSizesByFileId;
        executor.execute(this::deleteUnusedFiles);
        Timers.scheduleRepeatedly(executor, CLEANUP_INTERVAL, this::deleteUnusedFilesIfDue);
    }

    long getUsedBytes() {
        return usedBytes.get();
    }

    /** Returns false if no split has a chunk of {@code family}. It reads no file. */
    boolean hasFamily(long family) {
        return storedFamilies.contains(getDirectory(family));
    }

    /** Protects a family from the next cleanup. */
    void recordUse(long family) {
        lastUseMillis.put(getDirectory(family), System.currentTimeMillis());
    }

    Slot getSlot(long family, ScanSplit split) {
        return new Slot(
                getDirectory(family).resolve(HexFormat.of().toHexDigits(split.getFileId())),
                split.indexInFile(),
                split.file().getSplitCount(),
                new ChunkKey(split.getFileId(), split.indexInFile(), family).computeHash());
    }

    /**
     * Copies {@code chunk}, and replaces the content of {@code slot} by it in the background. While the disk lags, chunks are dropped; a
     * summary last, because it saves the most for its size.
     */
    void storeChunk(Slot slot, long inputVersion, long mapperVersion, Chunk chunk, boolean isSummary) {
        if (queueMemory.getUsedBytes() > (isSummary ? MAX_QUEUED_BYTES : MAX_QUEUED_BYTES / 2)) {
            return;
        }
        MemoryContext memory = queueMemory.createChild();
        Chunk copy = chunk.copyTo(memory);
        executor.execute(() -> {
            try (memory) {
                if (hasSpace(copy.getBytes().size())) {
                    writeChunk(slot, inputVersion, mapperVersion, copy);
                }
            } catch (IOException e) {
                LOGGER.debug("Cannot write {}: {}", slot.path(), e.toString());
            }
        });
    }

    /** Waits for the queued writes. */
    @Override
    public void close() {
        executor.close();
        queueMemory.close();
    }

    private Path getDirectory(long family) {
        return root.resolve(HexFormat.of().toHexDigits(family));
    }

    private boolean hasSpace(long byteCount) throws IOException {
        if (usedBytes.get() + byteCount > limit) {
            updateLimit(getSizesByFileId.get());
        }
        return usedBytes.get() + byteCount <= limit;
    }

    private void updateLimit(Map<Long, Long> sizesByFileId) throws IOException {
        long dataBytes =
                sizesByFileId.values().stream().mapToLong(Long::longValue).sum();
        long freeBytes = Files.createDirectories(root).toFile().getUsableSpace();
        limit = Math.min(dataBytes, (usedBytes.get() + freeBytes) / 2);
    }

    /** A chunk's space is rounded up, so that its next version, which has about the same size, can overwrite it. */
    private void writeChunk(Slot slot, long inputVersion, long mapperVersion, Chunk chunk) throws IOException {
        sourceFileIds.add(
                HexFormat.fromHexDigitsToLong(slot.path().getFileName().toString()));
        MoreFiles.createParentDirectories(slot.path());
        storedFamilies.add(slot.path().getParent());
        try (FileChannel channel = FileChannel.open(slot.path(), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            long fileSize = channel.size();
            long entriesSize = (long) Entry.SIZE * slot.splitCount();
            Optional<Entry> previous =
                    fileSize < entriesSize ? Optional.empty() : ByteSource.readFile(slot.path(), slot::readEntry);
            long offset = previous.map(Entry::extent)
                    .filter(extent -> roundUp(extent.size()) >= chunk.getBytes().size())
                    .map(ChunkExtent::offset)
                    .orElse(roundUp(Math.max(fileSize, entriesSize)));
            FileChannels.writeFully(channel.position(offset), chunk.getBytes().asByteBuffer());
            FileChannels.writeFully(
                    channel.position((long) Entry.SIZE * slot.splitIndex()),
                    new Entry(inputVersion, mapperVersion, chunk.getExtent(offset)).serialize(slot.location()));
            usedBytes.addAndGet(channel.size() - fileSize);
        }
    }

    private static long roundUp(long size) {
        return (size + 1023) & -1024;
    }

    private void deleteUnusedFilesIfDue() {
        int orphanedCount =
                Sets.difference(sourceFileIds, getSizesByFileId.get().keySet()).size();
        if (usedBytes.get() > CLEANUP_TARGET * limit || orphanedCount > MAX_ORPHANED_FRACTION * sourceFileIds.size()) {
            deleteUnusedFiles();
        } else {
            long idleMillis = System.currentTimeMillis() - CLEANUP_INTERVAL.toMillis();
            lastUseMillis.entrySet().removeIf(use -> use.getValue() < idleMillis && Files.notExists(use.getKey()));
        }
    }

    /** Deletes the files of data files that are gone, and then the families that were used longest ago. */
    private void deleteUnusedFiles() {
        try {
            Map<Long, Long> sizesByFileId = getSizesByFileId.get();
            sourceFileIds.clear();
            sourceFileIds.addAll(sizesByFileId.keySet());
            Set<String> fileNames = sizesByFileId.keySet().stream()
                    .map(fileId -> HexFormat.of().toHexDigits(fileId))
                    .collect(Collectors.toSet());
            Map<Path, Long> sizesByFamily = new HashMap<>();
            for (Path family : MoreFiles.listFiles(Files.createDirectories(root))) {
                storedFamilies.add(family);
                sizesByFamily.put(family, retainFiles(family, fileNames));
                lastUseMillis.putIfAbsent(family, family.toFile().lastModified());
            }
            usedBytes.set(
                    sizesByFamily.values().stream().mapToLong(Long::longValue).sum());
            updateLimit(sizesByFileId);
            evictFamilies(sizesByFamily);
        } catch (IOException e) {
            LOGGER.warn("Cannot delete the unused files in {}: {}", root, e.toString());
        }
    }

    private void evictFamilies(Map<Path, Long> sizesByFamily) throws IOException {
        long idleMillis = System.currentTimeMillis() - CLEANUP_INTERVAL.toMillis();
        List<Path> idleFamilies = Map.copyOf(lastUseMillis).entrySet().stream()
                .filter(use -> use.getValue() < idleMillis)
                .sorted(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .toList();
        for (Path family : idleFamilies) {
            long size = sizesByFamily.getOrDefault(family, 0L);
            if (size == 0) {
                lastUseMillis.remove(family);
            } else if (usedBytes.get() > CLEANUP_TARGET * limit) {
                retainFiles(family, Set.of());
                usedBytes.addAndGet(-size);
            }
        }
    }

    /** Deletes the other files of {@code family}, and the directory if that empties it. Returns the size of the rest. */
    private long retainFiles(Path family, Set<String> fileNames) throws IOException {
        long size = 0;
        for (Path file : MoreFiles.listFiles(family)) {
            long fileSize = fileNames.contains(file.getFileName().toString()) ? Files.size(file) : 0;
            if (fileSize == 0) {
                Files.delete(file);
            }
            size += fileSize;
        }
        if (size == 0) {
            storedFamilies.remove(family);
            Files.delete(family);
        }
        return size;
    }
}

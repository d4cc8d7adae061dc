package dev.zaffre.storage.file;

import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.FileChannels;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Payloads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The copies that a worker holds. A damaged copy is withdrawn but stays on disk until it is replaced, because it may be
 * the last one. Thread-safe.
 */
public final class FileStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileStore.class);

    private final StorageDirectory directory;
    private final LongConsumer storeListener;
    private final Runnable withdrawalListener;
    private final BiConsumer<LocalFile, IOException> failureListener = this::withdrawFile;
    private final Map<Long, LocalFile> heldFiles = new ConcurrentHashMap<>();
    private final Map<Long, String> damagedFileNames = new ConcurrentHashMap<>();
    private final ChangeTracker<Connection, Long> changes = new ChangeTracker<>(heldFiles.keySet(), Connection::isOpen);
    private volatile LongConsumer additionListener = _ -> {};
    private volatile LongConsumer deletionListener = _ -> {};

    /**
     * {@code storeListener} gets the id of each file before it is stored or restored. {@code withdrawalListener} runs on the
     * thread that found a damaged copy, and may block it.
     */
    public FileStore(StorageDirectory directory, LongConsumer storeListener, Runnable withdrawalListener)
            throws IOException {
        this.directory = directory;
        this.storeListener = storeListener;
        this.withdrawalListener = withdrawalListener;
        Multiset<Long> fileIds = directory.countStoredFiles();
        for (long fileId : fileIds.elementSet()) {
            LocalFile copy = new LocalFile(fileId, null, directory, failureListener);
            if (fileIds.count(fileId) == 2) {
                heldFiles.put(fileId, copy);
            } else {
                damagedFileNames.put(fileId, copy.describeFile());
            }
        }
    }

    /** Throws DATA_UNAVAILABLE if the worker holds no intact copy. */
    public LocalFile getFile(long fileId) {
        LocalFile file = heldFiles.get(fileId);
        if (file == null) {
            String name = damagedFileNames.getOrDefault(fileId, StorageDirectory.getDataName(fileId));
            throw new ZaffreException(ErrorCode.DATA_UNAVAILABLE, "The worker has no intact copy of file " + name);
        }
        return file;
    }

    public boolean hasFile(long fileId) {
        return heldFiles.containsKey(fileId);
    }

    /** Gives {@code listener} the id of each held file, and of each later one once it is held. */
    public void followFiles(LongConsumer listener) {
        additionListener = listener;
        heldFiles.keySet().forEach(listener::accept);
    }

    /** Stores a copy durably, and holds it. */
    public void writeCopy(FileIndex index, StorageDirectory.ContentWriter content) throws IOException {
        storeListener.accept(index.file().id());
        directory.writeCopy(index, content);
        addFile(index);
    }

    /** Like {@link #writeCopy}, by renaming {@code syncedFile}, which is in a {@link StagingDirectory}. */
    public void adoptFile(FileIndex index, Path syncedFile) throws IOException {
        storeListener.accept(index.file().id());
        directory.adoptCopy(index, syncedFile);
        addFile(index);
    }

    /** Returns the changes of the held files since the last call for {@code coordinator}. */
    public ChangeTracker.Changes<Long> drainChanges(Connection coordinator) {
        return changes.drainChanges(coordinator);
    }

    /** Verifies a range that another node requests, because a receiver that finds damage cannot withdraw this copy. */
    public void verifyTransferRange(String name, long offset) {
        StorageDirectory.parseFileId(name).map(heldFiles::get).ifPresent(copy -> {
            if (name.equals(StorageDirectory.getDataName(copy.getId()))) {
                copy.verifyRange(offset, FileTransfer.RANGE_SIZE);
            } else if (offset == 0) {
                copy.restoreIndex();
            }
        });
    }

    public Map<Long, Long> getSizesByFileId() {
        return Maps.transformValues(heldFiles, LocalFile::getStoredSize);
    }

    /** Returns a live view. */
    Set<Long> getHeldFileIds() {
        return Collections.unmodifiableSet(heldFiles.keySet());
    }

    public Set<Long> listDamagedFileIds() {
        return Set.copyOf(damagedFileNames.keySet());
    }

    /** Reads indexes until their cache is full, or the thread is interrupted. */
    public void loadIndexes() {
        for (LocalFile file : heldFiles.values()) {
            if (MetadataCache.FILE_INDEXES.hasEvicted()
                    || Thread.currentThread().isInterrupted()) {
                return;
            }
            try {
                var _ = file.getFile();
            } catch (ZaffreException e) {
                LOGGER.debug("Cannot read the index of {}", file.describeFile(), e);
            }
        }
    }

    /** Verifies the copy and its index, if it is held, and withdraws a damaged one. {@code pacer} gets the size of each read before it. */
    void verifyFile(long fileId, LongConsumer pacer) {
        LocalFile file = heldFiles.get(fileId);
        if (file == null) {
            return;
        }
        try {
            file.verify(byteCount -> {
                pacer.accept(byteCount);
                // An open file that has been deleted keeps its disk space.
                return file.equals(heldFiles.get(fileId));
            });
            if (!directory.hasIntactIndex(fileId) && file.equals(heldFiles.get(fileId))) {
                file.restoreIndex();
            }
        } catch (IOException | UncheckedIOException | ZaffreException e) {
            if (e instanceof IOException error && !IoErrors.isTransient(error)) {
                withdrawFile(file, error);
            } else if (!Thread.currentThread().isInterrupted()) {
                LOGGER.warn("Cannot verify the copy of {}: {}", file.describeFile(), e.toString());
            }
        }
    }

    /** Holds the copy on disk if it is intact, as after a transient read error. Returns whether it is. */
    public boolean restoreFromDisk(long fileId) {
        storeListener.accept(fileId);
        try {
            FileIndex index = directory.readIndex(fileId);
            if (index == null) {
                return false;
            }
            createFile(index).verify(_ -> true);
            addFile(index);
            return true;
        } catch (IOException | UncheckedIOException e) {
            return false;
        }
    }

    /** Copies a file from another node, at no more than {@code bytesPerSecond}. Blocks. */
    public void download(long fileId, Connection source, long bytesPerSecond) throws IOException {
        byte[] indexBytes = FileTransfer.downloadBytes(source, StorageDirectory.getIndexName(fileId));
        FileIndex index = MetadataCodec.decode(indexBytes, FileIndex.class);
        DataFile file = index.file();
        if (file.id() != fileId) {
            throw new IOException("the index is that of another file, " + file.name());
        }
        long startNanos = System.nanoTime();
        writeCopy(index, channel -> {
            FileTransfer.download(source, StorageDirectory.getDataName(fileId), (offset, bytes) -> {
                bytes.writerIndex(bytes.readerIndex() + Math.clamp(file.size() - offset, 0, bytes.readableBytes()));
                file.verifyBlocks(offset, Payloads.asSegment(bytes));
                FileChannels.writeFully(channel, bytes.nioBuffer());
                StorageDirectory.syncAtInterval(channel);
                long minimumNanos = (long) (1e9 * (double) channel.size() / (double) bytesPerSecond);
                LockSupport.parkNanos(startNanos + minimumNanos - System.nanoTime());
            });
            if (channel.size() != file.size()) {
                throw new IOException("received " + channel.size() + " of the " + file.size() + " bytes");
            }
        });
        LOGGER.info("Copied {} from {}", file.name(), source);
    }

    /** Writes the missing index of a held copy again. If it is not cached, the copy is withdrawn. */
    boolean tryRestoreIndex(long fileId) {
        try {
            getFile(fileId).restoreIndex();
            return true;
        } catch (ZaffreException e) {
            LOGGER.debug("Cannot restore {}", StorageDirectory.getIndexName(fileId), e);
            return false;
        }
    }

    void withdrawFiles(Set<Long> fileIds, IOException cause) {
        Maps.filterKeys(heldFiles, fileIds::contains).values().forEach(copy -> markAsDamaged(copy, cause));
        withdrawalListener.run();
    }

    public void deleteFile(long fileId) throws IOException {
        Optional.ofNullable(heldFiles.remove(fileId)).ifPresent(LocalFile::clearUnloaded);
        changes.recordChange(fileId);
        damagedFileNames.remove(fileId);
        deletionListener.accept(fileId);
        directory.deleteCopy(fileId);
    }

    /** {@code listener} gets the id of each file that {@link #deleteFile} removes. */
    public void setDeletionListener(LongConsumer listener) {
        deletionListener = listener;
    }

    private void addFile(FileIndex index) {
        Optional.ofNullable(heldFiles.put(index.file().id(), createFile(index))).ifPresent(LocalFile::clearUnloaded);
        changes.recordChange(index.file().id());
        damagedFileNames.remove(index.file().id());
        additionListener.accept(index.file().id());
    }

    private LocalFile createFile(FileIndex index) {
        return new LocalFile(index.file().id(), index, directory, failureListener);
    }

    private void withdrawFile(LocalFile copy, IOException cause) {
        markAsDamaged(copy, cause);
        withdrawalListener.run();
    }

    private void markAsDamaged(LocalFile copy, IOException cause) {
        if (heldFiles.remove(copy.getId(), copy)) {
            copy.clearUnloaded();
            changes.recordChange(copy.getId());
            damagedFileNames.put(copy.getId(), copy.describeFile());
            LOGGER.warn("Withdrawing the copy of {}: {}", copy.describeFile(), cause.toString());
        }
    }
}

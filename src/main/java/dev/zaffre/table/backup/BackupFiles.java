package dev.zaffre.table.backup;

import com.google.common.io.ByteStreams;
import com.google.common.util.concurrent.RateLimiter;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.FileChannels;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.storage.file.BlockingHandlers;
import dev.zaffre.storage.file.DataFile;
import dev.zaffre.storage.file.FileIndex;
import dev.zaffre.storage.file.FileStore;
import dev.zaffre.storage.file.LocalFile;
import dev.zaffre.storage.file.MetadataCodec;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.storage.object.ObjectStores;
import dev.zaffre.storage.object.ObjectUpload;
import dev.zaffre.table.backup.BackupMessages.FileBatch;
import dev.zaffre.table.backup.BackupMessages.FileIds;
import dev.zaffre.table.placement.Reconciler;
import dev.zaffre.transport.Empty;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker's part in backups and restorations: it copies and verifies files. Its methods block. */
public final class BackupFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackupFiles.class);
    private static final int RANGE_SIZE = 16 * DataFile.BLOCK_SIZE;
    private static final int CONCURRENT_FILE_COUNT = 4;

    private BackupFiles() {}

    public static void registerHandlers(BlockingHandlers handlers, Reconciler reconciler, Configuration configuration) {
        String nodeId = handlers.transport().getSelf().nodeId();
        FileStore files = reconciler.getFiles();
        handlers.register(BackupMessages.UPLOAD_FILES, (_, batch) -> {
            RateLimiter limiter = RateLimiter.create((double) batch.bytesPerSecond());
            return copyFiles(
                    batch,
                    nodeId,
                    configuration,
                    (repository, fileId) -> uploadFile(files.getFile(fileId), repository, limiter));
        });
        handlers.register(BackupMessages.VERIFY_FILES, (_, batch) -> {
            RateLimiter limiter = RateLimiter.create((double) batch.bytesPerSecond());
            Queue<Long> damagedIds = new ConcurrentLinkedQueue<>();
            var _ = copyFiles(batch, nodeId, configuration, (repository, fileId) -> {
                if (!isIntact(fileId, repository, limiter)) {
                    damagedIds.add(fileId);
                }
            });
            return new FileIds(List.copyOf(damagedIds));
        });
        handlers.register(BackupMessages.DOWNLOAD_FILES, (_, batch) -> {
            try {
                return copyFiles(
                        batch, nodeId, configuration, (repository, fileId) -> downloadFile(fileId, repository, files));
            } finally {
                reconciler.reportFiles();
            }
        });
    }

    private interface FileCopier {
        void copyFile(BackupRepository repository, long fileId) throws IOException;
    }

    private interface RangeConsumer {
        void acceptRange(ByteBuffer range) throws IOException;
    }

    private static Empty copyFiles(FileBatch batch, String nodeId, Configuration configuration, FileCopier copier)
            throws IOException {
        try (ObjectStores store = new ObjectStores(configuration)) {
            BackupRepository repository = new BackupRepository(store, batch.location());
            repository.requireVisible(nodeId, batch.lockName());
            ParallelTasks.runAll(batch.fileIds(), CONCURRENT_FILE_COUNT, fileId -> copier.copyFile(repository, fileId));
        }
        return Empty.INSTANCE;
    }

    /** A copy that turns out to be damaged is withdrawn, so the coordinator turns to another. */
    private static void uploadFile(LocalFile copy, BackupRepository repository, RateLimiter limiter)
            throws IOException {
        DataFile file = copy.getFile();
        byte[] bytes = new byte[(int) Math.min(RANGE_SIZE, file.size())];
        try (MemoryContext memory = MemoryPool.UNLIMITED.createContext();
                ObjectUpload upload = repository
                        .store()
                        .createUpload(repository.resolvePath(BackupRepository.getDataPath(file.id())))) {
            Buffer buffer = memory.allocate(bytes.length);
            var _ = copy.read(source -> {
                for (long offset = 0; offset < file.size(); offset += bytes.length) {
                    int length = (int) Math.min(bytes.length, file.size() - offset);
                    limiter.acquire(length);
                    Buffer range = buffer.slice(0, length);
                    source.readFully(offset, range);
                    file.verifyBlocks(offset, range.asSegment());
                    range.asByteBuffer().get(bytes, 0, length);
                    upload.write(bytes, 0, length);
                }
                return upload.commit();
            });
        }
        repository.writeObject(BackupRepository.getIndexPath(file.id()), MetadataCodec.encode(copy.getIndex()));
    }

    private static void downloadFile(long fileId, BackupRepository repository, FileStore files) throws IOException {
        if (files.restoreFromDisk(fileId)) {
            return;
        }
        FileIndex index = readIndex(fileId, repository);
        files.writeCopy(
                index,
                channel -> readData(index.file(), repository, range -> {
                    FileChannels.writeFully(channel, range);
                    StorageDirectory.syncAtInterval(channel);
                }));
    }

    private static boolean isIntact(long fileId, BackupRepository repository, RateLimiter limiter) throws IOException {
        try {
            readData(readIndex(fileId, repository).file(), repository, range -> limiter.acquire(range.remaining()));
            return true;
        } catch (ZaffreException e) {
            if (e.getCode() != ErrorCode.DATA_CORRUPT) {
                throw e;
            }
            LOGGER.warn("Replacing an object: {}", e.getMessage());
            return false;
        }
    }

    /** Passes the verified content of the location's {@code file} to {@code consumer}. */
    private static void readData(DataFile file, BackupRepository repository, RangeConsumer consumer)
            throws IOException {
        String path = BackupRepository.getDataPath(file.id());
        byte[] bytes = new byte[(int) Math.min(RANGE_SIZE, file.size())];
        try (InputStream input = repository.store().openRange(repository.getObject(path), 0, file.size())) {
            for (long offset = 0; offset < file.size(); offset += bytes.length) {
                int length = (int) Math.min(bytes.length, file.size() - offset);
                try {
                    ByteStreams.readFully(input, bytes, 0, length);
                    file.verifyBlocks(offset, MemorySegment.ofArray(bytes).asSlice(0, length));
                } catch (IOException e) {
                    throw repository.createDamageError(path, e.getMessage());
                }
                consumer.acceptRange(ByteBuffer.wrap(bytes, 0, length));
            }
        }
    }

    private static FileIndex readIndex(long fileId, BackupRepository repository) {
        String path = BackupRepository.getIndexPath(fileId);
        try {
            FileIndex index = MetadataCodec.decode(repository.readObject(path), FileIndex.class);
            if (index.file().id() != fileId) {
                throw new IOException("it is the index of another file");
            }
            return index;
        } catch (IOException e) {
            throw repository.createDamageError(path, e.getMessage());
        }
    }
}

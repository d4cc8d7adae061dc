package dev.zaffre.table.backup;

import com.google.common.io.ByteStreams;
import com.google.common.util.concurrent.RateLimiter;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.FileChannels;
import dev.zaffre.common.StoredObject;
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
import dev.zaffre.table.placement.Reconciler;
import dev.zaffre.transport.Empty;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** A worker's part in backups and restorations: it copies and verifies files. Its methods block. */
public final class BackupFiles {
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
        DataFile file = index.file();
        String path = BackupRepository.getDataPath(fileId);
        StoredObject object = repository.getObject(path);
        byte[] bytes = new byte[(int) Math.min(RANGE_SIZE, file.size())];
        try (InputStream input = repository.store().openRange(object, 0, file.size())) {
            files.writeCopy(index, channel -> {
                for (long offset = 0; offset < file.size(); offset += bytes.length) {
                    int length = (int) Math.min(bytes.length, file.size() - offset);
                    ByteStreams.readFully(input, bytes, 0, length);
                    try {
                        file.verifyBlocks(offset, MemorySegment.ofArray(bytes).asSlice(0, length));
                    } catch (IOException e) {
                        throw repository.createDamageError(path, e.getMessage());
                    }
                    FileChannels.writeFully(channel, ByteBuffer.wrap(bytes, 0, length));
                    StorageDirectory.syncAtInterval(channel);
                }
            });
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

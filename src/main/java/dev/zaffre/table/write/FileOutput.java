package dev.zaffre.table.write;

import static java.util.Objects.requireNonNull;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Units;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.WriteSpec;
import dev.zaffre.storage.conversion.SegmentFileWriter;
import dev.zaffre.storage.conversion.SplitEncoder;
import dev.zaffre.storage.file.FileIndex;
import dev.zaffre.storage.file.FileStore;
import dev.zaffre.storage.file.IoErrors;
import dev.zaffre.storage.file.StagingDirectory;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.table.metadata.FileSample;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestEntries;
import dev.zaffre.transport.codec.RecordCodec;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of one writer task on its worker's disk. A file gets a random id, so no two attempts share one. Its methods
 * block, and throw DISK_FULL for any failure of the disk. Calls never overlap.
 */
final class FileOutput {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileOutput.class);
    private static final SecureRandom FILE_IDS = new SecureRandom();

    private final String workerId;
    private final StorageDirectory directory;
    private final FileStore store;
    private final WriteSpec spec;
    private final MemoryContext memory;
    private final List<WriteResult.WrittenFile> files = new ArrayList<>();
    private long byteCount;
    private @Nullable StagingDirectory staging;
    private @Nullable SegmentFileWriter writer;

    FileOutput(String workerId, StorageDirectory directory, FileStore store, WriteSpec spec, MemoryContext memory) {
        this.memory = memory;
        this.workerId = workerId;
        this.directory = directory;
        this.store = store;
        this.spec = spec;
    }

    /** Appends {@code split} to the current file, or to a new one, and closes it. */
    void writeSplit(SplitEncoder split) {
        try (split) {
            if (staging == null) {
                directory.requireRecordedDevice();
                staging = directory.createStagingDirectory();
            }
            if (writer == null) {
                writer = new SegmentFileWriter(staging.createFilePath(), spec.columns());
            }
            writer.writeSplit(split);
        } catch (IOException e) {
            throw createDiskError(e);
        }
    }

    /** Makes the current file a durable copy that the worker holds. */
    void finishFile(int rangeIndex, Map<String, ChunkStatistics> boundaryStatistics) {
        try (SegmentFileWriter completed = requireNonNull(writer)) {
            writer = null;
            FileIndex index = completed.finishFile(FILE_IDS.nextLong(), spec.fileName());
            byteCount += index.file().size();
            if (byteCount > spec.maxByteCount()) {
                throw new ZaffreException(
                        ErrorCode.STORAGE_LIMIT_EXCEEDED,
                        "One task of the write has stored " + Units.formatSize(byteCount)
                                + ", which exceeds the storage_limit of the user's resource group");
            }
            store.adoptFile(index, completed.getPath());
            Manifest.Entry entry = FileSample.addSample(
                    ManifestEntries.createEntry(index, spec.columns()),
                    spec.samplingRate(),
                    key -> ManifestEntries.sampleSplit(index, key, spec.columns()));
            Map<String, ChunkStatistics> statistics = new LinkedHashMap<>(entry.statistics());
            statistics.putAll(boundaryStatistics);
            WriteResult.WrittenFile file = new WriteResult.WrittenFile(
                    entry.withStatistics(statistics, entry.sample()).withWorkerIds(List.of(workerId)), rangeIndex);
            reserveHeap(file);
            files.add(file);
        } catch (IOException e) {
            throw createDiskError(e);
        }
    }

    List<WriteResult.WrittenFile> getFiles() {
        return files;
    }

    /** The garbage collector deletes the finished files, unless a commit refers to them. */
    void deleteIncompleteFile() {
        try (var _ = staging;
                var _ = writer) {
            staging = null;
            writer = null;
        } catch (IOException e) {
            LOGGER.warn("Cannot delete an incomplete file in {}: {}", directory, e.toString());
        }
    }

    private void reserveHeap(WriteResult.WrittenFile file) {
        try {
            memory.reserveHeap(WriteResult.EXPANSION_RATIO * RecordCodec.measureValue(file, Long.MAX_VALUE));
        } catch (ZaffreException e) {
            throw e.getCode() == ErrorCode.MEMORY_LIMIT_EXCEEDED ? WriteResult.createSizeError("a worker") : e;
        }
    }

    private ZaffreException createDiskError(IOException cause) {
        return new ZaffreException(
                ErrorCode.DISK_FULL, "Storage error on " + workerId + ": " + IoErrors.describeError(cause), cause);
    }
}

package dev.zaffre.protocol.postgres;

import static java.util.Objects.requireNonNull;

import com.google.common.io.CountingOutputStream;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.common.ScratchDirectories;
import dev.zaffre.common.SqlState;
import dev.zaffre.common.Units;
import dev.zaffre.coordinator.query.ClientHeap;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.sql.write.Upload;
import dev.zaffre.storage.parquet.ParquetOutput;
import dev.zaffre.storage.postgres.CopyDecoder;
import dev.zaffre.storage.postgres.CopyOptions;
import dev.zaffre.storage.postgres.PostgresException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores the data of one COPY FROM STDIN in a Parquet file on the coordinator, from which the workers load it. Its methods block. */
final class CopyUpload implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(CopyUpload.class);

    /** The catalog and the spool need the disk too. */
    private static final long MIN_FREE_BYTE_COUNT = 256 << 20;

    private static final long SPACE_CHECK_INTERVAL = 16 << 20;
    private static final int BATCH_ROW_COUNT = 4096;

    /** Each upload buffers a row group, of which this many fit in an eighth of the heap. */
    private static final int WRITER_COUNT = 64;

    private final Path path;
    private final long maxByteCount;
    private final @Nullable CopyDecoder decoder;
    private final ClientHeap heap;
    private final MemoryContext memory = MemoryPool.UNLIMITED.createContext();
    private final List<VectorBuilder> columns = new ArrayList<>();
    private @Nullable CountingOutputStream file;
    private @Nullable ParquetOutput parquet;
    private final VectorBuilder rowNumbers = new VectorBuilder(Type.BIGINT, memory);
    private long chargedByteCount;
    private long writerByteCount;
    private long writtenRowCount;
    private long checkedByteCount = -SPACE_CHECK_INTERVAL;

    /** Takes ownership of {@code heap}. */
    CopyUpload(Path directory, CopyOptions options, List<Column> targets, long maxByteCount, ClientHeap heap) {
        path = directory.resolve(UUID.randomUUID() + ".parquet");
        this.maxByteCount = maxByteCount;
        this.heap = heap;
        decoder = options.createDecoder(targets);
    }

    void openFile() {
        runIo(() -> {
            ScratchDirectories.requireResponsiveDisk(
                    ScratchDirectories.restoreDirectory(requireNonNull(path.getParent())));
            file = new CountingOutputStream(new BufferedOutputStream(Files.newOutputStream(path)));
            if (decoder != null) {
                chargeHeap(ParquetOutput.estimateHeapBytes(decoder.listTypes().size(), WRITER_COUNT));
                List<Column> fields = new ArrayList<>();
                for (Type type : decoder.listTypes()) {
                    fields.add(new Column("c" + fields.size(), type));
                    columns.add(new VectorBuilder(type, memory));
                }
                fields.add(new Column(Upload.ROW_NUMBER_NAME, Type.BIGINT));
                parquet = new ParquetOutput(fields, file, WRITER_COUNT);
            }
        });
    }

    void appendBytes(byte[] bytes) {
        runIo(() -> {
            if (decoder == null) {
                requireNonNull(file).write(bytes);
            } else {
                decoder.decodeBytes(bytes, columns);
                chargeBuffers();
                if (columns.getFirst().getRowCount() >= BATCH_ROW_COUNT
                        || columns.stream()
                                        .mapToLong(VectorBuilder::getByteCount)
                                        .sum()
                                >= Batch.MAX_BYTE_COUNT) {
                    writeBatch();
                }
            }
            checkSpace();
        });
    }

    /** Returns the complete file, which exists until {@link #close}. */
    Path finishFile() {
        runIo(() -> {
            if (decoder != null) {
                decoder.finishInput(columns);
                writeBatch();
                requireNonNull(parquet).finishFile();
                parquet = null;
            }
            checkSpace();
            requireNonNull(file).close();
        });
        heap.close();
        return path;
    }

    @Override
    public void close() {
        try (var _ = heap;
                var _ = memory;
                var _ = file) {
            Files.deleteIfExists(path);
        } catch (IOException e) {
            LOGGER.warn("Cannot delete {}: {}", path, e.toString());
        }
    }

    private void writeBatch() throws IOException {
        int rowCount = columns.getFirst().getRowCount();
        if (rowCount > 0) {
            for (int row = 0; row < rowCount; row++) {
                rowNumbers.appendLong(++writtenRowCount);
            }
            requireNonNull(parquet)
                    .writeBatch(new Batch(
                            rowCount,
                            Stream.concat(columns.stream(), Stream.of(rowNumbers))
                                    .map(VectorBuilder::build)
                                    .toList()));
            columns.forEach(VectorBuilder::reset);
            rowNumbers.reset();
            writerByteCount = parquet.measureHeapBytes();
            chargeBuffers();
        }
    }

    /** The decoded rows count too, because the writer copies them to the heap. */
    private void chargeBuffers() {
        chargeHeap(writerByteCount + requireNonNull(decoder).getBufferSize() + memory.getUsedBytes());
    }

    /** The charge never shrinks, so that the next row group has the heap that the previous one needed. */
    private void chargeHeap(long byteCount) {
        if (byteCount > chargedByteCount) {
            heap.setByteCount(byteCount);
            chargedByteCount = byteCount;
        }
    }

    private void checkSpace() throws IOException {
        long byteCount = requireNonNull(file).getCount();
        if (byteCount > maxByteCount) {
            throw new PostgresException(
                    SqlState.DISK_FULL,
                    "The data of COPY exceeds " + Units.formatSize(maxByteCount)
                            + ", the spool_limit or storage_limit of the user's resource group");
        }
        if (byteCount - checkedByteCount >= SPACE_CHECK_INTERVAL) {
            checkedByteCount = byteCount;
            if (Files.getFileStore(path).getUsableSpace() < MIN_FREE_BYTE_COUNT) {
                throw new IOException("less than " + Units.formatSize(MIN_FREE_BYTE_COUNT) + " are free");
            }
        }
    }

    private interface FileAction {
        void run() throws IOException;
    }

    private static void runIo(FileAction action) {
        try {
            action.run();
        } catch (IOException | UncheckedIOException e) {
            throw new PostgresException(
                    SqlState.DISK_FULL, "The coordinator cannot store the data of COPY: " + e.getMessage(), e);
        }
    }
}

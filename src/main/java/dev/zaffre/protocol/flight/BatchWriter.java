package dev.zaffre.protocol.flight;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.protocol.arrow.ArrowBodyEncoder;
import dev.zaffre.transport.Payloads;
import io.grpc.ServerCall;
import java.io.InputStream;
import java.util.List;
import org.apache.arrow.flight.FlightProducer.ServerStreamListener;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;

/** Encodes batches into pooled memory, and sends them. Any thread may encode, and one at a time sends. */
final class BatchWriter {
    /** The heap objects of a queued batch, which outweigh the body of a few rows. */
    private static final long BATCH_OVERHEAD_BYTES = 16 << 10;

    private final List<Column> columns;
    private final ServerStreamListener listener;
    private final ServerCall<?, InputStream> call = DownloadCalls.getCurrentCall();
    private final BufferAllocator allocator;
    private final SendWindow window;

    BatchWriter(List<Column> columns, ServerStreamListener listener, BufferAllocator allocator, SendWindow window) {
        this.columns = columns;
        this.window = window;
        this.listener = listener;
        this.allocator = allocator;
    }

    void writeSchema() {
        try (VectorSchemaRoot root = VectorSchemaRoot.create(FlightSchemas.describeColumns(columns), allocator)) {
            listener.start(root);
        }
    }

    SendWindow getWindow() {
        return window;
    }

    boolean tryReserve(long encodedSize) {
        return window.tryReserve(encodedSize + BATCH_OVERHEAD_BYTES);
    }

    /** When the message has been sent or dropped, {@code memory} is closed and {@code releaseAction} runs. */
    BatchMessage encodeBatch(Batch batch, long encodedSize, MemoryContext memory, Runnable releaseAction) {
        try {
            Buffer message = BatchMessage.encodeBatch(
                    batch, new ArrowBodyEncoder(), memory.allocate(BatchMessage.getMaxPrefixSize(batch) + encodedSize));
            long chargedSize = encodedSize + BATCH_OVERHEAD_BYTES;
            window.addBytes(chargedSize);
            return new BatchMessage(Payloads.wrap(message.asSegment(), () -> {
                memory.close();
                window.removeBytes(chargedSize);
                releaseAction.run();
            }));
        } catch (RuntimeException | Error e) {
            memory.close();
            throw e;
        }
    }

    /** Sends and closes {@code message}. */
    void sendMessage(BatchMessage message) {
        try (message) {
            call.sendMessage(message);
        }
    }
}

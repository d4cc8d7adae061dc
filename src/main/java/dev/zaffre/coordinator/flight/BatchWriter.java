package dev.zaffre.coordinator.flight;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.coordinator.arrow.ArrowBodyEncoder;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import java.util.List;
import org.apache.arrow.flight.FlightProducer.ServerStreamListener;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.ForeignAllocation;
import org.apache.arrow.vector.VectorLoader;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;

/** Encodes batches into pooled memory, which gRPC hands to the socket without a copy. One thread at a time uses it. */
final class BatchWriter {
    private final ArrowBodyEncoder encoder = new ArrowBodyEncoder();
    private final ServerStreamListener listener;
    private final BufferAllocator allocator;
    /** It holds buffers only during {@link #writeBatch}. */
    private final VectorSchemaRoot root;

    BatchWriter(List<Column> columns, ServerStreamListener listener, BufferAllocator allocator) {
        this.listener = listener;
        this.allocator = allocator;
        root = VectorSchemaRoot.create(FlightSchemas.describeColumns(columns), allocator);
    }

    void writeSchema() {
        listener.setUseZeroCopy(true);
        listener.start(root);
    }

    /** Takes over {@code memory}, which is closed when the socket has sent or dropped the batch. */
    void writeBatch(Batch batch, MemoryContext memory) {
        try (ArrowBuf body = allocateBody(ArrowBodyEncoder.getMaxEncodedSize(batch), memory)) {
            encoder.encodeBatch(batch, body.memoryAddress());
            List<ArrowBuf> buffers = encoder.getBuffers().stream()
                    .map(range -> body.slice(range.getOffset(), range.getSize()))
                    .toList();
            try (ArrowRecordBatch records = new ArrowRecordBatch(batch.rowCount(), encoder.getNodes(), buffers)) {
                new VectorLoader(root).load(records);
                listener.putNext();
            } finally {
                root.clear();
            }
        }
    }

    private ArrowBuf allocateBody(long size, MemoryContext memory) {
        try {
            Buffer buffer = memory.allocate(size);
            return allocator.wrapForeignAllocation(new ForeignAllocation(size, buffer.address()) {
                @Override
                protected void release0() {
                    memory.close();
                }
            });
        } catch (RuntimeException | Error e) {
            memory.close();
            throw e;
        }
    }
}

package dev.zaffre.lookup.source;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchEncoder;
import dev.zaffre.memory.Buffer;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.Payloads;
import dev.zaffre.transport.RequestType;
import io.netty.buffer.ByteBuf;
import java.util.List;

/** The requests that the lookup simulator serves. */
public final class SimulatorProtocol {
    public static final int MAX_KEY_COUNT = 1_000;

    public static final RequestType<Shard, Tables> DESCRIBE =
            new RequestType<>("lookup.describe", Shard.class, Tables.class);

    /** The payloads are frames: the keys, and the rows of a {@link LookupResult}. */
    public static final RequestType<GetRows, Empty> GET_ROWS =
            new RequestType<>("lookup.get_rows", GetRows.class, Empty.class);
    /** The payload of the response is a frame of the changed keys, if any. With {@code hasRows}, the columns of their rows follow. */
    public static final RequestType<GetChanges, Barrier> GET_CHANGES =
            new RequestType<>("lookup.get_changes", GetChanges.class, Barrier.class);

    /** The shard that the client expects. Any other shard refuses the request, as it would report keys absent. */
    public record Shard(int index, int count) {}

    public record Tables(List<TableSchema> tables) {}

    public record GetRows(Shard shard, Projection projection) {}

    public record GetChanges(Shard shard, ChangeRequest request) {}

    public record Barrier(StreamPosition position, boolean isGap, boolean hasRows) {}

    private SimulatorProtocol() {}

    public static ByteBuf encodeFrame(BatchEncoder encoder, Batch batch) {
        int maxSize = Math.toIntExact(BatchEncoder.getMaxEncodedSize(batch));
        ByteBuf payload = Payloads.allocate(maxSize);
        try {
            return payload.writerIndex(encoder.encode(batch, Buffer.wrap(payload.nioBuffer(0, maxSize))));
        } catch (RuntimeException e) {
            payload.release();
            throw e;
        }
    }
}

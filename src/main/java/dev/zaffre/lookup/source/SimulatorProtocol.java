package dev.zaffre.lookup.source;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchEncoder;
import dev.zaffre.memory.Buffer;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.transport.Payloads;
import dev.zaffre.transport.RequestType;
import io.netty.buffer.ByteBuf;
import java.util.List;

/** The requests that the lookup simulator serves. */
public final class SimulatorProtocol {
    public static final int MAX_KEY_COUNT = 1_000;

    public static final RequestType<Shard, Tables> DESCRIBE =
            new RequestType<>("lookup.describe", Shard.class, Tables.class);
    public static final RequestType<GetVersion, Version> GET_VERSION =
            new RequestType<>("lookup.get_version", GetVersion.class, Version.class);
    /** The payloads are frames: the keys, and the rows of a {@link LookupResult}. */
    public static final RequestType<GetRows, Version> GET_ROWS =
            new RequestType<>("lookup.get_rows", GetRows.class, Version.class);

    /** The shard that the client expects. Any other shard refuses the request, as it would report keys absent. */
    public record Shard(int index, int count) {}

    public record Tables(List<TableSchema> tables) {}

    public record GetVersion(Shard shard, String tableName) {}

    public record Version(String version) {}

    public record GetRows(Shard shard, Projection projection) {}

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

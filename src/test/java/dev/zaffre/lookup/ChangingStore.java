package dev.zaffre.lookup;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.columnar.BatchDecoder;
import dev.zaffre.columnar.BatchEncoder;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.Metrics;
import dev.zaffre.lookup.source.LookupResult;
import dev.zaffre.lookup.source.SimulatorProtocol;
import dev.zaffre.lookup.source.StreamPosition;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.Response;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Serves {@code profile (id, flag, email)}. Each read of a row draws its flag anew, as 0 or 1, so every barrier reports a gap. */
final class ChangingStore implements AutoCloseable {
    private static final TableSchema SCHEMA = new TableSchema(
            "profile",
            "1",
            List.of(
                    describeColumn("id", Type.BIGINT),
                    describeColumn("flag", Type.BIGINT),
                    describeColumn("email", Type.VARCHAR)),
            /* rowCount= */ 50_000,
            "id");

    private final Transport transport = new Transport(TestNodes.createOptions("store", Map.of()), new Metrics());
    private final MemoryPool pool = new MemoryPool("store", 64 << 20);
    private final AtomicLong epochCount = new AtomicLong();
    private final Map<Long, Long> readCountsByKey = new HashMap<>();

    ChangingStore() {
        transport.registerSyncHandler(
                SimulatorProtocol.DESCRIBE, (_, _) -> new SimulatorProtocol.Tables(List.of(SCHEMA)));
        transport.registerHandler(
                SimulatorProtocol.GET_ROWS,
                (_, request, payload) -> CompletableFuture.completedFuture(new Response<>(
                        Empty.INSTANCE, readRows(payload, request.projection().columns()))));
        transport.registerSyncHandler(
                SimulatorProtocol.GET_CHANGES,
                (_, _) -> new SimulatorProtocol.Barrier(
                        new StreamPosition("epoch " + epochCount.incrementAndGet(), 0),
                        /* isGap= */ true,
                        /* hasRows= */ false));
        transport.start();
    }

    String getEndpoint() {
        return transport.getAddress().toString();
    }

    @Override
    public void close() {
        transport.close();
    }

    private synchronized ByteBuf readRows(ByteBuf payload, List<Column> columns) {
        try (MemoryContext memory = pool.createContext()) {
            Batch keys = new BatchDecoder(List.of(Type.BIGINT), memory).decode(Buffer.wrap(payload.nioBuffer()));
            List<Type> types =
                    new ArrayList<>(columns.stream().map(Column::type).toList());
            types.add(Type.INTEGER);
            BatchBuilder rows = new BatchBuilder(types, memory);
            for (int index = 0; index < keys.rowCount(); index++) {
                long key = keys.getColumn(0).getLong(index);
                long flag = Hashing.mix(Hashing.mix(key) + readCountsByKey.merge(key, 1L, Long::sum)) & 1;
                Map<String, Object> valuesByColumn = Map.of("id", key, "flag", flag, "email", key + "@example.com");
                List<Object> row = new ArrayList<>();
                columns.forEach(column -> row.add(valuesByColumn.get(column.name())));
                row.add(LookupResult.FOUND);
                rows.appendJavaRow(row);
            }
            return SimulatorProtocol.encodeFrame(new BatchEncoder(memory), rows.build(Batch.NO_SOURCE));
        }
    }

    private static TableColumn describeColumn(String name, Type type) {
        return new TableColumn(name, type, 0, Long.BYTES, null, null);
    }
}

package dev.zaffre.lookup.source;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchDecoder;
import dev.zaffre.columnar.BatchEncoder;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.source.SimulatorProtocol.Barrier;
import dev.zaffre.lookup.source.SimulatorProtocol.GetChanges;
import dev.zaffre.lookup.source.SimulatorProtocol.GetRows;
import dev.zaffre.lookup.source.SimulatorProtocol.Shard;
import dev.zaffre.lookup.source.SimulatorProtocol.Tables;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.Priority;
import dev.zaffre.transport.Response;
import dev.zaffre.transport.Transport;
import dev.zaffre.transport.TransportException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Function;

/** The client of the lookup simulator, which has one endpoint for each shard. */
public final class SimulatorSource implements LookupSource {
    /** The share of the longest timeout for which a connection must be silent before it is replaced. */
    private static final double MIN_SILENCE_SHARE = 0.75;

    private final LongAccumulator maxTimeoutNanos = new LongAccumulator(Math::max, 0);
    private final Transport transport;
    private final List<NodeAddress> endpoints;

    public SimulatorSource(Transport transport, List<NodeAddress> endpoints) {
        this.transport = transport;
        this.endpoints = List.copyOf(endpoints);
    }

    @Override
    public int getShardCount() {
        return endpoints.size();
    }

    @Override
    public int getMaxKeyCount() {
        return SimulatorProtocol.MAX_KEY_COUNT;
    }

    @Override
    public CompletableFuture<List<TableSchema>> describeTables(int shardIndex, Duration timeout) {
        Shard shard = new Shard(shardIndex, endpoints.size());
        return callShard(shardIndex, timeout, connection -> connection.call(SimulatorProtocol.DESCRIBE, shard, timeout))
                .thenApply(Tables::tables);
    }

    @Override
    public CompletableFuture<LookupResult> fetchRows(
            LookupRequest request, Batch keys, MemoryContext memory, Duration timeout) {
        GetRows header = new GetRows(new Shard(request.shardIndex(), endpoints.size()), request.projection());
        ByteBuf payload = SimulatorProtocol.encodeFrame(new BatchEncoder(memory), keys);
        Priority priority = request.interactive() ? Priority.INTERACTIVE : Priority.BULK;
        return callShard(
                        request.shardIndex(),
                        timeout,
                        connection -> connection.call(SimulatorProtocol.GET_ROWS, header, payload, priority, timeout))
                .thenApply(response -> decodeResult(response, request.projection(), memory));
    }

    @Override
    public CompletableFuture<Changes> fetchChanges(ChangeRequest request, MemoryContext memory, Duration timeout) {
        GetChanges header = new GetChanges(new Shard(request.shardIndex(), endpoints.size()), request);
        return callShard(
                        request.shardIndex(),
                        timeout,
                        connection -> connection.call(
                                SimulatorProtocol.GET_CHANGES,
                                header,
                                Unpooled.EMPTY_BUFFER,
                                Priority.INTERACTIVE,
                                timeout))
                .thenApply(response -> decodeChanges(response, request.getProjection(), memory));
    }

    /**
     * Replaces a silent connection after a timeout, because a connection to a host that lost power never closes. A retry near
     * its deadline times out on a store that is merely slow, and must not fail the other calls, whose retries would do the same.
     */
    private <T> CompletableFuture<T> callShard(
            int shardIndex, Duration timeout, Function<Connection, CompletableFuture<T>> call) {
        Connection connection = transport.connect(endpoints.get(shardIndex));
        long messageCount = connection.getReceivedMessageCount();
        maxTimeoutNanos.accumulate(timeout.toNanos());
        return call.apply(connection).whenComplete((_, failure) -> {
            if (failure != null
                    && ZaffreException.from(failure) instanceof TransportException e
                    && e.isTimeout()
                    && timeout.toNanos() >= MIN_SILENCE_SHARE * maxTimeoutNanos.get()
                    && connection.getReceivedMessageCount() == messageCount) {
                connection.close("a request timed out");
            }
        });
    }

    private static LookupResult decodeResult(Response<Empty> response, Projection projection, MemoryContext memory) {
        return new LookupResult(decodeFrame(response.payload(), listRowTypes(projection), memory));
    }

    private static Changes decodeChanges(Response<Barrier> response, Projection projection, MemoryContext memory) {
        Barrier barrier = response.header();
        if (!response.payload().isReadable()) {
            response.payload().release();
            return new Changes(
                    barrier.position(),
                    barrier.isGap()
                            ? null
                            : new Batch(0, List.of(new VectorBuilder(projection.keyType(), memory).build())));
        }
        List<Type> types = new ArrayList<>(List.of(projection.keyType()));
        types.addAll(barrier.hasRows() ? listRowTypes(projection) : List.of());
        Batch frame = decodeFrame(response.payload(), types, memory);
        return new Changes(
                barrier.position(),
                new Batch(frame.rowCount(), List.of(frame.getColumn(0))),
                barrier.hasRows() ? new Batch(frame.rowCount(), frame.columns().subList(1, types.size())) : null,
                barrier.position().epoch());
    }

    private static List<Type> listRowTypes(Projection projection) {
        List<Type> types = new ArrayList<>(projection.getColumnTypes());
        types.add(Type.INTEGER);
        return types;
    }

    /** Releases {@code payload}. */
    private static Batch decodeFrame(ByteBuf payload, List<Type> types, MemoryContext memory) {
        Buffer frame;
        try {
            frame = memory.allocate(payload.readableBytes());
            payload.readBytes(frame.asByteBuffer());
        } finally {
            payload.release();
        }
        BatchDecoder.verifyChecksum(frame);
        return new BatchDecoder(types, memory).decode(frame);
    }
}

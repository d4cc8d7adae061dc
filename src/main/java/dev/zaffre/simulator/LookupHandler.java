package dev.zaffre.simulator;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchDecoder;
import dev.zaffre.columnar.BatchEncoder;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.source.ChangeLog;
import dev.zaffre.lookup.source.ChangeRequest;
import dev.zaffre.lookup.source.SimulatorProtocol;
import dev.zaffre.lookup.source.SimulatorProtocol.Barrier;
import dev.zaffre.lookup.source.SimulatorProtocol.GetChanges;
import dev.zaffre.lookup.source.SimulatorProtocol.GetRows;
import dev.zaffre.lookup.source.SimulatorProtocol.Shard;
import dev.zaffre.lookup.source.SimulatorProtocol.Tables;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.Response;
import io.netty.buffer.ByteBuf;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;

/** Validates and answers the requests of {@link SimulatorProtocol}, without their latency. Thread-safe. */
final class LookupHandler {
    private record TableEntry(ServedTable table, TableUpdates updates, ThreadLocal<RowReader> readers) {}

    private final Shard shard;
    private final Map<String, TableEntry> entriesByName = new LinkedHashMap<>();
    private final FaultInjector faults;
    private final MemoryContext memory;
    private final LongAdder updateCount;
    private final LongAdder requestCount;
    private final LongAdder keyCount;
    private final LongAdder versionCheckCount;

    LookupHandler(List<ServedTable> tables, Shard shard, FaultInjector faults, MemoryContext memory, Metrics metrics) {
        this.shard = shard;
        this.faults = faults;
        this.memory = memory;
        for (ServedTable table : tables) {
            TableUpdates updates = new TableUpdates(table, memory);
            TableEntry entry = new TableEntry(
                    table, updates, ThreadLocal.withInitial(() -> new RowReader(table, updates, memory)));
            if (entriesByName.put(table.schema().name(), entry) != null) {
                throw new ZaffreException(
                        ErrorCode.INVALID_CONFIGURATION,
                        "Lookup table " + table.schema().name() + " is listed twice");
            }
        }
        updateCount = metrics.registerCounter("zaffre_lookup_updates_total", "Rows changed.");
        requestCount = metrics.registerCounter("zaffre_lookup_requests_total", "Lookup requests served.");
        keyCount = metrics.registerCounter("zaffre_lookup_keys_total", "Keys served, found or absent.");
        versionCheckCount = metrics.registerCounter("zaffre_lookup_version_checks_total", "Barriers served.");
    }

    Tables describeTables(Shard expectedShard) {
        checkShard(expectedShard);
        return new Tables(entriesByName.values().stream()
                .map(entry -> entry.table().schema())
                .toList());
    }

    Response<Barrier> getChanges(GetChanges header) {
        ChangeRequest request = header.request();
        TableEntry entry = findTable(header.shard(), request.tableName());
        int[] columnIndexes = entry.table().resolveProjection(request.getProjection());
        faults.injectError();
        versionCheckCount.increment();
        ChangeLog.Suffix<Object> changes = entry.updates().readChanges(request.start());
        List<Object> changedKeys = changes.keys();
        if (changedKeys == null || changedKeys.isEmpty()) {
            return Response.of(new Barrier(changes.end(), changedKeys == null, false));
        }
        try (MemoryContext frameMemory = memory.createChild()) {
            VectorBuilder keys = new VectorBuilder(entry.table().keyType(), frameMemory);
            changedKeys.forEach(key -> JavaValues.append(keys, key));
            Batch batch = new Batch(changedKeys.size(), List.of(keys.build()));
            boolean hasRows = columnIndexes.length > 0 && batch.rowCount() <= RowReader.MAX_ROW_COUNT;
            Barrier barrier = new Barrier(changes.end(), false, hasRows);
            if (!hasRows) {
                return new Response<>(barrier, SimulatorProtocol.encodeFrame(new BatchEncoder(frameMemory), batch));
            }
            long end = changes.end().changeCount();
            int unsentCount = Math.clamp(
                    end - entry.updates().advanceSubscriber(request.subscriberId(), end),
                    0,
                    Math.min(batch.rowCount(), SimulatorProtocol.MAX_KEY_COUNT));
            RowReader reader = entry.readers().get();
            keyCount.add(reader.readRows(batch, batch.rowCount() - unsentCount, unsentCount));
            return new Response<>(barrier, reader.encodeResponse(batch.columns(), columnIndexes));
        }
    }

    boolean updateRow(String tableName, Object key) {
        boolean isUpdated = findTable(shard, tableName).updates().updateRow(key);
        updateCount.add(isUpdated ? 1 : 0);
        return isUpdated;
    }

    /** Draws {@code drawCount} keys of each table, and updates those of this shard. */
    void updateRandomRows(long drawCount) {
        entriesByName.forEach((tableName, entry) -> {
            KeyDistribution keys = entry.table().updatedKeys();
            for (long index = 0; keys != null && index < drawCount; index++) {
                Object key = keys.drawKey(ThreadLocalRandom.current());
                if (key != null) {
                    updateRow(tableName, key);
                }
            }
        });
    }

    Response<Empty> getRows(GetRows request, ByteBuf payload) {
        TableEntry entry = findTable(request.shard(), request.projection().tableName());
        int[] columnIndexes = entry.table().resolveProjection(request.projection());
        Buffer keyFrame = Buffer.wrap(payload.nioBuffer());
        BatchDecoder.verifyChecksum(keyFrame);
        int requestedCount = BatchDecoder.getRowCount(keyFrame);
        if (requestedCount < 1 || requestedCount > SimulatorProtocol.MAX_KEY_COUNT) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "A lookup has " + requestedCount + " keys; expected 1 to " + SimulatorProtocol.MAX_KEY_COUNT);
        }
        faults.injectError();
        RowReader reader = entry.readers().get();
        keyCount.add(reader.readRows(keyFrame, faults.admitKeys(requestedCount)));
        requestCount.increment();
        return new Response<>(Empty.INSTANCE, reader.encodeResponse(List.of(), columnIndexes));
    }

    private TableEntry findTable(Shard expectedShard, String tableName) {
        checkShard(expectedShard);
        TableEntry entry = entriesByName.get(tableName);
        if (entry == null) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "Unknown lookup table " + tableName + "; the tables are " + entriesByName.keySet());
        }
        return entry;
    }

    private void checkShard(Shard expectedShard) {
        if (!shard.equals(expectedShard)) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION,
                    "This endpoint serves shard %d of %d, but lookup.endpoints lists it as shard %d of %d"
                            .formatted(shard.index(), shard.count(), expectedShard.index(), expectedShard.count()));
        }
    }
}

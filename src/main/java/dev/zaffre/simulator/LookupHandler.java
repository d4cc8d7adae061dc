package dev.zaffre.simulator;

import dev.zaffre.columnar.BatchDecoder;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.source.SimulatorProtocol;
import dev.zaffre.lookup.source.SimulatorProtocol.GetRows;
import dev.zaffre.lookup.source.SimulatorProtocol.GetVersion;
import dev.zaffre.lookup.source.SimulatorProtocol.Shard;
import dev.zaffre.lookup.source.SimulatorProtocol.Tables;
import dev.zaffre.lookup.source.SimulatorProtocol.Version;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.transport.Response;
import io.netty.buffer.ByteBuf;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** Validates and answers the requests of {@link SimulatorProtocol}, without their latency. Thread-safe. */
final class LookupHandler {
    private record TableEntry(ServedTable table, ThreadLocal<RowReader> readers) {}

    private final Shard shard;
    private final Map<String, TableEntry> entriesByName = new LinkedHashMap<>();
    private final FaultInjector faults;
    private final LongAdder requestCount;
    private final LongAdder keyCount;
    private final LongAdder versionCheckCount;

    LookupHandler(List<ServedTable> tables, Shard shard, FaultInjector faults, MemoryContext memory, Metrics metrics) {
        this.shard = shard;
        this.faults = faults;
        for (ServedTable table : tables) {
            TableEntry entry = new TableEntry(table, ThreadLocal.withInitial(() -> new RowReader(table, memory)));
            if (entriesByName.put(table.schema().name(), entry) != null) {
                throw new ZaffreException(
                        ErrorCode.INVALID_CONFIGURATION,
                        "Lookup table " + table.schema().name() + " is listed twice");
            }
        }
        requestCount = metrics.registerCounter("zaffre_lookup_requests_total", "Lookup requests served.");
        keyCount = metrics.registerCounter("zaffre_lookup_keys_total", "Keys served, found or absent.");
        versionCheckCount = metrics.registerCounter("zaffre_lookup_version_checks_total", "Version checks served.");
    }

    Tables describeTables(Shard expectedShard) {
        checkShard(expectedShard);
        return new Tables(entriesByName.values().stream()
                .map(entry -> entry.table().schema())
                .toList());
    }

    Response<Version> getVersion(GetVersion request) {
        ServedTable table = findTable(request.shard(), request.tableName()).table();
        faults.injectError();
        versionCheckCount.increment();
        return Response.of(new Version(table.schema().version()));
    }

    Response<Version> getRows(GetRows request, ByteBuf payload) {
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
        return new Response<>(new Version(entry.table().schema().version()), reader.encodeResponse(columnIndexes));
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

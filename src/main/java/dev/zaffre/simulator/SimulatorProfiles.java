package dev.zaffre.simulator;

import dev.zaffre.bench.profile.ProfileStore;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.lookup.source.ChangeRequest;
import dev.zaffre.lookup.source.LookupRequest;
import dev.zaffre.lookup.source.LookupResult;
import dev.zaffre.lookup.source.Projection;
import dev.zaffre.lookup.source.SimulatorSource;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads the profiles of a benchmark from the simulator's shards. */
public final class SimulatorProfiles implements ProfileStore {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Projection PROJECTION =
            new Projection(TABLE_NAME, Type.BIGINT, List.of(new Column(VALUE_COLUMN, Type.decimal(12, 2))));

    private final Transport transport;
    private final SimulatorSource source;
    private final MemoryPool pool = new MemoryPool("the profile reads", 64 << 20);

    /** It closes {@code transport}. {@code endpoints} are in shard order. */
    public SimulatorProfiles(Transport transport, List<NodeAddress> endpoints) {
        this.transport = transport;
        source = new SimulatorSource(transport, endpoints);
    }

    @Override
    public Snapshot readValues(List<Long> customerIds) {
        Map<Long, Long> valuesById = new HashMap<>();
        List<String> epochs = new ArrayList<>();
        try (MemoryContext memory = pool.createContext()) {
            for (int shardIndex = 0; shardIndex < source.getShardCount(); shardIndex++) {
                // A restart between the two barriers gives an incarnation that no other snapshot has.
                epochs.add(fetchEpoch(shardIndex, memory));
                for (List<Long> remainingIds = customerIds; !remainingIds.isEmpty(); ) {
                    remainingIds = readShard(shardIndex, remainingIds, valuesById, memory);
                }
                epochs.add(fetchEpoch(shardIndex, memory));
            }
        }
        return new Snapshot(epochs.toString(), valuesById);
    }

    @Override
    public void close() {
        transport.close();
        pool.trim();
    }

    private String fetchEpoch(int shardIndex, MemoryContext memory) {
        return source.fetchChanges(new ChangeRequest(TABLE_NAME, Type.BIGINT, shardIndex, null), memory, TIMEOUT)
                .join()
                .serverSetId();
    }

    /** Returns the ids that the shard has left unprocessed. It reports those of other shards as absent. */
    private List<Long> readShard(
            int shardIndex, List<Long> customerIds, Map<Long, Long> valuesById, MemoryContext memory) {
        VectorBuilder keys = new VectorBuilder(Type.BIGINT, memory);
        customerIds.forEach(keys::appendLong);
        LookupResult result = source.fetchRows(
                        new LookupRequest(PROJECTION, shardIndex, true),
                        new Batch(customerIds.size(), List.of(keys.build())),
                        memory,
                        TIMEOUT)
                .join();
        List<Long> unprocessedIds = new ArrayList<>();
        for (int row = 0; row < customerIds.size(); row++) {
            if (result.getStatus(row) == LookupResult.FOUND) {
                valuesById.put(customerIds.get(row), result.rows().getColumn(0).getLong(row));
            } else if (result.getStatus(row) == LookupResult.UNPROCESSED) {
                unprocessedIds.add(customerIds.get(row));
            }
        }
        return unprocessedIds;
    }
}

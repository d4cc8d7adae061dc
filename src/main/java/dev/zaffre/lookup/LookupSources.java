package dev.zaffre.lookup;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.redis.RedisConfiguration;
import dev.zaffre.lookup.redis.RedisSource;
import dev.zaffre.lookup.source.LookupSource;
import dev.zaffre.lookup.source.SimulatorSource;
import dev.zaffre.transport.Transport;
import java.nio.file.Path;
import java.util.Optional;

/** Chooses the lookup store of a node. */
final class LookupSources {
    private LookupSources() {}

    /** Returns a source without shards if no store is configured. */
    static LookupSource createSource(Transport transport, Configuration configuration) {
        Optional<Path> redisFile = configuration.get(LookupSettings.REDIS_FILE);
        if (redisFile.isEmpty()) {
            return new SimulatorSource(transport, configuration.get(LookupSettings.ENDPOINTS));
        }
        if (!configuration.get(LookupSettings.ENDPOINTS).isEmpty()) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION,
                    "A cluster has one lookup store: use either %s, or the simulator (--lookup-table, %s)"
                            .formatted(LookupSettings.REDIS_FILE.key(), LookupSettings.ENDPOINTS.key()));
        }
        return new RedisSource(
                RedisConfiguration.read(redisFile.get()), configuration.get(LookupSettings.MAX_IN_FLIGHT_BYTES));
    }
}

package dev.zaffre.bench.profile;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.bench.data.Customers;
import dev.zaffre.bench.data.Dataset;
import dev.zaffre.bench.data.SkewedDistribution;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Futures;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.redis.RedisConfiguration;
import io.lettuce.core.AbstractRedisClient;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisFuture;
import io.lettuce.core.api.StatefulConnection;
import io.lettuce.core.cluster.ClusterClientOptions;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.cluster.api.async.RedisClusterAsyncCommands;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads, changes and reads the profiles of a dataset in Redis. A failure replaces the connection. Thread-safe. */
public final class RedisProfiles implements ProfileStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(RedisProfiles.class);
    private static final int LOAD_BATCH_SIZE = 10_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration UPDATE_INTERVAL = Duration.ofMillis(10);

    private record Session(
            String id,
            StatefulConnection<String, String> connection,
            RedisClusterAsyncCommands<String, String> commands) {}

    private record Replies<T>(String sessionId, List<T> values) {}

    private final AbstractRedisClient client;
    private final Supplier<Session> connector;
    private final String keyPrefix;
    private final Dataset dataset;
    private final ExecutorService executor = BlockingTasks.createExecutor("profile-update");
    private final AtomicLong updateCount = new AtomicLong();
    private volatile boolean isClosed;

    @GuardedBy("this")
    private @Nullable Session session;

    public RedisProfiles(RedisConfiguration configuration, Dataset dataset) {
        this.dataset = dataset;
        keyPrefix = configuration.tables().stream()
                .filter(table -> table.name().equalsIgnoreCase(TABLE_NAME))
                .findFirst()
                .orElseThrow(() -> new ZaffreException(
                        ErrorCode.INVALID_CONFIGURATION, "--redis-file declares no table " + TABLE_NAME))
                .keyPrefix();
        if (configuration.cluster()) {
            RedisClusterClient clusterClient = RedisClusterClient.create(configuration.endpoints());
            clusterClient.setOptions(ClusterClientOptions.builder(configuration.createClientOptions())
                    .build());
            client = clusterClient;
            connector = () -> {
                clusterClient.refreshPartitions();
                var connection = clusterClient.connect();
                return new Session(UUID.randomUUID().toString(), connection, connection.async());
            };
        } else {
            RedisClient serverClient =
                    RedisClient.create(configuration.endpoints().getFirst());
            serverClient.setOptions(configuration.createClientOptions());
            client = serverClient;
            connector = () -> {
                var connection = serverClient.connect();
                return new Session(UUID.randomUUID().toString(), connection, connection.async());
            };
        }
    }

    /** Writes the hash of each customer. */
    public void loadProfiles() {
        Customers customers = dataset.customers();
        int customerCount = dataset.spec().customerCount();
        for (int start = 0; start < customerCount; start += LOAD_BATCH_SIZE) {
            List<Integer> rows = IntStream.range(start, Math.min(customerCount, start + LOAD_BATCH_SIZE))
                    .boxed()
                    .toList();
            var _ = runCommands(
                    rows,
                    (commands, row) -> commands.hset(
                            keyPrefix + customers.getId(row),
                            Map.of(
                                    "segment",
                                    customers.getSegment(row),
                                    "loyalty_tier",
                                    customers.getLoyaltyTier(row),
                                    "city",
                                    customers.getCity(row),
                                    "birth_year",
                                    String.valueOf(customers.getBirthYear(row)),
                                    VALUE_COLUMN,
                                    BigDecimal.valueOf(customers.getLifetimeValue(row), 2)
                                            .toString())));
        }
    }

    /** Until {@link #close}, adds 1 to {@code updateRate} lifetime values a second, drawn like the customers of the sales. */
    public void startUpdates(int updateRate, long seed) {
        var _ = readValues(List.of());
        executor.execute(() -> {
            try {
                runUpdates(updateRate, new SplittableRandom(seed));
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
    }

    /** Returns the number of confirmed updates. */
    public long getUpdateCount() {
        return updateCount.get();
    }

    @Override
    public Snapshot readValues(List<Long> customerIds) {
        Replies<String> replies =
                runCommands(customerIds, (commands, id) -> commands.hget(keyPrefix + id, VALUE_COLUMN));
        Map<Long, Long> valuesById = new HashMap<>();
        for (int index = 0; index < customerIds.size(); index++) {
            if (replies.values().get(index) != null) {
                valuesById.put(
                        customerIds.get(index),
                        ProfileReader.parseCents(replies.values().get(index)));
            }
        }
        return new Snapshot(replies.sessionId(), valuesById);
    }

    @Override
    public void close() {
        isClosed = true;
        executor.close();
        client.close();
    }

    /** The updates that fall into an outage of more than a second are left out. */
    private void runUpdates(int updateRate, SplittableRandom random) throws InterruptedException {
        SkewedDistribution activity = Customers.createActivity(dataset.spec().customerCount());
        long startNanos = System.nanoTime();
        long drawnCount = 0;
        while (!isClosed) {
            long dueCount = (long) (updateRate * 1e-9 * (System.nanoTime() - startNanos));
            List<Long> customerIds = random.doubles(Math.min(updateRate, dueCount - drawnCount))
                    .mapToObj(fraction -> dataset.customers().getId(activity.selectIndex(fraction)))
                    .toList();
            drawnCount = dueCount;
            try {
                var _ = runCommands(
                        customerIds, (commands, id) -> commands.hincrbyfloat(keyPrefix + id, VALUE_COLUMN, 1));
                updateCount.addAndGet(customerIds.size());
            } catch (RuntimeException e) {
                LOGGER.warn("Cannot update profiles: {}", e.getMessage());
                Thread.sleep(Duration.ofSeconds(1));
            }
            Thread.sleep(UPDATE_INTERVAL);
        }
    }

    private <K, T> Replies<T> runCommands(
            List<K> inputs, BiFunction<RedisClusterAsyncCommands<String, String>, K, RedisFuture<T>> command) {
        Session current = null;
        try {
            current = openSession();
            RedisClusterAsyncCommands<String, String> commands = current.commands();
            List<CompletableFuture<T>> replies = inputs.stream()
                    .map(input -> command.apply(commands, input).toCompletableFuture())
                    .toList();
            return new Replies<>(
                    current.id(),
                    Futures.collectResults(replies)
                            .orTimeout(TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                            .join());
        } catch (RuntimeException e) {
            discardSession(current);
            throw new ZaffreException(ErrorCode.LOOKUP_FAILED, "Redis: " + Throwables.getRootCause(e), e);
        }
    }

    private synchronized Session openSession() {
        if (session == null) {
            session = connector.get();
        }
        return session;
    }

    private synchronized void discardSession(@Nullable Session failed) {
        if (failed != null && failed.equals(session)) {
            var _ = failed.connection().closeAsync();
            session = null;
        }
    }
}

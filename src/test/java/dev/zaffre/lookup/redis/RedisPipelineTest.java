package dev.zaffre.lookup.redis;

import static dev.zaffre.testing.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.lookup.redis.RedisConnector.Session;
import dev.zaffre.lookup.source.ChangeRequest;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.plan.TableSchema;
import io.lettuce.core.cluster.SlotHash;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the pipelines of one read against slow or silent servers, and as restricted users. */
@EnabledIf(value = RedisServer.IS_INSTALLED, disabledReason = "redis-server must be on PATH")
@Tag("slow")
class RedisPipelineTest extends RedisSourceFixture {
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(20);

    @Test
    void aServerThatAnswersEachPipelineSlowlyKeepsItsConnection() throws IOException {
        RedisServer server = startServer();
        server.runCommands("HSET p:1 undeclared x");
        try (DelayingProxy proxy = new DelayingProxy(server.port, Duration.ZERO)) {
            startService(
                    "\"endpoints\": [\"redis://:%s@127.0.0.1:%d\"]".formatted(RedisServer.PASSWORD, proxy.getPort()),
                    Map.of("lookup.timeout", "25s", "lookup.hedge_delay", "1h"));
            waitUntil("the client has connected", this::canLookUp);
            int connectionCount = proxy.connectionCount.get();
            proxy.requestDelay = Duration.ofMillis(1100);

            assertThat(joinProfiles(List.of(1L), "name")).containsExactly(Arrays.asList((Object) null));
            assertThat(proxy.connectionCount).hasValue(connectionCount);
        }
    }

    @Test
    void aReadMayExceedItsTimeoutWhileTheServerAnswers() throws IOException {
        RedisServer server = startServer();
        server.runCommands("HSET p:1 undeclared x");
        try (DelayingProxy proxy = new DelayingProxy(server.port, Duration.ZERO)) {
            startService(
                    "\"endpoints\": [\"redis://:%s@127.0.0.1:%d\"]".formatted(RedisServer.PASSWORD, proxy.getPort()),
                    Map.of("lookup.timeout", "4s", "lookup.hedge_delay", "1h"));
            waitUntil("the client has connected", this::canLookUp);
            proxy.requestDelay = Duration.ofMillis(1100);

            assertThat(joinProfiles(List.of(1L), "name")).containsExactly(Arrays.asList((Object) null));
        }
    }

    @Test
    void aFieldThatArrivesSlowlyIsNoSilence() throws IOException {
        RedisServer server = startServer();
        server.runCommands("EVAL \"redis.call('HSET', 'p:1', 'name', string.rep('x', 50 * 65536))\" 0");
        try (DelayingProxy proxy = new DelayingProxy(server.port, Duration.ZERO)) {
            startService(
                    "\"endpoints\": [\"redis://:%s@127.0.0.1:%d\"]".formatted(RedisServer.PASSWORD, proxy.getPort()),
                    Map.of("lookup.timeout", "4s", "lookup.hedge_delay", "1h"));
            waitUntil("the client has connected", this::canLookUp);
            proxy.replyDelay = Duration.ofMillis(100);

            assertThat((String) joinProfiles(List.of(1L), "name").getFirst().getFirst())
                    .hasSize(50 * 65536);
        }
    }

    @Test
    void aBarrierDoesNotWaitForTheRoundTripsOfAnother() throws IOException {
        RedisServer server = startServer();
        try (DelayingProxy proxy = new DelayingProxy(server.port, Duration.ZERO)) {
            startService(
                    "\"endpoints\": [\"redis://:%s@127.0.0.1:%d\"]".formatted(RedisServer.PASSWORD, proxy.getPort()),
                    Map.of());
            try (RedisSource source = new RedisSource(configuration, 1 << 20);
                    MemoryContext memory = new MemoryPool("test", 1 << 20).createContext()) {
                ChangeRequest request = new ChangeRequest("profiles", Type.BIGINT, 0, null);
                waitUntil(
                        "the stream is open",
                        () -> source.fetchChanges(request, memory, READ_TIMEOUT)
                                        .join()
                                        .barrier()
                                != null);
                long sentCount = proxy.countRequests("commandstats");
                server.pauseProcess();

                for (int count = 1; count <= 2; count++) {
                    long expectedCount = sentCount + count;
                    var _ = source.fetchChanges(request, memory, READ_TIMEOUT);
                    waitUntil("the barrier is sent", () -> proxy.countRequests("commandstats") == expectedCount);
                }
                assertThat(proxy.connectionCount).hasValue(1);
            }
        }
    }

    @Test
    void aSlowSampleKeepsAConnectionThatAnswersOtherReads() throws IOException {
        RedisServer server = startServer();
        try (DelayingProxy proxy = new DelayingProxy(server.port, Duration.ZERO)) {
            startService(
                    "\"endpoints\": [\"redis://:%s@127.0.0.1:%d\"]".formatted(RedisServer.PASSWORD, proxy.getPort()),
                    Map.of("lookup.timeout", "25s", "lookup.hedge_delay", "1h"));
            waitUntil("the client has connected", this::canLookUp);
            int connectionCount = proxy.connectionCount.get();
            RedisTable probe = new RedisTable("profiles" + TableSchema.PROBE_SUFFIX, "id", "p:", List.of(), 1);
            // The sample of an empty table has two steps, each of which waits behind a delayed lookup.
            proxy.requestDelay = Duration.ofMillis(1500);

            var rows = CompletableFuture.supplyAsync(
                    () -> runJoin(probe, Type.BIGINT, List.of(0L)),
                    CompletableFuture.delayedExecutor(400, TimeUnit.MILLISECONDS, BlockingTasks::start));
            List<CompletableFuture<?>> lookups = new ArrayList<>();
            while (!rows.thenApply(_ -> true)
                    .completeOnTimeout(false, 400, TimeUnit.MILLISECONDS)
                    .join()) {
                List<Long> keys = List.of((long) lookups.size());
                lookups.add(CompletableFuture.supplyAsync(() -> joinProfiles(keys, "id"), BlockingTasks::start));
            }
            proxy.requestDelay = Duration.ZERO;
            lookups.forEach(CompletableFuture::join);

            assertThat(rows.join()).isEmpty();
            assertThat(proxy.connectionCount).hasValue(connectionCount);
        }
    }

    @Test
    void aRefusedKeyDoesNotCloseTheSharedConnection() throws IOException {
        RedisServer server = startRestrictedService("+@read resetkeys ~p:0");
        waitUntil("the client has connected", this::canLookUp);
        server.runCommands("ACL SETUSER reader resetpass >changed");

        assertLookupFails(List.of(1L), "name", "NOPERM");

        assertThat(canLookUp()).as("a lookup on the authenticated connection").isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHalfOpenConnectionToOnePrimaryIsReplacedWhileAnotherAnswers(boolean hasDataConnection) throws IOException {
        startCluster(2);
        RedisServer first = servers.getFirst();
        try (DelayingProxy proxy = new DelayingProxy(servers.getLast().port, Duration.ZERO)) {
            servers.getLast().runCommands("CONFIG SET cluster-announce-port " + proxy.getPort());
            waitUntil(
                    "the endpoint lists the proxy",
                    () -> first.runCommands("CLUSTER NODES").contains(":" + proxy.getPort() + "@"));
            startService(
                    "\"cluster\": true, \"endpoints\": [\"" + first.getUri() + "\"]",
                    Map.of("lookup.timeout", "1h", "lookup.max_in_flight_requests", "1000"));
            waitUntil("the client has connected", this::canLookUp);
            List<Long> keys = LongStream.range(0, 4).boxed().toList();
            if (hasDataConnection) {
                assertThat(joinProfiles(keys, "age")).isEmpty();
            }
            proxy.halfOpenConnectionCount = proxy.connectionCount.get();
            CompletableFuture<List<List<Object>>> firstResult = new CompletableFuture<>();

            waitUntil("one of the lookups that start every second has ended", () -> {
                var _ = CompletableFuture.supplyAsync(() -> joinProfiles(keys, "age"), BlockingTasks::start)
                        .thenAccept(firstResult::complete);
                return firstResult
                        .thenApply(_ -> true)
                        .completeOnTimeout(false, 1, TimeUnit.SECONDS)
                        .join();
            });

            assertThat(firstResult.join()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"+hlen +hkeys", "+hstrlen +hkeys", "+hstrlen +hlen +hgetall"})
    void aUserWhoMayNotMeasureRepliesIsRefused(String permissions) throws IOException {
        startRestrictedService(permissions).runCommands("HSET p:1 name a\nHSET p:2 undeclared x");

        assertLookupFails(List.of(1L, 2L, 3L), "name", "need the commands HMGET, HSTRLEN, HLEN and HKEYS");
    }

    /** Field expiry needs Redis 7.4 or Valkey 9. Their HLEN counts expired fields until they are deleted. */
    @ParameterizedTest
    @ValueSource(strings = {"id", "name"})
    void aHashWhoseFieldsHaveAllExpiredIsAbsent(String columnName) throws IOException {
        RedisServer server = startServer("--enable-debug-command", "local");
        server.runCommands("""
                ACL SETUSER reader on >reader ~* +hmget +hstrlen +hlen +hkeys
                DEBUG SET-ACTIVE-EXPIRE 0
                HSET p:1 name a
                HSET p:2 age 2
                """);
        startService("\"endpoints\": [\"redis://reader:reader@127.0.0.1:" + server.port + "\"]", Map.of());
        assertThat(joinProfiles(List.of(1L, 2L, 3L), columnName)).hasSize(2);

        assumeThat(server.runCommands("HPEXPIRE p:2 50 FIELDS 1 age")).doesNotContain("unknown command");
        waitUntil("the field has expired", () -> server.runCommands("HKEYS p:2").isBlank());

        assertThat(joinProfiles(List.of(1L, 2L, 3L), columnName)).hasSize(1);
    }

    private RedisServer startRestrictedService(String permissions) throws IOException {
        RedisServer server = startServer();
        server.runCommands("ACL SETUSER reader on >reader ~* +hmget " + permissions);
        startService("\"endpoints\": [\"redis://reader:reader@127.0.0.1:" + server.port + "\"]", Map.of());
        return server;
    }

    @Test
    void aSilentPrimaryHoldsNoBytesOfAnother() throws IOException {
        startCluster(2);
        startClusterService(servers.getFirst().getUri());
        waitUntil("the client's classes are loaded", this::canLookUp);
        List<byte[]> keys = List.of(findKey(0), findKey(1));
        try (RedisConnector connector = new RedisConnector(configuration, 128)) {
            Session session = connector.getConnection().join();
            try (HashReader blocked = createReader(session);
                    HashReader healthy = createReader(session)) {
                assertThat(blocked.readHashes(keys, 2)).succeedsWithin(READ_TIMEOUT);
                servers.getLast().pauseProcess();

                var blockedReplies = blocked.readHashes(keys, 2);

                assertThat(healthy.readHashes(keys.subList(0, 1), 1)).succeedsWithin(READ_TIMEOUT);
                assertThat(blockedReplies).isNotDone();
            }
        }
    }

    @Test
    void repliesOfOnePrimaryDoNotHideTheSilenceOfARedirectionTarget() throws IOException {
        startCluster(2);
        RedisServer source = servers.getFirst();
        source.runCommands("CONFIG SET cluster-node-timeout 600000");
        startClusterService(source.getUri());
        waitUntil("the client's classes are loaded", this::canLookUp);
        // The hash tag gives slot 0, which belongs to source.
        byte[] redirectedKey = "{06S}".getBytes(UTF_8);
        String targetId = servers.getLast().runCommands("CLUSTER MYID").strip();
        try (RedisConnector connector = new RedisConnector(configuration, 1 << 20)) {
            Session session = connector.getConnection().join();
            try (HashReader blocked = createReader(session);
                    HashReader healthy = createReader(session)) {
                assertThat(healthy.readHashes(List.of(findKey(0), findKey(1)), 2))
                        .succeedsWithin(READ_TIMEOUT);
                assertThat(source.runCommands("CLUSTER SETSLOT 0 MIGRATING " + targetId))
                        .contains("OK");
                servers.getLast().pauseProcess();

                var blockedReplies = blocked.readHashes(List.of(redirectedKey, findKey(0)), 2);

                waitUntil("the redirected read counts as silent", () -> {
                    assertThat(healthy.readHashes(List.of(findKey(0)), 1)).succeedsWithin(READ_TIMEOUT);
                    return System.nanoTime() - blocked.findSilenceStartNanos()
                            > RedisConnector.SILENCE_TIMEOUT.toNanos();
                });
                assertThat(blockedReplies).isNotDone();
            }
        }
    }

    @Test
    void aClosedReaderDoesNotSendItsQueuedPipeline() throws IOException {
        RedisServer server = startServerAndService();
        waitUntil("the client's classes are loaded", this::canLookUp);
        server.runCommands("CONFIG RESETSTAT");
        byte[] key = findKey(0);
        try (RedisConnector connector = new RedisConnector(configuration, 1)) {
            Session session = connector.getConnection().join();
            CompletableFuture<Boolean> earlierPipeline = new CompletableFuture<>();
            var _ = session.replyLimiterOfKey().apply(key).runPipeline(1, () -> earlierPipeline);
            HashReader reader = createReader(session);
            var replies = reader.readHashes(List.of(key), 1);

            reader.close();
            earlierPipeline.complete(true);

            assertThat(replies).succeedsWithin(READ_TIMEOUT);
        }
        assertThat(server.runCommands("INFO commandstats")).doesNotContain("hmget", "hget");
    }

    private static HashReader createReader(Session session) {
        return new HashReader(session, List.of("age"), List.of(), /* checksRole= */ false, () -> {});
    }

    /** Returns a key of the server at {@code serverIndex} in a cluster of two. */
    private static byte[] findKey(int serverIndex) {
        return IntStream.range(0, 100)
                .mapToObj(id -> ("p:" + id).getBytes(UTF_8))
                .filter(key -> SlotHash.getSlot(key) / (SLOT_COUNT / 2) == serverIndex)
                .findFirst()
                .orElseThrow();
    }
}

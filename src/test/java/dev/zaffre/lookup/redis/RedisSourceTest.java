package dev.zaffre.lookup.redis;

import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.LookupService;
import dev.zaffre.lookup.source.LookupRequest;
import dev.zaffre.lookup.source.LookupResult;
import dev.zaffre.lookup.source.Projection;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.testing.NodeEndpoints;
import dev.zaffre.testing.OperatorHarness;
import io.lettuce.core.cluster.SlotHash;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a worker's lookup joins against real servers. */
@EnabledIf(value = RedisServer.IS_INSTALLED, disabledReason = "redis-server must be on PATH")
@Tag("slow")
class RedisSourceTest extends RedisSourceFixture {
    private static final long MAX_IN_FLIGHT_BYTES = 64 << 20;

    @Test
    void parsesEveryTypeAndTellsAMissingFieldFromAMissingHash() throws IOException {
        startServerAndService().runCommands("""
                HSET p:-1 name "Zo\\xc3\\xab" age 42 spend 123456789012345678.90 score 1e3 active true born 1984-02-29
                HSET p:-1 seen 2026-01-02T03:04:05.5 photo "\\xff\\x00"
                HSET p:2 undeclared 1
                HSET p:4 name ""
                """);
        List<Long> keys = List.of(-1L, 2L, 3L, 4L);

        assertThat(joinProfiles(keys, "id", "name", "age", "spend", "score", "active", "born", "seen"))
                .containsExactly(
                        List.of(
                                -1L,
                                "Zoë",
                                42L,
                                new BigDecimal("123456789012345678.90"),
                                1000.0,
                                true,
                                LocalDate.of(1984, 2, 29),
                                LocalDateTime.parse("2026-01-02T03:04:05.5")),
                        Arrays.asList(2L, null, null, null, null, null, null, null),
                        Arrays.asList(4L, "", null, null, null, null, null, null));
        assertThat(joinProfiles(keys, "photo").getFirst().getFirst()).isEqualTo(new byte[] {-1, 0});
        assertThat(joinProfiles(keys, "id")).containsExactly(List.of(-1L), List.of(2L), List.of(4L));
    }

    @Test
    void looksUpStringKeys() throws IOException {
        startServerAndService().runCommands("HSET \"new york\" zip 10001");

        assertThat(runJoin(configuration.tables().getLast(), Type.VARCHAR, List.of("new york", "", "x"), "code", "zip"))
                .containsExactly(List.of("new york", 10001L));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            HSET p:7 age old       | age  | Field 'age' of Redis key 'p:7' is 'old', which is not a valid TINYINT
            HSET p:7 age 128       | age  | Field 'age' of Redis key 'p:7' is '128', which is not a valid TINYINT
            HSET p:7 born ""       | born | Field 'born' of Redis key 'p:7' is '', which is not a valid DATE
            HSET p:7 name "\\xff"  | name | Field 'name' of Redis key 'p:7' is '�', which is not a valid VARCHAR
            SET p:7 text           | name | Redis key 'p:7' is not a hash
            SET p:7 text           | id   | Redis key 'p:7' is not a hash
            """)
    void badValueFailsTheQueryAndIsNamed(String command, String columnName, String message) throws IOException {
        startServerAndService().runCommands("HSET p:1 age 1\n" + command);

        assertLookupFails(List.of(1L, 5L, 7L), columnName, message);
        assertThat(joinProfiles(List.of(1L), "age")).containsExactly(List.of(1L));
    }

    @Test
    void wrongPasswordFailsWithoutBeingQuoted() throws IOException {
        RedisServer server = startServer();
        startService("\"endpoints\": [\"" + server.getUri().replace("@", "-wrong@") + "\"]", Map.of());

        assertLookupFails(List.of(1L), "name", "WRONGPASS");
    }

    @Test
    void stoppedServerIsAFailureAndNotAnAbsentKey() throws IOException {
        RedisServer server = startServer();
        startService("\"endpoints\": [\"" + server.getUri() + "\"]", Map.of("lookup.timeout", "2s"));
        waitUntil("the client has connected", this::canLookUp);

        server.close();

        assertLookupFails(List.of(1L), "name", "did not answer within lookup.timeout");
    }

    @Test
    void aDemotedPrimaryIsNotReadUntilItIsPromoted() throws IOException {
        RedisServer server = startServer();
        server.runCommands("HSET p:1 age 1\nACL SETUSER reader on >a#b?c ~* +@read");
        String endpoints = "\"endpoints\": [\"redis://reader:a%23b%3Fc@127.0.0.1:" + server.port + "\"]";
        startService(endpoints, Map.of("lookup.timeout", "1s"));
        waitUntil("the client has connected", this::canLookUp);

        // Without the new primary's password, the replica keeps its old rows.
        server.runCommands("REPLICAOF 127.0.0.1 " + startServer().port);
        assertLookupFails(List.of(1L), "age", "the server is a replica");
        LookupService refusingService = service;
        startService(endpoints + ", \"allow_replica\": true", Map.of());
        assertThat(joinProfiles(List.of(1L), "age")).containsExactly(List.of(1L));
        service.close();
        service = refusingService;

        server.runCommands("REPLICAOF NO ONE");
        waitUntil("the promoted server is read", this::canLookUp);
    }

    @Test
    void aShortTimeoutDoesNotFailTheOtherRequestsOfTheConnection() throws IOException {
        RedisServer server = startServerAndService();
        waitUntil("the client's classes are loaded", this::canLookUp);
        server.runCommands("CLIENT PAUSE 300");
        LookupRequest request = new LookupRequest(new Projection("profiles", Type.BIGINT, List.of()), 0, true);
        try (RedisSource source = new RedisSource(configuration, MAX_IN_FLIGHT_BYTES);
                OperatorHarness harness = new OperatorHarness(16);
                MemoryContext memory = MemoryPool.UNLIMITED.createContext()) {
            Batch keys = harness.createBatch(List.of(Type.BIGINT), List.of(List.of(1L)));

            var longRequest = source.fetchRows(request, keys, memory, Duration.ofSeconds(30));
            var shortRequest = source.fetchRows(request, keys, memory, Duration.ofMillis(1));

            assertThatThrownBy(shortRequest::join).hasMessageContaining("no response");
            assertThat(longRequest.join().getStatus(0)).isEqualTo(LookupResult.ABSENT);
        }
    }

    @Test
    void onlyATableWithMaxStalenessSharesRowsBetweenQueries() throws IOException {
        RedisServer server = startServer();
        startService("\"endpoints\": [\"" + server.getUri() + "\"]", Map.of("lookup.max_staleness", "cities:1h"));
        for (long value = 1; value <= 3; value++) {
            server.runCommands("HSET p:1 age " + value);

            assertThat(joinProfiles(List.of(1L), "age")).containsExactly(List.of(value));
        }
        server.runCommands("HSET rome zip 1");
        for (int run = 0; run < 2; run++) {
            assertThat(runJoin(configuration.tables().getLast(), Type.VARCHAR, List.of("rome"), "zip"))
                    .containsExactly(List.of(1L));
            // The second query needs neither a read nor a barrier. A change of the row could arrive with any poll.
            server.pauseProcess();
        }
    }

    /** Once the server refuses the command of a barrier, no poll can deliver a new value. */
    @Test
    void onlyATableWithMaxStalenessServesASupersededValue() throws IOException {
        RedisServer server = startServer();
        startService("\"endpoints\": [\"" + server.getUri() + "\"]", Map.of("lookup.max_staleness", "cities:1h"));
        for (long value = 1; value <= 3; value++) {
            server.runCommands("HSET p:1 age " + value + "\nHSET rome zip " + value);

            assertThat(joinProfiles(List.of(1L), "age")).containsExactly(List.of(value));
            assertThat(runJoin(configuration.tables().getLast(), Type.VARCHAR, List.of("rome"), "zip"))
                    .containsExactly(List.of(1L));
            server.runCommands("ACL SETUSER default -ping");
            waitUntil(
                    "a barrier is refused", () -> server.runCommands("ACL LOG").contains("ping"));
        }
    }

    @Test
    void tlsTrustsOnlyTheConfiguredAuthority() throws IOException {
        String certificate = directory.resolve("ca.pem").toString();
        String key = directory.resolve("key.pem").toString();
        RedisServer.runProgram(
                "",
                ("openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1 -out "
                                + certificate + " -keyout " + key)
                        .split(" ", -1));
        int tlsPort = NodeEndpoints.findFreePort();
        startServer(
                        "--tls-port",
                        "" + tlsPort,
                        "--tls-cert-file",
                        certificate,
                        "--tls-key-file",
                        key,
                        "--tls-auth-clients",
                        "no")
                .runCommands("HSET p:1 age 1");
        String endpoints = "\"endpoints\": [\"rediss://:" + RedisServer.PASSWORD + "@127.0.0.1:" + tlsPort + "\"]";

        startService(endpoints + ", \"ca_file\": \"ca.pem\"", Map.of());
        assertThat(joinProfiles(List.of(1L), "age")).containsExactly(List.of(1L));

        service.close();
        startService(endpoints, Map.of());
        assertLookupFails(List.of(1L), "age", "certification path");
    }

    @Test
    void readsEveryShardOfAClusterAlsoAfterARestart() throws IOException {
        startCluster(2);
        List<Long> keys = LongStream.range(0, 1_000).boxed().toList();
        servers.getFirst()
                .runCommands(keys.stream()
                        .filter(key -> key % 2 == 0)
                        .map(key -> "HSET p:" + key + " name n" + key)
                        .collect(Collectors.joining("\n")));
        List<List<Object>> expectedRows = keys.stream()
                .filter(key -> key % 2 == 0)
                .map(key -> List.<Object>of("n" + key))
                .toList();
        String endpoints = "\"endpoints\": [\"" + servers.getFirst().getUri() + "\"]";

        startService(endpoints, Map.of());
        assertLookupFails(keys, "name", "MOVED");

        service.close();
        startService(endpoints + ", \"cluster\": true", Map.of());
        assertThat(joinProfiles(keys, "name")).isEqualTo(expectedRows);

        servers.getLast().runCommands("SAVE");
        servers.getLast().close();
        servers.getLast().start();
        assertThat(joinProfiles(keys, "name")).isEqualTo(expectedRows);
    }

    @Test
    void existenceProbeFindsTheOnlyRowOfACluster() throws IOException {
        startCluster(2);
        startClusterService(servers.getFirst().getUri());
        RedisTable probe = new RedisTable(
                configuration.tables().getFirst().name() + TableSchema.PROBE_SUFFIX, "id", "p:", List.of(), 1);
        assertThat(runJoin(probe, Type.BIGINT, List.of(0L))).isEmpty();

        servers.getFirst().runCommands("HSET p:7 age 1");

        waitUntil(
                "the probe finds the row",
                () -> runJoin(probe, Type.BIGINT, List.of(0L)).size() == 1);
    }

    @Test
    void existenceProbeReportsAClusterThatIsDown() throws IOException {
        startCluster(1);
        RedisServer server = servers.getFirst();
        server.runCommands("HSET p:7 age 1");
        startService("\"cluster\": true, \"endpoints\": [\"" + server.getUri() + "\"]", Map.of("lookup.timeout", "1s"));
        waitUntil("the client has connected", this::canLookUp);
        RedisTable probe = new RedisTable("profiles" + TableSchema.PROBE_SUFFIX, "id", "p:", List.of(), 1);

        server.runCommands("CLUSTER DELSLOTS 0");
        waitUntil(
                "the cluster is down", () -> server.runCommands("CLUSTER INFO").contains("cluster_state:fail"));

        assertThatThrownBy(() -> runJoin(probe, Type.BIGINT, List.of(0L)))
                .isInstanceOfSatisfying(
                        ZaffreException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.LOOKUP_FAILED));
    }

    @Test
    void existenceProbeFindsARowWhileAnotherPrimaryIsSilent() throws IOException {
        startCluster(3);
        servers.forEach(server -> server.runCommands("CONFIG SET cluster-node-timeout 600000"));
        String commands = IntStream.rangeClosed(1, 20)
                .mapToObj(id -> "HSET p:" + id + " age 1")
                .collect(Collectors.joining("\n"));
        servers.forEach(server -> server.runCommands(commands));
        startClusterService(servers.getFirst().getUri());
        waitUntil("the client has connected", this::canLookUp);
        assertThat(joinProfiles(LongStream.rangeClosed(1, 20).boxed().toList(), "age"))
                .hasSize(20);
        RedisTable probe = new RedisTable("profiles" + TableSchema.PROBE_SUFFIX, "id", "p:", List.of(), 1);

        servers.getLast().pauseProcess();

        // One sample in 26 sends no command to the paused primary.
        waitUntil(
                "three consecutive probes find a row",
                () -> IntStream.range(0, 3)
                        .allMatch(_ -> runJoin(probe, Type.BIGINT, List.of(0L)).size() == 1));
    }

    @Test
    void existenceProbeFindsARowAfterItsPrimaryHasClosedItsConnections() throws IOException {
        startCluster(3);
        RedisServer primary = servers.get(SlotHash.getSlot("p:1") * 3 / SLOT_COUNT);
        primary.runCommands("HSET p:1 age 1");
        startClusterService(primary.getUri());
        RedisTable probe = new RedisTable("profiles" + TableSchema.PROBE_SUFFIX, "id", "p:", List.of(), 1);
        waitUntil(
                "a probe finds the row",
                () -> runJoin(probe, Type.BIGINT, List.of(0L)).size() == 1);

        primary.runCommands("CLIENT KILL TYPE normal");

        assertThat(runJoin(probe, Type.BIGINT, List.of(0L))).hasSize(1);
    }

    @Test
    void existenceProbeOfAnEmptyTableSurvivesTheLossOfAConnectedPrimary() throws IOException {
        startCluster(3);
        servers.forEach(server -> server.runCommands("CONFIG SET cluster-node-timeout 600000"));
        startClusterService(servers.getFirst().getUri());
        RedisTable probe = new RedisTable("profiles" + TableSchema.PROBE_SUFFIX, "id", "p:", List.of(), 1);
        assertThat(runJoin(probe, Type.BIGINT, List.of(0L))).isEmpty();

        servers.getLast().close();

        assertThat(runJoin(probe, Type.BIGINT, List.of(0L))).isEmpty();
    }

    @Test
    void keysAreSampledWhileAnotherPrimaryIsDown() throws IOException {
        startCluster(2);
        servers.forEach(server -> server.runCommands("HSET p:1 age 1\nHSET p:2 age 1\nHSET p:3 age 1\nHSET p:4 age 1"));
        startClusterService(servers.getFirst().getUri());
        waitUntil("the client's classes are loaded", this::canLookUp);
        try (RedisConnector connector = new RedisConnector(configuration, 1 << 20)) {
            var connection = connector.getConnection().join().connection();
            servers.getLast().close();

            // A sample fails with a probability of 1/256, if all its commands go to the stopped primary.
            long foundCount = IntStream.range(0, 10)
                    .mapToObj(_ -> new KeySampler(
                                    connection, configuration.tables().getFirst())
                            .findKey()
                            .exceptionally(_ -> List.of())
                            .join())
                    .filter(keys -> !keys.isEmpty())
                    .count();

            assertThat(foundCount).isGreaterThanOrEqualTo(5);
        }
    }

    @Test
    void aReplacedPrimaryThatStillServesItsSlotsIsNotRead() throws IOException {
        startCluster(3);
        servers.forEach(server -> server.runCommands("CONFIG SET cluster-require-full-coverage no"));
        int formerIndex = SlotHash.getSlot("p:1") * 3 / SLOT_COUNT;
        RedisServer former = servers.get(formerIndex);
        List<RedisServer> others =
                servers.stream().filter(server -> !server.equals(former)).toList();
        RedisServer successor = others.getFirst();
        former.runCommands("HSET p:1 age 1");
        startClusterService(successor.getUri());
        assertThat(joinProfiles(List.of(1L), "age")).containsExactly(List.of(1L));

        // Nodes ignore the messages of those that they have forgotten, as if the network were partitioned.
        for (RedisServer other : others) {
            other.runCommands("CLUSTER FORGET " + former.runCommands("CLUSTER MYID"));
            former.runCommands("CLUSTER FORGET " + other.runCommands("CLUSTER MYID"));
        }
        successor.runCommands("CLUSTER ADDSLOTS " + SlotHash.getSlot("p:1") + "\nHSET p:1 age 2");

        assertThat(former.runCommands("HGET p:1 age").strip()).isEqualTo("1");
        assertThat(joinProfiles(List.of(1L), "age")).containsExactly(List.of(2L));
    }

    @Test
    void aRemovedNodeDoesNotReplaceTheClusterInAnOutage() throws IOException {
        startCluster(1);
        RedisServer member = servers.getFirst();
        RedisServer removed = startClusterNode();
        String removedId = removed.runCommands("CLUSTER MYID").strip();
        waitUntil(
                "the node has joined", () -> member.runCommands("CLUSTER NODES").contains(removedId));
        startService("\"cluster\": true, \"endpoints\": [\"" + member.getUri() + "\"]", Map.of("lookup.timeout", "1s"));
        waitUntil("a lookup succeeds", this::canLookUp);

        member.close();
        removed.runCommands("CLUSTER RESET\nCLUSTER ADDSLOTSRANGE 0 " + (SLOT_COUNT - 1));
        waitUntil(
                "the other cluster serves",
                () -> removed.runCommands("CLUSTER INFO").contains("cluster_state:ok"));

        assertLookupFails(List.of(1L), "age", "lookup.timeout");
    }

    @ParameterizedTest
    @ValueSource(strings = {"+eval_ro", "-eval_ro"})
    void absentKeysDoNotEnlargeThePipelinesOfWideRows(String scriptPermission) throws IOException {
        RedisServer server = startServerAndService();
        server.runCommands("ACL SETUSER default " + scriptPermission);
        assertWideRowsAreSentOnce(server);
    }

    @Test
    void narrowRowsDoNotEnlargeThePipelinesOfWideRows() throws IOException {
        RedisServer server = startServerAndService();
        server.runCommands("EVAL \"for id = 100, 999 do redis.call('HSET', 'p:' .. id, 'name', 'x') end\" 0");
        assertWideRowsAreSentOnce(server);
    }

    @Test
    void absentKeysDoNotListTheFieldsOfOtherHashes() throws IOException {
        RedisServer server = startServerAndService();
        server.runCommands("HSET p:100 age 1 undeclared x");

        assertThat(joinProfiles(LongStream.range(0, 200).boxed().toList(), "age"))
                .containsExactly(List.of(1L));
        assertThat(server.runCommands("INFO commandstats")).contains("hget:").doesNotContain("hkeys", "hgetall");
    }

    @ParameterizedTest
    @ValueSource(strings = {"+eval_ro", "-eval_ro"})
    void wideHashesWithoutTheRequestedFieldsAreNotEvicted(String scriptPermission) throws IOException {
        assertRowsAreNotEvicted(
                scriptPermission,
                200,
                "for field = 1, 500 do redis.call('HSET', key, string.rep('x', 200) .. field, 1) end");
    }

    @ParameterizedTest
    @ValueSource(strings = {"+eval_ro", "-eval_ro"})
    void wideRowsAfterNarrowOnesAreNotEvicted(String scriptPermission) throws IOException {
        assertRowsAreNotEvicted(scriptPermission, 24, "redis.call('HSET', key, 'name', string.rep('x', 1.5e6))");
    }

    /** After narrow rows, reads {@code rowCount} hashes that {@code luaStatement} fills, with 4 MB in flight and 10 MB free. */
    private void assertRowsAreNotEvicted(String scriptPermission, int rowCount, String luaStatement)
            throws IOException {
        RedisServer server = startServer("--maxmemory-policy", "allkeys-random");
        server.runCommands("""
                ACL SETUSER reader on >reader ~* +hmget +hstrlen +hlen +hkeys %s
                EVAL "for id = -1000, -1 do redis.call('HSET', 'p:' .. id, 'name', 'x') end" 0
                EVAL "for id = 1, %d do local key = 'p:' .. id; %s end" 0
                """.formatted(scriptPermission, rowCount, luaStatement));
        startService(
                "\"endpoints\": [\"redis://reader:reader@127.0.0.1:" + server.port + "\"]",
                Map.of("lookup.max_in_flight_bytes", "4MB"));
        assertThat(joinProfiles(LongStream.range(-1000, 0).boxed().toList(), "name"))
                .hasSize(1000);
        long usedByteCount =
                Long.parseLong(server.runCommands("INFO memory").replaceFirst("(?s).*used_memory:(\\d+).*", "$1"));
        server.runCommands("CONFIG SET maxmemory " + (usedByteCount + (10 << 20)));

        int joinedRowCount = joinProfiles(
                        LongStream.rangeClosed(1, rowCount).boxed().toList(), "name")
                .size();

        assertThat(server.runCommands("INFO stats")).contains("evicted_keys:0");
        assertThat(joinedRowCount).isEqualTo(rowCount);
    }

    /** A worker drops the replies beyond the budget of a request, and requests them again. */
    private void assertWideRowsAreSentOnce(RedisServer server) {
        server.runCommands(
                "EVAL \"for id = 0, 99 do redis.call('HSET', 'p:' .. id, 'name', string.rep('x', 50000)) end\" 0");
        joinProfiles(LongStream.range(100, 1000).boxed().toList(), "name");
        // CONFIG RESETSTAT would be a gap in the change stream.
        long readCount = server.countValueReads();

        assertThat(joinProfiles(LongStream.range(0, 100).boxed().toList(), "name"))
                .hasSize(100);
        assertThat(server.countValueReads()).isEqualTo(readCount + 100);
    }

    @Test
    void thePrimariesOfKeysStayKnownInAnOutage() throws IOException {
        startCluster(2);
        String expectedId = servers.get(SlotHash.getSlot("p:1") * 2 / SLOT_COUNT)
                .runCommands("CLUSTER MYID")
                .strip();
        startClusterService(servers.getFirst().getUri());
        waitUntil("the client's classes are loaded", this::canLookUp);
        LookupRequest request = new LookupRequest(new Projection("profiles", Type.BIGINT, List.of()), 0, true);
        try (RedisSource source = new RedisSource(configuration, MAX_IN_FLIGHT_BYTES);
                OperatorHarness harness = new OperatorHarness(1);
                MemoryContext memory = MemoryPool.UNLIMITED.createContext()) {
            Batch keys = harness.createBatch(List.of(Type.BIGINT), List.of(List.of(1L)));
            BooleanSupplier isAnswered = () -> source.fetchRows(request, keys, memory, Duration.ofSeconds(5))
                    .handle((_, failure) -> failure == null)
                    .join();
            waitUntil("a lookup succeeds", isAnswered::getAsBoolean);

            servers.forEach(RedisServer::close);

            assertThat(isAnswered.getAsBoolean()).isFalse();
            assertThat(isAnswered.getAsBoolean()).as("after reconnecting").isFalse();
            assertThat(source.isClustered()).isTrue();
            assertThat(source.findServerIds(request.projection(), keys)).containsExactly(expectedId);
        }
    }

    @Test
    void aClusterConnectionServesUntilItsReplacementIsOpen() throws IOException {
        startCluster(1);
        startClusterService(servers.getFirst().getUri());
        waitUntil("the client's classes are loaded", this::canLookUp);
        try (RedisConnector connector = new RedisConnector(configuration, MAX_IN_FLIGHT_BYTES)) {
            RedisConnector.Session session = connector.getConnection().join();
            servers.getFirst().pauseProcess();

            connector.discardConnection(connector.getConnection());

            assertThat(connector.getConnection()).isCompletedWithValue(session);
        }
    }

    @Test
    void aSilentNodeDoesNotFailTheLookupsOfOtherNodes() throws IOException {
        startCluster(3);
        int ownerIndex = SlotHash.getSlot("p:1") * 3 / SLOT_COUNT;
        servers.get(ownerIndex).runCommands("HSET p:1 age 1");
        servers.forEach(server -> server.runCommands("CONFIG SET cluster-require-full-coverage no"));
        servers.get((ownerIndex + 1) % 3).pauseProcess();
        startClusterService(servers.get(ownerIndex).getUri());

        assertThat(joinProfiles(List.of(1L), "age")).containsExactly(List.of(1L));
    }

    @Test
    void wrongPasswordOfAClusterIsNotRetried() throws IOException {
        RedisServer server =
                startServer("--cluster-enabled", "yes", "--cluster-port", "" + NodeEndpoints.findFreePort());
        startClusterService(server.getUri().replace("@", "-wrong@"));

        assertThatThrownBy(() -> joinProfiles(List.of(1L), "age"))
                .hasMessageStartingWith("A lookup failed")
                .hasMessageContaining("WRONGPASS")
                .hasMessageNotContaining("****");
    }

    @Test
    void aSilentConnectionIsReplacedBeforeTheLookupTimesOut() throws IOException {
        RedisServer server = startServer();
        server.runCommands("HSET p:1 age 1");
        startService("\"endpoints\": [\"" + server.getUri() + "\"]", Map.of("lookup.timeout", "25s"));
        assertThat(joinProfiles(List.of(1L), "age")).containsExactly(List.of(1L));
        RedisServer successor = startServer();

        server.runCommands("CONFIG SET port " + NodeEndpoints.findFreePort());
        server.pauseProcess();
        successor.runCommands("HSET p:1 age 2\nCONFIG SET port " + server.port);

        assertThat(joinProfiles(List.of(1L), "age")).containsExactly(List.of(2L));
    }

    @Test
    void undeclaredValuesAreNotTransferred() throws IOException {
        RedisServer server = startServerAndService();
        server.runCommands("HSET p:1 undeclared x");

        assertThat(joinProfiles(List.of(1L, 2L), "id")).containsExactly(List.of(1L));
        assertThat(joinProfiles(List.of(1L, 2L), "id", "age")).containsExactly(Arrays.asList(1L, null));
        assertThat(server.runCommands("INFO commandstats")).contains("hget:").doesNotContain("hgetall");
    }

    @Test
    void aRequestLeavesTheKeysBeyondItsBudgetUnprocessed() throws IOException {
        startServerAndService()
                .runCommands(
                        "EVAL \"for key = 1, 3 do redis.call('HSET', 'p:' .. key, 'name', string.rep('x', 3e6)) end\" 0");
        waitUntil("the client's classes are loaded", this::canLookUp);
        Projection projection = new Projection("profiles", Type.BIGINT, List.of(new Column("name", Type.VARCHAR)));
        try (RedisSource source = new RedisSource(configuration, MAX_IN_FLIGHT_BYTES);
                OperatorHarness harness = new OperatorHarness(16);
                MemoryContext memory = MemoryPool.UNLIMITED.createContext()) {
            Batch keys = harness.createBatch(List.of(Type.BIGINT), List.of(List.of(1L), List.of(2L), List.of(3L)));

            LookupResult result = source.fetchRows(
                            new LookupRequest(projection, 0, true), keys, memory, Duration.ofSeconds(30))
                    .join();

            assertThat(result.getStatus(0)).isEqualTo(LookupResult.FOUND);
            assertThat(result.getStatus(1)).isEqualTo(LookupResult.UNPROCESSED);
        }
        assertThat(joinProfiles(List.of(1L, 2L, 3L, 4L), "name"))
                .extracting(row -> row.getFirst().toString().length())
                .containsExactly(3_000_000, 3_000_000, 3_000_000);
    }
}

package dev.zaffre.lookup.redis;

import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.lettuce.core.cluster.api.StatefulRedisClusterConnection;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Promotes a replica of a Redis Cluster without the knowledge of its primary. */
@EnabledIf(value = RedisServer.IS_INSTALLED, disabledReason = "redis-server must be on PATH")
@Tag("slow")
class RedisTakeoverTest extends RedisSourceFixture {
    @Test
    void aPrimaryThatIsUnawareOfATakeoverIsNotRead() throws IOException {
        startCluster(1);
        RedisServer replica = startReplica();
        connectToPrimary();

        assertTakeoverIsNoticed(replica);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTakeoverByARestartedReplicaIsNoticed(boolean looksUpDuringRestart) throws IOException {
        startCluster(1);
        RedisServer replica = startReplica();
        connectToPrimary();

        replica.close();
        if (looksUpDuringRestart) {
            waitUntil("a lookup succeeds without the replica", this::canLookUp);
        }
        replica.start();
        waitUntil(
                "both nodes have received a PONG on a new link",
                () -> servers.stream()
                        .map(server -> server.runCommands("CLUSTER NODES"))
                        .allMatch(nodes -> !nodes.contains("disconnected") && !isAwaitingPong(nodes)));

        assertTakeoverIsNoticed(replica);
    }

    @Test
    void aTakeoverByAReplicaThatJoinedLaterIsNoticed() throws IOException {
        startCluster(1);
        connectToPrimary();

        assertTakeoverIsNoticed(startReplica());
    }

    @Test
    void aTakeoverByAReplicaWithASlowHandshakeIsNoticed() throws IOException {
        assertTakeoverAfterSlowHandshakeIsNoticed(/* connectsBeforeTakeover= */ true);
    }

    @Test
    void aTakeoverDuringASlowHandshakeIsNoticed() throws IOException {
        assertTakeoverAfterSlowHandshakeIsNoticed(/* connectsBeforeTakeover= */ false);
    }

    @Test
    void aReplicaWithAStalledHandshakeDoesNotFailTheLookupsOfItsPrimary() throws IOException {
        startCluster(1);
        connectToPrimary(Duration.ofSeconds(25));
        RedisServer replica = startReplica();
        try (DelayingProxy proxy = new DelayingProxy(replica.port, Duration.ZERO)) {
            proxy.halfOpenConnectionCount = Integer.MAX_VALUE;
            announceProxy(replica, proxy);
            servers.getFirst().runCommands("HSET p:1 age 1");

            assertThat(joinProfiles(List.of(1L), "age")).containsExactly(List.of(1L));
        }
    }

    @Test
    @ExpectedToFail(
            "A worker receives the same bytes as from a replica that is down, which must not fail the lookups of its primary")
    void aTakeoverBehindAStalledHandshakeIsNoticed() throws IOException {
        startCluster(1);
        connectToPrimary(Duration.ofSeconds(25));
        RedisServer replica = startReplica();
        try (DelayingProxy proxy = new DelayingProxy(replica.port, Duration.ZERO)) {
            proxy.halfOpenConnectionCount = Integer.MAX_VALUE;
            announceProxy(replica, proxy);

            assertTakeoverIsNoticed(replica);
        }
    }

    private void announceProxy(RedisServer replica, DelayingProxy proxy) {
        replica.runCommands("CONFIG SET cluster-announce-port " + proxy.getPort());
        waitUntil(
                "the primary lists the proxy",
                () -> servers.getFirst().runCommands("CLUSTER NODES").contains(":" + proxy.getPort() + "@"));
    }

    private void assertTakeoverAfterSlowHandshakeIsNoticed(boolean connectsBeforeTakeover) throws IOException {
        startCluster(1);
        // A timeout counts as a noticed takeover, so a loaded machine must not reach one during the handshake.
        connectToPrimary(Duration.ofSeconds(connectsBeforeTakeover ? 3 : 25));
        RedisServer replica = startReplica();
        try (DelayingProxy proxy = new DelayingProxy(replica.port, Duration.ofMillis(2500))) {
            announceProxy(replica, proxy);
            if (connectsBeforeTakeover) {
                waitUntil(
                        "the worker has asked the replica twice",
                        () -> canLookUp() && proxy.countRequests("NODES") >= 2);
            }

            assertTakeoverIsNoticed(replica);
        }
    }

    @Test
    void aSilentReplicaDelaysOneCallAndIsAskedAgainOnceItAnswers() throws IOException {
        startCluster(1);
        connectToPrimary();
        RedisServer server = servers.getFirst();
        try (RedisClient client = RedisClient.create()) {
            ReplicaConnection replica = new ReplicaConnection(
                    client,
                    RedisURI.builder(RedisURI.create(server.getUri()))
                            .withTimeout(Duration.ofSeconds(30))
                            .build());
            BooleanSupplier isAnswered = () -> replica.fetchView(Duration.ZERO)
                    .handle((_, failure) -> failure == null)
                    .join();
            waitUntil("the replica answers", isAnswered::getAsBoolean);
            server.pauseProcess();

            assertThat(isAnswered.getAsBoolean()).isFalse();
            assertThat(replica.fetchView(Duration.ZERO)).isCompletedExceptionally();

            server.resumeProcess();
            waitUntil("the replica answers again", isAnswered::getAsBoolean);
        }
    }

    @Test
    void aHandshakeIsAwaitedWhileEachOfItsStepsIsAnswered() throws IOException {
        startCluster(1);
        connectToPrimary();
        RedisServer server = servers.getFirst();
        try (RedisClient client = RedisClient.create();
                DelayingProxy proxy = new DelayingProxy(server.port, Duration.ZERO)) {
            proxy.requestDelay = Duration.ofMillis(550);
            RedisURI uri = RedisURI.builder(RedisURI.create(server.getUri()))
                    .withPort(proxy.getPort())
                    .build();

            waitUntil("the first call on a new connection is answered", () -> {
                try (ReplicaConnection replica = new ReplicaConnection(client, uri)) {
                    return replica.fetchView(Duration.ZERO)
                            .handle((_, failure) -> failure == null)
                            .join();
                }
            });
        }
    }

    @Test
    void aRemovedReplicaIsDisconnectedWhileTheOthersStayConnected() throws IOException {
        startCluster(1);
        RedisServer removed = startReplica();
        RedisServer remaining = startReplica();
        connectToPrimary();
        waitUntil(
                "the worker is connected to both replicas",
                () -> canLookUp() && hasPollingClient(removed) && hasPollingClient(remaining));

        servers.getFirst().runCommands("CLUSTER FORGET " + removed.runCommands("CLUSTER MYID"));

        waitUntil(
                "the worker is connected only to the remaining replica",
                () -> canLookUp() && !hasPollingClient(removed) && hasPollingClient(remaining));
    }

    @Test
    void keysAreSampledWhileAReplicaIsDown() throws IOException {
        startCluster(1);
        RedisServer replica = startReplica();
        connectToPrimary();
        servers.getFirst().runCommands("HSET p:1 age 1");
        replica.close();

        try (RedisConnector connector = new RedisConnector(configuration, 1 << 20)) {
            KeySampler sampler = new KeySampler(
                    connector.getConnection().join().connection(),
                    configuration.tables().getFirst());
            assertThat(sampler.findKey().join()).hasSize(1);
        }
    }

    @Test
    void keysAreSampledAfterThePollingConnectionHasClosed() throws IOException {
        startCluster(1);
        connectToPrimary();
        servers.getFirst().runCommands("HSET p:1 age 1");

        try (RedisConnector connector = new RedisConnector(configuration, 1 << 20)) {
            var connection = (StatefulRedisClusterConnection<byte[], byte[]>)
                    connector.getConnection().join().connection();
            var pollingConnection = connection.getConnection(
                    connection.getPartitions().getPartition(0).getNodeId());
            servers.getFirst()
                    .runCommands("CLIENT KILL ID " + pollingConnection.sync().clientId());
            waitUntil("the connection has closed", () -> !pollingConnection.isOpen());

            assertThat(new KeySampler(connection, configuration.tables().getFirst())
                            .findKey()
                            .join())
                    .hasSize(1);
        }
    }

    private static boolean hasPollingClient(RedisServer server) {
        return server.runCommands("CLIENT LIST").contains("cmd=cluster|nodes");
    }

    private void connectToPrimary() throws IOException {
        connectToPrimary(Duration.ofSeconds(1));
    }

    private void connectToPrimary(Duration lookupTimeout) throws IOException {
        startService(
                "\"cluster\": true, \"endpoints\": [\"" + servers.getFirst().getUri() + "\"]",
                Map.of("lookup.timeout", lookupTimeout.toSeconds() + "s"));
        waitUntil("a lookup succeeds", this::canLookUp);
    }

    private void assertTakeoverIsNoticed(RedisServer replica) {
        RedisServer former = servers.getFirst();
        takeOverUnnoticed(replica);

        assertThat(servers).allMatch(server -> server.runCommands("ROLE").startsWith("master"));
        former.runCommands("HSET p:1 age 1");
        try {
            assertThat(joinProfiles(List.of(1L), "age")).isEmpty();
        } catch (ZaffreException e) {
            // A new connection may adopt the topology of either node.
            assertThat(e.getCode()).isEqualTo(ErrorCode.LOOKUP_FAILED);
        }
    }
}

package dev.zaffre.lookup.redis;

import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.lookup.LookupService;
import dev.zaffre.lookup.LookupSettings;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.testing.NodeEndpoints;
import dev.zaffre.testing.OperatorHarness;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** Starts real servers and the lookup service of a worker, and stops them after each test. */
abstract class RedisSourceFixture {
    private static final String TABLES = """
            "tables": [
              {"name": "profiles", "key_column": "id", "key_prefix": "p:", "columns": {
                "id": "BIGINT", "name": "VARCHAR", "age": "tinyint", "spend": "DECIMAL(20, 2)", "score": "DOUBLE",
                "active": "BOOLEAN", "born": "DATE", "seen": "TIMESTAMP", "photo": "VARBINARY"}},
              {"name": "cities", "key_column": "code", "key_prefix": "", "columns": {"code": "VARCHAR", "zip": "INT"}}]
            """;
    static final int SLOT_COUNT = 16_384;

    final List<RedisServer> servers = new ArrayList<>();

    @TempDir
    Path directory;

    RedisConfiguration configuration;
    LookupService service;

    @AfterEach
    void stopServers() {
        service.close();
        servers.forEach(RedisServer::close);
    }

    void startClusterService(String uri) throws IOException {
        startService("\"cluster\": true, \"endpoints\": [\"" + uri + "\"]", Map.of("lookup.timeout", "25s"));
    }

    void startCluster(int nodeCount) throws IOException {
        for (int index = 0; index < nodeCount; index++) {
            startClusterNode()
                    .runCommands("CLUSTER ADDSLOTSRANGE %d %d"
                            .formatted(SLOT_COUNT * index / nodeCount, SLOT_COUNT * (index + 1) / nodeCount - 1));
        }
        waitUntil(
                "the cluster serves",
                () -> servers.stream()
                        .allMatch(server -> server.runCommands("CLUSTER INFO").contains("cluster_state:ok")));
    }

    RedisServer startClusterNode() throws IOException {
        int busPort = NodeEndpoints.findFreePort();
        RedisServer server = startServer(
                "--cluster-enabled", "yes", "--cluster-port", "" + busPort, "--enable-debug-command", "local");
        if (servers.size() > 1) {
            servers.getFirst().runCommands("CLUSTER MEET 127.0.0.1 " + server.port + " " + busPort);
        }
        return server;
    }

    RedisServer startReplica() throws IOException {
        RedisServer primary = servers.getFirst();
        RedisServer replica = startClusterNode();
        String replication = "CLUSTER REPLICATE " + primary.runCommands("CLUSTER MYID");
        waitUntil(
                "the replica knows its primary",
                () -> replica.runCommands(replication).contains("OK"));
        waitUntil(
                "the primary knows its replica",
                () -> primary.runCommands("CLUSTER NODES").contains("slave"));
        return replica;
    }

    /** The fifth field of CLUSTER NODES is the time of an unanswered PING, or 0. */
    static boolean isAwaitingPong(String nodes) {
        return nodes.lines().anyMatch(line -> !line.contains("myself") && line.matches("(\\S+ ){4}[1-9].*"));
    }

    /** Promotes {@code replica} without the knowledge of its primary. */
    void takeOverUnnoticed(RedisServer replica) {
        // Both nodes drop PONG messages, which announce a takeover. A node sends no PING while one is unanswered.
        servers.forEach(server ->
                server.runCommands("CONFIG SET cluster-node-timeout 600000\nDEBUG DROP-CLUSTER-PACKET-FILTER 1"));
        waitUntil(
                "both nodes await a PONG",
                () -> servers.stream().allMatch(server -> isAwaitingPong(server.runCommands("CLUSTER NODES"))));
        replica.runCommands("CLUSTER FAILOVER TAKEOVER");
    }

    RedisServer startServer(String... options) throws IOException {
        servers.add(new RedisServer(directory, options));
        return servers.getLast();
    }

    RedisServer startServerAndService() throws IOException {
        RedisServer server = startServer();
        startService("\"endpoints\": [\"" + server.getUri() + "\"]", Map.of());
        return server;
    }

    void startService(String fields, Map<String, String> settings) throws IOException {
        configuration = RedisConfiguration.read(
                Files.writeString(directory.resolve("redis.json"), "{" + fields + ", " + TABLES + "}"));
        service = new LookupService(
                new RedisSource(configuration, new Configuration(settings).get(LookupSettings.MAX_IN_FLIGHT_BYTES)),
                new Configuration(settings),
                new Metrics(),
                new MemoryPool("worker.cache_limit", 64 << 20));
    }

    boolean canLookUp() {
        try {
            return joinProfiles(List.of(0L), "name").isEmpty();
        } catch (ZaffreException _) {
            return false;
        }
    }

    void assertLookupFails(List<Long> keys, String columnName, String messagePart) {
        assertThatThrownBy(() -> joinProfiles(keys, columnName))
                .isInstanceOfSatisfying(
                        ZaffreException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.LOOKUP_FAILED))
                .hasMessageContaining(messagePart)
                .hasMessageNotContaining(RedisServer.PASSWORD);
    }

    List<List<Object>> joinProfiles(List<Long> keys, String... columnNames) {
        return runJoin(configuration.tables().getFirst(), Type.BIGINT, keys, columnNames);
    }

    /** Runs a new query with an inner join that emits {@code columnNames}. */
    List<List<Object>> runJoin(RedisTable table, Type keyType, List<?> keys, String... columnNames) {
        List<Column> columns = Arrays.stream(columnNames)
                .flatMap(name ->
                        table.columns().stream().filter(column -> column.name().equals(name)))
                .toList();
        PlanNode input = new PlanNode.Values(List.of(keyType), List.of());
        List<Integer> outputs = IntStream.range(0, columns.size()).boxed().toList();
        PlanNode.LookupJoin join = new PlanNode.LookupJoin(
                input, JoinType.INNER, table.name(), 0, columns, null, List.of(), outputs, false);
        try (OperatorHarness harness = new OperatorHarness(1024)) {
            OperatorFactory factory = service.createJoinFactory(join, harness.getFragment());
            try {
                List<? extends List<?>> rows = keys.stream().map(List::of).toList();
                return harness.run(OperatorHarness.createSource(List.of(keyType), rows), factory);
            } finally {
                factory.close();
            }
        }
    }
}

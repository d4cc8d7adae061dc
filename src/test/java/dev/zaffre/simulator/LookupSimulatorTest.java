package dev.zaffre.simulator;

import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.Metrics;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.lookup.LookupCatalog;
import dev.zaffre.lookup.LookupService;
import dev.zaffre.lookup.source.ChangeRequest;
import dev.zaffre.lookup.source.Changes;
import dev.zaffre.lookup.source.LookupRequest;
import dev.zaffre.lookup.source.LookupResult;
import dev.zaffre.lookup.source.LookupSource;
import dev.zaffre.lookup.source.Projection;
import dev.zaffre.lookup.source.SimulatorSource;
import dev.zaffre.lookup.source.StreamPosition;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.testing.OperatorHarness;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LookupSimulatorTest {
    private static final int ROW_COUNT = 20_000;
    private static final Column ID = new Column("id", Type.BIGINT);
    private static final Column NAME = new Column("name", Type.VARCHAR);
    private static final Column SEGMENT = new Column("segment", Type.VARCHAR);

    @TempDir
    static Path dataDirectory;

    private final Transport transport = TestNodes.startTransport("worker");
    private final List<LookupSimulator> shards = new ArrayList<>();
    private final MemoryContext memory = new MemoryPool("test", 256 << 20).createContext();
    private LookupService service;

    @BeforeAll
    static void writeTables() throws Exception {
        String rows = "SELECT 2 * i AS id, 'name_' || (2 * i) AS name, 's' || nullif(i % 3, 0) AS segment FROM range("
                + ROW_COUNT + ") t(i)";
        Map<String, String> queriesByTable = Map.of(
                "profiles",
                rows + " UNION ALL SELECT NULL, NULL, NULL FROM range(2)",
                "updated",
                "SELECT 0::BIGINT AS id, 'renamed' AS name",
                "wide",
                "SELECT i AS id, repeat('x', 100000) || i AS name FROM range(100) t(i)",
                "empty",
                rows + " WHERE false");
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:")) {
            for (Map.Entry<String, String> entry : queriesByTable.entrySet()) {
                Path file = Files.createDirectory(dataDirectory.resolve(entry.getKey()))
                        .resolve("data.parquet");
                connection
                        .createStatement()
                        .execute("COPY (%s) TO '%s' (ROW_GROUP_SIZE 4096)".formatted(entry.getValue(), file));
            }
        }
    }

    @AfterEach
    void stopNodes() {
        if (service != null) {
            service.close();
        }
        transport.close();
        shards.forEach(LookupSimulator::close);
        memory.close();
    }

    @ParameterizedTest
    @CsvSource({
        "1, latency, 0",
        "3, jitter, 20ms",
        "2, outlier_rate, 0.3",
        "2, error_rate, 0.3",
        "2, partial_rate, 0.7",
        "1, max_keys_per_second, 50000"
    })
    void joinIsExactUnderInjectedFaults(int shardCount, String setting, String value) {
        startShards("profiles:ID", shardCount, Map.of("lookup_simulator." + setting, value));
        startService(Map.of());
        List<Long> keys = LongStream.range(0, ROW_COUNT).boxed().toList();
        List<List<Object>> expected = keys.stream()
                .map(key -> key % 2 == 1
                        ? Arrays.<Object>asList(null, null, null)
                        : Arrays.<Object>asList(key / 2 % 3 == 0 ? null : "s" + key / 2 % 3, "name_" + key, key))
                .toList();
        for (int run = 0; run < 2; run++) {
            assertThat(runJoin("profiles", Type.BIGINT, keys, SEGMENT, NAME, ID))
                    .isEqualTo(expected);
        }
    }

    @Test
    void servesStringKeys() {
        startShards("profiles:name", 2, Map.of());
        startService(Map.of());
        assertThat(runJoin("profiles", Type.VARCHAR, List.of("name_8", "name_7", "", "name_8"), ID))
                .extracting(List::getFirst)
                .containsExactly(8L, null, null, 8L);
    }

    @Test
    void servesAnEmptyTable() {
        startShards("empty:id", 1, Map.of());
        startService(Map.of());
        assertThat(runJoin("empty", Type.BIGINT, List.of(0L), NAME))
                .extracting(List::getFirst)
                .containsOnlyNulls();
    }

    @Test
    void deliversWideRowsInSeveralResponses() {
        startShards("wide:id", 1, Map.of());
        startService(Map.of());
        List<Long> keys = LongStream.range(0, 100).boxed().toList();
        assertThat(runJoin("wide", Type.BIGINT, keys, NAME))
                .isEqualTo(keys.stream()
                        .map(key -> List.of("x".repeat(100_000) + key))
                        .toList());
    }

    @Test
    void restartWithOtherDataInvalidatesTheCache(@TempDir Path newDirectory) throws Exception {
        startShards("profiles:id", 1, Map.of());
        startService(Map.of());
        assertThat(runJoin("profiles", Type.BIGINT, List.of(0L), NAME)).containsExactly(List.of("name_0"));

        int port = shards.getFirst().getRpcAddress().port();
        shards.removeFirst().close();
        Files.copy(dataDirectory.resolve("updated/data.parquet"), newDirectory.resolve("profiles.parquet"));
        shards.add(new LookupSimulator(
                TestNodes.createOptions("store", port, null, Map.of()), newDirectory, List.of("profiles:id"), 0, 1));

        assertThat(runJoin("profiles", Type.BIGINT, List.of(0L), NAME)).containsExactly(List.of("renamed"));
    }

    @Test
    void storeThatIsSlowerThanTheHedgeDelayGivesResults() {
        startShards("profiles:id", 1, Map.of("lookup_simulator.latency", "500ms"));
        startService(Map.of("lookup.hedge_delay", "50ms"));
        assertThat(runJoin("profiles", Type.BIGINT, List.of(2L), NAME)).containsExactly(List.of("name_2"));
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void unresponsiveOrStoppedStoreFailsTheQuery(boolean isStopped) {
        startShards("profiles:id", 1, Map.of("lookup_simulator.latency", "1h"));
        startService(Map.of("lookup.timeout", "300ms"));
        if (isStopped) {
            shards.removeFirst().close();
        }
        assertThatThrownBy(() -> runJoin("profiles", Type.BIGINT, List.of(2L), NAME))
                .hasMessageContaining("lookup.timeout");
    }

    @Test
    void refusesRequestsThatDoNotFitTheTable() {
        startShards("profiles:id", 1, Map.of());
        startService(Map.of());
        assertThatThrownBy(() -> runJoin("other", Type.BIGINT, List.of(1L), NAME))
                .hasMessageContaining("Unknown lookup table other");
        assertThatThrownBy(() -> runJoin("profiles", Type.VARCHAR, List.of("1"), NAME))
                .hasMessageContaining("keys of type BIGINT");
        assertThatThrownBy(() -> runJoin("profiles", Type.BIGINT, List.of(1L), new Column("name", Type.DATE)))
                .hasMessageContaining("no column name of type DATE");
    }

    @Test
    void endpointsInTheWrongOrderAreAnErrorInsteadOfAbsentKeys() {
        startShards("profiles:id", 2, Map.of());
        shards.add(shards.removeFirst());
        startService(Map.of());
        assertThatThrownBy(() -> runJoin("profiles", Type.BIGINT, List.of(2L), NAME))
                .hasMessageContaining("lookup.endpoints");
    }

    @ParameterizedTest
    @CsvSource({"1001, 1, expected 1 to 1000", "3, , NULL key"})
    void refusesTooManyKeysAndNullKeys(int keyCount, Long key, String expectedMessage) {
        startShards("profiles:id", 1, Map.of());
        SimulatorSource source = createSource();
        LookupRequest request = new LookupRequest(new Projection("profiles", Type.BIGINT, List.of()), 0, true);
        try (OperatorHarness harness = new OperatorHarness(4096)) {
            Batch keys = harness.createBatch(
                    List.of(Type.BIGINT),
                    IntStream.range(0, keyCount)
                            .mapToObj(_ -> Arrays.asList(key))
                            .toList());
            assertThatThrownBy(source.fetchRows(
                            request, keys, harness.getFragment().memory(), Duration.ofSeconds(30))::join)
                    .hasMessageContaining(expectedMessage);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "profiles:segment, duplicate key segment = s",
        "profiles:missing, no key column missing",
        "missing:id, has no directory",
        "profiles, expected NAME:KEY_COLUMN"
    })
    void invalidTableIsAStartupError(String tableSpec, String expectedMessage) {
        assertThatThrownBy(() -> startShards(tableSpec, 1, Map.of())).hasMessageContaining(expectedMessage);
    }

    @Test
    void catalogSumsTheShardsAndOutlivesThem() {
        startShards("profiles:ID", 2, Map.of());
        try (LookupCatalog catalog = new LookupCatalog(transport, createConfiguration(Map.of()))) {
            waitUntil("the catalog is ready", catalog::isReady);
            List<TableSchema> tables = catalog.listTables();
            shards.removeFirst().close();

            assertThat(catalog.listTables()).isSameAs(tables).hasSize(1);
            assertThat(tables.getFirst())
                    .extracting(TableSchema::name, TableSchema::lookupKey, TableSchema::rowCount)
                    .containsExactly("profiles", "id", (long) ROW_COUNT);
            assertThat(tables.getFirst().columns())
                    .extracting(column -> new Column(column.name(), column.type()))
                    .containsExactly(ID, NAME, SEGMENT);
        }
    }

    @Test
    void streamsTheUpdatedKeysInOrder() {
        startShards("profiles:name", 1, Map.of());
        startService(Map.of());
        Changes first = fetchChanges(0, null);
        assertThat(first.isGap()).isTrue();
        assertThat(fetchChanges(0, first.barrier()).keys().rowCount()).isZero();
        assertThat(runJoin("profiles", Type.VARCHAR, List.of("name_8"), ID)).containsExactly(List.of(8L));

        for (String key : List.of("name_8", "name_2", "name_8")) {
            assertThat(shards.getFirst().updateRow("profiles", key)).isTrue();
        }
        assertThat(shards.getFirst().updateRow("profiles", "name_7")).isFalse();

        Changes changes = fetchChanges(0, first.barrier());
        assertThat(listKeys(changes)).containsExactly("name_8", "name_2", "name_8");
        assertThat(changes.barrier())
                .isEqualTo(new StreamPosition(first.barrier().epoch(), 3));
        assertThat(runJoin("profiles", Type.VARCHAR, List.of("name_8", "name_2", "name_4"), ID))
                .containsExactly(List.of(10L), List.of(3L), List.of(4L));
    }

    @Test
    void aSubscriberGetsTheRowOfEachChangeOnce() {
        startShards("profiles:name", 1, Map.of());
        ChangeRequest request = new ChangeRequest(
                "profiles", Type.VARCHAR, 0, fetchChanges(0, null).barrier(), List.of(ID), 7);
        List<List<Object>> rows = new ArrayList<>();
        for (String key : List.of("name_8", "name_2")) {
            shards.getFirst().updateRow("profiles", key);
            Batch batch = createSource()
                    .fetchChanges(request, memory, Duration.ofSeconds(30))
                    .join()
                    .rows();
            IntStream.range(0, batch.rowCount()).forEach(row -> rows.add(JavaValues.getRow(batch, row)));
        }
        assertThat(rows)
                .containsExactly(
                        List.of(9L, (long) LookupResult.FOUND),
                        Arrays.asList(null, (long) LookupResult.UNPROCESSED),
                        List.of(3L, (long) LookupResult.FOUND));
    }

    @Test
    void reportsAGapForAnotherEpochOrAPositionThatIsNotRetained() {
        startShards("profiles:name", 1, Map.of());
        StreamPosition start = fetchChanges(0, null).barrier();
        assertThat(fetchChanges(0, new StreamPosition("other", 0)).isGap()).isTrue();
        for (int index = 0; index <= LookupSource.RETAINED_CHANGE_COUNT; index++) {
            shards.getFirst().updateRow("profiles", index == 1 ? "name_2" : "name_0");
        }
        assertThat(fetchChanges(0, start).isGap()).isTrue();
        assertThat(listKeys(fetchChanges(0, new StreamPosition(start.epoch(), 1))))
                .hasSize(LookupSource.RETAINED_CHANGE_COUNT)
                .startsWith("name_2", "name_0");
    }

    @Test
    void updateRateChangesRowsOfEveryShard() {
        startShards("profiles:name", 2, Map.of("lookup_simulator.update_rate", "2000"));
        startService(Map.of());
        for (int shardIndex : List.of(0, 1)) {
            StreamPosition start = fetchChanges(shardIndex, null).barrier();
            waitUntil(
                    "a row has changed",
                    () -> !listKeys(fetchChanges(shardIndex, start)).isEmpty());
            String key = (String) listKeys(fetchChanges(shardIndex, start)).getFirst();
            assertThat((Long) runJoin("profiles", Type.VARCHAR, List.of(key), ID)
                            .getFirst()
                            .getFirst())
                    .isGreaterThan(Long.parseLong(key.substring("name_".length())));
        }
    }

    @Test
    void aRetryThatTimesOutNearItsDeadlineFailsNoOtherCall() {
        startShards("profiles:name", 1, Map.of("lookup_simulator.latency", "500ms"));
        SimulatorSource source = createSource();
        ChangeRequest request = new ChangeRequest("profiles", Type.VARCHAR, 0, null);

        var otherCall = source.fetchChanges(request, memory, Duration.ofSeconds(30));
        assertThatThrownBy(source.fetchChanges(request, memory, Duration.ofMillis(1))::join)
                .hasMessageContaining("No response");

        assertThat(otherCall.join().barrier()).isNotNull();
    }

    @Test
    void aConnectionThatIsSilentForAFullTimeoutIsClosed() {
        startShards("profiles:name", 1, Map.of("lookup_simulator.latency", "60s"));
        var connection = transport.connect(shards.getFirst().getRpcAddress());
        waitUntil("the connection is established", connection::wasEstablished);
        ChangeRequest request = new ChangeRequest("profiles", Type.VARCHAR, 0, null);

        assertThatThrownBy(createSource().fetchChanges(request, memory, Duration.ofMillis(50))::join)
                .hasMessageContaining("No response");

        assertThat(connection.isOpen()).isFalse();
    }

    private SimulatorSource createSource() {
        return new SimulatorSource(
                transport, shards.stream().map(LookupSimulator::getRpcAddress).toList());
    }

    private Changes fetchChanges(int shardIndex, StreamPosition start) {
        return createSource()
                .fetchChanges(
                        new ChangeRequest("profiles", Type.VARCHAR, shardIndex, start), memory, Duration.ofSeconds(30))
                .join();
    }

    private static List<Object> listKeys(Changes changes) {
        return IntStream.range(0, changes.keys().rowCount())
                .mapToObj(row -> JavaValues.get(changes.keys().getColumn(0), row))
                .toList();
    }

    private void startShards(String tableSpec, int shardCount, Map<String, String> settings) {
        Map<String, String> values = new HashMap<>(settings);
        values.put("node.cpu_count", "2");
        for (int index = 0; index < shardCount; index++) {
            shards.add(new LookupSimulator(
                    TestNodes.createOptions("store-" + index, values),
                    dataDirectory,
                    List.of(tableSpec),
                    index,
                    shardCount));
        }
    }

    private void startService(Map<String, String> settings) {
        service = new LookupService(
                transport,
                createConfiguration(settings),
                new Metrics(),
                new MemoryPool("worker.cache_limit", 64 << 20));
    }

    private Configuration createConfiguration(Map<String, String> settings) {
        Map<String, String> values = new HashMap<>(settings);
        values.put(
                "lookup.endpoints",
                shards.stream().map(shard -> shard.getRpcAddress().toString()).collect(Collectors.joining(",")));
        return new Configuration(values);
    }

    /** Returns {@code columns} of a left join. */
    private List<List<Object>> runJoin(String tableName, Type keyType, List<?> keys, Column... columns) {
        PlanNode input = new PlanNode.Values(List.of(keyType), List.of());
        List<Integer> outputs = IntStream.range(0, columns.length).boxed().toList();
        PlanNode.LookupJoin join = new PlanNode.LookupJoin(
                input, JoinType.LEFT, tableName, 0, List.of(columns), null, List.of(), outputs, false);
        try (OperatorHarness harness = new OperatorHarness(4096)) {
            OperatorFactory factory = service.createJoinFactory(join, harness.getFragment());
            try {
                return harness.run(
                        OperatorHarness.createSource(
                                List.of(keyType), keys.stream().map(List::of).toList()),
                        factory);
            } finally {
                factory.close();
            }
        }
    }
}

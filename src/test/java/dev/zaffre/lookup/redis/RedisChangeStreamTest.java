package dev.zaffre.lookup.redis;

import static dev.zaffre.testing.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.lookup.source.ChangeRequest;
import dev.zaffre.lookup.source.Changes;
import dev.zaffre.lookup.source.LookupRequest;
import dev.zaffre.lookup.source.LookupResult;
import dev.zaffre.lookup.source.Projection;
import dev.zaffre.lookup.source.StreamPosition;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.lettuce.core.ScriptOutputType;
import io.lettuce.core.api.sync.RedisCommands;
import io.lettuce.core.cluster.SlotHash;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledIf(RedisServer.IS_INSTALLED)
@Tag("slow")
class RedisChangeStreamTest extends RedisSourceFixture {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private final MemoryContext memory = new MemoryPool("test", 256 << 20).createContext();
    private RedisSource source;
    /** The last barrier of the table {@code profiles}. */
    private StreamPosition position;

    private String serverSetId;

    @AfterEach
    void closeSource() {
        source.close();
        memory.close();
    }

    @Test
    void reportsInsertedUpdatedDeletedExpiredAndEvictedKeys() throws IOException {
        RedisServer server = startTrackedServer();
        StreamPosition cityPosition = fetchChanges("cities", Type.VARCHAR, null).barrier();
        server.runCommands("HSET p:1 name a\nHSET p:-2 name b\nHSET p:x name c\nHSET oslo zip 1");
        assertThat(listChangedKeys()).containsExactly(1L, -2L);
        assertThat(listKeys(fetchChanges("cities", Type.VARCHAR, cityPosition)))
                .containsExactly("p:1", "p:-2", "p:x", "oslo");
        assertThat(listChangedKeys()).isEmpty();

        server.runCommands("HDEL p:1 name\nRENAME p:-2 p:3");
        assertThat(listChangedKeys()).containsExactlyInAnyOrder(1L, -2L, 3L);
        server.runCommands("PEXPIRE p:3 100000");
        assertThat(listChangedKeys()).containsExactly(3L);
        server.runCommands("CONFIG SET maxmemory-policy allkeys-random maxmemory 1\nPING\nCONFIG SET maxmemory 0");
        assertThat(listChangedKeys()).containsExactly(3L);
    }

    @ParameterizedTest
    @CsvSource({"p:, 0, true", "q:, 0, false", "p:, 1, false"})
    void nodesShareRowsOnlyIfTheyReadTheSameKeys(String keyPrefix, int database, boolean isShared) throws IOException {
        RedisServer server = startTrackedServer();
        String firstServerSetId = serverSetId;
        RedisTable table = configuration.tables().getFirst();
        source.close();
        source = new RedisSource(
                new RedisConfiguration(
                        List.of(RedisURI.create(server.getUri() + "/" + database)),
                        /* cluster= */ false,
                        /* allowReplica= */ false,
                        null,
                        List.of(new RedisTable(table.name(), table.keyColumn(), keyPrefix, table.columns(), 7))),
                64 << 20);
        openStream();

        assertThat(serverSetId.equals(firstServerSetId)).isEqualTo(isShared);
        assertThat(fetchRows(1).expiryNanos()).isNull();
        serverSetId = firstServerSetId;
        assertThat(fetchRows(1).expiryNanos() == null).isEqualTo(isShared);
    }

    @Test
    void aBarrierFollowsEveryConfirmedWrite() throws IOException {
        RedisServer server = startTrackedServer("--io-threads", "2");
        try (RedisClient client = RedisClient.create(server.getUri())) {
            RedisCommands<String, String> writer = client.connect().sync();
            for (long key = 0; key < 300; key++) {
                writer.hset("p:" + key, "name", "a");
                assertThat(listChangedKeys()).containsExactly(key);
            }
        }
    }

    @Test
    void changesWithoutKeysAndLostConnectionsAreGaps() throws IOException {
        RedisServer server = startTrackedServer("--enable-debug-command", "local");
        for (String commands : List.of(
                "FLUSHALL",
                "FLUSHDB ASYNC",
                "SWAPDB 0 1",
                "SWAPDB 0 1\nCONFIG RESETSTAT",
                "SWAPDB 0 1\nCONFIG RESETSTAT",
                "DEBUG RELOAD",
                "CLIENT KILL TYPE pubsub",
                "CONFIG SET client-output-buffer-limit 'pubsub 100kb 0 0'\nEVAL \"for i = 1, 30000 do redis.call('HSET', 'p:' .. i, 'a', 1) end\" 0")) {
            assertThat(listChangedKeys()).isEmpty();
            server.runCommands(commands);
            assertThat(fetchChanges("profiles", Type.BIGINT, position).isGap())
                    .as(commands)
                    .isTrue();
            openStream();
        }
    }

    @Test
    void aDemotedOrStoppedServerHasNoStreamUntilItReturns() throws IOException {
        RedisServer server = startTrackedServer();
        StreamPosition firstPosition = position;
        server.runCommands("REPLICAOF 127.0.0.1 " + startServer().port);
        assertThat(fetchChanges("profiles", Type.BIGINT, position)).isEqualTo(Changes.UNAVAILABLE);
        server.runCommands("REPLICAOF NO ONE");
        openStream();
        assertThat(position.epoch()).isNotEqualTo(firstPosition.epoch());

        server.pauseProcess();
        assertThat(fetchChanges("profiles", Type.BIGINT, position)).isEqualTo(Changes.UNAVAILABLE);
        server.resumeProcess();
        waitUntil(
                "the epoch continues",
                () -> !fetchChanges("profiles", Type.BIGINT, position).isGap());
    }

    /** Redis 8.8 reports -2 for a field that it returns in the millisecond of its expiry. */
    @Test
    void aFieldThatExpiresWhileItIsReadHasNoTimeToLiveLeft() throws IOException {
        RedisServer server = startTrackedServer();
        for (long[] fieldAndRowTtl : new long[][] {{-2, 0}, {-1, -1}, {70, 70}}) {
            assertThat(runStubbedScript(server, "HMGET = {'a', false}, HPTTL = {%d, -2}".formatted(fieldAndRowTtl[0])))
                    .startsWith("")
                    .endsWith(Arrays.asList("a", null))
                    .filteredOn(Long.class::isInstance)
                    .isEqualTo(fieldAndRowTtl[1] < 0 ? List.of() : List.of(fieldAndRowTtl[1]));
        }
    }

    /** Redis 8.8 and Valkey 9.1 count expired fields until they delete them. */
    @Test
    void aHashWhoseFieldsHaveAllExpiredIsAbsent() throws IOException {
        RedisServer server = startTrackedServer();
        assertThat(runStubbedScript(server, "HMGET = {false, false}, HLEN = 2, HKEYS = {}"))
                .containsExactly("", -2L);
        assertThat(runStubbedScript(server, "HMGET = {false, false}, HLEN = 2, HKEYS = {'other'}"))
                .containsExactly("", 0L, Arrays.asList(null, null));
    }

    @Test
    void aRowIsTrackedUntilItsTimeToLiveAndOnlyOnTheServerOfTheStream() throws IOException {
        RedisServer server = startTrackedServer();
        server.runCommands("HSET p:1 name a\nHSET p:2 name b\nHSET p:3 other c\nCONFIG RESETSTAT");
        assertThat(fetchRows(1, 2).expiryNanos()).isNull();
        assertThat(server.runCommands("INFO commandstats"))
                .contains("hget:calls=2,")
                .doesNotContain("hstrlen", "hlen", "pttl");

        server.runCommands("EXPIRE p:2 3600\nEXPIRE p:3 3600");
        LookupResult result = fetchRows(1, 2, 3, 4);
        assertThat(listStatuses(result))
                .containsExactly(LookupResult.FOUND, LookupResult.FOUND, LookupResult.FOUND, LookupResult.ABSENT);
        assertThat(listTrackedMinutes(result))
                .satisfiesExactly(
                        minutes -> assertThat(minutes).isGreaterThan(1_000_000),
                        minutes -> assertThat(minutes).isBetween(55L, 59L),
                        minutes -> assertThat(minutes).isBetween(55L, 59L),
                        minutes -> assertThat(minutes).isGreaterThan(1_000_000));

        if (server.runCommands("HEXPIRE p:1 600 FIELDS 1 name").strip().equals("1")) {
            assertThat(listTrackedMinutes(fetchRows(1)).getFirst()).isBetween(5L, 9L);
        }

        server.runCommands("SAVE");
        server.close();
        server.start();
        source.close();
        source = new RedisSource(configuration, 1 << 20);
        assertThat(listTrackedMinutes(fetchRows(1, 4))).containsOnly(0L);
    }

    @Test
    void aUserWhoMayOnlyReadHasNoStreamAndNoTrackedRows() throws IOException {
        RedisServer server = startTrackedServer();
        server.runCommands("HSET p:1 name a\nACL SETUSER default -@all +@read +acl");
        source.close();
        source = new RedisSource(configuration, 1 << 20);
        assertThat(fetchChanges("profiles", Type.BIGINT, null)).isEqualTo(Changes.UNAVAILABLE);
        assertThat(listStatuses(fetchRows(1, 2))).containsExactly(LookupResult.FOUND, LookupResult.ABSENT);
        assertThat(listTrackedMinutes(fetchRows(1, 2))).containsOnly(0L);

        server.runCommands("ACL SETUSER default resetchannels +client|tracking +eval_ro +info +ping +pttl");
        source.close();
        source = new RedisSource(configuration, 1 << 20);
        openStream();
        assertThat(fetchRows(1, 2).expiryNanos()).isNull();
    }

    @Test
    void aClusterReportsTheKeysOfAllPrimariesAndEachStepOfAMigrationAsAGap() throws IOException {
        startCluster(2);
        startClusterService(servers.getFirst().getUri());
        source = new RedisSource(configuration, 1 << 20);
        // These keys share a slot.
        long[] slotKeys = LongStream.range(100, 1_000_000)
                .filter(key -> SlotHash.getSlot("p:" + key) == 0)
                .limit(2)
                .toArray();
        long[] keys = LongStream.concat(LongStream.of(slotKeys), LongStream.range(0, 50))
                .toArray();
        RedisServer exporter = servers.getFirst();
        RedisServer importer = servers.getLast();
        waitUntil(
                "the configuration epochs differ",
                () -> !exporter.runCommands("CLUSTER NODES").matches("(?s).* 0 connected.* 0 connected.*"));
        openStream();
        exporter.runCommands(
                LongStream.of(keys).mapToObj(key -> "HSET p:" + key + " name a").collect(Collectors.joining("\n")));
        assertThat(listChangedKeys())
                .containsExactlyInAnyOrderElementsOf(LongStream.of(keys).boxed().toList());
        assertThat(fetchRows(keys).expiryNanos()).isNull();

        String importerId = importer.runCommands("CLUSTER MYID").strip();
        importer.runCommands("CLUSTER SETSLOT 0 IMPORTING "
                + exporter.runCommands("CLUSTER MYID").strip());
        exporter.runCommands("CLUSTER SETSLOT 0 MIGRATING " + importerId);
        assertThat(fetchChanges("profiles", Type.BIGINT, position).isGap()).isTrue();
        openStream();
        for (long key : slotKeys) {
            exporter.runCommands(
                    "MIGRATE 127.0.0.1 %d p:%d 0 5000 AUTH %s".formatted(importer.port, key, RedisServer.PASSWORD));
            assertThat(listChangedKeys()).containsOnly(key);
            assertThat(listStatuses(fetchRows(keys))).containsOnly(LookupResult.FOUND);
            assertThat(listTrackedMinutes(fetchRows(key))).containsOnly(0L);
        }
        List.of(importer, exporter).forEach(server -> server.runCommands("CLUSTER SETSLOT 0 NODE " + importerId));
        assertThat(fetchChanges("profiles", Type.BIGINT, position).isGap()).isTrue();
        openStream();
        waitUntil("the moved keys are tracked", () -> fetchRows(keys).expiryNanos() == null);
    }

    @Test
    void aTakeoverThatTheFormerPrimaryHasMissedEndsTheEpoch() throws IOException {
        startCluster(1);
        RedisServer primary = servers.getFirst();
        RedisServer replica = startReplica();
        startClusterService(primary.getUri());
        source = new RedisSource(configuration, 1 << 20);
        openStream();
        takeOverUnnoticed(replica);
        assertThat(fetchChanges("profiles", Type.BIGINT, position).isGap()).isTrue();

        primary.close();
        openStream();
        waitUntil(
                "the new primary accepts writes",
                () -> replica.runCommands("HSET p:1 name a").strip().equals("1"));
        assertThat(listChangedKeys()).containsExactly(1L);
    }

    /** Reads two fields of one key with the given replies, because the installed server may have no field expiry. */
    private static List<Object> runStubbedScript(RedisServer server, String repliesByCommand) throws IOException {
        String script = """
                local replies = {INFO = '# Keyspace subexpiry=1', %s}
                local redis = {pcall = function(command) return replies[command] end}
                local cmsgpack = {pack = function(reply) return reply end}
                --""".formatted(repliesByCommand)
                + Resources.toString(Resources.getResource(ScriptReply.class, "read-hashes.lua"), UTF_8);
        try (RedisClient client = RedisClient.create(server.getUri())) {
            return client.connect()
                    .sync()
                    .eval(script, ScriptOutputType.MULTI, new String[] {"p:1"}, "1000", "2", "name", "age");
        }
    }

    private RedisServer startTrackedServer(String... options) throws IOException {
        RedisServer server = startServer(options);
        startService("\"endpoints\": [\"" + server.getUri() + "\"]", Map.of());
        source = new RedisSource(configuration, 1 << 20);
        openStream();
        return server;
    }

    private void openStream() {
        waitUntil("the stream is available", () -> {
            Changes changes = fetchChanges("profiles", Type.BIGINT, null);
            position = changes.barrier();
            serverSetId = changes.serverSetId();
            return position != null;
        });
    }

    private Changes fetchChanges(String tableName, Type keyType, StreamPosition start) {
        return source.fetchChanges(new ChangeRequest(tableName, keyType, 0, start), memory, TIMEOUT)
                .join();
    }

    /** Returns the keys since the last call. */
    private List<Object> listChangedKeys() {
        Changes changes = fetchChanges("profiles", Type.BIGINT, position);
        assertThat(changes.isGap()).isFalse();
        position = changes.barrier();
        return listKeys(changes);
    }

    private LookupResult fetchRows(long... keys) {
        VectorBuilder builder = new VectorBuilder(Type.BIGINT, memory);
        LongStream.of(keys).forEach(builder::appendLong);
        Projection projection = new Projection("profiles", Type.BIGINT, List.of(new Column("name", Type.VARCHAR)));
        LookupRequest request = new LookupRequest(projection, 0, true, System.nanoTime(), serverSetId);
        return source.fetchRows(request, new Batch(keys.length, List.of(builder.build())), memory, TIMEOUT)
                .join();
    }

    private static List<Object> listKeys(Changes changes) {
        return IntStream.range(0, changes.keys().rowCount())
                .mapToObj(row -> JavaValues.get(changes.keys().getColumn(0), row))
                .toList();
    }

    private static List<Integer> listStatuses(LookupResult result) {
        return IntStream.range(0, result.rows().rowCount())
                .mapToObj(row -> (int) result.getStatus(row))
                .toList();
    }

    private static List<Long> listTrackedMinutes(LookupResult result) {
        return LongStream.of(result.expiryNanos())
                .mapToObj(nanos -> Duration.ofNanos(nanos - System.nanoTime()).toMinutes())
                .toList();
    }
}

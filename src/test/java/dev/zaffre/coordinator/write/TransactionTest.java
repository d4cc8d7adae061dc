package dev.zaffre.coordinator.write;

import static dev.zaffre.coordinator.write.SqlSessions.assertFailure;
import static dev.zaffre.coordinator.write.SqlSessions.execute;
import static dev.zaffre.coordinator.write.SqlSessions.fetchLong;
import static dev.zaffre.coordinator.write.SqlSessions.fetchText;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.BlockingTasks;
import dev.zaffre.plan.RelationName;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** What differs from PostgreSQL, which makes the second writer wait, and what a client cannot see. */
@Tag("slow")
final class TransactionTest {
    private static final String CONFLICT = "40001";

    @AutoClose
    private static WriteCluster cluster;

    @AutoClose
    private final Connection first = connect();

    @AutoClose
    private final Connection second = connect();

    TransactionTest() throws SQLException {}

    @BeforeAll
    static void startCluster(@TempDir Path root) throws IOException {
        Path groups = Files.writeString(root.resolve("groups"), "limited * storage_limit=2MB\n");
        cluster = new WriteCluster(root, Map.of("access.resource_groups_file", groups.toString()));
    }

    @BeforeEach
    void createTables() throws SQLException {
        execute(first, """
                DROP TABLE IF EXISTS t, list, other CASCADE;
                CREATE TABLE t AS SELECT 1 AS id, 10 AS amount UNION ALL SELECT 2, 20;
                INSERT INTO t VALUES (5, 50);
                CREATE TABLE list AS SELECT 1 AS id""");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            UPDATE t SET amount = amount + 1 WHERE id = 1       | UPDATE t SET amount = amount + 2 WHERE id = 1 | 82
            UPDATE t SET amount = 0 WHERE id = 1                | INSERT INTO t VALUES (1, 7)                   | 87
            DELETE FROM t WHERE id = 1                          | DELETE FROM t WHERE id = 2                    | 60
            DELETE FROM t WHERE id IN (SELECT id FROM list)     | UPDATE list SET id = 2                        | 80
            UPDATE t SET amount = (SELECT max(id) FROM list)    | INSERT INTO list VALUES (9)                   | 80
            TRUNCATE t                                          | UPDATE t SET amount = 0 WHERE id = 5          | 30
            INSERT INTO t VALUES (3, 1); INSERT INTO list VALUES (3) | DROP TABLE list; CREATE TABLE list (id int) | 80
            DELETE FROM t; CREATE TABLE other (id int)          | CREATE VIEW other AS SELECT 1; DROP VIEW other; CREATE TABLE other (a int) | 80
            DELETE FROM t; DROP TABLE list                      | DROP TABLE list; CREATE TABLE list (id int)   | 80
            DELETE FROM t; DROP TABLE list                      | CREATE VIEW reader AS SELECT * FROM list      | 80
            INSERT INTO t VALUES (3, 1)                         | ALTER TABLE t RENAME COLUMN id TO code        | 80
            DELETE FROM t; ALTER TABLE list RENAME id TO code   | CREATE VIEW reader AS SELECT id FROM list     | 80
            ALTER TABLE t RENAME id TO code                     | INSERT INTO t VALUES (1, 7)                   | 87
            DELETE FROM t; CREATE VIEW reader AS SELECT id FROM list | ALTER TABLE list RENAME id TO code       | 80
            DELETE FROM t; CREATE VIEW reader AS TABLE list     | DROP TABLE list                               | 80
            DELETE FROM t; CREATE MATERIALIZED VIEW other AS SELECT max(id) FROM list | DROP TABLE list; CREATE TABLE list (id int) | 80
            """)
    void aTransactionFailsIfWhatItReliesOnHasChanged(String own, String concurrent, long expectedSum)
            throws SQLException {
        execute(first, "BEGIN; " + own);
        execute(second, concurrent);

        assertFailure(CONFLICT, first, "COMMIT");

        assertThat(fetchLong(first, "SELECT sum(amount) FROM t")).isEqualTo(expectedSum);
    }

    @Test
    void aTableRenameConflictsWithAConcurrentMaterializedView() throws SQLException {
        execute(first, "BEGIN; ALTER TABLE t RENAME TO other");
        execute(second, "CREATE MATERIALIZED VIEW totals AS SELECT id, sum(amount) FROM t GROUP BY id");

        assertFailure(CONFLICT, first, "COMMIT");
    }

    @Test
    void aMaterializedViewConflictsWithAConcurrentColumnRename() throws SQLException {
        execute(first, "BEGIN; CREATE MATERIALIZED VIEW totals AS SELECT id, sum(amount) FROM t GROUP BY id");
        execute(second, "ALTER TABLE t RENAME id TO code");

        assertFailure(CONFLICT, first, "COMMIT");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO t VALUES (3, 1)          | DELETE FROM t                        | 1
            DELETE FROM t WHERE id < 5           | INSERT INTO t VALUES (1, 7)          | 57
            TRUNCATE t                           | INSERT INTO t VALUES (1, 7)          | 7
            INSERT INTO t VALUES (3, 1)          | ALTER TABLE t ADD note text          | 81
            UPDATE t SET amount = 0 WHERE id = 1 | UPDATE t SET amount = 1 WHERE id = 5 | 21
            ALTER TABLE t RENAME TO other; ALTER TABLE other RENAME TO t | INSERT INTO t VALUES (1, 7) | 87
            """)
    void independentChangesBothCommit(String own, String concurrent, long expectedSum) throws SQLException {
        execute(first, "BEGIN; " + own);
        execute(second, concurrent);

        execute(first, "COMMIT");

        assertThat(fetchLong(second, "SELECT sum(amount) FROM t")).isEqualTo(expectedSum);
    }

    @Test
    void compactionWaitsForATransactionThatRemovesRows() throws SQLException {
        execute(first, "BEGIN; DELETE FROM t WHERE id = 5");
        for (int id = 100; id < 130; id++) {
            execute(second, "INSERT INTO t VALUES (" + id + ", 0); INSERT INTO list VALUES (" + id + ")");
        }
        Polling.waitUntil("the other table is compacted", () -> cluster.countFiles("list") < 20);
        assertThat(cluster.countFiles("t")).isEqualTo(32);

        execute(first, "COMMIT");

        Polling.waitUntil("the table is compacted", () -> cluster.countFiles("t") < 20);
        assertThat(fetchLong(second, "SELECT count(*) + sum(amount) FROM t")).isEqualTo(62);
    }

    @Test
    void aSchemaAndANewTableInItConflict() throws SQLException {
        execute(first, "CREATE SCHEMA staging; COMMIT; BEGIN; DROP SCHEMA staging");
        execute(second, "CREATE TABLE staging.t (id int)");
        assertFailure(CONFLICT, first, "COMMIT");

        execute(first, "BEGIN; CREATE TABLE staging.u (id int)");
        execute(second, "DROP SCHEMA staging CASCADE");
        assertFailure(CONFLICT, first, "COMMIT");
    }

    @Test
    void aTableCommandNamesASchemaWithASlash(@TempDir Path directory) throws SQLException {
        Path file = directory.resolve("rows.parquet");
        DuckDb.writeParquet(file, "SELECT 7 AS id");
        execute(first, "CREATE SCHEMA raw");

        cluster.addTable("RAW/events", file, Map.of());

        assertThat(fetchLong(first, "SELECT id FROM raw.events")).isEqualTo(7);
        assertThatThrownBy(() -> cluster.addTable("raw.clicks", file, Map.of()))
                .hasMessageContaining("write raw/clicks");
        assertThatThrownBy(() -> cluster.addTable("absent/clicks", file, Map.of()))
                .hasMessageContaining("CREATE SCHEMA");
        execute(first, "DROP SCHEMA raw CASCADE");
    }

    @Test
    void theEndOfASessionDeletesItsTemporaryAndUncommittedFiles() throws SQLException {
        execute(
                first,
                "CREATE TEMP TABLE ids AS SELECT 1 AS id; CREATE TEMP VIEW joined AS SELECT * FROM ids JOIN t USING (id); COMMIT");
        execute(first, "BEGIN; CREATE TABLE other AS SELECT 1 AS id");
        String key = new RelationName(fetchText(first, "SELECT current_setting('temporary_schema')"), "ids").getKey();
        assertThat(cluster.listCopies(key, WriteCluster.WORKER_IDS)).hasSize(2);
        assertFailure("42P01", second, "SELECT * FROM " + key.replace('/', '.'));

        first.close();

        Polling.waitUntil("the table is dropped", () -> cluster.countFiles(key) == 0);
        assertThat(cluster.listFiles(key)).isEmpty();
        assertThat(cluster.listFiles("other")).isEmpty();
        execute(second, "DROP TABLE t");
    }

    @Test
    void aBatchIsAtomic() throws SQLException {
        try (PreparedStatement insert = first.prepareStatement("INSERT INTO t VALUES (?, 100 / ?)")) {
            for (int lastDivisor : List.of(0, 1)) {
                for (int divisor : List.of(100, 50, lastDivisor)) {
                    insert.setInt(1, 7);
                    insert.setInt(2, divisor);
                    insert.addBatch();
                }
                if (lastDivisor == 0) {
                    assertThatThrownBy(insert::executeBatch).hasMessageContaining("by zero");
                } else {
                    assertThat(insert.executeBatch()).containsExactly(1, 1, 1);
                }
            }
        }

        assertThat(fetchLong(second, "SELECT sum(amount) FROM t")).isEqualTo(183);
    }

    @Test
    void aBatchOfParametersIsOneFileUnlessARowFails() throws SQLException {
        execute(
                first,
                "BEGIN; CREATE TABLE other (id int NOT NULL, day date, name text); CREATE INDEX by_day ON other (day)");
        try (PreparedStatement insert =
                first.prepareStatement("INSERT INTO other VALUES (?, ?::date, 'a'), (0, NULL, ?)")) {
            for (int id = 1; id <= 100; id++) {
                insert.setObject(1, id % 2 == 0 ? (Object) id : (Object) (long) id);
                insert.setString(2, "2026-01-" + (1 + id % 28));
                insert.setString(3, id % 10 == 0 ? null : "b");
                insert.addBatch();
            }
            assertThat(insert.executeBatch()).hasSize(100).containsOnly(2);
            execute(first, "SAVEPOINT s");
            insert.addBatch();
            insert.setObject(1, null);
            insert.addBatch();

            assertThatThrownBy(insert::executeBatch).hasMessageContaining("NOT NULL");
        }
        execute(first, "ROLLBACK TO s; COMMIT");

        assertThat(cluster.countFiles("other")).isOne();
        assertThat(fetchText(second, "SELECT count(*), sum(id), count(DISTINCT day), count(name) FROM other"))
                .isEqualTo("200 5050 28 190");
    }

    @Test
    void parametersOfUpdateAndDeleteGetTheirTypes() throws SQLException {
        try (PreparedStatement update =
                        first.prepareStatement("UPDATE t SET amount = ? FROM list WHERE t.id = list.id + ?");
                PreparedStatement delete = first.prepareStatement("DELETE FROM t WHERE id = ANY(?)")) {
            assertThat(update.getParameterMetaData().getParameterTypeName(1)).isEqualTo("int4");
            update.setInt(1, 3);
            update.setInt(2, 1);
            delete.setArray(1, first.createArrayOf("int4", new Integer[] {5, 6}));

            assertThat(List.of(update.executeUpdate(), delete.executeUpdate())).containsExactly(1, 1);
        }
        assertThat(fetchLong(second, "SELECT sum(amount) FROM t")).isEqualTo(13);
    }

    @Test
    void aWriteBeyondTheStorageLimitIsRefused() throws SQLException {
        String rows = "SELECT md5(i::text) AS digest FROM generate_series(1, 40000) i";
        execute(first, "CREATE TABLE other AS " + rows);

        assertFailure("53100", first, "INSERT INTO other " + rows);
        assertFailure("53100", first, "CREATE TEMP TABLE more AS " + rows);
        assertFailure(
                "53100",
                first,
                "CREATE TABLE endless WITH (file_rows = 50000) AS SELECT a.digest || b.digest FROM other a, other b");

        execute(first, "UPDATE other SET digest = upper(digest); TRUNCATE other; INSERT INTO other " + rows);
    }

    @Test
    void concurrentCommitsToDifferentTablesShareTheStorageLimit() throws SQLException {
        for (int round = 0; round < 3; round++) {
            String rows = " AS SELECT md5(i::text) AS digest FROM generate_series(1, 40000) i";
            execute(first, "BEGIN; CREATE TABLE other" + rows);
            execute(second, "BEGIN; CREATE TABLE another" + rows);

            List<CompletableFuture<String>> states = Stream.of(first, second)
                    .map(connection -> CompletableFuture.supplyAsync(
                            () -> {
                                try {
                                    execute(connection, "COMMIT");
                                    return "00000";
                                } catch (SQLException e) {
                                    return e.getSQLState();
                                }
                            },
                            BlockingTasks::start))
                    .toList();

            List<String> actualStates =
                    states.stream().map(CompletableFuture::join).toList();
            execute(first, "DROP TABLE IF EXISTS other, another");
            assertThat(actualStates).containsExactlyInAnyOrder("00000", "53100");
        }
    }

    @Test
    void anUnreadableUploadIsNoErrorOfTheData() throws SQLException, IOException {
        CopyIn copy = first.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY t FROM STDIN CSV");
        Path uploads = cluster.nodes.getDirectory(TestCluster.COORDINATOR).resolve("uploads");
        Polling.waitUntil("the upload has a file", () -> uploads.toFile().list().length == 1);
        Path file = uploads.toFile().listFiles()[0].toPath();
        Files.delete(file);
        Files.createDirectory(file);
        copy.writeToCopy("1,1\n".getBytes(UTF_8), 0, 4);

        assertThatThrownBy(copy::endCopy)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        e -> assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo("58000"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CREATE TABLE other (id int NOT NULL); INSERT INTO other VALUES (NULL) | 23502
            CREATE TABLE other (c char); INSERT INTO other VALUES ('ab')          | 22001
            CREATE VIEW reader AS TABLE t; DROP TABLE t                           | 2BP01
            CREATE SCHEMA public                                                  | 42P06
            CREATE TABLE t (id int)                                               | 42P07
            DROP VIEW t                                                           | 42809
            """)
    void aRefusalHasTheStateOfPostgres(String sql, String expectedState) {
        assertFailure(expectedState, first, sql);
    }

    @Test
    void copyNamesTheFirstInvalidValue() {
        String rows = "1,1\n".repeat(9999) + "2,99999999999\nx,3\n";

        assertThatThrownBy(() -> first.unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyIn("COPY t FROM STDIN CSV", new StringReader(rows)))
                .hasMessageContaining("row 10000: the value of column amount");
    }

    @Test
    void copyReadsParquetByColumnName(@TempDir Path directory) throws SQLException, IOException {
        Path file = directory.resolve("rows.parquet");
        DuckDb.writeParquet(file, "SELECT 2.0::DECIMAL(4,1) AS \"Amount\", range::VARCHAR AS id FROM range(5000)");
        byte[] data = Files.readAllBytes(file);

        assertThat(copyParquet("t", data)).isEqualTo(5000);

        assertThatThrownBy(() -> copyParquet("list", data)).hasMessageContaining("has the column Amount");
        assertThatThrownBy(() -> copyParquet("t", Arrays.copyOf(data, 100))).hasMessageContaining("the data of COPY");
        assertThat(fetchLong(second, "SELECT sum(amount) FROM t")).isEqualTo(10_080);
        assertThat(cluster.nodes.getDirectory(TestCluster.COORDINATOR).resolve("uploads"))
                .isEmptyDirectory();
    }

    @Test
    void aMaterializedViewCommitsWithItsTableAndCanBeRenamed() throws SQLException {
        execute(first, """
                BEGIN; CREATE SCHEMA marts; SET search_path = marts; CREATE TABLE facts AS SELECT * FROM public.t;
                CREATE MATERIALIZED VIEW draft AS SELECT id, sum(amount) AS total FROM facts GROUP BY 1;
                DELETE FROM facts WHERE id = 5; ALTER MATERIALIZED VIEW draft RENAME TO totals""");
        assertThat(fetchLong(first, "SELECT sum(total) FROM totals")).isEqualTo(30);

        execute(first, "COMMIT; ALTER TABLE totals RENAME TO sums; COMMIT; UPDATE facts SET amount = 1 WHERE id = 1");

        assertThat(fetchLong(second, "SELECT sum(total) FROM marts.sums")).isEqualTo(21);
        assertThat(SqlSessions.fetchRows(first, "EXPLAIN TABLE sums").toString())
                .contains("Scan marts/sums[");
        assertFailure("0A000", first, "ALTER TABLE facts RENAME TO old_facts");
        execute(first, "DROP SCHEMA marts CASCADE");
    }

    @Test
    void aRenamedColumnKeepsItsValuesItsConstraintsAndTheLayout() throws SQLException {
        execute(first, """
                CREATE TABLE other (id int NOT NULL, day int)
                    WITH (partition_by = 'day', distribute_by = 'hash(id)', cluster_by = 'id', file_rows = 1000);
                INSERT INTO other SELECT n, n % 3 FROM generate_series(1, 6000) n""");
        execute(first, """
                BEGIN; INSERT INTO other VALUES (0, 1); ALTER TABLE other RENAME id TO code;
                ALTER TABLE other RENAME day TO id; INSERT INTO other (code, id) SELECT -n, 7 FROM generate_series(1, 2000) n""");
        assertThat(fetchLong(second, "SELECT sum(day) FROM other")).isEqualTo(6000);

        execute(first, "COMMIT");

        assertThat(fetchLong(second, "SELECT count(*) FROM other WHERE id = code % 3"))
                .isEqualTo(6000);
        assertThat(fetchLong(second, "SELECT sum(id) FROM other WHERE code IN (0, -5, 5)"))
                .isEqualTo(10);
        assertThat(fetchLong(second, "SELECT count(*) FROM other a JOIN other b USING (code)"))
                .isEqualTo(8001);
        assertThatThrownBy(() -> execute(second, "INSERT INTO other (id) VALUES (1)"))
                .hasMessageContaining("\"code\" of table other is NOT NULL");
        assertThatThrownBy(() -> execute(second, "ALTER TABLE other RENAME id TO \"Code\""))
                .hasMessageContaining("already has a column Code");
        execute(second, "CREATE VIEW reader AS SELECT code FROM other");
        assertThatThrownBy(() -> execute(second, "ALTER TABLE other RENAME code TO key"))
                .hasMessageContaining("the views [reader] read it");
    }

    @Test
    void renamesAndConcurrentInsertsAllSucceed() throws SQLException {
        CompletableFuture<Void> inserts = CompletableFuture.runAsync(
                () -> {
                    try {
                        for (int id = 100; id < 160; id++) {
                            execute(second, "INSERT INTO t VALUES (" + id + ", 1)");
                        }
                    } catch (SQLException e) {
                        throw new CompletionException(e);
                    }
                },
                BlockingTasks::start);
        for (int round = 0; round < 4; round++) {
            execute(first, "ALTER TABLE t RENAME amount TO total");
            execute(first, "ALTER TABLE t RENAME total TO amount");
        }
        inserts.join();

        assertThat(fetchLong(first, "SELECT sum(amount) FROM t")).isEqualTo(140);
    }

    private long copyParquet(String tableName, byte[] data) throws SQLException, IOException {
        return first.unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY " + tableName + " FROM STDIN (FORMAT parquet)", new ByteArrayInputStream(data));
    }

    private static Connection connect() throws SQLException {
        return SqlSessions.connect(cluster.nodes.getUrl());
    }
}

package dev.zaffre.table.backup;

import static dev.zaffre.table.backup.BackupTest.call;
import static dev.zaffre.table.backup.BackupTest.fetchRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.bench.data.DatasetGenerator;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.Shard;
import dev.zaffre.storage.object.FaultyProxy;
import dev.zaffre.storage.object.FaultyProxy.Fault;
import dev.zaffre.storage.object.S3Server;
import dev.zaffre.table.backup.BackupMessages.BackupRequest;
import dev.zaffre.table.backup.BackupMessages.BackupResult;
import dev.zaffre.table.backup.BackupMessages.RestoreRequest;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledIf(S3Server.IS_INSTALLED)
class S3BackupTest {
    private static final String[] QUERIES = {"SHOW TABLES", "SELECT * FROM sales ORDER BY sale_id"};

    @Test
    void backsUpIncrementallyAndRestores(@TempDir Path directory) throws IOException {
        S3Server server = S3Server.getShared();
        String location = server.createPrefix();
        Path data = Files.createDirectory(directory.resolve("data"));
        Path noData = Files.createDirectory(directory.resolve("no-data"));
        new DatasetGenerator(new DatasetSpec(5, 2_000, 100, 100), Shard.WHOLE).generate(data, 2);
        try (TestCluster source =
                        TestCluster.start(data, directory.resolve("source"), 2, List.of(), server.getSettings());
                TestCluster target =
                        TestCluster.start(noData, directory.resolve("target"), 1, List.of(), server.getSettings())) {
            BackupRequest request = new BackupRequest(location, 1 << 30, 1);
            BackupResult first = call(source, BackupMessages.CREATE_BACKUP, request);
            fetchRows(source, "DROP TABLE store");
            BackupResult second = call(source, BackupMessages.CREATE_BACKUP, request);
            call(target, BackupMessages.RESTORE_BACKUP, new RestoreRequest(location, null, 0));

            assertThat(second.copiedFileCount()).isZero();
            assertThat(second.deletedNames()).containsExactly(first.backup().name());
            assertThat(server.getStore().listObjects(location + "/files")).hasSize(2 * (first.copiedFileCount() - 1));
            assertThat(fetchRows(target, QUERIES)).isEqualTo(fetchRows(source, QUERIES));
            assertThatThrownBy(
                            () -> call(source, BackupMessages.CREATE_BACKUP, new BackupRequest("s3://absent/x", 1, 0)))
                    .hasMessageContaining("s3://absent/x");
        }
    }

    @ParameterizedTest
    @CsvSource({"DISCONNECT, 1", "THROTTLE, 0"})
    void aDeletionWithoutAResponseKeepsItsLock(Fault fault, int expectedLockCount, @TempDir Path directory)
            throws IOException {
        S3Server server = S3Server.getShared();
        String location = server.createPrefix();
        Path data = Files.createDirectory(directory.resolve("data"));
        try (FaultyProxy proxy = new FaultyProxy(server.getPort())) {
            Map<String, String> settings = new HashMap<>(server.getSettings());
            settings.put("s3.endpoint", proxy.getUrl());
            AtomicBoolean hasFailed = new AtomicBoolean();
            proxy.setPolicy(request ->
                    request.matches("(?s)DELETE \\S+/files/.*") && !hasFailed.getAndSet(true) ? fault : Fault.NONE);
            try (TestCluster cluster = TestCluster.start(data, directory.resolve("state"), 1, List.of(), settings)) {
                BackupRequest request = new BackupRequest(location, 1 << 30, 1);
                fetchRows(cluster, "CREATE TABLE t AS SELECT 1 AS id");
                call(cluster, BackupMessages.CREATE_BACKUP, request);
                fetchRows(cluster, "DROP TABLE t");

                BackupResult result = call(cluster, BackupMessages.CREATE_BACKUP, request);

                assertThat(hasFailed).isTrue();
                assertThat(server.getStore().listObjects(location + "/files")).isEmpty();
                assertThat(server.getStore().listObjects(location + "/locks")).hasSize(expectedLockCount);
                assertThat(result.warnings()).hasSize(expectedLockCount);
            }
        }
    }
}

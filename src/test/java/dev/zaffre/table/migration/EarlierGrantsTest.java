package dev.zaffre.table.migration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.zaffre.client.ClientSecurity;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.load.EarlierLoadsTest;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Grants on the tables of releases that had none. {@link EarlierLoadsTest} and {@code EarlierLayoutsTest} describe the fixtures. */
@Tag("slow")
class EarlierGrantsTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({
        "loads-of-releases/4a2007b, 1, t, 4",
        "loads-of-releases/72eaf68, 1, t, 23",
        "loads-of-releases/64e145e1, 1, t, 23",
        "layouts-format-5, 3, plain, 150"
    })
    void everyUserReadsAnEarlierTableUntilAnAdminRevokesThat(
            String fixture, int workerCount, String table, int rowCount) throws IOException {
        StorageCluster disks = new StorageCluster(root.resolve("state"));
        for (String nodeId :
                Iterables.concat(List.of(TestCluster.COORDINATOR), StorageCluster.listWorkerIds(workerCount))) {
            disks.copyDisk(
                    Path.of("src/test/resources", fixture, nodeId)
                            .toAbsolutePath()
                            .toString(),
                    nodeId);
        }
        String countIds = "SELECT count(id) FROM " + table;
        try (TestCluster cluster = startCluster(workerCount)) {
            assertThat(runAs(cluster, "bob", countIds)).containsExactly("[" + rowCount + "]");
            for (String sql : List.of(
                    "DELETE FROM %s",
                    "DROP TABLE %s", "GRANT INSERT ON %s TO bob", "REVOKE SELECT ON %s FROM PUBLIC")) {
                assertDenied(cluster, "bob", sql.formatted(table));
            }

            runAs(cluster, "root", "REVOKE SELECT ON " + table + " FROM PUBLIC");
            runAs(cluster, "root", "GRANT SELECT (id) ON " + table + " TO ann");

            assertDenied(cluster, "bob", countIds);
        }
        try (TestCluster cluster = startCluster(workerCount)) {
            assertThat(runAs(cluster, "ann", countIds)).containsExactly("[" + rowCount + "]");
            assertDenied(cluster, "ann", "SELECT * FROM " + table);
            assertDenied(cluster, "bob", countIds);
        }
    }

    private TestCluster startCluster(int workerCount) throws IOException {
        Path users = Files.write(
                root.resolve("users"),
                List.of(
                        "root admin " + getToken("root"),
                        "ann user " + getToken("ann"),
                        "bob user " + getToken("bob")));
        return TestCluster.start(
                Files.createDirectories(root.resolve("data")),
                root.resolve("state"),
                workerCount,
                List.of(),
                Map.of("access.users_file", users.toString()));
    }

    private static void assertDenied(TestCluster cluster, String user, String sql) {
        QueryRows.assertFailure(ErrorCode.PERMISSION_DENIED, () -> runAs(cluster, user, sql));
    }

    @CanIgnoreReturnValue
    private static List<String> runAs(TestCluster cluster, String user, String sql) throws IOException {
        try (ZaffreClient client =
                new ZaffreClient(List.of(URI.create(cluster.getUrl())), new ClientSecurity(getToken(user), null))) {
            return QueryRows.fetchAll(client, sql);
        }
    }

    private static String getToken(String user) {
        return "the-secret-token-of-" + user;
    }
}

package dev.zaffre.coordinator.access;

import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.zaffre.cli.cluster.EmbeddedCluster;
import dev.zaffre.coordinator.Coordinator;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.TestAuthority;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class CredentialReloadTest {
    private static final String OLD_TOKEN = "the-old-token-of-ann";
    private static final String NEW_TOKEN = "the-new-token-of-ann";

    @Test
    void tokensGroupsAndCertificatesChangeWithoutARestart(@TempDir Path directory) throws Exception {
        Path users = Files.writeString(directory.resolve("users"), "ann user " + OLD_TOKEN);
        Path groups = Files.writeString(directory.resolve("groups"), "");
        Map<String, String> settings = new HashMap<>(new TestAuthority(directory).issueSettings());
        settings.putAll(
                Map.of("access.users_file", users.toString(), "access.resource_groups_file", groups.toString()));
        TestAuthority newAuthority = new TestAuthority(directory);
        DuckDb.writeParquet(directory.resolve("data/items/0.parquet"), "SELECT 1 AS id");
        try (EmbeddedCluster cluster = new EmbeddedCluster(directory.resolve("state"), null, settings)) {
            cluster.startNodes(directory.resolve("data"), 1, List.of());
            String postgresUrl =
                    cluster.getUrl().replace("https:", "jdbc:postgresql:") + "/zaffre?sslmode=verify-full&sslrootcert=";
            String flightUrl = ((Coordinator) cluster.getNode(EmbeddedCluster.COORDINATOR))
                            .getFlightUrl()
                            .replace("grpc+tls:", "jdbc:arrow-flight-sql:")
                    + "?tlsRootCerts=";
            try (Connection session =
                            DriverManager.getConnection(postgresUrl + settings.get("tls.ca_file"), "ann", OLD_TOKEN);
                    Statement statement = session.createStatement()) {
                statement.execute("SELECT * FROM items");

                Files.writeString(users, "ann user " + NEW_TOKEN);
                for (Map.Entry<String, String> file :
                        newAuthority.issueSettings().entrySet()) {
                    Files.write(Path.of(settings.get(file.getKey())), Files.readAllBytes(Path.of(file.getValue())));
                }

                for (String url : List.of(postgresUrl, flightUrl)) {
                    waitUntil(
                            url + " is reloaded", () -> findFailure(url + newAuthority.getCaFile(), NEW_TOKEN) == null);
                    assertThat(findFailure(url + newAuthority.getCaFile(), OLD_TOKEN))
                            .hasStackTraceContaining("users file");
                }
                assertThatThrownBy(() -> statement.execute("SELECT * FROM items"))
                        .hasMessageContaining("connect again");
            }

            Files.writeString(groups, "slow ann max_run_time=1ms");
            waitUntil(
                    "the group applies",
                    () -> String.valueOf(
                                    findFailure(
                                            postgresUrl + newAuthority.getCaFile(),
                                            NEW_TOKEN,
                                            "SELECT count(*) FROM generate_series(1, 3000) a, generate_series(1, 3000) b WHERE md5((a + b)::text) = ''"))
                            .contains("max_run_time"));
        }
    }

    private static Throwable findFailure(String url, String token) {
        return findFailure(url, token, "SELECT * FROM items");
    }

    private static Throwable findFailure(String url, String token, String sql) {
        return catchThrowable(() -> {
            try (Connection connection = DriverManager.getConnection(url, "ann", token);
                    Statement statement = connection.createStatement()) {
                statement.execute(sql);
            }
        });
    }
}

package dev.zaffre.coordinator.access;

import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Throwables;
import dev.zaffre.client.ClientSecurity;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokenGuessingTest {
    private static final String TOKEN = "token-of-user-ann";

    @Test
    void allProtocolsShareTheLimitOnFailures(@TempDir Path directory) throws IOException {
        Path users = Files.writeString(directory.resolve("users"), "ann user " + TOKEN);
        DuckDb.writeParquet(directory.resolve("data/items/0.parquet"), "SELECT 1 AS id");
        try (TestCluster cluster = TestCluster.start(
                        directory.resolve("data"),
                        directory.resolve("state"),
                        1,
                        List.of(),
                        Map.of("access.users_file", users.toString()));
                ZaffreClient client = createClient(cluster, TOKEN)) {
            assertThat(QueryRows.fetchCount(client, "SELECT 1")).isOne();

            for (String url : List.of(
                    cluster.getUrl().replace("http:", "jdbc:postgresql:") + "/zaffre?user=ann&password=wrong",
                    cluster.getFlightUrl().replace("grpc:", "jdbc:arrow-flight-sql:")
                            + "?useEncryption=false&user=ann&password=wrong")) {
                // The limit's interval may end between the guesses and the connection.
                waitUntil(url + " is refused", () -> {
                    sendGuesses(cluster);
                    return Throwables.getStackTraceAsString(catchThrowable(
                                    () -> DriverManager.getConnection(url).close()))
                            .contains("different unknown tokens");
                });
            }

            assertThat(QueryRows.fetchCount(client, "SELECT 1")).isOne();
        }
    }

    private static void sendGuesses(TestCluster cluster) {
        for (int index = 0; index < 100; index++) {
            try (ZaffreClient client = createClient(cluster, "guess-" + index)) {
                assertThatThrownBy(() -> client.submit(QueryRequest.of("SELECT 1")))
                        .isInstanceOf(ZaffreException.class);
            }
        }
    }

    private static ZaffreClient createClient(TestCluster cluster, String token) {
        return new ZaffreClient(List.of(URI.create(cluster.getUrl())), new ClientSecurity(token, null));
    }
}

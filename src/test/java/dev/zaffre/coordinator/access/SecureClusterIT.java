package dev.zaffre.coordinator.access;

import static dev.zaffre.testing.QueryRows.assertFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.bench.data.DatasetGenerator;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.Shard;
import dev.zaffre.cli.cluster.ClusterState;
import dev.zaffre.cli.cluster.NodeEntry;
import dev.zaffre.cli.cluster.Role;
import dev.zaffre.client.ClientSecurity;
import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Json;
import dev.zaffre.testing.ProcessCluster;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestAuthority;
import dev.zaffre.testing.ZaffreCommand;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.arrow.flight.CallOption;
import org.apache.arrow.flight.CancelFlightInfoRequest;
import org.apache.arrow.flight.FlightClient;
import org.apache.arrow.flight.FlightInfo;
import org.apache.arrow.flight.FlightStream;
import org.apache.arrow.flight.Location;
import org.apache.arrow.flight.Ticket;
import org.apache.arrow.flight.auth2.BearerCredentialWriter;
import org.apache.arrow.flight.grpc.CredentialCallOption;
import org.apache.arrow.flight.sql.FlightSqlClient;
import org.apache.arrow.memory.RootAllocator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Uses real clients against node processes with tokens, and with TLS on every port. */
@Timeout(180)
class SecureClusterIT {
    private static final String ANN = "secret-token-of-ann";
    private static final String BOB = "secret-token-of-bob";
    private static final String ADMIN = "secret-token-of-root";
    private static final int SALE_COUNT = 100_000;
    private static final String JOIN = """
            FROM sales s LEFT JOIN product p ON s.product_id = p.product_id
            LEFT JOIN customer_profile c ON s.customer_id = c.customer_id""";

    private static Path directory;
    private static Path stateDirectory;
    private static Path caFile;
    private static ProcessCluster cluster;
    private static NodeEntry coordinator;

    @BeforeAll
    static void startCluster(@TempDir Path temporaryDirectory) throws Exception {
        directory = temporaryDirectory;
        stateDirectory = directory.resolve("state");
        new DatasetGenerator(new DatasetSpec(5, SALE_COUNT, 1_000, 1_000), Shard.WHOLE)
                .generate(directory.resolve("data"), 2);
        TestAuthority authority = new TestAuthority(directory);
        caFile = authority.getCaFile();
        Path usersFile = Files.write(
                directory.resolve("users"), List.of("ann user " + ANN, "bob user " + BOB, "root admin " + ADMIN));
        Path relativeUsersFile = Path.of("").toAbsolutePath().relativize(usersFile);
        List<String> options = new ArrayList<>(List.of("--workers=2", "--set=access.users_file=" + relativeUsersFile));
        authority.issueSettings().forEach((key, value) -> options.add("--set=" + key + "=" + value));
        cluster = ProcessCluster.start(directory.resolve("data"), stateDirectory, options.toArray(String[]::new));
        coordinator =
                ClusterState.read(stateDirectory).getNodes(Role.COORDINATOR).getFirst();
    }

    @AfterAll
    static void stopClusterAndCheckLog() throws Exception {
        cluster.stop();
        assertThat(Files.readString(Path.of(coordinator.logFile()))).doesNotContain("secret-token");
    }

    @Test
    void javaClientReadsAJoinWithItsToken() throws IOException {
        try (ZaffreClient client = connectClient(coordinator.httpUrl(), ANN, caFile)) {
            assertThat(QueryRows.fetchAll(client, "SELECT s.sale_id, p.sku, c.city " + JOIN))
                    .hasSize(SALE_COUNT)
                    .doesNotHaveDuplicates();
        }
    }

    @Test
    void postgresClientsNeedATokenAndTls() throws Exception {
        String url = "jdbc:" + String.valueOf(coordinator.getPostgresUrl()).replace("zaffre@", "");
        try (var connection = DriverManager.getConnection(url, "root", ANN);
                var rows = connection.createStatement().executeQuery("SELECT current_user")) {
            assertThat(rows.next()).isTrue();
            assertThat(rows.getString(1)).isEqualTo("ann");
        }
        assertThatThrownBy(() -> DriverManager.getConnection(url, "ann", ANN + "x"))
                .hasMessageContaining("UNAUTHENTICATED");
        assertThatThrownBy(() -> DriverManager.getConnection(url.replace("verify-full", "disable"), "ann", ANN))
                .hasMessageContaining("requires TLS");
    }

    @Test
    void javaClientReportsEachMismatch() throws Exception {
        URI url = coordinator.httpUrl();
        assertFailure(ErrorCode.UNAUTHENTICATED, () -> submitQuery(url, null, caFile));
        assertFailure(ErrorCode.UNAUTHENTICATED, () -> submitQuery(url, ANN + "x", caFile));
        assertThatThrownBy(() -> submitQuery(URI.create("http://" + url.getAuthority()), ANN, null))
                .hasMessageContaining("requires TLS: use " + url);
        Path foreignCaFile = new TestAuthority(directory).getCaFile();
        assertThatThrownBy(() -> submitQuery(url, ANN, foreignCaFile)).hasMessageContaining("PKIX path");
    }

    @Test
    void onlyTheOwnerAndAdministratorsReachAQuery() throws Exception {
        try (ZaffreClient client = connectClient(coordinator.httpUrl(), ANN, caFile);
                Query query = client.submit(QueryRequest.of("SELECT 42"))) {
            String path = "/v1/queries/" + query.getId();
            assertThat(runCurl(BOB, path)).contains("QUERY_NOT_FOUND");
            assertThat(runCurl(BOB, path + "/rows")).contains("QUERY_NOT_FOUND");
            assertThat(runCurl(BOB, path, "-XDELETE")).contains("QUERY_NOT_FOUND");
            assertThat(runCurl(BOB, path + "/plan")).contains("QUERY_NOT_FOUND");
            assertThat(runCurl(BOB, "/v1/queries")).doesNotContain(query.getId(), "SELECT 42");
            assertThat(runCurl(ADMIN, "/v1/queries")).contains(query.getId());
            assertThat(runCurl(ANN, path + "/rows")).contains("[[42]]");
            assertThat(runCurl(ADMIN, path + "/rows")).contains("[[42]]");

            assertThat(runCurl(ADMIN, path, "-XDELETE")).isEmpty();

            assertThat(runCurl(ANN, path)).contains("CANCELLED");
            assertThat(runCurl(BOB, path)).contains("QUERY_NOT_FOUND");
            assertThat(runCurl(BOB, path + "/rows")).contains("QUERY_NOT_FOUND");
        }
    }

    @Test
    void idempotencyKeysOfTwoUsersAreIndependent() throws Exception {
        List<String> queryIds = new ArrayList<>();
        for (String token : List.of(ANN, BOB, ANN)) {
            String body = runCurl(
                    token, "/v1/queries", "-HIdempotency-Key: one-key-for-both-users", "-d{\"sql\": \"SELECT 1\"}");
            queryIds.add(Json.TEXT.readTree(body).get("query_id").asText());
        }
        assertThat(queryIds.getFirst()).isEqualTo(queryIds.getLast()).isNotEqualTo(queryIds.get(1));
    }

    @Test
    void healthAndMetricsNeedNoTokenAndShowNoSql() throws Exception {
        submitQuery(coordinator.httpUrl(), ANN, caFile);

        assertThat(runCurl("", "/health")).contains("\"ready\":true");
        assertThat(runCurl("", "/metrics")).contains("zaffre_open_queries").doesNotContain("SELECT");
    }

    @Test
    void jdbcDriverSendsTheTokenAsBearerOrPassword() throws SQLException {
        assertThat(countWithJdbc("&token=" + ANN)).isEqualTo(SALE_COUNT);
        assertThat(countWithJdbc("&user=ann&password=" + ANN)).isEqualTo(SALE_COUNT);
        assertThatThrownBy(() -> countWithJdbc("")).hasStackTraceContaining("requires a token");
        assertThatThrownBy(() -> countWithJdbc("&user=ann&password=x")).hasStackTraceContaining("users file");
    }

    @Test
    void flightTicketIsUselessToAnotherUser() throws Exception {
        try (FlightSqlClient client = connectFlight()) {
            FlightInfo info = client.execute("SELECT 42", createCredential(ANN));
            Ticket ticket = info.getEndpoints().getFirst().getTicket();

            assertThatThrownBy(() -> readValue(client, ticket, BOB)).hasMessageContaining("QUERY_NOT_FOUND");
            assertThatThrownBy(() -> client.cancelFlightInfo(new CancelFlightInfoRequest(info), createCredential(BOB)))
                    .hasMessageContaining("QUERY_NOT_FOUND");
            assertThat(readValue(client, ticket, ANN)).isEqualTo(42);
        }
    }

    @Test
    void flightRefusesOversizedInput() throws Exception {
        try (FlightSqlClient client = connectFlight()) {
            assertThatThrownBy(() -> client.execute(" ".repeat(2 << 20), createCredential(ANN)))
                    .hasMessageContaining("1048576");
            assertThatThrownBy(() -> client.execute("SELECT 1", createCredential("x".repeat(9_000))))
                    .hasStackTraceContaining("8192");
            assertThatThrownBy(() -> client.execute(" ".repeat(5 << 20), createCredential(ANN)))
                    .hasMessageContaining("4194304");
        }
    }

    @Test
    void commandsUseTheTokenAndTheCa() throws Exception {
        Map<String, String> environment = Map.of("ZAFFRE_TOKEN", ANN);

        assertThat(ZaffreCommand.runWithEnvironment(
                                environment,
                                "sql",
                                "--url",
                                coordinator.httpUrl(),
                                "--ca-file",
                                caFile,
                                "-e",
                                "SELECT 6 * 7")
                        .assertSuccess())
                .contains("42");
        assertThat(ZaffreCommand.run("table", "list", "--state-dir", stateDirectory)
                        .assertSuccess())
                .contains("sales");
    }

    private static ZaffreClient connectClient(URI url, String token, Path trustedFile) {
        return new ZaffreClient(List.of(url), new ClientSecurity(token, trustedFile));
    }

    private static void submitQuery(URI url, String token, Path trustedFile) throws IOException {
        try (ZaffreClient client = connectClient(url, token, trustedFile)) {
            client.submit(QueryRequest.of("SELECT 1"));
        }
    }

    private static String runCurl(String token, String path, String... options) throws Exception {
        List<String> command = new ArrayList<>(List.of("curl", "-sS", "--noproxy", "*", "--cacert", caFile.toString()));
        command.addAll(List.of("-HAuthorization: Bearer " + token, coordinator.httpUrl() + path));
        command.addAll(List.of(options));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }

    private static long countWithJdbc(String credentials) throws SQLException {
        String url = "jdbc:arrow-flight-sql://%s?tlsRootCerts=%s%s"
                .formatted(coordinator.flightUrl().getAuthority(), caFile, credentials);
        try (Connection connection = DriverManager.getConnection(url);
                Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery("SELECT count(*) " + JOIN)) {
            assertThat(rows.next()).isTrue();
            return rows.getLong(1);
        }
    }

    private static FlightSqlClient connectFlight() throws IOException {
        try (InputStream certificates = Files.newInputStream(caFile)) {
            return new FlightSqlClient(FlightClient.builder(new RootAllocator(), new Location(coordinator.flightUrl()))
                    .trustedCertificates(certificates)
                    .build());
        }
    }

    private static Object readValue(FlightSqlClient client, Ticket ticket, String token) throws Exception {
        try (FlightStream stream = client.getStream(ticket, createCredential(token))) {
            stream.next();
            return stream.getRoot().getVector(0).getObject(0);
        }
    }

    private static CallOption createCredential(String token) {
        return new CredentialCallOption(new BearerCredentialWriter(token));
    }
}

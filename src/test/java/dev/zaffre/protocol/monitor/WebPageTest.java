package dev.zaffre.protocol.monitor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.bench.data.DatasetGenerator;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.Shard;
import dev.zaffre.client.ClientSecurity;
import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.QueryStatus;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.coordinator.access.Authenticator;
import dev.zaffre.coordinator.cluster.WorkerSummary;
import dev.zaffre.coordinator.cluster.WorkerSummary.State;
import dev.zaffre.coordinator.query.QueryRegistry;
import dev.zaffre.protocol.monitor.ClusterSummary.SpoolSummary;
import dev.zaffre.spool.Spool;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.http.HttpServer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses the coordinator's page in Chromium. */
@Tag("slow")
class WebPageTest {
    private static final String ADMINISTRATOR_TOKEN = "token-of-the-administrator";
    private static final String ALICE_TOKEN = "token-of-user-alice";
    private static final String BOB_TOKEN = "token-of-user-bob";

    @TempDir
    static Path directory;

    @AutoClose
    private static Browser browser;

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private final ZaffreClient alice = createClient(ALICE_TOKEN);

    @AutoClose
    private final ZaffreClient bob = createClient(BOB_TOKEN);

    private final List<Query> queries = new ArrayList<>();

    @BeforeAll
    static void startClusterAndBrowser() throws IOException {
        Path dataDirectory = directory.resolve("data");
        new DatasetGenerator(new DatasetSpec(6, 400_000, 1_000, 1_000), Shard.WHOLE).generate(dataDirectory, 2);
        Path usersFile = Files.write(
                directory.resolve("users"),
                List.of("root admin " + ADMINISTRATOR_TOKEN, "alice user " + ALICE_TOKEN, "bob user " + BOB_TOKEN));
        cluster = TestCluster.start(
                dataDirectory,
                directory.resolve("state"),
                2,
                List.of(),
                Map.of(
                        "access.users_file",
                        usersFile.toString(),
                        "spool.memory_limit",
                        "8MB",
                        "spool.disk_limit",
                        "24MB"));
        browser = new Browser();
    }

    @AfterEach
    void deleteQueriesAndCheckConsole() throws IOException {
        for (Query query : queries) {
            query.close();
        }
        assertThat(browser.readConsoleErrors()).isEmpty();
    }

    @Test
    void aUserSignsInAndSeesOnlyTheirOwnQueriesAsText() throws IOException {
        String markup = "SELECT '<img src=x onerror=\"document.body.remove()\"><b>' AS \"</td><script>\"";
        submitQuery(alice, markup);
        submitQuery(bob, "SELECT 'of bob'");

        signIn("a-token-that-nobody-has");
        browser.waitForTexts("#request-error", "The token is not in this coordinator's users file");
        browser.typeText("#token", ALICE_TOKEN + "\n");
        browser.waitForTexts("#queries .sql", markup);
        browser.clickElement("#queries .id");
        browser.waitForTexts("#details .sql", markup);
        assertThat(browser.readTexts("#details .step")).contains("Result [</td><script> VARCHAR]");
        assertThat(browser.readTexts("img, b")).isEmpty();

        browser.clickElement("#details .close");
        browser.clickElement("#sign-out");
        browser.typeText("#token", ADMINISTRATOR_TOKEN + "\n");
        browser.waitForTexts("#queries .user", users -> users.containsAll(List.of("alice", "bob")));
    }

    @Test
    void showsARunningQueryWithItsFragmentsAndCancelsIt() throws IOException {
        Query export = submitQuery(
                alice,
                "SELECT * FROM sales JOIN store USING (store_id), (SELECT store_id FROM store WHERE store_id < 50) t(n)");

        signIn(ALICE_TOKEN);
        browser.waitForTexts("#queries .state", "RUNNING");
        browser.waitForTexts(
                "#queries .percent", percents -> percents.getFirst().matches("\\d\\d?%"));
        browser.waitForTexts("#spool-disk strong", usages -> usages.getFirst().endsWith("MB of 24.0 MB"));
        browser.waitForTexts("#workers .id", "worker-0", "worker-1");
        browser.waitForTexts("#workers .tasks", counts -> !counts.contains("0"));

        browser.clickElement("#queries .id");
        browser.waitForTexts("#details dd", values -> values.contains("pending"));
        assertThat(
                        QueryRows.fetchAll(
                                alice,
                                "SELECT cpu_ms FROM system.queries WHERE state = 'RUNNING' AND sql LIKE 'SELECT * FROM sales JOIN%'"))
                .containsExactly("[null]");
        browser.waitForTexts("#details .tree > li > ul h3", titles -> titles.contains("Fragment 0 · source"));
        browser.waitForTexts(
                "#details .statistics", lines -> lines.stream().anyMatch(line -> line.matches("rows [1-9].*")));
        browser.clickElement("#details .close");

        browser.clickElement("#queries .cancel");
        browser.acceptDialog();
        browser.waitForTexts("#queries .range", "None");
        assertThat(export.fetchStatus().state()).isEqualTo(QueryStatus.State.CANCELLED);
    }

    @Test
    void signingOutWhileOfflineRemovesAllSql() throws IOException {
        submitQuery(bob, "SELECT 'of bob'");
        signIn(ADMINISTRATOR_TOKEN);
        browser.clickElement("#queries .id");
        browser.waitForTexts("#details .sql", "SELECT 'of bob'");
        browser.clickElement("#details .close");
        browser.failRequests();

        browser.clickElement("#sign-out");

        assertThat(browser.readDocumentText()).doesNotContain("of bob");
        assertThat(browser.readTexts("#sign-in")).hasSize(1);
    }

    @Test
    void noWorkerIsShownAsActiveWhileTheCoordinatorDoesNotAnswer() {
        signIn(ALICE_TOKEN);
        browser.waitForTexts("#workers .state", "ACTIVE", "ACTIVE");

        browser.failRequests();

        browser.waitForTexts("#worker-total", "Unknown");
        assertThat(browser.readTexts("#workers .state")).isEmpty();
    }

    @Test
    void aCancellationByAnAdministratorNamesTheAdministrator() throws IOException {
        Query export = submitQuery(alice, "SELECT * FROM sales");
        signIn(ADMINISTRATOR_TOKEN);

        browser.clickElement("#queries .cancel");
        browser.acceptDialog();
        browser.waitForTexts("#queries .range", "None");

        assertThatThrownBy(() -> QueryRows.appendRemainingPages(export, new ArrayList<>()))
                .hasMessage("The query was cancelled by the administrator root");
        assertThat(export.fetchStatus().toString()).contains("the administrator root");
    }

    @Test
    void aSpooledQueryThatAnAdministratorDeletesHasNotFinished() throws IOException {
        submitQuery(alice, "SELECT 'unread'");
        signIn(ADMINISTRATOR_TOKEN);
        browser.waitForTexts("#queries .state", "SPOOLED");

        browser.clickElement("#queries .cancel");
        browser.acceptDialog();

        browser.typeText("#history input", "unread");
        browser.waitForTexts("#history .state", "CANCELLED");
    }

    @Test
    void showsWhyAQueryFailed() throws IOException {
        submitQuery(alice, "SELECT 1 / store_id FROM store");

        signIn(ALICE_TOKEN);
        browser.waitForTexts("#queries .state", "FAILED");
        browser.clickElement("#queries .id");
        browser.waitForTexts("#details .error", "Division by zero");
    }

    @Test
    void theHistoryHasClosedAndFailedStatementsWithALinkToTheirTimes() throws IOException {
        QueryRows.fetchAll(bob, "SELECT count(*)\n  FROM sales AS counted");
        QueryRows.assertFailure(
                ErrorCode.INVALID_SQL, () -> QueryRows.fetchAll(bob, "SELECT count(*) FROM sales AS counted WHERE"));
        signIn(BOB_TOKEN);

        browser.typeText("#history input", "count( * ) from sales as counted");
        browser.waitForTexts("#history .state", "FAILED", "FINISHED");
        browser.waitForTexts("#tables .name", names -> names.contains("public.sales"));

        browser.clickElement("#history .id");
        browser.waitForTexts(
                "#details dt", terms -> terms.containsAll(List.of("Queues", "Planning", "CPU, all tasks")));
        browser.clickElement("#details .close");
    }

    @Test
    void pagesAndSearchesSixHundredQueries() throws IOException {
        for (int index = 0; index < 599; index++) {
            submitQuery(bob, "SELECT 1");
        }
        submitQuery(bob, "SELECT 'Needle'");

        signIn(BOB_TOKEN);
        browser.waitForTexts("#queries .range", "1–20 of 600");
        browser.clickElement("#queries .next");
        browser.waitForTexts("#queries .range", "21–40 of 600");
        browser.typeText("#queries input", "needle");
        browser.waitForTexts("#queries .sql", "SELECT 'Needle'");
    }

    @Test
    void listsTheSuspectAmongAThousandWorkersFirstAndNeedsNoTokenWithoutUsers(@TempDir Path spoolDirectory) {
        List<WorkerSummary> workers = IntStream.range(0, 1000)
                .mapToObj(index -> new WorkerSummary(
                        "worker-" + index, "127.0.0.1:1", index == 777 ? State.SUSPECT : State.ACTIVE, 4, 2, 1, 8))
                .toList();
        ClusterSummary summary = new ClusterSummary(
                "large", true, "anonymous", new SpoolSummary(0, 1, 0, 1, 0), workers, List.of(), List.of());
        NodeOptions options = TestNodes.createOptions("large", Map.of());
        Metrics metrics = new Metrics();
        try (Spool spool = new Spool(spoolDirectory, options.configuration(), metrics);
                QueryRegistry registry = new QueryRegistry(null, spool, options.configuration(), metrics);
                HttpServer server = new HttpServer(
                        options,
                        metrics,
                        () -> true,
                        1,
                        new MonitorApi(
                                new Authenticator(options), registry, _ -> summary, (_, _) -> List.of(), null))) {
            browser.openPage(server.getUrl());

            browser.waitForTexts("#worker-states", "999 active, 1 suspect");
            assertThat(browser.readTexts("#workers .id"))
                    .hasSize(20)
                    .startsWith("worker-777", "worker-0", "worker-1", "worker-2");
            browser.typeText("#workers input", "worker-99");
            browser.waitForTexts("#workers .range", "1–11 of 11");
            browser.openPage(cluster.getUrl());
        }
    }

    private static void signIn(String token) {
        browser.openPage(cluster.getUrl());
        browser.typeText("#token", token + "\n");
    }

    private Query submitQuery(ZaffreClient client, String sql) throws IOException {
        queries.add(client.submit(QueryRequest.of(sql)));
        return queries.getLast();
    }

    private static ZaffreClient createClient(String token) {
        return new ZaffreClient(List.of(URI.create(cluster.getUrl())), new ClientSecurity(token, null));
    }
}

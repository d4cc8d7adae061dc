package dev.zaffre.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.zaffre.client.FakeCoordinator.FetchFault;
import dev.zaffre.client.FakeCoordinator.Result;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Tag("slow")
class ZaffreClientTest {
    private static final Result THREE_ROWS =
            new Result(List.of(new ResultColumn("n", "BIGINT")), List.of(List.of(1), List.of(2), List.of(3)));
    private static final JsonRowsDecoder DECODER = new JsonRowsDecoder();

    @AutoClose
    private final FakeCoordinator coordinator = new FakeCoordinator(_ -> THREE_ROWS);

    @AutoClose
    private final FakeCoordinator busyCoordinator = createFailingCoordinator(ErrorCode.BUSY);

    @AutoClose
    private final ZaffreClient client = new ZaffreClient(List.of(coordinator.getUrl()));

    ZaffreClientTest() throws IOException {}

    @Test
    @Timeout(value = 40, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void passesOverACoordinatorThatDoesNotAnswerTheTlsHandshake() throws IOException {
        try (ServerSocket paused = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                ZaffreClient failoverClient = new ZaffreClient(
                        List.of(URI.create("https://127.0.0.1:" + paused.getLocalPort()), coordinator.getUrl()))) {
            assertThat(failoverClient.submit(QueryRequest.of("SELECT n")).getColumns())
                    .isEqualTo(THREE_ROWS.columns());
        }
    }

    @Test
    void neverRepeatsAWriteWhoseResponseIsLost() throws IOException {
        try (FakeCoordinator crashing = new FakeCoordinator(_ -> {
                    throw new IllegalStateException("Close the connection");
                });
                ZaffreClient failoverClient = new ZaffreClient(List.of(
                        getUrlOfStoppedCoordinator(),
                        busyCoordinator.getUrl(),
                        crashing.getUrl(),
                        coordinator.getUrl()))) {
            assertThatThrownBy(
                            () -> failoverClient.submit(QueryRequest.of("/* /* */ SELECT */ INSERT INTO t SELECT 1")))
                    .hasMessageContaining("may have been committed");
            assertThat(coordinator.openQueries).isEmpty();
            failoverClient.submit(QueryRequest.of("-- a\n/*" + "b".repeat(100_000) + "*/ (SELECT n)"));
            assertThat(coordinator.openQueries).hasSize(1);
        }
    }

    @Test
    void neverRepeatsAWriteWhoseResultIsLost() throws IOException {
        ResultReader<JsonNode> reader = client.readResult(QueryRequest.of("INSERT INTO t SELECT 1"), DECODER);
        coordinator.openQueries.clear();

        assertThatThrownBy(reader::readPage).hasMessageContaining("may have been committed");
        assertThat(coordinator.openQueries).isEmpty();
    }

    @Test
    void repeatsAFetchThatIsNotReadyOrIsCutOff() throws IOException {
        coordinator.fetchFaults.addAll(List.of(FetchFault.NOT_READY, FetchFault.TRUNCATED_BODY, FetchFault.NOT_READY));
        Query query = client.submit(QueryRequest.of("SELECT n"));

        Page<JsonNode> page = query.fetchPage(FetchRequest.of(1, 2), DECODER);

        assertThat(query.getColumns()).isEqualTo(THREE_ROWS.columns());
        assertThat(page.content()).hasToString("[[2],[3]]");
        assertThat(page.isEndOfResults()).isTrue();
        assertThat(coordinator.fetchParameters).hasSize(4).containsOnly("offset=1&limit=2&wait=30000ms");
    }

    @Test
    void failsAFetchThatIsAlwaysCutOff() throws IOException {
        coordinator.fetchFaults.addAll(Collections.nCopies(10, FetchFault.TRUNCATED_BODY));
        Query query = client.submit(QueryRequest.of("SELECT n"));

        assertThatThrownBy(() -> query.fetchPage(FetchRequest.of(0, 2), DECODER))
                .isInstanceOf(IOException.class);
    }

    @Test
    void usesTheFirstPageOfTheSubmissionOnlyForTheSameLimit() throws IOException {
        Query query = client.submit(QueryRequest.withFirstPage("SELECT n", 2));
        assertThat(query.fetchPage(FetchRequest.of(0, 2), DECODER).content()).hasToString("[[1],[2]]");
        assertThat(coordinator.fetchParameters).isEmpty();

        Query otherQuery = client.submit(QueryRequest.withFirstPage("SELECT n", 2));
        assertThat(otherQuery.fetchPage(FetchRequest.of(0, 1), DECODER).content())
                .hasToString("[[1]]");
    }

    @Test
    void closeDeletesTheQueryAndCanBeRepeated() throws IOException {
        Query query = client.submit(QueryRequest.of("SELECT n"));
        query.close();
        query.close();

        assertThat(coordinator.openQueries).isEmpty();
    }

    @Test
    void skipsBusyAndUnreachableCoordinators() throws IOException {
        try (ZaffreClient failoverClient = new ZaffreClient(
                List.of(busyCoordinator.getUrl(), getUrlOfStoppedCoordinator(), coordinator.getUrl()))) {
            for (int index = 0; index < 3; index++) {
                failoverClient.submit(QueryRequest.of("SELECT n"));
            }
        }
        assertThat(coordinator.openQueries).hasSize(3);
    }

    @Test
    void reportsBusyIfNoCoordinatorAdmitsTheQuery() throws IOException {
        assertSubmissionFails(ErrorCode.BUSY, busyCoordinator.getUrl(), getUrlOfStoppedCoordinator());
    }

    @Test
    void doesNotSendInvalidSqlToAnotherCoordinator() throws IOException {
        try (FakeCoordinator rejectingCoordinator = createFailingCoordinator(ErrorCode.INVALID_SQL)) {
            assertSubmissionFails(ErrorCode.INVALID_SQL, rejectingCoordinator.getUrl(), coordinator.getUrl());
        }
        assertThat(coordinator.openQueries).isEmpty();
    }

    private static void assertSubmissionFails(ErrorCode expectedCode, URI... urls) {
        try (ZaffreClient failingClient = new ZaffreClient(List.of(urls))) {
            assertThatThrownBy(() -> failingClient.submit(QueryRequest.of("SELECT n")))
                    .hasMessage("Injected")
                    .isInstanceOfSatisfying(
                            ZaffreException.class,
                            error -> assertThat(error.getCode()).isEqualTo(expectedCode));
        }
    }

    private static FakeCoordinator createFailingCoordinator(ErrorCode code) throws IOException {
        return new FakeCoordinator(_ -> {
            throw new ZaffreException(code, "Injected");
        });
    }

    private static URI getUrlOfStoppedCoordinator() throws IOException {
        try (FakeCoordinator stoppedCoordinator = new FakeCoordinator(_ -> THREE_ROWS)) {
            return stoppedCoordinator.getUrl();
        }
    }
}

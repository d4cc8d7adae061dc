package dev.zaffre.protocol.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.coordinator.write.SqlSessions;
import dev.zaffre.testing.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

class CopyHeapTest {
    private static final int COLUMN_COUNT = 100;

    @Test
    @ExpectedToFail(
            value = "An upload is refused when its buffers outgrow its reservation and the share of its user",
            withExceptions = AssertionError.class)
    void aStartedCopyIsNeverBusy(@TempDir Path dataDirectory, @TempDir Path stateDirectory) throws SQLException {
        Map<String, String> settings = Map.of("query.heap_limit", "48MB");
        try (TestCluster cluster = TestCluster.start(dataDirectory, stateDirectory, 1, List.of(), settings);
                Connection session = SqlSessions.connect(cluster.getUrl())) {
            createTable(session);
            // This throws SQLException unless the initial reservation fits.
            copyRow(session, "x");

            assertThatCode(() -> copyRow(session, "x".repeat(150_000))).doesNotThrowAnyException();
        }
    }

    @Test
    void aCopyThatCanNeverFitIsNotRetryable(@TempDir Path dataDirectory, @TempDir Path stateDirectory)
            throws SQLException {
        Map<String, String> settings = Map.of("query.heap_limit", "8MB");
        try (TestCluster cluster = TestCluster.start(dataDirectory, stateDirectory, 1, List.of(), settings);
                Connection session = SqlSessions.connect(cluster.getUrl())) {
            createTable(session);

            assertThatThrownBy(() -> copyRow(session, "x"))
                    .isInstanceOfSatisfying(
                            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("53200"));
        }
    }

    private static void createTable(Connection session) throws SQLException {
        SqlSessions.execute(
                session,
                IntStream.range(0, COLUMN_COUNT)
                        .mapToObj(index -> "c" + index + " text")
                        .collect(Collectors.joining(", ", "CREATE TABLE texts (", ")")));
    }

    private static void copyRow(Connection session, String value) throws SQLException {
        byte[] row = (String.join("\t", Collections.nCopies(COLUMN_COUNT, value)) + "\n").getBytes(UTF_8);
        CopyIn upload = session.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY texts FROM STDIN");
        for (int offset = 0; offset < row.length; offset += 65_536) {
            upload.writeToCopy(row, offset, Math.min(65_536, row.length - offset));
        }
        upload.endCopy();
    }
}

package dev.zaffre.coordinator.write;

import static dev.zaffre.coordinator.write.SqlSessions.execute;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Appends that commit in groups have the effects and the history of single commits. */
class ConcurrentAppendTest {
    private static final int WRITER_COUNT = 16;
    private static final int TRANSACTION_COUNT = 8;

    @Test
    void eachConfirmedRowIsStoredOnceBesideRollbacksAndDeletes(@TempDir Path root)
            throws IOException, InterruptedException, ExecutionException {
        try (WriteCluster cluster = new WriteCluster(root, Map.of());
                ExecutorService threads = Executors.newFixedThreadPool(WRITER_COUNT)) {
            cluster.fetchRows("CREATE TABLE events (writer int, id int)");
            cluster.fetchRows("CREATE MATERIALIZED VIEW counts AS SELECT writer, count(*) FROM events GROUP BY 1");
            List<Callable<Integer>> writers = IntStream.range(0, WRITER_COUNT)
                    .<Callable<Integer>>mapToObj(writer -> () -> runWriter(cluster, writer))
                    .toList();

            List<String> expectedRows = new ArrayList<>();
            for (Future<Integer> rowCount : threads.invokeAll(writers)) {
                expectedRows.add("[%d,%d,%<d]".formatted(expectedRows.size(), rowCount.get()));
            }

            assertThat(cluster.fetchRows(
                            "SELECT writer, count(*), count(DISTINCT id) FROM events GROUP BY 1 ORDER BY 1"))
                    .isEqualTo(expectedRows);
            assertThat(cluster.fetchRows("SELECT *, count FROM counts ORDER BY 1"))
                    .isEqualTo(expectedRows);
            assertThat(cluster.fetchRows("""
                    SELECT sum(row_count - previous_row_count)::int FROM system.table_changes
                    WHERE table_name = 'events' AND action = 'WRITE'""")).isEqualTo(cluster.fetchRows("SELECT count(*) FROM events"));
        }
    }

    /** Returns the number of the rows that remain of {@code writer}. */
    private static int runWriter(WriteCluster cluster, int writer) throws SQLException {
        Random random = new Random(writer);
        String insertion = "INSERT INTO events VALUES (" + writer + ", %d)";
        int rowCount = 1;
        try (Connection session = SqlSessions.connect(cluster.nodes.getUrl())) {
            execute(session, insertion.formatted(0));
            for (int id = 1; id <= TRANSACTION_COUNT; id++) {
                switch (random.nextInt(8)) {
                    case 0 -> execute(session, "BEGIN; " + insertion.formatted(id) + "; ROLLBACK");
                    case 1 -> {
                        execute(session, insertion.formatted(id));
                        execute(session, "DELETE FROM events WHERE writer = %d AND id = %d".formatted(writer, id));
                    }
                    case 2, 3 -> {
                        execute(session, "BEGIN; " + insertion.formatted(id) + "; " + insertion.formatted(-id));
                        execute(session, "COMMIT");
                        rowCount += 2;
                    }
                    default -> rowCount += (int) execute(session, insertion.formatted(id));
                }
            }
        }
        return rowCount;
    }
}

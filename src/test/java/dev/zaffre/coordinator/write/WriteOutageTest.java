package dev.zaffre.coordinator.write;

import static dev.zaffre.coordinator.write.SqlSessions.execute;
import static dev.zaffre.coordinator.write.SqlSessions.fetchLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class WriteOutageTest {
    /** The restart takes both copies of some files, and leaves too few workers for new ones. */
    @Test
    void aStatementAndACommitWaitForWorkersThatRestart(@TempDir Path root) throws Exception {
        try (WriteCluster cluster = new WriteCluster(root, Map.of("storage.compaction_interval", "1h"));
                Connection session = SqlSessions.connect(cluster.nodes.getUrl());
                Connection transaction = SqlSessions.connect(cluster.nodes.getUrl());
                ExecutorService threads = Executors.newCachedThreadPool()) {
            for (String name : List.of("t", "u")) {
                execute(
                        session,
                        "CREATE TABLE %s WITH (distribute_by = 'hash(x)') AS SELECT x FROM generate_series(1, 300000) g(x)"
                                .formatted(name));
            }
            transaction.setAutoCommit(false);
            execute(transaction, "DELETE FROM u WHERE x % 1000 = 1");
            List<String> workerIds = List.of("worker-1", "worker-2");
            workerIds.forEach(cluster.nodes::stopNode);

            Future<Long> deletion = threads.submit(() -> execute(session, "DELETE FROM t WHERE x % 1000 = 1"));
            Future<Boolean> commit = threads.submit(() -> {
                transaction.commit();
                return true;
            });
            assertThatThrownBy(() -> commit.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
            workerIds.forEach(cluster.nodes::startWorker);

            assertThat(deletion.get()).isEqualTo(300);
            assertThat(commit.get()).isTrue();
            assertThat(fetchLong(session, "SELECT count(*) FROM (SELECT x FROM t UNION ALL SELECT x FROM u) v"))
                    .isEqualTo(2 * 299_700);
        }
    }
}

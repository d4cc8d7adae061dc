package dev.zaffre.coordinator.write;

import static dev.zaffre.coordinator.write.SqlSessions.execute;
import static dev.zaffre.coordinator.write.SqlSessions.fetchLong;
import static dev.zaffre.coordinator.write.SqlSessions.fetchRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.testing.QueryRows;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Concurrent sessions transfer amounts between accounts, and log each transfer. The model is the list of the confirmed
 * transfers, so a lost, repeated or partial commit changes a balance or the log.
 */
@Tag("slow")
final class ConcurrentWriteTest {
    private static final int ACCOUNT_COUNT = 12;
    private static final int SESSION_COUNT = 4;
    private static final int STEP_COUNT = Integer.getInteger("zaffre.write_steps", 20);

    /** Gives the accounts whose balance differs from their logged amounts, in one snapshot. */
    private static final String MISMATCHES = """
            SELECT id FROM accounts LEFT JOIN totals ON account = id WHERE balance <> coalesce(total, 0)
            UNION ALL SELECT -1 FROM accounts HAVING sum(balance) <> 0 OR count(*) <>\s""" + ACCOUNT_COUNT;

    private record Transfer(int id, int source, int target, int amount) {}

    private final Queue<Transfer> confirmed = new ConcurrentLinkedQueue<>();
    private final AtomicInteger incrementCount = new AtomicInteger();

    @Test
    void theTablesHaveExactlyTheConfirmedWrites(@TempDir Path root) throws Exception {
        try (WriteCluster cluster = new WriteCluster(root, Map.of());
                Connection owner = SqlSessions.connect(cluster.nodes.getUrl())) {
            execute(owner, """
                    CREATE TABLE accounts (id int, balance int);
                    CREATE TABLE counter AS SELECT 0 AS total;
                    CREATE TABLE transfers (id int, account int, amount int);
                    CREATE MATERIALIZED VIEW totals AS SELECT account, sum(amount) AS total FROM transfers GROUP BY 1""");
            for (int id = 0; id < ACCOUNT_COUNT; id++) {
                execute(owner, "INSERT INTO accounts VALUES (" + id + ", 0)");
            }
            long seed = Long.getLong("zaffre.seed", 1);

            QueryRows.runConcurrently(IntStream.range(0, SESSION_COUNT)
                    .<Callable<Integer>>mapToObj(index -> () -> {
                        try (Connection session = SqlSessions.connect(cluster.nodes.getUrl())) {
                            runSteps(session, index * STEP_COUNT, new Random(seed * SESSION_COUNT + index));
                        }
                        return index;
                    })
                    .toList());

            assertThat(confirmed).isNotEmpty();
            assertThat(fetchRows(owner, MISMATCHES)).isEmpty();
            assertThat(fetchRows(owner, "SELECT * FROM transfers"))
                    .containsExactlyInAnyOrderElementsOf(confirmed.stream()
                            .flatMap(transfer -> Stream.of(
                                    transfer.id() + " " + transfer.source() + " " + -transfer.amount(),
                                    transfer.id() + " " + transfer.target() + " " + transfer.amount()))
                            .toList());
            assertThat(fetchLong(owner, "SELECT total FROM counter")).isEqualTo(incrementCount.get());
        }
    }

    private void runSteps(Connection session, int firstId, Random random) throws SQLException {
        for (int id = firstId; id < firstId + STEP_COUNT; id++) {
            Transfer transfer = new Transfer(
                    id, random.nextInt(ACCOUNT_COUNT), random.nextInt(ACCOUNT_COUNT), 1 + random.nextInt(100));
            try {
                runTransfer(session, transfer, random);
            } catch (SQLException e) {
                assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo("40001");
                execute(session, "ROLLBACK");
            }
            // A statement that commits by itself is repeated instead of failing.
            assertThat(execute(session, "UPDATE counter SET total = total + 1")).isOne();
            incrementCount.incrementAndGet();
            assertThat(fetchRows(session, MISMATCHES)).isEmpty();
        }
    }

    private void runTransfer(Connection session, Transfer transfer, Random random) throws SQLException {
        boolean isCommitted = random.nextInt(6) > 0;
        execute(session, "BEGIN");
        for (int sign : List.of(-1, 1)) {
            int account = sign < 0 ? transfer.source() : transfer.target();
            int amount = sign * transfer.amount();
            execute(session, "INSERT INTO transfers VALUES (%d, %d, %d)".formatted(transfer.id(), account, amount));
            String update = random.nextInt(4) == 0
                    ? "UPDATE accounts SET balance = balance + amount FROM (VALUES (%2$d, %1$d)) v(account, amount) WHERE id = account"
                    : "UPDATE accounts SET balance = balance + %d WHERE id = %d";
            assertThat(execute(session, update.formatted(amount, account))).isOne();
        }
        if (random.nextInt(4) == 0) {
            execute(
                    session,
                    "SAVEPOINT s; DELETE FROM transfers WHERE account = " + transfer.source() + "; ROLLBACK TO s");
        }
        assertThat(fetchRows(session, MISMATCHES)).isEmpty();
        execute(session, isCommitted ? "COMMIT" : "ROLLBACK");
        if (isCommitted) {
            confirmed.add(transfer);
        }
    }
}

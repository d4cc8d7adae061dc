package dev.zaffre.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Workload;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.access.User;
import dev.zaffre.coordinator.admission.QueryOwners;
import dev.zaffre.coordinator.query.PreparedQuery;
import dev.zaffre.coordinator.query.QueryEngine;
import dev.zaffre.coordinator.query.QueryProgress;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.spool.ResultWriter;
import dev.zaffre.sql.SqlStatement;
import dev.zaffre.testing.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StatementWarmUpTest {
    private static final User USER = new User("ann", false);
    private static final SqlStatement TILE =
            SqlStatement.create("SELECT tile FROM t WHERE a = ? AND b = ?", List.of(7L, LocalDate.of(2026, 1, 2)));

    private final QueryOwners owners = new QueryOwners(Configuration.DEFAULTS);
    private final Queue<List<Object>> preparedStatements = new ConcurrentLinkedQueue<>();
    private final AtomicInteger cancelledCount = new AtomicInteger();

    private BooleanSupplier areWorkersWarm = () -> true;

    @TempDir
    Path directory;

    @Test
    void onlyRepeatedInteractiveStatementsRunAfterARestartAsTheirUser() {
        SqlStatement export = new SqlStatement("SELECT export FROM t");
        saveStatements(TILE, TILE, export, export, new SqlStatement("SELECT once FROM t"));

        try (StatementWarmUp warmUp = startWarmUp(ResultWriter::finish)) {
            Polling.waitUntil("the warm-up ends", warmUp::hasEnded);
        }

        assertThat(preparedStatements).hasSize(1000).containsOnly(List.of(USER, TILE.text(), TILE.parameters()));
    }

    @Test
    void theStatementsWaitForTheSyntheticWarmUpOfTheWorkers() {
        saveStatements(TILE, TILE);
        AtomicInteger pollCount = new AtomicInteger();
        areWorkersWarm = () -> preparedStatements.isEmpty() && pollCount.incrementAndGet() == 3;

        try (StatementWarmUp warmUp = startWarmUp(ResultWriter::finish)) {
            Polling.waitUntil("the warm-up ends", warmUp::hasEnded);
        }

        assertThat(pollCount).hasValue(3);
        assertThat(preparedStatements).hasSize(1000);
    }

    @Test
    void aStatementThatFailsIsNotRepeated() {
        saveStatements(TILE, TILE);

        try (StatementWarmUp warmUp =
                startWarmUp(writer -> writer.fail(new ZaffreException(ErrorCode.DATA_UNAVAILABLE, "No replica")))) {
            Polling.waitUntil("the warm-up ends", warmUp::hasEnded);
        }

        assertThat(preparedStatements).hasSize(1);
    }

    @Test
    void theFirstQueryOfAClientEndsTheWarmUpAndCancelsItsQueries() {
        saveStatements(TILE, TILE);

        try (StatementWarmUp warmUp = startWarmUp(_ -> {})) {
            Polling.waitUntil("a statement runs", () -> !preparedStatements.isEmpty());
            assertThat(warmUp.hasEnded()).isFalse();

            submitStatement(warmUp, TILE);

            assertThat(warmUp.hasEnded()).isTrue();
            Polling.waitUntil("the statement is cancelled", () -> cancelledCount.get() == 1);
        }
    }

    @Test
    void aDamagedFileIsIgnored() throws IOException {
        Files.writeString(directory.resolve("warm-up-statements.json"), "{\"samples\": [{\"us");

        try (StatementWarmUp warmUp = startWarmUp(ResultWriter::finish)) {
            assertThat(warmUp.hasEnded()).isTrue();
        }
    }

    private void saveStatements(SqlStatement... statements) {
        try (StatementWarmUp warmUp = startWarmUp(ResultWriter::finish)) {
            List.of(statements).forEach(statement -> submitStatement(warmUp, statement));
        }
        preparedStatements.clear();
    }

    private void submitStatement(StatementWarmUp warmUp, SqlStatement statement) {
        warmUp.sampleStatements(createEngine(ResultWriter::finish))
                .prepare(
                        USER,
                        statement,
                        owners.createOwner(USER.name(), 0, statement.text()),
                        CompletableFuture::supplyAsync);
    }

    private StatementWarmUp startWarmUp(Consumer<ResultWriter> execution) {
        StatementWarmUp warmUp = new StatementWarmUp(directory, Duration.ofHours(1), Configuration.DEFAULTS);
        warmUp.start(createEngine(execution), () -> true, areWorkersWarm);
        return warmUp;
    }

    private QueryEngine createEngine(Consumer<ResultWriter> execution) {
        return (user, statement, _, _) -> {
            preparedStatements.add(List.of(user, statement.text(), statement.parameters()));
            return new FakeQuery(!statement.text().contains("export"), execution, cancelledCount);
        };
    }

    private record FakeQuery(boolean isInteractive, Consumer<ResultWriter> execution, AtomicInteger cancelledCount)
            implements PreparedQuery {
        @Override
        public QueryPlan getPlan() {
            return new QueryPlan(List.of(), List.of(), Collections.nCopies(2, null), false, 1, 1);
        }

        @Override
        public Workload getWorkload() {
            return new Workload("ann", "default", 1, Long.MAX_VALUE, 0, isInteractive, 0, 0);
        }

        @Override
        public void checkCapacity() {}

        @Override
        public void start(String queryId, ResultWriter writer) {
            execution.accept(writer);
        }

        @Override
        public void cancel() {
            cancelledCount.incrementAndGet();
        }

        @Override
        public Statistics getStatistics() {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<QueryProgress> fetchProgress() {
            throw new UnsupportedOperationException();
        }
    }
}

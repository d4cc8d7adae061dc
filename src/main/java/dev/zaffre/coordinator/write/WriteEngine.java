package dev.zaffre.coordinator.write;

import dev.zaffre.coordinator.access.User;
import dev.zaffre.coordinator.admission.QueryOwner;
import dev.zaffre.coordinator.admission.QueryOwners;
import dev.zaffre.coordinator.admission.WriteQueue;
import dev.zaffre.coordinator.cluster.Membership;
import dev.zaffre.coordinator.query.PreparedQuery;
import dev.zaffre.coordinator.query.QueryCatalog;
import dev.zaffre.coordinator.query.QueryEngine;
import dev.zaffre.coordinator.stage.DistributedEngine;
import dev.zaffre.coordinator.stage.PlanFallbacks;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.sql.QueryPlanner;
import dev.zaffre.sql.SqlStatement;
import dev.zaffre.sql.StatementDescription;
import dev.zaffre.sql.ast.WriteStatement.CopyFrom;
import dev.zaffre.sql.write.Upload;
import dev.zaffre.sql.write.WritePlan;
import dev.zaffre.sql.write.WritePlanner;
import dev.zaffre.table.CoordinatorStorage;
import dev.zaffre.table.catalog.CatalogChange;
import dev.zaffre.table.catalog.CommittedChange;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.command.TableChanges;
import dev.zaffre.table.transaction.UploadTarget;
import dev.zaffre.table.transaction.WriteTransaction;
import dev.zaffre.table.write.StatementContext;
import dev.zaffre.transport.Connection;
import java.util.List;
import java.util.function.Consumer;

/** Runs the write statements of SQL, and passes every other statement on to {@code engine}. */
public record WriteEngine(
        DistributedEngine engine,
        CoordinatorStorage storage,
        Membership membership,
        QueryOwners owners,
        WriteQueue queue)
        implements QueryEngine, QueryCatalog {
    @Override
    public PreparedQuery prepare(User user, SqlStatement statement, QueryOwner owner, Replanner replanner) {
        return WritePlanner.isWrite(statement)
                ? prepareWrite(
                        user,
                        statement,
                        owner,
                        change -> change.setAuthor(new CommittedChange.Author(user.name(), statement.commentedText())))
                : engine.prepare(user, statement, owner, replanner);
    }

    /** See {@link TableChanges.StatementRunner}. */
    public long runCommandStatement(String sql, CommittedChange.Author author, Connection client) {
        WriteQuery query = prepareWrite(
                ClusterWriteExecutor.COMMAND_USER,
                new SqlStatement(sql),
                ClusterWriteExecutor.COMMAND_OWNER,
                change -> {
                    change.setAuthor(author);
                    change.setClient(client);
                });
        Runnable cancelJob = query.getJob()::cancel;
        client.addCloseListener(cancelJob);
        try {
            return query.runWithoutResult();
        } finally {
            client.removeCloseListener(cancelJob);
        }
    }

    private WriteQuery prepareWrite(
            User user, SqlStatement statement, QueryOwner owner, Consumer<CatalogChange> changeConfigurer) {
        long submittedNanos = System.nanoTime();
        return new WriteQuery(
                this,
                user,
                statement,
                planStatement(user, statement, PlanFallbacks.NONE),
                new ClusterWriteExecutor(engine, storage, membership, owner),
                changeConfigurer,
                submittedNanos);
    }

    public WriteTransaction createTransaction() {
        return storage.getStatementWriter().createTransaction();
    }

    /** The caller closes the tables. */
    StatementContext.Attempt planStatement(User user, SqlStatement statement, PlanFallbacks fallbacks) {
        TableSnapshot tables = storage.pinTables(statement);
        try {
            SqlStatement bound = applyUploadTarget(statement, tables);
            return new StatementContext.Attempt(planStatement(user, bound, tables, fallbacks), tables);
        } catch (RuntimeException | Error e) {
            tables.close();
            throw e;
        }
    }

    WritePlan planStatement(User user, SqlStatement statement, TableSnapshot tables, PlanFallbacks fallbacks) {
        return engine.planWith(
                user,
                tables,
                (planner, catalog) -> new WritePlanner(
                                fallbacks.restrictPlanner(planner), catalog, fallbacks.restrictStatement(statement))
                        .planStatement());
    }

    @Override
    public UploadTarget bindUpload(User user, SqlStatement statement) {
        StatementContext.Attempt attempt = planStatement(user, statement, PlanFallbacks.NONE);
        try (TableSnapshot tables = attempt.tables()) {
            Upload upload = (Upload) attempt.plan();
            return new UploadTarget(
                    upload.getTableName(),
                    upload.getColumns(),
                    tables.getTables().getState());
        }
    }

    private static SqlStatement applyUploadTarget(SqlStatement statement, TableSnapshot tables) {
        WriteTransaction.UploadedRows rows = statement.transaction() instanceof WriteTransaction transaction
                ? transaction.createTicket().upload()
                : null;
        return rows != null && QueryPlanner.parseStatement(statement, /* isDescribed= */ false) instanceof CopyFrom copy
                ? statement.withSyntax(
                        rows.target().applyTo(copy, tables.getTables().getState()))
                : statement;
    }

    @Override
    public List<TableSchema> listTables(User user) {
        return engine.listTables(user);
    }

    @Override
    public List<Object> readVersions(SqlStatement statement) {
        return engine.readVersions(statement);
    }

    @Override
    public StatementDescription describeStatement(User user, SqlStatement statement) {
        if (!WritePlanner.isWrite(statement)) {
            return engine.describeStatement(user, statement);
        }
        try (TableSnapshot tables = storage.pinTables(statement)) {
            return engine.planWith(
                    user,
                    tables,
                    (planner, catalog) -> new WritePlanner(planner, catalog, statement).describeStatement());
        }
    }
}

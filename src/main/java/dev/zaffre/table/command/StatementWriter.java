package dev.zaffre.table.command;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.RelationName;
import dev.zaffre.sql.write.Upload;
import dev.zaffre.sql.write.UrlExport;
import dev.zaffre.sql.write.WritePlan;
import dev.zaffre.table.catalog.CatalogChange;
import dev.zaffre.table.catalog.Definitions;
import dev.zaffre.table.catalog.SchemaEntry;
import dev.zaffre.table.catalog.TableReservations;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.catalog.UpdateExtension;
import dev.zaffre.table.load.TableLoader;
import dev.zaffre.table.transaction.BoundOperation;
import dev.zaffre.table.transaction.CoordinatorCatalog;
import dev.zaffre.table.transaction.Operation;
import dev.zaffre.table.transaction.RevisionCommitter;
import dev.zaffre.table.transaction.WriteTransaction;
import dev.zaffre.table.view.ViewCreator;
import dev.zaffre.table.write.ColumnAddition;
import dev.zaffre.table.write.DefinitionOperations;
import dev.zaffre.table.write.PreparedWrite;
import dev.zaffre.table.write.QueryExporter;
import dev.zaffre.table.write.StateWriter;
import dev.zaffre.table.write.StatementContext;
import dev.zaffre.table.write.TableCommits;
import dev.zaffre.table.write.TableIdentity;
import dev.zaffre.table.write.WriteJob;
import dev.zaffre.table.write.WriteServices;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the write statements of SQL in their transactions. Its methods block. Thread-safe. */
public final class StatementWriter {
    /** A statement that another one invalidates while it runs is repeated, because it has had no effect. */
    private static final int MAX_ATTEMPT_COUNT = 20;

    /** The first attempt, its repetition, and one for the files that arrived meanwhile. Appends wait for every later attempt. */
    private static final int MAX_CONCURRENT_ATTEMPT_COUNT = 3;

    private final WriteServices services;
    private final CoordinatorCatalog catalog;
    private final RevisionCommitter committer;
    private final Function<WriteJob, UpdateExtension> createViewUpdater;
    private final Function<WriteJob, TableLoader> createLoader;
    private final QueryExporter exporter;
    private final Consumer<String> refuseLookupTable;

    StatementWriter(
            WriteServices services,
            CoordinatorCatalog catalog,
            RevisionCommitter committer,
            Function<WriteJob, UpdateExtension> createViewUpdater,
            Function<WriteJob, TableLoader> createLoader,
            Consumer<String> refuseLookupTable) {
        this.createLoader = createLoader;
        exporter = new QueryExporter(services.externalFiles().getStore());
        this.services = services;
        this.catalog = catalog;
        this.committer = committer;
        this.createViewUpdater = createViewUpdater;
        this.refuseLookupTable = refuseLookupTable;
    }

    /** The caller closes it. */
    public WriteTransaction createTransaction() {
        return new WriteTransaction(catalog, services.pins(), committer);
    }

    /**
     * Returns the number of the statement's rows, once it is staged in {@code transaction}, or else, if {@code ticket} says so, once
     * every later statement on every coordinator sees the transaction.
     */
    public long runStatement(
            StatementContext.Attempt first,
            StatementContext context,
            WriteTransaction transaction,
            WriteTransaction.Ticket ticket) {
        WriteJob job = context.getJob();
        if (first.plan() instanceof WritePlan.LayoutChange layout) {
            TableIdentity table = TableIdentity.read(first.tables().getTables(), layout.tableName());
            // The files that each batch replaces must not outlive it.
            first.tables().close();
            changeLayout(table, layout, context, transaction.isOnlyStatement(ticket));
            return 0;
        }
        if (first.plan() instanceof UrlExport export) {
            return exportRows(export, context, transaction, ticket);
        }
        transaction.beginChange(ticket);
        TableReservations reservations = transaction.getReservations(ticket);
        reservations.setCancellationCheck(job::checkCancellation);
        reservations.setLockTimeout(context.getLockTimeout());
        reservations.beginStatement();
        try {
            long rowCount = new Run(context, transaction, ticket, reservations).runAttempts(first);
            reservations.endStatement();
            return rowCount;
        } catch (RuntimeException | Error e) {
            reservations.releaseAll();
            throw e;
        }
    }

    /** An export takes effect with its manifest, and needs no change of the catalog. No later error may deny that effect. */
    private long exportRows(
            UrlExport export, StatementContext context, WriteTransaction transaction, WriteTransaction.Ticket ticket) {
        long rowCount = exporter.exportRows(export, context.getJob());
        if (ticket.commitsStatement() && transaction.hasWrites()) {
            try {
                UpdateExtension viewUpdater = createViewUpdater.apply(context.getJob());
                transaction.commitOperations(
                        ticket, Operation.NONE, Set.of(), change -> prepareCommit(change, context, viewUpdater));
            } catch (RuntimeException e) {
                throw new ZaffreException(
                        ErrorCode.COMMIT_UNKNOWN,
                        "The export is complete, but the commit of the earlier statements has failed: "
                                + e.getMessage(),
                        e);
            }
        }
        return rowCount;
    }

    private static void prepareCommit(CatalogChange change, StatementContext context, UpdateExtension viewUpdater) {
        context.configureChange(change);
        change.addPrecondition(context.getJob()::beginCommit);
        change.addUpdateExtension(viewUpdater);
    }

    private void changeLayout(
            TableIdentity table, WritePlan.LayoutChange layout, StatementContext context, boolean isOnlyStatement) {
        WriteJob job = context.getJob();
        if (!isOnlyStatement) {
            throw new ZaffreException(
                    ErrorCode.UNSUPPORTED,
                    "ALTER TABLE SET cannot run inside a transaction block or a batch, because it commits several times; turn auto-commit on");
        }
        Supplier<CatalogChange> beginChange = () -> {
            CatalogChange change = catalog.beginChange();
            context.configureChange(change);
            change.getReservations().setLockTimeout(context.getLockTimeout());
            change.addUpdateExtension(createViewUpdater.apply(job));
            return change;
        };
        new TableAlteration(job, services, new TableCommits(committer, beginChange)).runStatement(table, layout);
    }

    /** The attempts of one statement. */
    private final class Run {
        private final StatementContext context;
        private final WriteTransaction transaction;
        private final WriteTransaction.Ticket ticket;
        private final TableReservations reservations;
        private final UpdateExtension viewUpdater;

        /** Those of the last attempt, which the next one keeps if it can. */
        private @Nullable RowEffects effects;

        Run(
                StatementContext context,
                WriteTransaction transaction,
                WriteTransaction.Ticket ticket,
                TableReservations reservations) {
            this.context = context;
            this.transaction = transaction;
            this.ticket = ticket;
            this.reservations = reservations;
            viewUpdater = createViewUpdater.apply(context.getJob());
        }

        long runAttempts(StatementContext.Attempt first) {
            StatementContext.Attempt attempt = first;
            try {
                for (int attemptCount = 1; ; attemptCount++) {
                    try {
                        return runAttempt(attempt);
                    } catch (ZaffreException e) {
                        if (e.getCode() != ErrorCode.WRITE_CONFLICT
                                || !attempt.plan().isRepeatable()
                                || attemptCount == MAX_ATTEMPT_COUNT) {
                            throw e;
                        }
                    }
                    context.getJob().checkCancellation();
                    reserveTables(attempt.plan(), attemptCount);
                    effects = attempt.plan().isIncremental() ? completeEffects(attempt.tables()) : null;
                    if (effects == null) {
                        attempt.tables().close();
                        attempt = context.planAgain();
                    }
                }
            } finally {
                if (!attempt.equals(first)) {
                    attempt.tables().close();
                }
            }
        }

        /** Makes the commits that would invalidate the next attempt wait for it. Appends to the changed table wait only for a short one. */
        private void reserveTables(WritePlan plan, int attemptCount) {
            reservations.reserveFiles(plan.listReservableTables());
            if (!plan.isIncremental()) {
                reservations.reserveExclusively(plan.listReservableTables());
            } else if (effects != null && plan instanceof WritePlan.RowChange change) {
                reservations.reserveExclusively(change.writableSourceNames());
                try (TableSnapshot latest = pinTables()) {
                    if (attemptCount < MAX_CONCURRENT_ATTEMPT_COUNT && !effects.isNearlyComplete(latest.getTables())) {
                        reservations.releaseAppends(change.tableName());
                    } else if (ticket.commitsStatement()) {
                        reservations.reserveAppends(Set.of(change.tableName()));
                    } else {
                        reservations.reserveExclusively(Set.of(change.tableName()));
                    }
                }
            }
        }

        /** Returns {@link #effects} with those on the files that were added since, or null if they are invalid. They have read {@code planned}. */
        private @Nullable RowEffects completeEffects(TableSnapshot planned) {
            try (TableSnapshot latest = pinTables()) {
                return effects == null ? null : effects.complete(latest.getTables(), createRowWriter(planned));
            }
        }

        private TableSnapshot pinTables() {
            return transaction.addOwnWrites(new TableSnapshot(services.pins(), null));
        }

        private RowWriter createRowWriter(TableSnapshot tables) {
            return new RowWriter(tables, context, services, committer, catalog::fetchBlob);
        }

        private long runAttempt(StatementContext.Attempt attempt) {
            WritePlan plan = attempt.plan();
            if (!ticket.commitsStatement()) {
                for (String name : plan.listHeldTables()) {
                    transaction.holdRewrites(
                            ticket,
                            TableIdentity.read(attempt.tables().getTables(), name)
                                    .id());
                }
            }
            PreparedWrite write = prepareWrite(plan, attempt.tables());
            Operation operation = write.operation().equals(Operation.NONE)
                    ? Operation.NONE
                    : new BoundOperation(
                            addTemporarySchema(plan.findNewRelation(), write.operation()),
                            attempt.tables().getTables().getState());
            if (ticket.commitsStatement()) {
                transaction.commitOperations(
                        ticket,
                        operation,
                        write.listLockNames(),
                        change -> prepareCommit(change, context, viewUpdater));
            } else {
                context.getJob().checkCancellation();
                transaction.stageOperation(ticket, operation, write.listLockNames());
            }
            return write.rowCount().getAsLong();
        }

        private PreparedWrite prepareWrite(WritePlan plan, TableSnapshot tables) {
            String newKey = plan.findNewRelation();
            if (newKey != null) {
                refuseLookupTable.accept(newKey);
            }
            RowWriter rows = createRowWriter(tables);
            return switch (plan) {
                case WritePlan.TableCreation creation -> rows.createTable(creation);
                case WritePlan.Insertion insertion -> rows.insertRows(insertion.tableName(), insertion.rows());
                case Upload upload ->
                    rows.copyRows(
                            upload,
                            ticket.upload() == null ? null : ticket.upload().file(),
                            createLoader.apply(context.getJob()));
                case WritePlan.Deletion deletion -> rows.deleteRows(deletion, ticket.commitsStatement());
                case WritePlan.Truncation truncation -> rows.truncateTables(truncation, ticket.commitsStatement());
                case WritePlan.FilteredUpdate _, WritePlan.RowIdChange _ -> {
                    effects = effects == null ? rows.decideRows((WritePlan.RowChange) plan) : effects;
                    yield effects.toWrite(transaction.isOnlyStatement(ticket));
                }
                case WritePlan.ColumnAddition addition ->
                    new PreparedWrite(
                            new ColumnAddition(
                                    TableIdentity.read(tables.getTables(), addition.tableName()),
                                    addition.columns(),
                                    committer),
                            addition.tableName(),
                            () -> 0);
                case WritePlan.ColumnRenaming renaming ->
                    new ColumnRenaming(renaming, context.getJob(), services)
                            .prepareWrite(tables.getTables(), catalog::fetchBlob, ticket.commitsStatement());

                case WritePlan.ViewCreation creation -> {
                    // Its size is known only at the commit, and counts from then on.
                    context.getStorageQuota().requireSpace(tables.getTables(), context.getUserName(), 1);
                    ViewCreator creator = new ViewCreator(
                            creation,
                            tables.getTables().getState(),
                            context.getUserName(),
                            latest -> services.owners().createAuthorizer(context.getUserName(), latest),
                            new StateWriter(context.getJob(), services));
                    yield new PreparedWrite(
                            creator,
                            creation.definition().getFactTableName(),
                            () -> creator.countRows(services.pins().getCurrent()));
                }
                default ->
                    new PreparedWrite(DefinitionOperations.createOperation(
                            plan, tables.getTables().getState(), context.getUserName()));
            };
        }

        /** The first temporary relation of a session creates its schema. */
        private Operation addTemporarySchema(@Nullable String newKey, Operation operation) {
            if (newKey == null || !RelationName.parseKey(newKey).isTemporary()) {
                return operation;
            }
            String schemaName = RelationName.parseKey(newKey).schemaName();
            SchemaEntry schema = catalog.getTemporarySchemas().createEntry(context.getUserName());
            return (tables, update) -> {
                new Definitions(update).createSchema(schemaName, schema, /* ifNotExists= */ true);
                operation.applyTo(tables, update);
            };
        }
    }
}

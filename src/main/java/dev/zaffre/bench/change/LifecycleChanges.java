package dev.zaffre.bench.change;

import dev.zaffre.bench.change.ReadStatement.Kind;
import dev.zaffre.bench.change.TableWorkload.ChangeSource;
import dev.zaffre.bench.check.Digest;
import dev.zaffre.bench.history.ChangeRequest;
import dev.zaffre.bench.history.ChangeRequest.Operation;
import dev.zaffre.bench.history.ChangeResult;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Adds, replaces, appends to and drops one table. No two versions have the same row count. */
final class LifecycleChanges implements ChangeSource {
    private static final int ROW_COUNT_STEP = 3;
    private static final int ITEM_COUNT = 1000;

    private final String table;

    private int rowCount;
    private Digest contents = Digest.EMPTY;

    private LifecycleChanges(String table) {
        this.table = table;
    }

    static TableWorkload createWorkload(String table) {
        List<ReadStatement> statements =
                new ArrayList<>(ReadStatement.createQueries(table, Stream.of(AuditRow.DIGEST_SQL)));
        statements.add(new ReadStatement(table, "SHOW TABLES", Kind.SHOW_TABLES));
        statements.add(new ReadStatement(table, "EXPLAIN ANALYZE SELECT amount FROM " + table, Kind.EXPLAIN_ANALYZE));
        return new TableWorkload(List.of(), List.of(new LifecycleChanges(table)), statements);
    }

    @Override
    public PlannedChange drawChange(RandomGenerator random) {
        rowCount += ROW_COUNT_STEP;
        PlannedChange change = contents.equals(Digest.EMPTY)
                ? drawVersion(Operation.ADD, random)
                : switch (random.nextInt(3)) {
                    case 0 -> drawVersion(Operation.REPLACE, random);
                    case 1 -> drawAppend(random);
                    default -> PlannedChange.ofDrop(table);
                };
        contents = change.contents();
        return change;
    }

    private PlannedChange drawVersion(Operation operation, RandomGenerator random) {
        List<AuditRow> rows = AuditRow.drawRows(0, rowCount, ITEM_COUNT, random);
        return PlannedChange.ofWholeTable(operation, table, rows, AuditRow.computeDigest(rows));
    }

    private PlannedChange drawAppend(RandomGenerator random) {
        List<AuditRow> rows = AuditRow.drawRows(0, ROW_COUNT_STEP, ITEM_COUNT, random);
        return new PlannedChange(
                new ChangeRequest(Operation.APPEND, table),
                rows,
                0,
                contents.add(AuditRow.computeDigest(rows)),
                new ChangeResult(rows.size(), 0, false));
    }
}

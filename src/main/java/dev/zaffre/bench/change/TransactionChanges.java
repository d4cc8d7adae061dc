package dev.zaffre.bench.change;

import static java.util.stream.Collectors.joining;

import dev.zaffre.bench.change.TableWorkload.ChangeSource;
import dev.zaffre.bench.check.Digest;
import dev.zaffre.bench.history.ChangeRequest;
import dev.zaffre.bench.history.ChangeRequest.Operation;
import dev.zaffre.bench.history.ChangeResult;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Changes a table and a ledger in SQL transactions. The ledger's one row counts the transactions. Each starts by advancing it from the
 * expected count, so a repeated one takes effect once, and a read of both tables shows whether a commit was atomic.
 */
final class TransactionChanges implements ChangeSource {
    private static final int PARTITION_ID = 1;
    private static final int ITEM_COUNT = 200;
    private static final String IN_PARTITION = "partition_id = " + PARTITION_ID;

    private final String table;
    private final String ledger;
    private List<AuditRow> rows = List.of();
    private int version;
    private long writtenRowCount;
    private long deletedRowCount;

    private TransactionChanges(String table, String ledger) {
        this.table = table;
        this.ledger = ledger;
    }

    /** Partition 0 never changes. */
    static TableWorkload createWorkload(String table, RandomGenerator random) {
        String ledger = table + "_ledger";
        AuditView totals = AuditView.createTotals(table);
        String version = " UNION ALL SELECT %d, 0, amount FROM %s".formatted(PARTITION_ID, ledger);
        return new TableWorkload(
                List.of(
                        PlannedChange.ofAddition(table, AuditRow.drawRows(0, 1000, ITEM_COUNT, random)),
                        PlannedChange.ofAddition(ledger, List.of(new AuditRow(0, 0, 0)))),
                List.of(new TransactionChanges(table, ledger)),
                ReadStatement.createQueries(
                        table,
                        Stream.of(
                                "SELECT partition_id, count(*), sum(CAST(label AS BIGINT) * (item_id + 1)) FROM :table GROUP BY 1"
                                        + version,
                                "SELECT * FROM " + totals.name() + version)),
                List.of(totals));
    }

    @Override
    public PlannedChange drawChange(RandomGenerator random) {
        List<String> statements = new ArrayList<>(
                List.of("UPDATE %s SET amount = %d WHERE amount = %d".formatted(ledger, version + 1, version)));
        version++;
        writtenRowCount = 1;
        deletedRowCount = 0;
        for (int count = 1 + random.nextInt(4); count > 0; count--) {
            List<AuditRow> savedRows = rows;
            boolean isUndone = random.nextInt(6) == 0;
            String statement = drawStatement(random);
            statements.addAll(isUndone ? List.of("SAVEPOINT s", statement, "ROLLBACK TO s") : List.of(statement));
            rows = isUndone ? savedRows : rows;
        }
        return new PlannedChange(
                new ChangeRequest(Operation.TRANSACTION, table, String.join(";", statements), null),
                List.of(),
                PARTITION_ID,
                AuditRow.computeDigest(rows).add(new Digest(0, version)),
                new ChangeResult(writtenRowCount, deletedRowCount, false));
    }

    private String drawStatement(RandomGenerator random) {
        int divisor = 2 + random.nextInt(9);
        Predicate<AuditRow> isSelected = row -> row.itemId() % divisor == 0;
        String condition = IN_PARTITION + " AND "
                + (random.nextBoolean()
                        ? "item_id % " + divisor + " = 0"
                        : "item_id IN (SELECT item_id FROM %s WHERE item_id %% %d = 0)".formatted(table, divisor));
        return switch (random.nextInt(4)) {
            case 0 -> {
                deletedRowCount += rows.stream().filter(isSelected).count();
                rows = rows.stream().filter(isSelected.negate()).toList();
                yield "DELETE FROM " + table + " WHERE " + condition;
            }
            case 1 -> {
                writtenRowCount += rows.stream().filter(isSelected).count();
                rows = rows.stream()
                        .map(row ->
                                isSelected.test(row) ? new AuditRow(PARTITION_ID, row.itemId(), row.amount() + 1) : row)
                        .toList();
                yield "UPDATE " + table + " SET amount = amount + 1, label = amount + 1 WHERE " + condition;
            }
            default -> {
                List<AuditRow> newRows = AuditRow.drawRows(PARTITION_ID, 1 + random.nextInt(50), ITEM_COUNT, random);
                writtenRowCount += newRows.size();
                rows = Stream.concat(rows.stream(), newRows.stream()).toList();
                yield newRows.stream()
                        .map(row -> "(%d, %d, %d, %3$d)".formatted(PARTITION_ID, row.itemId(), row.amount()))
                        .collect(joining(
                                ", ", "INSERT INTO " + table + " (partition_id, item_id, amount, label) VALUES ", ""));
            }
        };
    }
}

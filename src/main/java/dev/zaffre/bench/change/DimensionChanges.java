package dev.zaffre.bench.change;

import dev.zaffre.bench.change.TableWorkload.ChangeSource;
import dev.zaffre.bench.check.Digest;
import dev.zaffre.bench.history.ChangeRequest.Operation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Replaces a dimension that is joined to an unchanged fact table. A version deletes keys, changes their rows, and adds
 * keys that are new or were deleted before. Some versions have a duplicate key, or their rows in another order. The
 * contents of a version are those of the join.
 */
final class DimensionChanges implements ChangeSource {
    private static final int ITEM_COUNT = 40_000;
    private static final int FACT_ROW_COUNT = 150_000;
    /** Each yields the join's digest, by another use of the dimension's index and columns. */
    private static final List<String> JOIN_TEMPLATES = List.of("""
            SELECT 0, count(*), sum(f.amount * d.amount) FROM :facts f JOIN :table d ON f.item_id = d.item_id""", """
            SELECT 0, count(d.label), sum(f.amount * CAST(d.label AS BIGINT))
            FROM :facts f LEFT JOIN :table d ON f.item_id = d.item_id""", """
            SELECT 0, sum(row_count), sum(total * amount) FROM (
                SELECT d.item_id, d.amount, count(*) AS row_count, sum(f.amount) AS total
                FROM :facts f JOIN :table d ON f.item_id = d.item_id GROUP BY d.item_id, d.amount) g""", """
            SELECT 0, count(*), sum(f.amount * d.amount)
            FROM :facts f JOIN :table d ON f.item_id = d.item_id WHERE d.label LIKE '%7'
            UNION ALL SELECT 0, count(*), sum(f.amount * d.amount)
            FROM :facts f JOIN :table d ON f.item_id = d.item_id WHERE d.amount % 10 <> 7""");

    private final String table;
    /** The count and the total amount of each item's fact rows. */
    private final Map<Integer, Digest> factsByItemId = new HashMap<>();

    private final Map<Integer, AuditRow> rowsByItemId = new TreeMap<>();

    private DimensionChanges(String table, List<AuditRow> facts) {
        this.table = table;
        facts.forEach(row -> factsByItemId.merge(row.itemId(), new Digest(1, row.amount()), Digest::add));
    }

    static TableWorkload createWorkload(String table, String factTable, RandomGenerator random) {
        List<AuditRow> facts = AuditRow.drawRows(0, FACT_ROW_COUNT, ITEM_COUNT, random);
        DimensionChanges changes = new DimensionChanges(table, facts);
        return new TableWorkload(
                List.of(
                        PlannedChange.ofAddition(factTable, facts),
                        changes.drawVersion(Operation.ADD, ITEM_COUNT, 0, random)),
                List.of(changes),
                ReadStatement.createQueries(
                        table, JOIN_TEMPLATES.stream().map(template -> template.replace(":facts", factTable))));
    }

    /** A third of the versions keep the set of keys. */
    @Override
    public PlannedChange drawChange(RandomGenerator random) {
        int changeCount = ITEM_COUNT >> random.nextInt(12);
        for (int index = 0; index < changeCount; index++) {
            rowsByItemId.computeIfPresent(random.nextInt(ITEM_COUNT), (id, _) -> AuditRow.drawRow(0, id, random));
        }
        int additionCount = random.nextInt(3) == 0 ? 0 : changeCount / 2;
        return drawVersion(Operation.REPLACE, additionCount, additionCount / 4, random);
    }

    private PlannedChange drawVersion(
            Operation operation, int additionCount, int deletionCount, RandomGenerator random) {
        for (int index = 0; index < additionCount; index++) {
            rowsByItemId.computeIfAbsent(random.nextInt(ITEM_COUNT), id -> AuditRow.drawRow(0, id, random));
        }
        for (int index = 0; index < deletionCount; index++) {
            rowsByItemId.remove(random.nextInt(ITEM_COUNT));
        }
        List<AuditRow> rows = new ArrayList<>(rowsByItemId.values());
        switch (random.nextInt(16)) {
            case 0 ->
                rows.add(AuditRow.drawRow(
                        0, rows.get(random.nextInt(rows.size())).itemId(), random));
            case 1, 2 -> Collections.shuffle(rows, random);
            default -> {}
        }
        Digest contents = rows.stream().map(this::joinFacts).reduce(Digest.EMPTY, Digest::add);
        return PlannedChange.ofWholeTable(operation, table, rows, contents);
    }

    private Digest joinFacts(AuditRow row) {
        Digest facts = factsByItemId.getOrDefault(row.itemId(), Digest.EMPTY);
        return new Digest(facts.rowCount(), facts.hash() * row.amount());
    }
}

package dev.zaffre.bench.change;

import dev.zaffre.bench.check.Digest;
import dev.zaffre.bench.history.ChangeRequest;
import dev.zaffre.bench.history.ChangeRequest.Operation;
import dev.zaffre.bench.history.ChangeResult;
import dev.zaffre.bench.history.ChangeTrace;
import dev.zaffre.bench.history.ChangeTrace.Attempt;
import java.util.List;

/** A {@link ChangeTrace} before its first attempt. {@code rows} are those of the request's files. */
record PlannedChange(
        ChangeRequest request, List<AuditRow> rows, int partitionId, Digest contents, ChangeResult expectedResult) {

    /** Plans an ADD, a REPLACE or a DROP, whose rows are all in partition 0. */
    static PlannedChange ofWholeTable(Operation operation, String table, List<AuditRow> rows, Digest contents) {
        return new PlannedChange(new ChangeRequest(operation, table), rows, 0, contents, ChangeResult.NO_ROWS);
    }

    static PlannedChange ofAddition(String table, List<AuditRow> rows) {
        return ofWholeTable(Operation.ADD, table, rows, AuditRow.computeDigest(rows));
    }

    static PlannedChange ofDrop(String table) {
        return ofWholeTable(Operation.DROP, table, List.of(), Digest.EMPTY);
    }

    ChangeTrace toTrace(List<Attempt> attempts) {
        return new ChangeTrace(request, partitionId, contents, expectedResult, List.copyOf(attempts));
    }
}

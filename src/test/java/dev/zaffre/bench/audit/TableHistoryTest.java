package dev.zaffre.bench.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.bench.audit.Violation.Guarantee;
import dev.zaffre.bench.check.Digest;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.history.ChangeRequest;
import dev.zaffre.bench.history.ChangeRequest.Operation;
import dev.zaffre.bench.history.ChangeResult;
import dev.zaffre.bench.history.ChangeTrace;
import dev.zaffre.bench.history.ChangeTrace.Attempt;
import dev.zaffre.bench.history.Fault;
import dev.zaffre.bench.history.Fault.Kind;
import dev.zaffre.bench.history.Fault.Target;
import dev.zaffre.bench.history.Header;
import dev.zaffre.bench.history.History;
import dev.zaffre.bench.history.Interval;
import dev.zaffre.bench.history.ProfileRead;
import dev.zaffre.bench.history.Request.Failure;
import dev.zaffre.bench.history.TableRead;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.table.catalog.CatalogChange;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks histories of one table. It is added with 10 rows from 100 to 200 ms; the checksum of n rows is 7 * n. */
class TableHistoryTest {
    private static final String TABLE = "t";
    private static final URI FIRST_URL = URI.create("http://127.0.0.1:1/");
    private static final URI SECOND_URL = URI.create("http://127.0.0.1:2/");
    private static final ChangeResult FIVE_ROWS = new ChangeResult(5, 0, false);
    private static final long END_MS = 1_000_000;

    private final List<ChangeTrace> changes = new ArrayList<>();
    private final List<TableRead> reads = new ArrayList<>();
    private final List<ProfileRead> profileReads = new ArrayList<>();
    private final List<Fault> faults = new ArrayList<>();

    @BeforeEach
    void addTable() {
        addChange(Operation.ADD, 10, ChangeResult.NO_ROWS, createSuccess(100, 200, ChangeResult.NO_ROWS));
    }

    @ParameterizedTest
    @CsvSource({
        "10, 20, 0, ",
        "150, 160, 0, ",
        "300, 400, 0, CURRENT_READS",
        "300, 400, 10, ",
        "300, 400, 15, ATOMIC_CHANGES",
        "300, 1000, 15, ",
        "2000, 9000, 10, ",
        "2001, 2002, 10, CURRENT_READS",
        "2001, 2002, 15, ",
        "1500, 1600, 12, ATOMIC_CHANGES",
        "3000, 3100, 20, ATOMIC_CHANGES"
    })
    void aReadSeesAWholeVersionThatIsAtLeastTheLastConfirmedOne(
            long startMs, long endMs, long rowCount, @Nullable Guarantee expected) {
        addAppend(createSuccess(1000, 2000, FIVE_ROWS));
        addRead(startMs, endMs, /* hasChecksums= */ true, rowCount == 0 ? Map.of() : Map.of(0, createDigest(rowCount)));

        assertViolation(expected);
    }

    @ParameterizedTest
    @CsvSource({"true, 15, ATOMIC_CHANGES", "false, 15, ", "false, 10, CURRENT_READS"})
    void aStatementWithoutChecksumsIsJudgedByItsRowCount(
            boolean hasChecksums, long rowCount, @Nullable Guarantee expected) {
        addAppend(createSuccess(1000, 2000, FIVE_ROWS));
        addRead(3000, 3100, hasChecksums, Map.of(0, new Digest(rowCount, 0)));

        assertViolation(expected);
    }

    @Test
    void aPartitionThatNoChangeWroteMustBeEmpty() {
        addRead(300, 400, /* hasChecksums= */ true, Map.of(0, createDigest(10), 1, createDigest(10)));

        assertViolation(Guarantee.ATOMIC_CHANGES);
    }

    @ParameterizedTest
    @CsvSource({"2500, 10, ", "2500, 15, ", "4001, 10, CURRENT_READS"})
    void aRepeatConfirmsAnAppendWhoseFirstAttemptFailed(long readMs, long rowCount, @Nullable Guarantee expected) {
        addFault(Target.WORKER, 1500, 3000);
        addAppend(createFailure(1000, 2000, "WORKER_LOST", ""), createSuccess(3000, 4000, ChangeResult.REPEAT));
        addRead(readMs, readMs + 1, /* hasChecksums= */ true, Map.of(0, createDigest(rowCount)));

        assertViolation(expected);
    }

    @ParameterizedTest
    @CsvSource({"5, 0, ", "5, 5, ATOMIC_CHANGES", "0, 0, ATOMIC_CHANGES", "4, 0, ATOMIC_CHANGES"})
    void exactlyOneOfTwoConcurrentAppendsReportsItsRows(
            long firstRowCount, long secondRowCount, @Nullable Guarantee expected) {
        addAppend(
                createSuccess(1000, 2000, new ChangeResult(firstRowCount, 0, firstRowCount == 0)),
                createSuccess(1000, 2100, new ChangeResult(secondRowCount, 0, secondRowCount == 0)));

        assertViolation(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "1000, BUSY, ",
        "1000, INTERNAL_ERROR, CHANGE_PROGRESS",
        "18000, BUSY, CHANGE_PROGRESS",
        "1000, COMMIT_UNKNOWN, ",
        "18000, COMMIT_UNKNOWN, CHANGE_PROGRESS"
    })
    void anErrorMustBeRetryableAndNeedsAFault(long startMs, String code, @Nullable Guarantee expected) {
        addFault(Target.WORKER, 500, 2000);
        addAppend(createFailure(startMs, startMs + 10, code, ""), createSuccess(startMs + 20, startMs + 30, FIVE_ROWS));

        assertViolation(expected);
    }

    @ParameterizedTest
    @CsvSource({"BUSY, ", "INTERNAL_ERROR, CHANGE_PROGRESS"})
    void aChangeInDoubtNeedsARetryableCause(ErrorCode cause, @Nullable Guarantee expected) {
        ZaffreException error = CatalogChange.createInDoubtException(new ZaffreException(cause, "failed"));
        addFault(Target.WORKER, 500, 2000);
        addAppend(
                createFailure(1000, 1010, error.getCode().name(), error.getMessage()),
                createSuccess(1020, 1030, FIVE_ROWS));

        assertViolation(expected);
    }

    /** The first attempt fails with {@code firstCode} during a fault, and the second has a conflict. */
    @ParameterizedTest
    @CsvSource({
        "COMMIT_UNKNOWN, true, ",
        "CONNECTION_FAILED, true, ",
        "COMMIT_UNKNOWN, false, CHANGE_PROGRESS",
        "BUSY, true, CHANGE_PROGRESS",
        "WRITE_CONFLICT, false, CHANGE_PROGRESS"
    })
    void aConflictNeedsAnotherAttemptThatHasCommitted(
            String firstCode, boolean hasFirstCommitted, @Nullable Guarantee expected) {
        addFault(Target.COORDINATOR, 500, 2000);
        addChange(
                Operation.TRANSACTION,
                15,
                FIVE_ROWS,
                createFailure(1000, 1010, firstCode, ""),
                createFailure(1020, 1030, "WRITE_CONFLICT", ""),
                createSuccess(1040, 1050, hasFirstCommitted ? ChangeResult.NO_ROWS : FIVE_ROWS));

        assertViolation(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "SIMULATOR, BUSY, CHANGE_PROGRESS",
        "WORKER, CONNECTION_FAILED, CHANGE_PROGRESS",
        "COORDINATOR, CONNECTION_FAILED, ",
        "WORKER, WRITE_CONFLICT, CHANGE_PROGRESS"
    })
    void aFaultPermitsOnlyTheErrorsThatItCanCause(Target target, String code, @Nullable Guarantee expected) {
        addFault(target, 500, 2000);
        addAppend(createFailure(1000, 1010, code, ""), createSuccess(1020, 1030, FIVE_ROWS));

        assertViolation(expected);
    }

    @ParameterizedTest
    @CsvSource({"0, ", "1, CHANGE_PROGRESS"})
    void onlyARetriedDropMayFindItsTableMissing(int firstAttemptIndex, @Nullable Guarantee expected) {
        addFault(Target.WORKER, 500, 2000);
        Stream<Attempt> attempts = Stream.of(
                createFailure(1000, 1100, "BUSY", ""),
                createFailure(1200, 1300, "INVALID_REQUEST", "Table t does not exist"));
        addChange(
                Operation.DROP,
                0,
                ChangeResult.NO_ROWS,
                attempts.skip(firstAttemptIndex).toArray(Attempt[]::new));

        assertViolation(expected);
    }

    /** The fault lasts from 5 to 40 s, and a coordinator's fault hits that of the first attempt. */
    @ParameterizedTest
    @CsvSource({
        "WORKER, 5100, 20000, ",
        "WORKER, 5100, 20100, CHANGE_PROGRESS",
        "COORDINATOR, 5100, 21000, CHANGE_PROGRESS",
        "COORDINATOR, 40000, 41000, ",
        "OUTAGE, 5100, 55000, ",
        "OUTAGE, 5100, 55100, CHANGE_PROGRESS"
    })
    void changesResumeWithinFifteenSeconds(
            Target target, long failureMs, long confirmedMs, @Nullable Guarantee expected) {
        addFault(target, 5000, 40_000);
        addAppend(createFailure(1000, failureMs, "BUSY", ""), createSuccess(failureMs, confirmedMs, FIVE_ROWS));

        assertViolation(expected);
    }

    @Test
    void aChangeMustBeConfirmedInTheEnd() {
        addFault(Target.OUTAGE, 500, 90_000);
        addAppend(createFailure(1000, 61_000, "BUSY", ""));

        assertViolation(Guarantee.CHANGE_PROGRESS);
    }

    @Test
    void aHistoryWithoutAReadAfterTheLastFaultDoesNotPass() {
        addAppend(createSuccess(1000, 2000, FIVE_ROWS));
        addRead(3000, 3100, /* hasChecksums= */ true, Map.of(0, createDigest(15)));
        addFault(Target.WORKER, 4000, 5000);

        assertThat(findViolations()).containsExactly(Guarantee.RECOVERY);
    }

    /** Ends the history with a correct read. */
    private void assertViolation(@Nullable Guarantee expected) {
        addRead(
                END_MS,
                END_MS,
                /* hasChecksums= */ true,
                Map.of(0, changes.getLast().contents()));
        assertThat(findViolations()).isEqualTo(Stream.ofNullable(expected).toList());
    }

    @ParameterizedTest
    @CsvSource({"5, ", "7, ", "4, CURRENT_LOOKUPS", "8, CURRENT_LOOKUPS", "-1, CURRENT_LOOKUPS"})
    void aProfileMustHaveAValueThatTheStoreHadDuringTheQuery(long seenValue, @Nullable Guarantee expected) {
        profileReads.add(
                new ProfileRead("query", new Interval(10, 20), 1, List.of(new ProfileRead.Row(1, 5, seenValue, 7))));
        assertThat(findViolations()).isEqualTo(Stream.ofNullable(expected).toList());
    }

    private List<Guarantee> findViolations() {
        Header header = new Header(new DatasetSpec(1, 1000, 100, 100), 1, 60_000, 0, Map.of());
        return HistoryChecker.findViolations(
                        new History(header, List.of(), changes, reads, faults, List.of(), profileReads))
                .stream()
                .map(Violation::guarantee)
                .distinct()
                .toList();
    }

    @Test
    void aRequestIdWhoseRowsWereDeletedMustBeRefusedAndNotSkipped() {
        addChange(Operation.APPEND, 10, ChangeResult.REFUSED, createSuccess(1000, 2000, ChangeResult.REFUSED));
        assertViolation(null);

        addChange(Operation.APPEND, 10, ChangeResult.REFUSED, createSuccess(3000, 4000, ChangeResult.REPEAT));
        assertViolation(Guarantee.ATOMIC_CHANGES);
    }

    @ParameterizedTest
    @CsvSource({"500, 1, ATOMIC_CHANGES", "2500, 1, ", "2500, 0, ATOMIC_CHANGES", "4500, 1, ATOMIC_CHANGES"})
    void aRepeatMayBeAmbiguousOnlyIfRowsWereDeletedSinceItsAppend(
            long deleteMs, long deletedRowCount, @Nullable Guarantee expected) {
        ChangeResult deletion = new ChangeResult(0, deletedRowCount, false);
        changes.add(new ChangeTrace(
                new ChangeRequest(Operation.DELETE, TABLE),
                1,
                Digest.EMPTY,
                deletion,
                List.of(createSuccess(deleteMs, deleteMs + 100, deletion))));
        addAppend(createSuccess(1000, 2000, FIVE_ROWS));
        addChange(Operation.APPEND, 15, ChangeResult.REPEAT, createSuccess(3000, 4000, ChangeResult.AMBIGUOUS));

        assertViolation(expected);
    }

    private void addAppend(Attempt... attempts) {
        addChange(Operation.APPEND, 15, FIVE_ROWS, attempts);
    }

    private void addChange(Operation operation, long rowCount, ChangeResult expectedResult, Attempt... attempts) {
        changes.add(new ChangeTrace(
                new ChangeRequest(operation, TABLE), 0, createDigest(rowCount), expectedResult, List.of(attempts)));
    }

    private void addRead(long startMs, long endMs, boolean hasChecksums, Map<Integer, Digest> contents) {
        for (URI url : List.of(FIRST_URL, SECOND_URL)) {
            reads.add(new TableRead(TABLE, "", url, new Interval(startMs, endMs), hasChecksums, contents));
        }
    }

    private void addFault(Target target, long startMs, long endMs) {
        faults.add(new Fault(Kind.PAUSE, target, List.of(FIRST_URL.toString()), new Interval(startMs, endMs), null));
    }

    private static Attempt createSuccess(long startMs, long endMs, ChangeResult result) {
        return new Attempt(SECOND_URL, new Interval(startMs, endMs), result, null);
    }

    private static Attempt createFailure(long startMs, long endMs, String code, String message) {
        return new Attempt(FIRST_URL, new Interval(startMs, endMs), null, new Failure(code, message));
    }

    private static Digest createDigest(long rowCount) {
        return new Digest(rowCount, 7 * rowCount);
    }
}

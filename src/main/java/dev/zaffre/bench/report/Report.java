package dev.zaffre.bench.report;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.zaffre.bench.check.Answer;
import dev.zaffre.bench.check.AnswerSample;
import dev.zaffre.bench.check.ChangeLog;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.event.EventLog;
import dev.zaffre.bench.history.HistoryClock;
import dev.zaffre.bench.history.Interval;
import dev.zaffre.bench.history.Request.Failure;
import dev.zaffre.bench.load.Outcome;
import dev.zaffre.bench.load.QueryRecord;
import dev.zaffre.common.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of a benchmark. Errors and wrong answers cover the whole run, and the classes only its measured queries.
 *
 * @param startMs the epoch millisecond at which the measured period began
 * @param firstQueryMs the time to the last row of the run's first query, which is cold on a new cluster
 * @param errors how often each error code refused or failed a query
 * @param errorExamples one message for each error code
 */
public record Report(
        String benchmark,
        long startMs,
        double firstQueryMs,
        List<ClassReport> classes,
        DashboardReport dashboards,
        List<EventReport> events,
        ClusterUsage cluster,
        Map<String, Long> errors,
        Map<String, String> errorExamples,
        int checkedAnswerCount,
        List<WrongAnswer> wrongAnswers,
        AnswerSample uncheckedAnswers,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable LiveReport live) {

    public record WrongAnswer(String sql, String reason) {}

    /** Summarizes a run, without checking its answers. {@code allRecords} starts with the run's first query. */
    public static Report create(
            String benchmark,
            List<QueryRecord> allRecords,
            List<QueryRecord> measuredRecords,
            ClusterUsage cluster,
            DatasetSpec dataset,
            EventLog events) {
        List<ClassReport> classes = new ArrayList<>();
        measuredRecords.stream()
                .collect(groupingBy(QueryRecord::className, TreeMap::new, toList()))
                .forEach((name, records) -> classes.add(ClassReport.of(name, records)));
        List<String> messages = allRecords.stream()
                .filter(record ->
                        Set.of(Outcome.REFUSED, Outcome.UNSENT, Outcome.FAILED).contains(record.outcome()))
                .map(QueryRecord::errorMessage)
                .toList();
        Map<String, String> errorExamples = new TreeMap<>();
        messages.forEach(message -> errorExamples.putIfAbsent(getErrorCode(message), message));

        List<WrongAnswer> wrongPages = allRecords.stream()
                .filter(record -> record.outcome() == Outcome.WRONG)
                .map(record -> new WrongAnswer(record.sql(), record.errorMessage()))
                .toList();
        DashboardReport dashboards = DashboardReport.of(measuredRecords);
        return new Report(
                benchmark,
                events.startMs(),
                allRecords.getFirst().lastRowMillis(),
                classes,
                dashboards,
                EventReport.listEvents(events, dashboards),
                cluster,
                messages.stream().collect(groupingBy(Report::getErrorCode, TreeMap::new, counting())),
                errorExamples,
                0,
                wrongPages,
                new AnswerSample(dataset, listAnswersSlowestFirst(allRecords, events), null),
                null);
    }

    /** {@code changeLog} is null if another client has made the changes. */
    public Report withLive(LiveReport newLive, @Nullable ChangeLog changeLog) {
        return withAnswers(
                checkedAnswerCount,
                wrongAnswers,
                new AnswerSample(uncheckedAnswers.dataset(), uncheckedAnswers.answers(), changeLog),
                newLive);
    }

    /** Returns this report with every answer checked. */
    public Report checkAnswers() {
        AnswerSample.Result result = uncheckedAnswers.checkAnswers(Duration.ofNanos(Long.MAX_VALUE));
        List<WrongAnswer> allWrongAnswers = new ArrayList<>(wrongAnswers);
        for (Answer answer : result.wrongAnswers()) {
            String reason = "The " + answer.digest().rowCount() + " rows that were read differ from the oracle's";
            allWrongAnswers.add(new WrongAnswer(answer.query().toSql(), reason));
        }
        AnswerSample noAnswers = new AnswerSample(uncheckedAnswers.dataset(), List.of(), uncheckedAnswers.changeLog());
        return withAnswers(checkedAnswerCount + result.getCheckedCount(), allWrongAnswers, noAnswers, live);
    }

    private Report withAnswers(
            int checkedCount, List<WrongAnswer> newWrongAnswers, AnswerSample sample, @Nullable LiveReport newLive) {
        return new Report(
                benchmark,
                startMs,
                firstQueryMs,
                classes,
                dashboards,
                events,
                cluster,
                errors,
                errorExamples,
                checkedCount,
                newWrongAnswers,
                sample,
                newLive);
    }

    /** Returns whether no answer was wrong and no query or event failed. Refused and unsent queries are normal under overload. */
    public boolean isSuccessful() {
        return wrongAnswers.isEmpty()
                && events.stream().allMatch(event -> event.error() == null)
                && Set.of(ErrorCode.BUSY.name(), Failure.UNSENT).containsAll(errors.keySet());
    }

    /** A query that a fault has delayed is the most likely to be wrong. */
    private static List<Answer> listAnswersSlowestFirst(List<QueryRecord> records, EventLog events) {
        return records.stream()
                .filter(record -> record.outcome() != Outcome.WRONG)
                .sorted(Comparator.comparingLong(record -> record.arrivalNanos() - record.endNanos()))
                .flatMap(record -> Stream.ofNullable(record.answer())
                        .filter(Answer::isCheckable)
                        .map(answer -> addSnapshot(answer, getTimeToFirstPage(record), events)))
                .toList();
    }

    private static Answer addSnapshot(Answer answer, Interval time, EventLog events) {
        return answer.withSnapshot(events.listRevisions(time), time.startMs(), time.endMs());
    }

    private static Interval getTimeToFirstPage(QueryRecord record) {
        long arrivalMs = HistoryClock.toMillis(record.arrivalNanos());
        return new Interval(arrivalMs, arrivalMs + (long) Math.ceil(record.firstPageMillis()));
    }

    private static String getErrorCode(String message) {
        return message.split(":", 2)[0];
    }
}

package dev.zaffre.bench.report;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.zaffre.bench.check.Answer;
import dev.zaffre.bench.check.AnswerSample;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.Preset;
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

/**
 * The result of a benchmark. Errors and wrong answers cover the whole run, and the classes only its measured queries.
 *
 * @param firstQueryMs the time to the last row of the run's first query, which is cold on a new cluster
 * @param errors how often each error code refused or failed a query
 * @param errorExamples one message for each error code
 */
public record Report(
        String benchmark,
        double firstQueryMs,
        List<ClassReport> classes,
        DashboardReport dashboards,
        ClusterUsage cluster,
        Map<String, Long> errors,
        Map<String, String> errorExamples,
        int checkedAnswerCount,
        List<WrongAnswer> wrongAnswers,
        AnswerSample uncheckedAnswers) {

    public record WrongAnswer(String sql, String reason) {}

    /** Summarizes a run, without checking its answers. {@code allRecords} starts with the run's first query. */
    public static Report create(
            String benchmark,
            List<QueryRecord> allRecords,
            List<QueryRecord> measuredRecords,
            ClusterUsage cluster,
            DatasetSpec dataset) {
        List<ClassReport> classes = new ArrayList<>();
        measuredRecords.stream()
                .collect(groupingBy(QueryRecord::className, TreeMap::new, toList()))
                .forEach((name, records) -> classes.add(ClassReport.of(name, records)));
        List<String> messages = allRecords.stream()
                .filter(record -> record.outcome() == Outcome.REFUSED || record.outcome() == Outcome.FAILED)
                .map(QueryRecord::errorMessage)
                .toList();
        Map<String, String> errorExamples = new TreeMap<>();
        messages.forEach(message -> errorExamples.putIfAbsent(getErrorCode(message), message));

        List<WrongAnswer> wrongPages = allRecords.stream()
                .filter(record -> record.outcome() == Outcome.WRONG)
                .map(record -> new WrongAnswer(record.sql(), record.errorMessage()))
                .toList();
        return new Report(
                benchmark,
                allRecords.getFirst().lastRowMillis(),
                classes,
                DashboardReport.of(measuredRecords),
                cluster,
                messages.stream().collect(groupingBy(Report::getErrorCode, TreeMap::new, counting())),
                errorExamples,
                0,
                wrongPages,
                new AnswerSample(dataset, listAnswersSlowestFirst(allRecords)));
    }

    /** Returns this report with every answer checked. */
    public Report checkAnswers() {
        AnswerSample.Result result = uncheckedAnswers.checkAnswers(Duration.ofNanos(Long.MAX_VALUE));
        List<WrongAnswer> allWrongAnswers = new ArrayList<>(wrongAnswers);
        for (Answer answer : result.wrongAnswers()) {
            String reason = "The " + answer.digest().rowCount() + " rows that were read differ from the oracle's";
            allWrongAnswers.add(new WrongAnswer(answer.query().toSql(), reason));
        }
        return new Report(
                benchmark,
                firstQueryMs,
                classes,
                dashboards,
                cluster,
                errors,
                errorExamples,
                checkedAnswerCount + result.checkedCount(),
                allWrongAnswers,
                new AnswerSample(uncheckedAnswers.dataset(), List.of()));
    }

    /** Returns the worker cores that were busy for each {@link Preset#SHARE} of the dataset's sales. */
    public double computeCoreRatio() {
        return cluster.workerCpuCores()
                * Preset.SHARE.getSaleCount()
                / uncheckedAnswers.dataset().saleCount();
    }

    /** Returns whether no answer was wrong and no query failed. Refusals are normal under overload. */
    public boolean isSuccessful() {
        return wrongAnswers.isEmpty() && Set.of(ErrorCode.BUSY.name()).containsAll(errors.keySet());
    }

    /** A query that a fault has delayed is the most likely to be wrong. */
    private static List<Answer> listAnswersSlowestFirst(List<QueryRecord> records) {
        return records.stream()
                .filter(record -> record.outcome() != Outcome.WRONG)
                .sorted(Comparator.comparingLong(record -> record.arrivalNanos() - record.endNanos()))
                .map(QueryRecord::answer)
                .filter(answer -> answer != null && answer.isCheckable())
                .toList();
    }

    private static String getErrorCode(String message) {
        return message.split(":", 2)[0];
    }
}

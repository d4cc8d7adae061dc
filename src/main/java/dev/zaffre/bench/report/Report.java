package dev.zaffre.bench.report;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.zaffre.bench.check.Answer;
import dev.zaffre.bench.check.Oracle;
import dev.zaffre.bench.load.Outcome;
import dev.zaffre.bench.load.QueryRecord;
import dev.zaffre.common.ErrorCode;
import java.util.ArrayList;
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
        ClusterUsage cluster,
        Map<String, Long> errors,
        Map<String, String> errorExamples,
        int checkedAnswerCount,
        List<WrongAnswer> wrongAnswers) {

    public record WrongAnswer(String sql, String reason) {}

    /** Checks the sampled answers and summarizes a run. {@code allRecords} starts with the run's first query. */
    public static Report create(
            String benchmark,
            List<QueryRecord> allRecords,
            List<QueryRecord> measuredRecords,
            ClusterUsage cluster,
            Oracle oracle) {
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

        int checkedAnswerCount = 0;
        List<WrongAnswer> wrongAnswers = new ArrayList<>();
        for (QueryRecord record : allRecords) {
            Answer answer = record.answer();
            if (record.outcome() == Outcome.WRONG) {
                wrongAnswers.add(new WrongAnswer(record.sql(), record.errorMessage()));
            } else if (answer != null && answer.isCheckable()) {
                checkedAnswerCount++;
                if (!oracle.isCorrect(answer)) {
                    String reason = "The " + record.rowCount() + " rows that were read differ from the oracle's";
                    wrongAnswers.add(new WrongAnswer(record.sql(), reason));
                }
            }
        }
        return new Report(
                benchmark,
                allRecords.getFirst().lastRowMillis(),
                classes,
                cluster,
                messages.stream().collect(groupingBy(Report::getErrorCode, TreeMap::new, counting())),
                errorExamples,
                checkedAnswerCount,
                wrongAnswers);
    }

    /** Returns whether no answer was wrong and no query failed. Refusals are normal under overload. */
    public boolean isSuccessful() {
        return wrongAnswers.isEmpty() && Set.of(ErrorCode.BUSY.name()).containsAll(errors.keySet());
    }

    private static String getErrorCode(String message) {
        return message.split(":", 2)[0];
    }
}

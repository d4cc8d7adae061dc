package dev.zaffre.bench.check;

import static java.util.Comparator.comparing;

import dev.zaffre.bench.data.Dataset;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.workload.AdHocQuery;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Checkable answers to queries on {@code dataset}, the most important first. Checking them needs no cluster.
 *
 * @param changeLog the changes beside the queries of the live mix
 */
public record AnswerSample(
        DatasetSpec dataset, List<Answer> answers, @Nullable ChangeLog changeLog) {
    /** {@code checkedCounts} has the number of checked answers of each template. */
    public record Result(Map<String, Integer> checkedCounts, List<Answer> wrongAnswers) {
        public int getCheckedCount() {
            return checkedCounts.values().stream().mapToInt(Integer::intValue).sum();
        }
    }

    /**
     * Gives each template an equal share of {@code timeLimit}, and starts no check after it. It skips an ad hoc query that is too
     * large for its oracle, and an answer from after the end of the change log.
     */
    public Result checkAnswers(Duration timeLimit) {
        Map<String, Queue<Answer>> pendingAnswers = new TreeMap<>();
        Map<String, Long> elapsedNanos = new HashMap<>();
        for (Answer answer : answers) {
            pendingAnswers
                    .computeIfAbsent(answer.query().getName(), _ -> new ArrayDeque<>())
                    .add(answer);
        }
        List<Answer> wrongAnswers = new ArrayList<>();
        Map<String, Integer> checkedCounts = new TreeMap<>();
        long startNanos = System.nanoTime();
        while (!pendingAnswers.isEmpty() && System.nanoTime() - startNanos < timeLimit.toNanos()) {
            Map.Entry<String, Queue<Answer>> next = Collections.min(
                    pendingAnswers.entrySet(), comparing(entry -> elapsedNanos.getOrDefault(entry.getKey(), 0L)));
            Answer answer = next.getValue().remove();
            long checkStartNanos = System.nanoTime();
            if (canCheck(answer)) {
                checkedCounts.merge(next.getKey(), 1, Integer::sum);
                if (!isCorrect(answer)) {
                    wrongAnswers.add(answer);
                }
            }
            elapsedNanos.merge(next.getKey(), System.nanoTime() - checkStartNanos, Long::sum);
            pendingAnswers.values().removeIf(Queue::isEmpty);
        }
        return new Result(checkedCounts, wrongAnswers);
    }

    private boolean canCheck(Answer answer) {
        return (changeLog == null || answer.firstPageMs() < changeLog.endMs())
                && !(answer.query() instanceof AdHocQuery query
                        && new AdHocOracle(Dataset.create(dataset), query).isTooLarge());
    }

    private boolean isCorrect(Answer answer) {
        return changeLog == null
                ? answer.revisions().stream()
                        .anyMatch(revision -> new Oracle(Dataset.create(dataset, revision)).isCorrect(answer))
                : new StateSearch(dataset, changeLog, answer).hasMatchingState();
    }
}

package dev.zaffre.bench.check;

import static java.util.Comparator.comparing;

import dev.zaffre.bench.data.Dataset;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.workload.QueryKind;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/** Checkable answers to queries on {@code dataset}, the most important first. Checking them needs no cluster. */
public record AnswerSample(DatasetSpec dataset, List<Answer> answers) {
    public record Result(int checkedCount, List<Answer> wrongAnswers) {}

    /** Gives each kind of query an equal share of {@code timeLimit}, and starts no check after it. */
    public Result checkAnswers(Duration timeLimit) {
        Map<QueryKind, Queue<Answer>> pendingAnswers = new EnumMap<>(QueryKind.class);
        Map<QueryKind, Long> elapsedNanos = new EnumMap<>(QueryKind.class);
        for (Answer answer : answers) {
            pendingAnswers
                    .computeIfAbsent(answer.query().kind(), _ -> new ArrayDeque<>())
                    .add(answer);
        }
        List<Answer> wrongAnswers = new ArrayList<>();
        int checkedCount = 0;
        long startNanos = System.nanoTime();
        while (!pendingAnswers.isEmpty() && System.nanoTime() - startNanos < timeLimit.toNanos()) {
            Map.Entry<QueryKind, Queue<Answer>> next = Collections.min(
                    pendingAnswers.entrySet(), comparing(entry -> elapsedNanos.getOrDefault(entry.getKey(), 0L)));
            Answer answer = next.getValue().remove();
            long checkStartNanos = System.nanoTime();
            if (!isCorrect(answer)) {
                wrongAnswers.add(answer);
            }
            checkedCount++;
            elapsedNanos.merge(next.getKey(), System.nanoTime() - checkStartNanos, Long::sum);
            pendingAnswers.values().removeIf(Queue::isEmpty);
        }
        return new Result(checkedCount, wrongAnswers);
    }

    private boolean isCorrect(Answer answer) {
        return answer.revisions().stream()
                .anyMatch(revision -> new Oracle(Dataset.create(dataset, revision)).isCorrect(answer));
    }
}

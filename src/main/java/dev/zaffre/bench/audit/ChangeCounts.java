package dev.zaffre.bench.audit;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.zaffre.bench.history.ChangeTrace;
import dev.zaffre.bench.report.Distribution;
import java.util.List;
import java.util.TreeMap;

/**
 * The table changes of one kind.
 *
 * @param timeMs from the first attempt to the confirmation
 */
public record ChangeCounts(String label, int changeCount, long failedAttemptCount, Distribution timeMs) {
    static List<ChangeCounts> summarizeChanges(List<ChangeTrace> changes) {
        return changes.stream().collect(groupingBy(ChangeTrace::getLabel, TreeMap::new, toList())).values().stream()
                .map(ChangeCounts::summarizeKind)
                .toList();
    }

    private static ChangeCounts summarizeKind(List<ChangeTrace> changes) {
        return new ChangeCounts(
                changes.getFirst().getLabel(),
                changes.size(),
                changes.stream()
                        .flatMap(change -> change.attempts().stream())
                        .filter(attempt -> attempt.failure() != null)
                        .count(),
                Distribution.of(
                        changes.stream().mapToDouble(change -> change.getTime().getDurationMs())));
    }
}

package dev.zaffre.bench.audit;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import dev.zaffre.bench.audit.Violation.Guarantee;
import dev.zaffre.bench.check.Digest;
import dev.zaffre.bench.history.ChangeRequest.Operation;
import dev.zaffre.bench.history.ChangeTrace;
import dev.zaffre.bench.history.Fault;
import dev.zaffre.bench.history.History;
import dev.zaffre.bench.history.Interval;
import dev.zaffre.bench.history.Partition;
import dev.zaffre.bench.history.TableRead;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Checks what statements saw of changing tables. The changes of a partition follow one another, so its versions form a
 * sequence: version 0 is empty, and version n is the result of its first n changes. A statement must see a whole
 * version, from the last one confirmed before its submission up to the last one requested before its answer.
 */
final class VersionCheck {
    private final History history;
    private final Map<Partition, List<Version>> versionsByPartition = new HashMap<>();

    private record Version(Digest contents, long requestedMs, long confirmedMs) {
        static final Version EMPTY = new Version(Digest.EMPTY, Long.MIN_VALUE, Long.MIN_VALUE);

        static Version of(ChangeTrace change) {
            return new Version(
                    change.contents(),
                    change.getTime().startMs(),
                    change.findConfirmedMs().orElse(Long.MAX_VALUE));
        }
    }

    VersionCheck(History history) {
        this.history = history;
        for (ChangeTrace change : history.changes()) {
            versionsByPartition
                    .computeIfAbsent(change.getPartition(), _ -> new ArrayList<>(List.of(Version.EMPTY)))
                    .add(Version.of(change));
        }
        versionsByPartition.values().forEach(versions -> versions.sort(comparingLong(Version::requestedMs)));
    }

    Stream<Violation> findViolations() {
        List<Violation> wrongReads = history.reads().parallelStream()
                .flatMap(read -> streamPartitionIds(read)
                        .flatMap(id -> checkRead(read, id).stream())
                        .limit(1))
                .toList();
        return Stream.concat(wrongReads.stream(), findMissingFinalReads());
    }

    private Stream<Integer> streamPartitionIds(TableRead read) {
        Stream<Integer> changedIds = versionsByPartition.keySet().stream()
                .filter(partition -> partition.table().equals(read.table()))
                .map(Partition::id);
        return Stream.concat(changedIds, read.contentsByPartitionId().keySet().stream())
                .distinct();
    }

    private Optional<Violation> checkRead(TableRead read, int partitionId) {
        List<Version> versions =
                versionsByPartition.getOrDefault(new Partition(read.table(), partitionId), List.of(Version.EMPTY));
        int minVersion = findLastIndex(
                versions, version -> version.confirmedMs() < read.time().startMs());
        int maxVersion = findLastIndex(
                versions, version -> version.requestedMs() <= read.time().endMs());
        int seenVersion = findLastIndex(
                versions.subList(0, maxVersion + 1), version -> read.hasContents(partitionId, version.contents()));
        if (seenVersion >= minVersion) {
            return Optional.empty();
        }
        String evidence = "Partition %d of %s was %s, expected a version from %d (%s) to %d: %s on %s, during %s"
                .formatted(
                        partitionId,
                        read.table(),
                        seenVersion >= 0 ? "at version " + seenVersion : read.getContents(partitionId),
                        minVersion,
                        versions.get(minVersion).contents(),
                        maxVersion,
                        read.sql().replaceAll("\\s+", " "),
                        read.coordinatorUrl(),
                        read.time());
        Guarantee guarantee = seenVersion >= 0 ? Guarantee.CURRENT_READS : Guarantee.ATOMIC_CHANGES;
        return Optional.of(new Violation(guarantee, read.time().endMs(), evidence));
    }

    /** Without a read after the last change and the last fault, a lost change would go unnoticed. */
    private Stream<Violation> findMissingFinalReads() {
        long endMs = Stream.concat(
                        history.faults().stream().map(Fault::time),
                        history.changes().stream()
                                .filter(change -> change.request().operation() != Operation.DROP)
                                .map(ChangeTrace::getTime))
                .mapToLong(Interval::endMs)
                .max()
                .orElse(0);
        Map<URI, List<TableRead>> finalReads = history.reads().stream()
                .filter(read -> read.time().startMs() >= endMs && read.hasChecksums())
                .collect(groupingBy(TableRead::coordinatorUrl));
        return history.changes().stream()
                .filter(change -> change.request().operation() != Operation.ADD
                        && change.request().operation() != Operation.DROP)
                .flatMap(change -> change.attempts().stream()
                        .map(attempt -> Map.entry(
                                attempt.coordinatorUrl(), change.request().table())))
                .distinct()
                .filter(entry -> finalReads.getOrDefault(entry.getKey(), List.of()).stream()
                        .noneMatch(read -> read.table().equals(entry.getValue())))
                .map(entry -> new Violation(
                        Guarantee.RECOVERY,
                        endMs,
                        "%s answered no query of %s after the last change and fault"
                                .formatted(entry.getKey(), entry.getValue())));
    }

    /** Returns -1 if no version matches. */
    private static int findLastIndex(List<Version> versions, Predicate<Version> predicate) {
        int index = versions.size() - 1;
        while (index >= 0 && !predicate.test(versions.get(index))) {
            index--;
        }
        return index;
    }
}

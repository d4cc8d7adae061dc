package dev.zaffre.bench.audit;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import dev.zaffre.bench.audit.Violation.Guarantee;
import dev.zaffre.bench.check.Digest;
import dev.zaffre.bench.history.ChangeRequest.Operation;
import dev.zaffre.bench.history.ChangeTrace;
import dev.zaffre.bench.history.History;
import dev.zaffre.bench.history.Partition;
import dev.zaffre.bench.history.TableRead;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks what statements saw of changing tables. The changes of a partition follow one another, so its versions form a
 * sequence: version 0 is empty, and version n is the result of its first n changes. A statement must see a whole
 * version, from the last one confirmed before its submission up to the last one requested before its answer.
 */
final class VersionCheck {
    private final History history;
    private final Map<Partition, List<ChangeTrace>> changesByPartition;

    VersionCheck(History history) {
        this.history = history;
        changesByPartition = history.changes().stream()
                .sorted(comparingLong(change -> change.getTime().startMs()))
                .collect(groupingBy(ChangeTrace::getPartition));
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
        Stream<Integer> changedIds = changesByPartition.keySet().stream()
                .filter(partition -> partition.table().equals(read.table()))
                .map(Partition::id);
        return Stream.concat(changedIds, read.contentsByPartitionId().keySet().stream())
                .distinct();
    }

    private Optional<Violation> checkRead(TableRead read, int partitionId) {
        List<ChangeTrace> changes =
                changesByPartition.getOrDefault(new Partition(read.table(), partitionId), List.of());
        int minVersion = 0;
        int maxVersion = 0;
        for (ChangeTrace change : changes) {
            if (change.getTime().startMs() > read.time().endMs()) {
                break;
            }
            maxVersion++;
            if (change.findConfirmedMs().orElse(Long.MAX_VALUE) < read.time().startMs()) {
                minVersion = maxVersion;
            }
        }
        OptionalInt seenVersion = IntStream.iterate(maxVersion, version -> version >= 0, version -> version - 1)
                .filter(version -> read.hasContents(partitionId, getContents(changes, version)))
                .findFirst();
        if (seenVersion.orElse(-1) >= minVersion) {
            return Optional.empty();
        }
        String evidence = "Partition %d of %s was %s, expected a version from %d (%s) to %d: %s on %s, during %s"
                .formatted(
                        partitionId,
                        read.table(),
                        seenVersion.isPresent()
                                ? "at version " + seenVersion.getAsInt()
                                : read.getContents(partitionId),
                        minVersion,
                        getContents(changes, minVersion),
                        maxVersion,
                        read.sql().replaceAll("\\s+", " "),
                        read.coordinatorUrl(),
                        read.time());
        Guarantee guarantee = seenVersion.isPresent() ? Guarantee.CURRENT_READS : Guarantee.ATOMIC_CHANGES;
        return Optional.of(new Violation(guarantee, read.time().endMs(), evidence));
    }

    /** Without a read after the last change and the last fault, a lost change would go unnoticed. */
    private Stream<Violation> findMissingFinalReads() {
        long endMs = Stream.concat(
                        history.faults().stream().map(fault -> fault.time()),
                        history.changes().stream()
                                .filter(change -> change.request().operation() != Operation.DROP)
                                .map(ChangeTrace::getTime))
                .mapToLong(time -> time.endMs())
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

    private static Digest getContents(List<ChangeTrace> changes, int version) {
        return version == 0 ? Digest.EMPTY : changes.get(version - 1).contents();
    }
}

package dev.zaffre.table.write;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.catalog.ReplicaLocations.Worker;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.transaction.WorkerCalls;
import dev.zaffre.transport.LinkProbe;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Copies new files from their writers to their other workers. Its methods block. Thread-safe. */
record FileReplicator(ReplicaLocations locations, WorkerCalls workerCalls) {
    /** The failure detector probes each until it works, and two show which end is cut off. */
    private static final int MAX_REPORTED_LINK_COUNT = 3;

    /**
     * Returns {@code files}, whose only worker is their writer, once each is durable on its list of {@code placements}. Other
     * workers replace those that are absent, full or cut off from a writer.
     *
     * @param excludedIds workers that get no copy while there are enough others
     */
    List<Manifest.Entry> replicateFiles(
            WriteTarget target, List<Manifest.Entry> files, List<List<String>> placements, Set<String> excludedIds) {
        Map<Long, Worker> writersByFileId = new HashMap<>();
        List<Manifest.Entry> placedFiles = new ArrayList<>();
        SetMultimap<NodeAddress, String> receiverIdsByWriter = HashMultimap.create();
        for (Manifest.Entry file : files) {
            Worker writer = findWriter(file);
            writersByFileId.put(file.fileId(), writer);
            placedFiles.add(file.withWorkerIds(placements.get(placedFiles.size())));
            receiverIdsByWriter.putAll(
                    writer.report().address(), placedFiles.getLast().workerIds());
        }
        List<Worker> receivers = workerCalls.listEligibleWorkers(target.drainedWorkerIds());
        long maxFileSize = files.stream().mapToLong(Manifest.Entry::size).max().orElse(0);
        Set<String> fullIds = receivers.stream()
                .filter(worker -> worker.report().availableBytes() < maxFileSize)
                .map(Worker::id)
                .collect(Collectors.toSet());
        for (Set<String> avoidedIds : List.of(fullIds, excludedIds, locations.listUnresponsiveWorkerIds())) {
            List<Worker> others = receivers.stream()
                    .filter(worker -> !avoidedIds.contains(worker.id()))
                    .toList();
            receivers = others.size() >= target.replicaCount() ? others : receivers;
        }
        for (NodeAddress writer : receiverIdsByWriter.keySet()) {
            receivers = avoidBrokenLinks(writer, receiverIdsByWriter.get(writer), receivers, target.replicaCount());
        }
        // The probes outweigh a suspicion that arose while they ran.
        Set<String> knownUnresponsiveIds = locations.listUnresponsiveWorkerIds();
        return workerCalls.storeReplicas(
                placedFiles,
                receivers,
                fileId -> listSources(requireNonNull(writersByFileId.get(fileId)), knownUnresponsiveIds));
    }

    private Worker findWriter(Manifest.Entry file) {
        String writerId = file.workerIds().getFirst();
        Worker writer = locations.findWorker(writerId);
        if (writer == null || !writer.connection().isOpen()) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE,
                    writerId + " was lost with the only copy of " + file.name() + "; no table was changed");
        }
        return writer;
    }

    /** A probe finds a partition sooner than a copy, which takes 10 s to fail and does not tell which end is cut off. */
    private List<Worker> avoidBrokenLinks(
            NodeAddress writer, Set<String> assignedIds, List<Worker> receivers, int replicaCount) {
        List<Worker> assigned = receivers.stream()
                .filter(worker -> assignedIds.contains(worker.id()))
                .toList();
        if (listConnectedWorkers(writer, assigned).size() == assigned.size()) {
            return receivers;
        }
        List<Worker> connected = listConnectedWorkers(writer, receivers);
        receivers.stream()
                .filter(Predicate.not(Set.copyOf(connected)::contains))
                .limit(MAX_REPORTED_LINK_COUNT)
                .forEach(worker -> locations.reportBrokenLink(worker.id(), writer));
        if (connected.size() < replicaCount) {
            throw new ZaffreException(
                    ErrorCode.WORKER_LOST,
                    "Only %d workers reach %s, which has written a file for %d replicas; no table was changed"
                            .formatted(connected.size(), writer, replicaCount));
        }
        return connected;
    }

    /** Returns {@code workers} without those that report that they cannot reach {@code writer}. */
    private List<Worker> listConnectedWorkers(NodeAddress writer, List<Worker> workers) {
        List<CompletableFuture<Boolean>> probes = workers.stream()
                .map(worker -> LinkProbe.probeLink(worker.connection(), writer).exceptionally(_ -> true))
                .toList();
        return IntStream.range(0, workers.size())
                .filter(index -> awaitProbe(probes.get(index), workers.get(index)))
                .mapToObj(workers::get)
                .toList();
    }

    /** A worker that is suspected itself says nothing about the link. */
    private boolean awaitProbe(CompletableFuture<Boolean> probe, Worker worker) {
        while (!WorkerCalls.awaitCall(probe)) {
            if (locations.listUnresponsiveWorkerIds().contains(worker.id())) {
                return true;
            }
        }
        return probe.join();
    }

    /** Throws if {@code writer} has become unresponsive, because other receivers would then fail too. */
    private List<NodeAddress> listSources(Worker writer, Set<String> initiallyUnresponsiveIds) {
        if (locations.listUnresponsiveWorkerIds().contains(writer.id())
                && !initiallyUnresponsiveIds.contains(writer.id())) {
            throw new ZaffreException(ErrorCode.WORKER_LOST, writer.id() + " is unreachable; no table was changed");
        }
        return List.of(writer.report().address());
    }
}

package dev.zaffre.storage;

import static dev.zaffre.storage.WorkerCalls.getIds;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.TableAdministration.Action;
import dev.zaffre.storage.TableAdministration.Source;
import dev.zaffre.storage.TableAdministration.TableChange;
import dev.zaffre.storage.manifest.CatalogState;
import dev.zaffre.storage.manifest.CopySets;
import dev.zaffre.storage.manifest.Manifest;
import dev.zaffre.storage.manifest.ManifestIndex;
import dev.zaffre.storage.manifest.Rebalancer;
import dev.zaffre.storage.manifest.StagingDirectory;
import dev.zaffre.storage.manifest.StorageDirectory;
import dev.zaffre.storage.replica.Holdings;
import dev.zaffre.storage.replica.Holdings.Worker;
import dev.zaffre.storage.replica.StorageMessages;
import dev.zaffre.storage.replica.StorageMessages.DirectoryImport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.regex.Pattern;

/** Adds, replaces and drops tables. */
final class TableWriter {
    private static final Pattern TABLE_NAME = Pattern.compile("[^/\\p{Cntrl}]{1,128}");
    private static final int MIN_DEFAULT_REPLICA_COUNT = 2;

    private final NodeAddress ownAddress;
    private final StorageDirectory directory;

    private final TablePins pins;
    private final Holdings holdings;
    private final WorkerCalls workerCalls;

    TableWriter(
            NodeAddress ownAddress,
            StorageDirectory directory,
            TablePins pins,
            Holdings holdings,
            WorkerCalls workerCalls) {
        this.ownAddress = ownAddress;
        this.directory = directory;

        this.pins = pins;
        this.holdings = holdings;
        this.workerCalls = workerCalls;
    }

    /** Blocks until the change is confirmed, and returns the name of the table. */
    synchronized String applyChange(TableChange request, CatalogChange change) throws IOException {
        TableSet base = change.readLatestTables();
        String name = resolveName(request, base.getState());
        try {
            Manifest manifest = request.action() == Action.DROP
                    ? null
                    : storeFiles(name, requireNonNull(request.source()), base.getState());
            while (!change.commitTable(base, name, manifest)) {
                base = change.readLatestTables();
                name = resolveName(request, base.getState());
            }
            return name;
        } finally {
            directory.deleteLinks();
        }
    }

    /** Returns the name in the spelling of the existing table, because SQL ignores the case of names. */
    private static String resolveName(TableChange change, CatalogState state) {
        String name = change.tableName();
        if (!TABLE_NAME.matcher(name).matches()) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "Invalid table name '" + name + "': expected 1 to 128 characters without a slash");
        }
        Optional<String> storedName = state.findTableName(name);
        if (storedName.isEmpty() != (change.action() == Action.ADD)) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "Table " + name + (storedName.isEmpty() ? " does not exist" : " already exists"));
        }
        return storedName.orElse(name);
    }

    /** Returns the manifest of a new version, once each worker has stored the files that it assigns. */
    private Manifest storeFiles(String name, Source source, CatalogState state) throws IOException {
        List<Worker> workers = workerCalls.listEligibleWorkers(state.drainedWorkerIds());
        int replicaCount = chooseReplicaCount(source, workers.size(), state);
        if (source.onWorkers()) {
            return importShards(new DirectoryImport(name, source.directory()), state, workers, replicaCount);
        }
        try (StagingDirectory staging = directory.createStagingDirectory()) {
            SourceTable table =
                    SourceTable.open(name, Path.of(source.directory())).convert(List.of(), staging);
            Manifest manifest = Holdings.createRing(workers).assignRoundRobin(table.createManifest(), replicaCount);
            for (SourceFile file : table.getFiles()) {
                directory.writeLink(file.index(), file.path());
            }
            return workerCalls.repeatAfterWorkerLoss(
                    state.drainedWorkerIds(), targets -> storeReplicas(manifest, targets, _ -> List.of(ownAddress)));
        }
    }

    private Manifest importShards(DirectoryImport request, CatalogState state, List<Worker> workers, int replicaCount) {
        Set<String> expectedIds = Sets.union(Set.copyOf(state.workerIds()), Set.copyOf(getIds(workers)));
        Manifest merged = workerCalls.repeatAfterWorkerLoss(state.drainedWorkerIds(), importers -> {
            requireWorkers(replicaCount, importers.size());
            List<Manifest> shards = workerCalls.callWorkers(importers, StorageMessages.IMPORT_DIRECTORY, _ -> request);
            ShardMerger merger = new ShardMerger(getIds(importers), shards);
            merger.requireEveryShard(expectedIds);
            return merger.mergeShards(Holdings.createRing(importers), replicaCount);
        });
        ManifestIndex index = new ManifestIndex(merged, null);
        return workerCalls.repeatAfterWorkerLoss(state.drainedWorkerIds(), targets -> {
            Manifest stored =
                    storeReplicas(merged, targets, fileId -> listSources(requireNonNull(index.findEntry(fileId))));
            Map<String, Worker> targetsById = Maps.uniqueIndex(targets, Worker::id);
            StatisticsCollector collector = new StatisticsCollector(
                    workerCalls,
                    stored,
                    entry -> requireNonNull(targetsById.get(entry.workerIds().getFirst())));
            return collector.addSample();
        });
    }

    /** Returns the worker that imported a file or, if that is lost, any others that have it. */
    private List<NodeAddress> listSources(Manifest.Entry imported) {
        String importerId = imported.workerIds().getFirst();
        Worker importer = holdings.findWorker(importerId);
        List<NodeAddress> sources = importer != null && importer.connection().isOpen()
                ? List.of(importer.report().address())
                : holdings.listSources(imported.fileId());
        if (sources.isEmpty()) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE,
                    importerId + " was lost with the only copy of " + imported.name() + "; no table was changed");
        }
        return sources;
    }

    /** Returns {@code manifest} with its files on {@code workers} only, once they have stored them. */
    private Manifest storeReplicas(
            Manifest manifest, List<Worker> workers, LongFunction<List<NodeAddress>> listSources) {
        requireWorkers(manifest.replicaCount(), workers.size());
        Rebalancer rebalancer = new Rebalancer(Holdings.createRing(workers));
        List<Manifest.Entry> entries = new ArrayList<>();
        for (Manifest.Entry entry : manifest.entries()) {
            entries.add(entry.withWorkerIds(rebalancer.replaceWorkers(entry.workerIds())));
        }
        workerCalls.copyFiles(entries, workers, listSources);
        return manifest.withEntries(entries);
    }

    private int chooseReplicaCount(Source source, int workerCount, CatalogState state) {
        int replicaCount = source.replicaCount();
        if (replicaCount <= 0) {
            int usualCount = pins.getCurrent().listManifests().stream()
                    .mapToInt(Manifest::replicaCount)
                    .reduce(CopySets.getDefaultReplicaCount(workerCount), Math::max);
            replicaCount = Math.min(usualCount, Math.max(MIN_DEFAULT_REPLICA_COUNT, workerCount));
            replicaCount = Math.min(
                    replicaCount, Math.max(workerCount, state.workerIds().size()));
        }
        requireWorkers(replicaCount, workerCount);
        return replicaCount;
    }

    private static void requireWorkers(int replicaCount, int workerCount) {
        if (replicaCount > workerCount) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE,
                    "Cannot store " + replicaCount + " replicas on " + workerCount + " connected workers");
        }
    }
}

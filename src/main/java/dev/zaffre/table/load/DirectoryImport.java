package dev.zaffre.table.load;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Futures;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.access.Securable;
import dev.zaffre.storage.file.ContentHash;
import dev.zaffre.table.catalog.AccessEntries;
import dev.zaffre.table.catalog.CatalogChange;
import dev.zaffre.table.catalog.CatalogState;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.EntryKind;
import dev.zaffre.table.catalog.ImportEntry;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.catalog.TablePins;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.placement.ReplicaCountChange;
import dev.zaffre.table.replica.CopySets;
import dev.zaffre.table.transaction.WorkerCalls;
import dev.zaffre.transport.RequestType;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Imports each subdirectory and each Parquet file of a data directory as a table, for {@code cluster start}. It replaces only a
 * version that it has imported itself, so it never undoes a table command. A table whose source is gone or unreadable stays too,
 * because the cluster may have its only copies. An instance runs one request.
 */
public final class DirectoryImport {
    public static final RequestType<Request, Warnings> IMPORT_TABLES =
            new RequestType<>("storage.import_tables", Request.class, Warnings.class);

    private static final int MAX_CONCURRENT_TABLE_COUNT = 16;
    private static final Duration WORKER_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    /**
     * What to import.
     *
     * @param excludedPath an entry of {@code dataDirectory} that is not a source
     * @param workerIds the import waits until these have connected
     * @param clusteringKeys by table name; another key imports a table again, as another source does
     * @param previousStart absent for a new cluster
     * @param isPrivate whether the sources and the lookup tables lose their default grant to PUBLIC
     */
    public record Request(
            String dataDirectory,
            @Nullable String excludedPath,
            Set<String> lookupTableNames,
            List<String> workerIds,
            int replicaCount,
            Map<String, List<String>> clusteringKeys,
            @Nullable PreviousStart previousStart,
            boolean isPrivate) {
        public Request(Path dataDirectory, Set<String> lookupTableNames, List<String> workerIds, int replicaCount) {
            this(
                    dataDirectory.toAbsolutePath().toString(),
                    null,
                    lookupTableNames,
                    workerIds,
                    replicaCount,
                    Map.of(),
                    null,
                    /* isPrivate= */ false);
        }

        boolean addsWorkers() {
            return previousStart != null && workerIds.size() > previousStart.workerCount();
        }

        boolean addsReplicas() {
            return previousStart != null && replicaCount > previousStart.replicaCount();
        }
    }

    /** With more workers, the imported tables are spread again. A higher replica count applies to every table. */
    public record PreviousStart(int workerCount, int replicaCount) {}

    /** Describes the tables that do not match their sources. */
    public record Warnings(List<String> messages) {}

    /** Adds, replaces or drops a table, as the {@code table} command does. */
    public interface TableCommand {
        void applyChange(TableChange request, CatalogChange change) throws IOException;
    }

    private final Request request;
    private final Supplier<CatalogChange> beginChange;
    private final TableCommand command;
    private final TablePins pins;
    private final ReplicaLocations replicaLocations;
    private final WorkerCalls workerCalls;
    private final Map<String, List<String>> clusteringKeys = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final Set<String> warnings = new ConcurrentSkipListSet<>();

    public DirectoryImport(
            Request request,
            Supplier<CatalogChange> beginChange,
            TableCommand command,
            TablePins pins,
            ReplicaLocations replicaLocations,
            WorkerCalls workerCalls) {
        this.request = request;
        this.beginChange = beginChange;
        this.command = command;
        this.pins = pins;
        this.replicaLocations = replicaLocations;
        this.workerCalls = workerCalls;
        clusteringKeys.putAll(request.clusteringKeys());
    }

    /** Queries on a table whose source could not be read fail with DATA_CORRUPT, unless it has a stored version. Blocks. */
    public Warnings importTables() throws IOException {
        waitForWorkers();
        CatalogState state = recordDataDirectory();
        Map<String, Path> sourcesByName = listSources(state);
        Set<String> names = new TreeSet<>(Sets.union(
                sourcesByName.keySet(), state.getEntries(EntryKind.TABLE).keySet()));
        checkOptions(names, state);
        try (ExecutorService executor = Executors.newFixedThreadPool(
                MAX_CONCURRENT_TABLE_COUNT,
                Thread.ofPlatform().name("import-", 0).daemon().factory())) {
            Futures.getResult(Futures.whenAllEnd(names.stream()
                    .map(name -> CompletableFuture.runAsync(() -> updateTable(name, sourcesByName.get(name)), executor))
                    .toList()));
        }
        return new Warnings(List.copyOf(warnings));
    }

    private void waitForWorkers() {
        Stopwatch stopwatch = Stopwatch.createStarted();
        for (String id : request.workerIds()) {
            while (replicaLocations.findWorker(id) == null) {
                if (stopwatch.elapsed().compareTo(WORKER_TIMEOUT) > 0
                        || Thread.currentThread().isInterrupted()) {
                    throw new ZaffreException(ErrorCode.BUSY, "Nothing was imported: " + id + " has not connected");
                }
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            }
        }
    }

    /** Returns a state that includes every confirmed change. */
    private CatalogState recordDataDirectory() throws IOException {
        try (CatalogChange change = beginChange.get()) {
            while (true) {
                CatalogState state = change.readLatestTables().getState();
                CatalogUpdate update = new CatalogUpdate(state);
                if (state.findEntry(EntryKind.IMPORT, ImportEntry.DATA_DIRECTORY_NAME) == null) {
                    update.putEntry(EntryKind.IMPORT, ImportEntry.DATA_DIRECTORY_NAME, ImportEntry.NONE);
                }
                ImportEntry.putLookupTables(update, request.lookupTableNames());
                if (request.isPrivate()) {
                    removeDefaultGrants(update);
                }
                if (change.commitUpdate(update)) {
                    return state;
                }
            }
        }
    }

    /** It leaves the grants that a statement has set, so a restart undoes none. */
    private void removeDefaultGrants(CatalogUpdate update) {
        Stream.concat(
                        listSources(update.getBase()).keySet().stream().map(Securable::ofRelation),
                        request.lookupTableNames().stream()
                                .map(name -> new Securable(Securable.Kind.LOOKUP_TABLE, name)))
                .filter(table -> AccessEntries.findGrants(update.getBase(), table) == null)
                .forEach(table -> AccessEntries.makePrivate(update, table));
    }

    /** Returns the sources by table name, in the spelling of {@code state}. A directory hides a file of its name. */
    private Map<String, Path> listSources(CatalogState state) {
        Map<String, Path> sources = new TreeMap<>();
        try (Stream<Path> paths = Files.list(Path.of(request.dataDirectory()))) {
            for (Path path : paths.filter(path ->
                            !SourceDirectory.isHidden(path) && !path.toString().equals(request.excludedPath()))
                    .toList()) {
                if (Files.isDirectory(path)) {
                    sources.put(path.getFileName().toString(), path);
                } else if (MoreFiles.getFileExtension(path).equalsIgnoreCase("parquet")) {
                    sources.putIfAbsent(MoreFiles.getNameWithoutExtension(path), path);
                }
            }
        } catch (IOException e) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION,
                    "Cannot list the data directory " + request.dataDirectory() + ": " + e,
                    e);
        }
        sources.keySet().removeIf(this::isLookupTable);
        Map<String, String> newNames = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        for (String name : List.copyOf(sources.keySet())) {
            String tableName = state.findTableName(name).orElseGet(() -> newNames.computeIfAbsent(name, _ -> name));
            Path source = requireNonNull(sources.remove(name));
            if (sources.putIfAbsent(tableName, source) != null) {
                warnings.add("%s is not imported: its name differs from that of table %s only in letter case."
                        .formatted(source, tableName));
            }
        }
        return sources;
    }

    private void checkOptions(Set<String> names, CatalogState state) {
        for (String name : clusteringKeys.keySet()) {
            if (names.stream().noneMatch(name::equalsIgnoreCase) && !state.isChangedByCommand(name)) {
                throw new ZaffreException(
                        ErrorCode.INVALID_REQUEST,
                        "Cannot cluster table " + name + ": the imported tables are " + names);
            }
        }
        for (String name : names) {
            if (isLookupTable(name) && state.isChangedByCommand(name)) {
                throw new ZaffreException(
                        ErrorCode.INVALID_CONFIGURATION,
                        "Lookup table " + name + " would hide the stored table of that name."
                                + " Start without it, and run `zaffre table drop` first.");
            }
        }
    }

    private boolean isLookupTable(String name) {
        return request.lookupTableNames().stream().anyMatch(name::equalsIgnoreCase);
    }

    /** Returns whether the table, or its absence, is the result of this cluster's imports alone. */
    private static boolean isReplaceable(String name, CatalogState state) {
        return !state.isChangedByCommand(name) && !ImportEntry.RESTORED.equals(state.findEntry(EntryKind.IMPORT, name));
    }

    private void updateTable(String name, @Nullable Path source) {
        try {
            if (!isReplaceable(name, pins.getCurrent().getState())) {
                if (source != null) {
                    reportIgnoredSource(name, source);
                }
            } else if (source != null) {
                importTable(name, source);
            } else if (hasReadableVersion(name)) {
                String reason = isLookupTable(name) ? "A lookup table hides it" : request.dataDirectory() + " lacks it";
                reportKeptTable(name, reason + "; `zaffre table drop` removes it.");
            } else {
                commitFailure(name, null, null);
            }
            applyReplicaCount(name);
        } catch (IOException | UncheckedIOException e) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE, "Cannot import table " + name + ": " + e.getMessage(), e);
        }
    }

    /** Adds a warning unless {@code source} is what the last import read. */
    private void reportIgnoredSource(String name, Path source) {
        String reason = "Importing " + source + " could undo a table command";
        try {
            if (wasImported(name, computeFingerprint(name, source))) {
                return;
            }
        } catch (ZaffreException e) {
            reason = e.getMessage();
        }
        if (findManifest(name).isPresent()) {
            reportKeptTable(name, reason + "; `zaffre table replace` imports a source.");
        } else {
            warnings.add("Table %s stays dropped. %s; `zaffre table add` imports a source.".formatted(name, reason));
        }
    }

    private void reportKeptTable(String name, @Nullable String reason) {
        warnings.add("Table " + name + " keeps its stored version. " + reason);
    }

    private void importTable(String name, Path source) throws IOException {
        try {
            String fingerprint = computeFingerprint(name, source);
            if (wasImported(name, fingerprint)
                    && findManifest(name).filter(this::isComplete).isPresent()) {
                return;
            }
            Source files = new Source(
                    source.toString(),
                    false,
                    request.replicaCount(),
                    chooseClusteringKey(name, source, fingerprint),
                    Map.of(),
                    SourceOptions.PARQUET);
            try (CatalogChange change = beginImport(name, new ImportEntry(fingerprint, true))) {
                command.applyChange(
                        new TableChange(findManifest(name).isEmpty() ? Action.ADD : Action.REPLACE, name, files),
                        change);
            }
        } catch (ZaffreException e) {
            if (e.getCode() != ErrorCode.DATA_CORRUPT && e.getCode() != ErrorCode.UNSUPPORTED) {
                throw e;
            }
            if (hasReadableVersion(name)) {
                reportKeptTable(name, e.getMessage());
            } else {
                commitFailure(name, Manifest.ofFailure(name, e.getMessage()), new ImportEntry("", true));
                warnings.add("Table " + name + " cannot be queried. " + e.getMessage());
            }
        }
    }

    /** Returns null to keep the stored key, which ALTER TABLE may have set, unless the option is given for a new import or was removed. */
    private @Nullable List<String> chooseClusteringKey(String name, Path source, String fingerprint) {
        if (wasImported(name, fingerprint)) {
            return null;
        }
        if (clusteringKeys.containsKey(name)) {
            return clusteringKeys.get(name);
        }
        List<String> storedKey = findManifest(name)
                .map(manifest -> manifest.properties().clusteringKey())
                .orElse(List.of());
        return wasImported(name, computeFingerprint(storedKey, source)) ? List.of() : null;
    }

    /** Records that the source of a table cannot be read, or removes that record if {@code failure} is null. */
    private void commitFailure(String name, @Nullable Manifest failure, @Nullable ImportEntry entry)
            throws IOException {
        try (CatalogChange change = beginImport(name, entry)) {
            boolean isCommitted = false;
            while (!isCommitted) {
                isCommitted = change.commitTable(change.readLatestTables(), name, failure);
            }
        }
    }

    /** The cluster already serves, so a command may arrive during the import. */
    private CatalogChange beginImport(String name, @Nullable ImportEntry entry) {
        CatalogChange change = beginChange.get();
        change.addUpdateExtension((update, _) -> {
            if (!isReplaceable(name, update.getBase())) {
                throw new ZaffreException(ErrorCode.BUSY, "A command changed table " + name + " during its import");
            }
            update.putEntry(EntryKind.IMPORT, name, entry);
        });
        return change;
    }

    private String computeFingerprint(String name, Path source) {
        return computeFingerprint(clusteringKeys.getOrDefault(name, List.of()), source);
    }

    private static String computeFingerprint(List<String> clusteringKey, Path source) {
        StringBuilder description = new StringBuilder(String.join(",", clusteringKey));
        for (Path path : SourceDirectory.listFiles(source)) {
            File file = path.toFile();
            description.append(List.of(file.getAbsolutePath(), file.length(), file.lastModified()));
        }
        return ContentHash.compute(description.toString());
    }

    private boolean wasImported(String name, String fingerprint) {
        ImportEntry last = pins.getCurrent().getState().findEntry(EntryKind.IMPORT, name);
        return last != null && last.sourceFingerprint().equals(fingerprint);
    }

    /** Returns whether an import would give the same placement, and each file has a copy from which to restore the others. */
    private boolean isComplete(Manifest manifest) {
        return manifest.schema().failure() == null
                && manifest.replicaCount() == request.replicaCount()
                && !request.addsWorkers()
                && hasLiveCopies(manifest);
    }

    private boolean hasLiveCopies(Manifest manifest) {
        return manifest.entries().stream()
                .noneMatch(entry -> replicaLocations.getHolders(entry.fileId()).isEmpty());
    }

    private boolean hasReadableVersion(String name) {
        return pins.getCurrent().getUnloadedNames().contains(name)
                || findManifest(name)
                        .filter(manifest -> manifest.schema().failure() == null)
                        .isPresent();
    }

    private Optional<Manifest> findManifest(String name) {
        return pins.getCurrent().findTable(name).map(TableVersion::getManifest);
    }

    /** Raises the replica count of a table that was not imported, or lowers it to the number of workers. */
    private void applyReplicaCount(String name) throws IOException {
        int storedCount = findManifest(name)
                .filter(manifest -> manifest.schema().failure() == null)
                .map(Manifest::replicaCount)
                .orElse(request.replicaCount());
        int workerCount = request.workerIds().size();
        if (storedCount > workerCount) {
            setReplicaCount(name, workerCount);
            warnings.add("Table %s has %d replicas instead of %d, because --workers is %d."
                    .formatted(name, workerCount, storedCount, workerCount));
        } else if (storedCount < request.replicaCount() && request.addsReplicas()) {
            setReplicaCount(name, request.replicaCount());
        } else if (storedCount < request.replicaCount()) {
            warnings.add("Table %s keeps its replica count of %d, although --replicas is %d."
                    .formatted(name, storedCount, request.replicaCount()));
        }
        Optional<Manifest> inconsistent = findManifest(name)
                .filter(ReplicaCountChange::hasBucketsOfOtherCount)
                .filter(this::hasLiveCopies);
        if (inconsistent.isPresent()) {
            setReplicaCount(name, inconsistent.get().replicaCount());
        }
    }

    private void setReplicaCount(String name, int replicaCount) throws IOException {
        Set<String> workerIds = Set.copyOf(request.workerIds());
        try (CatalogChange change = beginChange.get()) {
            CatalogUpdate update;
            do {
                TableSet base = change.readLatestTables();
                Set<String> drainedIds = base.getState().drainedWorkerIds();
                CopySets ring = ReplicaLocations.createRing(workerCalls.listEligibleWorkers(drainedIds).stream()
                        .filter(worker -> workerIds.contains(worker.id()))
                        .toList());
                Manifest manifest = ReplicaCountChange.assignReplicas(
                        base.getReadableTable(name).getManifest(), replicaCount, ring);
                update = new CatalogUpdate(base.getState());
                update.moveTable(name, manifest.withEntries(workerCalls.evacuateFiles(manifest.entries(), drainedIds)));
            } while (!change.commitUpdate(update));
        }
    }
}

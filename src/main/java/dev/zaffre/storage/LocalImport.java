package dev.zaffre.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.manifest.CatalogState;
import dev.zaffre.storage.manifest.CatalogState.Import;
import dev.zaffre.storage.manifest.ContentHash;
import dev.zaffre.storage.manifest.CopySets;
import dev.zaffre.storage.manifest.Manifest;
import dev.zaffre.storage.manifest.ManifestCodec;
import dev.zaffre.storage.manifest.SchemaMerger;
import dev.zaffre.storage.manifest.StagingDirectory;
import dev.zaffre.storage.manifest.StorageDirectory;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies a directory of tables to the disks of a stopped cluster on this machine. A table whose source files have not
 * changed since the last import keeps its state, also if a table command has replaced or dropped it since. So does a
 * table whose source is gone or unreadable, because the cluster may have its only copies.
 */
public final class LocalImport {
    private record ImportedTable(
            String name,
            @Nullable Import source,
            @Nullable List<String> blobIds,
            @Nullable String warning) {}

    private interface IoAction<T> {
        void apply(T item) throws IOException;
    }

    private final Map<String, StorageDirectory> workers = new TreeMap<>();
    private final Map<String, StorageDirectory> coordinators = new TreeMap<>();
    private final List<StorageDirectory> nodes = new ArrayList<>();
    private final Map<String, List<String>> clusteringKeys = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final int replicaCount;
    private final Map<String, byte[]> newBlobs = new ConcurrentHashMap<>();

    /** The maps have the node directories by node id. */
    public LocalImport(
            Map<String, Path> workerDirectories, Map<String, Path> coordinatorDirectories, int replicaCount) {
        workerDirectories.forEach((workerId, directory) -> workers.put(workerId, new StorageDirectory(directory)));
        coordinatorDirectories.forEach((id, directory) -> coordinators.put(id, new StorageDirectory(directory)));
        nodes.addAll(coordinators.values());
        nodes.addAll(workers.values());
        this.replicaCount = replicaCount;
    }

    /** Sets the clustering keys, by table name. Another key imports a table again, as another source does. */
    public LocalImport setClusteringKeys(Map<String, List<String>> keys) {
        clusteringKeys.putAll(keys);
        return this;
    }

    /**
     * Imports each subdirectory and each Parquet file of {@code dataDirectory} as a table. Returns a warning for each table
     * whose source could not be read. Unless it has a stored version, queries on such a table fail with DATA_CORRUPT.
     */
    public List<String> importTables(Path dataDirectory, Set<String> skippedTableNames) {
        try {
            OfflineCatalog catalog = new OfflineCatalog(coordinators, workers);
            CatalogState previous = catalog.readState(this::readBlob);
            Map<String, Path> sourcesByName = listSources(dataDirectory, previous);
            Set<String> names = new TreeSet<>(
                    Sets.union(sourcesByName.keySet(), previous.imports().keySet()));
            names.removeIf(name -> skippedTableNames.stream().anyMatch(name::equalsIgnoreCase));
            for (String name : clusteringKeys.keySet()) {
                if (SchemaMerger.findName(names, name).isEmpty()) {
                    throw new ZaffreException(
                            ErrorCode.INVALID_REQUEST,
                            "Cannot cluster table " + name + ": the imported tables are " + names);
                }
            }
            List<ImportedTable> tables = List.copyOf(names).parallelStream()
                    .map(name -> sourcesByName.containsKey(name)
                            ? importTable(name, requireNonNull(sourcesByName.get(name)), previous)
                            : keepTable(name, previous, dataDirectory + " lacks it; `zaffre table drop` removes it."))
                    .toList();
            catalog.writeState(previous, createState(previous, tables), this::readBlob);
            return tables.stream()
                    .map(ImportedTable::warning)
                    .filter(Objects::nonNull)
                    .toList();
        } catch (IOException | UncheckedIOException e) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE, "Cannot import " + dataDirectory + ": " + e.getMessage(), e);
        }
    }

    /** Returns the sources by table name, in the spelling of {@code previous}. A directory hides a file of its name. */
    private static Map<String, Path> listSources(Path dataDirectory, CatalogState previous) {
        Map<String, Path> sources = new HashMap<>();
        try (Stream<Path> paths = Files.list(dataDirectory)) {
            for (Path path :
                    paths.filter(path -> !SourceDirectory.isHidden(path)).toList()) {
                if (Files.isDirectory(path)) {
                    sources.put(path.getFileName().toString(), path);
                } else if (MoreFiles.getFileExtension(path).equalsIgnoreCase("parquet")) {
                    sources.putIfAbsent(MoreFiles.getNameWithoutExtension(path), path);
                }
            }
        } catch (IOException e) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION, "Cannot list the data directory " + dataDirectory + ": " + e, e);
        }
        for (String name : List.copyOf(sources.keySet())) {
            previous.findTableName(name)
                    .filter(storedName -> !sources.containsKey(storedName))
                    .ifPresent(storedName -> sources.put(storedName, sources.remove(name)));
        }
        return sources;
    }

    /** Returns the table as it is stored; without a manifest if it has no readable version. */
    private ImportedTable keepTable(String name, CatalogState previous, String reason) {
        List<String> blobIds = previous.blobIdsByTable().get(name);
        Import last = previous.imports().get(name);
        return blobIds == null || findReadableManifest(blobIds) == null
                ? new ImportedTable(name, null, null, null)
                : new ImportedTable(name, last, blobIds, "Table " + name + " keeps its stored version. " + reason);
    }

    private ImportedTable importTable(String name, Path source, CatalogState previous) {
        String fingerprint = "";
        Manifest manifest;
        String warning = null;
        try {
            List<String> clusteringKey = clusteringKeys.getOrDefault(name, List.of());
            fingerprint = computeFingerprint(source, clusteringKey);
            Import last = previous.imports().get(name);
            List<String> currentIds = previous.blobIdsByTable().get(name);
            if (last != null
                    && last.sourceFingerprint().equals(fingerprint)
                    && (!last.blobIds().equals(currentIds) || isComplete(last.blobIds()))) {
                return new ImportedTable(name, last, currentIds, null);
            }
            Manifest stored = currentIds == null ? null : findReadableManifest(currentIds);
            if (stored != null && stored.isModified()) {
                return keepTable(
                        name,
                        previous,
                        "Its source has changed, but importing it would undo appends or deletions;"
                                + " `zaffre table replace` does that.");
            }
            SourceTable table = SourceTable.open(name, source, ImportOptions.forNewTable(clusteringKey));
            List<String> resolvedKey = ImportOptions.resolveClusteringKey(name, clusteringKey, table.getColumns());
            manifest = convertTable(table).withClusteringKey(resolvedKey);
        } catch (ZaffreException e) {
            if (e.getCode() == ErrorCode.INVALID_REQUEST) {
                throw e;
            }
            ImportedTable kept = keepTable(name, previous, e.getMessage());
            if (kept.blobIds() != null) {
                return kept;
            }
            manifest = Manifest.ofFailure(name, e.getMessage());
            warning = "Table " + name + " cannot be queried. " + e.getMessage();
        }
        try {
            ManifestCodec.EncodedManifest encoded = ManifestCodec.encode(manifest);
            List<String> blobIds = encoded.blobIds();
            newBlobs.putAll(encoded.newBlobs());
            return new ImportedTable(name, new Import(fingerprint, blobIds), blobIds, warning);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String computeFingerprint(Path directory, List<String> clusteringKey) {
        StringBuilder description = new StringBuilder(String.join(",", clusteringKey));
        for (Path path : SourceDirectory.listFiles(directory)) {
            File file = path.toFile();
            description.append(List.of(file.getAbsolutePath(), file.length(), file.lastModified()));
        }
        return ContentHash.compute(description.toString());
    }

    private Manifest convertTable(SourceTable table) {
        try (StagingDirectory staging = nodes.getLast().createStagingDirectory()) {
            return copyTable(table.convert(staging));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Manifest copyTable(SourceTable table) {
        Manifest manifest = assignWorkers(table.createManifest(0));
        forEachInParallel(IntStream.range(0, manifest.entries().size()).boxed().toList(), fileIndex -> {
            SourceFile file = table.getFiles().get(fileIndex);
            Manifest.Entry entry = manifest.entries().get(fileIndex);
            for (String workerId : entry.workerIds()) {
                if (!hasCopy(workerId, entry)) {
                    requireNonNull(workers.get(workerId)).writeCopy(file.index(), file::writeContent);
                }
            }
            Files.delete(file.path());
        });
        return manifest;
    }

    private Manifest assignWorkers(Manifest manifest) {
        return CopySets.withoutRacks(workers.keySet()).assignRoundRobin(manifest, replicaCount);
    }

    /** Returns whether the manifest has the placement of this import, and every copy exists. */
    private boolean isComplete(List<String> blobIds) {
        Manifest manifest = findReadableManifest(blobIds);
        return manifest != null
                && manifest.replicaCount() == replicaCount
                && assignWorkers(manifest).entries().equals(manifest.entries())
                && manifest.entries().stream()
                        .allMatch(entry -> entry.workerIds().stream().allMatch(id -> hasCopy(id, entry)));
    }

    /** Checks only the size and that the copy is not newer than its index; the worker verifies the content. */
    private boolean hasCopy(String workerId, Manifest.Entry entry) {
        StorageDirectory directory = requireNonNull(workers.get(workerId));
        File data =
                directory.resolve(StorageDirectory.getDataName(entry.fileId())).toFile();
        File index =
                directory.resolve(StorageDirectory.getIndexName(entry.fileId())).toFile();
        return data.length() == entry.size()
                && data.lastModified() <= index.lastModified()
                && directory.readIndex(entry.fileId()) != null;
    }

    private @Nullable Manifest findReadableManifest(List<String> blobIds) {
        try {
            Manifest manifest = ManifestCodec.decode(blobIds, this::readBlob);
            return manifest.schema().failure() == null ? manifest : null;
        } catch (IOException e) {
            return null;
        }
    }

    private byte[] readBlob(String blobId) throws IOException {
        return Stream.concat(
                        Stream.ofNullable(newBlobs.get(blobId)), nodes.stream().map(node -> node.findBlob(blobId)))
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow(() -> new IOException("no node has the manifest blob " + blobId));
    }

    private CatalogState createState(CatalogState previous, List<ImportedTable> tables) throws IOException {
        Map<String, List<String>> blobIdsByTable = new HashMap<>(previous.blobIdsByTable());
        previous.imports().forEach((name, last) -> blobIdsByTable.remove(name, last.blobIds()));
        Map<String, Import> imports = new HashMap<>();
        for (ImportedTable table : tables) {
            if (table.source() != null) {
                imports.put(table.name(), table.source());
            }
            if (table.blobIds() != null) {
                blobIdsByTable.put(table.name(), table.blobIds());
            }
        }
        for (List<String> blobIds : blobIdsByTable.values()) {
            requireAssignedWorkers(ManifestCodec.decode(blobIds, this::readBlob));
        }
        return new CatalogState(List.copyOf(workers.keySet()), Set.of(), blobIdsByTable, imports);
    }

    /** A table that a table command stored has no source here, so it needs the workers that it was assigned to. */
    private void requireAssignedWorkers(Manifest manifest) {
        for (Manifest.Entry entry : manifest.entries()) {
            if (entry.workerIds().stream().noneMatch(workers::containsKey)) {
                throw new ZaffreException(
                        ErrorCode.INVALID_CONFIGURATION,
                        "%s is only on %s, but the workers would be %s. Start with more --workers, then drain them."
                                .formatted(entry.name(), entry.workerIds(), workers.keySet()));
            }
        }
    }

    private static <T> void forEachInParallel(List<T> items, IoAction<T> action) {
        items.parallelStream().forEach(item -> {
            try {
                action.apply(item);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }
}

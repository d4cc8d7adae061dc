package dev.zaffre.storage.manifest;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The current version of every table. Every node stores it, and replaces it by any state of a higher generation.
 *
 * @param workerIds the workers at the time of the change; at least half of them stored a confirmed change
 * @param drainedWorkerIds workers that get no files, and no work from the queries that see this state
 * @param manifestIds by table name, the {@link ContentHash} of the encoded manifest
 * @param imports by table name, what the last local import read; it leaves a table alone until that changes
 */
public record CatalogState(
        long generation,
        List<String> workerIds,
        Set<String> drainedWorkerIds,
        Map<String, String> manifestIds,
        Map<String, Import> imports) {
    public static final CatalogState EMPTY = new CatalogState(0, List.of(), Set.of(), Map.of(), Map.of());

    public CatalogState {
        workerIds = List.copyOf(workerIds);
        drainedWorkerIds = Set.copyOf(drainedWorkerIds);
        manifestIds = Map.copyOf(manifestIds);
        imports = Map.copyOf(imports);
    }

    /** A hash of the names, sizes and modification times of the source files, and the manifest made of them. */
    public record Import(String sourceFingerprint, String manifestId) {}
}

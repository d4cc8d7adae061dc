package dev.zaffre.table.metadata;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The indexed parts of a manifest. Thread-safe. */
public final class ManifestIndex {
    private final Manifest manifest;
    private final List<PartIndex> parts = new ArrayList<>();
    /** Where the next search starts, because callers look up neighboring files. */
    private volatile int lastFoundPartIndex;

    /** Indexes only the parts that {@code manifest} and that of {@code previous} do not share. */
    @SuppressWarnings("ReferenceEquality") // Comparing the content would decode the parts.
    public ManifestIndex(Manifest manifest, @Nullable ManifestIndex previous) {
        this.manifest = manifest;
        IdentityHashMap<PartFiles, PartIndex> previousParts = new IdentityHashMap<>();
        if (previous != null) {
            previous.parts.forEach(part -> previousParts.put(part.getPart().files(), part));
        }
        for (ManifestPart part : manifest.parts()) {
            PartIndex shared = previousParts.get(part.files());
            parts.add(shared != null && shared.getPart() == part ? shared : new PartIndex(part, shared));
        }
    }

    public Manifest getManifest() {
        return manifest;
    }

    public List<PartIndex> getParts() {
        return parts;
    }

    public int countFiles() {
        return parts.stream().mapToInt(PartIndex::getFileCount).sum();
    }

    public long countBytes() {
        return parts.stream().mapToLong(PartIndex::getByteCount).sum();
    }

    /** Returns the file at {@code fileIndex} of one of the parts, with its bucket in the table's layout. */
    public AssignedFile getAssignedFile(PartIndex part, int fileIndex) {
        return new AssignedFile(
                part.getFileId(fileIndex),
                part.getSize(fileIndex),
                part.getWorkerIds(fileIndex),
                manifest.properties().getBucket(part.getDistribution(fileIndex)));
    }

    /** Decodes only the part that has the file. */
    public Manifest.@Nullable Entry findEntry(long fileId) {
        int firstIndex = lastFoundPartIndex;
        for (int step = 0; step < parts.size(); step++) {
            int partIndex = (firstIndex + step) % parts.size();
            int fileIndex = parts.get(partIndex).findFileIndex(fileId);
            if (fileIndex >= 0) {
                lastFoundPartIndex = partIndex;
                return parts.get(partIndex).getEntry(fileIndex);
            }
        }
        return null;
    }

    /** Returns the same version of the table, with the workers that {@code selectWorkers} returns for each file, and with {@code workerIdsByBucket}; empty if nothing moves. */
    public Optional<Manifest> moveFiles(
            Function<AssignedFile, List<String>> selectWorkers, List<List<String>> workerIdsByBucket) {
        TableProperties properties = manifest.properties();
        List<ManifestPart> movedParts = new ArrayList<>();
        for (PartIndex part : parts) {
            Map<Integer, List<String>> moves = new HashMap<>();
            for (int index = 0; index < part.getFileCount(); index++) {
                List<String> workerIds = selectWorkers.apply(getAssignedFile(part, index));
                if (!workerIds.equals(part.getWorkerIds(index))) {
                    moves.put(index, workerIds);
                }
            }
            movedParts.add(moves.isEmpty() ? part.getPart() : part.getPart().moveFiles(moves));
        }
        return movedParts.equals(manifest.parts()) && workerIdsByBucket.equals(properties.listBucketWorkers())
                ? Optional.empty()
                : Optional.of(
                        manifest.withParts(movedParts).withProperties(properties.withBucketWorkers(workerIdsByBucket)));
    }
}

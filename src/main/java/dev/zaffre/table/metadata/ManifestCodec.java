package dev.zaffre.table.metadata;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Preconditions;
import dev.zaffre.common.Futures;
import dev.zaffre.storage.file.ContentHash;
import dev.zaffre.storage.file.MetadataCodec;
import dev.zaffre.table.metadata.ManifestPart.Moves;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import org.jspecify.annotations.Nullable;

/**
 * Stores a manifest as a tree of immutable blobs, each named by its {@link ContentHash}. The root refers to the parts, to the
 * moves of their files, and to the load history.
 */
public final class ManifestCodec {
    /** {@code blobIds} start with the root, which suffices to decode. {@code newBlobs} has, by id, at least those of {@code blobIds} that the previous version lacks. */
    public record EncodedManifest(List<String> blobIds, Map<String, byte[]> newBlobs) {}

    /** Returns the verified bytes of a blob. */
    public interface BlobReader {
        byte[] readBlob(String blobId) throws IOException;
    }

    /**
     * The root of a manifest.
     *
     * @param table the manifest without its parts
     * @param moveBlobIndexes for each part, the indexes in {@code moveBlobIds} of its moves
     */
    private record Root(
            Manifest table, List<String> partBlobIds, List<String> moveBlobIds, List<List<Integer>> moveBlobIndexes) {
        Root {
            requireNonNull(table, "table");
            Preconditions.checkArgument(
                    partBlobIds.size() == moveBlobIndexes.size(), "moveBlobIndexes does not match partBlobIds");
        }
    }

    /** The {@link Moves#workerIdsByFileIndex} of one commit, by the blob id of the part. */
    private record MoveBlob(Map<String, Map<Integer, List<String>>> movesByPart) {}

    private ManifestCodec() {}

    public static EncodedManifest encode(Manifest manifest) throws IOException {

        Map<String, byte[]> newBlobs = new HashMap<>(manifest.loadHistory().getNewBlobs());
        List<String> blobIds = new ArrayList<>();
        MoveBlob newMoves = new MoveBlob(new TreeMap<>());
        for (ManifestPart part : manifest.parts()) {
            blobIds.add(part.blobId() != null ? part.blobId() : addBlob(part.files(), newBlobs));
            for (Moves moves : part.moves()) {
                if (moves.blobId() == null) {
                    newMoves.movesByPart()
                            .computeIfAbsent(blobIds.getLast(), _ -> new TreeMap<>())
                            .putAll(moves.workerIdsByFileIndex());
                }
            }
        }
        String newMovesId = newMoves.movesByPart().isEmpty() ? "" : addBlob(newMoves, newBlobs);
        Map<String, Integer> indexesByMoveBlobId = new LinkedHashMap<>();
        List<List<Integer>> moveBlobIndexes = new ArrayList<>();
        for (ManifestPart part : manifest.parts()) {
            moveBlobIndexes.add(part.moves().stream()
                    .map(moves -> indexesByMoveBlobId.computeIfAbsent(
                            requireNonNullElse(moves.blobId(), newMovesId), _ -> indexesByMoveBlobId.size()))
                    .toList());
        }
        Manifest table = manifest.withParts(List.of())
                .withLoadHistory(manifest.loadHistory().withoutNewBlobs());
        blobIds.addFirst(addBlob(
                new Root(table, List.copyOf(blobIds), List.copyOf(indexesByMoveBlobId.keySet()), moveBlobIndexes),
                newBlobs));
        blobIds.addAll(indexesByMoveBlobId.keySet());
        blobIds.addAll(manifest.loadHistory().listBlobIds());
        return new EncodedManifest(List.copyOf(blobIds), newBlobs);
    }

    public static Manifest decode(List<String> blobIds, BlobReader reader) throws IOException {
        return decode(blobIds, reader, List.of());
    }

    /** Reads only the blobs that are not among {@code knownParts}, and shares the others. */
    public static Manifest decode(List<String> blobIds, BlobReader reader, List<ManifestPart> knownParts)
            throws IOException {
        byte[] firstBlob = reader.readBlob(blobIds.getFirst());
        if (MetadataCodec.hasEarlierFormat(firstBlob)) {
            return ManifestMigration.readManifest(blobIds, reader);
        }
        Root root = MetadataCodec.decode(firstBlob, Root.class);
        Map<@Nullable String, CompletableFuture<ManifestPart>> partsByBlobId = new HashMap<>();
        knownParts.forEach(part -> partsByBlobId.put(part.blobId(), CompletableFuture.completedFuture(part)));
        Executor decoder =
                root.partBlobIds().size() - knownParts.size() > 1 ? ForkJoinPool.commonPool() : Runnable::run;
        for (String blobId : root.partBlobIds()) {
            if (!partsByBlobId.containsKey(blobId)) {
                byte[] bytes = reader.readBlob(blobId);
                partsByBlobId.put(blobId, CompletableFuture.supplyAsync(() -> decodePart(blobId, bytes), decoder));
            }
        }
        Map<String, MoveBlob> moveBlobsById = new HashMap<>();
        List<ManifestPart> parts = new ArrayList<>();
        for (String blobId : root.partBlobIds()) {
            ManifestPart part = Futures.getResult(requireNonNull(partsByBlobId.get(blobId)));
            List<Moves> moves = new ArrayList<>();
            for (int index : root.moveBlobIndexes().get(parts.size())) {
                moves.add(readMoves(part, root.moveBlobIds().get(index), reader, moveBlobsById));
            }
            parts.add(moves.equals(part.moves()) ? part : new ManifestPart(part.files(), blobId, List.copyOf(moves)));
        }
        return root.table().withParts(List.copyOf(parts));
    }

    /** Returns every stored blob of {@code manifest}, which was decoded from {@code rootIds}. */
    public static Set<String> listBlobIds(List<String> rootIds, Manifest manifest) {
        Set<String> blobIds = new HashSet<>(manifest.loadHistory().listBlobIds());
        blobIds.removeAll(manifest.loadHistory().getNewBlobs().keySet());
        blobIds.addAll(rootIds);
        for (ManifestPart part : manifest.parts()) {
            Optional.ofNullable(part.blobId()).ifPresent(blobIds::add);
            part.moves().forEach(moves -> blobIds.add(requireNonNull(moves.blobId())));
        }
        return blobIds;
    }

    private static ManifestPart decodePart(String blobId, byte[] bytes) {
        try {
            return new ManifestPart(MetadataCodec.decode(bytes, PartFiles.class), blobId, List.of());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Moves readMoves(
            ManifestPart part, String blobId, BlobReader reader, Map<String, MoveBlob> moveBlobsById)
            throws IOException {
        for (Moves known : part.moves()) {
            if (blobId.equals(known.blobId())) {
                return known;
            }
        }
        MoveBlob blob = moveBlobsById.get(blobId);
        if (blob == null) {
            blob = MetadataCodec.decode(reader.readBlob(blobId), MoveBlob.class);
            moveBlobsById.put(blobId, blob);
        }
        return new Moves(requireNonNull(blob.movesByPart().get(part.blobId())), blobId);
    }

    private static String addBlob(Record value, Map<String, byte[]> blobs) throws IOException {
        byte[] bytes = MetadataCodec.encode(value);
        String blobId = ContentHash.compute(bytes);
        blobs.put(blobId, bytes);
        return blobId;
    }
}

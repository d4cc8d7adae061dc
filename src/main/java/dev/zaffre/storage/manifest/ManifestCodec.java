package dev.zaffre.storage.manifest;

import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Stores a manifest as a list of immutable blobs, each named by its {@link ContentHash}. */
public final class ManifestCodec {
    /** {@code newBlobs} has, by id, at least those of {@code blobIds} that the previous version lacks. */
    public record EncodedManifest(List<String> blobIds, Map<String, byte[]> newBlobs) {}

    /** Returns the verified bytes of a blob. */
    public interface BlobReader {
        byte[] readBlob(String blobId) throws IOException;
    }

    private ManifestCodec() {}

    public static EncodedManifest encode(Manifest manifest) throws IOException {
        byte[] bytes = MetadataCodec.encode(manifest);
        String blobId = ContentHash.compute(bytes);
        return new EncodedManifest(List.of(blobId), Map.of(blobId, bytes));
    }

    public static Manifest decode(List<String> blobIds, BlobReader reader) throws IOException {
        return MetadataCodec.decode(reader.readBlob(blobIds.getFirst()), Manifest.class);
    }
}

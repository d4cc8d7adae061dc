package dev.zaffre.table.catalog;

import com.google.common.collect.Maps;
import dev.zaffre.storage.file.ContentHash;
import dev.zaffre.table.metadata.ManifestCodec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The catalog that every node stored in format 3.
 *
 * @param workerIds the workers at the time of the change; at least half of them stored a confirmed change
 * @param manifestIds by table name, the {@link ContentHash} of the encoded manifest
 * @param stripeIds by manifest id, the blobs whose concatenation is the manifest
 */
public record Format3Catalog(
        long clusterId,
        long generation,
        List<String> workerIds,
        Set<String> drainedWorkerIds,
        Map<String, String> manifestIds,
        Map<String, List<String>> stripeIds,
        Map<String, Import> imports)
        implements LegacyCatalog {
    /** Stores a blob durably. */
    public interface BlobWriter {
        void writeBlob(byte[] bytes) throws IOException;
    }

    /** See {@link Format4State.Import}. */
    public record Import(String sourceFingerprint, String manifestId) {}

    public Set<String> listStripeIds() {
        return stripeIds.values().stream().flatMap(List::stream).collect(Collectors.toSet());
    }

    /** Stores each manifest of {@link #getState} as the concatenation of its stripes. */
    public void joinStripes(ManifestCodec.BlobReader stripes, BlobWriter manifests) throws IOException {
        for (List<String> ids : stripeIds.values()) {
            ByteArrayOutputStream manifest = new ByteArrayOutputStream();
            for (String stripeId : ids) {
                manifest.write(stripes.readBlob(stripeId));
            }
            manifests.writeBlob(manifest.toByteArray());
        }
    }

    /** In format 4, each of these manifests is one blob. */
    @Override
    public Format4State getState() {
        return new Format4State(
                workerIds,
                drainedWorkerIds,
                Maps.transformValues(manifestIds, List::of),
                Maps.transformValues(
                        imports,
                        last -> new Format4State.Import(last.sourceFingerprint(), List.of(last.manifestId()))));
    }
}

package dev.zaffre.table.metadata;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.zaffre.plan.TableSchema;
import dev.zaffre.storage.file.MetadataCodec;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.table.metadata.ManifestCodec.BlobReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts a manifest of stored format 3 or 4 in memory. None of its parts has a blob, so its next commit stores them all. */
public final class ManifestMigration {
    /** The first blob of format 4. The nullable components are absent from those of its first release. */
    record Format4Header(
            TableSchema schema,
            int replicaCount,
            List<String> clusteringKey,
            boolean isModified,
            @Nullable List<NamedRequest> namedRequests,
            @Nullable List<DurationUnits.ColumnUnit> durationUnits,
            @Nullable List<String> deletedRequestIds,
            @Nullable List<String> replacedPartitionColumns,
            @Nullable Long nonce) {
        Format4Header {
            requireNonNull(schema, "schema");
            clusteringKey = List.copyOf(clusteringKey);
        }
    }

    /** {@code requestIds} name the appends that have rows in the file. */
    record Format4Entry(
            long fileId,
            String name,
            long size,
            List<String> workerIds,
            List<Integer> splitRowCounts,
            Map<String, ChunkStatistics> statistics,
            FileSample sample,
            List<String> requestIds,
            boolean isParquet) {
        Format4Entry {
            Stream.of(name, workerIds, splitRowCounts, statistics, sample.splits(), requestIds)
                    .forEach(Objects::requireNonNull);
        }
    }

    record Format4Part(
            List<Format4Entry> entries,
            Map<String, ChunkStatistics> statistics,
            @Nullable String blobId) {
        Format4Part {
            entries = List.copyOf(entries);
            requireNonNull(statistics, "statistics");
        }
    }

    private final Format4Header header;
    private final LoadHistoryMigration history = new LoadHistoryMigration();
    private final List<ManifestPart> parts = new ArrayList<>();

    private ManifestMigration(Format4Header header) {
        this.header = header;
    }

    public static Manifest readManifest(List<String> blobIds, BlobReader reader) throws IOException {
        byte[] firstBlob = reader.readBlob(blobIds.getFirst());
        if (MetadataCodec.isFormat3(firstBlob)) {
            return MetadataCodec.decode(firstBlob, Format3Manifest.class, manifest -> {
                ManifestMigration migration = new ManifestMigration(new Format4Header(
                        manifest.schema(), manifest.replicaCount(), List.of(), false, null, null, null, null, null));
                migration.addFiles(manifest.convertEntries());
                return migration.createManifest();
            });
        }
        ManifestMigration migration = new ManifestMigration(MetadataCodec.decode(firstBlob, Format4Header.class));
        for (String blobId : blobIds.subList(1, blobIds.size())) {
            migration.addFiles(MetadataCodec.decode(reader.readBlob(blobId), Format4Part.class)
                    .entries());
        }
        return migration.createManifest();
    }

    private void addFiles(List<Format4Entry> files) {
        List<Manifest.Entry> entries = new ArrayList<>();
        for (Format4Entry file : files) {
            entries.add(new Manifest.Entry(
                    file.fileId(),
                    file.name(),
                    file.size(),
                    file.workerIds(),
                    file.splitRowCounts(),
                    file.statistics(),
                    file.sample(),
                    file.isParquet(),
                    history.addFile(file.name(), file.requestIds()),
                    file.requestIds().isEmpty() ? FileDistribution.NONE : FileDistribution.TAIL));
        }
        parts.addAll(ManifestPart.partitionEntries(
                entries, Manifest.listStoredColumns(header.schema().columns())));
    }

    private Manifest createManifest() {
        List<NamedRequest> namedRequests = requireNonNullElse(header.namedRequests(), List.of());
        List<String> replacedPartitionColumns = requireNonNullElse(header.replacedPartitionColumns(), List.of());
        return new Manifest(
                TypeWidening.widenSchema(header.schema(), parts),
                header.replicaCount(),
                TableProperties.NONE.withClusteringKey(header.clusteringKey()),
                header.isModified(),
                List.copyOf(parts),
                requireNonNullElse(header.durationUnits(), List.of()),
                history.createHistory(namedRequests, replacedPartitionColumns, System.currentTimeMillis()));
    }
}

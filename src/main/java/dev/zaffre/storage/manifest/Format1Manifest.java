package dev.zaffre.storage.manifest;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.zaffre.plan.TableSchema;
import java.util.List;
import java.util.Map;

/** A manifest in stored format 1, where it has the block checksums and the statistics of every split. */
record Format1Manifest(TableSchema schema, int replicaCount, List<Entry> entries) {
    @JsonIgnoreProperties("statistics")
    record Entry(DataFile file, List<String> workerIds, List<Integer> splitRowCounts) {
        private Manifest.Entry upgrade() {
            return new Manifest.Entry(file.id(), file.name(), file.size(), workerIds, splitRowCounts, Map.of());
        }
    }

    Manifest upgrade() {
        return new Manifest(
                schema, replicaCount, entries.stream().map(Entry::upgrade).toList(), List.of());
    }
}

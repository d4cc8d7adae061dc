package dev.zaffre.table.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestIndex;
import dev.zaffre.table.metadata.PartIndex;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LostFilesTest {
    @Test
    void aFileIsLostOnceItsWorkersHaveLeftOrHaveHadTimeToJoin() {
        List<Manifest.Entry> files = LongStream.range(0, 3)
                .mapToObj(id -> new Manifest.Entry(id, "part", 1, List.of(), List.of(1), Map.of()))
                .toList();
        Manifest table = Manifest.of(new TableSchema("t", "1", List.of(), 3, null), 1, files);
        PartIndex part = new ManifestIndex(table, null).getParts().getFirst();
        PartPlacement placement = PartPlacement.create(part, List.of(List.of("a"), List.of("b"), List.of()));
        Set<String> connectedIds = new HashSet<>();
        AtomicLong nanos = new AtomicLong();
        LostFiles lostFiles = new LostFiles(_ -> placement, connectedIds::contains, new Ticker() {
            @Override
            public long read() {
                return nanos.get();
            }
        });
        assertThat(lostFiles.findFileIndexes(part).stream()).containsExactly(2);

        lostFiles.recordWorkerChange("a");
        assertThat(lostFiles.findFileIndexes(part).stream()).containsExactly(0, 2);

        nanos.set(Duration.ofMinutes(1).toNanos());
        assertThat(lostFiles.findFileIndexes(part).stream()).containsExactly(0, 1, 2);

        connectedIds.add("b");
        lostFiles.recordWorkerChange("b");
        assertThat(lostFiles.findFileIndexes(part).stream()).containsExactly(0, 2);
    }
}

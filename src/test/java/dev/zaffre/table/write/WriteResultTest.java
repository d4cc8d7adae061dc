package dev.zaffre.table.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.table.metadata.FileSample;
import dev.zaffre.table.metadata.Manifest;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriteResultTest {
    @Test
    void sampleOfManyWideFilesIsReduced() {
        Map<String, ChunkStatistics> statistics = ChunkStatistics.createUnknown(
                IntStream.range(0, 2_000).mapToObj(index -> "c" + index).collect(Collectors.toSet()));
        List<WriteResult.WrittenFile> files = IntStream.range(0, 500)
                .mapToObj(index -> new WriteResult.WrittenFile(
                        FileSample.addSample(
                                new Manifest.Entry(index, "part", 1, List.of(), List.of(10), statistics),
                                1,
                                key -> new Manifest.SampledSplit(key, statistics)),
                        index))
                .toList();

        List<Manifest.Entry> entries = WriteResult.listEntries(
                List.of(new WriteResult(files, List.of(), List.of())),
                _ -> files.getFirst().entry().distribution());

        assertThat(entries.stream()
                        .mapToInt(entry -> entry.sample().splits().size())
                        .sum())
                .isBetween(16, 64);
    }

    @Test
    void resultsThatWouldFillTheHeapAreNotDecoded() {
        int rowCount = (int) (Runtime.getRuntime().maxMemory() / WriteResult.EXPANSION_RATIO >> 20);

        assertThatThrownBy(() -> WriteResult.decodeRows(Collections.nCopies(rowCount, List.of(new byte[1 << 20]))))
                .isInstanceOfSatisfying(
                        ZaffreException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.MEMORY_LIMIT_EXCEEDED));
    }
}

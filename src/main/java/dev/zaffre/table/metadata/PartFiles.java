package dev.zaffre.table.metadata;

import com.google.common.base.Preconditions;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.zaffre.common.CompressedRecords;
import dev.zaffre.storage.file.MetadataCache;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.storage.statistics.PackedStatistics;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The stored and the resident form of the files of a {@link ManifestPart}: an array for each value that scheduling and
 * placement read, and compressed sections for the rest. Caches and indexes are keyed by its identity. Immutable.
 *
 * @param firstSplitIndexes for each file, and then the total
 * @param workerIds the workers of each file when the part was written
 * @param samplesByFileIndex of the files that have a sampled split
 * @param statistics the union of {@code fileStatistics}
 * @param lineage the union of those of the files
 */
@SuppressWarnings("ArrayRecordComponent") // equals compares the content.
public record PartFiles(
        long[] fileIds,
        long[] sizes,
        int[] firstSplitIndexes,
        int[] splitRowCounts,
        List<List<String>> workerIds,
        List<FileDistribution> distributions,
        Set<Integer> parquetFileIndexes,
        Map<Integer, FileSample> samplesByFileIndex,
        Map<String, ChunkStatistics> statistics,
        Lineage lineage,
        PackedStatistics fileStatistics,
        byte[] details) {
    /** Files share few combinations of workers. */
    static final Interner<List<String>> WORKER_LISTS = Interners.newWeakInterner();

    private static final long HEAP_BYTES_PER_VALUE = 160;
    private static final MetadataCache<List<Manifest.Entry>> ENTRIES = new MetadataCache<>(
            Runtime.getRuntime().maxMemory() / 32,
            entries -> entries.stream()
                    .mapToLong(
                            entry -> HEAP_BYTES_PER_VALUE * (entry.statistics().size() + 2))
                    .sum());

    private record Details(List<String> names, List<Double> sampleRates, List<Lineage> lineages) {}

    public PartFiles {
        int fileCount = fileIds.length;
        Preconditions.checkArgument(
                IntStream.of(
                                sizes.length,
                                firstSplitIndexes.length - 1,
                                workerIds.size(),
                                distributions.size(),
                                fileStatistics.fileCount())
                        .allMatch(length -> length == fileCount),
                "A component does not have %s files",
                fileCount);
        workerIds = List.copyOf(Lists.transform(workerIds, ids -> WORKER_LISTS.intern(List.copyOf(ids))));
        distributions =
                List.copyOf(Lists.transform(distributions, Interners.<FileDistribution>newStrongInterner()::intern));
        parquetFileIndexes = Set.copyOf(parquetFileIndexes);
        samplesByFileIndex = ImmutableSortedMap.copyOf(samplesByFileIndex);
        statistics = Map.copyOf(
                parquetFileIndexes.isEmpty() ? statistics : ChunkStatistics.createUnknown(statistics.keySet()));
    }

    static PartFiles packEntries(List<Manifest.Entry> entries, Map<String, ChunkStatistics> statistics) {
        int[] firstSplitIndexes = new int[entries.size() + 1];
        Set<Integer> parquetFileIndexes = new HashSet<>();
        Map<Integer, FileSample> samples = new HashMap<>();
        for (int index = 0; index < entries.size(); index++) {
            Manifest.Entry entry = entries.get(index);
            firstSplitIndexes[index + 1] =
                    firstSplitIndexes[index] + entry.splitRowCounts().size();
            if (entry.isParquet()) {
                parquetFileIndexes.add(index);
            }
            if (!entry.sample().splits().isEmpty()) {
                samples.put(index, entry.sample());
            }
        }
        List<Lineage> lineages = Lists.transform(entries, Manifest.Entry::lineage);
        return new PartFiles(
                entries.stream().mapToLong(Manifest.Entry::fileId).toArray(),
                entries.stream().mapToLong(Manifest.Entry::size).toArray(),
                firstSplitIndexes,
                entries.stream()
                        .flatMap(entry -> entry.splitRowCounts().stream())
                        .mapToInt(Integer::intValue)
                        .toArray(),
                Lists.transform(entries, Manifest.Entry::workerIds),
                Lists.transform(entries, Manifest.Entry::distribution),
                parquetFileIndexes,
                samples,
                statistics,
                Lineage.union(lineages),
                PackedStatistics.packFiles(Lists.transform(entries, Manifest.Entry::statistics)),
                CompressedRecords.compressRecord(new Details(
                        Lists.transform(entries, Manifest.Entry::name),
                        Lists.transform(entries, entry -> entry.sample().rate()),
                        lineages)));
    }

    /** Returns the entries, which are decoded unless they are cached. */
    List<Manifest.Entry> getEntries() {
        return ENTRIES.getValue(this, this::unpackEntries);
    }

    List<Integer> getSplitRowCounts(int fileIndex) {
        return Collections.unmodifiableList(
                Ints.asList(splitRowCounts).subList(firstSplitIndexes[fileIndex], firstSplitIndexes[fileIndex + 1]));
    }

    @Override
    public boolean equals(@Nullable Object object) {
        return object == this
                || (object instanceof PartFiles other
                        && Arrays.equals(fileIds, other.fileIds)
                        && getEntries().equals(other.getEntries()));
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(fileIds);
    }

    private List<Manifest.Entry> unpackEntries() {
        Details values = CompressedRecords.decompressRecord(details, Details.class);
        List<Map<String, ChunkStatistics>> statisticsByFile = fileStatistics.unpackFiles();
        return IntStream.range(0, fileIds.length)
                .mapToObj(index -> new Manifest.Entry(
                        fileIds[index],
                        values.names().get(index),
                        sizes[index],
                        workerIds.get(index),
                        getSplitRowCounts(index),
                        statisticsByFile.get(index),
                        samplesByFileIndex.getOrDefault(
                                index, new FileSample(values.sampleRates().get(index), List.of())),
                        parquetFileIndexes.contains(index),
                        values.lineages().get(index),
                        distributions.get(index)))
                .toList();
    }
}

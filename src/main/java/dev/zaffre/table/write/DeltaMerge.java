package dev.zaffre.table.write;

import com.google.common.collect.Lists;
import dev.zaffre.table.metadata.KeyRange;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestIndex;
import dev.zaffre.table.metadata.MergeNeighbors;
import dev.zaffre.table.metadata.TableProperties;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Selects the deltas that are merged with the earlier files of their partitions, which makes the ranges of those disjoint again and
 * joins small files.
 */
public final class DeltaMerge {
    /** A merge rewrites at most this many earlier rows for each new one, unless the deltas are numerous. */
    private static final int MAX_EARLIER_ROW_FACTOR = 8;

    private static final int MAX_SURPLUS_FILE_COUNT = 16;

    private DeltaMerge() {}

    /** Returns the files of the first run of overlapping deltas that is due, with their neighbors; empty if there is none. */
    public static List<Manifest.Entry> selectFiles(ManifestIndex table) {
        TableProperties properties = table.getManifest().properties();
        MergeNeighbors neighbors = MergeNeighbors.of(table);
        Function<Manifest.Entry, KeyRange> getRange = file -> neighbors.key().getRange(file.statistics());
        List<Manifest.Entry> deltas = table.getParts().stream()
                .flatMap(part -> IntStream.range(0, part.getFileCount())
                        .filter(index -> part.getDistribution(index).isDelta()
                                && properties.isLayoutOf(part.getDistribution(index)))
                        .mapToObj(part::getEntry))
                .sorted(Comparator.comparing(file -> getRange.apply(file).minimum(), KeyRange::compareValues))
                .toList();
        for (int start = 0, end; start < deltas.size(); start = end) {
            KeyRange range = getRange.apply(deltas.get(start));
            for (end = start + 1; end < deltas.size() && range.overlaps(getRange.apply(deltas.get(end))); end++) {
                range = range.include(getRange.apply(deltas.get(end)));
            }
            List<Manifest.Entry> run = deltas.subList(start, end);
            Set<Long> runIds = Set.copyOf(Lists.transform(run, Manifest.Entry::fileId));
            List<Manifest.Entry> earlier = neighbors
                    .streamNeighbors(range, run.stream().anyMatch(file -> properties.isSmallFile(file.countRows())))
                    .filter(file -> !runIds.contains(file.fileId()))
                    .toList();
            if (MAX_EARLIER_ROW_FACTOR * Manifest.countRows(run) >= Manifest.countRows(earlier)
                    || run.size() >= 2 * earlier.size() + MAX_SURPLUS_FILE_COUNT) {
                return Stream.concat(earlier.stream(), run.stream()).toList();
            }
        }
        return List.of();
    }
}

package dev.zaffre.table.metadata;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the distributed files of a table with which new files should be merged. */
public record MergeNeighbors(ManifestIndex table, LeadingKey key) {
    public static MergeNeighbors of(ManifestIndex table) {
        Manifest manifest = table.getManifest();
        return new MergeNeighbors(
                table,
                LeadingKey.of(
                        manifest.properties(),
                        Manifest.listStoredColumns(manifest.schema().columns())));
    }

    /** Returns the new {@code files}, of which those that have neighbors are deltas, and those of another layout are in the tail. */
    public List<Manifest.Entry> classifyFiles(List<Manifest.Entry> files) {
        TableProperties properties = table.getManifest().properties();
        Map<KeyRange, Boolean> hasNeighborsByRange = new HashMap<>();
        return files.stream()
                .map(file -> {
                    FileDistribution distribution = file.distribution();
                    if (distribution.layoutId() != properties.layoutId()) {
                        return file.withDistribution(FileDistribution.TAIL.withLayoutId(properties.layoutId()));
                    }
                    boolean isDelta = properties.requiresShuffle()
                            && !distribution.isTail()
                            && (properties.usesRanges() || properties.isSmallFile(file.countRows()))
                            && hasNeighborsByRange.computeIfAbsent(
                                    key.getRange(file.statistics()),
                                    range -> streamNeighbors(range, properties.isSmallFile(file.countRows()))
                                            .findAny()
                                            .isPresent());
                    return file.withDistribution(distribution.withDelta(isDelta));
                })
                .toList();
    }

    /**
     * Returns the files that overlap {@code range}, if the table has ranges or they are small. With {@code includesSmallFiles} it
     * also returns the files that directly precede {@code range}, if they are small.
     */
    public Stream<Manifest.Entry> streamNeighbors(KeyRange range, boolean includesSmallFiles) {
        TableProperties properties = table.getManifest().properties();
        KeyRange extended = includesSmallFiles ? includePrecedingFile(range) : range;
        return streamFiles(extended)
                .filter(file -> properties.isSmallFile(file.countRows())
                        || (properties.usesRanges()
                                && key.getRange(file.statistics()).overlaps(range)));
    }

    /** Returns {@code range}, extended to the closest file that ends below it. */
    private KeyRange includePrecedingFile(KeyRange range) {
        Comparator<KeyRange> byMaximum = Comparator.comparing(KeyRange::maximum, KeyRange::compareValues);
        Predicate<KeyRange> isBelow = other -> KeyRange.compareValues(other.maximum(), range.minimum()) < 0;
        Object start = table.getParts().stream()
                .map(part -> key.getRange(part.getPart().statistics()))
                .filter(isBelow)
                .max(byMaximum)
                .map(KeyRange::maximum)
                .orElse(KeyRange.Limit.LOWEST);
        return streamFiles(new KeyRange(start, range.minimum()))
                .map(file -> key.getRange(file.statistics()))
                .filter(isBelow)
                .max(byMaximum)
                .map(range::include)
                .orElse(range);
    }

    private Stream<Manifest.Entry> streamFiles(KeyRange range) {
        TableProperties properties = table.getManifest().properties();
        return table.getParts().stream()
                .filter(part -> key.getRange(part.getPart().statistics()).overlaps(range))
                .filter(part -> key.column() != null
                        || IntStream.range(0, part.getFileCount())
                                .anyMatch(index -> properties.isSmallFile(part.countRows(index))))
                .map(PartIndex::getPart)
                .flatMap(part -> part.entries().stream())
                .filter(file -> properties.isLayoutOf(file.distribution())
                        && key.getRange(file.statistics()).overlaps(range));
    }
}

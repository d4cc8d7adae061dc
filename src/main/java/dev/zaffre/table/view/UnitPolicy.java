package dev.zaffre.table.view;

import static dev.zaffre.table.metadata.FileDistribution.PARTITION_ORDER;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import dev.zaffre.table.catalog.ViewCoverage;
import dev.zaffre.table.coverage.CoverageUnit;
import dev.zaffre.table.coverage.FileSet;
import dev.zaffre.table.metadata.FileDistribution;
import dev.zaffre.table.metadata.PartSubset;
import dev.zaffre.table.metadata.TableProperties;
import dev.zaffre.table.view.FactPartitions.FileKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which fact files form a {@link CoverageUnit}, and which units are merged. A unit is what a delete aggregates again, so
 * it is one partition. Neighboring small partitions share one, so that queries read few files. See journal/view-coverage.md.
 */
final class UnitPolicy {
    /** Partitions share a unit up to this many fact files' worth of rows, or two for each worker of a larger cluster. */
    private static final int MIN_SHARED_FILE_COUNT = 16;

    /** Merging rewrites at most this many states for each one of the smaller inputs. */
    private static final int MAX_MERGE_RATIO = 10;

    /** A unit with less than this fraction of a file's rows is cheap to rewrite, whatever it is merged with. */
    private static final int SMALL_UNIT_DIVISOR = 16;

    /** Neighboring units are merged while each bucket stays small, up to this many times the shared rows. */
    private static final int MAX_MERGED_FACTOR = 4;

    /** Files are immutable, so the summary of a set holds in every version of its table. */
    private static final Cache<SummaryKey, Summary> SUMMARIES =
            CacheBuilder.newBuilder().maximumSize(100_000).build();

    private record SummaryKey(String setId, FactPartitions partitions) {}

    /** The partitions and rows of some files. With several kinds of files, {@code kind} is the last one. */
    private record Summary(FileKind kind, String firstKey, String lastKey, long rowCount) {
        boolean spansPartitions() {
            return !firstKey.equals(lastKey);
        }

        Summary combine(Summary other) {
            return new Summary(
                    Comparators.max(kind, other.kind),
                    Comparators.min(firstKey, other.firstKey, PARTITION_ORDER),
                    Comparators.max(lastKey, other.lastKey, PARTITION_ORDER),
                    rowCount + other.rowCount);
        }
    }

    private record SizedUnit(CoverageUnit unit, Summary fact, long stateCount) {}

    private final ViewCoverage view;
    private final FactPartitions partitions;
    private final long maxSharedRowCount;
    private final TableProperties stateProperties;

    UnitPolicy(ViewCoverage view, int workerCount) {
        this.view = view;
        partitions = FactPartitions.of(view);
        maxSharedRowCount = (long) view.getFact().getManifest().properties().fileRowCount()
                * Math.max(MIN_SHARED_FILE_COUNT, 2 * workerCount);
        stateProperties = view.getStates().getManifest().properties();
    }

    /** Returns the {@code files} of each new unit. None spans the first or the last partition of an existing one. */
    List<List<PartSubset>> groupFiles(List<PartSubset> files) {
        Map<FileKind, Map<String, List<PartSubset>>> filesByKind = new EnumMap<>(FileKind.class);
        for (PartSubset subset : files) {
            Map<Map.Entry<FileKind, String>, BitSet> indexesByKey = new HashMap<>();
            subset.fileIndexes().stream().forEach(index -> {
                FileDistribution file = subset.part().getDistribution(index);
                indexesByKey
                        .computeIfAbsent(
                                Map.entry(partitions.getKind(file), partitions.getKey(file)), _ -> new BitSet())
                        .set(index);
            });
            indexesByKey.forEach((key, indexes) -> filesByKind
                    .computeIfAbsent(key.getKey(), _ -> new TreeMap<>(PARTITION_ORDER))
                    .computeIfAbsent(key.getValue(), _ -> new ArrayList<>())
                    .add(new PartSubset(subset.part(), indexes)));
        }
        NavigableSet<String> firstKeys = new TreeSet<>(PARTITION_ORDER);
        NavigableSet<String> lastKeys = new TreeSet<>(PARTITION_ORDER);
        for (SizedUnit unit : listUnits(FileKind.PARTITIONED)) {
            firstKeys.add(unit.fact.firstKey);
            lastKeys.add(unit.fact.lastKey);
        }
        List<List<PartSubset>> groups = new ArrayList<>();
        for (Map<String, List<PartSubset>> filesByKey : filesByKind.values()) {
            String previousKey = null;
            long groupRowCount = 0;
            for (Map.Entry<String, List<PartSubset>> partition : filesByKey.entrySet()) {
                String key = partition.getKey();
                long rowCount = PartSubset.countRows(partition.getValue());
                if (previousKey == null
                        || groupRowCount + rowCount > maxSharedRowCount
                        || !Objects.equals(firstKeys.floor(previousKey), firstKeys.floor(key))
                        || !Objects.equals(lastKeys.ceiling(previousKey), lastKeys.ceiling(key))) {
                    groups.add(new ArrayList<>());
                    groupRowCount = 0;
                }
                groups.getLast().addAll(partition.getValue());
                groupRowCount += rowCount;
                previousKey = key;
            }
        }
        return groups;
    }

    /** Returns the inputs of each merge that is due. */
    List<List<CoverageUnit>> selectMerges() {
        return Stream.concat(groupNeighbors().stream(), Stream.of(listUnits(FileKind.TAIL)))
                .map(this::selectInputs)
                .filter(inputs -> !inputs.isEmpty())
                .toList();
    }

    /** Returns the units that span several partitions, which have become too large to share one. */
    List<CoverageUnit> listOversizedUnits() {
        return groupOverlaps().stream()
                .filter(this::isOversized)
                .flatMap(List::stream)
                .filter(unit -> unit.fact.spansPartitions())
                .map(SizedUnit::unit)
                .toList();
    }

    private boolean isOversized(List<SizedUnit> units) {
        Summary fact =
                units.stream().map(SizedUnit::fact).reduce(Summary::combine).orElseThrow();
        return fact.spansPartitions() && fact.rowCount > 2 * MAX_MERGED_FACTOR * maxSharedRowCount;
    }

    /** Returns the units that have common partitions. */
    private List<List<SizedUnit>> groupOverlaps() {
        List<List<SizedUnit>> overlaps = new ArrayList<>();
        String lastKey = "";
        for (SizedUnit unit : listUnits(FileKind.PARTITIONED)) {
            if (overlaps.isEmpty() || PARTITION_ORDER.compare(unit.fact.firstKey, lastKey) > 0) {
                overlaps.add(new ArrayList<>());
                lastKey = unit.fact.lastKey;
            }
            overlaps.getLast().add(unit);
            lastKey = Comparators.max(lastKey, unit.fact.lastKey, PARTITION_ORDER);
        }
        return overlaps;
    }

    /** Returns the units that have common partitions, together with their neighbors as long as all are small. */
    private List<List<SizedUnit>> groupNeighbors() {
        int bucketCount = stateProperties.distribution() == null
                ? 0
                : stateProperties.distribution().bucketCount();
        long maxStateCount = (long) Math.max(1, bucketCount) * stateProperties.fileRowCount() / SMALL_UNIT_DIVISOR;
        List<List<SizedUnit>> groups = new ArrayList<>();
        long rowCount = 0;
        long stateCount = 0;
        for (List<SizedUnit> units : groupOverlaps()) {
            long addedRowCount =
                    units.stream().mapToLong(unit -> unit.fact.rowCount).sum();
            long addedStateCount =
                    units.stream().mapToLong(SizedUnit::stateCount).sum();
            rowCount += addedRowCount;
            stateCount += addedStateCount;
            if (groups.isEmpty() || rowCount > MAX_MERGED_FACTOR * maxSharedRowCount || stateCount > maxStateCount) {
                groups.add(new ArrayList<>());
                rowCount = addedRowCount;
                stateCount = addedStateCount;
            }
            groups.getLast().addAll(isOversized(units) ? List.of() : units);
        }
        return groups;
    }

    /** Returns the largest unit that is worth rewriting, and all smaller ones; so each state is rewritten a bounded number of times. */
    private List<CoverageUnit> selectInputs(List<SizedUnit> group) {
        List<SizedUnit> units = group.stream()
                .sorted(Comparator.comparingLong(SizedUnit::stateCount).reversed())
                .toList();
        long smallerStateCount = units.stream().mapToLong(SizedUnit::stateCount).sum();
        for (int index = 0; index < units.size(); index++) {
            SizedUnit largest = units.get(index);
            smallerStateCount -= largest.stateCount;
            long maxStateCount =
                    Math.max(MAX_MERGE_RATIO * smallerStateCount, stateProperties.fileRowCount() / SMALL_UNIT_DIVISOR);
            if (largest.unit.status() == CoverageUnit.Status.UNMERGED
                    || (index + 1 < units.size() && largest.stateCount <= maxStateCount)) {
                return List.copyOf(Lists.transform(units.subList(index, units.size()), SizedUnit::unit));
            }
        }
        return List.of();
    }

    /** Returns the intact units that have states, in the order of their first partitions. */
    private List<SizedUnit> listUnits(FileKind kind) {
        List<SizedUnit> units = new ArrayList<>();
        for (CoverageUnit unit : view.getIntactUnits()) {
            Summary fact = summarizeSets(unit.factFiles(), /* hasStates= */ false);
            if (fact != null && fact.kind == kind && !unit.hasFailed()) {
                Summary states = summarizeSets(unit.stateFiles(), /* hasStates= */ true);
                units.add(new SizedUnit(unit, fact, states == null ? 0 : states.rowCount));
            }
        }
        units.sort(Comparator.comparing(unit -> unit.fact.firstKey, PARTITION_ORDER));
        return units;
    }

    private @Nullable Summary summarizeSets(List<FileSet> sets, boolean hasStates) {
        return sets.stream()
                .map(set -> SUMMARIES
                        .asMap()
                        .computeIfAbsent(
                                new SummaryKey(set.getBlobId(), partitions),
                                _ -> summarizeFiles(
                                        hasStates
                                                ? view.listStateFiles(List.of(set))
                                                : view.listFactFiles(List.of(set)))))
                .reduce(Summary::combine)
                .orElse(null);
    }

    private Summary summarizeFiles(List<PartSubset> files) {
        return files.stream()
                .flatMap(subset -> subset.fileIndexes().stream().mapToObj(index -> {
                    FileDistribution file = subset.part().getDistribution(index);
                    String key = partitions.getKey(file);
                    return new Summary(
                            partitions.getKind(file), key, key, subset.part().countRows(index));
                }))
                .reduce(Summary::combine)
                .orElseThrow();
    }
}

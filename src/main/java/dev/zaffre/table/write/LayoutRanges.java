package dev.zaffre.table.write;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.storage.statistics.ValueOrder;
import dev.zaffre.table.metadata.FileDistribution;
import dev.zaffre.table.metadata.TableProperties;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides the rows of one batch among files. Their <em>layout key</em> is the index of their group of partitions, then the bucket or
 * the range columns, then the index of their input group, which lets equal values span files.
 *
 * @param groups in ascending order, with the NULL partition last
 */
record LayoutRanges(TableProperties properties, List<PartitionGroup> groups) {
    /** A range without range columns is sorted as a whole and then cut, which gives its files narrow bounds. */
    private static final int MAX_UNSAMPLED_FILE_COUNT = 4;

    /** One partition, or consecutive small ones that share their files. */
    record PartitionGroup(Literal first, Literal last, boolean spansPartitions, long rowCount) {}

    /** The keys above those of the previous range, up to {@code upperBound}. {@code rowCount} is an estimate. */
    record Range(List<Literal> upperBound, FileDistribution distribution, long rowCount) {}

    /** {@code partitionRowCounts} has a row with the value and the row count of each partition, in ascending order. */
    static LayoutRanges groupPartitions(
            TableProperties properties, Type partitionType, List<List<@Nullable Object>> partitionRowCounts) {
        int bucketCount = Math.max(1, properties.getBucketCount());
        List<PartitionGroup> groups = new ArrayList<>();
        boolean isLastOpen = false;
        for (List<@Nullable Object> row : partitionRowCounts) {
            Literal value = Literal.of(partitionType, row.getFirst());
            long rowCount = (Long) requireNonNull(row.getLast());
            boolean isSmall = properties.isSmallFile(rowCount / bucketCount);
            if (isSmall && isLastOpen) {
                PartitionGroup open = groups.removeLast();
                groups.add(new PartitionGroup(open.first(), value, true, open.rowCount() + rowCount));
            } else {
                groups.add(new PartitionGroup(value, value, false, rowCount));
            }
            isLastOpen = isSmall && properties.isSmallFile(groups.getLast().rowCount() / bucketCount / 2);
        }
        return new LayoutRanges(properties, groups);
    }

    /** Returns the bounds that give a partition the index of its group. */
    List<List<Literal>> listGroupBounds() {
        return Lists.transform(groups.subList(0, groups.size() - 1), group -> List.of(group.last())).stream()
                .toList();
    }

    boolean spansPartitions() {
        return groups.stream().anyMatch(PartitionGroup::spansPartitions);
    }

    boolean requiresSample() {
        return properties.usesRanges() && groups.stream().anyMatch(group -> countFiles(group) > 1);
    }

    /** Returns the ranges in ascending order. {@code sample} has sorted layout keys of {@code keyTypes}. */
    List<Range> listRanges(List<List<@Nullable Object>> sample, List<Type> keyTypes, int inputGroupCount) {
        ListMultimap<Object, List<@Nullable Object>> keysByGroup =
                Multimaps.index(sample, key -> requireNonNull(key.getFirst()));
        List<Range> ranges = new ArrayList<>();
        for (int groupIndex = 0; groupIndex < groups.size(); groupIndex++) {
            PartitionGroup group = groups.get(groupIndex);
            List<List<Object>> prefixes = new ArrayList<>();
            for (long bucket = 0; bucket < properties.getBucketCount(); bucket++) {
                prefixes.add(List.of((long) groupIndex, bucket));
            }
            if (prefixes.isEmpty()) {
                prefixes.add(List.of((long) groupIndex));
            }
            long rowCount = group.rowCount() / prefixes.size();
            for (List<Object> prefix : prefixes) {
                List<List<? extends @Nullable Object>> bounds = properties.usesRanges()
                        ? selectQuantiles(keysByGroup.get((long) groupIndex), countFiles(group))
                        : divideInputGroups(prefix, rowCount, inputGroupCount);
                bounds.add(prefix);
                FileDistribution distribution = describeFiles(
                        group,
                        prefix.size() == 1 ? FileDistribution.NO_BUCKET : Math.toIntExact((Long) prefix.getLast()));
                bounds.stream()
                        .map(bound -> createBound(bound, keyTypes))
                        .distinct()
                        .forEach(bound -> ranges.add(new Range(bound, distribution, rowCount / bounds.size())));
            }
        }
        return ranges;
    }

    private long countFiles(PartitionGroup group) {
        return Math.round((double) group.rowCount() / properties.fileRowCount());
    }

    private static List<List<? extends @Nullable Object>> selectQuantiles(
            List<List<@Nullable Object>> keys, long rangeCount) {
        List<List<? extends @Nullable Object>> bounds = new ArrayList<>();
        for (long range = 1; range < rangeCount && !keys.isEmpty(); range++) {
            bounds.add(keys.get((int) (keys.size() * range / rangeCount)));
        }
        return bounds;
    }

    private List<List<? extends @Nullable Object>> divideInputGroups(
            List<Object> prefix, long rowCount, int inputGroupCount) {
        long rangeCount = Math.min(
                inputGroupCount, Math.ceilDiv(rowCount, (long) MAX_UNSAMPLED_FILE_COUNT * properties.fileRowCount()));
        List<List<? extends @Nullable Object>> bounds = new ArrayList<>();
        for (long range = 1; range < rangeCount; range++) {
            bounds.add(ImmutableList.builder()
                    .addAll(prefix)
                    .add(inputGroupCount * range / rangeCount - 1)
                    .build());
        }
        return bounds;
    }

    private FileDistribution describeFiles(PartitionGroup group, int bucket) {
        Object value = properties.partitioning() == null ? null : group.first().getValue();
        Literal partition = Literal.of(
                ChunkStatistics.getBoundType(group.first().type()),
                value instanceof String ? ValueOrder.toBytes(value) : value);
        return new FileDistribution(
                /* isTail= */ false,
                partition.text(),
                bucket,
                group.spansPartitions(),
                properties.layoutId(),
                /* isDelta= */ false);
    }

    /** Returns {@code prefix} followed by NULLs, which sort last. */
    private static List<Literal> createBound(List<? extends @Nullable Object> prefix, List<Type> types) {
        return IntStream.range(0, types.size())
                .mapToObj(index -> Literal.of(types.get(index), index < prefix.size() ? prefix.get(index) : null))
                .toList();
    }
}

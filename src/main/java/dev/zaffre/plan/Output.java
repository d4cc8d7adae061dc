package dev.zaffre.plan;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.zaffre.transport.codec.Ignorable;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How the rows of a fragment's tasks reach the one fragment that consumes them. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Output {
    /**
     * To one task. The rows of each producer keep their order. It is also the output of the ROOT fragment.
     *
     * @param combiner a chain over a RemoteSource without fragment ids that shrinks these rows and keeps their types, such
     *     as a partial aggregation, a top-N or a limit. Inner nodes of the gather tree run it any number of times.
     * @param unhashedColumns of the ROOT fragment, the columns that the hashes of result rows omit, because another attempt need
     *     not repeat them
     */
    record Gather(@Nullable PlanNode combiner, List<Integer> unhashedColumns) implements Output {
        public Gather(@Nullable PlanNode combiner) {
            this(combiner, List.of());
        }
    }

    /** To one task, which merges the producers' rows, each in {@code order}, into that order. */
    record Merge(List<SortKey> order) implements Output {}

    /**
     * To a PARTITIONED fragment, so that equal {@code keys} meet in one task.
     *
     * @param combiner as for {@link Gather}; the relays of a shuffle run it
     * @param uncombinedRowCount an estimate of the rows before any partial aggregation
     * @param buckets if present, an attempt may place the consumers on the workers that read those buckets
     */
    record Hash(
            List<Integer> keys,
            @Nullable PlanNode combiner,
            long uncombinedRowCount,
            @Nullable Buckets buckets) implements Output {
        public Hash(List<Integer> keys, @Nullable PlanNode combiner, long uncombinedRowCount) {
            this(keys, combiner, uncombinedRowCount, null);
        }
    }

    /**
     * The hash buckets of the table that one producer of a {@link Hash} output scans.
     *
     * @param fragmentId that producer
     * @param keys those of the output's keys that equal the scanned {@code columnNames}, in their order
     * @param placementsByFragment for each other producer whose rows are on the workers of their buckets, the scan that places them:
     *     its own, or that of its input. It has the same {@code bucketCount}.
     */
    record Buckets(
            int fragmentId,
            List<Integer> keys,
            List<String> columnNames,
            int bucketCount,
            @Ignorable Map<Integer, Buckets> placementsByFragment) {
        public Buckets(int fragmentId, List<Integer> keys, List<String> columnNames, int bucketCount) {
            this(fragmentId, keys, columnNames, bucketCount, Map.of());
        }

        /** Returns the buckets that the producer {@code producerId} scans; absent if it is no such scan. */
        public @Nullable Buckets findScannedBuckets(int producerId) {
            Buckets buckets = placementsByFragment.getOrDefault(producerId, this);
            return buckets.fragmentId == producerId ? buckets : null;
        }
    }

    /**
     * From a SOURCE fragment to a PARTITIONED one, so that each task gets one range of {@code order}, and equal keys meet.
     * The coordinator chooses the bounds from a sample.
     */
    record Range(List<SortKey> order) implements Output {}

    /** To a PARTITIONED fragment. Equal quotients of the BIGINT {@code column} by {@code divisor} meet, and consecutive ones reach different workers. */
    record Modulo(int column, int divisor) implements Output {}

    /** From the tasks of range partitions to one task, which reads them one after the other. */
    record Concatenate() implements Output {}
}

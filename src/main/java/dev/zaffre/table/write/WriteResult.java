package dev.zaffre.table.write;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.storage.conversion.ColumnSketch;
import dev.zaffre.table.metadata.FileDistribution;
import dev.zaffre.table.metadata.FileSample;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.transport.codec.RecordCodec;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The row that one task of a {@link PlanNode.TableWrite} emits.
 *
 * @param sketches of each column, over all of {@code files}
 * @param valueByteCounts the size of each column's values
 */
record WriteResult(List<WrittenFile> files, List<ColumnSketch> sketches, List<Long> valueByteCounts) {
    /** The heap of a {@link WrittenFile} and its encoded copies for each byte of its encoding. */
    static final long EXPANSION_RATIO = 8;

    /** A file whose {@code entry} has its writer as the only worker. {@code rangeIndex} orders the files of a shuffle. */
    record WrittenFile(Manifest.Entry entry, int rangeIndex) {}

    static List<WriteResult> decodeRows(List<List<@Nullable Object>> rows) {
        List<byte[]> encodings = Lists.transform(rows, row -> (byte[]) requireNonNull(row.getFirst()));
        long byteCount = encodings.stream().mapToLong(bytes -> bytes.length).sum();
        if (EXPANSION_RATIO * byteCount > Runtime.getRuntime().maxMemory() / 4) {
            throw createSizeError("the coordinator");
        }
        return encodings.stream()
                .map(bytes -> RecordCodec.decodeValue(bytes, WriteResult.class))
                .toList();
    }

    static ZaffreException createSizeError(String nodeDescription) {
        return new ZaffreException(
                ErrorCode.MEMORY_LIMIT_EXCEEDED,
                "The statistics for each column of each new file exceed their share of the Java heap of %s. Give the table fewer buckets or partitions, or write fewer rows at a time"
                        .formatted(nodeDescription));
    }

    /** Returns the files of all {@code results} in the order of their ranges. */
    static List<Manifest.Entry> listEntries(List<WriteResult> results, IntFunction<FileDistribution> describeRange) {
        List<WrittenFile> files = results.stream()
                .flatMap(result -> result.files().stream())
                .sorted(Comparator.comparingInt(WrittenFile::rangeIndex))
                .toList();
        long splitCount = files.stream()
                .mapToLong(file -> file.entry().splitRowCounts().size())
                .sum();
        return files.stream()
                .map(file ->
                        limitSample(file.entry(), splitCount).withDistribution(describeRange.apply(file.rangeIndex())))
                .toList();
    }

    /** The writers' rate comes from an estimate of the rows, but buckets and wide rows make many more splits. A sample stays on the heap. */
    private static Manifest.Entry limitSample(Manifest.Entry entry, long splitCount) {
        double maxRate = FileSample.computeRate(splitCount, entry.statistics().size());
        return entry.withStatistics(entry.statistics(), entry.sample().limitRate(maxRate));
    }
}

package dev.zaffre.table.write;

import static java.util.Objects.requireNonNull;

import dev.zaffre.plan.PlanNode;
import dev.zaffre.storage.conversion.ColumnSketch;
import dev.zaffre.table.metadata.FileDistribution;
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
    /** A file whose {@code entry} has its writer as the only worker. {@code rangeIndex} orders the files of a shuffle. */
    record WrittenFile(Manifest.Entry entry, int rangeIndex) {}

    static List<WriteResult> decodeRows(List<List<@Nullable Object>> rows) {
        return rows.stream()
                .map(row -> RecordCodec.decodeValue((byte[]) requireNonNull(row.getFirst()), WriteResult.class))
                .toList();
    }

    /** Returns the files of all {@code results} in the order of their ranges. */
    static List<Manifest.Entry> listEntries(List<WriteResult> results, IntFunction<FileDistribution> describeRange) {
        return results.stream()
                .flatMap(result -> result.files().stream())
                .sorted(Comparator.comparingInt(WrittenFile::rangeIndex))
                .map(file -> file.entry().withDistribution(describeRange.apply(file.rangeIndex())))
                .toList();
    }
}

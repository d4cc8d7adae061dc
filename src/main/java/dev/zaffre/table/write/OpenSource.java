package dev.zaffre.table.write;

import dev.zaffre.plan.WriteSpec;
import dev.zaffre.table.metadata.DurationUnits;
import dev.zaffre.table.metadata.SchemaMerger;
import java.util.List;
import java.util.stream.LongStream;

/** Some source files of one load, ready to be read by the workers. Its methods block. */
public interface OpenSource extends AutoCloseable {
    /** Returns the schemas of the files. In an error message, {@code role} follows a file's name. */
    List<SchemaMerger.FileSchema> describeSchemas(String role);

    List<DurationUnits.ColumnUnit> listDurationUnits();

    /** Returns sentences that name the lines of the files that are not rows. */
    default List<String> describeSkippedLines() {
        return List.of();
    }

    /** Cuts each file at its splits into slices of at least about {@code sliceRowCount} rows, or of as many splits as a stored file may have. */
    List<InputSlice> listSlices(long sliceRowCount, int columnCount);

    /** Ends the load if a node is lost that alone can serve the files. */
    void requireHost();

    @Override
    void close();

    /** Returns the index of the first split of each slice of a file, followed by {@code splitCount}. */
    static int[] divideSplits(int splitCount, long rowCount, long sliceRowCount, int columnCount) {
        long sliceCount = Math.clamp(
                rowCount / sliceRowCount,
                Math.ceilDiv(splitCount, WriteSpec.getMaxFileSplitCount(columnCount)),
                splitCount);
        return LongStream.rangeClosed(0, sliceCount)
                .mapToInt(slice -> (int) (slice * splitCount / Math.max(1, sliceCount)))
                .toArray();
    }
}

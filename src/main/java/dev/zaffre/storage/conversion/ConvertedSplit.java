package dev.zaffre.storage.conversion;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.TimeZones;
import dev.zaffre.common.UserText;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.ExternalFile;
import dev.zaffre.storage.file.ColumnNames;
import dev.zaffre.storage.file.DataFile;
import dev.zaffre.storage.file.FileIndex;
import dev.zaffre.storage.file.Partitions;
import dev.zaffre.storage.segment.ByteSource;
import java.io.IOException;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a source file in the types of its table, by {@link ExactCasts}. A value that would change is INVALID_VALUE, with
 * its file and position.
 *
 * @param stored has each of {@code columns} in the file's own type
 * @param isStored whether the file has the column with an index; any other has its partition value, or else NULL
 * @param locateRow returns the position of a row of this split, such as {@code line 7}
 */
public record ConvertedSplit(
        SourceSplit stored, List<Column> columns, IntPredicate isStored, Origin origin, IntFunction<String> locateRow)
        implements SourceSplit {
    private static final int MAX_QUOTED_LENGTH = 100;

    /** Such as a postal code. The zero of a month or an hour is padding. */
    private static final Pattern CODE = Pattern.compile("-?0\\d{2,}");

    /**
     * A source file.
     *
     * @param name see {@link ExternalFile}
     * @param zone that of the times without one
     * @param refusesCodes whether a text with leading zeros is not a number
     */
    public record Origin(String location, String name, ZoneId zone, boolean refusesCodes) {
        public static Origin of(ExternalFile file, boolean refusesCodes) {
            String zoneId = file.timeZone();
            return new Origin(
                    file.object().location(),
                    file.name(),
                    zoneId == null ? TimeZones.UTC : ZoneId.of(zoneId),
                    refusesCodes);
        }

        /** Returns {@code rowCount} times the value that the directories of the file give {@code column}, or else NULL. */
        public Vector repeatPartitionValue(Column column, int rowCount, MemoryContext memory) {
            Map<String, @Nullable String> values = Partitions.parseValues(name);
            String text = ColumnNames.findName(values.keySet(), column.name())
                    .map(values::get)
                    .orElse(null);
            Vector value = new Origin(location, name, zone, /* refusesCodes= */ true)
                    .convertValues(
                            EncodedSplit.repeatValue(Type.VARCHAR, text, 1, memory),
                            column,
                            1,
                            _ -> "its directory",
                            memory);
            return EncodedSplit.repeatValue(column.type(), JavaValues.get(value, 0), rowCount, memory);
        }

        private Vector convertValues(
                Vector values, Column column, int rowCount, IntFunction<String> locateRow, MemoryContext memory) {
            ExactCasts casts = new ExactCasts(zone, memory);
            try {
                if (refusesCodes && values.type().equals(Type.VARCHAR) && ExactCasts.isNumber(column.type())) {
                    refuseCodes(values, rowCount);
                }
                return casts.convertValues(values, column.type(), rowCount);
            } catch (ZaffreException e) {
                if (e.getCode() == ErrorCode.MEMORY_LIMIT_EXCEEDED) {
                    throw e;
                }
                if (rowCount == 1) {
                    String message =
                            locateRow.apply(0) + ": " + describeInvalidValue(casts.formatValue(values, 0), column);
                    throw DataFile.createReadError(location, new ZaffreException(ErrorCode.INVALID_VALUE, message, e));
                }
                // The half with the first invalid value throws.
                int half = rowCount / 2;
                var _ = convertValues(values, column, half, locateRow, memory);
                var _ = convertValues(
                        values.slice(half, rowCount - half),
                        column,
                        rowCount - half,
                        row -> locateRow.apply(half + row),
                        memory);
                throw e;
            }
        }

        private static void refuseCodes(Vector texts, int rowCount) {
            for (int row = 0; row < rowCount; row++) {
                if (JavaValues.get(texts, row) instanceof String text
                        && CODE.matcher(text).matches()) {
                    throw ExactCasts.createInexactError();
                }
            }
        }
    }

    /** Reads a split of the Parquet file of {@code index}. {@code countEarlierRows} is called only for an error message. */
    public static ConvertedSplit readParquetSplit(
            FileIndex index,
            int splitIndex,
            List<Column> columns,
            ByteSource source,
            LongSupplier countEarlierRows,
            MemoryContext memory)
            throws IOException {
        List<Column> fileColumns = index.listColumns();
        List<Column> storedColumns = columns.stream()
                .map(column ->
                        ColumnNames.findColumn(fileColumns, column.name()).orElse(column))
                .toList();
        String name = index.file().name();
        return new ConvertedSplit(
                new EncodedSplit(index, splitIndex, storedColumns, source, memory),
                columns,
                columnIndex -> fileColumns.contains(storedColumns.get(columnIndex)),
                new Origin(name, name, TimeZones.UTC, /* refusesCodes= */ true),
                row -> formatRow(countEarlierRows.getAsLong() + row));
    }

    /** Converts the splits of {@code stored}, whose first row has the index {@code firstRowIndex} in its file. */
    public static SplitStream convertSplits(
            SplitStream stored, List<Column> columns, IntPredicate isStored, Origin origin, long firstRowIndex) {
        return new SplitStream() {
            private long nextRowIndex = firstRowIndex;

            @Override
            public @Nullable SourceSplit readNextSplit(MemoryContext memory) throws IOException {
                SourceSplit split = stored.readNextSplit(memory);
                if (split == null) {
                    return null;
                }
                long startIndex = nextRowIndex;
                nextRowIndex += split.getRowCount();
                return new ConvertedSplit(split, columns, isStored, origin, row -> formatRow(startIndex + row));
            }

            @Override
            public void close() {
                stored.close();
            }
        };
    }

    /** Runs {@code conversion}, and returns false if it refuses a value. */
    public static boolean isExact(Runnable conversion) {
        try {
            conversion.run();
            return true;
        } catch (ZaffreException e) {
            if (e.getCode() != ErrorCode.INVALID_VALUE) {
                throw e;
            }
            return false;
        }
    }

    public static String describeInvalidValue(String value, Column column) {
        return "the value '%s' of column %s is not a %s"
                .formatted(
                        UserText.truncateText(value, MAX_QUOTED_LENGTH),
                        column.name(),
                        column.type().getCastName());
    }

    @Override
    public int getRowCount() {
        return stored.getRowCount();
    }

    @Override
    public int getColumnCount() {
        return columns.size();
    }

    @Override
    public long estimateDecodedSize() {
        return stored.estimateDecodedSize();
    }

    @Override
    public Vector decodeColumn(int columnIndex, int firstRow, int rowCount, MemoryContext memory) {
        Column column = columns.get(columnIndex);
        return isStored.test(columnIndex)
                ? origin.convertValues(
                        stored.decodeColumn(columnIndex, firstRow, rowCount, memory),
                        column,
                        rowCount,
                        row -> locateRow.apply(firstRow + row),
                        memory)
                : origin.repeatPartitionValue(column, rowCount, memory);
    }

    private static String formatRow(long rowIndex) {
        return "row " + (rowIndex + 1);
    }
}

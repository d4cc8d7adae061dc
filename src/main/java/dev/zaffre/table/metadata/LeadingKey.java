package dev.zaffre.table.metadata;

import static java.util.Objects.requireNonNullElse;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.storage.file.ColumnNames;
import dev.zaffre.storage.parquet.ChunkStatistics;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoField;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The first value by which a layout divides rows: the partition, or else the first range column. Its ranges decide which files are
 * rewritten together, and never a result.
 *
 * @param column absent if the layout has no such value, so that all files overlap
 */
public record LeadingKey(@Nullable Column column, @Nullable String truncationUnit) {
    public static LeadingKey of(TableProperties properties, List<Column> columns) {
        TableProperties.Partitioning partitioning = properties.partitioning();
        List<String> names = partitioning != null ? List.of(partitioning.column()) : properties.listRangeColumns();

        return new LeadingKey(
                names.stream()
                        .findFirst()
                        .flatMap(name -> ColumnNames.findColumn(columns, name))
                        .orElse(null),
                partitioning == null ? null : partitioning.truncationUnit());
    }

    /** Returns the range of a file or a part whose {@code statistics} are given by column name. */
    public KeyRange getRange(Map<String, ChunkStatistics> statistics) {
        if (column == null) {
            return KeyRange.ALL;
        }
        ChunkStatistics bounds = statistics.getOrDefault(column.name(), ChunkStatistics.ALL_NULL);
        Type type = ChunkStatistics.getBoundType(column.type());
        return createRange(
                bounds.mayHaveValues()
                        ? requireNonNullElse(new Literal(type, bounds.minimum()).getValue(), KeyRange.Limit.LOWEST)
                        : null,
                bounds.mayHaveNulls() ? null : new Literal(type, bounds.maximum()).getValue());
    }

    /** Returns the range of the rows whose {@link #column} is from {@code minimum} to {@code maximum}. */
    public KeyRange createRange(@Nullable Object minimum, @Nullable Object maximum) {
        return new KeyRange(truncateValue(minimum), truncateValue(maximum));
    }

    private Object truncateValue(@Nullable Object value) {
        return switch (value) {
            case null -> KeyRange.Limit.HIGHEST;
            case LocalDate date when truncationUnit != null -> numberPeriod(date, 0, truncationUnit);
            case LocalDateTime time
            when truncationUnit != null -> numberPeriod(time.toLocalDate(), time.getHour(), truncationUnit);
            default -> value;
        };
    }

    /** Returns a number that has the order of the time's {@code date_trunc} to {@code unit}. */
    private static long numberPeriod(LocalDate date, int hour, String unit) {
        long month = date.getLong(ChronoField.PROLEPTIC_MONTH);
        return switch (unit) {
            case "hour" -> 24 * date.toEpochDay() + hour;
            case "day" -> date.toEpochDay();
            case "week" -> date.toEpochDay() - date.getDayOfWeek().getValue();
            case "month" -> month;
            case "quarter" -> Math.floorDiv(month, 3);
            default -> date.getYear();
        };
    }
}

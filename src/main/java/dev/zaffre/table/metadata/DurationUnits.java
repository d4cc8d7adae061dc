package dev.zaffre.table.metadata;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Parquet stores an Arrow duration as a plain BIGINT, so the files of a table must agree on the unit. */
public final class DurationUnits {
    /** The {@code unit} of a column, and the first file that has values in it. */
    public record ColumnUnit(String columnName, String unit, String fileName) {}

    private DurationUnits() {}

    /** Returns the first of {@code units} for each column. A conflict is DATA_CORRUPT, with both files. */
    public static List<ColumnUnit> mergeUnits(List<List<ColumnUnit>> units) {
        Map<String, ColumnUnit> unitsByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        units.stream().flatMap(List::stream).forEach(next -> {
            ColumnUnit first = unitsByName.computeIfAbsent(next.columnName(), _ -> next);
            if (!first.unit().equals(next.unit())) {
                throw new ZaffreException(
                        ErrorCode.DATA_CORRUPT,
                        "Conflicting schemas: column %s is a duration with the unit %s in %s, but %s in %s"
                                .formatted(
                                        first.columnName(),
                                        first.unit(),
                                        first.fileName(),
                                        next.unit(),
                                        next.fileName()));
            }
        });
        return List.copyOf(unitsByName.values());
    }
}

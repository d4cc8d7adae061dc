package dev.zaffre.table.load;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.FileFormat;
import dev.zaffre.plan.external.CsvOptions;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.binder.Binder;
import dev.zaffre.sql.parser.Parser;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How the files of a source are read.
 *
 * @param values {@code format}, {@value #UNSUPPORTED_COLUMNS}, and the keys of {@link CsvOptions}
 * @param columnTypes by column name, the SQL types that are declared for the files
 * @param icebergTable the table of the REST catalog that is the source
 * @param copyColumns for a {@code COPY} of other files than Parquet, their columns, so that nothing is inferred
 */
public record SourceOptions(
        Map<String, String> values,
        Map<String, String> columnTypes,
        @Nullable String icebergTable,
        @Nullable List<Column> copyColumns) {
    public static final SourceOptions NONE = new SourceOptions(Map.of(), Map.of(), null, null);

    static final SourceOptions PARQUET = new SourceOptions(Map.of("format", "parquet"), Map.of(), null, null);

    static final String UNSUPPORTED_COLUMNS = "unsupported_columns";

    private static final Pattern CSV_NAME = Pattern.compile("(?is).*\\.(csv|tsv|psv|tab)(\\.gz)?");

    /** Returns whether the files at {@code locations} are CSV: by the option {@code format}, or else by all their names. */
    boolean isCsv(List<String> locations) {
        String format = values.getOrDefault("format", "").toLowerCase(Locale.ROOT);
        if (!List.of("", "csv", "parquet").contains(format)) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "Invalid value '" + format + "' for the option format: expected csv or parquet");
        }
        boolean isCsv = format.isEmpty()
                ? !locations.isEmpty() && locations.stream().allMatch(CSV_NAME.asMatchPredicate())
                : format.equals("csv");
        if (!isCsv
                && ((!columnTypes.isEmpty() && locations.isEmpty())
                        || !Set.of("format", UNSUPPORTED_COLUMNS).containsAll(values.keySet()))) {
            var _ = getCsvOptions();
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "The options apply only to CSV files. If the source has such files under other names than *.csv, pass the option format=csv");
        }
        return isCsv;
    }

    boolean omitsUnsupportedColumns() {
        String value = values.get(UNSUPPORTED_COLUMNS);
        if (value != null && !value.equalsIgnoreCase("omit")) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "Invalid value '" + value + "' for the option " + UNSUPPORTED_COLUMNS + ": expected omit");
        }
        return value != null;
    }

    /** Returns null unless the files have the text or the binary format of {@code COPY}. */
    FileFormat.@Nullable Copy findCopyFormat() {
        return copyColumns == null || "csv".equals(values.get("format"))
                ? null
                : new FileFormat.Copy(values, copyColumns);
    }

    public CsvOptions getCsvOptions() {
        return CsvOptions.parseOptions(values, /* isStrict= */ copyColumns != null);
    }

    /** Returns {@link #columnTypes} by name in any letter case. */
    public Map<String, Type> resolveColumnTypes() {
        Map<String, Type> types = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        columnTypes.forEach((name, text) -> {
            try {
                if (!(Parser.parseExpression("NULL::" + text) instanceof SqlExpression.TypeCast cast)) {
                    throw new ZaffreException(ErrorCode.INVALID_SQL, "expected the name of a type");
                }
                types.put(name, Binder.resolveType(cast.type()));
            } catch (ZaffreException e) {
                throw new ZaffreException(
                        ErrorCode.INVALID_REQUEST,
                        "Invalid type '" + text + "' for column " + name + ": " + e.getMessage(),
                        e);
            }
        });
        return types;
    }
}

package dev.zaffre.storage.parquet;

import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression.Literal;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What is certain about one column of one split. The bounds need not occur among the values. Each is the text of a
 * {@link Literal} of {@link #getBoundType}, and absent if unknown.
 */
public record ChunkStatistics(
        @Nullable String minimum, @Nullable String maximum, boolean mayHaveNulls, boolean mayHaveValues) {
    public static final ChunkStatistics UNKNOWN = new ChunkStatistics(null, null, true, true);

    public static final ChunkStatistics ALL_NULL = new ChunkStatistics(null, null, true, false);

    /** Returns the statistics of a column that has the same value in every row. */
    public static ChunkStatistics ofConstant(Literal bound) {
        return new ChunkStatistics(bound.text(), bound.text(), bound.text() == null, bound.text() != null);
    }

    public static Map<String, ChunkStatistics> createUnknown(Set<String> columnNames) {
        return Maps.toMap(columnNames, _ -> UNKNOWN);
    }

    /** Returns the heap of this record and its two strings. */
    public long estimateHeapBytes() {
        return 104L
                + Strings.nullToEmpty(minimum).length()
                + Strings.nullToEmpty(maximum).length();
    }

    /** Returns the type of the bounds of a column. A truncated bound of a VARCHAR may not be valid UTF-8. */
    public static Type getBoundType(Type columnType) {
        return columnType.getLayout() == Layout.STRING ? Type.VARBINARY : columnType;
    }
}

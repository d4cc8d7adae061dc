package dev.zaffre.coordinator.routing;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Layout;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.SortKey;
import dev.zaffre.storage.file.FileIndex;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.storage.statistics.Boundary;
import dev.zaffre.storage.statistics.ValueOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Derives from statistics where the rows that a scan selects of a file, or of several, lie in a {@link ScannedOrder}. */
final class FileBounds {
    private final ScannedOrder order;

    /** The columns that the scan's filter compares with a literal for equality. */
    private final Map<Column, Object> constants = new HashMap<>();

    FileBounds(ScannedOrder order) {
        this.order = order;
        for (Expression conjunct : Expressions.splitConjuncts(order.scan().filter())) {
            if (conjunct instanceof Call call
                    && call.function() == ScalarFunction.EQUAL
                    && call.arguments().getFirst() instanceof ColumnReference column
                    && call.arguments().getLast() instanceof Literal literal
                    && literal.text() != null
                    && FileIndex.haveSameRepresentation(column.type(), literal.type())) {
                constants.put(order.scan().columns().get(column.index()), requireNonNull(literal.getValue()));
            }
        }
    }

    /**
     * Returns values of leading keys that no row precedes, or with {@code findsLast} that no row follows. They end at the first key
     * without a known bound.
     */
    List<@Nullable Object> findBound(Function<Column, ChunkStatistics> getStatistics, boolean findsLast) {
        List<@Nullable Object> bound = new ArrayList<>();
        // A key matters only among the rows that equal the bound in the earlier keys.
        Map<Column, Object> knownValues = new HashMap<>(constants);
        for (SortKey key : order.keys()) {
            Column column = order.getColumn(bound.size());
            Object value = knownValues.get(column);
            if (value == null) {
                ChunkStatistics statistics = narrowStatistics(column, knownValues, getStatistics);
                if (!statistics.mayHaveValues() || (statistics.mayHaveNulls() && key.nullsFirst() != findsLast)) {
                    bound.add(null);
                    continue;
                }
                Boundary boundary = key.descending() == findsLast ? Boundary.MINIMUM : Boundary.MAXIMUM;
                // The bound of a string may be truncated within a character, and is then no literal of the column.
                value = column.type().getLayout() == Layout.STRING ? null : parseBound(column, boundary, statistics);
                if (value == null) {
                    break;
                }
                knownValues.put(column, value);
            }
            bound.add(value);
        }
        return bound;
    }

    /** Returns statistics of {@code column} for the rows that have {@code knownValues}. */
    private static ChunkStatistics narrowStatistics(
            Column column, Map<Column, Object> knownValues, Function<Column, ChunkStatistics> getStatistics) {
        for (Map.Entry<Column, Object> known : knownValues.entrySet()) {
            Column leading = known.getKey();
            // Integers of a file may have become one value when an append widened the column to floating point.
            if (leading.type().getLayout() != Layout.DOUBLE) {
                for (Boundary boundary : Boundary.values()) {
                    Object value = parseBound(leading, boundary, getStatistics.apply(leading));
                    if (value != null && ValueOrder.compare(value, known.getValue()) == 0) {
                        // A file without such statistics reports only NULLs.
                        ChunkStatistics statistics = getStatistics.apply(boundary.createColumn(leading, column));
                        if (statistics.mayHaveValues()) {
                            return statistics;
                        }
                    }
                }
            }
        }
        return getStatistics.apply(column);
    }

    private static @Nullable Object parseBound(Column column, Boundary boundary, ChunkStatistics statistics) {
        return new Literal(ChunkStatistics.getBoundType(column.type()), boundary.getBound(statistics)).getValue();
    }
}

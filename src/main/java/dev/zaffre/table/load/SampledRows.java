package dev.zaffre.table.load;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Evenly spaced rows of a source file, by which a table's copy of its rows is found.
 *
 * @param rows for each row, one value for each of {@code columns}; NULL matches any value
 */
record SampledRows(List<Column> columns, List<List<Literal>> rows) {
    private static final int MAX_SPLIT_COUNT = 4;
    private static final int ROWS_PER_SPLIT = 16;
    private static final int MAX_TEXT_LENGTH = 256;

    static SampledRows readSample(SourceTable file, List<Column> columns) {
        List<List<Literal>> rows = new ArrayList<>();
        for (int split = 0;
                split < file.getSplitCount();
                split += Math.ceilDiv(file.getSplitCount(), MAX_SPLIT_COUNT)) {
            try (MemoryContext memory = MemoryPool.UNLIMITED.createContext()) {
                Batch batch = file.readSplit(split, columns, memory);
                for (int row = 0; row < batch.rowCount(); row += Math.ceilDiv(batch.rowCount(), ROWS_PER_SPLIT)) {
                    rows.add(readRow(batch, row));
                }
            }
        }
        return new SampledRows(columns, rows);
    }

    /** Returns whether {@link #createScan} ignores a value of some row. */
    boolean hasWildcard() {
        return rows.stream().flatMap(List::stream).anyMatch(value -> value.text() == null);
    }

    /** Returns the scan of those rows of {@code table} that match any of the sample. */
    PlanNode.Scan createScan(TableSchema table) {
        List<Expression> matches = rows.stream().map(SampledRows::createMatch).toList();
        Expression filter =
                matches.size() == 1 ? matches.getFirst() : new Call(ScalarFunction.OR, matches, Type.BOOLEAN);
        return new PlanNode.Scan(table.name(), table.version(), columns, filter, List.of());
    }

    private static Expression createMatch(List<Literal> row) {
        List<Expression> equalities = new ArrayList<>();
        for (int index = 0; index < row.size(); index++) {
            Literal value = row.get(index);
            if (value.text() != null) {
                equalities.add(new Call(
                        ScalarFunction.EQUAL, List.of(new ColumnReference(index, value.type()), value), Type.BOOLEAN));
            }
        }
        return Objects.requireNonNullElse(Expressions.combineConjuncts(equalities), Literal.of(Type.BOOLEAN, true));
    }

    /** A long string would make the filter large, and one that is not UTF-8 has no literal. */
    private static List<Literal> readRow(Batch batch, int row) {
        return batch.columns().stream()
                .map(vector -> {
                    Literal value = Literal.of(vector.type(), JavaValues.get(vector, row));
                    String text = Objects.requireNonNullElse(value.text(), "");
                    boolean isUsable = vector.type().getLayout() != Layout.STRING
                            || (text.length() <= MAX_TEXT_LENGTH && text.indexOf('\uFFFD') < 0);
                    return isUsable ? value : new Literal(vector.type(), null);
                })
                .toList();
    }
}

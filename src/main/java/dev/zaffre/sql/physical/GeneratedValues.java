package dev.zaffre.sql.physical;

import com.google.common.base.Strings;
import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.LiteralRows;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.PlanningBudget;
import dev.zaffre.sql.logical.Relation.Generated;
import dev.zaffre.sql.logical.Scalars;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Builds the step that emits {@link Generated} rows, or those of a VALUES list. */
final class GeneratedValues {
    /** The rows after this much of the plan's encoding are compressed. */
    private static final long MAX_LITERAL_BYTES = 20 << 10;

    /** The encoding of a literal without its text. */
    private static final int LITERAL_BYTES = 10;

    private GeneratedValues() {}

    static PlanNode.Values buildValues(Generated generated, List<ColumnReference> outputs) {
        List<Integer> columnIndexes =
                outputs.stream().map(generated.columns()::indexOf).toList();
        Iterator<List<Literal>> rows = Iterators.concat(Iterators.transform(
                generated.groupIndexes().stream().iterator(),
                groupIndex -> iterateRows(generated, groupIndex, columnIndexes)));
        return packRows(RowStream.listTypes(outputs), rows);
    }

    /** Keeps the first of {@code rows} as literals. The others take far less heap, and time to encode, as frames. */
    static PlanNode.Values packRows(List<Type> types, Iterator<List<Literal>> rows) {
        List<List<Literal>> firstRows = new ArrayList<>();
        for (long byteCount = 0; rows.hasNext() && byteCount < MAX_LITERAL_BYTES; ) {
            List<Literal> row = rows.next();
            long rowBytes = 1
                    + row.stream()
                            .mapToLong(value -> LITERAL_BYTES
                                    + Strings.nullToEmpty(value.text()).length())
                            .sum();
            PlanningBudget.chargeEncodedBytes(rowBytes);
            byteCount += rowBytes;
            firstRows.add(row);
        }
        return new PlanNode.Values(
                types, firstRows, rows.hasNext() ? LiteralRows.compressRows(types, rows) : List.of());
    }

    /** A negative element of {@code columnIndexes} stands for {@link Generated#position}. */
    private static Iterator<List<Literal>> iterateRows(
            Generated generated, int groupIndex, List<Integer> columnIndexes) {
        long firstPosition = (long) groupIndex << Integer.SIZE;
        return Streams.mapWithIndex(
                        generated.generator().streamRows(groupIndex),
                        (row, rowIndex) -> columnIndexes.stream()
                                .map(index ->
                                        index < 0 ? Scalars.toLiteral(firstPosition + rowIndex) : row.apply(index))
                                .toList())
                .iterator();
    }
}

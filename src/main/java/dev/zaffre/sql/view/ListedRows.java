package dev.zaffre.sql.view;

import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.WindowCall;
import dev.zaffre.plan.WindowFrame;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.view.ViewRelations.Rows;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Bounds a result that the coordinator holds on its heap, and lists as literals in later plans. */
final class ListedRows {
    /** It allows 100,000 keys of 40 bytes. */
    private static final int MAX_STRING_BYTE_COUNT = 4 << 20;

    private ListedRows() {}

    /** Returns at most {@code maxRowCount} of {@code rows}. The plan fails with UNSUPPORTED if their strings have too many bytes. */
    static Rows limitRows(Rows rows, int maxRowCount, ColumnRegistry columns) {
        Relation limited = new Relation.Sort(rows.relation(), List.of(), 0, maxRowCount);
        Expression rowByteCount = rows.outputs().stream()
                .filter(column -> column.type().getLayout() == Layout.STRING)
                .map(ListedRows::countBytes)
                .reduce((left, right) -> Scalars.call(ScalarFunction.ADD, Type.BIGINT, left, right))
                .orElse(null);
        if (rowByteCount == null) {
            return new Rows(limited, rows.outputs());
        }
        Map<ColumnReference, Expression> assignments = new LinkedHashMap<>();
        WindowCall sum = new WindowCall(
                WindowCall.Function.SUM,
                columns.assign(rowByteCount, assignments),
                WindowFrame.PARTITION,
                0,
                Type.BIGINT);
        ColumnReference byteCount = columns.create(Type.BIGINT);
        Relation measured = new Relation.Window(
                Relations.extend(limited, assignments), List.of(), List.of(), List.of(), Map.of(byteCount, sum), null);
        Expression isListed = Scalars.createCase(
                Scalars.createPredicate(
                        ScalarFunction.GREATER_THAN, byteCount, Scalars.toLiteral(MAX_STRING_BYTE_COUNT)),
                Scalars.raise(
                        Type.BOOLEAN,
                        ErrorCode.UNSUPPORTED,
                        "The changed keys of a view have more than " + MAX_STRING_BYTE_COUNT + " bytes"),
                Scalars.TRUE);
        return new Rows(Relations.filter(measured, List.of(isListed)), rows.outputs());
    }

    private static Expression countBytes(Expression string) {
        return Scalars.coalesce(
                Scalars.cast(Scalars.call(ScalarFunction.OCTET_LENGTH, Type.INTEGER, string), Type.BIGINT),
                Scalars.toLiteral(0));
    }
}

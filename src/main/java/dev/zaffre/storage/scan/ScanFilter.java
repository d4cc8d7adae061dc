package dev.zaffre.storage.scan;

import dev.zaffre.columnar.Layout;
import dev.zaffre.execution.expression.LongRange;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.ScalarFunction;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The conjuncts of a scan's filter, sorted by how they are evaluated. Only residual ones can raise errors. */
record ScanFilter(
        List<RangeTest> ranges, List<Integer> nonNullColumns, List<StringTest> strings, List<Expression> residuals) {

    /** A comparison that is evaluated on the narrow integers. */
    record RangeTest(int columnIndex, LongRange range) {}

    /** An equality or inequality with a string, which is evaluated on the codes of a chunk that has some. */
    record StringTest(int columnIndex, Object value, boolean negated, Expression conjunct) {}

    static ScanFilter analyze(@Nullable Expression filter) {
        ScanFilter result = new ScanFilter(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        Expressions.splitConjuncts(filter).forEach(result::addConjunct);
        return result;
    }

    private void addConjunct(Expression conjunct) {
        LongRange range = LongRange.fromComparison(conjunct);
        StringTest stringTest = parseStringTest(conjunct);
        if (range != null && range.operand() instanceof ColumnReference column) {
            addRange(column.index(), range);
        } else if (stringTest != null) {
            strings.add(stringTest);
        } else if (conjunct instanceof Call call
                && call.function() == ScalarFunction.IS_NOT_NULL
                && call.arguments().getFirst() instanceof ColumnReference column
                && column.type().getLayout() != Layout.STRING) {
            nonNullColumns.add(column.index());
        } else {
            residuals.add(conjunct);
        }
    }

    private void addRange(int columnIndex, LongRange range) {
        for (int index = 0; index < ranges.size(); index++) {
            RangeTest other = ranges.get(index);
            if (other.columnIndex() == columnIndex && !other.range().negated() && !range.negated()) {
                ranges.set(index, new RangeTest(columnIndex, other.range().intersect(range)));
                return;
            }
        }
        ranges.add(new RangeTest(columnIndex, range));
    }

    private static @Nullable StringTest parseStringTest(Expression conjunct) {
        if (!(conjunct instanceof Call call)
                || (call.function() != ScalarFunction.EQUAL && call.function() != ScalarFunction.NOT_EQUAL)) {
            return null;
        }
        List<Expression> arguments = call.arguments();
        int literalIndex = arguments.getFirst() instanceof Literal ? 0 : 1;
        if (arguments.get(1 - literalIndex) instanceof ColumnReference column
                && column.type().getLayout() == Layout.STRING
                && arguments.get(literalIndex) instanceof Literal literal) {
            Object value = literal.getValue();
            boolean negated = call.function() == ScalarFunction.NOT_EQUAL;
            return value == null ? null : new StringTest(column.index(), value, negated, conjunct);
        }
        return null;
    }
}

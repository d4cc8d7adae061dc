package dev.zaffre.storage.scan;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.execution.expression.LongRange;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.ScalarFunction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A part of a scan's filter. Only a {@link Residual} can raise errors; the others can be evaluated without decoding. */
sealed interface ScanCondition {
    Expression expression();

    /** Comparisons of integers with literals. */
    record RangeTest(int columnIndex, LongRange range, Expression expression) implements ScanCondition {}

    /** An equality, or an inequality if {@code negated}, with a string. */
    record StringTest(int columnIndex, Object value, boolean negated, Expression expression) implements ScanCondition {}

    /** IS NULL, or IS NOT NULL if {@code negated}. */
    record NullTest(int columnIndex, boolean negated, Expression expression) implements ScanCondition {}

    /** An OR of a few of the tests above, or a short IN list of integers. */
    record Disjunction(List<ScanCondition> tests, Expression expression) implements ScanCondition {
        /** Each test takes a pass over the chunk, and decoding takes about this many. */
        static final int MAX_TEST_COUNT = 8;
    }

    /** Any other conjunct. */
    record Residual(Expression expression) implements ScanCondition {}

    /** Returns the tests in the order of their columns, so those of stored columns first, and then the others as written. */
    static List<ScanCondition> analyzeFilter(@Nullable Expression filter) {
        List<ScanCondition> conditions = new ArrayList<>();
        for (Expression conjunct : Expressions.splitConjuncts(filter)) {
            ScanCondition condition = parseConjunct(conjunct);
            if (!(condition instanceof RangeTest test && mergeRange(test, conditions))) {
                conditions.add(condition);
            }
        }
        conditions.sort(Comparator.comparingInt(condition -> switch (condition) {
            case RangeTest test -> test.columnIndex();
            case StringTest test -> test.columnIndex();
            case NullTest test -> test.columnIndex();
            case Disjunction _, Residual _ -> Integer.MAX_VALUE;
        }));
        return conditions;
    }

    /** Returns whether {@code test} has narrowed a range among {@code conditions}. */
    private static boolean mergeRange(RangeTest test, List<ScanCondition> conditions) {
        for (int index = 0; index < conditions.size() && !test.range().negated(); index++) {
            if (conditions.get(index) instanceof RangeTest(int columnIndex, LongRange range, Expression expression)
                    && columnIndex == test.columnIndex()
                    && !range.negated()) {
                Expression both = requireNonNull(Expressions.combineConjuncts(List.of(expression, test.expression())));
                conditions.set(index, new RangeTest(columnIndex, range.intersect(test.range()), both));
                return true;
            }
        }
        return false;
    }

    private static ScanCondition parseDisjunction(List<Expression> disjuncts, Expression conjunct) {
        List<ScanCondition> tests = new ArrayList<>();
        for (Expression disjunct : disjuncts) {
            List<ScanCondition> parts = analyzeFilter(disjunct);
            if (parts.size() != 1 || parts.getFirst() instanceof Residual) {
                return new Residual(conjunct);
            }
            tests.addAll(parts.getFirst() instanceof Disjunction inner ? inner.tests() : parts);
            if (tests.size() > Disjunction.MAX_TEST_COUNT) {
                return new Residual(conjunct);
            }
        }
        return new Disjunction(tests, conjunct);
    }

    private static ScanCondition parseConjunct(Expression conjunct) {
        LongRange range = LongRange.fromComparison(conjunct);
        if (range != null && range.operand() instanceof ColumnReference column) {
            return new RangeTest(column.index(), range, conjunct);
        }
        if (!(conjunct instanceof Call(ScalarFunction function, List<Expression> arguments, Type _))) {
            return new Residual(conjunct);
        }
        if (function == ScalarFunction.OR) {
            return parseDisjunction(arguments, conjunct);
        }
        if (function == ScalarFunction.IN
                && arguments.getFirst().type().getLayout() == Layout.LONG
                && arguments.size() - 1 <= Disjunction.MAX_TEST_COUNT) {
            return parseDisjunction(
                    arguments.stream()
                            .skip(1)
                            .<Expression>map(member ->
                                    new Call(ScalarFunction.EQUAL, List.of(arguments.getFirst(), member), Type.BOOLEAN))
                            .toList(),
                    conjunct);
        }
        if ((function == ScalarFunction.IS_NULL || function == ScalarFunction.IS_NOT_NULL)
                && arguments.getFirst() instanceof ColumnReference column) {
            return new NullTest(column.index(), function == ScalarFunction.IS_NOT_NULL, conjunct);
        }
        if (function == ScalarFunction.EQUAL || function == ScalarFunction.NOT_EQUAL) {
            List<Expression> operands = arguments.getFirst() instanceof Literal ? arguments.reversed() : arguments;
            if (operands.getFirst() instanceof ColumnReference column
                    && column.type().getLayout() == Layout.STRING
                    && operands.getLast() instanceof Literal literal
                    && literal.text() != null) {
                Object value = requireNonNull(literal.getValue());
                return new StringTest(column.index(), value, function == ScalarFunction.NOT_EQUAL, conjunct);
            }
        }
        return new Residual(conjunct);
    }
}

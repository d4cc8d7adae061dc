package dev.zaffre.differential;

import java.util.function.IntPredicate;

/**
 * A statement to compare.
 *
 * @param isOrderedColumn tells by its index whether a column must have the same sequence of values in both engines
 */
record TestQuery(String sql, IntPredicate isOrderedColumn) {
    /** A handwritten statement with an outermost ORDER BY must leave no ties between different rows. */
    static TestQuery fromHandwritten(String sql) {
        boolean isOrdered = SqlText.hasOutermostOrderBy(sql);
        return new TestQuery(sql, _ -> isOrdered);
    }
}

package dev.zaffre.bench.history;

import java.util.List;

/**
 * What one query saw of the profiles, whose lifetime values only grow.
 *
 * @param changedRowCount the rows that had changed in the store since the previous such query
 * @param rows those whose three values are not all equal
 */
public record ProfileRead(String queryId, Interval time, int changedRowCount, List<Row> rows) implements Event {
    /** The value of a row that is absent. */
    public static final long ABSENT = -1;

    /** A lifetime value in cents: in the store before the query began, in its result, and in the store after it. */
    public record Row(long customerId, long before, long seen, long after) {
        public boolean isCurrent() {
            return before <= seen && seen <= after;
        }
    }
}

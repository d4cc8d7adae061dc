package dev.zaffre.differential;

import java.util.List;
import java.util.stream.Stream;

/**
 * A query, a table or a FROM clause.
 *
 * @param rowCount a generous estimate, which keeps joins small
 */
record Source(String sql, List<Term> columns, long rowCount) {
    /** Returns this table or parenthesized query as an item of FROM. */
    Source withAlias(String alias) {
        return new Source(
                sql + " " + alias,
                columns.stream()
                        .map(column -> column.withSql(alias + "." + column))
                        .toList(),
                rowCount);
    }

    Source join(Source right, String joinedSql, long joinedRowCount) {
        return new Source(
                joinedSql,
                Stream.concat(columns.stream(), right.columns.stream()).toList(),
                joinedRowCount);
    }
}

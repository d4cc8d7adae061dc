package dev.zaffre.sql.parser;

import dev.zaffre.sql.ast.FromItem;
import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.ast.Position;
import dev.zaffre.sql.ast.QualifiedName;
import dev.zaffre.sql.ast.Query;
import dev.zaffre.sql.ast.QueryBody;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.WriteStatement.Assignment;
import java.util.Collections;
import java.util.List;

/** Expands {@code SET (a, b) = (query)} into a scalar subquery for each column. */
final class RowAssignments {
    private static final String ROW_NAME = "assigned_row";

    private RowAssignments() {}

    /** Each subquery names the same WITH query, whose copies the binder makes agree. */
    static List<Assignment> splitSubquery(List<Identifier> columns, Query query) {
        Position position = query.position();
        QueryBody nulls = new QueryBody.Select(
                position,
                Collections.nCopies(
                        columns.size(), new QueryBody.SelectItem(new SqlExpression.NullLiteral(position), null)),
                List.of(),
                null);
        // This query is never read, but is invalid unless there is one value for each column.
        QueryBody countCheck = new QueryBody.SetOperation(
                position,
                QueryBody.SetOperator.UNION,
                /* isAll= */ true,
                List.of(selectFromRow(new SqlExpression.Star(position, null)), nulls));
        List<Query.WithQuery> definitions = List.of(
                new Query.WithQuery(new Identifier(position, ROW_NAME), columns, query, /* isMaterialized= */ false),
                new Query.WithQuery(
                        new Identifier(position, "count_check"),
                        List.of(),
                        new Query(countCheck),
                        /* isMaterialized= */ false));
        return columns.stream()
                .map(column -> {
                    QueryBody value = selectFromRow(new SqlExpression.ColumnName(new QualifiedName(List.of(column))));
                    return new Assignment(
                            column,
                            new SqlExpression.Subquery(
                                    position,
                                    new Query(position, definitions, false, value, List.of(), null, null, false)));
                })
                .toList();
    }

    private static QueryBody selectFromRow(SqlExpression item) {
        Position position = item.position();
        return new QueryBody.Select(
                position,
                List.of(new QueryBody.SelectItem(item, null)),
                List.of(new FromItem.NamedTable(new QualifiedName(position, ROW_NAME), null)),
                null);
    }
}

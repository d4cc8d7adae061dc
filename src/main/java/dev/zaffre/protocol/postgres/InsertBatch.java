package dev.zaffre.protocol.postgres;

import static java.util.Objects.requireNonNull;

import dev.zaffre.protocol.postgres.Command.QueryText;
import dev.zaffre.protocol.postgres.Command.Write;
import dev.zaffre.sql.ast.Query;
import dev.zaffre.sql.ast.QueryBody;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.WriteStatement;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive executions of one INSERT of parameters, which a client has sent without waiting for their results. They run as one
 * statement, because each would otherwise store and replicate a file.
 */
final class InsertBatch {
    /** A longer statement is not worth keeping its syntax tree. */
    private static final int MAX_SQL_LENGTH = 16 << 10;

    /** These bound the heap that the planner needs for the merged statement. */
    private static final int MAX_VALUE_COUNT = 20_000;

    private static final long MAX_BYTE_COUNT = 2 << 20;

    private final Write write;
    private final WriteStatement.Insert insert;
    private final ZoneId literalZone;
    private final List<List<SqlExpression>> rows = new ArrayList<>();
    private final List<@Nullable Object> values = new ArrayList<>();
    private long byteCount;

    /** Creates an empty batch for a {@code statement} that {@link #isMergeable}. */
    InsertBatch(PreparedStatement statement) {
        write = (Write) statement.getCommand();
        insert = requireNonNull(write.mergeableInsert());
        literalZone = statement.getLiteralZone();
    }

    /** Returns {@code statement} if it only inserts VALUES that are parameters, constants or casts of these. */
    static WriteStatement.@Nullable Insert findMergeableInsert(QueryText text, WriteStatement statement) {
        return statement instanceof WriteStatement.Insert insert
                        && text.parameterCount() > 0
                        && text.sql().length() <= MAX_SQL_LENGTH
                        && insert.query().body() instanceof QueryBody.Values values
                        && insert.query().equals(replaceBody(insert.query(), values))
                        && values.rows().stream().flatMap(List::stream).allMatch(InsertBatch::isSimpleValue)
                ? insert
                : null;
    }

    static boolean isMergeable(PreparedStatement statement) {
        return statement.getCommand() instanceof Write write && write.mergeableInsert() != null;
    }

    boolean acceptsStatement(PreparedStatement statement) {
        return isMergeable(statement)
                && ((Write) statement.getCommand())
                        .query()
                        .sql()
                        .equals(write.query().sql())
                && statement.getLiteralZone().equals(literalZone);
    }

    boolean isFull() {
        return rows.size() * rows.getFirst().size() >= MAX_VALUE_COUNT || byteCount >= MAX_BYTE_COUNT;
    }

    /** Returns the command tag of {@code portal}. */
    String addPortal(Portal portal) {
        List<List<SqlExpression>> ownRows = ((QueryBody.Values) insert.query().body()).rows();
        int firstIndex = values.size();
        ownRows.forEach(row -> rows.add(
                row.stream().map(value -> shiftParameter(value, firstIndex)).toList()));
        values.addAll(portal.takeValues().subList(0, write.query().parameterCount()));
        byteCount += portal.getByteCount() - portal.getStatement().getByteCount();
        return write.tag() + " " + ownRows.size();
    }

    Portal createPortal() {
        Query query = replaceBody(
                insert.query(), new QueryBody.Values(insert.query().body().position(), rows));
        WriteStatement merged = new WriteStatement.Insert(insert.table(), insert.columnNames(), query);
        QueryText text = new QueryText(write.query().sql(), values.size(), merged);
        Write command = new Write(text, write.commandName(), write.tag(), true, false, false, false, null, null);
        return new Portal(new PreparedStatement(command, List.of(), 0, literalZone), values, Formats.TEXT, 0);
    }

    /** Returns {@code body} without the clauses of {@code query}. */
    private static Query replaceBody(Query query, QueryBody body) {
        return new Query(query.position(), List.of(), false, body, List.of(), null, null, false);
    }

    private static boolean isSimpleValue(SqlExpression value) {
        return switch (value) {
            case SqlExpression.TypeCast cast -> isSimpleValue(cast.operand());
            case SqlExpression.Parameter _,
                    SqlExpression.NumberLiteral _,
                    SqlExpression.StringLiteral _,
                    SqlExpression.BooleanLiteral _,
                    SqlExpression.NullLiteral _,
                    SqlExpression.DefaultValue _ -> true;
            default -> false;
        };
    }

    private static SqlExpression shiftParameter(SqlExpression value, int offset) {
        return switch (value) {
            case SqlExpression.Parameter parameter ->
                new SqlExpression.Parameter(parameter.position(), parameter.index() + offset);
            case SqlExpression.TypeCast cast ->
                new SqlExpression.TypeCast(
                        cast.position(), shiftParameter(cast.operand(), offset), cast.type(), cast.kind());
            default -> value;
        };
    }
}

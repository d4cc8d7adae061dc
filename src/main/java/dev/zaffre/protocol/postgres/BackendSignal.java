package dev.zaffre.protocol.postgres;

import static java.util.Objects.requireNonNullElse;

import dev.zaffre.common.ArrayText;
import dev.zaffre.protocol.postgres.Command.QueryText;
import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.ast.Query;
import dev.zaffre.sql.ast.QueryBody.Select;
import dev.zaffre.sql.ast.QueryBody.SelectItem;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.SqlExpression.FunctionCall;
import dev.zaffre.sql.parser.Parser;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A query whose only column is a call of {@code pg_cancel_backend} or {@code pg_terminate_backend}. A worker cannot reach a session,
 * so the caller's session runs {@code pidQuery}, signals those sessions, and then runs a query of the outcomes.
 */
record BackendSignal(QueryText pidQuery, boolean terminates, Identifier columnName) {
    static final int MAX_SESSION_COUNT = 100_000;

    /** Returns the command for {@code query} if it has that form. The command's own query is only described. */
    static Optional<Command> findCommand(QueryText text, Query query) {
        if (!(query.body() instanceof Select select)
                || select.items().size() != 1
                || !(select.items().getFirst().expression() instanceof FunctionCall call)
                || !Set.of("pg_cancel_backend", "pg_terminate_backend")
                        .contains(call.name().getSimpleName())
                || call.arguments().size() != 1
                || text.sql().length() > SettingCalls.MAX_SQL_LENGTH
                || !query.equals(
                        new Query(new Select(select.position(), select.items(), select.from(), select.where())))) {
            return Optional.empty();
        }
        Identifier name = requireNonNullElse(
                select.items().getFirst().alias(), call.name().parts().getLast());
        Function<String, QueryText> replaceCall = expression -> text.withSyntax(new Query(new Select(
                select.position(),
                List.of(new SelectItem(Parser.parseExpression(expression, call.arguments()), name)),
                select.from(),
                select.where())));
        return Optional.of(new Command.Select(
                replaceCall.apply("$1::integer > 0"),
                List.of(),
                new BackendSignal(
                        replaceCall.apply("$1::integer"),
                        call.name().getSimpleName().equals("pg_terminate_backend"),
                        name)));
    }

    QueryText createResultQuery(List<@Nullable String> outcomes) {
        SqlExpression rows = Parser.parseExpression("unnest('" + ArrayText.formatArray(outcomes) + "'::boolean[])");
        return pidQuery.withSyntax(new Query(
                new Select(columnName.position(), List.of(new SelectItem(rows, columnName)), List.of(), null)));
    }
}

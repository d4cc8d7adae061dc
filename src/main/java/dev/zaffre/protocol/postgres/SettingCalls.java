package dev.zaffre.protocol.postgres;

import static java.util.Objects.requireNonNullElse;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.protocol.postgres.Command.QueryText;
import dev.zaffre.sql.SqlStatement;
import dev.zaffre.sql.ast.Query;
import dev.zaffre.sql.ast.QueryBody.Select;
import dev.zaffre.sql.ast.QueryBody.SelectItem;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.SqlExpression.BooleanLiteral;
import dev.zaffre.sql.ast.SqlExpression.FunctionCall;
import dev.zaffre.sql.ast.SqlExpression.NullLiteral;
import dev.zaffre.sql.ast.SqlExpression.StringLiteral;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.parser.Parser;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Calls of {@code set_config}. A worker cannot change a session, so the session applies them and the query reads the new values. */
final class SettingCalls {
    /** Bounds the syntax tree that a prepared statement retains. */
    static final int MAX_SQL_LENGTH = 8 << 10;

    private SettingCalls() {}

    /** Returns the command for {@code query} if that consists only of calls with constant arguments. */
    static Optional<Command> findCommand(QueryText text, Query query) {
        if (!(query.body() instanceof Select select)
                || !select.items().stream().allMatch(item -> isSettingCall(item.expression()))
                || text.sql().length() > MAX_SQL_LENGTH
                || !query.equals(createQuery(query, select.items()))) {
            return Optional.empty();
        }
        List<FunctionCall> calls = new ArrayList<>();
        List<SelectItem> items = new ArrayList<>();
        for (SelectItem item : select.items()) {
            FunctionCall call = (FunctionCall) item.expression();
            calls.add(call);
            // The condition gives a parameter in the third argument its type.
            items.add(new SelectItem(
                    Parser.parseExpression("current_setting($1, $3 OR true)", call.arguments()),
                    requireNonNullElse(item.alias(), call.name().parts().getLast())));
        }
        return Optional.of(new Command.Select(text.withSyntax(createQuery(query, items)), calls, null));
    }

    static void applyCall(FunctionCall call, List<@Nullable Object> values, SessionParameters parameters) {
        String key = evaluateArgument(call.arguments().get(0), values);
        String isLocal = evaluateArgument(call.arguments().get(2), values);
        parameters.setValue(
                String.valueOf(key),
                evaluateArgument(call.arguments().get(1), values),
                Scalars.cast(new Literal(Type.VARCHAR, isLocal), Type.BOOLEAN).equals(Scalars.TRUE));
    }

    private static Query createQuery(Query original, List<SelectItem> items) {
        return new Query(new Select(original.position(), items, List.of(), null));
    }

    private static boolean isSettingCall(SqlExpression expression) {
        return expression instanceof FunctionCall call
                && call.name().getSimpleName().equals("set_config")
                && call.arguments().size() == 3
                && call.arguments().stream()
                        .allMatch(argument -> argument instanceof SqlExpression.Parameter
                                || argument instanceof NullLiteral
                                || evaluateArgument(argument, List.of()) != null);
    }

    private static @Nullable String evaluateArgument(SqlExpression argument, List<? extends @Nullable Object> values) {
        return switch (argument) {
            case StringLiteral literal -> literal.value();
            case BooleanLiteral literal -> String.valueOf(literal.value());
            case SqlExpression.Parameter parameter ->
                SqlStatement.toLiteral(DeclaredValue.unwrapValue(values.get(parameter.index())))
                        .text();
            default -> null;
        };
    }
}

package dev.zaffre.coordinator.flight;

import com.google.protobuf.ByteString;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Json;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.sql.SqlStatement;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The handles of prepared statements. A handle contains the SQL text and the bound values, so the coordinator keeps
 * nothing that could leak or expire, and any coordinator accepts it.
 */
final class StatementHandles {
    private record Content(String sql, List<Parameter> parameters) {}

    private record Parameter(Type type, @Nullable String text) {}

    private StatementHandles() {}

    static ByteString encodeHandle(SqlStatement statement) {
        List<Parameter> parameters = statement.parameters().stream()
                .map(literal -> new Parameter(literal.type(), literal.text()))
                .toList();
        return ByteString.copyFromUtf8(
                Json.TEXT.valueToTree(new Content(statement.text(), parameters)).toString());
    }

    /** The client could have changed the handle, so its values are checked like new ones. */
    static SqlStatement decodeHandle(ByteString handle) {
        try {
            Content content = Json.TEXT.readValue(handle.toByteArray(), Content.class);
            List<@Nullable Object> values = new ArrayList<>();
            content.parameters().forEach(parameter -> values.add(parseValue(parameter)));
            return SqlStatement.create(content.sql(), values);
        } catch (IOException | RuntimeException e) {
            throw new ZaffreException(ErrorCode.INVALID_REQUEST, "The prepared statement handle is malformed", e);
        }
    }

    private static @Nullable Object parseValue(Parameter parameter) {
        return switch (new Literal(parameter.type(), parameter.text()).getValue()) {
            case Long number when parameter.type().equals(Type.INTEGER) -> Integer.valueOf(Math.toIntExact(number));
            case Double number when parameter.type().equals(Type.REAL) -> Float.valueOf(number.floatValue());
            case Object value -> value;
            case null -> null;
        };
    }
}

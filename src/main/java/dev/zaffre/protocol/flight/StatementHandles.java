package dev.zaffre.protocol.flight;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.protobuf.ByteString;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Json;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.sql.SqlStatement;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The handles of prepared statements. A handle contains the SQL text and the bound values, so the coordinator keeps
 * nothing that could leak or expire, and any coordinator accepts it.
 */
final class StatementHandles {
    /** The digits, a sign, a leading zero and a point. Parsing takes quadratic time. */
    private static final int MAX_DECIMAL_LENGTH = Type.MAX_PRECISION + 3;

    /**
     * The values at {@code roundedIndexes} may have been rounded, which was harmless when they were prepared. The integers
     * at {@code dividedIndexes} may have been bound as fractions.
     */
    record BoundStatement(SqlStatement statement, List<Integer> roundedIndexes, List<Integer> dividedIndexes) {}

    private record Content(String sql, List<Parameter> parameters) {
        List<Integer> listIndexes(Predicate<Parameter> filter) {
            return IntStream.range(0, parameters.size())
                    .filter(index -> filter.test(parameters.get(index)))
                    .boxed()
                    .toList();
        }
    }

    private record Parameter(
            Type type,
            @Nullable String text,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean isRounded,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean isDivided) {}

    private StatementHandles() {}

    static ByteString encodeHandle(SqlStatement statement, Set<Integer> roundedIndexes, Set<Integer> dividedIndexes) {
        List<Parameter> parameters = new ArrayList<>();
        for (Literal literal : statement.parameters()) {
            parameters.add(new Parameter(
                    literal.type(),
                    literal.text(),
                    roundedIndexes.contains(parameters.size()),
                    dividedIndexes.contains(parameters.size())));
        }
        return ByteString.copyFromUtf8(
                Json.TEXT.valueToTree(new Content(statement.text(), parameters)).toString());
    }

    /** The client could have changed the handle, so its values are checked like new ones. */
    static BoundStatement decodeHandle(ByteString handle) {
        try {
            Content content = Json.TEXT.readValue(handle.toByteArray(), Content.class);
            List<@Nullable Object> values = new ArrayList<>();
            content.parameters().forEach(parameter -> values.add(parseValue(parameter)));
            return new BoundStatement(
                    SqlStatement.create(requireNonNull(content.sql()), values),
                    content.listIndexes(Parameter::isRounded),
                    content.listIndexes(Parameter::isDivided));
        } catch (IOException | RuntimeException e) {
            throw new ZaffreException(ErrorCode.INVALID_REQUEST, "The prepared statement handle is malformed", e);
        }
    }

    private static @Nullable Object parseValue(Parameter parameter) {
        String text = parameter.text();
        if (parameter.type().kind() == Type.Kind.DECIMAL && text != null && text.length() > MAX_DECIMAL_LENGTH) {
            throw new IllegalArgumentException("a decimal has " + text.length() + " characters");
        }
        return switch (new Literal(parameter.type(), text).getValue()) {
            case Long number when parameter.type().equals(Type.INTEGER) -> Integer.valueOf(Math.toIntExact(number));
            case Double number when parameter.type().equals(Type.REAL) -> Float.valueOf(number.floatValue());
            case BigDecimal number
            when parameter.type().equals(Type.NUMERIC) && number.scale() > 0 ->
                new Literal(Type.NUMERIC, Literal.ofDecimal(number).text());
            case Object value -> value;
            case null -> null;
        };
    }
}

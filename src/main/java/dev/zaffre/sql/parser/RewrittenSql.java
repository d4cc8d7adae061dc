package dev.zaffre.sql.parser;

import static java.util.Objects.requireNonNull;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.plan.Expression.Literal;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * The text that Calcite parses. Each token has its own line, so a line number identifies the original token. Most
 * literals are placeholders, so queries that differ only in those have equal {@code lines}.
 *
 * @param tokens the original of each line
 * @param listsByLineNumber the members of each list of literals after IN, for which one placeholder stands
 */
public record RewrittenSql(
        List<Line> lines, List<Token> tokens, Map<Integer, List<Literal>> listsByLineNumber, Parameters parameters) {
    /** Opens a list after IN that stands for an array. It is in the text, by which parsed queries are cached. */
    static final String ARRAY_START = "( /* array */";

    /** One line; {@code castTarget} is present on the subscript that stands for a cast. */
    public record Line(String text, @Nullable TypeName castTarget) {}

    /** Returns the position in the original text of the token at {@code lineNumber}. */
    public Position getPosition(int lineNumber) {
        return getToken(lineNumber).position();
    }

    /** Returns the value of the placeholder at {@code lineNumber}. */
    public Literal readLiteral(int lineNumber) {
        Token token = getToken(lineNumber);
        if (listsByLineNumber.containsKey(lineNumber)) {
            throw token.position()
                    .createError(ErrorCode.INVALID_SQL, "A list of single values cannot be compared with a row");
        }
        return token.kind() == Token.Kind.PARAMETER ? parameters.getValue(token) : Literals.read(token);
    }

    public boolean isParameter(int lineNumber) {
        return getToken(lineNumber).kind() == Token.Kind.PARAMETER;
    }

    /** Returns the entry of {@link ClientOffsets} for the placeholder at {@code lineNumber}. */
    public Optional<ZoneOffset> findOffset(int lineNumber) {
        return Optional.of(getToken(lineNumber))
                .filter(token -> token.kind() == Token.Kind.PARAMETER)
                .map(token -> parameters.getOffsets().offsetsByIndex().get(Parameters.getIndex(token)));
    }

    /** Returns whether the placeholder at {@code lineNumber} is among {@link ClientOffsets#clientTimeIndexes}. */
    public boolean isClientTime(int lineNumber) {
        return isParameter(lineNumber)
                && parameters.getOffsets().clientTimeIndexes().contains(Parameters.getIndex(getToken(lineNumber)));
    }

    /** Records the type of the context of the placeholder at {@code lineNumber}, if it is a parameter. */
    public void suggestParameterType(int lineNumber, Supplier<Optional<ParameterType>> contextType) {
        Token token = getToken(lineNumber);
        if (token.kind() == Token.Kind.PARAMETER) {
            contextType.get().ifPresent(type -> parameters.suggestType(token, type));
        }
    }

    static int getLineNumber(SqlNode node) {
        return node.getParserPosition().getLineNum();
    }

    String getText() {
        return lines.stream().map(Line::text).collect(Collectors.joining("\n"));
    }

    Position getPosition(SqlNode node) {
        return getToken(node).position();
    }

    Token getToken(int lineNumber) {
        return tokens.get(Math.clamp(lineNumber - 1, 0, tokens.size() - 1));
    }

    Token getToken(SqlNode node) {
        return getToken(getLineNumber(node));
    }

    boolean isArray(SqlNode list) {
        return lines.get(getLineNumber(list) - 1).text().equals(ARRAY_START);
    }

    TypeName getCastTarget(SqlNode subscript) {
        return requireNonNull(lines.get(getLineNumber(subscript) - 1).castTarget());
    }
}

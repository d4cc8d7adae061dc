package dev.zaffre.sql.parser;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import dev.zaffre.sql.ast.Position;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.SqlExpression.StringLiteral;
import dev.zaffre.sql.ast.SqlExpression.TypeCast;
import dev.zaffre.sql.ast.TypeReference;
import dev.zaffre.sql.parser.Token.Kind;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses type names, and the literals that start with one. */
final class TypeParser {
    private static final Set<String> INTERVAL_FIELDS = Set.of("year", "month", "day", "hour", "minute", "second");
    private static final Pattern INTERVAL_UNIT =
            Pattern.compile("(year|quarter|month|week|day|hour|minute|second|millisecond|microsecond)s?");

    private final TokenStream tokens;

    TypeParser(TokenStream tokens) {
        this.tokens = tokens;
    }

    TypeReference parseType() {
        Position position = tokens.getPosition();
        tokens.accept("pg_catalog", ".");
        String name = tokens.readQualifiedName().toString();
        if (name.equals("double") && tokens.accept("precision")) {
            name = "float8";
        } else if ((name.equals("char") || name.equals("character")) && tokens.accept("varying")) {
            name = "varchar";
        }
        List<Integer> modifiers = parseModifiers();
        if ((name.equals("timestamp") || name.equals("time"))
                && !tokens.accept("without", "time", "zone")
                && tokens.accept("with", "time", "zone")) {
            name += "tz";
        }
        String intervalField = name.equals("interval") ? parseIntervalField() : null;
        boolean isArray = tokens.accept("[", "]") || tokens.accept("array");
        return new TypeReference(position, name, modifiers, intervalField, isArray);
    }

    /** Returns whether the next tokens are a type and a literal. The first one must be an identifier. */
    boolean isAtTypedLiteral() {
        Token second = tokens.peek(1);
        if (second.kind() == Kind.NUMBER) {
            return tokens.startsWith("interval") && isIntervalUnit(tokens.peek(2));
        }
        int distance = second.isAnyOf("precision", "varying") ? 2 : 1;
        if (tokens.peek(distance).is("(") && tokens.peek(distance + 1).kind() == Kind.NUMBER) {
            distance += tokens.peek(distance + 2).is(",") ? 4 : 2;
            if (!tokens.peek(distance++).is(")")) {
                return false;
            }
        }
        Token next = tokens.peek(distance);
        return next.kind() == Kind.STRING
                || (next.isAnyOf("with", "without") && tokens.peek(distance + 1).is("time"));
    }

    SqlExpression parseTypedLiteral() {
        TypeReference type = parseType();
        Position position = tokens.getPosition();
        String text = tokens.readText(tokens.peek().kind() == Kind.NUMBER ? Kind.NUMBER : Kind.STRING);
        if (type.name().equals("interval")) {
            String field = parseIntervalField();
            if (field == null && isIntervalUnit(tokens.peek()) && Doubles.tryParse(text.strip()) != null) {
                text += " " + tokens.readToken().text();
            }
            type = new TypeReference(type.position(), type.name(), type.modifiers(), field, false);
        }
        return new TypeCast(type.position(), new StringLiteral(position, text), type);
    }

    /** Returns the last field of an optional qualifier. A leading precision, as in {@code DAY (3)}, has no effect. */
    private @Nullable String parseIntervalField() {
        if (!INTERVAL_FIELDS.contains(tokens.peek().getKeyword())) {
            return null;
        }
        String field = tokens.readToken().text();
        if (!field.equals("second")) {
            parseModifiers();
        }
        if (INTERVAL_FIELDS.contains(tokens.peek(1).getKeyword()) && tokens.accept("to")) {
            if (field.equals("minute")) {
                // It changes the meaning of '1:2', which the last field alone cannot express.
                throw tokens.createUnsupportedError("MINUTE TO SECOND");
            }
            return tokens.readToken().text();
        }
        return field;
    }

    private static boolean isIntervalUnit(Token token) {
        return INTERVAL_UNIT.matcher(token.getKeyword()).matches();
    }

    private List<Integer> parseModifiers() {
        return tokens.startsWith("(") ? tokens.readParenthesizedList(this::parseModifier) : List.of();
    }

    private int parseModifier() {
        if (Ints.tryParse(tokens.peek().text()) == null) {
            throw tokens.createSyntaxError();
        }
        return Integer.parseInt(tokens.readText(Kind.NUMBER));
    }
}

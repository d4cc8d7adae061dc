package dev.zaffre.sql.parser;

import dev.zaffre.common.ErrorCode;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides which words are keywords. Calcite reserves hundreds of words that PostgreSQL allows as names. */
final class Keywords {
    private static final Set<String> RESERVED = Set.of(
            ("select from where group having order limit offset fetch as on using join inner full outer cross natural"
                            + " union intersect except all distinct and or not in is null true false like ilike between"
                            + " symmetric case when then else end asc desc with any some only")
                    .split(" "));

    private Keywords() {}

    /** Returns whether {@code word} is a keyword between its neighbors. Throws UNSUPPORTED if it starts such a feature. */
    static boolean isKeyword(Token previous, Token word, Token next) {
        boolean startsQuery = word.isAnyOf("select", "with");
        if (previous.is(".") || (previous.is("as") && !startsQuery)) {
            return false;
        }
        String feature = findUnsupportedFeature(previous, word, next);
        if (feature != null) {
            throw word.position().createError(ErrorCode.UNSUPPORTED, feature + " not supported");
        }
        return switch (word.text()) {
            case "left", "right" -> !next.is("(");
            case "by" -> previous.isAnyOf("group", "order", "partition");
            case "over" -> previous.isAnyOf(")", "nulls") && (next.is("(") || isUnreservedName(next));
            case "within" -> previous.is(")") && next.is("group");
            case "partition" -> next.is("by");
            case "window" -> endsOperand(previous) && isUnreservedName(next);
            case "qualify" ->
                endsOperand(previous)
                        && (isUnreservedName(next)
                                || next.isLiteral()
                                || next.kind() == Token.Kind.PARAMETER
                                || next.isAnyOf("(", "-", "not", "case", "true", "false"));
            case "ignore", "respect" -> previous.is(")") && next.is("nulls");
            case "values", "exists", "rollup", "cube" -> next.is("(");
            case "filter" -> previous.is(")") && next.is("(");
            case "grouping" -> next.is("sets");
            case "sets" -> previous.is("grouping");
            case "nulls" -> next.isAnyOf("first", "last") || previous.isAnyOf("ignore", "respect");
            case "first", "last", "next" -> previous.isAnyOf("nulls", "fetch");
            case "row", "rows" ->
                ((previous.kind() == Token.Kind.NUMBER || previous.kind() == Token.Kind.PARAMETER)
                                && (next.isAnyOf("only", "fetch", "limit", ")") || next.kind() == Token.Kind.END))
                        || (previous.isAnyOf("first", "next") && next.is("only"));
            case "escape" -> next.kind() == Token.Kind.STRING || next.kind() == Token.Kind.PARAMETER;
            case "unknown" -> previous.isAnyOf("is", "not");
            default -> RESERVED.contains(word.text());
        };
    }

    /** Returns whether {@code word}, directly inside the parentheses of a window, is a keyword of its frame. */
    static boolean isFrameKeyword(Token previous, Token word, Token next) {
        return switch (word.text()) {
            case "rows", "range" ->
                next.isAnyOf("between", "unbounded", "current", "interval", "(")
                        || next.isLiteral()
                        || next.kind() == Token.Kind.PARAMETER;
            case "unbounded" -> next.isAnyOf("preceding", "following");
            case "preceding", "following" -> endsOperand(previous);
            case "current" -> next.is("row");
            case "row" -> previous.is("current");
            default -> false;
        };
    }

    private static boolean isUnreservedName(Token token) {
        return token.kind() == Token.Kind.QUOTED_NAME
                || (token.kind() == Token.Kind.WORD && !RESERVED.contains(token.text()) && !token.is("by"));
    }

    private static boolean endsOperand(Token token) {
        return isUnreservedName(token)
                || token.isLiteral()
                || token.kind() == Token.Kind.PARAMETER
                || token.isAnyOf(")", "end", "null", "true", "false", "asc", "desc");
    }

    private static @Nullable String findUnsupportedFeature(Token previous, Token word, Token next) {
        return switch (word.text()) {
            case "recursive" -> previous.is("with") ? "WITH RECURSIVE is" : null;
            case "groups" ->
                next.isAnyOf("unbounded", "current")
                                || next.kind() == Token.Kind.NUMBER
                                || (next.is("between") && endsOperand(previous))
                        ? "GROUPS frames are"
                        : null;
            case "exclude" -> previous.isAnyOf("preceding", "following", "row") ? "EXCLUDE in a frame is" : null;
            case "similar" -> next.is("to") ? "SIMILAR TO is" : null;
            case "ties" -> previous.is("with") && !next.is("as") ? "FETCH WITH TIES is" : null;
            case "generate_series" -> next.is("(") ? "generate_series outside FROM is" : null;
            case "lateral", "tablesample", "collate", "array", "into" ->
                word.text().toUpperCase(Locale.ROOT) + " is";
            case "array_agg" -> next.is("(") ? "Arrays are" : null;
            default -> null;
        };
    }
}

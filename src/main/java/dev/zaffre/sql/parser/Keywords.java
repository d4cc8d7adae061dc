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
            case "by" -> previous.isAnyOf("group", "order");
            case "values", "exists", "rollup", "cube" -> next.is("(");
            case "filter" -> previous.is(")") && next.is("(");
            case "grouping" -> next.is("sets");
            case "sets" -> previous.is("grouping");
            case "nulls" -> next.isAnyOf("first", "last");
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

    private static @Nullable String findUnsupportedFeature(Token previous, Token word, Token next) {
        boolean afterCall = previous.is(")");
        return switch (word.text()) {
            case "over" -> afterCall && (next.is("(") || next.isName()) ? "Window functions are" : null;
            case "within" -> afterCall && next.is("group") ? "WITHIN GROUP is" : null;
            case "recursive" -> previous.is("with") ? "WITH RECURSIVE is" : null;
            case "on" -> previous.is("distinct") ? "DISTINCT ON is" : null;
            case "similar" -> next.is("to") ? "SIMILAR TO is" : null;
            case "ties" -> previous.is("with") && !next.is("as") ? "FETCH WITH TIES is" : null;
            case "zone" -> previous.is("time") ? "Time zones are" : null;
            case "lateral", "tablesample", "collate", "array", "into" ->
                word.text().toUpperCase(Locale.ROOT) + " is";
            case "string_agg",
                    "array_agg",
                    "median",
                    "mode",
                    "percentile_cont",
                    "percentile_disc",
                    "corr",
                    "approx_count_distinct" -> next.is("(") ? "The aggregate function " + word.text() + " is" : null;
            default -> null;
        };
    }
}

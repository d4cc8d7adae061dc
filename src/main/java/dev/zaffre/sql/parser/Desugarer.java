package dev.zaffre.sql.parser;

import static java.util.Map.entry;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Replaces PostgreSQL's alternative spellings with the standard ones that Calcite's grammar has. */
final class Desugarer {
    /** Bounds the tokens that are read or moved, which can be quadratic in the length of a query. */
    private static final long MAX_STEP_COUNT = 100_000_000;

    /** A sequence of words and symbols, and the tokens that it stands for. */
    private record Synonym(List<String> pattern, List<Token> replacement) {}

    private static final List<Synonym> SYNONYMS = List.of(
                    entry("distinct on (", "\"" + Operation.DISTINCT_ON + "\" ("),
                    entry("ignore nulls )", ") ignore nulls"),
                    entry("respect nulls )", ")"),
                    entry("limit null", "limit all"),
                    entry("fetch first row", "fetch first 1 row"),
                    entry("fetch next row", "fetch next 1 row"),
                    entry("as not materialized", "as"),
                    entry("as materialized (", "as ("),
                    entry("timestamp with time zone", "timestamptz"),
                    entry("timestamp without time zone", "timestamp"))
            .stream()
            .map(Desugarer::createSynonym)
            .toList();

    private final List<Token> tokens;
    private long stepCount;
    private int nextTokenIndex;

    private Desugarer(List<Token> tokens) {
        this.tokens = new ArrayList<>(tokens);
    }

    static List<Token> desugar(List<Token> tokens) {
        Desugarer desugarer = new Desugarer(tokens);
        while (desugarer.nextTokenIndex < desugarer.tokens.size()) {
            int index = desugarer.nextTokenIndex++;
            Token token = desugarer.get(index);
            if (!token.isLiteral() && !token.is(",")) {
                desugarer.rewriteAt(index);
            }
        }
        return desugarer.tokens;
    }

    private static Synonym createSynonym(Map.Entry<String, String> texts) {
        List<Token> replacement = Lexer.tokenize(texts.getValue());
        return new Synonym(List.of(texts.getKey().split(" ")), replacement.subList(0, replacement.size() - 1));
    }

    private void rewriteAt(int index) {
        for (Synonym synonym : SYNONYMS) {
            if (matches(index, synonym.pattern())) {
                replace(index, synonym.pattern().size(), synonym.replacement());
                return;
            }
        }
        Token token = get(index);
        if (token.is("^")) {
            rewriteAsCall(index, 1, "power");
        } else if (matches(index, List.of("at", "time", "zone"))) {
            rewriteAsCall(index, 3, "at_timezone");
        } else if (matches(index, List.of("generate_series", "(")) && isItemOfFrom(index)) {
            rewriteSeries(index);
        } else if (matches(index, List.of("group", "by", "all")) && endsClause(index + 3)) {
            replace(index + 2, 1, "\"" + Operation.GROUP_BY_ALL + "\"()");
        } else if (matches(index, List.of("=", "any", "("))) {
            rewriteArrayComparison(index, "in (");
        } else if (token.isAnyOf("<>", "!=") && matches(index + 1, List.of("all", "("))) {
            rewriteArrayComparison(index, "not in (");
        } else if (token.isAnyOf("isnull", "notnull") && endsOperand(index - 1)) {
            replace(index, 1, token.is("isnull") ? "is null" : "is not null");
        } else if (token.is("join") && !isName(index)) {
            rewriteAliasedJoin(index);
        } else if (token.isAnyOf("order", "limit", "offset", "fetch") && !isName(index)) {
            rewriteOrderedQuery(index);
        } else if (isParenthesizedRowCount(index)) {
            replace(index + 2, 1, "");
            replace(index, 1, "");
        } else if (matches(index, List.of("timestamp", "(")) && matches(index + 5, List.of("time", "zone"))) {
            rewriteZoneSuffix(index);
        } else if (token.isAnyOf("select", "with") && get(index - 1).is("(")) {
            rewritePartitionSubquery(index - 1);
        }
    }

    private boolean isParenthesizedRowCount(int index) {
        return get(index).is("(")
                && get(index + 2).is(")")
                && (get(index + 1).kind() == Token.Kind.NUMBER || get(index + 1).kind() == Token.Kind.PARAMETER)
                && (get(index - 1).isAnyOf("limit", "offset")
                        || (get(index - 1).isAnyOf("first", "next")
                                && get(index - 2).is("fetch")));
    }

    /** Rewrites {@code timestamp(p) with time zone} or {@code timestamp(p) without time zone} at {@code index}. */
    private void rewriteZoneSuffix(int index) {
        if (get(index + 4).isAnyOf("with", "without")) {
            replace(index, 1, get(index + 4).is("with") ? "timestamptz" : "timestamp");
            replace(index + 4, 3, "");
        }
    }

    /** In PARTITION BY, Calcite accepts the scalar subquery at {@code start} only as the argument of a function. */
    private void rewritePartitionSubquery(int start) {
        if ((get(start - 1).is("by") || get(start - 1).kind() == Token.Kind.SYMBOL)
                && matches(findPrevious(start - 1, "(", "by") - 1, List.of("partition", "by"))) {
            replace(findPartner(start, 1), 0, ")");
            replace(start, 0, "coalesce(");
        }
    }

    /** Calcite refuses the clause at {@code clauseIndex} in a derived table or WITH query that starts with a query in parentheses. */
    private void rewriteOrderedQuery(int clauseIndex) {
        int start = findPrevious(clauseIndex - 1, "(");
        if (start < 0 || !get(start + 1).is("(")) {
            return;
        }
        int nextIndex = findPartner(start + 1, 1) + 1;
        // Elsewhere, the clause may directly follow a query and read the columns of its FROM, which the rewrite would
        // hide.
        boolean isTable = isItemOfFrom(start) || get(start - 1).is("as");
        boolean followsQuery = isTable && nextIndex == clauseIndex;
        if (followsQuery && findPrevious(nextIndex - 2, "(", "order", "limit", "offset", "fetch") == start + 1) {
            // Without the inner parentheses, the clause still reads the columns of FROM.
            replace(nextIndex - 1, 1, "");
            replace(start + 1, 1, "");
            nextTokenIndex = clauseIndex - 2;
        } else if (followsQuery || get(nextIndex).isAnyOf("union", "intersect", "except")) {
            replace(start + 1, 0, "select * from");
        }
    }

    /** Rewrites {@code = ANY (ARRAY[a, b])} and the other {@link ConstantArrays} as {@code IN (a, b)}. */
    private void rewriteArrayComparison(int index, String replacement) {
        int endIndex = findPartner(index + 2, 1);
        ConstantArrays.findElements(tokens.subList(index + 3, endIndex)).ifPresent(elements -> {
            List<Token> members = elements.stream()
                    .flatMap(element -> Stream.concat(
                            Stream.of(
                                    new Token(Token.Kind.SYMBOL, ",", get(index).position())),
                            element.stream()))
                    .skip(1)
                    .toList();
            tokens.subList(index + 3, endIndex).clear();
            tokens.addAll(index + 3, members);
            // IN would take a sole scalar subquery for the list itself.
            boolean isParenthesized = get(index + 3).is("(") && findPartner(index + 3, 1) == index + 2 + members.size();
            replace(index, 3, isParenthesized ? replacement + "coalesce" : replacement);
        });
    }

    /** Rewrites {@code (a JOIN b) alias} as a derived table. */
    private void rewriteAliasedJoin(int joinIndex) {
        int start = findPrevious(joinIndex - 1, "(", "from", "join");
        if (get(start).is("(")) {
            int aliasIndex = findPartner(start, 1) + 1;
            if (get(aliasIndex).is("as") || isName(aliasIndex)) {
                replace(start, 1, "(select * from");
            }
        }
    }

    /** Rewrites an infix operator of {@code tokenCount} tokens. Signs and casts bind more tightly, and other operators less. */
    private void rewriteAsCall(int index, int tokenCount, String functionName) {
        int start = findOperandStart(index - 1);
        replace(findOperandEnd(index + tokenCount), 0, ")");
        replace(index, tokenCount, ",");
        replace(start, 0, functionName + "(");
    }

    private boolean endsClause(int index) {
        return get(index).kind() == Token.Kind.END
                || get(index)
                        .isAnyOf(
                                ")",
                                "having",
                                "window",
                                "qualify",
                                "order",
                                "limit",
                                "offset",
                                "fetch",
                                "union",
                                "intersect",
                                "except");
    }

    private boolean isItemOfFrom(int index) {
        int start = index - 1;
        if (get(start).is(",")) {
            start = findPrevious(start, "(", "select", "from", "by");
        }
        return get(start).isAnyOf("from", "join") && !get(start - 1).is("distinct");
    }

    /** Returns the index of the last of {@code texts} up to {@code lastIndex}, outside of closed parentheses, or -1. */
    private int findPrevious(int lastIndex, String... texts) {
        int index = lastIndex;
        while (index >= 0 && !get(index).isAnyOf(texts)) {
            index = get(index).is(")") ? findPartner(index, -1) - 1 : index - 1;
        }
        return index;
    }

    /** Rewrites the table function as a derived table, whose column has the name of the table. */
    private void rewriteSeries(int index) {
        int end = findPartner(index + 1, 1) + 1;
        int aliasIndex = get(end).is("as") ? end + 1 : end;
        Token name = get(isName(aliasIndex) ? aliasIndex : index);
        replace(end, 0, isName(aliasIndex) ? "as )" : "as ) generate_series");
        replace(end + 1, 0, List.of(name));
        replace(index, 1, "(select \"" + Operation.SERIES + "\"");
    }

    /** Returns the index of the first token of the operand that ends at {@code lastIndex}. */
    private int findOperandStart(int lastIndex) {
        int start = lastIndex;
        while (true) {
            if (get(start).isAnyOf(")", "end")) {
                start = findPartner(start, -1);
                start -= get(start).is("(") && isName(start - 1) ? 1 : 0;
            }
            if (get(start - 1).isAnyOf(".", "::")) {
                start -= 2;
            } else if (get(start).is("precision")
                    || isTypedLiteral(start - 1)
                    || continuesCall(start - 1)
                    || continuesCall(start)) {
                start--;
            } else {
                break;
            }
        }
        while (get(start - 1).isAnyOf("+", "-") && !endsOperand(start - 2)) {
            start--;
        }
        return Math.max(0, start);
    }

    /** Returns the index after the operand that starts at {@code firstIndex}. */
    private int findOperandEnd(int firstIndex) {
        int end = firstIndex;
        while (get(end).isAnyOf("+", "-")) {
            end++;
        }
        while (true) {
            end += get(end).isName() && !get(end).is("case") && get(end + 1).isAnyOf("(", "precision") ? 1 : 0;
            end = (get(end).isAnyOf("(", "case") ? findPartner(end, 1) : end) + 1;
            if (get(end).isAnyOf(".", "::")) {
                end++;
            } else if (!continuesCall(end)) {
                return Math.min(end, tokens.size() - 1);
            }
        }
    }

    private boolean isTypedLiteral(int index) {
        return get(index + 1).kind() == Token.Kind.STRING
                && get(index).kind() == Token.Kind.WORD
                && DialectRewriter.LITERAL_TYPES.contains(get(index).text());
    }

    /** Returns whether the token at {@code index} is the FILTER, OVER or window name of a call. */
    private boolean continuesCall(int index) {
        return matches(index - 1, List.of(")", "filter", "("))
                || matches(index - 1, List.of(")", "over"))
                || (matches(index - 2, List.of(")", "over")) && get(index).isName());
    }

    private boolean endsOperand(int index) {
        Token token = get(index);
        return token.isName()
                ? isName(index) || token.isAnyOf("end", "null", "true", "false")
                : token.kind() != Token.Kind.SYMBOL || token.is(")");
    }

    private boolean isName(int index) {
        Token token = get(index);
        return token.kind() == Token.Kind.QUOTED_NAME
                || (token.kind() == Token.Kind.WORD && !Keywords.isKeyword(get(index - 1), token, get(index + 1)));
    }

    /** Returns the index of the token that balances the parenthesis, CASE or END at {@code index}, in {@code direction}. */
    private int findPartner(int index, int direction) {
        boolean isParenthesis = get(index).isAnyOf("(", ")");
        int depth = 0;
        for (int candidate = index; get(candidate).kind() != Token.Kind.END; candidate += direction) {
            depth += get(candidate).is(isParenthesis ? "(" : "case") ? 1 : 0;
            depth -= get(candidate).is(isParenthesis ? ")" : "end") ? 1 : 0;
            if (depth == 0) {
                return candidate;
            }
        }
        throw get(index).createSyntaxError();
    }

    private boolean matches(int index, List<String> pattern) {
        int length = 0;
        while (length < pattern.size() && get(index + length).is(pattern.get(length))) {
            length++;
        }
        return length == pattern.size();
    }

    private void replace(int index, int count, String text) {
        List<Token> replacement = Lexer.tokenize(text);
        replace(index, count, replacement.subList(0, replacement.size() - 1));
    }

    private void replace(int index, int count, List<Token> replacement) {
        Position position = get(index).position();
        stepCount += tokens.size();
        tokens.subList(index, index + count).clear();
        tokens.addAll(
                index,
                replacement.stream()
                        .map(token -> new Token(token.kind(), token.text(), position))
                        .toList());
    }

    /** Returns the token at {@code index}; END outside the query. */
    private Token get(int index) {
        if (++stepCount > MAX_STEP_COUNT) {
            throw new ZaffreException(
                    ErrorCode.INVALID_SQL, "Rewriting the query takes more than " + MAX_STEP_COUNT + " steps");
        }
        return index >= 0 && index < tokens.size() ? tokens.get(index) : tokens.getLast();
    }
}

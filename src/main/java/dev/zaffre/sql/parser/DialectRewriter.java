package dev.zaffre.sql.parser;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.sql.parser.RewrittenSql.Line;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Rewrites PostgreSQL's spelling into a subset that Calcite parses correctly. Names are quoted, literals become their line number
 * (their content stays in the token), functions with keyword arguments become ordinary calls, and every cast becomes
 * the subscript {@code [0]}, which has the precedence of {@code ::}.
 */
final class DialectRewriter {
    private static final int MAX_NESTING_DEPTH = 64;
    /** Calcite's parser needs quadratic time and linear stack for a chain of operators. */
    private static final long MAX_OPERATOR_CHAIN_LENGTH = 10_000;

    /** No result has this many rows, and adding an offset does not overflow. */
    private static final long MAX_ROW_COUNT = 1L << 62;

    private static final Set<String> OPERATORS =
            Set.of("and or not is in like ilike between + - * / % || ~ ! :: = <> != < <= > >=".split(" "));
    static final Set<String> LITERAL_TYPES =
            Set.of("date", "time", "timestamp", "timestamptz", "decimal", "numeric", "uuid");
    private static final Pattern INTERVAL_UNIT =
            Pattern.compile("(year|quarter|month|week|day|hour|minute|second|millisecond|microsecond)s?");

    /** An open parenthesis or CASE. */
    private static final class Group {
        final String functionName;
        boolean hasWindowClause;
        boolean hasSeparator;
        boolean lacksFrom;
        int chainLength;

        Group(String functionName) {
            this.functionName = functionName;
        }
    }

    private final List<Token> tokens;
    private final Parameters parameters;
    private final List<Line> lines = new ArrayList<>();
    private final List<Token> lineTokens = new ArrayList<>();
    /** Equal literals share the line number of the first, so that Calcite can match expressions with GROUP BY. */
    private final Map<Map.Entry<Token.Kind, String>, Integer> placeholders = new HashMap<>();

    private final BiMap<Integer, List<Literal>> lists = HashBiMap.create();
    private final Deque<Group> groups = new ArrayDeque<>(List.of(new Group("")));
    private int index;
    private long parsingCost;

    private DialectRewriter(List<Token> tokens, Parameters parameters) {
        this.parameters = parameters;
        this.tokens = tokens;
    }

    static RewrittenSql rewrite(List<Token> tokens, Parameters parameters) {
        DialectRewriter rewriter = new DialectRewriter(tokens, parameters);
        while (rewriter.index < tokens.size()) {
            rewriter.rewriteToken(tokens.get(rewriter.index++));
        }
        return new RewrittenSql(rewriter.lines, rewriter.lineTokens, rewriter.lists, parameters);
    }

    private void rewriteToken(Token token) {
        limitOperatorChains(token);
        switch (token.kind()) {
            case WORD -> rewriteWord(token);
            case QUOTED_NAME -> emitName(token.text(), token);
            case STRING, BINARY_STRING -> emitPlaceholder(token);
            case NUMBER -> rewriteNumber(token);
            case PARAMETER -> rewriteParameter(token);
            case SYMBOL -> rewriteSymbol(token);
            case END -> emit(";", token);
        }
    }

    private void limitOperatorChains(Token token) {
        Group group = groups.getFirst();
        if (token.isAnyOf(",", "when")) {
            group.chainLength = 0;
        } else if (isOperator(token) || token.isAnyOf("union", "intersect", "except")) {
            parsingCost += ++group.chainLength;
        }
        if (parsingCost > MAX_OPERATOR_CHAIN_LENGTH * MAX_OPERATOR_CHAIN_LENGTH / 2) {
            throw token.position()
                    .createError(
                            ErrorCode.INVALID_SQL,
                            "The query is more complex than a chain of " + MAX_OPERATOR_CHAIN_LENGTH + " operators");
        }
    }

    /** Calcite must see the value of a number that may be an ordinal or a row count, or that is negated. */
    private void rewriteNumber(Token number) {
        int parenthesisCount = 0;
        while (isGroupingParenthesis(-2 - parenthesisCount)
                && peek(parenthesisCount).is(")")) {
            parenthesisCount++;
        }
        Token previous = peek(-2 - parenthesisCount);
        // Calcite would take a number that ends with its point for an integer.
        boolean isWholeDecimal = number.text().endsWith(".") && !previous.isAnyOf("limit", "offset", "first", "next");
        if (isWholeDecimal
                || (!previous.isAnyOf("-", "limit", "offset")
                        && (isOperator(previous) || isOperator(peek(parenthesisCount))))) {
            emitPlaceholder(number);
        } else {
            emit(number.text(), number);
        }
    }

    /** Returns whether the token at {@code distance} opens an expression, and not the list of a function or DISTINCT ON. */
    private boolean isGroupingParenthesis(int distance) {
        Token previous = peek(distance - 1);
        return peek(distance).is("(")
                && (!previous.isName()
                        || previous.isAnyOf(
                                "select",
                                "by",
                                "having",
                                "where",
                                "when",
                                "then",
                                "else",
                                "and",
                                "or",
                                "not",
                                "distinct",
                                "all",
                                "case",
                                "between",
                                "qualify"));
    }

    /** A parameter is never an ordinal. As a row count, NULL stands for an absent clause. */
    private void rewriteParameter(Token parameter) {
        Token previous = peek(-2);
        if (previous.isAnyOf("limit", "offset") || (previous.isAnyOf("first", "next") && peek(-3).is("fetch"))) {
            emit(
                    String.valueOf(parameters.getRowCount(parameter, previous.is("offset") ? 0 : MAX_ROW_COUNT)),
                    parameter);
        } else {
            emitPlaceholder(parameter);
        }
    }

    private static boolean isOperator(Token token) {
        return OPERATORS.contains(token.text()) && token.is(token.text());
    }

    private void rewriteSymbol(Token token) {
        switch (token.text()) {
            case "(" -> {
                boolean isSeparatedByIn = groups.getFirst().functionName.equals("position");
                openGroup(findGroupName(), token);
                // The tokens that replace "= ANY(ARRAY[" share one position.
                boolean isArray = peek(-2).is("in")
                        && peek(-2).position().offset() == token.position().offset();
                emit(isArray ? RewrittenSql.ARRAY_START : "(", token);
                if (isArray && peek(0).is(")")) {
                    emitList(List.of());
                } else if (peek(-2).is("in") && !isSeparatedByIn) {
                    rewriteLiteralList();
                }
            }
            case ")" -> {
                boolean precedesSelectList = groups.getFirst().functionName.equals(Operation.DISTINCT_ON);
                closeGroup(token);
                emit(precedesSelectList ? ")," : ")", token);
            }
            case "::" -> emitCast(readTypeName(), token);
            case "!=" -> emit("<>", token);
            case ",", ".", "+", "-", "*", "/", "%", "||", "=", "<>", "<", "<=", ">", ">=" -> emit(token.text(), token);
            case ";" -> throw token.position().createError(ErrorCode.INVALID_SQL, "Only one statement is allowed");
            case "~", "!" -> rewriteMatchOperator(token);
            case "[", "&", "|", "$" ->
                throw token.position()
                        .createError(ErrorCode.UNSUPPORTED, "The symbol '" + token.text() + "' is not supported");
            default -> throw token.createSyntaxError();
        }
    }

    /** Emits {@code || '~*' ||} for {@code ~*}, because no other operator of Calcite has the precedence of {@code ||}. */
    private void rewriteMatchOperator(Token first) {
        String name = first.text();
        while (peek(0).isAnyOf("~", "*") && ExpressionNormalizer.isMatchOperator(name + peek(0).text())) {
            name += tokens.get(index++).text();
        }
        if (!ExpressionNormalizer.isMatchOperator(name)) {
            throw first.createSyntaxError();
        }
        emit("|| '" + name + "' ||", first);
    }

    /** Returns the name of the group that the last token opens, if that has its own syntax. */
    private String findGroupName() {
        Token previous = peek(-2);
        if (previous.is("over") || (previous.is("as") && groups.getFirst().hasWindowClause)) {
            return "over";
        }
        boolean hasOwnSyntax = previous.text().equals(Operation.DISTINCT_ON) || previous.is("string_agg");
        return hasOwnSyntax ? previous.text() : "";
    }

    /** Emits one placeholder for a list of literals, so that Calcite's work depends neither on their number nor on their values. */
    private void rewriteLiteralList() {
        int lastDistance = 0;
        while (peek(lastDistance).isLiteral() && peek(lastDistance + 1).is(",")) {
            lastDistance += 2;
        }
        if (!peek(lastDistance).isLiteral() || !peek(lastDistance + 1).is(")")) {
            return;
        }
        List<Literal> members = new ArrayList<>();
        for (int distance = 0; distance <= lastDistance; distance += 2) {
            members.add(Literals.read(peek(distance)));
        }
        emitList(members);
        index += lastDistance + 1;
    }

    private void emitList(List<Literal> members) {
        emit("'" + lists.inverse().computeIfAbsent(members, _ -> lines.size() + 1) + "'", peek(0));
    }

    private void rewriteWord(Token word) {
        Token previous = peek(-2);
        if (!previous.is(".") && (rewriteSeparator(word) || rewriteLiteral(word) || rewriteFunction(word))) {
            return;
        }
        Group group = groups.getFirst();
        boolean isFrameKeyword = group.functionName.equals("over") && Keywords.isFrameKeyword(previous, word, peek(0));
        if (!isFrameKeyword && !Keywords.isKeyword(previous, word, peek(0))) {
            emitName(word.text(), word);
            return;
        }
        supplyFromClause(previous, word);
        group.hasWindowClause |= word.is("window");
        if (word.is("case")) {
            openGroup("", word);
        } else if (word.is("end")) {
            closeGroup(word);
        }
        emit(word.text(), word);
    }

    /** Calcite accepts WHERE and the later clauses of a SELECT only after FROM. */
    private void supplyFromClause(Token previous, Token keyword) {
        Group group = groups.getFirst();
        if (group.lacksFrom
                && keyword.isAnyOf("where", "group", "having", "window", "qualify")
                && !previous.is("within")) {
            emit("from (values (true))", keyword);
            group.lacksFrom = false;
        } else if (keyword.is("select") || (keyword.is("from") && !previous.is("distinct"))) {
            group.lacksFrom = keyword.is("select");
        }
    }

    /** Rewrites a keyword that separates the arguments of the enclosing function. */
    private boolean rewriteSeparator(Token word) {
        Group group = groups.getFirst();
        switch (group.functionName + " " + word.text()) {
            case "cast as", "try_cast as" -> {
                emit(")", word);
                TypeName target = readTypeName();
                emitCast(
                        new TypeName(
                                target.name(),
                                target.parameters(),
                                group.functionName.equals("try_cast"),
                                target.intervalField()),
                        word);
                if (!peek(0).is(")")) {
                    throw peek(0).createSyntaxError();
                }
            }
            case "extract from", "substring from", "position in" -> emit(",", word);
            case "substring for" -> emit(group.hasSeparator ? "," : ", 1,", word);
            case "string_agg order" -> emit(") within group (order", word);
            case "trim from" -> emit(",", word);
            default -> {
                return false;
            }
        }
        group.hasSeparator = true;
        return true;
    }

    private boolean rewriteLiteral(Token word) {
        Token value = peek(0);
        if (word.is("interval")) {
            return rewriteInterval(word);
        }
        if (LITERAL_TYPES.contains(word.text()) && value.kind() == Token.Kind.STRING) {
            index++;
            emitPlaceholder(value);
            emitCast(new TypeName(word.text(), List.of()), word);
            return true;
        }
        if (word.isAnyOf("current_date", "current_timestamp", "localtimestamp") && !value.is("(")) {
            emitName(word.text(), word);
            emit("()", word);
            return true;
        }
        return false;
    }

    private boolean rewriteInterval(Token word) {
        Token value = peek(0);
        boolean hasUnit = peek(1).kind() == Token.Kind.WORD
                && INTERVAL_UNIT.matcher(peek(1).text()).matches();
        if (value.kind() != Token.Kind.STRING && !(value.kind() == Token.Kind.NUMBER && hasUnit)) {
            return false;
        }
        boolean hasField = isIntervalField(peek(1));
        String text = hasUnit && !hasField ? value.text() + " " + peek(1).text() : value.text();
        TypeName type = TypeName.createInterval(hasField ? peek(1).text() : "second");
        index += hasUnit ? 2 : 1;
        if (hasUnit && peek(0).is("(") && peek(2).is(")")) {
            // The precision of the leading field, as in INTERVAL '90' DAY (3), has no effect.
            index += 3;
        }
        emitPlaceholder(new Token(Token.Kind.STRING, text, value.position()));
        emitCast(type, word);
        return true;
    }

    private static boolean isIntervalField(Token token) {
        return token.isAnyOf("year", "month", "day", "hour", "minute", "second");
    }

    private boolean rewriteFunction(Token word) {
        if (!peek(0).is("(") || !word.isAnyOf("cast", "try_cast", "extract", "substring", "position", "trim")) {
            return false;
        }
        index++;
        openGroup(word.text(), word);
        if (word.isAnyOf("cast", "try_cast")) {
            emit("((", word);
            return true;
        }
        emitName(word.is("trim") ? readTrimFunctionName() : word.text(), word);
        emit("(", word);
        if (word.is("extract") && peek(0).kind() == Token.Kind.WORD) {
            Token field = tokens.get(index++);
            emitPlaceholder(new Token(Token.Kind.STRING, field.text(), field.position()));
        }
        return true;
    }

    /** Returns a name such as {@code ltrim}, or {@code ltrim from} if the characters precede the string. */
    private String readTrimFunctionName() {
        String name = peek(0).is("leading") ? "ltrim" : peek(0).is("trailing") ? "rtrim" : "btrim";
        index += peek(0).isAnyOf("leading", "trailing", "both") ? 1 : 0;
        if (peek(0).is("from")) {
            index++;
            return name;
        }
        for (int distance = 0, depth = 0; depth >= 0 && peek(distance).kind() != Token.Kind.END; distance++) {
            if (depth == 0 && peek(distance).is("from") && !peek(distance - 1).is("distinct")) {
                return name + " from";
            }
            depth += peek(distance).is("(") ? 1 : peek(distance).is(")") ? -1 : 0;
        }
        return name;
    }

    private TypeName readTypeName() {
        Token name = peek(0);
        if (!name.isName()) {
            throw name.createSyntaxError();
        }
        if (name.is("interval") && isIntervalField(peek(1))) {
            index += 2;
            return TypeName.createInterval(peek(-1).text());
        }
        String text = name.isAnyOf("char", "character") && peek(1).is("varying") ? "varchar" : name.text();
        index += peek(1).isAnyOf("precision", "varying") ? 2 : 1;
        List<Integer> parameters = new ArrayList<>();
        if (peek(0).is("(")) {
            do {
                if (!peek(1).text().matches("\\d{1,9}")) {
                    throw peek(1).createSyntaxError();
                }
                parameters.add(Integer.valueOf(peek(1).text()));
                index += 2;
            } while (peek(0).is(","));
            if (!peek(0).is(")")) {
                throw peek(0).createSyntaxError();
            }
            index++;
        }
        return new TypeName(text, parameters);
    }

    private void openGroup(String functionName, Token token) {
        if (groups.size() > MAX_NESTING_DEPTH) {
            throw token.position()
                    .createError(
                            ErrorCode.INVALID_SQL,
                            "The query is nested more than " + MAX_NESTING_DEPTH + " levels deep");
        }
        groups.push(new Group(functionName));
    }

    private void closeGroup(Token token) {
        if (groups.size() == 1) {
            throw token.createSyntaxError();
        }
        groups.pop();
    }

    /** Returns the token at {@code distance} from the next unread one; END outside the query. */
    private Token peek(int distance) {
        int position = index + distance;
        return position >= 0 && position < tokens.size() ? tokens.get(position) : tokens.getLast();
    }

    private void emitName(String name, Token token) {
        if (name.isEmpty() || name.indexOf('\n') >= 0 || name.indexOf('\r') >= 0) {
            throw token.position().createError(ErrorCode.INVALID_SQL, "A name is empty or contains a line break");
        }
        emit('"' + name.replace("\"", "\"\"") + '"', token);
    }

    private void emitPlaceholder(Token token) {
        emit(
                "'" + placeholders.computeIfAbsent(Map.entry(token.kind(), token.text()), _ -> lines.size() + 1) + "'",
                token);
    }

    private void emitCast(TypeName target, Token token) {
        lines.add(new Line("[0]", target));
        lineTokens.add(token);
    }

    private void emit(String text, Token token) {
        lines.add(new Line(text, null));
        lineTokens.add(token);
    }
}

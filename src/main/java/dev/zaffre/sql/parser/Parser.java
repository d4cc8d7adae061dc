package dev.zaffre.sql.parser;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.SqlState;
import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.ast.ParsedStatement;
import dev.zaffre.sql.ast.Position;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.Statement;
import dev.zaffre.sql.ast.Statement.Describe;
import dev.zaffre.sql.ast.Statement.Explain;
import dev.zaffre.sql.parser.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * Converts SQL text to syntax trees, by recursive descent with bounded lookahead and therefore in linear time. Its methods throw
 * INVALID_SQL or UNSUPPORTED, and stop on cancellation. The deepest statement needs a thread with {@link #STACK_BYTES}.
 */
public final class Parser {
    public static final long STACK_BYTES = 4 << 20;

    private static final Set<String> UNSUPPORTED_COMMANDS =
            Set.of(("analyze call checkpoint cluster comment do execute import listen load lock notify prepare reassign"
                            + " reindex vacuum")
                    .split(" "));

    private final TokenStream tokens;
    private final SelectParser queries;

    private Parser(String sql, List<SqlExpression> arguments) {
        tokens = new TokenStream(sql);
        queries = new SelectParser(tokens, arguments);
    }

    /** Parses a text that has exactly one statement. */
    public static ParsedStatement parseStatement(String sql) {
        Parser parser = new Parser(sql, List.of());
        ParsedStatement statement = parser.parseTerminatedStatement();
        if (parser.skipSemicolons()) {
            throw parser.tokens.createError("Only one statement is allowed");
        }
        return statement;
    }

    /** Parses any number of statements that are separated by semicolons. */
    public static List<ParsedStatement> parseScript(String sql) {
        Parser parser = new Parser(sql, List.of());
        List<ParsedStatement> statements = new ArrayList<>();
        while (parser.skipSemicolons()) {
            statements.add(parser.parseTerminatedStatement());
        }
        return List.copyOf(statements);
    }

    /** Returns whether the first keyword of {@code sql} is that of a write or COPY. It reads no further. */
    public static boolean startsWriteStatement(String sql) {
        return new Lexer(sql, 0)
                .readToken()
                .isAnyOf(
                        "create",
                        "alter",
                        "drop",
                        "insert",
                        "update",
                        "delete",
                        "truncate",
                        "merge",
                        "refresh",
                        "copy",
                        "grant",
                        "revoke");
    }

    /** Returns the offset after the token at {@code position}. */
    public static int findTokenEnd(Position position) {
        return new Lexer(position.sql(), position.offset()).readToken().endOffset();
    }

    public static SqlExpression parseExpression(String sql) {
        return parseExpression(sql, List.of());
    }

    /** Parses an expression in which {@code $1}, {@code $2} and so on stand for {@code arguments}. */
    public static SqlExpression parseExpression(String sql, List<SqlExpression> arguments) {
        Parser parser = new Parser(sql, arguments);
        SqlExpression expression = parser.queries.getExpressionParser().parseExpression();
        parser.tokens.readText(Kind.END);
        return expression;
    }

    public static List<SqlExpression> parseExpressionList(String sql) {
        Parser parser = new Parser(sql, List.of());
        List<SqlExpression> expressions = parser.tokens.readList(parser.queries.getExpressionParser()::parseExpression);
        parser.tokens.readText(Kind.END);
        return expressions;
    }

    /** Returns whether a statement follows. */
    private boolean skipSemicolons() {
        while (tokens.startsWith(";")) {
            tokens.readToken();
        }
        return tokens.peek().kind() != Kind.END;
    }

    private ParsedStatement parseTerminatedStatement() {
        Position start = tokens.getPosition();
        int commentOffset = tokens.getEndOffset();
        Statement syntax = tokens.accept("explain") ? parseExplain() : parseCommand();
        if (!tokens.isStatementEnd(0)) {
            throw tokens.createSyntaxError();
        }
        String text = tokens.getTextFrom(start);
        String commentedText = start.sql()
                .substring(commentOffset, tokens.getPosition().offset())
                .strip();
        // A session retains both, so equal texts share their characters.
        return new ParsedStatement(
                text,
                commentedText.length() == text.length() ? text : commentedText,
                syntax,
                tokens.takeParameterCount());
    }

    private Statement parseExplain() {
        boolean isAnalyze = tokens.acceptAnyOf("analyze", "analyse") || tokens.accept("(", "analyze", ")");
        if (tokens.startsWith("verbose")
                || (tokens.startsWith("(") && tokens.isIdentifier(1) && !queries.isAtQuery(1))) {
            throw tokens.createUnsupportedError("An option of EXPLAIN other than ANALYZE");
        }
        return new Explain(parseCommand(), isAnalyze);
    }

    private Statement parseCommand() {
        if (tokens.peek().kind() != Kind.WORD || queries.isAtQuery(0)) {
            return queries.parseQuery();
        }
        if (tokens.acceptAnyOf("describe", "desc")) {
            return new Describe(tokens.readQualifiedName());
        }
        if (UNSUPPORTED_COMMANDS.contains(tokens.peek().text())) {
            throw tokens.createUnsupportedError(tokens.peek().text().toUpperCase(Locale.ROOT));
        }
        Identifier keyword = tokens.readLabel();
        Statement statement = new SessionStatementParser(tokens, queries).parseStatement(keyword.text());
        if (statement == null) {
            statement = new WriteStatementParser(tokens, queries).parseStatement(keyword.text());
        }
        if (statement == null) {
            throw keyword.position()
                    .createError(
                            ErrorCode.INVALID_SQL, SqlState.SYNTAX_ERROR, "Syntax error at or near '" + keyword + "'");
        }
        return statement;
    }
}

package dev.zaffre.sql.parser;

import com.google.common.primitives.Ints;
import dev.zaffre.common.Cancellation;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.SqlState;
import dev.zaffre.common.UserText;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.ast.Position;
import dev.zaffre.sql.ast.QualifiedName;
import dev.zaffre.sql.parser.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The unread tokens of a SQL text. It reads names and lists, and enforces the limits of a statement. */
final class TokenStream {
    private static final int MAX_SQL_LENGTH = 1 << 20;
    private static final int MAX_PARAMETER_COUNT = 65_535;
    /** Bounds the parser's recursion, to about 2 MB of stack. */
    private static final int MAX_NESTING_DEPTH = 1_000;
    /** Bounds the recursion of later phases: the parser reads a chain of operators in a loop, but its tree is left-deep. */
    private static final int MAX_TREE_HEIGHT = 10_000;

    /** PostgreSQL's reserved words that give a query its structure. The others, such as {@code user} and {@code desc}, are valid names. */
    private static final Set<String> RESERVED_WORDS = Set.of(
            ("select from where group having order limit offset fetch as on using join inner left right full outer cross"
                            + " natural union intersect except all distinct and or not in is null true false like"
                            + " between symmetric case when then else end with any some only lateral"
                            + " tablesample collate array into")
                    .split(" "));

    private final String sql;
    private final Lexer lexer;
    private final List<Token> lookahead = new ArrayList<>();
    private int endOffset;
    private int nestingDepth;
    private int treeHeight;
    private int parameterCount;
    private boolean hasQuestionMarks;

    TokenStream(String sql) {
        if (sql.length() > MAX_SQL_LENGTH) {
            throw new ZaffreException(
                    ErrorCode.INVALID_SQL,
                    "The query has " + sql.length() + " characters; the maximum is " + MAX_SQL_LENGTH);
        }
        this.sql = sql;
        lexer = new Lexer(sql, 0);
    }

    Token peek() {
        return peek(0);
    }

    Token peek(int distance) {
        while (lookahead.size() <= distance) {
            lookahead.add(lexer.readToken());
        }
        return lookahead.get(distance);
    }

    Token readToken() {
        Cancellation.throwIfCancelled();
        endOffset = peek().endOffset();
        return lookahead.removeFirst();
    }

    String readText(Kind kind) {
        if (peek().kind() != kind) {
            throw createSyntaxError();
        }
        return readToken().text();
    }

    boolean startsWith(String keyword) {
        return peek().is(keyword);
    }

    boolean startsWith(String... keywords) {
        for (int index = 0; index < keywords.length; index++) {
            if (!peek(index).is(keywords[index])) {
                return false;
            }
        }
        return true;
    }

    boolean accept(String keyword) {
        return startsWith(keyword) && readToken().is(keyword);
    }

    /** Consumes the sequence {@code keywords} if it follows, and returns whether it does. */
    boolean accept(String... keywords) {
        if (!startsWith(keywords)) {
            return false;
        }
        for (int index = 0; index < keywords.length; index++) {
            readToken();
        }
        return true;
    }

    boolean acceptAnyOf(String... keywords) {
        return peek().isAnyOf(keywords) && accept(peek().text());
    }

    /** Consumes the keywords that spell the name of one of {@code constants}, and returns that constant. */
    <E extends Enum<E>> @Nullable E acceptConstant(E[] constants) {
        for (E constant : constants) {
            if (accept(constant.name().toLowerCase(Locale.ROOT).split("_"))) {
                return constant;
            }
        }
        return null;
    }

    <E extends Enum<E>> E readConstant(E[] constants) {
        E constant = acceptConstant(constants);
        if (constant == null) {
            throw createSyntaxError();
        }
        return constant;
    }

    void expect(String... keywords) {
        for (String keyword : keywords) {
            if (!accept(keyword)) {
                throw createSyntaxError();
            }
        }
    }

    /** Throws UNSUPPORTED if the sequence {@code keywords} follows. */
    void rejectUnsupported(String... keywords) {
        if (startsWith(keywords)) {
            throw createUnsupportedError(String.join(" ", keywords).toUpperCase(Locale.ROOT));
        }
    }

    boolean isIdentifier(int distance) {
        return peek(distance).isLabel()
                && !RESERVED_WORDS.contains(peek(distance).getKeyword());
    }

    boolean isStatementEnd(int distance) {
        return peek(distance).kind() == Kind.END || peek(distance).is(";");
    }

    Identifier readIdentifier() {
        if (!isIdentifier(0)) {
            throw createSyntaxError();
        }
        return readLabel();
    }

    /** Reads a name that may be a reserved word. */
    Identifier readLabel() {
        if (!peek().isLabel()) {
            throw createSyntaxError();
        }
        return new Identifier(getPosition(), readToken().text());
    }

    QualifiedName readQualifiedName() {
        List<Identifier> parts = new ArrayList<>();
        parts.add(readIdentifier());
        while (startsWith(".") && peek(1).isLabel()) {
            readToken();
            parts.add(readLabel());
        }
        return new QualifiedName(List.copyOf(parts));
    }

    /** Reads an optional list of names in parentheses. */
    List<Identifier> readColumnNames() {
        return startsWith("(") ? readParenthesizedList(this::readIdentifier) : List.of();
    }

    <T> List<T> readList(Supplier<T> elementReader) {
        List<T> elements = new ArrayList<>();
        do {
            elements.add(elementReader.get());
        } while (accept(","));
        return List.copyOf(elements);
    }

    <T> List<T> readParenthesizedList(Supplier<T> elementReader) {
        expect("(");
        List<T> elements = readList(elementReader);
        expect(")");
        return elements;
    }

    /** Reads the value of a setting or option: a word, a string or a signed number. */
    String readOptionValue() {
        if (peek().isLabel() || peek().kind() == Kind.STRING) {
            return readToken().text();
        }
        return (!accept("+") && accept("-") ? "-" : "") + readText(Kind.NUMBER);
    }

    int readParameterIndex() {
        Position position = getPosition();
        String text = readText(Kind.PARAMETER);
        if (parameterCount > 0 && hasQuestionMarks != text.equals("?")) {
            throw position.createError(ErrorCode.INVALID_SQL, "A query cannot have both ? and $n parameters");
        }
        hasQuestionMarks = text.equals("?");
        String digits = hasQuestionMarks ? String.valueOf(parameterCount + 1) : text.substring(1);
        Integer number = Ints.tryParse(digits);
        if (number == null || digits.startsWith("0") || number > MAX_PARAMETER_COUNT) {
            throw position.createError(
                    ErrorCode.INVALID_SQL,
                    "The parameter number is " + digits + ", expected 1 to " + MAX_PARAMETER_COUNT);
        }
        parameterCount = Math.max(parameterCount, number);
        return number - 1;
    }

    /** Returns the highest parameter number since the last call. */
    int takeParameterCount() {
        int count = parameterCount;
        parameterCount = 0;
        return count;
    }

    /** Starts a subtree, and returns the argument of the matching {@link #exitNesting}. */
    int enterNesting() {
        if (++nestingDepth > MAX_NESTING_DEPTH) {
            throw createError("The query is nested more than " + MAX_NESTING_DEPTH + " levels deep");
        }
        int siblingHeight = treeHeight;
        treeHeight = 0;
        return siblingHeight;
    }

    /** Counts a node above everything that the current subtree has so far. */
    void addTreeLevel() {
        if (++treeHeight > MAX_TREE_HEIGHT) {
            throw createError("The query is more complex than a chain of " + MAX_TREE_HEIGHT + " operators");
        }
    }

    void exitNesting(int siblingHeight) {
        nestingDepth--;
        treeHeight = Math.max(treeHeight, siblingHeight);
    }

    Position getPosition() {
        return new Position(sql, peek().offset());
    }

    /** Returns the offset after the last consumed token. */
    int getEndOffset() {
        return endOffset;
    }

    /** Returns the source text from {@code start} to the end of the last consumed token. */
    String getTextFrom(Position start) {
        return sql.substring(start.offset(), endOffset);
    }

    ZaffreException createSyntaxError() {
        return getPosition()
                .createError(
                        ErrorCode.INVALID_SQL,
                        SqlState.SYNTAX_ERROR,
                        peek().kind() == Kind.END
                                ? "Syntax error at the end of the query"
                                : "Syntax error at or near '" + UserText.truncateText(peek().text(), 40) + "'");
    }

    ZaffreException createError(String message) {
        return getPosition().createError(ErrorCode.INVALID_SQL, message);
    }

    ZaffreException createUnsupportedError(String feature) {
        return getPosition().createError(ErrorCode.UNSUPPORTED, feature + " is not supported");
    }
}

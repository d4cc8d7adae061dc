package dev.zaffre.sql.parser;

import com.google.common.primitives.Ints;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits SQL into tokens by PostgreSQL's lexical rules. */
public final class Lexer {
    private static final int MAX_SQL_LENGTH = 1 << 20;
    private static final int MAX_WORD_LENGTH = 255;
    private static final int MAX_PARAMETER_COUNT = 65_535;
    private static final Pattern NUMBER = Pattern.compile("(\\d+\\.?\\d*|\\.\\d+)([eE][+-]?\\d{1,4})?");
    private static final List<String> LONG_SYMBOLS = List.of("::", "<=", ">=", "<>", "!=", "||");

    private final String sql;
    private final Matcher numberMatcher;
    private int offset;
    private int questionMarkCount;
    private boolean hasNumberedParameter;

    private Lexer(String sql) {
        this.sql = sql;
        numberMatcher = NUMBER.matcher(sql);
    }

    /** Returns the tokens of {@code sql} without comments and trailing semicolons. The last one is END. */
    public static List<Token> tokenize(String sql) {
        if (sql.length() > MAX_SQL_LENGTH) {
            throw new ZaffreException(
                    ErrorCode.INVALID_SQL,
                    "The query has " + sql.length() + " characters; the maximum is " + MAX_SQL_LENGTH);
        }
        Lexer lexer = new Lexer(sql);
        List<Token> tokens = new ArrayList<>();
        while (lexer.skipToToken()) {
            tokens.add(lexer.readToken());
        }
        while (!tokens.isEmpty() && tokens.getLast().is(";")) {
            tokens.removeLast();
        }
        tokens.add(new Token(Token.Kind.END, "", new Position(sql, sql.length())));
        return tokens;
    }

    /** Skips white space and comments, and returns whether a token follows. */
    private boolean skipToToken() {
        while (offset < sql.length()) {
            char next = sql.charAt(offset);
            if (Character.isWhitespace(next) || Character.isSpaceChar(next)) {
                offset++;
            } else if (sql.startsWith("--", offset)) {
                while (offset < sql.length() && peek(0) != '\n' && peek(0) != '\r') {
                    offset++;
                }
            } else if (sql.startsWith("/*", offset)) {
                skipBlockComment();
            } else {
                return true;
            }
        }
        return false;
    }

    private void skipBlockComment() {
        Position start = new Position(sql, offset);
        int depth = 0;
        do {
            if (offset >= sql.length()) {
                throw start.createError(ErrorCode.INVALID_SQL, "Unterminated comment");
            }
            int change = sql.startsWith("/*", offset) ? 1 : sql.startsWith("*/", offset) ? -1 : 0;
            depth += change;
            offset += change == 0 ? 1 : 2;
        } while (depth > 0);
    }

    private Token readToken() {
        Position start = new Position(sql, offset);
        char first = Character.toLowerCase(peek(0));
        if (first == '\'' || first == '"') {
            return new Token(first == '"' ? Token.Kind.QUOTED_NAME : Token.Kind.STRING, readQuoted(false), start);
        }
        if ((first == 'e' || first == 'x') && peek(1) == '\'') {
            offset++;
            return new Token(
                    first == 'e' ? Token.Kind.STRING : Token.Kind.BINARY_STRING, readQuoted(first == 'e'), start);
        }
        if (isDigit(first) || (first == '.' && isDigit(peek(1)))) {
            return readNumber(start);
        }
        if (first == '?' || (first == '$' && isDigit(peek(1)))) {
            return readParameter(start);
        }
        if (isWordStart(first)) {
            while (isWordStart(peek(0)) || isDigit(peek(0)) || peek(0) == '$') {
                offset++;
            }
            return new Token(Token.Kind.WORD, getWord(start).toLowerCase(Locale.ROOT), start);
        }
        if (first == ',') {
            offset++;
            return new Token(Token.Kind.SYMBOL, ",", start);
        }
        offset += LONG_SYMBOLS.contains("" + first + peek(1)) ? 2 : 1;
        return new Token(Token.Kind.SYMBOL, getWord(start), start);
    }

    private Token readNumber(Position start) {
        Matcher matcher = numberMatcher.region(offset, sql.length());
        offset = matcher.lookingAt() ? matcher.end() : offset + 1;
        if (isWordStart(peek(0)) || isDigit(peek(0))) {
            throw start.createError(ErrorCode.INVALID_SQL, "Invalid number '" + getWord(start) + peek(0) + "'");
        }
        return new Token(Token.Kind.NUMBER, getWord(start), start);
    }

    private Token readParameter(Position start) {
        boolean isNumbered = sql.charAt(offset++) == '$';
        hasNumberedParameter |= isNumbered;
        String number = isNumbered ? readNumber(new Position(sql, offset)).text() : String.valueOf(++questionMarkCount);
        if (hasNumberedParameter && questionMarkCount > 0) {
            throw start.createError(ErrorCode.INVALID_SQL, "A query cannot have both ? and $n parameters");
        }
        Integer value = Ints.tryParse(number);
        if (value == null || number.startsWith("0") || value > MAX_PARAMETER_COUNT) {
            throw start.createError(
                    ErrorCode.INVALID_SQL,
                    "The parameter number is " + number + ", expected 1 to " + MAX_PARAMETER_COUNT);
        }
        return new Token(Token.Kind.PARAMETER, "$" + number, start);
    }

    private String getWord(Position start) {
        if (offset - start.offset() > MAX_WORD_LENGTH) {
            throw start.createError(
                    ErrorCode.INVALID_SQL, "A name or number has more than " + MAX_WORD_LENGTH + " characters");
        }
        return sql.substring(start.offset(), offset);
    }

    private String readQuoted(boolean backslashEscapes) {
        Position start = new Position(sql, offset);
        char quote = sql.charAt(offset++);
        StringBuilder content = new StringBuilder();
        while (offset < sql.length()) {
            char next = sql.charAt(offset++);
            if (next == quote && peek(0) != quote) {
                return content.toString();
            }
            offset += next == quote ? 1 : 0;
            content.append(next == '\\' && backslashEscapes ? readEscape() : next);
        }
        throw start.createError(ErrorCode.INVALID_SQL, "Unterminated " + (quote == '"' ? "quoted name" : "string"));
    }

    private char readEscape() {
        char escaped = peek(0);
        if (isDigit(escaped) || "xuU".indexOf(escaped) >= 0) {
            throw new Position(sql, offset)
                    .createError(ErrorCode.UNSUPPORTED, "Numeric escapes in strings are not supported");
        }
        offset++;
        int index = "bfnrt".indexOf(escaped);
        return index < 0 ? escaped : "\b\f\n\r\t".charAt(index);
    }

    private char peek(int distance) {
        return offset + distance < sql.length() ? sql.charAt(offset + distance) : '\0';
    }

    private static boolean isDigit(char character) {
        return character >= '0' && character <= '9';
    }

    private static boolean isWordStart(char character) {
        return character == '_'
                || Character.isLetter(character)
                || (character > 127 && !Character.isSpaceChar(character));
    }
}

package dev.zaffre.sql.parser;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.SqlState;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.sql.ast.Position;
import dev.zaffre.sql.parser.Token.Kind;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits SQL into tokens by PostgreSQL's lexical rules. */
final class Lexer {
    private static final int MAX_WORD_LENGTH = 255;
    private static final Pattern NUMBER = Pattern.compile("(\\d+\\.?\\d*|\\.\\d+)([eE][+-]?\\d{1,4})?");
    private static final Pattern DOLLAR_QUOTE = Pattern.compile("\\$([\\p{L}_][\\p{L}\\d_]*+)?\\$");
    private static final Pattern NUMERIC_ESCAPE =
            Pattern.compile("[0-7]{1,3}|x\\p{XDigit}{1,2}|u\\p{XDigit}{4}|U\\p{XDigit}{8}");
    private static final Pattern STRING_CONTINUATION = Pattern.compile("[ \\t]*+[\\r\\n]\\s*+'");
    /** Each symbol precedes its own prefixes. */
    private static final List<String> LONG_SYMBOLS =
            List.of("!~~* !~~ !~* ~~* ->> #>> #> :: <= >= <> != || !~ ~* ~~ -> << >> @> <@ &&".split(" "));

    private final String sql;
    private final Matcher numberMatcher;
    private int offset;
    private int tokenOffset;
    private boolean isUnterminated;

    Lexer(String sql, int offset) {
        this.offset = offset;
        this.sql = sql;
        numberMatcher = NUMBER.matcher(sql);
    }

    /** Returns the next token, or END. After an error, reading continues behind the invalid token. */
    Token readToken() {
        skipSpaceAndComments();
        tokenOffset = offset;
        if (offset == sql.length()) {
            return createToken(Kind.END, "");
        }
        char first = Character.toLowerCase(peekCharacter(0));
        if (first == '"') {
            return readQuotedName();
        }
        if (first == '\'' || ("enx".indexOf(first) >= 0 && peekCharacter(1) == '\'')) {
            offset += first == '\'' ? 0 : 1;
            return first == 'x' ? readBinaryString() : createToken(Kind.STRING, readQuoted(first == 'e'));
        }
        if (isDigit(first) || (first == '.' && isDigit(peekCharacter(1)))) {
            return readNumber(Kind.NUMBER);
        }
        if (isWordStart(first)) {
            while (isWordStart(peekCharacter(0)) || isDigit(peekCharacter(0)) || peekCharacter(0) == '$') {
                offset++;
            }
            return createToken(Kind.WORD, getSourceText().toLowerCase(Locale.ROOT));
        }
        if (first == '$' && skipMatch(DOLLAR_QUOTE.matcher(sql))) {
            return readDollarQuoted(getSourceText());
        }
        offset++;
        if (first == '$' && isDigit(peekCharacter(0))) {
            return readNumber(Kind.PARAMETER);
        }
        return first == '?' ? createToken(Kind.PARAMETER, "?") : readSymbol(first);
    }

    /** Returns the offset of the last token, even an invalid one. */
    int getTokenOffset() {
        return tokenOffset;
    }

    /** Returns the offset behind the last token, even an invalid one. */
    int getOffset() {
        return offset;
    }

    /** Returns whether the text has ended inside a comment, string or quoted name. */
    boolean isUnterminated() {
        return isUnterminated;
    }

    private void skipSpaceAndComments() {
        while (offset < sql.length()) {
            char next = sql.charAt(offset);
            if (Character.isWhitespace(next) || Character.isSpaceChar(next)) {
                offset++;
            } else if (sql.startsWith("--", offset)) {
                while (offset < sql.length() && peekCharacter(0) != '\n' && peekCharacter(0) != '\r') {
                    offset++;
                }
            } else if (sql.startsWith("/*", offset)) {
                skipBlockComment();
            } else {
                return;
            }
        }
    }

    private void skipBlockComment() {
        tokenOffset = offset;
        int depth = 0;
        do {
            if (offset >= sql.length()) {
                throw createUnterminatedError("comment");
            }
            int change = sql.startsWith("/*", offset) ? 1 : sql.startsWith("*/", offset) ? -1 : 0;
            depth += change;
            offset += change == 0 ? 1 : 2;
        } while (depth > 0);
    }

    private Token readSymbol(char first) {
        for (String symbol : LONG_SYMBOLS) {
            if (symbol.charAt(0) == first && sql.startsWith(symbol, tokenOffset)) {
                offset = tokenOffset + symbol.length();
                return createToken(Kind.SYMBOL, symbol.equals("!=") ? "<>" : symbol);
            }
        }
        return createToken(Kind.SYMBOL, String.valueOf(first));
    }

    private Token readNumber(Kind kind) {
        if (!skipMatch(numberMatcher) || isWordStart(peekCharacter(0)) || isDigit(peekCharacter(0))) {
            throw createError("Invalid number '" + getSourceText() + peekCharacter(0) + "'");
        }
        return createToken(kind, getSourceText());
    }

    private Token readQuotedName() {
        String name = readQuoted(/* hasEscapes= */ false);
        if (name.isEmpty()) {
            throw createError("A name is empty");
        }
        return createToken(Kind.QUOTED_NAME, name);
    }

    private Token readBinaryString() {
        String digits = readQuoted(/* hasEscapes= */ false);
        if (digits.length() % 2 != 0 || !digits.chars().allMatch(HexFormat::isHexDigit)) {
            throw createError("A binary string must have an even number of hexadecimal digits");
        }
        return createToken(Kind.BINARY_STRING, digits);
    }

    private Token readDollarQuoted(String delimiter) {
        int contentEnd = sql.indexOf(delimiter, offset);
        if (contentEnd < 0) {
            throw createUnterminatedError("string");
        }
        String content = sql.substring(offset, contentEnd);
        offset = contentEnd + delimiter.length();
        return createToken(Kind.STRING, content);
    }

    private String readQuoted(boolean hasEscapes) {
        char quote = sql.charAt(offset++);
        StringBuilder content = new StringBuilder();
        boolean isValid = true;
        while (offset < sql.length()) {
            char next = sql.charAt(offset++);
            if (next == '\\' && hasEscapes) {
                isValid &= appendEscape(content);
            } else if (next != quote || peekCharacter(0) == quote) {
                content.append(next);
                offset += next == quote ? 1 : 0;
            } else if (quote == '"'
                    || !Character.isWhitespace(peekCharacter(0))
                    || !skipMatch(STRING_CONTINUATION.matcher(sql))) {
                if (hasEscapes && !(isValid && UTF_8.newEncoder().canEncode(content))) {
                    throw createError("The string has an invalid escape; write a character above 127 as \\uXXXX");
                }
                return content.toString();
            }
        }
        throw createUnterminatedError(quote == '"' ? "quoted name" : "string");
    }

    /** Decodes the characters after a backslash, and returns whether they are valid. */
    private boolean appendEscape(StringBuilder content) {
        int startOffset = offset;
        char first = peekCharacter(0);
        boolean isUnicode = first == 'u' || first == 'U';
        if (!skipMatch(NUMERIC_ESCAPE.matcher(sql))) {
            offset++;
            int index = "bfnrt".indexOf(first);
            content.append(index < 0 ? first : "\b\f\n\r\t".charAt(index));
            return !isUnicode;
        }
        long codePoint = isDigit(first)
                ? Long.parseLong(sql, startOffset, offset, 8)
                : Long.parseLong(sql, startOffset + 1, offset, 16);
        if (codePoint == 0 || codePoint > (isUnicode ? Character.MAX_CODE_POINT : Byte.MAX_VALUE)) {
            return false;
        }
        content.appendCodePoint((int) codePoint);
        return true;
    }

    private boolean skipMatch(Matcher matcher) {
        boolean matches = matcher.region(offset, sql.length()).lookingAt();
        offset = matches ? matcher.end() : offset;
        return matches;
    }

    private String getSourceText() {
        if (offset - tokenOffset > MAX_WORD_LENGTH) {
            throw createError("A name or number has more than " + MAX_WORD_LENGTH + " characters");
        }
        return sql.substring(tokenOffset, offset);
    }

    private Token createToken(Kind kind, String text) {
        return new Token(kind, text, tokenOffset, offset);
    }

    private ZaffreException createUnterminatedError(String tokenName) {
        isUnterminated = true;
        offset = sql.length();
        return createError("Unterminated " + tokenName);
    }

    private ZaffreException createError(String message) {
        return new Position(sql, tokenOffset).createError(ErrorCode.INVALID_SQL, SqlState.SYNTAX_ERROR, message);
    }

    private char peekCharacter(int distance) {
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

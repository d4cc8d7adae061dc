package dev.zaffre.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;

/** Validates text from users, and makes it safe and short enough for a message or one line of a log. */
public final class UserText {
    private UserText() {}

    /**
     * Decodes {@code bytes}, or throws INVALID_REQUEST with a message that starts with {@code subject}. Replacing a
     * malformed sequence would make different strings equal.
     */
    public static String decodeUtf8(byte[] bytes, String subject) {
        ByteBuffer input = ByteBuffer.wrap(bytes);
        try {
            return UTF_8.newDecoder().decode(input).toString();
        } catch (CharacterCodingException e) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "%s is not valid UTF-8: byte 0x%02x at offset %d"
                            .formatted(subject, bytes[input.position()], input.position()),
                    e);
        }
    }

    /** Throws INVALID_REQUEST if {@code text} has an unpaired surrogate, which UTF-8 cannot encode. */
    public static void requireUnicode(String text, String subject) {
        if (!UTF_8.newEncoder().canEncode(text)) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST, subject + " is not valid Unicode: it has an unpaired surrogate");
        }
    }

    /** Returns at most {@code maxLength} code points of {@code text}, and "..." if it has more. */
    public static String truncateText(String text, int maxLength) {
        if (text.length() <= maxLength || text.codePointCount(0, text.length()) <= maxLength) {
            return text;
        }
        return text.substring(0, text.offsetByCodePoints(0, maxLength)) + "...";
    }

    /** Returns the truncated text as a JSON string of printable ASCII characters. */
    public static String quoteText(String text, int maxLength) {
        StringBuilder quoted = new StringBuilder("\"");
        truncateText(text, maxLength).chars().forEach(character -> {
            switch (character) {
                case '"', '\\' -> quoted.append('\\').append((char) character);
                case '\n' -> quoted.append("\\n");
                default -> {
                    boolean isPrintable = character >= ' ' && character <= '~';
                    quoted.append(isPrintable ? Character.toString(character) : "\\u%04x".formatted(character));
                }
            }
        });
        return quoted.append('"').toString();
    }
}

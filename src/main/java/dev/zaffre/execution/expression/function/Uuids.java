package dev.zaffre.execution.expression.function;

import com.google.common.base.CharMatcher;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.UUID;
import java.util.regex.Pattern;

/** Converts UUIDs between their 16 bytes and text. */
public final class Uuids {
    private static final Pattern CANONICAL_TEXT = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
    private static final String DIGIT_GROUPS = "(\\p{XDigit}{4}-?){7}\\p{XDigit}{4}";
    private static final Pattern TEXT = Pattern.compile(DIGIT_GROUPS + "|\\{" + DIGIT_GROUPS + "}");

    private Uuids() {}

    public static boolean isCanonicalText(String text) {
        return CANONICAL_TEXT.matcher(text).matches();
    }

    /** Returns the canonical form of {@code text}, or throws IllegalArgumentException. */
    public static String normalizeText(String text) {
        return formatBytes(parseText(text));
    }

    /** Accepts PostgreSQL's spellings: optional braces, and an optional hyphen after each group of four digits. */
    static byte[] parseText(String text) {
        if (!TEXT.matcher(text).matches()) {
            throw new IllegalArgumentException("The text is not a UUID");
        }
        return HexFormat.of().parseHex(CharMatcher.anyOf("{-}").removeFrom(text));
    }

    static String formatBytes(byte[] bytes) {
        checkLength(bytes.length);
        ByteBuffer words = ByteBuffer.wrap(bytes);
        return new UUID(words.getLong(), words.getLong()).toString();
    }

    static void checkLength(int byteCount) {
        if (byteCount != Type.UUID.precision()) {
            throw new ZaffreException(ErrorCode.INVALID_VALUE, "A UUID has 16 bytes, not " + byteCount);
        }
    }
}

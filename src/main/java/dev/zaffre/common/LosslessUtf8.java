package dev.zaffre.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;

/**
 * Converts any bytes to a String and back, because a stored VARCHAR need not be UTF-8. Each byte outside a valid sequence becomes one
 * of the unpaired surrogates U+DC80 to U+DCFF, which valid UTF-8 never gives.
 */
public final class LosslessUtf8 {
    private static final char FIRST_ESCAPE = 0xDC80;
    private static final char LAST_ESCAPE = 0xDCFF;
    private static final char REPLACEMENT_CHARACTER = 0xFFFD;

    private LosslessUtf8() {}

    public static String decodeBytes(byte[] bytes) {
        String text = new String(bytes, UTF_8);
        if (text.indexOf(REPLACEMENT_CHARACTER) < 0) {
            return text;
        }
        CharsetDecoder decoder = UTF_8.newDecoder();
        ByteBuffer input = ByteBuffer.wrap(bytes);
        CharBuffer output = CharBuffer.allocate(bytes.length);
        while (decoder.decode(input, output, /* endOfInput= */ true).isError()) {
            output.put((char) (FIRST_ESCAPE | Byte.toUnsignedInt(input.get())));
        }
        return output.flip().toString();
    }

    public static byte[] encodeText(String text) {
        int escapeIndex = findEscape(text, 0);
        if (escapeIndex < 0) {
            return text.getBytes(UTF_8);
        }
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        int startIndex = 0;
        while (escapeIndex >= 0) {
            output.writeBytes(text.substring(startIndex, escapeIndex).getBytes(UTF_8));
            output.write(text.charAt(escapeIndex));
            startIndex = escapeIndex + 1;
            escapeIndex = findEscape(text, startIndex);
        }
        output.writeBytes(text.substring(startIndex).getBytes(UTF_8));
        return output.toByteArray();
    }

    /** Returns whether {@code text} stands for valid UTF-8. */
    public static boolean isUtf8(String text) {
        return findEscape(text, 0) < 0;
    }

    private static int findEscape(String text, int startIndex) {
        for (int index = startIndex; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character >= FIRST_ESCAPE
                    && character <= LAST_ESCAPE
                    && (index == 0 || !Character.isHighSurrogate(text.charAt(index - 1)))) {
                return index;
            }
        }
        return -1;
    }
}

package dev.zaffre.lookup.redis;

import io.lettuce.core.RedisException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads the MessagePack that a script's {@code cmsgpack.pack} writes for arrays, integers, strings and false. */
final class MessagePackReader {
    private static final int FIXED_ARRAY = 0x90;
    private static final int FIXED_STRING = 0xa0;
    private static final int FALSE = 0xc2;
    private static final int UINT8 = 0xcc;
    private static final int UINT16 = 0xcd;
    private static final int UINT32 = 0xce;
    private static final int UINT64 = 0xcf;
    private static final int STRING8 = 0xd9;
    private static final int STRING16 = 0xda;
    private static final int STRING32 = 0xdb;
    private static final int ARRAY16 = 0xdc;
    private static final int ARRAY32 = 0xdd;
    private static final int FIXED_NEGATIVE_INTEGER = 0xe0;

    private final ByteBuffer input;

    /** Each string is returned in this view of the input. */
    private final ByteBuffer string;

    MessagePackReader(ByteBuffer message) {
        input = message.slice();
        string = input.slice();
    }

    boolean hasMore() {
        return input.hasRemaining();
    }

    /** Returns whether the next element is an integer from -32 on. */
    boolean isInteger() {
        int format = peekFormat();
        return format < 0x80 || format >= FIXED_NEGATIVE_INTEGER || (format >= UINT8 && format <= UINT64);
    }

    /** Requires {@link #isInteger}. */
    long readInteger() {
        byte format = input.get();
        return switch (Byte.toUnsignedInt(format)) {
            case UINT8 -> Byte.toUnsignedInt(input.get());
            case UINT16 -> input.getChar();
            case UINT32 -> Integer.toUnsignedLong(input.getInt());
            case UINT64 -> input.getLong();
            default -> format;
        };
    }

    /** Moves to the first element if an array is next. */
    void skipArrayHeader() {
        int format = peekFormat();
        int length = format == ARRAY32 ? 5 : format == ARRAY16 ? 3 : (format & 0xf0) == FIXED_ARRAY ? 1 : 0;
        input.position(input.position() + length);
    }

    /** Returns a buffer that is valid until the next call, or null for false. */
    @Nullable
    ByteBuffer readString() {
        int format = Byte.toUnsignedInt(input.get());
        if (format == FALSE) {
            return null;
        }
        int length = switch (format) {
            case STRING8 -> Byte.toUnsignedInt(input.get());
            case STRING16 -> input.getChar();
            case STRING32 -> input.getInt();
            default -> {
                if ((format & 0xe0) != FIXED_STRING) {
                    throw new RedisException("a script's reply has the format " + format + "; expected a string");
                }
                yield format - FIXED_STRING;
            }
        };
        int start = input.position();
        input.position(start + length);
        return string.limit(start + length).position(start);
    }

    private int peekFormat() {
        return Byte.toUnsignedInt(input.get(input.position()));
    }
}

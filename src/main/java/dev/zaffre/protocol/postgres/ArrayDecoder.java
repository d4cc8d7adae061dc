package dev.zaffre.protocol.postgres;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.common.ArrayText;
import dev.zaffre.common.SqlState;
import dev.zaffre.storage.postgres.ParameterDecoder;
import dev.zaffre.storage.postgres.PostgresException;
import dev.zaffre.storage.postgres.PostgresType;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes a parameter that is an array of one dimension. */
final class ArrayDecoder {
    private static final int MAX_VALUE_COUNT = 65_535;

    private ArrayDecoder() {}

    static List<@Nullable Object> decodeArray(
            int index, PostgresType elementType, boolean isBinary, ByteBuffer bytes, ZoneId zone) {
        String subject = "Parameter $" + (index + 1);
        List<@Nullable Object> values = new ArrayList<>();
        try {
            for (ByteBuffer element : isBinary
                    ? splitBinary(bytes.duplicate(), elementType)
                    : splitText(ParameterDecoder.decodeUtf8(bytes, subject))) {
                values.add(
                        element == null
                                ? null
                                : ParameterDecoder.decodeValue(index, elementType.getOid(), isBinary, element, zone));
            }
            return values;
        } catch (IllegalArgumentException | IndexOutOfBoundsException | BufferUnderflowException e) {
            throw ParameterDecoder.createFormatError(subject + " is not a valid array of one dimension", isBinary, e);
        }
    }

    static void checkValueCount(int valueCount) {
        if (valueCount > MAX_VALUE_COUNT) {
            throw new PostgresException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "A statement has more than " + MAX_VALUE_COUNT + " parameters and array elements");
        }
    }

    private static List<@Nullable ByteBuffer> splitText(String text) {
        List<@Nullable ByteBuffer> elements = new ArrayList<>();
        ArrayText.readElements(text, element -> {
            elements.add(element == null ? null : UTF_8.encode(element));
            checkValueCount(elements.size());
        });
        return elements;
    }

    /** The header has the dimension count, a flag for NULLs, the element type, and each dimension's size and origin. */
    private static List<@Nullable ByteBuffer> splitBinary(ByteBuffer input, PostgresType elementType) {
        int dimensionCount = input.getInt(0);
        checkArgument(dimensionCount == 0
                || (dimensionCount == 1 && input.getInt(2 * Integer.BYTES) == elementType.getOid()));
        int elementCount = dimensionCount == 0 ? 0 : input.getInt(3 * Integer.BYTES);
        checkValueCount(elementCount);
        if (elementCount > 0 && input.getInt(4 * Integer.BYTES) != 1) {
            throw new PostgresException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "An array parameter has the lower bound " + input.getInt(4 * Integer.BYTES) + ", expected 1");
        }
        input.position((3 + 2 * dimensionCount) * Integer.BYTES);
        List<@Nullable ByteBuffer> elements = new ArrayList<>();
        while (elements.size() < elementCount) {
            int length = input.getInt();
            elements.add(length == -1 ? null : input.slice(input.position(), length));
            input.position(input.position() + Math.max(0, length));
        }
        checkArgument(!input.hasRemaining());
        return elements;
    }
}

package dev.zaffre.execution.expression.function;

import dev.zaffre.columnar.Interval;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Vector;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The arguments and the result memory of one call of a {@link Kernel}.
 *
 * @param nulls the rows at which any argument is NULL; absent if there are none
 * @param output uninitialized space for {@code rowCount} values
 * @param scratch the owner of {@code output} and of the bytes of new strings
 */
public record Invocation(
        List<Vector> arguments, int rowCount, @Nullable Buffer nulls, Buffer output, ScratchVector scratch) {
    static final int MAX_STRING_LENGTH = 1 << 30;

    public Vector getArgument(int argumentIndex) {
        return arguments.get(argumentIndex);
    }

    public boolean isNull(int row) {
        return nulls != null && nulls.getByte(row) != 0;
    }

    void setInt128(int row, long low, long high) {
        output.setLong(2L * row, low);
        output.setLong(2L * row + 1, high);
    }

    void setInterval(int row, Interval interval) {
        setInt128(row, interval.getLowWord(), interval.getLength());
    }

    /** Sets the result to a string that outlives the call, such as a part of an argument. */
    public void setString(int row, long address, long length) {
        output.setLong(2L * row, address);
        output.setLong(2L * row + 1, length);
    }

    public void setString(int row, byte[] bytes) {
        NativeMemory.copyFromArray(bytes, 0, allocateString(row, bytes.length), bytes.length);
    }

    /** Sets the result to a new string of {@code length} bytes, and returns the address to write them to. */
    long allocateString(int row, long length) {
        checkStringLength(length);
        long address = scratch.allocateStringBytes(length);
        setString(row, address, length);
        return address;
    }

    static void checkStringLength(long length) {
        if (length > MAX_STRING_LENGTH) {
            throw new ZaffreException(
                    ErrorCode.INVALID_VALUE, "A string of length " + length + " exceeds the maximum of 1GB");
        }
    }
}

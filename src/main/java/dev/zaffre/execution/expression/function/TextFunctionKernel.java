package dev.zaffre.execution.expression.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Vector;
import dev.zaffre.common.Cancellation;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.UserText;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.expression.text.TextFunction;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.plan.Expression.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** TEXT_FUNCTION. */
record TextFunctionKernel(TextFunction function) implements Kernel {
    static Kernel create(Call call) {
        String name = Kernels.getLiteralText(call, call.arguments().size() - 1);
        return HeapCopyingKernel.wrapParser(new TextFunctionKernel(TextFunction.valueOf(name)));
    }

    @Override
    public void apply(Invocation invocation) {
        Buffer nulls = getResultNulls(invocation);
        for (int row = 0; row < invocation.rowCount(); row++) {
            Object result = invocation.isNull(row) ? null : computeResult(invocation, row);
            nulls.setByte(row, (byte) (result == null ? 1 : 0));
            if (result instanceof TextFunction.JoinedText text) {
                writeJoinedText(text, invocation, row);
            } else if (invocation.scratch().getType().getLayout() == Layout.STRING) {
                invocation.setString(row, Objects.toString(result, "").getBytes(UTF_8));
            } else {
                invocation
                        .output()
                        .setLong(row, result instanceof Integer number ? number : Boolean.TRUE.equals(result) ? 1 : 0);
            }
        }
    }

    @Override
    public Buffer getResultNulls(Invocation invocation) {
        return invocation.scratch().prepareNulls(invocation.rowCount());
    }

    private static void writeJoinedText(TextFunction.JoinedText text, Invocation invocation, int row) {
        byte[] delimiter = text.delimiter().getBytes(UTF_8);
        long length = (long) delimiter.length * Math.max(0, text.parts().size() - 1);
        for (String part : text.parts()) {
            length += part.getBytes(UTF_8).length;
            Invocation.checkStringLength(length);
        }
        long address = invocation.allocateString(row, length);
        for (int index = 0; index < 2 * text.parts().size() - 1; index++) {
            byte[] bytes = index % 2 == 0 ? text.parts().get(index / 2).getBytes(UTF_8) : delimiter;
            NativeMemory.copyFromArray(bytes, 0, address, bytes.length);
            address += bytes.length;
        }
    }

    private @Nullable Object computeResult(Invocation invocation, int row) {
        // A constant argument may have megabytes, so the size of a batch does not bound its time.
        Cancellation.throwIfCancelled();
        List<String> arguments = new ArrayList<>();
        for (Vector argument :
                invocation.arguments().subList(0, invocation.arguments().size() - 1)) {
            arguments.add(
                    argument.getLayout() == Layout.STRING
                            ? Utf8.decode(argument, row)
                            : Long.toString(argument.getLong(row)));
        }
        try {
            return function.apply(arguments);
        } catch (IllegalArgumentException e) {
            throw new ZaffreException(
                    ErrorCode.INVALID_VALUE, UserText.truncateText(String.valueOf(e.getMessage()), 200), e);
        }
    }
}

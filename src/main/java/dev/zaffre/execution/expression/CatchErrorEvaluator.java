package dev.zaffre.execution.expression;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Strings;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.SqlState;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.expression.function.Invocation;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** CATCH_ERROR, whose result is an error code, a message and a SQLSTATE. If a row fails, those of its batch are tried one by one. */
record CatchErrorEvaluator(SubsetEvaluator operand, ScratchVector scratch) implements Evaluator {
    /** The errors that a row's values cause, unlike a cancellation or a lack of memory. */
    private static final Set<ErrorCode> CAUGHT_CODES =
            Set.of(ErrorCode.INVALID_VALUE, ErrorCode.ARITHMETIC_ERROR, ErrorCode.UNSUPPORTED);

    /** A node of cluster version 11 writes no SQLSTATE, and shows that of another as a part of the message. */
    private static final Pattern ERROR_TEXT =
            Pattern.compile("(\\w+) (.*?)(?: \\(SQLSTATE (\\w{5})\\))?", Pattern.DOTALL);

    /** The kernel of RETHROW_ERROR. */
    static void rethrowError(Invocation invocation) {
        for (int row = 0; row < invocation.rowCount(); row++) {
            if (!invocation.isNull(row)) {
                Matcher parts =
                        ERROR_TEXT.matcher((String) requireNonNull(JavaValues.get(invocation.getArgument(0), row)));
                checkState(parts.matches());
                throw new ZaffreException(
                        ErrorCode.valueOf(parts.group(1)), SqlState.findByCode(parts.group(3)), parts.group(2));
            }
            invocation.output().setLong(row, 0);
        }
    }

    @Override
    public Vector evaluate(Batch batch) {
        Buffer values = scratch.prepareValues(batch.rowCount());
        Buffer nulls = scratch.prepareNulls(batch.rowCount());
        boolean hasError = findError(batch) != null;
        for (int row = 0; row < batch.rowCount(); row++) {
            byte[] error = hasError ? findError(operand.subset().gather(batch, new int[] {row}, 1)) : null;
            long address = Strings.EMPTY_ADDRESS;
            if (error != null) {
                address = scratch.allocateStringBytes(error.length);
                NativeMemory.copyFromArray(error, 0, address, error.length);
            }
            values.setLong(2L * row, address);
            values.setLong(2L * row + 1, error == null ? 0 : error.length);
            nulls.setByte(row, (byte) (error == null ? 1 : 0));
        }
        return new Vector(Type.VARCHAR, values, nulls, null);
    }

    private byte @Nullable [] findError(Batch rows) {
        try {
            operand.evaluator().evaluate(rows);
            return null;
        } catch (ZaffreException e) {
            if (!CAUGHT_CODES.contains(e.getCode())) {
                throw e;
            }
            return (e.getCode() + " " + e.getMessage() + " (SQLSTATE "
                            + e.getSqlState().getCode() + ")")
                    .getBytes(UTF_8);
        }
    }
}

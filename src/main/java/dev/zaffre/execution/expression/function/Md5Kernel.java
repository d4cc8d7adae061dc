package dev.zaffre.execution.expression.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;

/** MD5. */
final class Md5Kernel implements Kernel {
    @Override
    @SuppressWarnings("deprecation") // The function is defined by this algorithm, and serves no security purpose.
    public void apply(Invocation invocation) {
        Vector strings = invocation.getArgument(0);
        for (int row = 0; row < invocation.rowCount(); row++) {
            if (!invocation.isNull(row)) {
                Buffer bytes = new Buffer(strings.getStringAddress(row), strings.getStringLength(row));
                invocation.setString(
                        row,
                        Hashing.md5().hashBytes(bytes.asByteBuffer()).toString().getBytes(UTF_8));
            }
        }
    }
}

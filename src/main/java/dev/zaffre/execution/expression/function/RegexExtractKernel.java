package dev.zaffre.execution.expression.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import dev.zaffre.memory.Buffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** REGEXP_EXTRACT. */
final class RegexExtractKernel implements Kernel {
    private final Pattern pattern;

    RegexExtractKernel(String text) {
        pattern = RegexKernel.compilePattern(text);
    }

    @Override
    public void apply(Invocation invocation) {
        Buffer nulls = getResultNulls(invocation);
        for (int row = 0; row < invocation.rowCount(); row++) {
            String match = invocation.isNull(row) ? null : findMatch(Utf8.decode(invocation.getArgument(0), row));
            nulls.setByte(row, (byte) (match == null ? 1 : 0));
            invocation.setString(row, Objects.requireNonNullElse(match, "").getBytes(UTF_8));
        }
    }

    @Override
    public Buffer getResultNulls(Invocation invocation) {
        return invocation.scratch().prepareNulls(invocation.rowCount());
    }

    private @Nullable String findMatch(String text) {
        Matcher matcher = pattern.matcher(text);
        return matcher.find() ? matcher.group(Math.min(1, matcher.groupCount())) : null;
    }
}

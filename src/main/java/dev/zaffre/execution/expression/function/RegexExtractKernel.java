package dev.zaffre.execution.expression.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.re2j.Matcher;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression.Call;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** REGEXP_EXTRACT. */
final class RegexExtractKernel implements Kernel {
    private final RegexPattern pattern;

    private final int groupIndex;

    RegexExtractKernel(Call call, MemoryContext memory) {
        pattern = new RegexPattern(Kernels.getLiteralText(call, 1), memory);
        long group = call.arguments().size() > 2
                ? Long.parseLong(Kernels.getLiteralText(call, 2))
                : Math.min(1, pattern.getGroupCount());
        if (group < 0 || group > pattern.getGroupCount()) {
            throw pattern.createError("it has no group " + group);
        }
        groupIndex = (int) group;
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
        Matcher matcher = pattern.createMatcher(text);
        return pattern.findMatch(matcher, 0) ? matcher.group(groupIndex) : null;
    }
}

package dev.zaffre.execution.expression.function;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.zaffre.columnar.Vector;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;

/** REGEXP_LIKE. RE2 matches in linear time, so that no pattern can hold an execution thread by backtracking. */
final class RegexKernel implements Kernel {
    private final Pattern pattern;

    RegexKernel(String text) {
        pattern = compilePattern(text);
    }

    static Pattern compilePattern(String text) {
        try {
            return Pattern.compile(text, Pattern.DOTALL);
        } catch (PatternSyntaxException e) {
            throw new ZaffreException(
                    ErrorCode.INVALID_VALUE, "Invalid regular expression '" + text + "': " + e.getDescription(), e);
        }
    }

    @Override
    public void apply(Invocation invocation) {
        Vector strings = invocation.getArgument(0);
        for (int row = 0; row < invocation.rowCount(); row++) {
            invocation
                    .output()
                    .setLong(row, pattern.matcher(Utf8.decode(strings, row)).find() ? 1 : 0);
        }
    }
}

package dev.zaffre.execution.expression.function;

import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.MemoryContext;

/** REGEXP_LIKE. RE2 matches in linear time, so that no pattern can hold an execution thread by backtracking. */
final class RegexKernel implements Kernel {
    private final RegexPattern pattern;

    RegexKernel(String text, MemoryContext memory) {
        pattern = new RegexPattern(text, memory);
    }

    @Override
    public void apply(Invocation invocation) {
        Vector strings = invocation.getArgument(0);
        for (int row = 0; row < invocation.rowCount(); row++) {
            invocation
                    .output()
                    .setLong(
                            row,
                            !invocation.isNull(row)
                                            && pattern.findMatch(pattern.createMatcher(Utf8.decode(strings, row)), 0)
                                    ? 1
                                    : 0);
        }
    }
}

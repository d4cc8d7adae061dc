package dev.zaffre.execution.expression.text;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;

/** Bounds the heap that the normal form of an array or of JSON takes. That of the number 1e450 has 451 digits. */
public final class ExpansionLimit {
    private static final long MAX_RATIO = 8;
    private static final long MIN_LIMIT = 1 << 20;

    private final long maxLength;
    private long length;

    public ExpansionLimit(String input) {
        maxLength = Math.max(MIN_LIMIT, MAX_RATIO * input.length());
    }

    /** Returns {@code part} of the result, unless the parts exceed the limit. */
    public String countPart(String part) {
        length += part.length();
        if (length > maxLength) {
            throw new ZaffreException(
                    ErrorCode.MEMORY_LIMIT_EXCEEDED,
                    "An array or a JSON value expands to over " + MAX_RATIO + " times the length of its text");
        }
        return part;
    }
}

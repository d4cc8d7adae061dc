package dev.zaffre.cli;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;

/** Checks of command-line arguments. */
final class Arguments {
    static final int LAST_PORT = 65_535;

    private Arguments() {}

    static void requireRange(String option, Number value, int minimum, int maximum) {
        if (Double.isNaN(value.doubleValue()) || value.doubleValue() < minimum || value.doubleValue() > maximum) {
            throw createError(option + " must be from " + minimum + " to " + maximum + ", but is " + value);
        }
    }

    static void requirePositive(String option, long value) {
        if (value < 1) {
            throw createError(option + " must be positive, but is " + value);
        }
    }

    static ZaffreException createError(String message) {
        return new ZaffreException(ErrorCode.INVALID_CONFIGURATION, message);
    }
}

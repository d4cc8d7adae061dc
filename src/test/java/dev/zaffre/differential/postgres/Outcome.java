package dev.zaffre.differential.postgres;

import java.util.regex.Pattern;

/**
 * The result of an expression for one row.
 *
 * @param type PostgreSQL's name for the type, without parameters; absent if the expression is refused
 * @param text the value; absent for NULL and for an error
 * @param error the SQLSTATE, or the error code and message
 */
record Outcome(String type, String text, String error) {
    private static final Pattern NUMBER = Pattern.compile("-?[\\d.]+(e[+-]\\d+)?");

    boolean isRefused() {
        return type == null;
    }

    boolean isError() {
        return error != null;
    }

    boolean hasError(String part) {
        return error != null && error.contains(part);
    }

    boolean isFiniteNumber() {
        return text != null && NUMBER.matcher(text).matches();
    }

    @Override
    public String toString() {
        return (isRefused() ? "refused" : type) + " " + (isError() ? "error " + error : "[" + text + "]");
    }
}

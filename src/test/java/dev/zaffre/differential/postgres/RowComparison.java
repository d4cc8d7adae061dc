package dev.zaffre.differential.postgres;

import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The outcomes of one row of {@code expression}: {@code expected} in PostgreSQL, and {@code actual} in Zaffre. */
record RowComparison(ExpressionCase expression, int row, Outcome expected, Outcome actual) {
    /** Returns whether both fail, or both have the same type and text. */
    boolean isEqual() {
        return expected.isError() ? actual.isError() : expected.equals(actual);
    }

    boolean hasTemplate(String pattern) {
        return expression.template().matches(pattern);
    }

    /** Returns whether one of {@code names} is the type of an operand, or the operand itself if that is a literal. */
    boolean hasOperand(String... names) {
        return !Collections.disjoint(
                List.of(names),
                List.of(expression.first().sql(), expression.second().sql()));
    }

    boolean hasLiteral() {
        return !expression.toSql().equals(expression.template());
    }

    boolean hasValue(String pattern) {
        return Stream.of(expression.getFirstValue(row), expression.getSecondValue(row))
                .anyMatch(value -> value != null && value.matches(pattern));
    }

    boolean hasTypes(String expectedType, String actualType) {
        return expectedType.equals(expected.type()) && actualType.equals(actual.type());
    }

    /** Returns whether both are values, and are the same text or numbers that differ by at most one of the tolerances. */
    boolean hasCloseValues(double relativeTolerance, double absoluteTolerance) {
        if (expected.isError() || actual.isError()) {
            return false;
        }
        if (!expected.isFiniteNumber() || !actual.isFiniteNumber()) {
            return Objects.equals(expected.text(), actual.text());
        }
        BigDecimal number = new BigDecimal(expected.text());
        BigDecimal tolerance =
                number.abs().multiply(BigDecimal.valueOf(relativeTolerance)).max(BigDecimal.valueOf(absoluteTolerance));
        return number.subtract(new BigDecimal(actual.text())).abs().compareTo(tolerance) <= 0;
    }

    boolean hasEqualValues() {
        return hasCloseValues(0, 0);
    }

    @Override
    public String toString() {
        return "%s with a = %s [%s], b = %s [%s]: expected %s, actual %s"
                .formatted(
                        expression.template(),
                        expression.first().sql(),
                        expression.getFirstValue(row),
                        expression.second().sql(),
                        expression.getSecondValue(row),
                        expected,
                        actual);
    }
}

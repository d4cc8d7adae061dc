package dev.zaffre.execution.expression.function;

import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Type.Kind;
import dev.zaffre.columnar.Vector;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.ScalarFunction;

/**
 * The functions of REAL and DOUBLE numbers. They run unchecked; only a batch with a result that is not finite is
 * examined for rows whose arguments do not explain it.
 */
final class FloatingKernel implements Kernel {
    private static final long EXPONENT_MASK = 0x7FF0000000000000L;
    private static final long EXPONENT_UNIT = 1L << 52;

    private final ScalarFunction function;
    private final Type type;

    FloatingKernel(Call call) {
        function = call.function();
        type = call.type();
    }

    @Override
    public void apply(Invocation invocation) {
        Buffer left = invocation.arguments().getFirst().values();
        Buffer right = invocation.arguments().getLast().values();
        int rowCount = invocation.rowCount();
        Buffer output = invocation.output();
        switch (function) {
            case ADD -> add(left, right, 1, rowCount, output);
            case SUBTRACT -> add(left, right, -1, rowCount, output);
            case MULTIPLY -> multiply(left, right, rowCount, output);
            case DIVIDE -> divide(left, right, rowCount, output);
            case ROUND, TRUNCATE -> round(invocation);
            case FLOOR -> roundDown(left, 1, rowCount, output);
            case CEILING -> roundDown(left, -1, rowCount, output);
            default -> computeAll(left, right, rowCount, output);
        }
        if (type.kind() == Kind.REAL) {
            roundToFloats(output, rowCount);
        }
        if (!areFinite(output, rowCount)) {
            checkRows(invocation);
        }
    }

    private static void add(Buffer left, Buffer right, double rightSign, int rowCount, Buffer output) {
        for (int row = 0; row < rowCount; row++) {
            output.setDouble(row, left.getDouble(row) + rightSign * right.getDouble(row));
        }
    }

    private static void multiply(Buffer left, Buffer right, int rowCount, Buffer output) {
        for (int row = 0; row < rowCount; row++) {
            output.setDouble(row, left.getDouble(row) * right.getDouble(row));
        }
    }

    private static void divide(Buffer left, Buffer right, int rowCount, Buffer output) {
        for (int row = 0; row < rowCount; row++) {
            output.setDouble(row, left.getDouble(row) / right.getDouble(row));
        }
    }

    /** Rounds up if {@code sign} is -1. */
    private static void roundDown(Buffer values, double sign, int rowCount, Buffer output) {
        for (int row = 0; row < rowCount; row++) {
            output.setDouble(row, sign * Math.floor(sign * values.getDouble(row)));
        }
    }

    private void round(Invocation invocation) {
        Vector values = invocation.getArgument(0);
        boolean hasDigitArgument = invocation.arguments().size() > 1;
        if (!hasDigitArgument && function == ScalarFunction.ROUND) {
            computeAll(values.values(), values.values(), invocation.rowCount(), invocation.output());
            return;
        }
        long digitCount = 0;
        double factor = 1;
        for (int row = 0; row < invocation.rowCount(); row++) {
            if (hasDigitArgument && invocation.getArgument(1).getLong(row) != digitCount) {
                digitCount = invocation.getArgument(1).getLong(row);
                factor = Math.pow(10, Math.abs((double) digitCount));
            }
            double value = values.getDouble(row);
            double rounded = digitCount < 0
                    ? roundToInteger(value / factor) * Math.min(factor, Double.MAX_VALUE)
                    : roundToInteger(value * factor) / factor;
            invocation.output().setDouble(row, Double.isFinite(rounded) ? rounded : value);
        }
    }

    private double roundToInteger(double value) {
        double magnitude = Math.floor(Math.abs(value));
        boolean roundsUp = function == ScalarFunction.ROUND && Math.abs(value) - magnitude >= 0.5;
        return Math.copySign(roundsUp ? magnitude + 1 : magnitude, value);
    }

    private void computeAll(Buffer left, Buffer right, int rowCount, Buffer output) {
        for (int row = 0; row < rowCount; row++) {
            output.setDouble(row, compute(left.getDouble(row), right.getDouble(row)));
        }
    }

    private double compute(double left, double right) {
        return switch (function) {
            case MODULO -> left % right;
            case NEGATE -> -left;
            case ABS -> Math.abs(left);
            case SIGN -> Double.isNaN(left) ? 0 : Math.signum(left) + 0.0;
            case ROUND -> Math.rint(left);
            case POWER -> computePower(left, right);
            case SQRT -> Math.sqrt(left);
            case CBRT -> Math.cbrt(left);
            case EXP -> Math.exp(left);
            case LN -> Math.log(left);
            case LOG10 -> Math.log10(left);
            case LOGARITHM -> computeLogarithm(left, right);
            case SIN -> Math.sin(left);
            case COS -> Math.cos(left);
            case TAN -> Math.tan(left);
            case ASIN -> Math.asin(left);
            case ACOS -> Math.acos(left);
            case ATAN -> Math.atan(left);
            case ATAN2 -> Math.atan2(left, right);
            default -> throw new IllegalStateException("Unexpected function " + function);
        };
    }

    /** IEEE 754 defines the cases of 1 that Java leaves undefined, and PostgreSQL refuses every root of a negative base. */
    private static double computePower(double base, double exponent) {
        if (base == 1 || (base == -1 && Double.isInfinite(exponent))) {
            return 1;
        }
        return base < 0 && Math.rint(exponent) != exponent ? Double.NaN : Math.pow(base, exponent);
    }

    /** The result for an integer power of {@code base} is exact, which the quotient of two rounded logarithms is not. */
    private static double computeLogarithm(double base, double number) {
        double quotient = base > 0 ? Math.log(number) / Math.log(base) : Double.NaN;
        double exponent = Math.rint(quotient);
        return Math.pow(base, exponent) == number ? exponent : quotient;
    }

    private static void roundToFloats(Buffer values, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            values.setDouble(row, (float) values.getDouble(row));
        }
    }

    private static boolean areFinite(Buffer values, int rowCount) {
        long signBits = 0;
        for (int row = 0; row < rowCount; row++) {
            signBits |= (values.getLong(row) & EXPONENT_MASK) + EXPONENT_UNIT;
        }
        return signBits >= 0;
    }

    private void checkRows(Invocation invocation) {
        Vector left = invocation.arguments().getFirst();
        Vector last = invocation.arguments().getLast();
        Vector right = last.getLayout() == Layout.DOUBLE ? last : left;
        for (int row = 0; row < invocation.rowCount(); row++) {
            double value = invocation.output().getDouble(row);
            if (!Double.isFinite(value) && !invocation.isNull(row)) {
                checkRow(
                        left.getDouble(row),
                        right.getDouble(row),
                        value,
                        invocation.arguments().size());
            }
        }
    }

    private void checkRow(double left, double right, double value, int argumentCount) {
        if (Double.isNaN(left) || Double.isNaN(right)) {
            return;
        }
        if (right == 0 && (function == ScalarFunction.DIVIDE || function == ScalarFunction.MODULO)) {
            throw ExactDivisionKernel.createDivisionByZeroError();
        }
        boolean isOutsideDomain = switch (function) {
            case LOGARITHM -> left <= 0 || right <= 0;
            case POWER -> left == 0 || Double.isNaN(value);
            default -> argumentCount == 1 && Double.isNaN(value);
        };
        if (isOutsideDomain || (Double.isFinite(left) && Double.isFinite(right))) {
            throw new ZaffreException(
                    ErrorCode.ARITHMETIC_ERROR,
                    "%s(%s) is %s for %s"
                            .formatted(
                                    function,
                                    argumentCount == 1 ? left : left + ", " + right,
                                    Double.isNaN(value) ? "undefined" : "out of range",
                                    type));
        }
    }
}

package dev.zaffre.execution.expression.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.columnar.Int128;
import dev.zaffre.columnar.Interval;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Numeric;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Type.Kind;
import dev.zaffre.columnar.Vector;
import dev.zaffre.columnar.ZoneOffsets;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.plan.Expression.Call;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/** The conversions between types. A number outside the range of the target type is ARITHMETIC_ERROR. */
final class Casts {
    private static final long MAX_EXACT_DOUBLE = 1L << 53;

    private static final MathContext REAL_DIGITS = new MathContext(6, RoundingMode.HALF_EVEN);
    private static final MathContext DOUBLE_DIGITS = new MathContext(15, RoundingMode.HALF_EVEN);

    private Casts() {}

    static Kernel createKernel(Call call, KernelEnvironment environment) {
        Type source = call.arguments().getFirst().type();
        Type target = call.type();
        boolean isSourceExact = source.isExactNumeric() || (source.kind() == Kind.BOOLEAN && target.isInteger());
        if (source.kind() == Kind.VARCHAR) {
            return new HeapCopyingKernel(
                    new ParseKernel(target, Kernels.getLiteralZone(call), environment),
                    target.isArray() || target.isJson());
        } else if (target.equals(Type.TIME)) {
            return Casts::convertTimestampToTime;
        } else if (target.kind() == Kind.VARCHAR) {
            ZoneOffsets zone = Kernels.getLiteralZone(call);
            Kernel kernel = invocation -> formatValues(invocation, source, zone);
            return source.kind() == Kind.VARBINARY ? new HeapCopyingKernel(kernel) : kernel;
        } else if (isSourceExact && target.isExactNumeric()) {
            return new ExactUnaryKernel(call);
        } else if (source.kind() == Kind.NUMERIC
                ? target.isExactNumeric()
                : isSourceExact && target.kind() == Kind.NUMERIC) {
            return new NumericUnaryKernel(call);
        } else if (source.kind() == Kind.NUMERIC && target.getLayout() == Layout.DOUBLE) {
            return invocation -> convertNumericToFloating(invocation, target.kind() == Kind.REAL);
        } else if (source.getLayout() == Layout.DOUBLE && target.kind() == Kind.NUMERIC) {
            return invocation -> convertFloatingToExact(invocation, source, target);
        } else if (isSourceExact && target.getLayout() == Layout.DOUBLE) {
            return invocation -> convertExactToFloating(invocation, source.scale(), target);
        } else if (source.getLayout() == Layout.DOUBLE && target.isExactNumeric()) {
            return invocation -> convertFloatingToExact(invocation, source, target);
        } else if (source.getLayout() == Layout.DOUBLE && target.getLayout() == Layout.DOUBLE) {
            return invocation -> convertFloating(invocation, target);
        } else if (source.isInteger() && target.kind() == Kind.BOOLEAN) {
            return Casts::convertIntegerToBoolean;
        } else if (source.kind() == Kind.DATE && isTimestamp(target)) {
            return Casts::convertDateToTimestamp;
        } else if (isTimestamp(source) && isTimestamp(target)) {
            return Casts::copyLongs;
        } else if (isTimestamp(source) && target.kind() == Kind.DATE) {
            return Casts::convertTimestampToDate;
        } else if (source.kind() == Kind.VARBINARY && target.kind() == Kind.VARBINARY) {
            return invocation -> convertBinary(invocation, target.equals(Type.UUID));
        }
        throw new ZaffreException(ErrorCode.INVALID_SQL, "Cannot cast " + source + " to " + target);
    }

    private static boolean isTimestamp(Type type) {
        return type.kind() == Kind.TIMESTAMP || type.kind() == Kind.TIMESTAMPTZ;
    }

    private static void copyLongs(Invocation invocation) {
        NativeMemory.copy(
                invocation.getArgument(0).values().address(),
                invocation.output().address(),
                (long) Long.BYTES * invocation.rowCount());
    }

    private static void convertNumericToFloating(Invocation invocation, boolean isReal) {
        Numeric number = new Numeric();
        for (int row = 0; row < invocation.rowCount(); row++) {
            if (!invocation.isNull(row)) {
                number.load(invocation.getArgument(0), row, Type.NUMERIC);
                double converted = isReal ? number.toBigDecimal().floatValue() : number.toDouble();
                if (Double.isInfinite(converted)) {
                    throw ExactResult.createRangeError(
                            number.toBigDecimal().stripTrailingZeros(),
                            invocation.scratch().getType());
                }
                invocation.output().setDouble(row, converted);
            }
        }
    }

    private static void formatValues(Invocation invocation, Type source, ZoneOffsets zone) {
        Vector values = invocation.getArgument(0);
        Int128 number = new Int128();
        for (int row = 0; row < invocation.rowCount(); row++) {
            if (!invocation.isNull(row)) {
                String text = source.kind() == Kind.DECIMAL
                        ? number.loadDecimal(values, row, source.scale()).toPlainString()
                        : ValueFormatter.format(values, row, source, zone);
                invocation.setString(row, text.getBytes(UTF_8));
            }
        }
    }

    private static void convertExactToFloating(Invocation invocation, int scale, Type target) {
        Vector values = invocation.getArgument(0);
        Buffer output = invocation.output();
        boolean isReal = target.kind() == Kind.REAL;
        // One division of two exactly representable operands is correctly rounded.
        if (!isReal
                && scale <= Type.MAX_LONG_PRECISION
                && Magnitudes.findBound(values, invocation.rowCount(), 0) <= MAX_EXACT_DOUBLE) {
            divideAsDoubles(values.values(), (double) Int128.getPowerOfTen(scale), invocation.rowCount(), output);
            return;
        }
        Int128 number = new Int128();
        for (int row = 0; row < invocation.rowCount(); row++) {
            BigDecimal decimal = number.loadDecimal(values, row, scale);
            output.setDouble(row, isReal ? decimal.floatValue() : decimal.doubleValue());
        }
    }

    private static void divideAsDoubles(Buffer values, double divisor, int rowCount, Buffer output) {
        for (int row = 0; row < rowCount; row++) {
            output.setDouble(row, (double) values.getLong(row));
        }
        int dividedCount = divisor == 1 ? 0 : rowCount;
        for (int row = 0; row < dividedCount; row++) {
            output.setDouble(row, output.getDouble(row) / divisor);
        }
    }

    /** As in PostgreSQL, a tie goes to the even integer, and a decimal is rounded from the printed digits. */
    private static void convertFloatingToExact(Invocation invocation, Type source, Type target) {
        ExactResult result = new ExactResult(target);
        Int128 integer = new Int128();
        for (int row = 0; row < invocation.rowCount(); row++) {
            if (invocation.isNull(row)) {
                continue;
            }
            double value = invocation.getArgument(0).getDouble(row);
            if (target.isInteger()) {
                integer.set((long) Math.rint(value));
                if (!(value >= -0x1p63 && value < 0x1p63 && result.tryStore(invocation.output(), row, integer))) {
                    throw ExactResult.createRangeError(value, target);
                }
            } else if (Double.isFinite(value)) {
                BigDecimal digits = ValueFormatter.toShortestDecimal(value, source);
                result.store(
                        invocation.output(),
                        row,
                        target.kind() == Kind.NUMERIC ? roundToReliableDigits(digits, value, source) : digits);
            } else {
                throw ExactResult.createRangeError(value, target);
            }
        }
    }

    /** Keeps 6 or 15 digits of {@code value}. Its {@code shortest} decimal rounds alike unless it ends with a tie. */
    private static BigDecimal roundToReliableDigits(BigDecimal shortest, double value, Type source) {
        MathContext digits = source.kind() == Kind.REAL ? REAL_DIGITS : DOUBLE_DIGITS;
        boolean isTie = shortest.precision() == digits.getPrecision() + 1
                && shortest.unscaledValue().longValue() % 5 == 0;
        return (isTie ? new BigDecimal(value) : shortest).round(digits);
    }

    private static void convertFloating(Invocation invocation, Type target) {
        Buffer values = invocation.getArgument(0).values();
        for (int row = 0; row < invocation.rowCount(); row++) {
            double value = values.getDouble(row);
            double converted = target.kind() == Kind.REAL ? (float) value : value;
            if (Double.isInfinite(converted) && Double.isFinite(value) && !invocation.isNull(row)) {
                throw ExactResult.createRangeError(value, target);
            }
            invocation.output().setDouble(row, converted);
        }
    }

    private static void convertIntegerToBoolean(Invocation invocation) {
        Buffer values = invocation.getArgument(0).values();
        for (int row = 0; row < invocation.rowCount(); row++) {
            invocation.output().setLong(row, Long.signum(values.getLong(row)) & 1);
        }
    }

    private static void convertDateToTimestamp(Invocation invocation) {
        Buffer days = invocation.getArgument(0).values();
        for (int row = 0; row < invocation.rowCount(); row++) {
            if (!invocation.isNull(row)) {
                long day = days.getLong(row);
                invocation
                        .output()
                        .setLong(
                                row,
                                InfiniteTimes.isInfinite(day, Type.DATE)
                                        ? Long.signum(day) * InfiniteTimes.getInfinity(Type.TIMESTAMP)
                                        : Calendar.toTimestamp(day, 0));
            }
        }
    }

    private static void convertTimestampToDate(Invocation invocation) {
        Buffer timestamps = invocation.getArgument(0).values();
        TimeFieldKernel.numberDays(timestamps, invocation.rowCount(), invocation.output());
        InfiniteTimes.copyInfinities(timestamps, Type.TIMESTAMP, invocation);
    }

    private static void convertTimestampToTime(Invocation invocation) {
        for (int row = 0; row < invocation.rowCount(); row++) {
            if (!invocation.isNull(row)) {
                long micros = invocation.getArgument(0).getLong(row);
                if (InfiniteTimes.isInfinite(micros, Type.TIMESTAMP)) {
                    throw new ZaffreException(ErrorCode.INVALID_VALUE, "An infinite timestamp has no time of day");
                }
                invocation.setString(
                        row,
                        TextTypes.formatTime(Math.floorMod(micros, Interval.MICROS_PER_DAY))
                                .getBytes(UTF_8));
            }
        }
    }

    private static void convertBinary(Invocation invocation, boolean isUuid) {
        Vector values = invocation.getArgument(0);
        for (int row = 0; row < invocation.rowCount(); row++) {
            if (isUuid && !invocation.isNull(row)) {
                Uuids.checkLength(values.getStringLength(row));
            }
            invocation.setString(row, values.getStringAddress(row), values.getStringLength(row));
        }
    }
}

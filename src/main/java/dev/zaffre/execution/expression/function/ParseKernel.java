package dev.zaffre.execution.expression.function;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.columnar.Int128;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Type.Kind;
import dev.zaffre.columnar.ZoneOffsets;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.UserText;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Casts text to another type, with the input syntax of PostgreSQL; dates and times are in ISO order. */
final class ParseKernel implements Kernel {
    private static final Pattern INTEGER = Pattern.compile("[+-]?\\d{1,1000}");
    private static final Pattern NUMBER =
            Pattern.compile("[+-]?(\\d{1,1000}(\\.\\d{0,1000})?|\\.\\d{1,1000})([eE][+-]?\\d{1,4})?");

    private static final int MAX_QUOTED_LENGTH = 100;
    /** A double holds this many digits exactly. */
    private static final int MAX_PLAIN_LENGTH = 15;

    private final Type type;
    private final ZoneOffsets zone;
    private final KernelEnvironment environment;
    private final ExactResult exactResult;
    private final boolean hasPlainSyntax;
    private final Int128 unscaled = new Int128();

    ParseKernel(Type type, ZoneOffsets zone, KernelEnvironment environment) {
        this.environment = environment;
        this.zone = zone;
        this.type = type;
        this.exactResult = new ExactResult(type);
        hasPlainSyntax = type.isExactNumeric() || type.kind() == Kind.DOUBLE;
    }

    @Override
    public void apply(Invocation invocation) {
        for (int row = 0; row < invocation.rowCount(); row++) {
            if (invocation.isNull(row) || (hasPlainSyntax && tryParsePlainNumber(invocation, row))) {
                continue;
            }
            // This charset keeps the bytes of invalid UTF-8.
            String text = type.equals(Type.VARBINARY)
                    ? new String(Utf8.getBytes(invocation.getArgument(0), row), ISO_8859_1)
                    : Utf8.decode(invocation.getArgument(0), row);
            try {
                parse(text, invocation, row);
            } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
                String quotedText = new String(Utf8.getBytes(invocation.getArgument(0), row), UTF_8);
                throw new ZaffreException(
                        ErrorCode.INVALID_VALUE,
                        "Cannot cast '" + UserText.truncateText(quotedText, MAX_QUOTED_LENGTH) + "' to "
                                + type.getCastName(),
                        e);
            }
        }
    }

    /** Stores the value of short digits with an optional minus sign and point. Returns false for any text that {@link #parse} must read. */
    private boolean tryParsePlainNumber(Invocation invocation, int row) {
        long address = invocation.getArgument(0).getStringAddress(row);
        int length = invocation.getArgument(0).getStringLength(row);
        int start = length > 0 && NativeMemory.getByte(address) == '-' ? 1 : 0;
        if (length == start || length - start > MAX_PLAIN_LENGTH) {
            return false;
        }
        long digits = 0;
        int scale = 0;
        for (int index = start; index < length; index++) {
            int character = NativeMemory.getByte(address + index);
            if (character >= '0' && character <= '9') {
                digits = 10 * digits + character - '0';
            } else if (character == '.' && scale == 0 && index < length - 1) {
                scale = length - 1 - index;
            } else {
                return false;
            }
        }
        if (type.kind() == Kind.DOUBLE) {
            // One division of two exact operands is correctly rounded.
            double magnitude = (double) digits / (double) Int128.getPowerOfTen(scale);
            invocation.output().setDouble(row, start == 0 ? magnitude : -magnitude);
            return true;
        }
        unscaled.set(start == 0 ? digits : -digits);
        return scale <= type.scale()
                && unscaled.tryScaleUp(type.scale() - scale)
                && exactResult.tryStore(invocation.output(), row, unscaled);
    }

    private void parse(String text, Invocation invocation, int row) {
        Buffer output = invocation.output();
        String trimmed = text.trim();
        switch (type.kind()) {
            case BOOLEAN -> output.setLong(row, parseBoolean(trimmed.toLowerCase(Locale.ROOT)) ? 1 : 0);
            case TINYINT, SMALLINT, INTEGER, BIGINT ->
                exactResult.store(
                        output, row, new BigDecimal(match(INTEGER, trimmed).group()));
            case DECIMAL, NUMERIC ->
                exactResult.store(
                        output, row, new BigDecimal(match(NUMBER, trimmed).group()));
            case REAL, DOUBLE -> output.setDouble(row, parseFloating(trimmed));
            case DATE, TIMESTAMP, TIMESTAMPTZ -> output.setLong(row, TimeText.parse(trimmed, type, zone));
            case INTERVAL -> invocation.setInterval(row, IntervalParser.parse(trimmed, "second"));
            case VARBINARY ->
                invocation.setString(row, type.equals(Type.UUID) ? parseUuid(text) : TextTypes.parseBytes(text));
            case VARCHAR ->
                invocation.setString(
                        row,
                        TextTypes.normalizeText(text, type, zone, environment).getBytes(UTF_8));
        }
    }

    private static Matcher match(Pattern pattern, String text) {
        Matcher matcher = pattern.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("The text does not match " + pattern);
        }
        return matcher;
    }

    private static boolean parseBoolean(String text) {
        return switch (text) {
            case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> true;
            case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> false;
            default -> throw new IllegalArgumentException("The text is not a truth value");
        };
    }

    private double parseFloating(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "nan", "+nan", "-nan" -> Double.NaN;
            case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
            case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
            default -> {
                String number = match(NUMBER, text).group();
                double value = type.kind() == Kind.REAL ? Float.parseFloat(number) : Double.parseDouble(number);
                if (Double.isInfinite(value)) {
                    throw ExactResult.createRangeError(text, type);
                }
                yield value;
            }
        };
    }

    private static byte[] parseUuid(String text) {
        byte[] bytes = text.startsWith("\\x") ? TextTypes.parseBytes(text) : Uuids.parseText(text);
        Uuids.checkLength(bytes.length);
        return bytes;
    }
}

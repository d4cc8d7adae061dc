package dev.zaffre.execution.expression.function;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Ints;
import dev.zaffre.columnar.Interval;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.ZoneOffsets;
import dev.zaffre.common.ArrayText;
import dev.zaffre.common.TimeZones;
import dev.zaffre.execution.expression.text.ExpansionLimit;
import dev.zaffre.execution.expression.text.JsonText;
import dev.zaffre.plan.Expression.Literal;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Gives each value of a variant of VARCHAR its one text, so that equal values have equal bytes. */
public final class TextTypes {
    private static final Pattern BYTE_ESCAPE = Pattern.compile("\\\\(\\\\|[0-3][0-7][0-7])?");
    private static final Pattern TIME = Pattern.compile(
            "(?i)(?:\\d{4}-\\d\\d-\\d\\d[ T])?(?<hour>\\d\\d?):(?<minute>[0-5]?\\d)(?::(?<second>[0-5]?\\d(?:\\.\\d{1,20})?))?"
                    + " ?(?<half>[ap]m)?(?:Z|[+-]\\d\\d(?::\\d\\d)?)?");
    private static final int NOON = 12;
    private static final int FRACTION_DIGIT_COUNT = 6;

    private TextTypes() {}

    /** Throws IllegalArgumentException or a ZaffreException if {@code text} is no value of {@code type}. */
    static String normalizeText(String text, Type type, ZoneOffsets zone, KernelEnvironment environment) {
        if (type.isArray()) {
            List<@Nullable String> elements = ArrayText.listElements(text.strip());
            ExpansionLimit limit = new ExpansionLimit(text);
            elements.replaceAll(element -> element == null
                    ? null
                    : limit.countPart(normalizeElement(element, type.getElementType(), zone, environment)));
            return ArrayText.formatArray(elements);
        }
        if (type.isJson()) {
            return type.equals(Type.JSON) ? JsonText.validateText(text) : JsonText.normalizeText(text);
        }
        return type.equals(Type.TIME) ? formatTime(parseTime(text.strip())) : text;
    }

    /** Returns the microseconds since midnight. */
    public static long parseTime(String text) {
        Matcher fields = TIME.matcher(text);
        checkArgument(fields.matches());
        int hour = Integer.parseInt(fields.group("hour"));
        if (fields.group("half") != null) {
            checkArgument(hour <= NOON);
            hour = hour % NOON + (fields.group("half").equalsIgnoreCase("pm") ? NOON : 0);
        }
        long micros = hour * Interval.MICROS_PER_HOUR
                + Integer.parseInt(fields.group("minute")) * Interval.MICROS_PER_MINUTE
                + new BigDecimal(requireNonNullElse(fields.group("second"), "0"))
                        .setScale(FRACTION_DIGIT_COUNT, RoundingMode.HALF_EVEN)
                        .unscaledValue()
                        .longValue();
        checkArgument(micros <= Interval.MICROS_PER_DAY);
        return micros;
    }

    /** The texts of two times have the order of the times. */
    public static String formatTime(long micros) {
        StringBuilder text = new StringBuilder();
        ValueFormatter.appendPadded(text, (int) (micros / Interval.MICROS_PER_HOUR), 2)
                .append(':');
        ValueFormatter.appendPadded(text, (int) (micros / Interval.MICROS_PER_MINUTE % 60), 2)
                .append(':');
        ValueFormatter.appendPadded(text, (int) (micros / Interval.MICROS_PER_SECOND % 60), 2);
        int fraction = (int) (micros % Interval.MICROS_PER_SECOND);
        return fraction == 0
                ? text.toString()
                : CharMatcher.is('0')
                        .trimTrailingFrom(
                                ValueFormatter.appendPadded(text.append('.'), fraction, FRACTION_DIGIT_COUNT));
    }

    /** An instant is written in UTC, whatever the session's zone. */
    private static String normalizeElement(String text, Type type, ZoneOffsets zone, KernelEnvironment environment) {
        if (type.kind() == Type.Kind.VARCHAR) {
            return normalizeText(text, type, zone, environment);
        }
        if (type.equals(Type.TIMESTAMPTZ)) {
            return TimeText.format(TimeText.parse(text.strip(), type, zone), type, new ZoneOffsets(TimeZones.UTC));
        }
        Integer number = type.equals(Type.INTEGER) || type.equals(Type.BIGINT) ? Ints.tryParse(text) : null;
        if (number != null) {
            return number.toString();
        }
        Literal value = environment.castLiteral(new Literal(Type.VARCHAR, text), type);
        String normalized =
                requireNonNull(environment.castLiteral(value, Type.VARCHAR).text());
        return type.equals(Type.BOOLEAN) ? normalized.substring(0, 1) : normalized;
    }

    /** Parses {@code \x} and hexadecimal digits, or else text in which a backslash starts an octal byte. Each character of {@code text} is one byte. */
    public static byte[] parseBytes(String text) {
        if (text.startsWith("\\x")) {
            return HexFormat.of().parseHex(text, 2, text.length());
        }
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        Matcher escape = BYTE_ESCAPE.matcher(text);
        int position = 0;
        for (; escape.find(); position = escape.end()) {
            bytes.writeBytes(text.substring(position, escape.start()).getBytes(ISO_8859_1));
            bytes.write("\\".equals(escape.group(1)) ? '\\' : Integer.parseInt(escape.group(1), 8));
        }
        bytes.writeBytes(text.substring(position).getBytes(ISO_8859_1));
        return bytes.toByteArray();
    }
}

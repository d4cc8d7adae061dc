package dev.zaffre.execution.expression.text;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's {@code to_char} of a number, with the patterns 9, 0, the point, the group separator, S, MI and FM. */
final class NumberFormat {
    private static final Pattern FORMAT = Pattern.compile(
            "(?i)(?<fill>FM)?(?<prefix>[$ ]*)(?<leadingSign>S)?(?<integer>[90,G]*)(?:(?<point>[.D])(?<fraction>[90]*))?"
                    + "(?<trailingSign>S|MI)?(?<suffix>[% ]*)");

    private NumberFormat() {}

    /** {@code approximateType} is REAL or DOUBLE, or null if {@code text} is exact. */
    static String formatNumber(String text, String format, @Nullable String approximateType) {
        Matcher parts = FORMAT.matcher(format);
        if (!parts.matches()) {
            throw new ZaffreException(
                    ErrorCode.UNSUPPORTED,
                    "The format '" + format + "' of to_char is not supported; a number takes FM, S, 9, 0, G, D and MI");
        }
        boolean isCompact = parts.group("fill") != null;
        String integerPattern = parts.group("integer").replaceAll("[Gg]", ",");
        String fractionPattern = requireNonNullElse(parts.group("fraction"), "");
        // Digits beyond those of text are 0. Appending them is linear in the format's length, and a BigDecimal of them
        // is not.
        BigDecimal shortest = new BigDecimal(text);
        int scale = Math.clamp(shortest.scale(), 0, fractionPattern.length());
        BigDecimal number = approximateType != null
                ? roundBinaryValue(shortest, approximateType, scale)
                : shortest.setScale(scale, RoundingMode.HALF_UP);
        String digits = number.signum() == 0 && !fractionPattern.isEmpty()
                ? ""
                : number.unscaledValue().abs() + "0".repeat(fractionPattern.length() - scale);
        digits = "0".repeat(Math.max(0, fractionPattern.length() - digits.length())) + digits;
        int pointIndex = digits.length() - fractionPattern.length();
        boolean overflows = pointIndex > integerPattern.replace(",", "").length();

        String integer = overflows
                ? integerPattern.replaceAll("[90]", "#")
                : fillDigits(integerPattern, digits.substring(0, pointIndex));
        String fraction = overflows ? "#".repeat(fractionPattern.length()) : digits.substring(pointIndex);
        if (isCompact) {
            int lastIndex = Math.max(
                    fractionPattern.lastIndexOf('0'), CharMatcher.isNot('0').lastIndexIn(fraction));
            fraction = fraction.substring(0, lastIndex + 1);
        }
        if (integer.isEmpty() && fraction.isEmpty()) {
            integer = "0";
        }
        String padding = isCompact ? "" : " ".repeat(Math.max(0, integerPattern.length() - integer.length()));
        String trailingSign = parts.group("trailingSign");
        boolean showsPlus = parts.group("leadingSign") != null || "S".equalsIgnoreCase(trailingSign);
        String sign = number.signum() < 0 ? "-" : showsPlus ? "+" : isCompact ? "" : " ";
        String magnitude = integer + (parts.group("point") == null ? "" : ".") + fraction;
        return parts.group("prefix")
                + padding
                + (trailingSign == null ? sign + magnitude : magnitude + sign)
                + parts.group("suffix");
    }

    /** Rounds as C's printf does. */
    private static BigDecimal roundBinaryValue(BigDecimal shortest, String type, int scale) {
        double binaryValue = type.equals("REAL") ? shortest.floatValue() : shortest.doubleValue();
        return (shortest.scale() <= scale ? shortest : new BigDecimal(binaryValue))
                .setScale(scale, RoundingMode.HALF_EVEN);
    }

    /** Returns the end of {@code pattern} with {@code digits}, from the first of them or from its first 0. */
    private static String fillDigits(String pattern, String digits) {
        int firstZeroIndex = pattern.contains("0") ? pattern.indexOf('0') : pattern.length();
        StringBuilder text = new StringBuilder();
        int remainingCount = digits.length();
        for (int index = pattern.length() - 1; remainingCount > 0 || index >= firstZeroIndex; index--) {
            text.append(
                    pattern.charAt(index) == ',' ? ',' : remainingCount > 0 ? digits.charAt(--remainingCount) : '0');
        }
        return text.reverse().toString();
    }
}

package dev.zaffre.sql.function;

import static dev.zaffre.columnar.Type.BOOLEAN;
import static dev.zaffre.columnar.Type.VARCHAR;
import static dev.zaffre.sql.logical.Scalars.call;
import static dev.zaffre.sql.logical.Scalars.cast;
import static dev.zaffre.sql.logical.Scalars.createCase;
import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static dev.zaffre.sql.logical.Scalars.toLiteral;
import static dev.zaffre.sql.logical.SqlErrors.createUnsupportedError;

import com.google.common.base.Splitter;
import dev.zaffre.columnar.Interval;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.PlanningBudget;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.ComparisonKeys;
import java.time.DayOfWeek;
import java.time.Month;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Binds {@code to_char} of a date or timestamp as a concatenation of its fields. */
final class TimeFormats {
    /** Every pattern of PostgreSQL, each before its prefixes, so that an unsupported one is not copied as text. */
    private static final String PATTERNS =
            "A\\.[DM]\\.|A[DM]|B\\.C\\.|BC|CC|DAY|DY|D{1,3}|FF[1-6]|FX|HH24|HH12|HH|IDDD|ID|IW|IY{0,3}|J|MI|MM|MONTH|MON|MS|OF"
                    + "|P\\.M\\.|PM|Q|RM|S{4,5}|SS|TZ[HM]?|US|WW?|Y,YYY|Y{1,4}|[FT]M";

    private static final Pattern PART = Pattern.compile("(?<fillMode>FM|fm)?(?<pattern>(?:Day|Dy|Month|Mon|" + PATTERNS
            + "|" + PATTERNS.toLowerCase(Locale.ROOT) + ")(?:TH|th|SP)?)|\"[^\"]*\"?|(?s:.)");

    /** Each character of a format may become an expression, or a part of the regular expression of each field. */
    private static final long HEAP_BYTES_PER_CHARACTER = 512;

    private static final Pattern SPECIFIER = Pattern.compile("(?s)%(.)|[^%]+");
    private static final Map<String, String> PATTERNS_BY_SPECIFIER = Splitter.on(',')
            .withKeyValueSeparator('=')
            .split(
                    "a=Dy,b=Mon,c=FMMM,d=DD,e=FMDD,f=US,H=HH24,h=HH12,I=HH12,i=MI,j=DDD,k=FMHH24,l=FMHH12,M=FMMonth,m=MM,p=AM,"
                            + "r=HH12:MI:SS AM,S=SS,s=SS,T=HH24:MI:SS,v=IW,W=FMDay,x=IYYY,Y=YYYY,y=YY,%=%");

    private TimeFormats() {}

    static Matcher matchParts(String format) {
        PlanningBudget.chargeBytes(HEAP_BYTES_PER_CHARACTER * format.length());
        return PART.matcher(format);
    }

    /** Returns the format of {@code to_char} for one of {@code date_format}, which has MySQL's specifiers. */
    static String translateSpecifiers(String format) {
        if (format.contains("\"")) {
            throw createUnsupportedError("A double quote in the format of date_format is not supported");
        }
        return SPECIFIER.matcher(format).replaceAll(part -> {
            String specifier = part.group(1);
            String pattern = specifier == null ? '"' + part.group() + '"' : PATTERNS_BY_SPECIFIER.get(specifier);
            if (pattern == null) {
                throw createUnsupportedError("The specifier '" + part.group() + "' of date_format is not supported");
            }
            // The empty string keeps two patterns from forming a third.
            return Matcher.quoteReplacement(pattern + "\"\"");
        });
    }

    static Expression bindFormat(Expression time, Zone zone, String format) {
        if (format.contains("\\")) {
            throw createUnsupportedError("A backslash in the format of to_char is not supported");
        }
        // As in PostgreSQL, a date starts at 01:00 if a clock change skips its midnight.
        Expression value = time.type().equals(Type.DATE) ? zone.convert(time, Type.TIMESTAMPTZ) : time;
        Expression hour = null;
        if (time.type().equals(Type.TIME)) {
            // The time 24:00 is hour 0 of the next day as a timestamp.
            Expression micros = ComparisonKeys.toKey(cast(time, Type.INTERVAL));
            value = call(ScalarFunction.ADD_MICROSECONDS, Type.TIMESTAMP, TimeFunctions.EPOCH, micros);
            hour = Arithmetic.divide(micros, toLiteral(Interval.MICROS_PER_HOUR));
        }
        Expression timestamp = zone.toLocalTime(value);
        Expression offset = TimeFields.computeOffset(value, zone);
        List<Expression> parts = new ArrayList<>();
        // The result is NULL for a NULL time, also if the format has no pattern.
        parts.add(createCase(call(ScalarFunction.IS_NULL, BOOLEAN, time), new Literal(VARCHAR, null), toLiteral("")));
        for (Matcher part = matchParts(format); part.find(); ) {
            String pattern = part.group("pattern");
            parts.add(
                    pattern == null
                            ? toLiteral(part.group().replace("\"", ""))
                            : new Field(
                                            timestamp,
                                            hour == null ? TimeFields.extractField("hour", timestamp) : hour,
                                            offset,
                                            pattern,
                                            part.group("fillMode") == null)
                                    .bindField());
        }
        return parts.size() == 1 ? parts.getFirst() : call(ScalarFunction.CONCAT, VARCHAR, parts);
    }

    private record Field(
            Expression timestamp, Expression hour, Expression offsetSeconds, String pattern, boolean isPadded) {
        Expression bindField() {
            return switch (pattern.toUpperCase(Locale.ROOT)) {
                case "YYYY" -> formatNumber(Arithmetic.removeSign(extractField("year")), 4);
                case "YY" -> formatNumber(bindModulo(Arithmetic.removeSign(extractField("year")), 100), 2);
                case "IYYY" -> formatNumber(Arithmetic.removeSign(extractField("isoyear")), 4);
                case "Q" -> formatNumber(extractField("quarter"), 1);
                case "MM" -> formatNumber(extractField("month"), 2);
                case "IW" -> formatNumber(extractField("week"), 2);
                case "WW" -> formatNumber(countWeeks("doy"), 2);
                case "W" -> formatNumber(countWeeks("day"), 1);
                case "DDD" -> formatNumber(extractField("doy"), 3);
                case "DD" -> formatNumber(extractField("day"), 2);
                case "D" -> formatNumber(addConstant(extractField("dow"), 1), 1);
                case "ID" -> formatNumber(extractField("isodow"), 1);
                case "HH24" -> formatNumber(hour, 2);
                case "HH12", "HH" ->
                    formatNumber(addConstant(bindModulo(addConstant(extractField("hour"), 11), 12), 1), 2);
                case "MI" -> formatNumber(extractField("minute"), 2);
                case "SS" -> formatNumber(extractField("second"), 2);
                case "MS" -> padNumber(bindModulo(extractField("millisecond"), 1_000), 3);
                case "US" -> padNumber(bindModulo(extractField("microsecond"), 1_000_000), 6);
                case "MONTH" -> formatName(Month.values(), "month", isPadded ? "%-9s" : "%s");
                case "MON" -> formatName(Month.values(), "month", "%.3s");
                case "DAY" -> formatName(DayOfWeek.values(), "isodow", isPadded ? "%-9s" : "%s");
                case "DY" -> formatName(DayOfWeek.values(), "isodow", "%.3s");
                case "TZH" -> formatOffsetHours();
                case "TZM" -> padNumber(extractOffsetMinutes(), 2);
                case "OF" ->
                    call(
                            ScalarFunction.CONCAT,
                            VARCHAR,
                            formatOffsetHours(),
                            createCase(
                                    Arithmetic.compareWithZero(ScalarFunction.EQUAL, extractOffsetMinutes()),
                                    toLiteral(""),
                                    call(
                                            ScalarFunction.CONCAT,
                                            VARCHAR,
                                            toLiteral(":"),
                                            padNumber(extractOffsetMinutes(), 2))));
                case "AM", "PM" ->
                    createCase(
                            createPredicate(ScalarFunction.LESS_THAN, extractField("hour"), toLiteral(12)),
                            matchCase("AM"),
                            matchCase("PM"));
                default -> throw createUnsupportedError("The pattern '" + pattern + "' of to_char is not supported");
            };
        }

        private Expression extractField(String name) {
            return TimeFields.extractField(name, timestamp);
        }

        private Expression countWeeks(String dayField) {
            return Arithmetic.divide(addConstant(extractField(dayField), 6), toLiteral(7));
        }

        private Expression formatOffsetHours() {
            Expression sign = createCase(
                    Arithmetic.compareWithZero(ScalarFunction.LESS_THAN, offsetSeconds),
                    toLiteral("-"),
                    toLiteral("+"));
            return call(
                    ScalarFunction.CONCAT,
                    VARCHAR,
                    sign,
                    formatNumber(Arithmetic.divide(Arithmetic.removeSign(offsetSeconds), toLiteral(3_600)), 2));
        }

        private Expression extractOffsetMinutes() {
            return bindModulo(Arithmetic.divide(Arithmetic.removeSign(offsetSeconds), toLiteral(60)), 60);
        }

        private Expression formatNumber(Expression number, int width) {
            return isPadded ? padNumber(number, width) : cast(number, VARCHAR);
        }

        private Expression formatName(Enum<?>[] values, String fieldName, String nameFormat) {
            String names = Stream.of(values).map(nameFormat::formatted).collect(Collectors.joining(","));
            return call(ScalarFunction.SPLIT_PART, VARCHAR, matchCase(names), toLiteral(","), extractField(fieldName));
        }

        /** Returns {@code text} in the letter case of the pattern. */
        private Expression matchCase(String text) {
            ScalarFunction function = Character.isLowerCase(pattern.charAt(0))
                    ? ScalarFunction.LOWER
                    : Character.isLowerCase(pattern.charAt(1)) ? ScalarFunction.INITCAP : ScalarFunction.UPPER;
            return call(function, VARCHAR, toLiteral(text));
        }
    }

    static Expression padNumber(Expression number, int minimumWidth) {
        Expression digits = cast(number, VARCHAR);
        Expression width = call(
                ScalarFunction.GREATEST,
                Type.BIGINT,
                cast(call(ScalarFunction.LENGTH, Type.INTEGER, digits), Type.BIGINT),
                toLiteral(minimumWidth));
        return call(ScalarFunction.LEFT_PAD, VARCHAR, digits, width, toLiteral("0"));
    }

    private static Expression bindModulo(Expression number, int divisor) {
        return Arithmetic.computeRemainder(number, toLiteral(divisor));
    }

    private static Expression addConstant(Expression number, int constant) {
        return Arithmetic.add(number, toLiteral(constant));
    }
}

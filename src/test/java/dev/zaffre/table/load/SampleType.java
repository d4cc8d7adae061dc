package dev.zaffre.table.load;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A SQL type and a model of its values, which are a BigDecimal without trailing zeros, a LocalDateTime in UTC or a String.
 *
 * @param name as {@code DESCRIBE} has it
 */
record SampleType(String name, Family family, Predicate<Object> contains) {
    static final List<SampleType> ALL = List.of(
            ofInteger("TINYINT", Byte.SIZE),
            ofInteger("SMALLINT", Short.SIZE),
            ofInteger("INTEGER", Integer.SIZE),
            ofInteger("BIGINT", Long.SIZE),
            ofDecimal(6, 2),
            ofDecimal(18, 4),
            ofDecimal(30, 8),
            // Only binary fractions have the same text as a REAL and as a DOUBLE.
            ofNumber(
                    "REAL",
                    number -> number.precision() <= 6 && new BigDecimal(number.floatValue()).compareTo(number) == 0),
            ofNumber("DOUBLE", number -> number.precision() <= 15),
            new SampleType(
                    "DATE",
                    Family.TIME,
                    time -> ((LocalDateTime) time).toLocalTime().equals(LocalTime.MIDNIGHT)),
            new SampleType("TIMESTAMP", Family.TIME, _ -> true),
            new SampleType("TIMESTAMPTZ", Family.TIME, _ -> true),
            new SampleType("VARCHAR", Family.TEXT, _ -> true));

    private static final List<String> BOUNDARY_NUMBERS = List.of(
            "0",
            "127",
            "-129",
            "32768",
            "16777217",
            "2147483648",
            "9007199254740993",
            "-9223372036854775808",
            "0.5",
            "1.799",
            "1234567.89",
            "-0.125",
            "9999.99");

    private static final List<String> TEXTS =
            List.of("00501", "1,2", "a \"b\"", "two\nlines", " padded ", "NA", "Zoë", "+4915112345678", "$5");

    enum Family {
        NUMBER,
        TIME,
        TEXT
    }

    Object generateValue(Random random) {
        return Stream.generate(() -> switch (family) {
                    case NUMBER -> generateNumber(random).stripTrailingZeros();
                    case TIME ->
                        LocalDate.ofEpochDay(random.nextInt(-20_000, 40_000))
                                .atStartOfDay()
                                .plusNanos(random.nextBoolean() ? 0 : 1_000 * random.nextLong(86_400_000_000L));
                    case TEXT -> (Object) TEXTS.get(random.nextInt(TEXTS.size()));
                })
                .filter(contains)
                .findFirst()
                .orElseThrow();
    }

    /** Returns one of the ways in which a writer spells {@code value}. */
    String formatValue(Object value, Random random) {
        return switch (value) {
            case BigDecimal number when name.equals("DOUBLE") -> Double.toString(number.doubleValue());
            case BigDecimal number ->
                number.setScale(Math.max(0, number.scale()) + (name.startsWith("DEC") ? random.nextInt(2) : 0))
                        .toPlainString();
            case LocalDateTime time
            when name.equals("DATE") -> time.toLocalDate().toString();
            case LocalDateTime time when name.equals("TIMESTAMP") -> DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time);
            case LocalDateTime time ->
                DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(time.atOffset(ZoneOffset.UTC)
                        .withOffsetSameInstant(ZoneOffset.ofHours(random.nextInt(-11, 12))));
            default -> (String) value;
        };
    }

    /** Parses a value of this family that SQL has cast to text. */
    Object parseValue(String text) {
        return switch (family) {
            case NUMBER -> new BigDecimal(text).stripTrailingZeros();
            case TIME ->
                !text.contains(" ")
                        ? LocalDate.parse(text).atStartOfDay()
                        : OffsetDateTime.parse(text.replace(' ', 'T').replace("+00", "") + "Z")
                                .toLocalDateTime();
            case TEXT -> text;
        };
    }

    private static BigDecimal generateNumber(Random random) {
        return switch (random.nextInt(4)) {
            case 0 -> new BigDecimal(BOUNDARY_NUMBERS.get(random.nextInt(BOUNDARY_NUMBERS.size())));
            case 1 -> new BigDecimal(new BigInteger(random.nextInt(1, 80), random), random.nextInt(9));
            default -> BigDecimal.valueOf(random.nextInt(-100, 100));
        };
    }

    private static SampleType ofInteger(String name, int bitCount) {
        return ofNumber(
                name, number -> number.scale() <= 0 && number.toBigInteger().bitLength() < bitCount);
    }

    private static SampleType ofDecimal(int precision, int scale) {
        return ofNumber(
                "DECIMAL(%d,%d)".formatted(precision, scale),
                number -> number.scale() <= scale && number.precision() - number.scale() <= precision - scale);
    }

    private static SampleType ofNumber(String name, Predicate<BigDecimal> contains) {
        return new SampleType(name, Family.NUMBER, value -> contains.test((BigDecimal) value));
    }
}

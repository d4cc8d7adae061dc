package dev.zaffre.execution.expression;

import static dev.zaffre.execution.expression.ExpressionTester.assertFails;
import static dev.zaffre.execution.expression.ExpressionTester.createCall;
import static dev.zaffre.execution.expression.ExpressionTester.createInteger;
import static dev.zaffre.execution.expression.ExpressionTester.createText;
import static dev.zaffre.execution.expression.ExpressionTester.evaluateConstant;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Type.Kind;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CastTest {
    @Property(seed = "1", tries = 200)
    void offsetConvertsAnInstantToUtc(
            @ForAll int epochSecond, @ForAll @IntRange(min = -57_599, max = 57_599) int offsetSeconds) {
        Instant instant = Instant.ofEpochSecond(epochSecond);
        String text = instant.atOffset(ZoneOffset.ofTotalSeconds(offsetSeconds)).toString();
        assertThat(ExpressionTester.evaluateConstant(
                        ScalarFunction.CAST, Type.TIMESTAMPTZ, ExpressionTester.createText(text)))
                .isEqualTo(instant);
    }

    /** A leading space makes the text take the general parser. */
    @Property(seed = "2", tries = 3000)
    void plainNumbersAreParsedLikeAnyOtherText(@ForAll Random random) {
        String text = random.ints(random.nextInt(1, random.nextBoolean() ? 5 : 18), 0, 14)
                .mapToObj(index -> "00012357999.-9".substring(index, index + 1))
                .collect(Collectors.joining());
        for (Type type : List.of(Type.SMALLINT, Type.BIGINT, Type.DOUBLE, Type.decimal(6, 2), Type.decimal(38, 30))) {
            assertThat(tryParse(text, type)).as("%s as %s", text, type).isEqualTo(tryParse(" " + text, type));
        }
    }

    /** Slashes, or a second space before the time, make the text take the general parser. */
    @Property(seed = "3", tries = 5000)
    void plainTimesAreParsedLikeAnyOtherText(@ForAll Random random) {
        String date = "%04d-%02d-%02d"
                .formatted(
                        random.nextBoolean() ? random.nextInt(3) : random.nextInt(10_000),
                        random.nextInt(14),
                        random.nextInt(33));
        String time = "%02d:%02d:%02d.%06d"
                .formatted(random.nextInt(26), random.nextInt(62), random.nextInt(62), random.nextInt(1_000_000))
                .substring(0, random.nextInt(8, 16));
        for (Type type : List.of(Type.DATE, Type.TIMESTAMP, Type.TIMESTAMPTZ)) {
            assertThat(tryParse(date, type))
                    .as("%s as %s", date, type)
                    .isEqualTo(tryParse(date.replace('-', '/'), type));
            assertThat(tryParse(date + (random.nextBoolean() ? " " : "T") + time, type))
                    .as("%s %s as %s", date, time, type)
                    .isEqualTo(tryParse(date + "  " + time, type));
        }
    }

    /** Returns the value, or the code of the error. */
    private static Object tryParse(String text, Type type) {
        try {
            return evaluateConstant(ScalarFunction.CAST, type, createText(text));
        } catch (ZaffreException e) {
            return e.getCode();
        }
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            BOOLEAN,   ' YES ',                           true
            BOOLEAN,   off,                               false
            SMALLINT,  ' -32768',                         -32768
            DECIMAL,   -1.005,                            -1.01
            DECIMAL,   .5e1,                              5.00
            DOUBLE,    100.0,                             100
            DOUBLE,    1e15,                              1e+15
            DOUBLE,    123456789012345,                   123456789012345
            DOUBLE,    0.00001234,                        1.234e-05
            DOUBLE,    -0,                                -0
            DOUBLE,    -inf,                              -Infinity
            REAL,      1234567,                           1.234567e+06
            REAL,      0.1,                               0.1
            DATE,      2024-2-29,                         2024-02-29
            DATE,      20240229,                          2024-02-29
            DATE,      2024-02-29 23:59:59,               2024-02-29
            DATE,      0044-03-15 BC,                     0044-03-15 BC
            TIMESTAMP, 2024-02-29,                        2024-02-29 00:00:00
            TIMESTAMP, 2024-02-29T01:02:03.1200004+02:00, 2024-02-29 01:02:03.12
            TIMESTAMP, 2024-02-29 24:00,                  2024-03-01 00:00:00
            VARBINARY, \\x00Ff,                           \\x00ff
            VARBINARY, é\\001\\\\,                        \\xc3a9015c
            """)
    void textIsParsedAndPrintedAsInPostgres(Kind kind, String input, String expected) {
        assertThat(evaluateConstant(ScalarFunction.CAST, Type.VARCHAR, createCast(createText(input), kind)))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "BOOLEAN, maybe",
        "INTEGER, 1.5",
        "INTEGER, ''",
        "DECIMAL, 1e999999999",
        "DOUBLE, 1d",
        "DATE, 2023-02-29",
        "TIMESTAMP, 2024-01-01 25:00",
        "VARBINARY, \\x1",
        "VARBINARY, a\\b"
    })
    void invalidTextIsNamed(Kind kind, String input) {
        assertFails(createCast(createText(input), kind), ErrorCode.INVALID_VALUE, "'" + input + "'");
    }

    @ParameterizedTest
    @CsvSource({
        "2.5, INTEGER, 2",
        "-3.5, INTEGER, -4",
        "2.675, DECIMAL, 2.68",
        "-9.223372036854775808e18, BIGINT, -9223372036854775808"
    })
    void doublesRoundAsInPostgres(String input, Kind kind, String expected) {
        assertThat(ConstantFolder.evaluate(createCast(new Literal(Type.DOUBLE, input), kind))
                        .text())
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "127.5, TINYINT",
        "9.223372036854775808e18, BIGINT",
        "NaN, INTEGER",
        "Infinity, DECIMAL",
        "999.995, DECIMAL",
        "1e39, REAL"
    })
    void doublesOutsideTheTargetTypeFail(String input, Kind kind) {
        assertFails(
                createCast(new Literal(Type.DOUBLE, input), kind),
                ErrorCode.ARITHMETIC_ERROR,
                "out of range for " + kind);
    }

    @Test
    void booleansConvertToAndFromIntegers() {
        assertThat(evaluateConstant(ScalarFunction.CAST, Type.INTEGER, createCast(createInteger(-4), Kind.BOOLEAN)))
                .isEqualTo(1L);
        assertFails(createCast(createInteger(1), Kind.DATE), ErrorCode.INVALID_SQL, "BIGINT to DATE");
    }

    private static Call createCast(Expression operand, Kind kind) {
        return createCall(
                ScalarFunction.CAST, kind == Kind.DECIMAL ? Type.decimal(5, 2) : new Type(kind, 0, 0), operand);
    }
}

package dev.zaffre.execution.expression;

import static dev.zaffre.execution.expression.ExpressionTester.assertFails;
import static dev.zaffre.execution.expression.ExpressionTester.createCall;
import static dev.zaffre.execution.expression.ExpressionTester.createColumn;
import static dev.zaffre.execution.expression.ExpressionTester.createInteger;
import static dev.zaffre.execution.expression.ExpressionTester.createText;
import static dev.zaffre.execution.expression.ExpressionTester.evaluateConstant;
import static dev.zaffre.execution.expression.ExpressionTester.generateRows;
import static dev.zaffre.execution.expression.ExpressionTester.propagateNulls;
import static dev.zaffre.execution.expression.ExpressionTester.verifyExpression;
import static dev.zaffre.execution.expression.ExpressionTester.verifyFunction;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.Cancellation;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import org.junit.jupiter.api.Test;

/** Compares the string functions with models on lists of code points. */
@PropertyDefaults(tries = 100)
class StringFunctionTest {
    private static final Type TEXT = Type.VARCHAR;
    private static final int ROW_COUNT = 30;

    @Test
    void longNumberFormatEndsAndCanBeCancelled() {
        Expression[] arguments = {
            createText("-12.50"), createText("FM99.000" + "9".repeat(2_000_000)), createText("FORMAT_NUMBER")
        };

        assertThat(evaluateConstant(ScalarFunction.TEXT_FUNCTION, TEXT, arguments))
                .isEqualTo("-12.500");
        assertThatThrownBy(() -> Cancellation.runCancellable(
                        () -> true, () -> evaluateConstant(ScalarFunction.TEXT_FUNCTION, TEXT, arguments)))
                .hasMessage("The query was cancelled");
    }

    @Property(seed = "1")
    void functionsOfOneStringCountCodePoints(@ForAll long seed) {
        Random random = new Random(seed);
        List<List<Object>> rows = generateRows(random, ROW_COUNT, () -> generateText(random, 40));
        List<Type> types = List.of(TEXT);
        verifyFunction(ScalarFunction.LENGTH, Type.BIGINT, types, rows, row -> countCodePoints(getText(row, 0)));
        verifyFunction(ScalarFunction.OCTET_LENGTH, Type.BIGINT, types, rows, row ->
                (long) getText(row, 0).getBytes(UTF_8).length);
        verifyFunction(ScalarFunction.ASCII, Type.BIGINT, types, rows, row ->
                (long) getText(row, 0).codePoints().findFirst().orElse(0));
        verifyFunction(
                ScalarFunction.UPPER, TEXT, types, rows, row -> getText(row, 0).toUpperCase(Locale.ROOT));
        verifyFunction(
                ScalarFunction.LOWER, TEXT, types, rows, row -> getText(row, 0).toLowerCase(Locale.ROOT));
        verifyFunction(
                ScalarFunction.REVERSE,
                TEXT,
                types,
                rows,
                row -> new StringBuilder(getText(row, 0)).reverse().toString());
    }

    @Property(seed = "2")
    void searchesMatchJavaStrings(@ForAll long seed) {
        Random random = new Random(seed);
        List<List<Object>> rows =
                generateRows(random, ROW_COUNT, () -> generateText(random, 40), () -> generateText(random, 3));
        List<Type> types = List.of(TEXT, TEXT);
        verifyFunction(ScalarFunction.CONCAT, TEXT, types, rows, row -> getText(row, 0) + getText(row, 1));
        verifyFunction(
                ScalarFunction.STARTS_WITH,
                Type.BOOLEAN,
                types,
                rows,
                row -> getText(row, 0).startsWith(getText(row, 1)));
        verifyFunction(
                ScalarFunction.ENDS_WITH,
                Type.BOOLEAN,
                types,
                rows,
                row -> getText(row, 0).endsWith(getText(row, 1)));
        verifyFunction(
                ScalarFunction.LESS_THAN,
                Type.BOOLEAN,
                types,
                rows,
                row -> Arrays.compareUnsigned(
                                getText(row, 0).getBytes(UTF_8), getText(row, 1).getBytes(UTF_8))
                        < 0);
        verifyFunction(ScalarFunction.POSITION, Type.BIGINT, types, rows, row -> {
            int index = getText(row, 0).indexOf(getText(row, 1));
            return index < 0 ? 0L : getText(row, 0).codePointCount(0, index) + 1L;
        });
        verifyFunction(
                ScalarFunction.LEFT_TRIM,
                TEXT,
                types,
                rows,
                row -> getText(row, 0).replaceAll("^" + toCharacterClass(getText(row, 1)) + "+", ""));
        verifyFunction(
                ScalarFunction.RIGHT_TRIM,
                TEXT,
                types,
                rows,
                row -> getText(row, 0).replaceAll(toCharacterClass(getText(row, 1)) + "+\\z", ""));
        verifyExpression(
                createCall(
                        ScalarFunction.REPLACE, TEXT, createColumn(0, TEXT), createColumn(1, TEXT), createText("<é")),
                types,
                rows,
                propagateNulls(row ->
                        getText(row, 1).isEmpty() ? row.get(0) : getText(row, 0).replace(getText(row, 1), "<é")));
    }

    @Property(seed = "3")
    void positionsAreClampedToTheString(@ForAll long seed) {
        Random random = new Random(seed);
        List<List<Object>> rows =
                generateRows(random, ROW_COUNT, () -> generateText(random, 24), () -> random.nextLong(-25, 26));
        List<Type> types = List.of(TEXT, Type.BIGINT);
        verifyFunction(
                ScalarFunction.SUBSTRING, TEXT, types, rows, row -> slice(getText(row, 0), getCount(row) - 1, 99));
        verifyExpression(
                createCall(
                        ScalarFunction.SUBSTRING,
                        TEXT,
                        createColumn(0, TEXT),
                        createColumn(1, Type.BIGINT),
                        createInteger(9)),
                types,
                rows,
                propagateNulls(row -> slice(getText(row, 0), getCount(row) - 1, getCount(row) + 8)));
        verifyFunction(
                ScalarFunction.LEFT,
                TEXT,
                types,
                rows,
                row -> slice(
                        getText(row, 0),
                        0,
                        getCount(row) + (getCount(row) < 0 ? countCodePoints(getText(row, 0)) : 0)));
        verifyFunction(
                ScalarFunction.RIGHT,
                TEXT,
                types,
                rows,
                row -> slice(
                        getText(row, 0),
                        (getCount(row) < 0 ? 0 : countCodePoints(getText(row, 0))) - getCount(row),
                        99));
        verifyFunction(
                ScalarFunction.REPEAT, TEXT, types, rows, row -> getText(row, 0).repeat(Math.max(0, getCount(row))));
    }

    @Property(seed = "4")
    void paddingAndSplittingFollowPostgres(@ForAll long seed) {
        Random random = new Random(seed);
        Supplier<String> text = () -> generateText(random, 20);
        Supplier<String> shortText = () -> generateText(random, 3);
        List<List<Object>> rows = generateRows(random, ROW_COUNT, text, () -> random.nextLong(-2, 50), shortText);
        List<Type> types = List.of(TEXT, Type.BIGINT, TEXT);
        verifyFunction(
                ScalarFunction.LEFT_PAD,
                TEXT,
                types,
                rows,
                row -> createPadding(row) + slice(getText(row, 0), 0, getCount(row)));
        verifyFunction(
                ScalarFunction.RIGHT_PAD,
                TEXT,
                types,
                rows,
                row -> slice(getText(row, 0), 0, getCount(row)) + createPadding(row));
        verifyFunction(
                ScalarFunction.SPLIT_PART,
                TEXT,
                List.of(TEXT, TEXT, Type.BIGINT),
                generateRows(random, ROW_COUNT, text, shortText, () -> random.nextLong(-4, 5)),
                row -> getField(getText(row, 0), getText(row, 1), ((Long) row.get(2)).intValue()));
    }

    @Property(seed = "5", tries = 300)
    void likeMatchesAsARegularExpressionDoes(@ForAll long seed) {
        Random random = new Random(seed);
        List<String> tokens = List.of("%", "%", "%", "_", "_", "a", "b", "é", "\\%", "\\a");
        Supplier<String> patterns = () -> random.ints(random.nextInt(7), 0, tokens.size())
                .mapToObj(tokens::get)
                .collect(Collectors.joining());
        List<List<Object>> rows =
                generateRows(random, ROW_COUNT, () -> generateText(random, 1 << random.nextInt(6)), patterns);
        String pattern = patterns.get();
        verifyExpression(
                createLike(createColumn(0, TEXT), createColumn(1, TEXT)),
                List.of(TEXT, TEXT),
                rows,
                propagateNulls(row -> matchesLike(getText(row, 0), getText(row, 1))));
        verifyExpression(
                createLike(createColumn(0, TEXT), createText(pattern)),
                List.of(TEXT, TEXT),
                rows,
                row -> row.get(0) == null ? null : matchesLike(getText(row, 0), pattern));
    }

    @Test
    void patternsThatMakeBacktrackingExponentialTerminate() {
        Literal text = createText("a".repeat(5_000));
        assertThat(ConstantFolder.evaluate(createLike(text, createText("%a".repeat(50) + "%b%")))
                        .getValue())
                .isEqualTo(false);
        assertThat(evaluateConstant(ScalarFunction.REGEXP_LIKE, Type.BOOLEAN, text, createText("(a*)*b")))
                .isEqualTo(false);
        assertThat(evaluateConstant(ScalarFunction.REGEXP_LIKE, Type.BOOLEAN, text, createText("a{3}$")))
                .isEqualTo(true);
    }

    @Test
    void initcapStartsEachAlphanumericWord() {
        assertThat(evaluateConstant(ScalarFunction.INITCAP, TEXT, createText("éLAN o'neil x1y")))
                .isEqualTo("Élan O'Neil X1y");
    }

    @Test
    void invalidArgumentsAreNamed() {
        Literal text = createText("abc");
        assertThat(evaluateConstant(ScalarFunction.CHR, TEXT, createInteger(0x1F600)))
                .isEqualTo("😀");
        assertFails(createCall(ScalarFunction.CHR, TEXT, createInteger(0xD800)), ErrorCode.INVALID_VALUE, "55296");
        assertFails(createLike(text, createText("a\\")), ErrorCode.INVALID_VALUE, "'a\\'");
        assertFails(
                createCall(ScalarFunction.REGEXP_LIKE, Type.BOOLEAN, text, createText("(")),
                ErrorCode.INVALID_VALUE,
                "'('");
        assertFails(
                createCall(ScalarFunction.SUBSTRING, TEXT, text, createInteger(1), createInteger(-7)),
                ErrorCode.INVALID_VALUE,
                "-7");
        assertFails(
                createCall(ScalarFunction.REPEAT, TEXT, text, createInteger(Long.MAX_VALUE)),
                ErrorCode.INVALID_VALUE,
                "1GB");
    }

    private static Call createLike(Expression text, Expression pattern) {
        return createCall(ScalarFunction.LIKE, Type.BOOLEAN, text, pattern, createText("\\"));
    }

    private static boolean matchesLike(String text, String pattern) {
        return text.matches(pattern.replace("\\a", "a")
                .replace("\\%", "\\x25")
                .replace("%", ".*")
                .replace('_', '.'));
    }

    private static String generateText(Random random, int maxLength) {
        int[] alphabet = (random.nextBoolean() ? "aaabb%@AZ[`z{" : "aaabbé€😀É")
                .codePoints()
                .toArray();
        int[] codePoints = random.ints(random.nextInt(maxLength + 1), 0, alphabet.length)
                .map(index -> alphabet[index])
                .toArray();
        return new String(codePoints, 0, codePoints.length);
    }

    private static String toCharacterClass(String characters) {
        return "[\\n" + characters.codePoints().mapToObj("\\x{%x}"::formatted).collect(Collectors.joining()) + "]";
    }

    private static String getText(List<Object> row, int index) {
        return (String) row.get(index);
    }

    private static int getCount(List<Object> row) {
        return ((Long) row.get(1)).intValue();
    }

    private static long countCodePoints(String text) {
        return text.codePoints().count();
    }

    private static String slice(String text, long firstIndex, long endIndex) {
        int[] codePoints = text.codePoints()
                .limit(Math.max(0, endIndex))
                .skip(Math.max(0, firstIndex))
                .toArray();
        return new String(codePoints, 0, codePoints.length);
    }

    private static String createPadding(List<Object> row) {
        return slice(getText(row, 2).repeat(50), 0, getCount(row) - countCodePoints(getText(row, 0)));
    }

    private static String getField(String text, String delimiter, int fieldNumber) {
        if (fieldNumber == 0) {
            throw new ArithmeticException("There is no field 0");
        }
        String[] fields = delimiter.isEmpty() ? new String[] {text} : text.split(Pattern.quote(delimiter), -1);
        int index = fieldNumber > 0 ? fieldNumber - 1 : fields.length + fieldNumber;
        return index >= 0 && index < fields.length ? fields[index] : "";
    }
}

package dev.zaffre.differential.postgres;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The differences from PostgreSQL that the manual states, each with a quotation from it. */
enum DocumentedDifference {
    ADDITIONAL_TYPES("More combinations of types are accepted"),
    UNTYPED_LITERAL("String literals alone are exact numbers in arithmetic, and timestamps beside an interval"),
    FIXED_SCALE("Every value of a `DECIMAL` has the scale of its type"),
    DECIMAL_RANGE("up to 38 digits"),
    FINITE_DECIMAL("is never NaN or infinite"),
    NUMERIC_DIGITS("34 significant digits"),
    QUOTIENT_DIGITS("The digits of a quotient depend on its magnitude"),
    FLOATING_DIGITS("keeps every digit of its text"),
    EXACT_WHOLE_NUMBER("`round`, `trunc`, `floor`, `ceil`, `sign` | `DECIMAL` for an exact number"),
    TIES("`timestamp(p)` takes them up"),
    DOUBLE_FUNCTION("in `DOUBLE`: `power`"),
    LAST_DIGIT("can differ in the last digit"),
    SHORTEST_TEXT("The text of a `REAL` or `DOUBLE` is the shortest that reads back the same"),
    ROUNDED_EXPONENT("Their arguments are rounded to `DOUBLE` first"),
    INFINITE_LOGARITHM("`log(0.5, 'infinity')` is `-Infinity`"),
    UNDERFLOW("Underflow gives 0"),

    TIME_FIELD_OF_DATE("the time fields of a `DATE` are 0"),
    INFINITE_FIELD("A field of an infinite date or timestamp is NULL"),

    DATE_RANGE("Dates reach 5.8 million years"),
    INTERVAL_RANGE("of up to 292,000 years in all"),
    UNPADDED_TEXT("A length truncates and never pads"),
    EQUAL_INTERVALS("Which of several equal intervals"),
    INTERVAL_PUNCTUATION("The text of an interval has no other punctuation"),
    UNKNOWN_FIELD("A field that a type lacks is refused even for NULL"),
    INFINITE_INTERVAL("An interval is never infinite"),
    BINARY_CONVERSION("`VARBINARY` has no `reverse` and no cast to or from an integer"),
    FORMATTED_NUMBER("`to_char` takes a number and a format with only"),
    CONSTANT_PATTERN("Regular expressions are constants"),
    LIKE_OPERANDS("`LIKE` takes only text, and always fails for a pattern that ends with its escape character");

    private static final Pattern DECIMAL_OVERFLOW = Pattern.compile("out of range for DECIMAL\\(38,(\\d+)\\)");

    final String quotation;

    DocumentedDifference(String quotation) {
        this.quotation = quotation;
    }

    boolean explains(RowComparison row) {
        Outcome expected = row.expected();
        Outcome actual = row.actual();
        return switch (this) {
            case ADDITIONAL_TYPES -> expected.isRefused() && acceptsAdditionalTypes(row);
            case UNTYPED_LITERAL -> row.hasLiteral() && infersOtherLiteralType(row);
            case FIXED_SCALE ->
                row.hasTemplate("a::numeric|(CASE|coalesce|greatest|least).*|(round|trunc)\\(a, b\\)")
                        && row.hasTypes("numeric", "numeric")
                        && row.hasEqualValues();
            case DECIMAL_RANGE -> exceedsDecimalRange(row);
            case FINITE_DECIMAL ->
                (actual.hasError("DECIMAL") || actual.hasError("NUMERIC")) && row.hasValue("(?i)nan|.*infinity.*");
            case NUMERIC_DIGITS ->
                row.hasTypes("numeric", "numeric")
                        && row.hasTemplate("a \\* b")
                        && row.hasOperand("numeric(38,18)")
                        && row.hasCloseValues(5e-34, 0);
            case QUOTIENT_DIGITS ->
                row.hasTemplate("a / b") && row.hasTypes("numeric", "numeric") && row.hasCloseValues(5e-17, 0);
            case FLOATING_DIGITS ->
                row.hasTemplate("a::numeric.*")
                        && row.hasOperand("real", "float8")
                        && row.hasCloseValues(row.hasOperand("real") ? 5e-6 : 5e-15, 0);
            case EXACT_WHOLE_NUMBER ->
                row.hasTemplate("(round|trunc|floor|ceil|sign)\\(a\\)")
                        && row.hasTypes("double precision", "numeric")
                        && row.hasCloseValues(1e-15, 0);
            case TIES ->
                row.hasTemplate("a::timestamp\\(0\\)")
                        && row.hasValue(".*\\.5")
                        && "2000-01-01 00:00:00".equals(actual.text());
            case DOUBLE_FUNCTION ->
                row.hasTypes("numeric", "double precision")
                        && row.hasTemplate("a \\^ b|(power|sqrt|exp|ln|log|log10)\\(.*")
                        && (row.hasCloseValues(1e-13, 1e-15) || actual.hasError("out of range for DOUBLE"));
            case LAST_DIGIT ->
                row.hasTemplate("a \\^ b|(cbrt|exp|ln|log|log10|a?sin|a?cos|a?tan|atan2)\\(.*")
                        && row.hasTypes("double precision", "double precision")
                        && row.hasCloseValues(1e-15, 0);
            case SHORTEST_TEXT ->
                expected.isFiniteNumber()
                        && actual.isFiniteNumber()
                        && actual.text().length() < expected.text().length()
                        && readsBackEqually(row);
            case ROUNDED_EXPONENT ->
                row.hasTemplate("a \\^ b")
                        && "numeric".equals(expected.type())
                        && String.valueOf(row.expression().getSecondValue(row.row()))
                                .matches("\\d{20}.*");
            case INFINITE_LOGARITHM ->
                row.hasTemplate("log\\(a, b\\)")
                        && row.hasValue("'?0.1'?|1e-18")
                        && "Infinity".equals(expected.text())
                        && "-Infinity".equals(actual.text());
            case UNDERFLOW ->
                expected.hasError("22003") && actual.toString().matches("(real|double precision) \\[-?0]");

            case TIME_FIELD_OF_DATE ->
                row.hasTemplate("extract.*")
                        && row.hasOperand("date")
                        && expected.hasError("0A000")
                        && actual.toString().matches("numeric \\[(0|null)]");
            case INFINITE_FIELD ->
                row.hasTemplate("extract.*")
                        && String.valueOf(expected.text()).endsWith("Infinity")
                        && actual.text() == null;

            case DATE_RANGE -> expected.hasError("22008") && row.hasValue("-32768|2147483647|-2147483648|-?\\d{16,}");
            case INTERVAL_RANGE ->
                actual.hasError("out of range for")
                        && (String.valueOf(expected.text()).matches(".*(\\d{6} years|\\d{9} days).*")
                                || (expected.text() == null && row.hasValue("-?\\d{10}")));
            case EQUAL_INTERVALS -> selectsEqualInterval(row);
            case INTERVAL_PUNCTUATION -> row.hasValue("%2_") && actual.hasError("to INTERVAL");
            case UNKNOWN_FIELD -> expected.text() == null && actual.isRefused() && actual.hasError("field '");
            case UNPADDED_TEXT -> row.hasTemplate("a::char::text") && " ".equals(actual.text());
            case INFINITE_INTERVAL ->
                row.hasValue(".*infinity.*")
                        && (actual.hasError("Cannot subtract with an infinite")
                                || actual.hasError("not a valid interval"));
            case BINARY_CONVERSION ->
                actual.isRefused()
                        && (row.hasOperand("bytea")
                                ? row.hasTemplate("a::(smallint|integer|bigint)|reverse.*")
                                : row.hasOperand("smallint", "integer", "bigint") && row.hasTemplate("a::bytea"));
            case FORMATTED_NUMBER ->
                row.hasTemplate("to_char.*")
                        && (actual.isRefused() || actual.hasError("of to_char is not supported"))
                        && !row.hasOperand("date", "timestamp", "timestamptz");
            case CONSTANT_PATTERN ->
                row.hasOperand("text") && actual.hasError("The pattern of substring must be a string constant");
            case LIKE_OPERANDS ->
                row.hasTemplate("a LIKE.*")
                        && ((row.hasOperand("bytea") && actual.isRefused())
                                || actual.hasError("ends with its escape character"));
        };
    }

    private static boolean selectsEqualInterval(RowComparison row) {
        return row.hasTemplate("(greatest|least).*")
                && Stream.of("1 day|24:00:00", "00:00:00|1 mon -30 days")
                        .anyMatch(texts -> Stream.of(row.expected(), row.actual())
                                .allMatch(outcome ->
                                        String.valueOf(outcome.text()).matches(texts)));
    }

    private static boolean acceptsAdditionalTypes(RowComparison row) {
        return (row.hasOperand("uuid")
                        && (row.hasOperand("bytea")
                                || row.hasTemplate("a::bytea|a \\|\\| b|.*(length|substr|trim|position).*")))
                || row.hasLiteral()
                || (row.hasOperand("interval") && row.hasTemplate("\\+ a"))
                || (row.hasOperand("bigint", "numeric(20,0)")
                        && (row.hasOperand("text", "bytea", "date")
                                || row.hasTemplate("(round|trunc|chr|repeat|make_date|make_interval).*")))
                || (row.hasOperand("real", "float8") && row.hasTemplate("a % b|(mod|round|trunc|log)\\(a, .*"))
                || (row.hasOperand("boolean", "smallint", "bigint") && row.hasTemplate("a::(boolean|smallint|bigint)"))
                || (row.hasOperand("bytea") && row.hasTemplate("a::uuid|char_length.*"));
    }

    /** PostgreSQL infers DOUBLE or JSON for these literals. */
    private static boolean infersOtherLiteralType(RowComparison row) {
        return "jsonb".equals(row.expected().type())
                || (row.hasOperand("'infinity'")
                        && (row.actual().hasError("valid INTEGER")
                                || row.actual().hasError("valid BIGINT")))
                || (row.hasTemplate("\\+ a|abs\\(a\\)") && row.hasEqualValues());
    }

    private static boolean readsBackEqually(RowComparison row) {
        String expected = row.expected().text();
        String actual = row.actual().text();
        return row.hasTypes("real", "real")
                ? Float.parseFloat(expected) == Float.parseFloat(actual)
                : row.hasTypes("double precision", "double precision")
                        && Double.parseDouble(expected) == Double.parseDouble(actual);
    }

    private static boolean exceedsDecimalRange(RowComparison row) {
        Matcher error = DECIMAL_OVERFLOW.matcher(String.valueOf(row.actual().error()));
        return error.find()
                && row.expected().isFiniteNumber()
                && new BigDecimal(row.expected().text())
                                .setScale(Integer.parseInt(error.group(1)), RoundingMode.HALF_UP)
                                .precision()
                        > 38;
    }
}

package dev.zaffre.execution.expression.function;

import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.Literal;
import java.time.ZoneId;
import java.util.Objects;

/** Chooses the kernel of a call. */
public final class Kernels {
    private Kernels() {}

    /** Returns the kernel of a function whose result is NULL whenever an argument is. */
    public static Kernel createKernel(Call call, MemoryContext memory) {
        Type firstType = call.arguments().getFirst().type();
        boolean isFloating = firstType.getLayout() == Layout.DOUBLE;
        return switch (call.function()) {
            case EQUAL, NOT_EQUAL, LESS_THAN, LESS_THAN_OR_EQUAL, GREATER_THAN, GREATER_THAN_OR_EQUAL ->
                new ComparisonKernel(
                        call.function(), firstType, call.arguments().getLast().type());
            case CAST -> Casts.createKernel(call);
            case ADD, SUBTRACT, MULTIPLY -> isFloating ? new FloatingKernel(call) : new ExactArithmeticKernel(call);
            case DIVIDE, MODULO -> isFloating ? new FloatingKernel(call) : new ExactDivisionKernel(call);
            case NEGATE, ABS, SIGN, FLOOR, CEILING, ROUND, TRUNCATE ->
                isFloating ? new FloatingKernel(call) : new ExactUnaryKernel(call);
            case POWER, SQRT, CBRT, EXP, LN, LOG10, SIN, COS, TAN, ASIN, ACOS, ATAN, LOGARITHM, ATAN2 ->
                new FloatingKernel(call);
            case LIKE -> new LikeKernel(call, memory);
            case REGEXP_LIKE -> new HeapCopyingKernel(new RegexKernel(getLiteralText(call, 1), memory));
            case REGEXP_EXTRACT -> new HeapCopyingKernel(new RegexExtractKernel(call, memory));
            case MD5 -> new Md5Kernel();
            case TO_LOCAL_TIME, FROM_LOCAL_TIME ->
                new TimeZoneKernel(
                        call.function(), ZoneId.of(getLiteralText(call, 1)).getRules());
            case REGEXP_REPLACE -> new HeapCopyingKernel(new RegexReplaceKernel(call, memory));
            case LENGTH, OCTET_LENGTH, POSITION, STARTS_WITH, ENDS_WITH, ASCII -> new StringMeasureKernel(call);
            case SUBSTRING, LEFT, RIGHT, LEFT_TRIM, RIGHT_TRIM, SPLIT_PART -> new StringSliceKernel(call);
            case CONCAT, LEFT_PAD, RIGHT_PAD, REPLACE, REPEAT, REVERSE, CHR -> new StringBuildKernel(call.function());
            case UPPER, LOWER, INITCAP -> new HeapCopyingKernel(new LetterCaseKernel(call.function()));
            case EXTRACT, DATE_TRUNC -> new TimeFieldKernel(call);
            case ADD_MONTHS, ADD_DAYS, ADD_MICROSECONDS, TIME_DIFFERENCE ->
                new TimeArithmeticKernel(call.function(), firstType);
            case PRECISE_SUM, SQUARED_DEVIATION_SUM, ROUND_EXACT_SUMS, PRODUCT_ERROR, DEVIATION_PRODUCT_SUM ->
                new PowerSumsKernel(call.function());
            case RAISE ->
                _ -> {
                    throw new ZaffreException(ErrorCode.valueOf(getLiteralText(call, 0)), getLiteralText(call, 1));
                };
            case AND,
                    OR,
                    NOT,
                    IS_NULL,
                    IS_NOT_NULL,
                    IS_NOT_DISTINCT_FROM,
                    IN,
                    CASE,
                    COALESCE,
                    GREATEST,
                    LEAST,
                    TRY_CAST,
                    CATCH_ERROR,
                    RETHROW_ERROR,
                    UNIFORM_HASH ->
                throw new IllegalArgumentException(call.function() + " has an evaluator of its own");
        };
    }

    /** Returns the text of a literal argument. NULL gives the empty string, as no row of the result is computed. */
    static String getLiteralText(Call call, int argumentIndex) {
        return Objects.requireNonNullElse(((Literal) call.arguments().get(argumentIndex)).text(), "");
    }
}

package dev.zaffre.execution.expression.function;

import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.ZoneOffsets;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.SqlState;
import dev.zaffre.common.TimeZones;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import java.util.Objects;
import java.util.function.Function;

/** Chooses the kernel of a call. */
public final class Kernels {
    private Kernels() {}

    /** Returns the kernel of a function whose result is NULL whenever an argument is. */
    public static Kernel createKernel(Call call, KernelEnvironment environment) {
        MemoryContext memory = environment.memory();
        Type firstType = call.arguments().getFirst().type();

        return switch (call.function()) {
            case EQUAL, NOT_EQUAL, LESS_THAN, LESS_THAN_OR_EQUAL, GREATER_THAN, GREATER_THAN_OR_EQUAL ->
                new ComparisonKernel(
                        call.function(), firstType, call.arguments().getLast().type());
            case CAST, CAST_IN_ZONE -> Casts.createKernel(call, environment);
            case ADD, SUBTRACT, MULTIPLY ->
                chooseByType(call, ExactArithmeticKernel::new, NumericArithmeticKernel::new);
            case DIVIDE, MODULO -> chooseByType(call, ExactDivisionKernel::new, NumericArithmeticKernel::new);
            case NEGATE, ABS, SIGN, FLOOR, CEILING, ROUND, TRUNCATE ->
                chooseByType(call, ExactUnaryKernel::new, NumericUnaryKernel::new);
            case FINISH_NUMERIC_SUM -> new NumericSumKernel();
            case POWER, SQRT, CBRT, EXP, LN, LOG10, SIN, COS, TAN, ASIN, ACOS, ATAN, LOGARITHM, ATAN2 ->
                new FloatingKernel(call);
            case LIKE -> new LikeKernel(call, memory);
            case REGEXP_LIKE -> new HeapCopyingKernel(new RegexKernel(getLiteralText(call, 1), memory));
            case REGEXP_EXTRACT -> new HeapCopyingKernel(new RegexExtractKernel(call, memory));
            case MAP_VALUE -> new HeapCopyingKernel(new MapValueKernel(getLiteralText(call, 1)));
            case MAP_ELEMENTS -> environment.createElementMapKernel(call);
            case TIME_SERIES -> new TimeSeriesKernel(TimeZones.parseName(getLiteralText(call, 3)));
            case JSON_KEY -> new JsonKeyKernel(call.type().isArray());
            case TEXT_FUNCTION -> TextFunctionKernel.create(call);
            case BITWISE_AND, BITWISE_OR -> new BitwiseKernel(call.function() == ScalarFunction.BITWISE_AND);
            case MD5 -> new Md5Kernel();
            case TO_LOCAL_TIME, FROM_LOCAL_TIME, TRUNCATE_LOCAL_TIME -> new TimeZoneKernel(call);
            case MAKE_INTERVAL,
                    LENGTH_TO_INTERVAL,
                    INTERVAL_MONTHS,
                    INTERVAL_DAYS,
                    INTERVAL_MICROSECONDS,
                    INTERVAL_LENGTH,
                    JUSTIFY_HOURS,
                    JUSTIFY_DAYS,
                    AGE -> new IntervalKernel(call.function());
            case REGEXP_REPLACE -> new HeapCopyingKernel(new RegexReplaceKernel(call, memory));
            case LENGTH, OCTET_LENGTH, POSITION, STARTS_WITH, ENDS_WITH, ASCII -> new StringMeasureKernel(call);
            case SUBSTRING, LEFT, RIGHT, LEFT_TRIM, RIGHT_TRIM, SPLIT_PART -> new StringSliceKernel(call);
            case CONCAT, LEFT_PAD, RIGHT_PAD, REPLACE, REPEAT, REVERSE, CHR -> new StringBuildKernel(call.function());
            case UPPER, LOWER, INITCAP -> new HeapCopyingKernel(new LetterCaseKernel(call.function()));
            case EXTRACT, DATE_TRUNC -> new TimeFieldKernel(call);
            case ADD_MONTHS, ADD_DAYS, ADD_MICROSECONDS, TIME_DIFFERENCE ->
                call.arguments().size() > 2
                        ? new TimeZoneKernel(call)
                        : new TimeArithmeticKernel(call.function(), firstType);
            case PRECISE_SUM, SQUARED_DEVIATION_SUM, ROUND_EXACT_SUMS, PRODUCT_ERROR, DEVIATION_PRODUCT_SUM ->
                new PowerSumsKernel(call.function());
            case RAISE ->
                _ -> {
                    throw new ZaffreException(
                            ErrorCode.valueOf(getLiteralText(call, 0)),
                            call.arguments().size() > 2 ? SqlState.findByCode(getLiteralText(call, 2)) : null,
                            getLiteralText(call, 1));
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
                    APPLY,
                    STEP_VALUE,
                    RETHROW_ERROR,
                    UNIFORM_HASH ->
                throw new IllegalArgumentException(call.function() + " has an evaluator of its own");
        };
    }

    private static Kernel chooseByType(
            Call call, Function<Call, Kernel> exactFactory, Function<Call, Kernel> numericFactory) {
        Type firstType = call.arguments().getFirst().type();
        if (firstType.getLayout() == Layout.DOUBLE) {
            return new FloatingKernel(call);
        }
        if (firstType.equals(Type.INTERVAL)) {
            return new IntervalKernel(call.function());
        }
        return (firstType.equals(Type.NUMERIC) || call.type().equals(Type.NUMERIC) ? numericFactory : exactFactory)
                .apply(call);
    }

    /** Returns the zone that the last of several arguments names, and otherwise UTC. */
    static ZoneOffsets getLiteralZone(Call call) {
        String name = call.arguments().size() > 1 ? ((Literal) call.arguments().getLast()).text() : null;
        return new ZoneOffsets(name == null ? TimeZones.UTC : TimeZones.parseName(name));
    }

    /** Returns the text of a literal argument. NULL gives the empty string, as no row of the result is computed. */
    public static String getLiteralText(Call call, int argumentIndex) {
        return Objects.requireNonNullElse(((Literal) call.arguments().get(argumentIndex)).text(), "");
    }
}

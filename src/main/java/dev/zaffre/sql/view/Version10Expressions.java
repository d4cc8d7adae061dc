package dev.zaffre.sql.view;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.regex.Regex;
import dev.zaffre.plan.AggregateCall;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.ViewDefinition;
import dev.zaffre.sql.ast.SyntaxTrees;
import java.util.HashMap;
import java.util.Map;

/**
 * The expressions that the release of cluster version 10 can read and evaluate. This describes that release, so it never changes: any
 * kind of expression, function, argument, aggregate or type that a later one adds is refused without being named here.
 */
public final class Version10Expressions {
    private static final int UNKNOWN_FUNCTION = -1;

    /** The largest number of arguments, by the name of a {@link ScalarFunction}. */
    private static final Map<String, Integer> SCALAR_ARGUMENT_COUNTS = indexCounts(Map.of(
            1,
            """
            NOT IS_NULL IS_NOT_NULL CAST TRY_CAST NEGATE ABS SIGN FLOOR CEILING SQRT CBRT EXP LN LOG10 SIN
            COS TAN ASIN ACOS ATAN LENGTH OCTET_LENGTH UPPER LOWER INITCAP REVERSE ASCII CHR MD5
            LENGTH_TO_INTERVAL INTERVAL_MONTHS INTERVAL_DAYS INTERVAL_MICROSECONDS INTERVAL_LENGTH
            JUSTIFY_HOURS JUSTIFY_DAYS PRECISE_SUM ROUND_EXACT_SUMS FINISH_NUMERIC_SUM CATCH_ERROR
            RETHROW_ERROR""",
            2,
            """
            EQUAL NOT_EQUAL LESS_THAN LESS_THAN_OR_EQUAL GREATER_THAN GREATER_THAN_OR_EQUAL
            IS_NOT_DISTINCT_FROM ADD SUBTRACT MULTIPLY DIVIDE MODULO ROUND TRUNCATE POWER LOGARITHM ATAN2
            LEFT RIGHT LEFT_TRIM RIGHT_TRIM POSITION STARTS_WITH ENDS_WITH REPEAT MAP_VALUE BITWISE_AND
            BITWISE_OR REGEXP_LIKE EXTRACT DATE_TRUNC ADD_MICROSECONDS TIME_DIFFERENCE TO_LOCAL_TIME
            FROM_LOCAL_TIME CAST_IN_ZONE AGE SQUARED_DEVIATION_SUM RAISE PRODUCT_ERROR""",
            3,
            """
            LIKE SUBSTRING LEFT_PAD RIGHT_PAD REPLACE SPLIT_PART REGEXP_EXTRACT ADD_MONTHS ADD_DAYS
            TRUNCATE_LOCAL_TIME MAKE_INTERVAL""",
            4,
            "REGEXP_REPLACE",
            5,
            "DEVIATION_PRODUCT_SUM",
            Integer.MAX_VALUE,
            "AND OR IN CASE COALESCE GREATEST LEAST CONCAT UNIFORM_HASH"));

    /** The same for a {@code TextFunction}, without the literal that names it. */
    private static final Map<String, Integer> TEXT_ARGUMENT_COUNTS = indexCounts(Map.of(
            1, """
            QUOTE_ELEMENT ARRAY_LENGTH PARSE_JSON_PATH JSON_UNQUOTE JSON_TYPE JSON_KEYS QUOTE_IDENTIFIER
            QUOTE_LITERAL PARSE_IDENTIFIER HASH_TEXT""",
            2, """
            ARRAY_ELEMENT ARRAY_SEARCH ARRAY_CONCATENATE ARRAY_REMOVE ARRAY_CONTAINS ARRAYS_OVERLAP
            STRING_TO_ARRAY TO_JSON ARRAY_TO_JSON JSON_FIELD JSON_ELEMENT JSON_PATH JSON_MEMBERS
            JSON_CONTAINS JSON_HAS_ANY_KEY JSON_HAS_ALL_KEYS FORMAT_NUMBER""",
            3, "ARRAY_SLICE ARRAY_TO_STRING"));

    private Version10Expressions() {}

    /** Throws UNSUPPORTED unless that release can maintain and read the view. */
    public static void requireSupported(ViewDefinition definition) {
        for (Object node : SyntaxTrees.findNodes(definition, Object.class)) {
            if (!isSupported(node)) {
                throw new ZaffreException(
                        ErrorCode.UNSUPPORTED,
                        "The materialized view has an expression that the release of cluster version 10 cannot evaluate."
                                + " Upgrade all nodes and run 'zaffre cluster finalize' first");
            }
        }
    }

    /** The constants of the enums in messages are only appended to. */
    private static boolean isSupported(Object node) {
        return switch (node) {
            case Call call -> hasKnownSignature(call) && !hasMarkedPattern(call);
            case ColumnReference _, Literal _ -> true;
            case Expression _ -> false;
            case Type.Kind kind -> kind.compareTo(Type.Kind.NUMERIC) <= 0;
            case AggregateCall.Function function -> function.compareTo(AggregateCall.Function.NUMERIC_SUM) <= 0;
            default -> true;
        };
    }

    private static boolean hasMarkedPattern(Call call) {
        return switch (call.function()) {
            case REGEXP_LIKE, REGEXP_REPLACE, REGEXP_EXTRACT ->
                call.arguments().get(1) instanceof Literal pattern
                        && pattern.text() != null
                        && Regex.hasUnicodePunctuationMark(pattern.text());
            default -> false;
        };
    }

    private static boolean hasKnownSignature(Call call) {
        int count = call.arguments().size();
        return call.function() == ScalarFunction.TEXT_FUNCTION
                ? call.arguments().getLast() instanceof Literal name
                        && count - 1 <= TEXT_ARGUMENT_COUNTS.getOrDefault(name.text(), UNKNOWN_FUNCTION)
                : count <= SCALAR_ARGUMENT_COUNTS.getOrDefault(call.function().name(), UNKNOWN_FUNCTION);
    }

    private static Map<String, Integer> indexCounts(Map<Integer, String> namesByCount) {
        Map<String, Integer> countsByName = new HashMap<>();
        namesByCount.forEach((count, names) ->
                Splitter.on(CharMatcher.whitespace()).split(names).forEach(name -> countsByName.put(name, count)));
        return countsByName;
    }
}

package dev.zaffre.plan;

/**
 * The scalar functions, with PostgreSQL's semantics. The result is NULL if an argument is, unless stated otherwise.
 * String positions and lengths count code points, from 1.
 *
 * <p>The operands of arithmetic and comparisons are <em>compatible</em>: all are exact numbers (integers and decimals of
 * any precision and scale, which the evaluator aligns, rounding half away from zero to the type of the call), or all
 * have one type. Overflow of the call's type and division by zero are ARITHMETIC_ERROR. NaN equals NaN and is above
 * every other number. The operands of arithmetic with a NUMERIC result may be any mix of NUMERIC and exact numbers. Intervals are
 * compared by their stored forms, so SQL's comparisons use {@link #INTERVAL_LENGTH}.
 */
public enum ScalarFunction {
    /** Two or more arguments, three-valued. An argument raises no error for rows that earlier ones have decided. */
    AND(Fallibility.INFALLIBLE),
    OR(Fallibility.INFALLIBLE),
    NOT(Fallibility.INFALLIBLE),
    IS_NULL(Fallibility.INFALLIBLE),
    IS_NOT_NULL(Fallibility.INFALLIBLE),
    EQUAL(Fallibility.INFALLIBLE),
    NOT_EQUAL(Fallibility.INFALLIBLE),
    LESS_THAN(Fallibility.INFALLIBLE),
    LESS_THAN_OR_EQUAL(Fallibility.INFALLIBLE),
    GREATER_THAN(Fallibility.INFALLIBLE),
    GREATER_THAN_OR_EQUAL(Fallibility.INFALLIBLE),
    /** Never NULL. */
    IS_NOT_DISTINCT_FROM(Fallibility.INFALLIBLE),
    /** (value, literal...), where the literals have the type of the value and may be NULL. */
    IN(Fallibility.INFALLIBLE),
    /** (condition, result)..., else-result. The results have the type of the call; only the chosen one raises errors. */
    CASE(Fallibility.INFALLIBLE),
    /** The arguments have the type of the call; those after the first non-NULL one raise no errors. */
    COALESCE(Fallibility.INFALLIBLE),
    /** The arguments have the type of the call; NULLs are ignored. */
    GREATEST(Fallibility.INFALLIBLE),
    LEAST(Fallibility.INFALLIBLE),
    /** Converts to the type of the call; the zone of a TIMESTAMPTZ is UTC. */
    CAST,
    /** As CAST, but NULL for a value that CAST fails for. */
    TRY_CAST,
    /** Also of two intervals, as is SUBTRACT. */
    ADD,
    SUBTRACT,
    /** Also (INTERVAL, DOUBLE), as is DIVIDE. */
    MULTIPLY,
    /** Truncates if the call has an integer type. */
    DIVIDE,
    MODULO,
    NEGATE,
    ABS,
    SIGN,
    FLOOR,
    CEILING,
    /** (number [, integer digit count]). Only for a DOUBLE without a digit count, a tie goes to the even number. */
    ROUND,
    /** (number, integer digit count). */
    TRUNCATE,
    /** This and the following functions up to ATAN2 take and return DOUBLE. */
    POWER,
    SQRT,
    CBRT,
    EXP,
    LN,
    LOG10,
    SIN,
    COS,
    TAN,
    ASIN,
    ACOS,
    ATAN,
    /** (base, number). */
    LOGARITHM,
    ATAN2,

    /** (string, pattern, escape literal); an empty escape means none. */
    LIKE,
    /** Two or more strings, as the || operator. */
    CONCAT(Fallibility.INFALLIBLE),
    /** Code points of a VARCHAR, bytes of a VARBINARY. */
    LENGTH(Fallibility.INFALLIBLE),
    OCTET_LENGTH,
    UPPER(Fallibility.INFALLIBLE),
    LOWER(Fallibility.INFALLIBLE),
    INITCAP,
    /** (string, start [, length]). */
    SUBSTRING,
    /** (string, count). */
    LEFT,
    RIGHT,
    /** (string, characters). */
    LEFT_TRIM,
    RIGHT_TRIM,
    /** (string, length, fill). */
    LEFT_PAD,
    RIGHT_PAD,
    /** (string, search, replacement). */
    REPLACE,
    /** (string, search); 0 if absent. */
    POSITION,
    /** (string, prefix). */
    STARTS_WITH(Fallibility.INFALLIBLE),
    ENDS_WITH(Fallibility.INFALLIBLE),
    /** (string, delimiter, field number). */
    SPLIT_PART,
    /** (string, count). */
    REPEAT,
    REVERSE,
    ASCII,
    CHR,
    /** The digest of the bytes, in hexadecimal. */
    MD5,
    /** (argument..., name literal): that {@code TextFunction} of strings and integers. It may return NULL. */
    TEXT_FUNCTION,
    /** (string, array literal of keys and values in turn): the value of that key, or NULL. */
    MAP_VALUE,
    /** Two integers, as is BITWISE_OR. */
    BITWISE_AND,
    BITWISE_OR,
    /** (string, pattern literal): whether the pattern matches anywhere. */
    REGEXP_LIKE,
    /** (string, pattern literal, replacement literal, flags literal). */
    REGEXP_REPLACE,
    /** (string, pattern literal [, group literal]): a group of the first match, by default the first or else the match. */
    REGEXP_EXTRACT,

    /** (lower-case field literal such as 'year' or 'dow', DATE or TIMESTAMP); returns a whole number in the LONG layout. */
    EXTRACT(Fallibility.INFALLIBLE),
    /** (lower-case unit literal, DATE or TIMESTAMP); returns the type of the second argument. */
    DATE_TRUNC,
    /** (DATE or TIMESTAMP, integer), or (TIMESTAMPTZ, integer, zone); returns the type of the first argument. */
    ADD_MONTHS,
    /** As ADD_MONTHS. */
    ADD_DAYS,
    /** (TIMESTAMP or TIMESTAMPTZ, integer). */
    ADD_MICROSECONDS,
    /** The first minus the second: days for two dates, and microseconds for two timestamps of one type. */
    TIME_DIFFERENCE,
    /** (TIMESTAMPTZ, zone): the local TIMESTAMP. A zone is a VARCHAR for {@link dev.zaffre.common.TimeZones#parseName}. */
    TO_LOCAL_TIME,
    /** The inverse of TO_LOCAL_TIME. A skipped or repeated local time has the smaller of its two offsets. */
    FROM_LOCAL_TIME,
    /** (TIMESTAMPTZ, positive microseconds, zone): rounds the local time down to a multiple, and keeps the offset. */
    TRUNCATE_LOCAL_TIME,
    /** (VARCHAR or TIMESTAMPTZ, zone literal): as CAST to the other of these types, but in the zone. */
    CAST_IN_ZONE,
    /** (integer months, integer days, integer microseconds). */
    MAKE_INTERVAL,
    /** (integer microseconds): the INTERVAL of that length, in days of 24 hours and a time. */
    LENGTH_TO_INTERVAL,
    /** This and the following functions up to INTERVAL_LENGTH take an INTERVAL and return a BIGINT. */
    INTERVAL_MONTHS,
    INTERVAL_DAYS,
    INTERVAL_MICROSECONDS,
    /** In microseconds, for which a month has 30 days and a day 24 hours. */
    INTERVAL_LENGTH(Fallibility.INFALLIBLE),
    JUSTIFY_HOURS,
    JUSTIFY_DAYS,
    /** (TIMESTAMP, TIMESTAMP): the first minus the second, as an INTERVAL with months. */
    AGE,

    /** A DOUBLE that is uniformly distributed from 0 to below 1, and depends only on the arguments. Never NULL. */
    UNIFORM_HASH(Fallibility.INFALLIBLE),

    /** (result of POWER_SUMS): the sum of the values, rounded once. */
    PRECISE_SUM,
    /** (result of POWER_SUMS, DOUBLE count of the values): the sum of their squared deviations from the mean. */
    SQUARED_DEVIATION_SUM,
    /** (error code literal, message literal [, SQLSTATE literal]): fails if any row evaluates it. Cluster version 11 ignores the state. */
    RAISE,

    /** (DOUBLE, DOUBLE): the exact product minus the rounded one. */
    PRODUCT_ERROR,
    /** (POWER_SUMS of x, of y and of x * y, sum of PRODUCT_ERROR, DOUBLE count): the sum of the products of the deviations. */
    DEVIATION_PRODUCT_SUM,
    /** (result of EXACT_SUM or EXACT_POWER_SUMS): its sums in the form of a result of POWER_SUMS. */
    ROUND_EXACT_SUMS,
    /** (result of NUMERIC_SUM): the sum as a NUMERIC, or NULL if it has no values. */
    FINISH_NUMERIC_SUM,
    /** The error that the argument raises for the row, as a VARCHAR; NULL if it raises none. */
    CATCH_ERROR,
    /** (result of CATCH_ERROR): raises that error. The result is a BOOLEAN, and so always NULL. */
    RETHROW_ERROR,
    /** (array, {@link ElementFunction} as a JSON literal [, zone literal]): the array of its results. */
    MAP_ELEMENTS,
    /** (timestamp, timestamp, INTERVAL, zone literal): the elements of {@code generate_series} as an array of microseconds. */
    TIME_SERIES,
    /**
     * (argument..., {@link Expression.Lambda}), from cluster version 11. The results and errors are those of the last step with all others and the
     * arguments copied into it, but a row evaluates each of them at most once.
     */
    APPLY,
    /** (BIGINT row index, integer literal): the value of an argument or a step of APPLY. It exists only in the evaluator. */
    STEP_VALUE,
    /** (JSONB or array of it), from cluster version 12: the value without trailing zeros in fractions, which all equal values share. */
    JSON_KEY(Fallibility.INFALLIBLE);

    private enum Fallibility {
        FALLIBLE,
        INFALLIBLE
    }

    private final Fallibility fallibility;

    ScalarFunction() {
        this(Fallibility.FALLIBLE);
    }

    ScalarFunction(Fallibility fallibility) {
        this.fallibility = fallibility;
    }

    /** Returns whether no valid values of any types make it fail. */
    public boolean isInfallible() {
        return fallibility == Fallibility.INFALLIBLE;
    }

    /** Returns whether this is one of the six comparisons that are NULL if an operand is. */
    public boolean isComparison() {
        return switch (this) {
            case EQUAL, NOT_EQUAL, LESS_THAN, LESS_THAN_OR_EQUAL, GREATER_THAN, GREATER_THAN_OR_EQUAL -> true;
            default -> false;
        };
    }

    /** Returns the comparison that has the same result for swapped operands; any other function is returned unchanged. */
    public ScalarFunction swapOperands() {
        return switch (this) {
            case LESS_THAN -> GREATER_THAN;
            case LESS_THAN_OR_EQUAL -> GREATER_THAN_OR_EQUAL;
            case GREATER_THAN -> LESS_THAN;
            case GREATER_THAN_OR_EQUAL -> LESS_THAN_OR_EQUAL;
            default -> this;
        };
    }
}

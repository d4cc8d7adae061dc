package dev.zaffre.plan.external;

/** How a CSV file spells the values of one column. */
public enum CsvNotation {
    /** As the text of a cast in SQL. */
    TEXT,
    BOOLEAN,
    /** As 1,234.5. */
    DECIMAL_POINT,
    /** As 1.234,5. */
    DECIMAL_COMMA,
    /** A date whose day, if it is a number before the year, precedes its month; optionally with a time. */
    DAY_FIRST,
    MONTH_FIRST
}

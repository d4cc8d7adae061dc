package dev.zaffre.plan;

/** What every write enforces for a column, besides its type. {@code maxLength} is that of a string or array element, or 0 for no limit. */
public record ColumnRules(boolean isNotNull, int maxLength) {
    public static final ColumnRules NONE = new ColumnRules(false, 0);
}

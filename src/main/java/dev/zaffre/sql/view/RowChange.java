package dev.zaffre.sql.view;

/**
 * Some rows of a view's join, {@code before} and {@code after} a change that keeps all its other rows.
 *
 * @param onlyRemovesRows whether each row of {@code after} is also in {@code before}
 */
public record RowChange(SourceRows before, SourceRows after, boolean onlyRemovesRows) {}

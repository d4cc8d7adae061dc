package dev.zaffre.broadcast.image;

import java.util.Map;
import java.util.Objects;

/** The index of an image and the columns that one user has loaded, by their index among the image's columns. */
public record Image(KeyIndex index, Map<Integer, ColumnSection> columns) {
    public ColumnSection getColumn(int columnIndex) {
        return Objects.requireNonNull(columns.get(columnIndex), () -> "column " + columnIndex + " is not loaded");
    }
}

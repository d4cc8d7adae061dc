package dev.zaffre.bench.check;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A row of longs, doubles, strings and nulls. Columns count from 1, as in ORDER BY. */
record Row(List<@Nullable Object> values) {
    @Nullable
    Object getValue(int column) {
        return values.get(column - 1);
    }

    long getLong(int column) {
        return (Long) requireNonNull(getValue(column));
    }
}

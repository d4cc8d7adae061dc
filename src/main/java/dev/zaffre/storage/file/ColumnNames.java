package dev.zaffre.storage.file;

import com.google.common.collect.Lists;
import dev.zaffre.columnar.Column;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** Matches the column names of files, partition directories and tables. */
public final class ColumnNames {
    private ColumnNames() {}

    /** Returns the one of {@code names} that equals {@code name}, or else differs only in letter case. */
    public static Optional<String> findName(Collection<String> names, String name) {
        return names.contains(name)
                ? Optional.of(name)
                : names.stream().filter(name::equalsIgnoreCase).findFirst();
    }

    /** Like {@link #findName}, for the names of {@code columns}. */
    public static Optional<Column> findColumn(List<Column> columns, String name) {
        List<String> names = Lists.transform(columns, Column::name);
        return findName(names, name).map(names::indexOf).map(columns::get);
    }
}

package dev.zaffre.table.catalog;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.table.metadata.Lineage;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestPart;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The release of cluster version 10 did not record that {@code ADD COLUMN} declared a type. A load only widens a column that has values,
 * but replaces the type of one that has none. So such a column becomes declared, unless the table's first load evidently had it.
 * A declared REAL rounds the values of a load, so a REAL becomes declared only if evidently no load had it.
 */
public final class AddedColumns {
    private AddedColumns() {}

    /** Makes {@code update} apply {@link #declareTypes(Manifest)} to each of {@code tables}. */
    static void declareTypes(TableSet tables, CatalogUpdate update) throws IOException {
        for (TableVersion table : tables.listTables()) {
            Manifest declared = declareTypes(table.getManifest());
            if (!declared.properties().equals(table.getManifest().properties())) {
                update.moveTable(declared.schema().name(), declared);
            }
        }
    }

    /** Returns {@code table}, which that release may have changed, with the declarations that it may have omitted. */
    public static Manifest declareTypes(Manifest table) {
        List<String> emptyNames = Manifest.listStoredColumns(table.schema().columns()).stream()
                .filter(column -> table.isModified()
                        && (!column.type().equals(Type.REAL) || wasNeverLoaded(table, column))
                        && !table.properties().isTypeDeclared(column.name())
                        && !ManifestPart.computeUnion(table.parts(), column).mayHaveValues())
                .map(Column::name)
                .toList();
        if (emptyNames.isEmpty()) {
            return table;
        }
        Set<String> loadedNames = collectFirstLoadedNames(table);
        return table.withProperties(table.properties()
                .withDeclaredTypes(emptyNames.stream()
                        .filter(name -> !loadedNames.contains(name))
                        .toList()));
    }

    private static boolean wasNeverLoaded(Manifest table, Column column) {
        return table.schema().rowCount() > 0
                && table.loadHistory().deletedSources().equals(Lineage.NONE)
                && table.parts().stream()
                        .flatMap(part -> part.entries().stream())
                        .noneMatch(file -> file.statistics().containsKey(column.name()));
    }

    /**
     * Returns the columns of the first source file; none if a delete, a compaction or a layout may have rewritten it, because a rewritten
     * file has all columns of that time.
     */
    private static Set<String> collectFirstLoadedNames(Manifest table) {
        Lineage first = Lineage.of(0);
        if (table.loadHistory().deletedSources().intersects(first)
                || table.properties().layoutId() > 0) {
            return Set.of();
        }
        return table.parts().stream()
                .filter(part -> part.lineage().intersects(first))
                .flatMap(part -> part.entries().stream())
                // A compaction that includes inserted rows has the name of their file.
                .filter(file -> file.lineage().equals(first) && !file.name().endsWith("/part"))
                .limit(1)
                .flatMap(file -> file.statistics().keySet().stream())
                .collect(Collectors.toSet());
    }
}

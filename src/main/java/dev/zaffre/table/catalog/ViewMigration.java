package dev.zaffre.table.catalog;

import dev.zaffre.columnar.Column;
import dev.zaffre.plan.PlainView;
import dev.zaffre.plan.RelationName;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.ViewBinding;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Cluster version 10 stores no columns in a {@link ViewBinding}. A plain view gets them when it enters a later version. */
public final class ViewMigration {
    private ViewMigration() {}

    /** Makes {@code update} bind each plain view of {@code tables} that has no columns in its binding to the current ones. */
    public static void bindColumns(TableSet tables, CatalogUpdate update) {
        new Definitions(update).requireSameViews();
        Map<List<String>, Optional<String>> listsBySchemaAndSource = new HashMap<>();
        tables.getState().getEntries(EntryKind.VIEW).forEach((key, view) -> {
            Map<String, String> listsByName = new HashMap<>();
            if (view.columnListsByName().isEmpty()
                    && view.binding().columnsByName().isEmpty()) {
                view.keysByName()
                        .forEach((name, sourceKey) -> listsBySchemaAndSource
                                .computeIfAbsent(
                                        List.of(RelationName.parseKey(key).schemaName(), sourceKey),
                                        _ -> findColumns(tables, sourceKey)
                                                .map(columns -> ColumnLists.putList(update, key, columns)))
                                .ifPresent(list -> listsByName.put(name, list)));
            }
            if (!listsByName.isEmpty()) {
                update.copyEntry(EntryKind.VIEW, key, view.withColumnLists(listsByName));
            }
        });
    }

    /** The catalog does not have the columns of a lookup table or of an unreadable one. */
    private static Optional<List<Column>> findColumns(TableSet tables, String key) {
        ViewCoverage materialized = tables.findView(key);
        if (materialized != null) {
            return Optional.of(materialized.getDefinition().listOutputColumns());
        }
        PlainView plain = tables.getState().findEntry(EntryKind.VIEW, key);
        Optional<TableSchema> schema = plain != null
                ? Optional.of(plain.createSchema(key))
                : tables.findTable(key)
                        .filter(table -> table.getView() == null)
                        .map(table -> table.getManifest().schema());
        return schema.filter(table -> table.failure() == null).map(ViewBinding::listColumns);
    }
}

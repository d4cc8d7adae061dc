package dev.zaffre.table.catalog;

import com.google.common.collect.Maps;
import dev.zaffre.columnar.Column;
import dev.zaffre.plan.PlainView;
import dev.zaffre.plan.RelationName;
import dev.zaffre.plan.ViewBinding;
import dev.zaffre.storage.file.ContentHash;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Stores the {@link ViewBinding#columnsByName} of plain views as entries that are named by their content. So the views of a wide table
 * share one list of its columns.
 */
public final class ColumnLists {
    /** A stored format. */
    public record Entry(List<Column> columns) {}

    private ColumnLists() {}

    /** Returns the name of the entry that has {@code columns} after {@code update}, for the view {@code viewKey}. */
    public static String putList(CatalogUpdate update, String viewKey, List<Column> columns) {
        Entry entry = new Entry(columns);
        String hash = ContentHash.compute(EntryKind.COLUMN_LIST.encodeValue(entry));
        RelationName view = RelationName.parseKey(viewKey);
        // The list of a temporary view counts against its user, and is not backed up.
        String name = view.isTemporary() ? new RelationName(view.schemaName(), hash).getKey() : hash;
        if (entry.equals(update.findEntry(EntryKind.COLUMN_LIST, name))) {
            update.requireUnchanged(EntryKind.COLUMN_LIST, name);
        } else {
            update.copyEntry(EntryKind.COLUMN_LIST, name, entry);
        }
        return name;
    }

    /** Returns the stored form of {@code view}, and makes {@code update} store the columns of its binding. */
    static PlainView storeColumns(CatalogUpdate update, String viewKey, PlainView view) {
        ViewBinding binding = view.binding();
        return view.withBinding(binding.withColumns(Map.of()))
                .withColumnLists(
                        Maps.transformValues(binding.columnsByName(), columns -> putList(update, viewKey, columns)));
    }

    /** Returns the entry {@code view} of {@code state} with the columns of its binding, or {@link PlainView#UNAVAILABLE}. */
    public static PlainView resolveColumns(CatalogState state, PlainView view) {
        if (view.columnListsByName().isEmpty()) {
            return view;
        }
        Map<String, List<Column>> columnsByName = new HashMap<>();
        for (Map.Entry<String, String> source : view.columnListsByName().entrySet()) {
            Entry entry = state.findEntry(EntryKind.COLUMN_LIST, source.getValue());
            if (entry == null || EntryKind.COLUMN_LIST.isPlaceholder(entry)) {
                return PlainView.UNAVAILABLE;
            }
            columnsByName.put(source.getKey(), entry.columns());
        }
        return view.withBinding(view.binding().withColumns(columnsByName));
    }

    /** Removes the lists that no view has after {@code update}, which must conflict with the creation of any view. */
    static void removeUnusedLists(CatalogUpdate update) {
        CatalogState state = update.applyTo(update.getBase());
        if (state.getUnavailableKeys().stream().anyMatch(EntryKind.VIEW::hasKey)) {
            return;
        }
        Set<String> unusedNames =
                new HashSet<>(state.getEntries(EntryKind.COLUMN_LIST).keySet());
        state.getEntries(EntryKind.VIEW)
                .values()
                .forEach(view -> view.columnListsByName().values().forEach(unusedNames::remove));
        unusedNames.forEach(name -> update.putEntry(EntryKind.COLUMN_LIST, name, null));
    }
}

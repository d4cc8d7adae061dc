package dev.zaffre.plan;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Streams;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.access.Catalog;
import java.util.List;
import java.util.Map;

/**
 * A view that is not materialized, as the catalog stores it. Each use binds {@code text} against {@code binding}.
 *
 * @param owner the user with whose privileges the query reads its relations
 * @param columnListsByName the catalog entries that stand for {@link ViewBinding#columnsByName}; a {@link Catalog} fills that from them
 */
public record PlainView(
        String owner,
        @JsonProperty("query_text") ChunkedText text,
        List<ViewColumn> columns,
        @JsonUnwrapped ViewBinding binding,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> columnListsByName) {
    /** {@code sourceName} is the name that the query gives the column. */
    public record ViewColumn(String name, String sourceName, Type type) {}

    /** The rename of a table creates a second entry for each of its views, which must not double their heap. */
    private static final Interner<List<ViewColumn>> COLUMN_LISTS = Interners.newWeakInterner();

    /** Stands for a view whose definition has no live copy. It has no rows to read, and administrators can drop it. */
    public static final PlainView UNAVAILABLE = new PlainView("anonymous", "", List.of(), new ViewBinding(Map.of()));

    private static final String VERSION = "view";

    public PlainView {
        columns = COLUMN_LISTS.intern(List.copyOf(columns));
        columnListsByName = Map.copyOf(requireNonNullElse(columnListsByName, Map.of()));
    }

    public PlainView(String owner, String queryText, List<ViewColumn> columns, ViewBinding binding) {
        this(owner, ChunkedText.internText(queryText), columns, binding, Map.of());
    }

    public String queryText() {
        return text.toString();
    }

    /** Returns whether {@code table} is a result of {@link #createSchema}. */
    public static boolean isView(TableSchema table) {
        return table.version().equals(VERSION);
    }

    public TableSchema createSchema(String key) {
        List<TableSchema.TableColumn> tableColumns = columns.stream()
                .map(column -> new TableSchema.TableColumn(column.name(), column.type(), 0, 0, null, null))
                .toList();
        String failure = equals(UNAVAILABLE)
                ? "No running node has the definition of view " + RelationName.formatKey(key)
                : null;
        return new TableSchema(key, VERSION, tableColumns, 0, null, failure);
    }

    /** Returns {@link ViewBinding#keysByName}. */
    public Map<String, String> keysByName() {
        return binding.keysByName();
    }

    public boolean readsRelation(String key) {
        return keysByName().containsValue(key);
    }

    public PlainView renameRelation(String oldKey, String newKey) {
        return withBinding(binding.renameRelation(oldKey, newKey));
    }

    public PlainView withColumnTypes(List<Type> types) {
        return new PlainView(
                owner,
                text,
                Streams.zip(
                                columns.stream(),
                                types.stream(),
                                (column, type) -> new ViewColumn(column.name(), column.sourceName(), type))
                        .toList(),
                binding,
                columnListsByName);
    }

    public PlainView withBinding(ViewBinding newBinding) {
        return new PlainView(owner, text, columns, newBinding, columnListsByName);
    }

    public PlainView withColumnLists(Map<String, String> newColumnListsByName) {
        return new PlainView(owner, text, columns, binding, newColumnListsByName);
    }
}

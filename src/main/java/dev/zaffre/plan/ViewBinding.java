package dev.zaffre.plan;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Maps;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the text of a view's query denoted at its creation. The text is bound only against this, so no later table, column or
 * session changes its meaning. Its JSON form is part of the stored format; cluster version 10 stores only {@code keysByName}.
 *
 * @param keysByName the key of the relation that each name denoted, by the quoted name. It follows a rename
 * @param columnsByName the columns that each of those relations had, which are the only ones that the query can see
 * @param literalZone the id of the zone of TIMESTAMPTZ literals; absent if that is the reader's
 * @param literalTime the instant of {@code 'now'} and the like, in ISO form; absent if that is the reader's. It needs cluster version 12
 */
public record ViewBinding(
        Map<String, String> keysByName,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, List<Column>> columnsByName,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String literalZone,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String literalTime) {
    public ViewBinding {
        keysByName = Map.copyOf(keysByName);
        columnsByName = Map.copyOf(requireNonNullElse(columnsByName, Map.of()));
    }

    public ViewBinding(Map<String, String> keysByName) {
        this(keysByName, Map.of(), null, null);
    }

    /** Returns the columns of {@code table} for {@link #columnsByName}. One without a SQL type counts as VARBINARY. */
    public static List<Column> listColumns(TableSchema table) {
        return table.columns().stream()
                .map(column -> new Column(column.name(), requireNonNullElse(column.type(), Type.VARBINARY)))
                .toList();
    }

    public ViewBinding withColumns(Map<String, List<Column>> newColumnsByName) {
        return new ViewBinding(keysByName, newColumnsByName, literalZone, literalTime);
    }

    public ViewBinding withLiteralTime(Instant time) {
        return new ViewBinding(keysByName, columnsByName, literalZone, time.toString());
    }

    ViewBinding renameRelation(String oldKey, String newKey) {
        return new ViewBinding(
                Maps.transformValues(keysByName, key -> key.equals(oldKey) ? newKey : key),
                columnsByName,
                literalZone,
                literalTime);
    }
}

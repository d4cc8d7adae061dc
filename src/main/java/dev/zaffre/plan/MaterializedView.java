package dev.zaffre.plan;

import com.google.common.collect.Maps;
import dev.zaffre.columnar.Column;
import dev.zaffre.plan.TableSchema.TableColumn;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A materialized view in one version of the catalog. Its groups are the merge of {@code states} with the states of {@code
 * uncoveredRows}.
 *
 * @param tables the table of each source of {@code definition}
 * @param states the stored states that are valid; a group may have several rows
 * @param uncoveredRows the rows of the fact table that {@code states} does not count; absent if there are none
 */
public record MaterializedView(
        String name,
        ViewDefinition definition,
        List<TableSchema> tables,
        TableSchema states,
        @Nullable TableSchema uncoveredRows) {
    /**
     * Returns {@code states}, in which no key has more estimated values than the column that it copies. The states of one day have
     * each key once, so the statistics of daily appends suggest that keys never recur.
     */
    public TableSchema boundKeyEstimates() {
        List<Long> sourceCounts = new ArrayList<>();
        for (int index = 0; index < tables.size(); index++) {
            Map<String, TableColumn> columns =
                    Maps.uniqueIndex(tables.get(index).columns(), TableColumn::name);
            for (Column column : definition.sources().get(index).columns()) {
                TableColumn source = columns.get(column.name());
                sourceCounts.add(source == null ? 0 : source.distinctCount());
            }
        }
        Map<String, Long> boundsByName = new HashMap<>();
        for (ViewDefinition.NamedValue key : definition.keys()) {
            if (key.value() instanceof Expression.ColumnReference column && sourceCounts.get(column.index()) > 0) {
                boundsByName.put(key.name(), sourceCounts.get(column.index()));
            }
        }
        List<TableColumn> columns = states.columns().stream()
                .map(column -> new TableColumn(
                        column.name(),
                        column.type(),
                        Math.min(column.distinctCount(), boundsByName.getOrDefault(column.name(), Long.MAX_VALUE)),
                        column.averageSize(),
                        column.minimum(),
                        column.maximum()))
                .toList();
        return new TableSchema(states.name(), states.version(), columns, states.rowCount(), null, states.failure());
    }
}

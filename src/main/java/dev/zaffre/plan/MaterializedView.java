package dev.zaffre.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A materialized view in one version of the catalog. Its groups are the merge of {@code states} with the states of {@code
 * uncoveredRows}.
 *
 * @param tables the table of each source of {@code definition}, whether or not the user may read it
 * @param states the stored states that are valid; a group may have several rows
 * @param uncoveredRows the rows of the fact table that {@code states} does not count; absent if there are none
 */
public record MaterializedView(
        String name,
        ViewDefinition definition,
        List<TableSchema> tables,
        TableSchema states,
        @Nullable TableSchema uncoveredRows) {}

package dev.zaffre.sql.parser;

import static java.util.Objects.requireNonNull;

import dev.zaffre.plan.TableSchema;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelRoot;

/** A validated query as an untyped relational tree whose calls are {@link Operation}s.
 *
 * @param repeatedNodes the nodes of the WITH queries that have several references, each of which is a copy
 */
public record ParsedQuery(
        RelRoot root,
        Set<RelNode> repeatedNodes,
        List<String> columnNames,
        RewrittenSql source,
        Map<String, TableSchema> tablesByName) {
    /** Returns the current version of the table that {@code scan} reads. Its fields are the table's columns. */
    public TableSchema getTable(RelNode scan) {
        TableSchema parsedTable = requireNonNull(scan.getTable()).unwrapOrThrow(QueryParser.CatalogTable.class).schema;
        return requireNonNull(tablesByName.get(parsedTable.name()));
    }
}

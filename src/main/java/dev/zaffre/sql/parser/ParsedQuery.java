package dev.zaffre.sql.parser;

import static java.util.Objects.requireNonNull;

import dev.zaffre.plan.TableSchema;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelRoot;

/** A validated query as an untyped relational tree whose calls are {@link Operation}s.
 *
 * @param repeatedLineNumbers those of the WITH queries and subqueries of which the tree has several copies
 * @param castMergedColumns parses the query again, with casts of the merged columns of USING; empty if it has them all
 */
public record ParsedQuery(
        RelRoot root,
        Set<Integer> repeatedLineNumbers,
        List<String> columnNames,
        RewrittenSql source,
        Map<String, TableSchema> tablesByName,
        Function<Map<Operation.MergedColumn, TypeName>, Optional<ParsedQuery>> castMergedColumns) {
    /** Returns the current version of the table that {@code scan} reads. Its fields are the table's columns. */
    public TableSchema getTable(RelNode scan) {
        TableSchema parsedTable = requireNonNull(scan.getTable()).unwrapOrThrow(QueryParser.CatalogTable.class).schema;
        return requireNonNull(tablesByName.get(parsedTable.name()));
    }
}

package dev.zaffre.sql.logical;

import static java.util.Objects.requireNonNull;

import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.access.Catalog;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Barrier;
import dev.zaffre.sql.logical.Relation.Expand;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Filter;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.RandomColumn;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relation.Snapshot;
import dev.zaffre.sql.logical.Relation.Sort;
import dev.zaffre.sql.logical.Relation.Union;
import dev.zaffre.sql.logical.Relation.Values;
import dev.zaffre.sql.logical.Relation.Window;
import java.util.Comparator;
import java.util.List;

/** Proves that columns identify the rows of a relation. Rows with a NULL in those columns are exempt. */
public record UniqueKeys(Catalog catalog) {
    /** Returns whether each left row of {@code join} matches at most one right row. */
    public boolean hasAtMostOneMatch(Join join) {
        return isUnique(
                join.right(),
                JoinKey.list(join).stream()
                        .filter(key -> !key.nullSafe() && key.right() instanceof ColumnReference)
                        .map(key -> (ColumnReference) key.right())
                        .distinct()
                        .sorted(Comparator.comparingInt(ColumnReference::index))
                        .toList());
    }

    private boolean isUnique(Relation relation, List<ColumnReference> columns) {
        return switch (relation) {
            case Scan scan
            when scan.table().lookupKey() != null -> columns.contains(requireNonNull(scan.findLookupKey()));
            case Scan scan -> {
                List<String> names = columns.stream()
                        .filter(scan.columns()::containsKey)
                        .map(column -> scan.describeColumn(column).name())
                        .toList();
                yield !names.isEmpty() && catalog.isUniqueKey(scan.table(), names);
            }
            case Values values -> values.rows().size() <= 1;
            case Relation.Generated generated -> generated.groupIndexes().isEmpty();
            case Relation.RuntimeFilter filter -> isUnique(filter.input(), columns);
            case Barrier barrier -> isUnique(barrier.input(), columns);
            case Filter filter -> isUnique(filter.input(), columns);
            case Extend extend -> isUnique(extend.input(), columns);
            case RandomColumn random -> isUnique(random.input(), columns);
            case Window window -> isUnique(window.input(), columns);
            case Aggregate aggregate -> columns.containsAll(aggregate.keys());
            case Sort sort -> sort.limit() <= 1 || isUnique(sort.input(), columns);
            case Join join -> !join.kind().emitsRightColumns() && isUnique(join.left(), columns);
            case Expand _,
                    Relation.Unnest _,
                    Union _,
                    Snapshot _,
                    Relation.Recursion _,
                    Relation.RecursiveReference _ -> false;
        };
    }
}

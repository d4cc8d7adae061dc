package dev.zaffre.sql.logical;

import dev.zaffre.plan.Expression.ColumnReference;
import java.util.List;

/**
 * A logical plan and the columns of its result.
 *
 * @param instantIndexes the indexes of the {@code outputs} that the client reads as {@code timestamptz}
 * @param isVolatile whether the plan holds the current time or a random seed, so that it is valid for one execution only
 */
public record LogicalQuery(
        Relation root,
        List<ColumnReference> outputs,
        List<String> names,
        List<Integer> instantIndexes,
        boolean isVolatile,
        Repeatability repeatability) {}

package dev.zaffre.sql.logical;

import dev.zaffre.plan.Expression.ColumnReference;
import java.util.List;

/**
 * A logical plan and the columns of its result.
 *
 * @param readsClock whether the plan holds the current time, so that it is valid for one execution only
 */
public record LogicalQuery(Relation root, List<ColumnReference> outputs, List<String> names, boolean readsClock) {}

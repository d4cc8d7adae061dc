package dev.zaffre.sql.binder;

import dev.zaffre.sql.logical.LogicalQuery;
import java.util.List;

/**
 * The result of binding a statement's query.
 *
 * @param integerDivisionCount the number of divisions that truncate
 */
public record BoundQuery(
        LogicalQuery query, List<ParameterDescription> parameters, int integerDivisionCount, RelationUses relations) {}

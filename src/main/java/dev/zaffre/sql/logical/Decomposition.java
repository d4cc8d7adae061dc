package dev.zaffre.sql.logical;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.Scalars.substitute;

import com.google.common.collect.Maps;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Filter;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A relation as a {@code base}, then {@code conjuncts}, then {@code assignments}, both of which read only the base and
 * outer columns. It exposes what stands behind a derived table.
 */
public record Decomposition(Relation base, List<Expression> conjuncts, Map<ColumnReference, Expression> assignments) {
    public static Decomposition of(Relation relation) {
        if (relation instanceof Filter filter) {
            Decomposition input = of(filter.input());
            return new Decomposition(
                    input.base,
                    concatenate(input.conjuncts, input.inlineConjuncts(filter.conjuncts())),
                    input.assignments);
        }
        if (relation instanceof Extend extend) {
            Decomposition input = of(extend.input());
            Map<ColumnReference, Expression> assignments = new LinkedHashMap<>(input.assignments);
            extend.assignments().forEach((column, value) -> assignments.put(column, input.inline(value)));
            return new Decomposition(input.base, input.conjuncts, assignments);
        }
        return new Decomposition(relation, List.of(), Map.of());
    }

    /** Returns the conjuncts of {@link #of}, without inlining the columns that they do not read. */
    public static List<Expression> listConjuncts(Relation relation) {
        return of(removeUnusedAssignments(relation, new BitSet())).conjuncts;
    }

    private static Relation removeUnusedAssignments(Relation relation, BitSet requiredIds) {
        return switch (relation) {
            case Filter(Relation input, List<Expression> filters) ->
                new Filter(
                        removeUnusedAssignments(input, Relations.unite(requiredIds, Relations.findIds(filters))),
                        filters);
            case Extend extend -> {
                Map<ColumnReference, Expression> used =
                        Maps.filterKeys(extend.assignments(), column -> requiredIds.get(column.index()));
                BitSet inputIds = Relations.unite(requiredIds, Relations.findIds(used.values()));
                yield Relations.extend(removeUnusedAssignments(extend.input(), inputIds), used);
            }
            default -> relation;
        };
    }

    /** Returns {@code expression} in terms of the columns of the base. */
    public Expression inline(Expression expression) {
        return substitute(expression, assignments);
    }

    public List<Expression> inlineConjuncts(List<? extends Expression> expressions) {
        return Scalars.substituteConjuncts(expressions, assignments);
    }
}

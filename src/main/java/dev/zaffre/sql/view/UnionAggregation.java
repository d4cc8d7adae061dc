package dev.zaffre.sql.view;

import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Decomposition;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Aggregation;
import dev.zaffre.sql.logical.Relation.Union;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates each branch of a union by itself, if a view answers one of them. UNION, INTERSECT and EXCEPT have this form too.
 *
 * @param input the input of {@code aggregate}, whose base is {@code union}
 * @param answer returns the rows of an aggregation from a view; absent if there is none
 */
record UnionAggregation(
        Aggregate aggregate,
        Decomposition input,
        Union union,
        ColumnRegistry columns,
        Function<Aggregate, @Nullable Relation> answer) {
    /** Returns the rows of the aggregation; absent if no view helps. */
    @Nullable
    Relation rewrite() {
        List<Relation> branches = new ArrayList<>();
        List<List<ColumnReference>> branchColumns = new ArrayList<>();
        boolean usesView = false;
        for (int index = 0; index < union.inputs().size(); index++) {
            branchColumns.add(new ArrayList<>());
            Aggregate groups = aggregateBranch(index, branchColumns.getLast());
            Relation rewritten = answer.apply(groups);
            usesView |= rewritten != null;
            branches.add(Objects.requireNonNullElse(rewritten, groups));
        }
        List<ColumnReference> outputs = new ArrayList<>(aggregate.keys());
        Map<ColumnReference, Aggregation> merges = new LinkedHashMap<>();
        aggregate.aggregations().forEach((result, aggregation) -> {
            outputs.add(columns.create(result.type()));
            merges.put(result, new Aggregation(aggregation.function().getMergeFunction(), outputs.getLast()));
        });
        return usesView ? new Aggregate(new Union(branches, outputs, branchColumns), aggregate.keys(), merges) : null;
    }

    /** Adds the keys and then the partial results to {@code outputs}. */
    private Aggregate aggregateBranch(int branchIndex, List<ColumnReference> outputs) {
        Map<ColumnReference, ColumnReference> sources = new HashMap<>();
        for (int index = 0; index < union.columns().size(); index++) {
            sources.put(
                    union.columns().get(index),
                    union.inputColumns().get(branchIndex).get(index));
        }
        Map<ColumnReference, Expression> assignments = new LinkedHashMap<>();
        UnaryOperator<ColumnReference> toBranchColumn =
                column -> columns.assign(Scalars.substitute(input.inline(column), sources), assignments);
        aggregate.keys().forEach(key -> outputs.add(toBranchColumn.apply(key)));
        List<ColumnReference> keys = outputs.stream().distinct().toList();
        Map<ColumnReference, Aggregation> partials = new LinkedHashMap<>();
        aggregate.aggregations().forEach((result, aggregation) -> {
            ColumnReference argument = aggregation.argument();
            outputs.add(columns.create(result.type()));
            partials.put(
                    outputs.getLast(),
                    new Aggregation(aggregation.function(), argument == null ? null : toBranchColumn.apply(argument)));
        });
        Relation rows = Relations.filter(
                union.inputs().get(branchIndex), Scalars.substituteConjuncts(input.conjuncts(), sources));
        return new Aggregate(Relations.extend(rows, assignments), keys, partials);
    }
}

package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.Scalars.FALSE;
import static dev.zaffre.sql.logical.Scalars.TRUE;
import static dev.zaffre.sql.logical.Scalars.cast;
import static dev.zaffre.sql.logical.Scalars.not;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.AggregateCall;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.Decomposition;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Aggregation;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Filter;
import dev.zaffre.sql.logical.Relation.Union;
import dev.zaffre.sql.logical.Relation.Values;
import dev.zaffre.sql.logical.Relations;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Builds UNION, INTERSECT and EXCEPT from UNION ALL and aggregation. */
record SetOperations(BindContext context) {
    BoundRelation unionAll(List<BoundRelation> inputs) {
        List<ColumnReference> outputs = IntStream.range(
                        0, inputs.getFirst().fields().size())
                .mapToObj(index -> createOutput(
                        inputs.stream().map(input -> input.fields().get(index)).toList()))
                .toList();
        List<Relation> branches = new ArrayList<>();
        List<List<ColumnReference>> branchColumns = new ArrayList<>();
        List<List<Literal>> constantRows = new ArrayList<>();
        for (BoundRelation input : inputs) {
            List<Expression> values = IntStream.range(0, outputs.size())
                    .mapToObj(index ->
                            cast(input.fields().get(index), outputs.get(index).type()))
                    .toList();
            List<Literal> constantRow = findConstantRow(input.relation(), values);
            if (constantRow != null) {
                constantRows.add(constantRow);
                continue;
            }
            Map<ColumnReference, Expression> casts = new LinkedHashMap<>();
            branchColumns.add(values.stream()
                    .map(value -> context.columns.assign(value, casts))
                    .toList());
            branches.add(Relations.extend(input.relation(), casts));
        }
        if (!constantRows.isEmpty()) {
            branches.add(new Values(outputs, constantRows));
            branchColumns.add(outputs);
        }
        boolean isConstant = constantRows.size() == inputs.size();
        return new BoundRelation(
                isConstant ? branches.getFirst() : new Union(branches, outputs, branchColumns), outputs);
    }

    BoundRelation union(List<BoundRelation> inputs) {
        BoundRelation all = unionAll(inputs);
        return new BoundRelation(new Aggregate(all.relation(), all.fields(), Map.of()), all.fields());
    }

    /**
     * Returns the rows of {@code left} that {@code right} has if {@code isInRight}, and otherwise lacks.
     *
     * @param keepsDuplicates whether the copies of a row on each side are numbered, and so count as different rows
     */
    BoundRelation compare(BoundRelation left, BoundRelation right, boolean isInRight, boolean keepsDuplicates) {
        BoundRelation all = unionAll(List.of(tagSide(left, FALSE), tagSide(right, TRUE)));
        List<ColumnReference> fields = all.fields().subList(0, left.fields().size());
        ColumnReference onlyRight = context.columns.create(Type.BOOLEAN);
        ColumnReference anyRight = context.columns.create(Type.BOOLEAN);
        Map<ColumnReference, Aggregation> sides = new LinkedHashMap<>();
        sides.put(
                onlyRight,
                new Aggregation(AggregateCall.Function.MIN, all.fields().getLast()));
        sides.put(
                anyRight,
                new Aggregation(AggregateCall.Function.MAX, all.fields().getLast()));
        List<Expression> conjuncts = isInRight ? List.of(anyRight, not(onlyRight)) : List.of(not(anyRight));
        WindowBuilder windows = new WindowBuilder(context.columns, _ -> false);
        List<ColumnReference> keys = keepsDuplicates
                ? concatenate(fields, List.of(windows.addRowNumber(new WindowBuilder.Keys(all.fields(), List.of()))))
                : fields;
        return new BoundRelation(
                new Filter(new Aggregate(windows.build(all.relation()), keys, sides), conjuncts), fields);
    }

    private BoundRelation tagSide(BoundRelation input, Literal isRight) {
        ColumnReference tag = context.columns.create(isRight);
        return new BoundRelation(
                new Extend(input.relation(), Map.of(tag, isRight)), concatenate(input.fields(), List.of(tag)));
    }

    private ColumnReference createOutput(List<ColumnReference> fields) {
        List<Expression> sources = fields.stream().map(this::exposeUntyped).toList();
        if (fields.stream().anyMatch(context.extractedFields::contains)) {
            sources.forEach(ParameterPeers::recordNumeric);
        }
        // The values are distributed as those of a COALESCE: they come from any of the sources.
        return context.columns.create(new Call(ScalarFunction.COALESCE, sources, Coercions.findCommonType(sources)));
    }

    private Expression exposeUntyped(ColumnReference field) {
        Expression definition = context.columns.findDefinition(context.requireSupported(field));
        return definition != null && Coercions.isUntyped(definition) ? definition : field;
    }

    /** Returns {@code values} as literals if {@code relation} is one row for which they are constant. */
    private static @Nullable List<Literal> findConstantRow(Relation relation, List<Expression> values) {
        Decomposition parts = Decomposition.of(relation);
        if (!(parts.base() instanceof Values base)
                || base.rows().size() != 1
                || !parts.conjuncts().isEmpty()) {
            return null;
        }
        List<Expression> row = values.stream().map(parts::inline).toList();
        return row.stream().allMatch(Literal.class::isInstance)
                ? row.stream().map(Literal.class::cast).toList()
                : null;
    }
}

package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.Scalars.coalesce;
import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static dev.zaffre.sql.logical.Scalars.substitute;
import static dev.zaffre.sql.logical.Scalars.toLiteral;

import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Aggregation;
import dev.zaffre.sql.logical.Relation.Expand;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Filter;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.RandomColumn;
import dev.zaffre.sql.logical.Relation.Sort;
import dev.zaffre.sql.logical.Relation.Union;
import dev.zaffre.sql.logical.Relation.Window;
import dev.zaffre.sql.logical.Relations;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A correlated relation that is evaluated for a whole domain: the distinct values of the outer columns that it reads.
 * The join with the domain is pushed down to where nothing is correlated, as in Neumann and Kemper's unnesting.
 *
 * @param domainColumns for each outer column, the column of {@code relation} that holds its value
 */
record DomainJoin(Relation relation, Map<ColumnReference, ColumnReference> domainColumns) {
    static DomainJoin create(
            ColumnRegistry columns, Relation outer, List<ColumnReference> outerColumns, Relation query) {
        return new Rewriter(columns, outer, outerColumns).push(query);
    }

    /** Left-joins {@code groups}, and gives a row without a group the results of aggregating no rows. */
    static Relation joinGroups(ColumnRegistry columns, Relation left, Aggregate groups, List<Expression> conditions) {
        Map<ColumnReference, Aggregation> aggregations = new LinkedHashMap<>();
        Map<ColumnReference, Expression> counts = new LinkedHashMap<>();
        groups.aggregations().forEach((column, aggregation) -> {
            ColumnReference result = aggregation.startsAtZero() ? columns.create(column.type()) : column;
            aggregations.put(result, aggregation);
            if (aggregation.startsAtZero()) {
                counts.put(column, coalesce(result, toLiteral(0)));
            }
        });
        return Relations.extend(
                new Join(JoinKind.LEFT, left, new Aggregate(groups.input(), groups.keys(), aggregations), conditions),
                counts);
    }

    List<ColumnReference> listColumns() {
        return List.copyOf(domainColumns.values());
    }

    DomainJoin withRelation(Relation newRelation) {
        return new DomainJoin(newRelation, domainColumns);
    }

    /** Returns the conditions that select the rows which belong to an outer row. */
    List<Expression> matchOuterRows() {
        return domainColumns.entrySet().stream()
                .map(column -> createPredicate(ScalarFunction.IS_NOT_DISTINCT_FROM, column.getKey(), column.getValue()))
                .toList();
    }

    private List<Expression> rewrite(List<? extends Expression> expressions) {
        return substitute(expressions, domainColumns);
    }

    private record Rewriter(ColumnRegistry columns, Relation outer, List<ColumnReference> outerColumns) {
        DomainJoin push(Relation relation) {
            if (!isCorrelated(relation)) {
                DomainJoin domain = createDomain();
                return domain.withRelation(new Join(JoinKind.INNER, relation, domain.relation, List.of()));
            }
            return switch (relation) {
                case Join join -> pushIntoJoin(join);
                case Union union -> pushIntoUnion(union);
                default -> rebuild(relation, push(Relations.listInputs(relation).getFirst()));
            };
        }

        private DomainJoin rebuild(Relation relation, DomainJoin input) {
            return switch (relation) {
                case Filter filter -> input.withRelation(new Filter(input.relation, input.rewrite(filter.conjuncts())));
                case Extend extend -> {
                    Map<ColumnReference, Expression> assignments = new LinkedHashMap<>(extend.assignments());
                    assignments.replaceAll((_, value) -> substitute(value, input.domainColumns));
                    yield input.withRelation(new Extend(input.relation, assignments));
                }
                case Expand expand ->
                    input.withRelation(new Expand(
                            input.relation,
                            concatenate(expand.columns(), input.listColumns()),
                            expand.projectionLists().stream()
                                    .map(list -> input.rewrite(Relations.<Expression>concatenate(list, outerColumns)))
                                    .toList()));
                case Aggregate aggregate -> rebuildAggregate(aggregate, input);
                case RandomColumn _, Relation.Unnest _ ->
                    input.withRelation(Relations.mapInputs(relation, _ -> input.relation));
                case Window window ->
                    input.withRelation(new Window(
                            input.relation,
                            concatenate(window.partitionKeys(), input.listColumns()),
                            window.order(),
                            window.tieBreakers(),
                            window.calls(),
                            null));
                case Sort sort when !sort.dropsRows() -> input;
                case Sort sort -> limitEachGroup(sort, input);
                default ->
                    throw new IllegalArgumentException("The relation " + relation.getClass() + " cannot be correlated");
            };
        }

        /** Applies OFFSET and LIMIT to the rows of each value of the domain. */
        private DomainJoin limitEachGroup(Sort sort, DomainJoin input) {
            WindowBuilder windows = new WindowBuilder(columns, _ -> false);
            ColumnReference number = windows.addRowNumber(new WindowBuilder.Keys(input.listColumns(), sort.order()));
            return input.withRelation(new Filter(
                    windows.build(input.relation),
                    List.of(
                            createPredicate(ScalarFunction.GREATER_THAN, number, toLiteral(sort.offset())),
                            createPredicate(ScalarFunction.LESS_THAN_OR_EQUAL, number, toLiteral(sort.getEnd())))));
        }

        private DomainJoin rebuildAggregate(Aggregate aggregate, DomainJoin input) {
            Aggregate groups = new Aggregate(
                    input.relation, concatenate(aggregate.keys(), input.listColumns()), aggregate.aggregations());
            if (!aggregate.keys().isEmpty()) {
                return input.withRelation(groups);
            }
            DomainJoin domain = createDomain();
            return domain.withRelation(
                    joinGroups(columns, domain.relation, groups, domain.rewrite(input.matchOuterRows())));
        }

        private DomainJoin pushIntoJoin(Join join) {
            DomainJoin left = push(join.left());
            List<Expression> conditions = left.rewrite(join.conditions());
            if (join.kind() != JoinKind.FULL && !isCorrelated(join.right())) {
                return left.withRelation(new Join(join.kind(), left.relation, join.right(), conditions, join.mark()));
            }
            DomainJoin right = push(join.right());
            Relation joined = new Join(
                    join.kind(),
                    left.relation,
                    right.relation,
                    concatenate(left.rewrite(right.matchOuterRows()), conditions),
                    join.mark());
            if (join.kind() != JoinKind.FULL) {
                return left.withRelation(joined);
            }
            Map<ColumnReference, ColumnReference> merged = createColumns();
            Map<ColumnReference, Expression> assignments = new LinkedHashMap<>();
            merged.forEach((outerColumn, column) -> assignments.put(
                    column,
                    coalesce(
                            substitute(outerColumn, left.domainColumns),
                            substitute(outerColumn, right.domainColumns))));
            return new DomainJoin(new Extend(joined, assignments), merged);
        }

        private DomainJoin pushIntoUnion(Union union) {
            List<DomainJoin> inputs = union.inputs().stream().map(this::push).toList();
            Map<ColumnReference, ColumnReference> merged = createColumns();
            return new DomainJoin(
                    new Union(
                            inputs.stream().map(DomainJoin::relation).toList(),
                            concatenate(union.columns(), merged.values()),
                            IntStream.range(0, inputs.size())
                                    .mapToObj(i -> Relations.<ColumnReference>concatenate(
                                            union.inputColumns().get(i),
                                            inputs.get(i).listColumns()))
                                    .toList()),
                    merged);
        }

        private DomainJoin createDomain() {
            Map<ColumnReference, ColumnReference> copies = createColumns();
            Map<ColumnReference, Expression> assignments = new LinkedHashMap<>();
            copies.forEach((outerColumn, copy) -> assignments.put(copy, outerColumn));
            return new DomainJoin(
                    new Aggregate(new Extend(outer, assignments), List.copyOf(copies.values()), Map.of()), copies);
        }

        private Map<ColumnReference, ColumnReference> createColumns() {
            Map<ColumnReference, ColumnReference> copies = new LinkedHashMap<>();
            outerColumns.forEach(column -> copies.put(column, columns.create(column)));
            return copies;
        }

        private boolean isCorrelated(Relation relation) {
            return Decorrelator.findFreeIds(relation).intersects(Relations.findIds(outerColumns));
        }
    }
}

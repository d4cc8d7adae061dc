package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.Scalars.TRUE;
import static dev.zaffre.sql.logical.SqlErrors.createUnsupportedError;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.sql.binder.TrackedValue.Origin;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Decomposition;
import dev.zaffre.sql.logical.LogicalQuery;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.OrderKey;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relation.Sort;
import dev.zaffre.sql.logical.Relation.Values;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.UniqueKeys;
import dev.zaffre.sql.optimizer.Estimator;
import dev.zaffre.sql.optimizer.SnapshotSizes;
import dev.zaffre.sql.parser.FunctionNames;
import dev.zaffre.sql.parser.Operation;
import dev.zaffre.sql.parser.ParsedQuery;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.rel.RelFieldCollation;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelRoot;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.SetOp;
import org.apache.calcite.rel.logical.LogicalAggregate;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.logical.LogicalSort;
import org.apache.calcite.rel.logical.LogicalTableScan;
import org.apache.calcite.rel.logical.LogicalUnion;
import org.apache.calcite.rel.logical.LogicalValues;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlKind;
import org.jspecify.annotations.Nullable;

/** Turns Calcite's untyped relational tree into a typed logical plan without subqueries. */
public final class RelationBinder {
    /** Up to this size of their looked-up rows, WITH queries stay inlined, so that the filters of each reference reach the scans. */
    private static final double MAX_INLINED_SNAPSHOT_BYTES = 4 << 20;

    /** Each copy of a lookup needs several fragments for its snapshot, and a plan has at most 1,000. */
    private static final int MAX_INLINED_LOOKUP_COUNT = 64;

    public static final FunctionNames FUNCTION_NAMES =
            new FunctionNames(Sets.union(Functions.listNames(), ExpressionBinder.CONTEXT_FUNCTIONS));

    private final BindContext context;
    private final ColumnRegistry columns;

    RelationBinder(BindContext context) {
        this.context = context;
        this.columns = context.columns;
    }

    public static LogicalQuery bind(
            ParsedQuery query, ColumnRegistry columns, UniqueKeys uniqueKeys, Estimator estimator) {
        WithSnapshots disabledSnapshots = new WithSnapshots(false);
        LogicalQuery inlined = bindQuery(new BindContext(query, columns, uniqueKeys, estimator, disabledSnapshots));
        if (WithSnapshots.countLookupScans(inlined.root()) > MAX_INLINED_LOOKUP_COUNT) {
            return bindQuery(new BindContext(
                    query, columns, uniqueKeys, estimator, new WithSnapshots(true, /* storesAllLookups= */ true)));
        }
        SnapshotSizes sizes = new SnapshotSizes(columns, estimator, uniqueKeys);
        double inlinedByteCount = disabledSnapshots.hasCandidate() ? sizes.estimateByteCount(inlined) : 0;
        if (inlinedByteCount <= MAX_INLINED_SNAPSHOT_BYTES) {
            return inlined;
        }
        LogicalQuery materialized =
                bindQuery(new BindContext(query, columns, uniqueKeys, estimator, new WithSnapshots(true)));
        return sizes.estimateByteCount(materialized) < inlinedByteCount ? materialized : inlined;
    }

    /** Like {@link #bind}, but each reference to a WITH query evaluates only the rows and columns that it reads. */
    public static LogicalQuery bindInlined(
            ParsedQuery query, ColumnRegistry columns, UniqueKeys uniqueKeys, Estimator estimator) {
        return bindQuery(new BindContext(query, columns, uniqueKeys, estimator, new WithSnapshots(false)));
    }

    private static LogicalQuery bindQuery(BindContext context) {
        ParsedQuery query = context.query;
        ColumnRegistry columns = context.columns;
        BoundRelation root = new RelationBinder(context).bindRoot(query.root());
        if (context.needsLocalFields) {
            return bindQuery(context.restartWith(query));
        }
        Optional<ParsedQuery> withCasts = query.castMergedColumns().apply(context.mergedColumnTypes);
        if (withCasts.isPresent()) {
            return bindQuery(context.restartWith(withCasts.get()));
        }
        if (context.hasQuotientFactor && !Arithmetic.hasExtendedQuotients()) {
            return Arithmetic.extendQuotients(
                    FactorQuotients.findScales(query.root()), () -> bindQuery(context.restartWith(query)));
        }
        Relations.checkSize(root.relation());
        return new LogicalQuery(
                new ReproducibleSums(columns).rewrite(root.relation()),
                root.fields(),
                query.columnNames(),
                IntStream.range(0, root.fields().size())
                        .filter(index -> context.isReadAsInstant(
                                context.trackColumn(root.fields().get(index))))
                        .boxed()
                        .toList(),
                context.isVolatile(),
                context.repeatability);
    }

    BoundRelation bindRoot(RelRoot root) {
        BoundRelation bound = bindNode(root.rel);
        return new BoundRelation(
                bound.relation(),
                root.fields.leftList().stream().map(bound.fields()::get).toList());
    }

    private BoundRelation bindNode(RelNode node) {
        return switch (node) {
            case LogicalTableScan scan -> bindScan(context.query.getTable(scan));
            case LogicalValues placeholder -> bindPlaceholder(placeholder);
            case LogicalFilter filter
            when ExpressionBinder.findOperation(filter.getCondition()) instanceof Operation.WithReference reference ->
                bindWithQuery(filter.getInput(), reference);
            case LogicalFilter filter
            when ExpressionBinder.hasName(filter.getCondition(), Operation.UNCORRELATED) ->
                bindUncorrelated(filter.getInput());
            case LogicalFilter filter ->
                hasWindowFilters(filter)
                        ? bindProject(
                                filter,
                                List.copyOf(filter.getCluster().getRexBuilder().identityProjects(filter.getRowType())))
                        : bindCondition(bindNode(filter.getInput()), filter.getCondition());
            case LogicalProject project -> bindProject(project.getInput(), project.getProjects());
            case LogicalJoin join -> bindJoin(join);
            case LogicalAggregate aggregate -> bindAggregate(aggregate);
            case LogicalSort sort -> bindSort(sort);
            case SetOp operation -> bindSetOperation(operation);
            default -> throw createUnsupportedError("LATERAL references are not supported");
        };
    }

    /** Each reference derives its random values from the outer row of the definition, however deeply it is nested. */
    private BoundRelation bindWithQuery(RelNode query, Operation.WithReference reference) {
        int depth = reference.correlationDepth();
        BoundRelation bound = depth < context.enclosingSeeds.size()
                ? bindSeeded(query, context.enclosingSeeds.get(depth))
                : bindNode(query);
        return makeCopiesAgree(
                context.withSnapshots.replaceReference(context, bound, reference.lineNumber()), reference.lineNumber());
    }

    /** Binds {@code query} with the same random values for all rows of the enclosing query. */
    private BoundRelation bindUncorrelated(RelNode query) {
        return bindSeeded(query, null);
    }

    private BoundRelation bindSeeded(RelNode query, @Nullable Expression outerRowSeed) {
        Expression enclosingSeed = context.outerRowSeed;
        context.outerRowSeed = outerRowSeed;
        BoundRelation bound = bindNode(query);
        context.outerRowSeed = enclosingSeed;
        return bound;
    }

    /** Makes the WITH query or subquery at {@code lineNumber} repeatable, if {@code query} is one of several copies. */
    BoundRelation makeCopiesAgree(BoundRelation query, int lineNumber) {
        if (!context.query.repeatedLineNumbers().contains(lineNumber)) {
            return query;
        }
        Relation rows = context.repeatability.makeRepeatable(query.relation(), query.fields());
        List<OrderKey> order = Relations.findOrder(query.relation());
        boolean keepsOrder = Collections.indexOfSubList(Relations.findOrder(rows), order) == 0;
        return new BoundRelation(keepsOrder ? rows : new Sort(rows, order, 0, Relation.UNLIMITED), query.fields());
    }

    private BoundRelation bindAggregate(LogicalAggregate aggregate) {
        BoundRelation input = bindNode(aggregate.getInput());
        BoundRelation groups = recordOrigins(aggregate, input, new AggregateBinder(context, aggregate, input).bind());
        context.extractedFields.addAggregate(aggregate, input.fields(), groups.fields());
        return groups;
    }

    /** Returns {@code groups} with a separate column for each result that shares one with a value of other origins. */
    private BoundRelation recordOrigins(LogicalAggregate aggregate, BoundRelation input, BoundRelation groups) {
        List<TrackedValue> inputs = Lists.transform(input.fields(), context::trackColumn);
        List<ColumnReference> fields = new ArrayList<>();
        for (int keyIndex : aggregate.getGroupSet()) {
            fields.add(groups.fields().get(fields.size()));
            context.originsByColumn.put(fields.getLast(), inputs.get(keyIndex).origins());
        }
        Map<ColumnReference, Expression> copies = new LinkedHashMap<>();
        for (AggregateCall call : aggregate.getAggCallList()) {
            ColumnReference result = groups.fields().get(fields.size());
            Set<Origin> origins = ValueOrigins.deriveOrigins(
                    ((Operation.Aggregate) requireNonNull(Operation.find(call.getAggregation()))).name(),
                    Lists.transform(call.getArgList(), inputs::get),
                    result);
            if (context.originsByColumn.getOrDefault(result, origins).equals(origins)) {
                fields.add(result);
            } else {
                fields.add(columns.create(result));
                copies.put(fields.getLast(), result);
            }
            context.originsByColumn.put(fields.getLast(), origins);
            context.clientTimes.recordSelection(fields.getLast(), Lists.transform(call.getArgList(), inputs::get));
        }
        return new BoundRelation(Relations.extend(groups.relation(), copies), fields);
    }

    private BoundRelation bindScan(TableSchema table) {
        Map<ColumnReference, TableColumn> scanColumns = new LinkedHashMap<>();
        table.columns().forEach(column -> scanColumns.put(columns.create(table, column), column));
        return new BoundRelation(new Scan(table, scanColumns, List.of()), List.copyOf(scanColumns.keySet()));
    }

    /** Binds the row below a SELECT without FROM. Nothing reads its fields, because literals are opaque to Calcite. */
    private BoundRelation bindPlaceholder(LogicalValues placeholder) {
        List<ColumnReference> fields = placeholder.getRowType().getFieldList().stream()
                .map(_ -> columns.create(Type.BOOLEAN))
                .toList();
        List<Literal> row = Collections.nCopies(fields.size(), TRUE);
        return new BoundRelation(
                new Values(fields, Collections.nCopies(placeholder.getTuples().size(), row)), fields);
    }

    /** Filters by the conjuncts without subqueries first, so that subqueries see joined and filtered rows. */
    private BoundRelation bindCondition(BoundRelation input, RexNode condition) {
        List<RexNode> plain = new ArrayList<>(ExpressionBinder.splitCondition(condition));
        List<RexNode> withSubqueries = Relations.extract(plain, ExpressionBinder::containsSubquery);
        Relation relation = input.relation();
        for (List<RexNode> conjuncts : List.of(plain, withSubqueries)) {
            ExpressionBinder binder = new ExpressionBinder(context, input.fields(), List.of(relation));
            List<Expression> bound = binder.bindConjuncts(conjuncts, condition);
            relation = Relations.filter(binder.getInput(0), bound);
        }
        return new BoundRelation(relation, input.fields());
    }

    private static boolean hasWindowFilters(LogicalFilter filter) {
        return ExpressionBinder.hasName(filter.getCondition(), Operation.WINDOW_FILTERS);
    }

    private BoundRelation bindProject(RelNode source, List<RexNode> projections) {
        List<RexNode> windowFilters = List.of();
        BoundRelation input;
        if (source instanceof LogicalFilter filter && hasWindowFilters(filter)) {
            List<RexNode> conditions = ExpressionBinder.getOperands(filter.getCondition());
            input = bindCondition(bindNode(filter.getInput()), conditions.getFirst());
            windowFilters = conditions.subList(1, conditions.size());
        } else {
            input = bindNode(source);
        }
        ExpressionBinder binder = new WindowBinder(context, projections, input).bindWindows(windowFilters);
        Map<ColumnReference, Expression> assignments = new LinkedHashMap<>();
        List<ColumnReference> fields = new ArrayList<>();
        for (RexNode projection : projections) {
            if (projection instanceof RexInputRef field) {
                fields.add(input.fields().get(field.getIndex()));
                continue;
            }
            Expression value = binder.bind(projection);
            boolean isExtracted = context.extractedFields.contains(projection, input.fields());
            TrackedValue trackedValue = binder.trackNode(projection);
            if (value instanceof ColumnReference column
                    && trackedValue.hasSameType(context.trackColumn(column))
                    && input.fields().contains(column)
                    && isExtracted == context.extractedFields.contains(column)) {
                fields.add(column);
            } else {
                fields.add(columns.create(value));
                assignments.put(fields.getLast(), value);
                context.extractedFields.addColumnIf(isExtracted, fields.getLast());
                context.originsByColumn.put(fields.getLast(), trackedValue.origins());
            }
        }
        return new BoundRelation(Relations.extend(binder.getInput(0), assignments), fields);
    }

    private BoundRelation bindJoin(LogicalJoin join) {
        BoundRelation left = bindNode(join.getLeft()).removeOrder();
        return join.getRight() instanceof LogicalJoin later && isAfterComma(later)
                ? bindAfterComma(left, later)
                : joinRightInput(left, join);
    }

    /** Binds {@code a, b JOIN c} as {@code (a, b) JOIN c}, so that {@code earlierTables} can supply the keys of a lookup table {@code b}. */
    private BoundRelation bindAfterComma(BoundRelation earlierTables, LogicalJoin join) {
        BoundRelation left = join.getLeft() instanceof LogicalJoin inner && isAfterComma(inner)
                ? bindAfterComma(earlierTables, inner)
                : createProduct(earlierTables, bindNode(join.getLeft()).removeOrder());
        List<ColumnReference> visibleFields = left.fields()
                .subList(earlierTables.fields().size(), left.fields().size());
        BoundRelation result = joinRightInput(new BoundRelation(left.relation(), visibleFields), join);
        return new BoundRelation(result.relation(), concatenate(earlierTables.fields(), result.fields()));
    }

    private static boolean isAfterComma(LogicalJoin join) {
        return ExpressionBinder.hasName(join.getCondition(), Operation.AFTER_COMMA);
    }

    private static BoundRelation createProduct(BoundRelation left, BoundRelation right) {
        return new BoundRelation(
                new Join(JoinKind.INNER, left.relation(), right.relation(), List.of()),
                concatenate(left.fields(), right.fields()));
    }

    private BoundRelation joinRightInput(BoundRelation left, LogicalJoin join) {
        BoundRelation right = bindNode(join.getRight()).removeOrder();
        if (join.getJoinType() == JoinRelType.INNER) {
            return bindCondition(createProduct(left, right), join.getCondition());
        }
        List<ColumnReference> fields = concatenate(left.fields(), right.fields());
        List<Relation> sides = List.of(left.relation(), right.relation());
        ExpressionBinder binder = new ExpressionBinder(
                context, fields, join.getJoinType() == JoinRelType.RIGHT ? sides.reversed() : sides);
        List<Expression> conditions =
                binder.bindConjuncts(ExpressionBinder.splitCondition(join.getCondition()), join.getCondition());
        JoinKind kind = join.getJoinType() == JoinRelType.FULL ? JoinKind.FULL : JoinKind.LEFT;
        return new BoundRelation(new Join(kind, binder.getInput(0), binder.getInput(1), conditions), fields);
    }

    private BoundRelation bindSort(LogicalSort sort) {
        BoundRelation input = bindNode(sort.getInput());
        List<OrderKey> order = sort.getCollation().getFieldCollations().stream()
                .map(key -> new OrderKey(
                        context.requireSupported(input.fields().get(key.getFieldIndex())),
                        key.getDirection().isDescending(),
                        key.nullDirection == RelFieldCollation.NullDirection.FIRST))
                .toList();
        if (order.isEmpty() && Decomposition.of(input.relation()).base() instanceof Sort inner && !inner.dropsRows()) {
            // A LIMIT on an ordered derived table is a top-N.
            order = inner.order();
        }
        Sort bound = new Sort(
                input.removeOrder().relation(),
                order,
                getRowCount(sort.offset, 0),
                getRowCount(sort.fetch, Relation.UNLIMITED));
        return new BoundRelation(bound, input.fields());
    }

    private static long getRowCount(@Nullable RexNode count, long defaultValue) {
        return count == null ? defaultValue : requireNonNull(((RexLiteral) count).getValueAs(Long.class));
    }

    private BoundRelation bindSetOperation(SetOp operation) {

        List<BoundRelation> inputs = context.clientTimes.convertSetOperands(listOperands(operation)
                .map(input -> bindNode(input).removeOrder())
                .toList());
        List<List<TrackedValue>> sourcesByField = IntStream.range(
                        0, inputs.getFirst().fields().size())
                .mapToObj(index -> inputs.stream()
                        .map(input -> context.trackColumn(input.fields().get(index)))
                        .toList())
                .toList();
        sourcesByField.forEach(new LocalTimeParameters(context, new ValueOrigins(context))::recordUnification);
        BoundRelation result = combineInputs(operation, inputs);
        inputs.forEach(input -> context.extractedFields.addCopies(input.fields(), result.fields()));
        Streams.forEachPair(
                sourcesByField.stream(),
                result.fields().stream(),
                (sources, field) ->
                        context.originsByColumn.put(field, ValueOrigins.deriveOrigins("coalesce", sources, field)));
        Streams.forEachPair(result.fields().stream(), sourcesByField.stream(), context.clientTimes::recordUnion);
        return result;
    }

    private BoundRelation combineInputs(SetOp operation, List<BoundRelation> inputs) {
        SetOperations operations = new SetOperations(context);
        if (operation.kind == SqlKind.UNION) {
            return operation.all ? operations.unionAll(inputs) : operations.union(inputs);
        }
        boolean intersects = operation.kind == SqlKind.INTERSECT;
        return inputs.stream()
                .reduce((left, right) -> operations.compare(left, right, intersects, operation.all))
                .orElseThrow();
    }

    /** Returns the inputs of {@code operation}, with those of nested unions that it makes redundant in their place. */
    private static Stream<RelNode> listOperands(SetOp operation) {
        return operation.getInputs().stream()
                .flatMap(input -> operation.kind == SqlKind.UNION
                                && input instanceof LogicalUnion nested
                                && nested.all == operation.all
                        ? listOperands(nested)
                        : Stream.of(input));
    }
}

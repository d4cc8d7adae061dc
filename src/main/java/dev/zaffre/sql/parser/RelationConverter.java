package dev.zaffre.sql.parser;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.PlanningBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.plan.RelOptPredicateList;
import org.apache.calcite.plan.hep.HepPlanner;
import org.apache.calcite.plan.hep.HepProgram;
import org.apache.calcite.prepare.CalciteCatalogReader;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelRoot;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.metadata.RelMetadataQuery;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.apache.calcite.sql.validate.ListScope;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorNamespace;
import org.apache.calcite.sql2rel.SqlToRelConverter;
import org.apache.calcite.sql2rel.StandardConvertletTable;
import org.apache.calcite.util.ImmutableBitSet;
import org.apache.calcite.util.Static;
import org.jspecify.annotations.Nullable;

/**
 * Calcite's converter, except that a subquery becomes a call whose operands are the outer values that it reads. Calcite
 * then tracks those values through joins and aggregations as it does any other operand.
 */
final class RelationConverter extends SqlToRelConverter {
    /** Each reference to a WITH query is a copy, so a short text can describe an exponential number of them. */
    private static final int MAX_QUERY_BLOCK_COUNT = 600;

    private static final Config CONFIG = SqlToRelConverter.config()
            .withExpand(false)
            .withRemoveSortInSubQuery(false)
            .withAddJsonTypeOperatorEnabled(false)
            .withRelBuilderConfigTransform(builder -> builder.withSimplify(false)
                    .withSimplifyValues(false)
                    .withBloat(-1)
                    .withPushJoinCondition(false)
                    .withPruneInputOfAggregate(false)
                    .withAggregateUnique(true));

    /** A query block whose subquery is being converted, and the values that the subquery has read from it. */
    private record OuterBlock(Blackboard block, List<RexNode> arguments, List<Integer> parameterIndexes) {}

    private final Deque<OuterBlock> outerBlocks = new ArrayDeque<>();
    private final Set<Blackboard> aggregatedBlocks = new HashSet<>();

    /** The line number of each converted copy of a WITH query or subquery. */
    private final Multiset<Integer> copiedLineNumbers = HashMultiset.create();

    /** The number of subqueries around the definition of each WITH query, by its line number. */
    private final Map<Integer, Integer> depthsByLineNumber = new HashMap<>();

    private int randomCallCount;
    private int parameterCount;
    private int subqueryCount;
    private int queryBlockCount;

    RelationConverter(SqlValidator validator, CalciteCatalogReader catalogReader) {
        super(
                (_, _, _, _) -> {
                    throw new IllegalStateException("The catalog has no views");
                },
                validator,
                catalogReader,
                RelOptCluster.create(
                        new HepPlanner(HepProgram.builder().build()), new RexBuilder(catalogReader.getTypeFactory())),
                StandardConvertletTable.INSTANCE,
                CONFIG);
        // To infer predicates, Calcite would compile opaque calls.
        cluster.setMetadataQuerySupplier(() -> new RelMetadataQuery() {
            @Override
            public RelOptPredicateList getPulledUpPredicates(RelNode node) {
                return RelOptPredicateList.EMPTY;
            }
        });
    }

    RelRoot convert(SqlNode query) {
        return convertQueryRecursive(query, false, null);
    }

    @Override
    protected RelRoot convertQueryRecursive(SqlNode query, boolean top, @Nullable RelDataType targetRowType) {
        if (++queryBlockCount > MAX_QUERY_BLOCK_COUNT) {
            throw new ZaffreException(
                    ErrorCode.INVALID_SQL, "The query expands to more than " + MAX_QUERY_BLOCK_COUNT + " query blocks");
        }
        recordWithQueries(query);
        int earlierRandomCount = randomCallCount;
        int earlierArgumentCount = countArguments();
        RelRoot root = super.convertQueryRecursive(query, top, targetRowType);
        if (root.rel instanceof LogicalFilter filter) {
            // The binder takes the projection above a QUALIFY for its select list, which Calcite omits if it changes
            // nothing.
            root = root.withRel(LogicalProject.create(
                    filter,
                    List.of(),
                    rexBuilder.identityProjects(filter.getRowType()),
                    filter.getRowType(),
                    Set.of()));
        }
        if (!outerBlocks.isEmpty()
                && randomCallCount > earlierRandomCount
                && countArguments() == earlierArgumentCount) {
            root = root.withRel(addMarker(
                    root.rel, new Operation.Named(Operation.UNCORRELATED, RewrittenSql.getLineNumber(query))));
        }
        return root;
    }

    private RelNode addMarker(RelNode query, Operation marker) {
        return LogicalFilter.create(query, rexBuilder.makeCall(new OpaqueFunction(Operation.CONDITION, marker)));
    }

    /** Returns the line numbers of the WITH queries and subqueries that have several copies. */
    Set<Integer> getRepeatedLineNumbers() {
        return Set.copyOf(
                Sets.filter(copiedLineNumbers.elementSet(), lineNumber -> copiedLineNumbers.count(lineNumber) > 1));
    }

    private void recordWithQueries(@Nullable SqlNode query) {
        if (query instanceof SqlWith with) {
            with.withList.forEach(item ->
                    depthsByLineNumber.put(RewrittenSql.getLineNumber(((SqlWithItem) item).name), outerBlocks.size()));
        }
    }

    @Override
    protected void convertFrom(Blackboard block, @Nullable SqlNode from, @Nullable List<String> fieldNames) {
        recordWithQueries(from);
        int earlierArgumentCount = countArguments();
        super.convertFrom(block, from, fieldNames);
        if (from instanceof SqlWithItem item) {
            int lineNumber = RewrittenSql.getLineNumber(item.name);
            copiedLineNumbers.add(lineNumber);
            Operation reference = new Operation.WithReference(
                    lineNumber,
                    countArguments() == earlierArgumentCount ? 0 : depthsByLineNumber.getOrDefault(lineNumber, 0));
            block.setRoot(addMarker(requireNonNull(block.root), reference), true);
        }
    }

    @Override
    protected RelNode createAggregate(
            Blackboard block,
            ImmutableBitSet keys,
            ImmutableList<ImmutableBitSet> groupingSets,
            List<AggregateCall> calls) {
        aggregatedBlocks.add(block);
        return super.createAggregate(block, keys, groupingSets, calls);
    }

    @Override
    protected @Nullable RexNode convertExtendedExpression(SqlNode node, Blackboard block) {
        PlanningBudget.chargeNode(0);
        if (node instanceof SqlIdentifier column) {
            return outerBlocks.isEmpty() ? null : convertOuterColumn(column, block);
        }
        if (!(node instanceof SqlCall call && call.getOperator() instanceof OpaqueFunction)) {
            return null;
        }
        if (call.getKind() == SqlKind.EXISTS && Operation.find(call.getOperator()) instanceof Operation.Named named) {
            return convertSubquery(call.operand(0), named.lineNumber(), block);
        }
        if (Operation.find(call.getOperator()) instanceof Operation.Named named
                && named.name().equals("random")) {
            randomCallCount++;
        }
        return rexBuilder.makeCall(
                call.getOperator(),
                call.getOperandList().stream().map(block::convertExpression).toList());
    }

    private RexNode convertSubquery(SqlNode query, int lineNumber, Blackboard block) {
        OuterBlock outer = new OuterBlock(block, new ArrayList<>(), new ArrayList<>());
        outerBlocks.push(outer);
        copiedLineNumbers.add(lineNumber);
        int earlierRandomCount = randomCallCount;
        int earlierArgumentCount = countArguments();
        RelRoot root = convert(query);
        boolean isRandomForEachRow = randomCallCount > earlierRandomCount && countArguments() > earlierArgumentCount;
        Operation subquery = new Operation.Subquery(root, outer.parameterIndexes(), lineNumber, isRandomForEachRow);
        outerBlocks.pop();
        return rexBuilder.makeCall(new OpaqueFunction("query " + subqueryCount++, subquery), outer.arguments());
    }

    private int countArguments() {
        return outerBlocks.stream().mapToInt(outer -> outer.arguments().size()).sum();
    }

    /** Returns the parameter for {@code column}; absent if the column belongs to the current subquery. */
    private @Nullable RexNode convertOuterColumn(SqlIdentifier column, Blackboard block) {
        SqlValidatorNamespace table = block.scope.fullyQualify(column).namespace;
        for (OuterBlock outer : outerBlocks) {
            if (outer.block().scope instanceof ListScope scope
                    && scope.getChildren().contains(table)) {
                if (outer.block().equals(block)) {
                    requireUngrouped(column, block);
                    return null;
                }
                outer.arguments().add(outer.block().convertExpression(column));
                outer.parameterIndexes().add(parameterCount);
                return rexBuilder.makeDynamicParam(OpaqueFunction.createValueType(typeFactory), parameterCount++);
            }
        }
        return null;
    }

    /** Calcite resolves group keys before it asks for a column, and does not check the references of subqueries. */
    private void requireUngrouped(SqlIdentifier column, Blackboard block) {
        if (aggregatedBlocks.contains(block)) {
            throw requireNonNull(validator).newValidationError(column, Static.RESOURCE.notGroupExpr(column.toString()));
        }
    }
}

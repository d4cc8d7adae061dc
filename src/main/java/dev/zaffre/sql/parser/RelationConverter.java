package dev.zaffre.sql.parser;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.plan.hep.HepPlanner;
import org.apache.calcite.plan.hep.HepProgram;
import org.apache.calcite.prepare.CalciteCatalogReader;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelRoot;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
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
    private final IdentityHashMap<SqlNode, RelNode> firstCopies = new IdentityHashMap<>();
    private final Set<RelNode> repeatedNodes = new HashSet<>();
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
        RelNode firstCopy = firstCopies.putIfAbsent(query, root.rel);
        if (firstCopy != null) {
            markRepeated(firstCopy);
            markRepeated(root.rel);
        }
        return root;
    }

    /** Returns the nodes of the WITH queries that have several references. */
    Set<RelNode> getRepeatedNodes() {
        return repeatedNodes;
    }

    private void markRepeated(RelNode node) {
        if (repeatedNodes.add(node)) {
            node.getInputs().forEach(this::markRepeated);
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
        if (node instanceof SqlIdentifier column) {
            return outerBlocks.isEmpty() ? null : convertOuterColumn(column, block);
        }
        if (!(node instanceof SqlCall call && call.getOperator() instanceof OpaqueFunction)) {
            return null;
        }
        if (call.getKind() == SqlKind.EXISTS && Operation.find(call.getOperator()) instanceof Operation.Named named) {
            return convertSubquery(call.operand(0), named.lineNumber(), block);
        }
        return rexBuilder.makeCall(
                call.getOperator(),
                call.getOperandList().stream().map(block::convertExpression).toList());
    }

    private RexNode convertSubquery(SqlNode query, int lineNumber, Blackboard block) {
        OuterBlock outer = new OuterBlock(block, new ArrayList<>(), new ArrayList<>());
        outerBlocks.push(outer);
        Operation subquery = new Operation.Subquery(convert(query), outer.parameterIndexes(), lineNumber);
        outerBlocks.pop();
        return rexBuilder.makeCall(new OpaqueFunction("query " + subqueryCount++, subquery), outer.arguments());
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

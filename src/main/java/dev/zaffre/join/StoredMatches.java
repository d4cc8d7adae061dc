package dev.zaffre.join;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.ColumnMapper;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.join.image.Image;
import dev.zaffre.join.image.SectionId;
import dev.zaffre.memory.Buffer;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanNode;
import java.util.List;

/**
 * Maps the {@link JoinDefinition#listMatchedColumns matched columns} of a probe row to its only image row with equal keys and within the
 * compared bounds, such as the valid version in a dimension with history. A scan stores the results, and gives them to the join as a
 * further, last column.
 */
final class StoredMatches implements ColumnMapper {
    static final int NO_MATCH = -1;

    /** The row may have several matches, so the join probes its batch. */
    static final int UNKNOWN = -2;

    /** Bounds the time of a batch. */
    private static final int MAX_STEP_COUNT = 64;

    private final Identity identity;
    private final MatchFinder finder;
    private final ScratchVector scratch;

    StoredMatches(Image image, JoinDefinition join, List<SectionId> columnIds, OperatorContext context) {
        PlanNode.BroadcastJoin node = join.node();
        List<Type> probeTypes = node.input().getOutputTypes();
        List<Integer> inputs = join.listMatchedColumns();
        List<Expression> comparisons = join.listComparisons().stream()
                .map(comparison -> Expressions.remapColumns(
                        comparison,
                        column -> column < probeTypes.size()
                                ? inputs.indexOf(column)
                                : column - probeTypes.size() + inputs.size()))
                .toList();
        PlanNode.BroadcastJoin matching = new PlanNode.BroadcastJoin(
                new PlanNode.Values(inputs.stream().map(probeTypes::get).toList(), List.of()),
                JoinType.INNER,
                node.imageId(),
                node.imageTypes(),
                node.probeKeys().stream().map(inputs::indexOf).toList(),
                null,
                Expressions.combineConjuncts(comparisons),
                List.of(),
                List.of());
        JoinDefinition definition = new JoinDefinition(matching, join.imageKeys());
        finder = new MatchFinder(definition, image, null, null, context);
        scratch = new ScratchVector(Type.INTEGER, context.getMemory());

        // The positions of image columns differ between queries, so the identity has their names.
        long family = Hashing.hashText(SectionId.getFamily(columnIds.getFirst().imageId()) + matching.probeKeys());
        for (Expression comparison : comparisons) {
            Expression.Call call = (Expression.Call) comparison;
            family = Hashing.combine(family, Hashing.hashText(call.function().name()));
            for (Expression operand : call.arguments()) {
                int column = ((Expression.ColumnReference) operand).index();
                String name = column < inputs.size()
                        ? "#" + column
                        : columnIds.get(column - inputs.size()).name();
                family = Hashing.combine(family, Hashing.hashText(name + operand.type()));
            }
        }
        long version = definition.findImageColumns().stream()
                .mapToLong(column -> Hashing.combine(
                        Hashing.hashText(columnIds.get(column).name()),
                        columnIds.get(column).contentHash()))
                .sum();
        identity = new Identity(
                family, Hashing.combine(version, image.index().getNumbering().getId()));
    }

    @Override
    public Identity getIdentity() {
        return identity;
    }

    @Override
    public Vector map(Vector input, int rowCount) {
        return map(new Batch(rowCount, List.of(input)));
    }

    @Override
    public Vector map(Batch inputs) {
        Buffer matches = scratch.prepareValues(inputs.rowCount());
        for (int start = 0; start < inputs.rowCount(); start += finder.getMaxPairCount()) {
            int count = Math.min(finder.getMaxPairCount(), inputs.rowCount() - start);
            findMatches(inputs.slice(start, count), matches.slice(8L * start, 8L * count));
        }
        return new Vector(Type.INTEGER, matches, null, null);
    }

    private void findMatches(Batch batch, Buffer matches) {
        for (int row = 0; row < batch.rowCount(); row++) {
            matches.setLong(row, NO_MATCH);
        }
        var _ = finder.startBatch(batch);
        for (int step = 0; step < MAX_STEP_COUNT && finder.getCompletedRowCount() < batch.rowCount(); step++) {
            int count = finder.findNextPairs(batch);
            for (int pair = 0; pair < count; pair++) {
                int row = finder.getProbeRows()[pair];
                matches.setLong(row, matches.getLong(row) == NO_MATCH ? finder.getImageRows()[pair] : UNKNOWN);
            }
        }
        for (int row = finder.getCompletedRowCount(); row < batch.rowCount(); row++) {
            matches.setLong(row, UNKNOWN);
        }
    }
}

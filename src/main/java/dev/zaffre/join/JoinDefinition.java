package dev.zaffre.join;

import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.join.image.KeyIndex;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanNode.BroadcastJoin;
import dev.zaffre.plan.ScalarFunction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A join node with the key of its image, as indexes into the image's columns. */
public record JoinDefinition(BroadcastJoin node, List<Integer> imageKeys) {
    /** Returns the image columns that the join reads. Only these travel to the worker. */
    public BitSet findImageColumns() {
        BitSet columnIndexes = new BitSet();
        if (node.joinType() == JoinType.INNER
                || node.joinType() == JoinType.LEFT
                || node.joinType() == JoinType.LEFT_ANY) {
            node.buildOutputs().stream()
                    .filter(column -> !isEqualToProbeKey(column))
                    .forEach(columnIndexes::set);
        }
        if (!hasExactKey()) {
            imageKeys.forEach(columnIndexes::set);
        }
        if (node.buildFilter() != null) {
            columnIndexes.or(Expressions.findColumns(node.buildFilter()));
        }
        if (node.residual() != null) {
            int probeColumnCount = node.input().getOutputTypes().size();
            columnIndexes.or(Expressions.findColumns(node.residual())
                    .get(probeColumnCount, probeColumnCount + node.imageTypes().size()));
        }
        return columnIndexes;
    }

    /** Returns the conjuncts of the residual that compare two columns of integers, such as dates. They raise no error. */
    public List<Expression> listComparisons() {
        return Expressions.splitConjuncts(node.residual()).stream()
                .filter(conjunct -> conjunct instanceof Call call
                        && call.function().isComparison()
                        && call.arguments().stream()
                                .allMatch(operand -> operand instanceof ColumnReference
                                        && operand.type().getLayout() == Layout.LONG))
                .toList();
    }

    /** Returns the probe columns of the keys and of {@link #listComparisons}. */
    public List<Integer> listMatchedColumns() {
        int probeColumnCount = node.input().getOutputTypes().size();
        return Stream.concat(
                        node.probeKeys().stream(),
                        listComparisons().stream()
                                .flatMap(comparison -> Expressions.findColumns(comparison).stream()
                                        .boxed())
                                .filter(column -> column < probeColumnCount))
                .distinct()
                .toList();
    }

    /** Returns whether an image column has the bits of the only probe key in every match. */
    public boolean isEqualToProbeKey(int imageColumnIndex) {
        return hasExactKey() && imageKeys.contains(imageColumnIndex);
    }

    /** Returns the condition that tells equal keys from equal hashes; absent if the index does. */
    @Nullable
    Expression createKeyComparison() {
        if (hasExactKey()) {
            return null;
        }
        return compareKeys(node.probeKeys(), node.input().getOutputTypes().size());
    }

    /** Compares the {@code probeKeys} among {@code probeColumnCount} columns with the keys of the image, whose columns follow. */
    @Nullable
    Expression compareKeys(List<Integer> probeKeys, int probeColumnCount) {
        List<Expression> comparisons = new ArrayList<>();
        for (int keyIndex = 0; keyIndex < imageKeys.size(); keyIndex++) {
            // The probe key has the layout and scale of this type.
            Type type = node.imageTypes().get(imageKeys.get(keyIndex));
            List<Expression> operands = List.of(
                    new ColumnReference(probeKeys.get(keyIndex), type),
                    new ColumnReference(probeColumnCount + imageKeys.get(keyIndex), type));
            comparisons.add(new Call(ScalarFunction.EQUAL, operands, Type.BOOLEAN));
        }
        return Expressions.combineConjuncts(comparisons);
    }

    boolean hasExactKey() {
        return KeyIndex.isExact(imageKeys.stream().map(node.imageTypes()::get).toList());
    }
}

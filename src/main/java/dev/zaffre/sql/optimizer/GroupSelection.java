package dev.zaffre.sql.optimizer;

import static dev.zaffre.sql.logical.Scalars.readsOnly;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.expression.ConstantFolder;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.PlanningBudget;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Generated;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Removes the groups of {@link Generated} rows that fail a filter, or that have no match among the generated rows with which they are
 * joined. So a query for one table of a large catalog builds only the rows of that table. The predicates must be pushed down.
 */
final class GroupSelection {
    /** An expression over the group columns of {@code rows}. */
    private record Key(Generated rows, Expression value) {}

    /** The text of a key in each group; null for NULL. */
    private record KeyValues(BitSet groupIndexes, List<@Nullable String> texts) {}

    /** A group of {@code target} is needed only if its key is among those of {@code source}. */
    private record Dependency(KeyValues source, KeyValues target) {
        /** Returns whether it has removed a group. NULL is kept, which an outer join may add to the source. */
        boolean removeGroups() {
            Set<@Nullable String> keys = new HashSet<>();
            source.groupIndexes.stream().forEach(index -> keys.add(source.texts.get(index)));
            keys.add(null);
            BitSet removed = new BitSet();
            target.groupIndexes.stream()
                    .filter(index -> !keys.contains(target.texts.get(index)))
                    .forEach(removed::set);
            target.groupIndexes.andNot(removed);
            return !removed.isEmpty();
        }
    }

    private final List<Dependency> dependencies = new ArrayList<>();

    private GroupSelection() {}

    static Relation rewrite(Relation root) {
        if (!hasGeneratedRows(root)) {
            return root;
        }
        GroupSelection selection = new GroupSelection();
        Relation copy = selection.copyRelation(root);
        for (boolean hasChanged = true; hasChanged; ) {
            PlanningBudget.chargeBytes(0);
            hasChanged = false;
            for (Dependency dependency : selection.dependencies) {
                hasChanged |= dependency.removeGroups();
            }
        }
        return copy;
    }

    private static boolean hasGeneratedRows(Relation relation) {
        return Relations.containsNode(relation, Generated.class::isInstance);
    }

    /** Gives each occurrence of generated rows its own set of groups, which this class then changes. */
    private Relation copyRelation(Relation relation) {
        if (relation instanceof Generated rows) {
            return rows.withGroups((BitSet) rows.groupIndexes().clone());
        }
        Relation copy = Relations.mapInputs(relation, this::copyRelation);
        if (copy instanceof Relation.Filter(Generated rows, List<Expression> conjuncts)) {
            List<Expression> remaining = new ArrayList<>(conjuncts);
            remaining.removeIf(conjunct -> tryFilter(new Key(rows, conjunct)));
            return Relations.filter(rows, remaining);
        }
        if (copy instanceof Join join) {
            join.conditions().forEach(condition -> addDependencies(join, condition));
        }
        return copy;
    }

    private static boolean tryFilter(Key conjunct) {
        BitSet matches = new BitSet();
        if (!tryEvaluate(conjunct, (result, index) -> matches.set(index, result.equals(Scalars.TRUE)))) {
            return false;
        }
        conjunct.rows.groupIndexes().and(matches);
        return true;
    }

    private void addDependencies(Join join, Expression condition) {
        JoinKind kind = join.kind();
        if (kind.preservesRight()
                || kind == JoinKind.NULL_AWARE_MARK
                || !(condition instanceof Call(ScalarFunction function, List<Expression> operands, Type _))
                || (function != ScalarFunction.EQUAL && function != ScalarFunction.IS_NOT_DISTINCT_FROM)
                || !haveComparableTexts(
                        operands.getFirst().type(), operands.getLast().type())) {
            return;
        }
        BitSet rightIds = Relations.findOutputs(join.right());
        BitSet leftIds = Relations.subtract(Relations.findOutputs(join.left()), rightIds);
        List<Expression> keys = readsOnly(operands.getFirst(), rightIds) ? operands.reversed() : operands;
        if (readsOnly(keys.getFirst(), leftIds) && readsOnly(keys.getLast(), rightIds)) {
            addDependency(findKey(join.left(), keys.getFirst(), false), findKey(join.right(), keys.getLast(), true));
            if (kind == JoinKind.INNER || kind == JoinKind.SEMI) {
                addDependency(
                        findKey(join.right(), keys.getLast(), false), findKey(join.left(), keys.getFirst(), true));
            }
        }
    }

    /** Returns whether values of the two types are equal only if their literals have equal texts. */
    private static boolean haveComparableTexts(Type first, Type second) {
        return (first.isInteger() && second.isInteger()) || (first.equals(Type.VARCHAR) && second.equals(Type.VARCHAR));
    }

    private void addDependency(@Nullable Key source, @Nullable Key target) {
        if (source != null && target != null) {
            KeyValues sourceValues = computeValues(source);
            KeyValues targetValues = computeValues(target);
            if (sourceValues != null && targetValues != null) {
                dependencies.add(new Dependency(sourceValues, targetValues));
            }
        }
    }

    /**
     * Returns the generated rows from which each value of {@code value} in {@code relation} comes, unless that is NULL.
     *
     * @param isTarget whether removing a group must remove only rows with its key from {@code relation}, and change no other
     */
    private static @Nullable Key findKey(Relation relation, Expression value, boolean isTarget) {
        return switch (relation) {
            case Generated rows -> new Key(rows, value);
            case Relation.Filter _, Relation.Barrier _ ->
                findKey(Relations.listInputs(relation).getFirst(), value, isTarget);
            case Relation.Extend extend ->
                findKey(extend.input(), Scalars.substitute(value, extend.assignments()), isTarget);
            case Relation.Sort sort when !isTarget || !sort.dropsRows() -> findKey(sort.input(), value, isTarget);
            case Relation.Window window
            when !isTarget || readsOnly(value, Relations.findIds(window.partitionKeys())) ->
                findKey(window.input(), value, isTarget);
            case Relation.Aggregate aggregate
            when !aggregate.keys().isEmpty() && readsOnly(value, Relations.findIds(aggregate.keys())) ->
                findKey(aggregate.input(), value, isTarget);
            case Join join when !join.kind().preservesRight() -> findKeyInJoin(join, value, isTarget);
            default -> null;
        };
    }

    private static @Nullable Key findKeyInJoin(Join join, Expression value, boolean isTarget) {
        BitSet rightIds = Relations.findOutputs(join.right());
        if (!join.kind().emitsRightColumns() || !Scalars.reads(value, rightIds)) {
            return findKey(join.left(), value, isTarget);
        }
        return readsOnly(value, rightIds)
                        && (join.kind() == JoinKind.INNER || (!isTarget && Scalars.propagatesNulls(value, rightIds)))
                ? findKey(join.right(), value, isTarget)
                : null;
    }

    private static @Nullable KeyValues computeValues(Key key) {
        BitSet groupIndexes = key.rows.groupIndexes();
        PlanningBudget.chargeBytes((long) Integer.BYTES * groupIndexes.length());
        List<@Nullable String> texts = Arrays.<@Nullable String>asList(new String[groupIndexes.length()]);
        boolean isKnown = tryEvaluate(key, (result, index) -> {
            PlanningBudget.chargeBytes(48L + String.valueOf(result.text()).length());
            texts.set(index, result.text());
        });
        return isKnown ? new KeyValues(groupIndexes, texts) : null;
    }

    /** Passes the value of {@code key} and the index of each group. Returns false if it reads another column, or fails for a group. */
    private static boolean tryEvaluate(Key key, ObjIntConsumer<Literal> consumer) {
        Generated rows = key.rows;
        BitSet ids = Expressions.findColumns(key.value);
        List<ColumnReference> inputs = rows.columns().stream()
                .filter(column -> ids.get(column.index()))
                .toList();
        List<Integer> columnIndexes =
                inputs.stream().map(rows.columns()::indexOf).toList();
        if (inputs.size() < ids.cardinality() || !columnIndexes.stream().allMatch(rows.generator()::isGroupColumn)) {
            return false;
        }
        PrimitiveIterator.OfInt groupIndexes = rows.groupIndexes().stream().iterator();
        try {
            ConstantFolder.evaluateRows(
                    Expressions.replaceColumns(
                            key.value, column -> new ColumnReference(inputs.indexOf(column), column.type())),
                    inputs.stream().map(ColumnReference::type).toList(),
                    rows.groupIndexes().stream()
                            .mapToObj(groupIndex -> columnIndexes.stream()
                                    .map(columnIndex -> rows.generator().getGroupValue(groupIndex, columnIndex))
                                    .toList())
                            .iterator(),
                    result -> consumer.accept(result, groupIndexes.nextInt()));
            return true;
        } catch (ZaffreException _) {
            // This throws if the cause was a cancellation or the budget.
            PlanningBudget.chargeBytes(0);
            return false;
        }
    }
}

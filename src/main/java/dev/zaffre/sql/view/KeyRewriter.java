package dev.zaffre.sql.view;

import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.ViewDefinition.NamedValue;
import dev.zaffre.plan.ViewDefinition.Source;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.Types;
import dev.zaffre.sql.logical.UniqueKeys;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Expresses the values of a query that are constant within each group of a view. They read the view's keys, the tables that the
 * view lacks, and the dimensions whose unique key the group decides, which are joined again.
 */
final class KeyRewriter {
    /** A second join of a dimension, and the copy of each of its columns. */
    private record Rejoin(QueryBlock.Operand operand, Map<ColumnReference, ColumnReference> copies) {}

    private final SourceMapping mapping;
    private final EqualColumns equalColumns;
    private final ColumnRegistry columns;
    private final UniqueKeys uniqueKeys;
    private final BitSet coveredIds;
    private final Map<Expression, ColumnReference> keyColumnsByValue = new LinkedHashMap<>();
    private final BitSet triedSourceIndexes = new BitSet();

    /** Each reads only the view and earlier ones. */
    private final List<Rejoin> rejoins = new ArrayList<>();

    private @Nullable ColumnReference missingColumn;

    /** {@code stored} starts with the keys of the view. */
    KeyRewriter(
            SourceMapping mapping,
            EqualColumns equalColumns,
            List<ColumnReference> stored,
            ColumnRegistry columns,
            UniqueKeys uniqueKeys) {
        this.mapping = mapping;
        this.equalColumns = equalColumns;
        this.columns = columns;
        this.uniqueKeys = uniqueKeys;
        this.coveredIds = mapping.findCoveredIds();
        List<NamedValue> keys = mapping.getDefinition().keys();
        for (int index = 0; index < keys.size(); index++) {
            keyColumnsByValue.put(
                    equalColumns.normalize(mapping.instantiate(keys.get(index).value())), stored.get(index));
        }
    }

    /** Returns {@code value} for a row of the view; absent if it may differ among the rows of a group. */
    @Nullable
    Expression rewrite(Expression value) {
        return rewrite(value, /* ignoresSignOfZero= */ true);
    }

    /** As {@link #rewrite}; absent if any of {@code values} is. */
    @Nullable
    List<Expression> rewriteAll(List<Expression> values) {
        return rewriteAll(values, /* ignoresSignOfZero= */ true);
    }

    /** Returns the column for which the last rewrite has failed. */
    ColumnReference getMissingColumn() {
        return requireNonNull(missingColumn);
    }

    /** Returns the joins that supply the columns among {@code readIds}, in order. */
    List<QueryBlock.Operand> listRejoins(BitSet readIds) {
        BitSet requiredIds = (BitSet) readIds.clone();
        List<QueryBlock.Operand> operands = new ArrayList<>();
        for (Rejoin rejoin : rejoins.reversed()) {
            if (requiredIds.intersects(Relations.findIds(rejoin.copies().values()))) {
                operands.addFirst(rejoin.operand());
                requiredIds.or(Relations.findIds(rejoin.operand().conditions()));
            }
        }
        return operands;
    }

    /** Grouping merges -0 with 0, so a floating-point key serves only a consumer that {@code ignoresSignOfZero}. */
    private @Nullable Expression rewrite(Expression value, boolean ignoresSignOfZero) {
        if (!Scalars.reads(value, coveredIds)) {
            return value;
        }
        Expression normalized = equalColumns.normalize(value);
        ColumnReference keyColumn = keyColumnsByValue.get(normalized);
        if (keyColumn != null && (ignoresSignOfZero || !Types.isApproximate(value.type()))) {
            return keyColumn;
        }
        if (!(value instanceof Call call)) {
            return fetchDependentColumn((ColumnReference) value);
        }
        // The simplifier moves NOT into its operand.
        ColumnReference negatedKey = call.type().equals(Type.BOOLEAN)
                ? keyColumnsByValue.get(equalColumns.normalize(Scalars.not(call)))
                : null;
        if (negatedKey != null) {
            return Scalars.not(negatedKey);
        }
        for (Map.Entry<Expression, ColumnReference> key : keyColumnsByValue.entrySet()) {
            Expression derived = key.getKey() instanceof Call
                    ? TimeKeys.rewrite((Call) normalized, key.getKey(), key.getValue())
                    : null;
            if (derived != null) {
                return derived;
            }
        }
        List<Expression> arguments = rewriteAll(call.arguments(), call.type().equals(Type.BOOLEAN));
        return arguments == null ? null : new Call(call.function(), List.copyOf(arguments), call.type());
    }

    private @Nullable List<Expression> rewriteAll(List<Expression> values, boolean ignoresSignOfZero) {
        List<Expression> results = new ArrayList<>();
        for (Expression value : values) {
            Expression result = rewrite(value, ignoresSignOfZero);
            if (result == null) {
                return null;
            }
            results.add(result);
        }
        return results;
    }

    private @Nullable ColumnReference fetchDependentColumn(ColumnReference column) {
        for (int sourceIndex = 1; sourceIndex < mapping.operands().size(); sourceIndex++) {
            if (!triedSourceIndexes.get(sourceIndex)
                    && mapping.operands().get(sourceIndex).isPresent()
                    && mapping.getScan(sourceIndex).columns().containsKey(column)) {
                triedSourceIndexes.set(sourceIndex);
                addRejoin(sourceIndex);
            }
        }
        missingColumn = column;
        return rejoins.stream()
                .flatMap(rejoin -> Stream.ofNullable(rejoin.copies().get(column)))
                .findFirst()
                .orElse(null);
    }

    /** The join is outer although an inner one would find the same row, so that it can move past an aggregation and a LIMIT. */
    private void addRejoin(int sourceIndex) {
        Source source = mapping.getDefinition().sources().get(sourceIndex);
        Scan scan = mapping.getScan(sourceIndex);
        Map<ColumnReference, ColumnReference> copies = new HashMap<>();
        Scan copy = Relations.copyScan(scan, columns, copies);
        List<Expression> conditions = source.isOuter()
                ? rewriteAll(Scalars.substitute(mapping.instantiateAll(source.conditions()), copies))
                : listInnerConditions(scan, copies);
        if (conditions != null && uniqueKeys.hasAtMostOneMatch(new Join(JoinKind.LEFT, scan, copy, conditions))) {
            rejoins.add(new Rejoin(QueryBlock.Operand.createOuter(copy, conditions), copies));
        }
    }

    /** Returns an equality for each column of {@code scan} on which the view joins, and which the group decides. */
    private List<Expression> listInnerConditions(Scan scan, Map<ColumnReference, ColumnReference> copies) {
        List<Expression> conditions = new ArrayList<>();
        for (JoinKey key :
                JoinKey.list(mapping.instantiateAll(mapping.getDefinition().filters()), Relations.findOutputs(scan))) {
            if (!key.nullSafe() && key.right() instanceof ColumnReference column && !(key.left() instanceof Literal)) {
                Expression value = keyColumnsByValue.get(equalColumns.findRoot(column));
                Optional.ofNullable(value != null ? value : rewrite(key.left()))
                        .ifPresent(left -> conditions.add(
                                createPredicate(ScalarFunction.EQUAL, left, requireNonNull(copies.get(column)))));
            }
        }
        return conditions;
    }
}

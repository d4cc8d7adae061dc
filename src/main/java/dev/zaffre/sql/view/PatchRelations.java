package dev.zaffre.sql.view;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.Scalars.createCase;
import static dev.zaffre.sql.logical.Scalars.createPredicate;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.plan.AggregateCall;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.ViewDefinition;
import dev.zaffre.plan.ViewDefinition.State;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.UniqueKeys;
import dev.zaffre.sql.view.ViewRelations.Rows;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** Builds the logical plans that bring the stored states of a view up to date with a {@link RowChange}. See journal/view-differences.md. */
public record PatchRelations(ViewDefinition definition, ColumnRegistry columns, UniqueKeys uniqueKeys) {
    /** Returns whether the states of some rows can be taken out of those of their groups exactly. */
    public static boolean isSubtractable(ViewDefinition definition) {
        return definition.keys().stream()
                        .allMatch(key ->
                                ChangedGroups.hasOneRepresentation(key.value().type()))
                && definition.states().stream().allMatch(state -> switch (state.function()) {
                    case COUNT_ROWS, COUNT -> true;
                    case SUM -> state.type().isExactNumeric() && findNullCount(definition, state) >= 0;
                    default -> false;
                });
    }

    /**
     * Returns the keys of the groups that {@code change} alters, and if the view {@link #isSubtractable} the differences of their
     * states. It ends after one more row than {@link ChangedGroups} can list.
     */
    public Rows listChangedGroups(RowChange change) {
        if (isSubtractable(definition)) {
            return ListedRows.limitRows(computeDifference(change), ChangedGroups.MAX_GROUP_COUNT + 1, columns);
        }
        // A group with as many rows as before has the same ones, unless the change also adds rows.
        int keyCount = definition.keys().size();
        Rows after = computeGroups(change.after()).selectFirstColumns(keyCount + 1);
        Rows before = computeGroups(change.before()).selectFirstColumns(keyCount + 1);
        SignedRows signed = new SignedRows(keyCount, columns);
        Rows counts = change.onlyRemovesRows() ? signed.subtractRows(after, before) : signed.addRows(after, before);
        return ListedRows.limitRows(counts, ChangedGroups.MAX_GROUP_COUNT + 1, columns);
    }

    /** Returns the stored rows that replace {@code states}, which has every row of the {@code groups} of a subtractable view. */
    public Rows addDifference(TableSchema states, ChangedGroups groups) {
        List<ColumnReference> outputs = groups.rows().getFirst().stream()
                .map(value -> columns.create(value.type()))
                .toList();
        StoredStates stored = new StoredStates(definition, states, columns);
        Rows changed = stored.createWideRows(List.of(groups.createCondition(stored.listValues())));
        Rows difference = new Rows(new Relation.Values(outputs, groups.rows()), outputs);
        return addOtherGroups(mergeDifference(changed, difference), states, groups);
    }

    /** Returns the stored rows that replace all {@code states} of a unit of a subtractable view. */
    public Rows addDifference(TableSchema states, RowChange change) {
        return mergeDifference(
                new StoredStates(definition, states, columns).createWideRows(List.of()), computeDifference(change));
    }

    /** Returns the stored rows that replace {@code states}, which has every row of {@code groups}. They are aggregated from {@code unit}. */
    public Rows recomputeGroups(TableSchema states, ChangedGroups groups, SourceRows unit) {
        Expression isChanged = groups.createCondition(getView().listKeyValues());
        return addOtherGroups(
                computeStates(unit.withConditions(concatenate(unit.conditions(), Scalars.toConjuncts(isChanged)))),
                states,
                groups);
    }

    /** Returns the stored rows for {@code rows}. */
    public Rows computeStates(SourceRows rows) {
        return getView().toStoredRows(computeGroups(rows));
    }

    private ViewRelations getView() {
        return new ViewRelations(definition, columns);
    }

    private Rows computeGroups(SourceRows rows) {
        Rows groups = getView().aggregateSources(rows, getView().listKeyValues());
        Relation answer = ViewMatch.answerFromFirstView(
                (Relation.Aggregate) groups.relation(), rows.finerViews(), columns, uniqueKeys);
        return getView().countNulls(new Rows(answer, groups.outputs()));
    }

    private Rows computeDifference(RowChange change) {
        return new SignedRows(definition.keys().size(), columns)
                .subtractRows(computeGroups(change.after()), computeGroups(change.before()));
    }

    /** Drops the emptied groups. It fails if a group cannot be the aggregate of any rows, so that a wrong state is never stored. */
    private Rows mergeDifference(Rows states, Rows difference) {
        int keyCount = definition.keys().size();
        Rows merged = new SignedRows(keyCount, columns).addRows(states, difference);
        List<ColumnReference> values =
                merged.outputs().subList(keyCount, merged.outputs().size());
        ColumnReference rowCount = values.getFirst();
        List<ColumnReference> outputs = new ArrayList<>(merged.outputs());
        List<Expression> violations = new ArrayList<>();
        Map<ColumnReference, Expression> sums = new LinkedHashMap<>();
        for (int index = 0; index < values.size(); index++) {
            State state = definition.states().get(index);
            ColumnReference value = values.get(index);
            if (state.function() == AggregateCall.Function.SUM) {
                Expression hasValues = createPredicate(
                        ScalarFunction.LESS_THAN, values.get(findNullCount(definition, state)), rowCount);
                violations.add(Scalars.and(List.of(Scalars.not(hasValues), SignedRows.isNonzero(value))));
                outputs.set(keyCount + index, columns.assign(createCase(hasValues, value), sums));
            } else {
                violations.add(createPredicate(ScalarFunction.LESS_THAN, value, Scalars.toLiteral(0)));
                violations.add(createPredicate(ScalarFunction.LESS_THAN, rowCount, value));
            }
        }
        Expression isKept = createCase(
                Scalars.or(violations),
                Scalars.raise(
                        Type.BOOLEAN,
                        ErrorCode.DATA_CORRUPT,
                        "The stored states of a view do not match its removed rows"),
                SignedRows.isNonzero(rowCount));
        return getView()
                .toStoredRows(new Rows(
                        Relations.extend(Relations.filter(merged.relation(), List.of(isKept)), sums), outputs));
    }

    private Rows addOtherGroups(Rows changed, TableSchema states, ChangedGroups groups) {
        StoredStates stored = new StoredStates(definition, states, columns);
        Expression isOther = createCase(groups.createCondition(stored.listValues()), Scalars.FALSE, Scalars.TRUE);
        Relation.Scan others = stored.createScan(Scalars.toConjuncts(isOther));
        return Rows.uniteRows(new Rows(others, List.copyOf(others.columns().keySet())), changed, columns);
    }

    /** Returns the index of the state that counts the NULL arguments of {@code sum}, or -1. */
    private static int findNullCount(ViewDefinition definition, State sum) {
        List<State> states = definition.states();
        return IntStream.range(0, states.size())
                .filter(index -> states.get(index).function() == AggregateCall.Function.COUNT
                        && Objects.equals(states.get(index).argument(), sum.argument()))
                .findFirst()
                .orElse(-1);
    }
}

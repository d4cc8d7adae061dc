package dev.zaffre.table.view;

import dev.zaffre.columnar.Column;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.MaterializedView;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.ViewDefinition.Source;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.view.ChangedKeyFilter;
import dev.zaffre.sql.view.RowChange;
import dev.zaffre.sql.view.SourceRows;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.catalog.ViewCoverage;
import dev.zaffre.table.coverage.CoverageUnit;
import dev.zaffre.table.coverage.FileSet;
import dev.zaffre.table.metadata.PartSubset;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An update changes the dimensions that the fact files of a unit are joined with.
 *
 * @param before the view before the update
 * @param after the same units, checked against the updated tables
 * @param condition the result of {@link #findCondition}
 * @param otherViews those of the fact table that the update leaves valid
 */
record DimensionChange(
        ViewCoverage before, ViewCoverage after, CoverageUnit getUnit, Expression condition, List<OtherView> otherViews)
        implements UnitChange {
    /** Each plan lists the changed keys. */
    private static final int MAX_KEY_COUNT = 100_000;

    /** The difference joins the rows of the changed keys up to four times. */
    private static final int MIN_ROWS_PER_CHANGED_KEY = 4;

    /** A view, and those of its units whose states can be read. */
    record OtherView(ViewCoverage view, List<CoverageUnit> units) {}

    /** Returns a condition for the rows of the view's join that the changes of {@code dimensionNames} can affect; TRUE if those are many. */
    static Expression findCondition(
            ViewCoverage before, ViewCoverage after, Set<String> dimensionNames, MaintenancePlans plans) {
        List<Source> sources = after.getDefinition().sources();
        List<Expression> alternatives = new ArrayList<>();
        for (int index = 1; index < sources.size(); index++) {
            String name = sources.get(index).tableName();
            if (!dimensionNames.contains(name)) {
                continue;
            }
            ChangedKeyFilter filter = ChangedKeyFilter.create(after.getDefinition(), index);
            if (filter == null) {
                return Scalars.TRUE;
            }
            TableSchema removed = selectOwnFiles(before.getTable(name), after.getTable(name), plans);
            TableSchema added = selectOwnFiles(after.getTable(name), before.getTable(name), plans);
            int maxKeyCount = Math.clamp(
                    before.getTable(name).getManifest().schema().rowCount() / MIN_ROWS_PER_CHANGED_KEY,
                    1,
                    MAX_KEY_COUNT);
            List<List<Literal>> keys = plans.fetchRows(
                    relations -> filter.listChangedKeys(removed, added, maxKeyCount + 1, relations.columns()));
            if (keys.size() > maxKeyCount) {
                return Scalars.TRUE;
            }
            alternatives.add(filter.createCondition(keys));
        }
        return Scalars.or(alternatives);
    }

    /** Returns the fact files whose bounds allow a row for which {@code condition} is true. {@code tables} has those of {@code view}. */
    static LongSet findCandidateFiles(TableSnapshot tables, ViewCoverage view, Expression condition) {
        TableSchema fact = view.getFact().getManifest().schema();
        List<Column> columns = view.getDefinition().sources().getFirst().columns();
        Expression filter = Expressions.findColumns(condition).length() <= columns.size() ? condition : null;
        return UnitPatcher.findCandidateFiles(
                tables, new PlanNode.Scan(fact.name(), fact.version(), columns, filter, List.of()));
    }

    @Override
    public List<FileSet> getFactSets() {
        return getUnit.factFiles();
    }

    @Override
    public List<PartSubset> listFactFiles() {
        return after.listFactFiles(getUnit.factFiles());
    }

    @Override
    public List<PartSubset> listComparedFiles() {
        return listFactFiles();
    }

    @Override
    public @Nullable RowChange describeDifference(MaintenancePlans plans) {
        if (condition.equals(Scalars.TRUE)) {
            return null;
        }
        SourceRows rows = describeRows(plans).withConditions(List.of(condition));
        return new RowChange(
                new SourceRows(
                        before.listSourceTables(rows.tables().getFirst()),
                        List.of(),
                        rows.conditions(),
                        rows.finerViews()),
                rows,
                /* onlyRemovesRows= */ false);
    }

    @Override
    public SourceRows describeRows(MaintenancePlans plans) {
        TableSchema fact = plans.createScope(after.getFact(), listFactFiles());
        return new SourceRows(
                after.listSourceTables(fact),
                List.of(),
                List.of(),
                otherViews.stream()
                        .flatMap(other -> Stream.ofNullable(restrictView(other, fact, plans)))
                        .sorted(Comparator.comparingLong(DimensionChange::countReadRows))
                        .toList());
    }

    /** Returns {@code other} as a view of only the unit's rows, {@code fact}; absent if none of its units lies within this one. */
    private @Nullable MaterializedView restrictView(OtherView other, TableSchema fact, MaintenancePlans plans) {
        LongSet remainingIds = PartSubset.collectFileIds(listFactFiles());
        List<FileSet> stateSets = new ArrayList<>();
        for (CoverageUnit unit : other.units()) {
            if (FileSet.streamIds(unit.factFiles()).allMatch(remainingIds::contains)) {
                FileSet.streamIds(unit.factFiles()).forEach(remainingIds::remove);
                stateSets.addAll(unit.stateFiles());
            }
        }
        ViewCoverage view = other.view();
        return stateSets.isEmpty()
                ? null
                : new MaterializedView(
                        view.getName(),
                        view.getDefinition(),
                        view.listSourceTables(fact),
                        plans.createScope(view.getStates(), view.listStateFiles(stateSets)),
                        remainingIds.isEmpty()
                                ? null
                                : plans.createScope(
                                        after.getFact(),
                                        PartSubset.selectFiles(listFactFiles(), remainingIds::contains)));
    }

    private static long countReadRows(MaterializedView view) {
        TableSchema uncoveredRows = view.uncoveredRows();
        return view.states().rowCount() + (uncoveredRows == null ? 0 : uncoveredRows.rowCount());
    }

    /** Returns the files of {@code table} that {@code other} lacks. */
    private static TableSchema selectOwnFiles(TableVersion table, TableVersion other, MaintenancePlans plans) {
        LongSet otherIds = PartSubset.collectFileIds(PartSubset.listAllFiles(other.getIndex()));
        return plans.createScope(
                table, PartSubset.selectFiles(PartSubset.listAllFiles(table.getIndex()), id -> !otherIds.contains(id)));
    }
}

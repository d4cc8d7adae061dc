package dev.zaffre.table.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import dev.zaffre.plan.MaterializedView;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.ViewDefinition;
import dev.zaffre.table.coverage.CoverageUnit;
import dev.zaffre.table.coverage.FileMembership;
import dev.zaffre.table.coverage.FileSet;
import dev.zaffre.table.coverage.StoredView;
import dev.zaffre.table.coverage.ViewSummary;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.PartIndex;
import dev.zaffre.table.metadata.PartSubset;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A {@link StoredView}, checked against the tables of one version of the catalog. A unit counts only if the manifests still have
 * all of its files, and every other file of the fact table is uncovered. So each row counts once, whatever has changed the
 * tables. Thread-safe.
 */
public final class ViewCoverage {
    /** It keeps the scopes that {@code view} names reachable. */
    private record Description(MaterializedView view, TableVersion states, TableVersion uncoveredRows) {}

    /** The {@code units} whose fact files all exist, and the other fact files. */
    public record FactCoverage(List<CoverageUnit> units, List<PartSubset> pendingFiles) {}

    private final TableVersion states;
    private final StoredView stored;
    private final Map<String, TableVersion> tablesByName;
    private final TableVersion fact;
    private final FileMembership factFiles;
    private final FileMembership stateFiles;
    private final List<CoverageUnit> intactUnits;
    private final boolean matchesColumns;
    private final boolean isCurrent;
    private final Supplier<List<PartSubset>> pendingFiles = Suppliers.memoize(this::findPendingFiles);
    private final Map<Set<CoverageUnit>, Description> descriptionsByLostUnits = new ConcurrentHashMap<>();

    private ViewCoverage(
            TableVersion states,
            StoredView stored,
            Map<String, TableVersion> tablesByName,
            @Nullable ViewCoverage previous) {
        this.states = states;
        this.stored = stored;
        this.tablesByName = tablesByName;
        ViewDefinition definition = stored.getDefinition();
        fact = getTable(definition.getFactTableName());
        factFiles = new FileMembership(
                fact.getIndex(),
                collectSets(stored.getUnits(), CoverageUnit::factFiles),
                previous == null ? null : previous.factFiles);
        stateFiles = new FileMembership(
                states.getIndex(),
                collectSets(stored.getUnits(), CoverageUnit::stateFiles),
                previous == null ? null : previous.stateFiles);
        intactUnits = stored.getUnits().stream()
                .filter(unit -> factFiles.containsAll(unit.factFiles()) && stateFiles.containsAll(unit.stateFiles()))
                .toList();
        matchesColumns = definition.getColumnsByTable().entrySet().stream()
                .allMatch(read -> Manifest.listStoredColumns(
                                getSchema(read.getKey()).columns())
                        .containsAll(read.getValue()));
        isCurrent = matchesColumns && listDimensionNames().stream().allMatch(this::hasRecordedVersion);
    }

    /** Returns the coverage of {@code states}; absent if that is no view, or if a table that it reads is missing. */
    public static @Nullable ViewCoverage resolveView(
            TableVersion states, Map<String, TableVersion> allTablesByName, @Nullable ViewCoverage previous) {
        StoredView stored = states.getView();
        if (stored == null) {
            return null;
        }
        Map<String, TableVersion> tablesByName = new HashMap<>();
        for (String name : stored.getDefinition().getColumnsByTable().keySet()) {
            TableVersion table = allTablesByName.get(name);
            if (table == null) {
                return null;
            }
            tablesByName.put(name, table);
        }
        return new ViewCoverage(states, stored, tablesByName, previous);
    }

    public ViewDefinition getDefinition() {
        return stored.getDefinition();
    }

    /** Returns what a query can use of the view. The units that have a file without a live copy are left out. */
    public MaterializedView describeView(Function<PartIndex, BitSet> findLostFiles) {
        Set<CoverageUnit> lostUnits = findLostUnits(findLostFiles);
        if (!lostUnits.isEmpty()) {
            // During an outage of all workers, queries must not turn to the fact table.
            lostUnits.removeIf(unit -> listFactFiles(unit.factFiles()).stream()
                    .allMatch(
                            subset -> subset.fileIndexes().stream().allMatch(findLostFiles.apply(subset.part())::get)));
        }
        return descriptionsByLostUnits
                .computeIfAbsent(lostUnits, this::createDescription)
                .view();
    }

    public ViewSummary summarizeView(Function<PartIndex, BitSet> findLostFiles) {
        TableSchema uncoveredRows = describeView(findLostFiles).uncoveredRows();
        return new ViewSummary(
                getDefinition().getFactTableName(), uncoveredRows == null ? 0 : uncoveredRows.rowCount());
    }

    /** Returns the intact units that have a state file without a live copy. */
    public Set<CoverageUnit> findLostUnits(Function<PartIndex, BitSet> findLostFiles) {
        if (states.getIndex().getParts().stream()
                .allMatch(part -> findLostFiles.apply(part).isEmpty())) {
            return Set.of();
        }
        return intactUnits.stream()
                .filter(unit -> hasLostFile(listStateFiles(unit.stateFiles()), findLostFiles))
                .collect(Collectors.toCollection(HashSet::new));
    }

    public static boolean hasLostFile(List<PartSubset> files, Function<PartIndex, BitSet> findLostFiles) {
        return files.stream()
                .anyMatch(subset -> findLostFiles.apply(subset.part()).intersects(subset.fileIndexes()));
    }

    /** Returns the coverage of the fact table by other {@code units}. */
    public FactCoverage coverFact(List<CoverageUnit> units) {
        FileMembership files =
                new FileMembership(fact.getIndex(), collectSets(units, CoverageUnit::factFiles), factFiles);
        List<CoverageUnit> completeUnits = units.stream()
                .filter(unit -> files.containsAll(unit.factFiles()))
                .toList();
        return new FactCoverage(
                completeUnits, files.listOtherFiles(collectSets(completeUnits, CoverageUnit::factFiles)));
    }

    public String getName() {
        return states.getManifest().schema().name();
    }

    public TableVersion getStates() {
        return states;
    }

    public StoredView getStored() {
        return stored;
    }

    public TableVersion getFact() {
        return fact;
    }

    public TableVersion getTable(String tableName) {
        return requireNonNull(tablesByName.get(tableName));
    }

    /** Returns the table of each source, with {@code factRows} for the fact table. */
    public List<TableSchema> listSourceTables(TableSchema factRows) {
        return getDefinition().sources().stream()
                .map(source -> source.tableName().equals(factRows.name()) ? factRows : getSchema(source.tableName()))
                .toList();
    }

    public List<String> listDimensionNames() {
        return getDefinition().sources().stream()
                .skip(1)
                .map(ViewDefinition.Source::tableName)
                .distinct()
                .toList();
    }

    /** Returns whether the tables have the columns that the definition reads, with the same types. */
    public boolean matchesColumns() {
        return matchesColumns;
    }

    /** Returns whether the columns match, and each dimension is known to have the content that the states were computed from. */
    public boolean isCurrent() {
        return isCurrent;
    }

    public boolean hasRecordedVersion(String dimensionName) {
        StoredView.DimensionContent content = stored.getDimensionsByName().get(dimensionName);
        return content != null
                && content.version().equals(getSchema(dimensionName).version());
    }

    /** Returns the units whose files all exist. Their states are valid only if the coverage {@link #isCurrent}. */
    public List<CoverageUnit> getIntactUnits() {
        return intactUnits;
    }

    public boolean hasBrokenUnit() {
        return intactUnits.size() < stored.getUnits().size();
    }

    /** Returns, in table order, the fact files that are in no intact unit. */
    public List<PartSubset> getPendingFiles() {
        return pendingFiles.get();
    }

    public List<PartSubset> listFactFiles(Collection<FileSet> sets) {
        return factFiles.listFiles(sets);
    }

    public List<PartSubset> listStateFiles(Collection<FileSet> sets) {
        return stateFiles.listFiles(sets);
    }

    /** Returns the state files that are in none of {@code units}. */
    public List<PartSubset> listUnusedStateFiles(List<CoverageUnit> units) {
        Set<FileSet> sets = collectSets(units, CoverageUnit::stateFiles);
        return new FileMembership(states.getIndex(), sets, stateFiles).listOtherFiles(sets);
    }

    private List<PartSubset> findPendingFiles() {
        return factFiles.listOtherFiles(collectSets(intactUnits, CoverageUnit::factFiles));
    }

    private Description createDescription(Set<CoverageUnit> lostUnits) {
        List<CoverageUnit> units = intactUnits.stream()
                .filter(unit -> isCurrent && !unit.hasFailed() && !lostUnits.contains(unit))
                .toList();
        Set<FileSet> stateSets = collectSets(units, CoverageUnit::stateFiles);
        TableVersion validStates = stateFiles.listOtherFiles(stateSets).isEmpty()
                ? states.getWholeScope()
                : states.createScope(listStateFiles(stateSets));
        TableVersion uncoveredRows = units.isEmpty()
                ? fact
                : fact.createScope(factFiles.listOtherFiles(collectSets(units, CoverageUnit::factFiles)));
        TableSchema uncoveredSchema = uncoveredRows.getManifest().schema();
        MaterializedView view = new MaterializedView(
                getName(),
                getDefinition(),
                listSourceTables(fact.getManifest().schema()),
                validStates.getManifest().schema(),
                uncoveredSchema.rowCount() == 0 && uncoveredSchema.failure() == null ? null : uncoveredSchema);
        return new Description(view, validStates, uncoveredRows);
    }

    private TableSchema getSchema(String tableName) {
        return getTable(tableName).getManifest().schema();
    }

    private static Set<FileSet> collectSets(List<CoverageUnit> units, Function<CoverageUnit, List<FileSet>> getSets) {
        return units.stream().flatMap(unit -> getSets.apply(unit).stream()).collect(Collectors.toSet());
    }
}

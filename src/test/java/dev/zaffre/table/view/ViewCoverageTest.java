package dev.zaffre.table.view;

import static dev.zaffre.table.view.MemoryCatalog.createUnit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.plan.MaterializedView;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.catalog.TablePins;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.catalog.ViewCoverage;
import dev.zaffre.table.coverage.CoverageUnit;
import dev.zaffre.table.coverage.FileSet;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestRevision.Rewrite;
import dev.zaffre.table.metadata.PartSubset;
import dev.zaffre.table.metadata.Split;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ViewCoverageTest {
    private final MemoryCatalog catalog = new MemoryCatalog();

    ViewCoverageTest() throws IOException {}

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void eachFactFileCountsOnceWhateverChangesTheTables(long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        for (int step = 0; step < 60; step++) {
            switch (random.nextInt(7)) {
                case 0, 1 -> catalog.appendFiles("t", catalog.createFiles(step, 1 + random.nextInt(700)));
                case 2, 3 -> coverSomeFiles(random);
                case 4 -> replaceOneFile("t", random);
                case 5 -> replaceOneFile("v", random);
                default -> catalog.reload();
            }

            Set<Long> factIds = listIds("t");
            Set<Long> stateIds = listIds("v");
            Set<Long> expectedStateIds = new HashSet<>();
            Set<Long> expectedUncoveredIds = new HashSet<>(factIds);
            for (CoverageUnit unit : catalog.getView().getStored().getUnits()) {
                if (FileSet.streamIds(unit.factFiles()).allMatch(factIds::contains)
                        && FileSet.streamIds(unit.stateFiles()).allMatch(stateIds::contains)) {
                    FileSet.streamIds(unit.factFiles()).forEach(expectedUncoveredIds::remove);
                    FileSet.streamIds(unit.stateFiles()).forEach(expectedStateIds::add);
                }
            }
            MaterializedView view = catalog.describeView();
            assertThat(listScannedIds(view.states())).isEqualTo(expectedStateIds);
            assertThat(listScannedIds(view.uncoveredRows())).isEqualTo(expectedUncoveredIds);
        }
    }

    @Test
    void aRewriteInALargeUnitStoresOnlyTheChangedSet() throws IOException {
        List<Manifest.Entry> files = catalog.createFiles(0, 10 * FileSet.MAX_SIZE);
        catalog.appendFiles("t", files);
        catalog.setUnits(List.of(createUnit(files, List.of())));
        Rewrite rewrite =
                new Rewrite(files.subList(5, 7), List.of(catalog.createFile(0, 2 * MemoryCatalog.FILE_ROW_COUNT)));

        catalog.reviseTable("t", revision -> revision.replaceFiles(rewrite.inputs(), rewrite.outputs()));
        assertThat(catalog.getView().getIntactUnits()).isEmpty();
        catalog.setUnits(
                CoverageTransfer.applyRewrites(catalog.getView().getStored().getUnits(), List.of(rewrite)));

        assertThat(catalog.describeView().uncoveredRows()).isNull();
        assertThat(catalog.getLastCommitByteCount()).isLessThan(2L * FileSet.MAX_SIZE * Long.BYTES);
    }

    @Test
    void aRewriteCombinesTheUnitsOfItsInputsUnlessOneIsUncovered() {
        List<Manifest.Entry> files = catalog.createFiles(0, 3);
        List<Manifest.Entry> states = catalog.createFiles(0, 2);
        List<Manifest.Entry> outputs = catalog.createFiles(0, 1);
        List<CoverageUnit> units = List.of(
                createUnit(files.subList(0, 1), states.subList(0, 1)),
                createUnit(files.subList(1, 2), states.subList(1, 2)));
        CoverageUnit merged = createUnit(outputs, states);

        assertThat(CoverageTransfer.applyRewrites(units, List.of(new Rewrite(files, outputs))))
                .isEqualTo(units);
        assertThat(CoverageTransfer.applyRewrites(units, List.of(new Rewrite(files.subList(0, 2), outputs))))
                .containsExactly(
                        new CoverageUnit(merged.factFiles(), merged.stateFiles(), CoverageUnit.Status.UNMERGED));
    }

    @Test
    void smallPartitionsShareAUnitAndLargeOnesHaveTheirOwn() throws IOException {
        List<Manifest.Entry> files = new ArrayList<>();
        List<Integer> fileCounts = List.of(6, 6, 6, 40, 1, 1, 1, 1, 1, 1, 1, 20);
        for (int day = 0; day < fileCounts.size(); day++) {
            files.addAll(catalog.createFiles(day, fileCounts.get(day)));
        }
        catalog.appendFiles("t", files);

        assertThat(new UnitPolicy(catalog.getView(), 1)
                        .groupFiles(catalog.getView().getPendingFiles()))
                .map(PartSubset::countFiles)
                .containsExactly(12, 6, 40, 7, 20);
    }

    @Test
    void deltasAreMergedWithTheirPartitionOnceTheyAreATenthOfIt() throws IOException {
        List<CoverageUnit> units = new ArrayList<>(List.of(addUnit(1, 20, 5_000), addUnit(2, 20, 5_000)));
        units.add(addUnit(1, 1, 200));
        units.add(addUnit(1, 1, 100));
        catalog.setUnits(units);
        assertThat(new UnitPolicy(catalog.getView(), 1).selectMerges()).containsExactly(units.subList(2, 4));

        units.add(addUnit(1, 1, 200));
        catalog.setUnits(units);
        assertThat(new UnitPolicy(catalog.getView(), 1).selectMerges())
                .singleElement()
                .satisfies(inputs -> assertThat(inputs).hasSize(4).doesNotContain(units.get(1)));
    }

    @Test
    void aUnitThatSpansLargePartitionsIsAggregatedAgainInsteadOfMerged() throws IOException {
        CoverageUnit spanning = CoverageUnit.combineUnits(List.of(addUnit(1, 1, 10), addUnit(2, 1, 10)));
        catalog.setUnits(List.of(spanning, addUnit(1, 70, 50), addUnit(2, 70, 50)));

        UnitPolicy policy = new UnitPolicy(catalog.getView(), 1);
        assertThat(policy.listOversizedUnits()).containsExactly(spanning);
        assertThat(policy.selectMerges()).isEmpty();
    }

    @Test
    void neighborsWithFewStatesAreMergedUpToABoundedNumberOfFactRows() throws IOException {
        List<CoverageUnit> units = List.of(addUnit(1, 30, 5), addUnit(2, 30, 4), addUnit(3, 30, 5), addUnit(4, 1, 500));
        catalog.setUnits(units);

        assertThat(new UnitPolicy(catalog.getView(), 1).selectMerges()).containsExactly(units.subList(0, 2));
    }

    private CoverageUnit addUnit(int day, int factFileCount, int stateCount) throws IOException {
        List<Manifest.Entry> files = catalog.createFiles(day, factFileCount);
        List<Manifest.Entry> states = List.of(catalog.createFile(day, stateCount));
        catalog.appendFiles("t", files);
        catalog.appendFiles("v", states);
        return createUnit(files, states);
    }

    /** Sometimes keeps the broken units, whose remaining files then stay uncovered. */
    private void coverSomeFiles(SplittableRandom random) throws IOException {
        ViewCoverage view = catalog.getView();
        List<CoverageUnit> units = new ArrayList<>(
                random.nextBoolean() ? view.getIntactUnits() : view.getStored().getUnits());
        Set<Long> assignedIds = units.stream()
                .flatMap(unit -> FileSet.streamIds(unit.factFiles()).boxed())
                .collect(Collectors.toSet());
        double fraction = random.nextDouble(0.02, 2);
        List<Manifest.Entry> files = view.getFact().getManifest().entries().stream()
                .filter(file -> !assignedIds.contains(file.fileId()) && random.nextDouble() < fraction)
                .toList();
        List<Manifest.Entry> states = catalog.createFiles(0, 1 + random.nextInt(80));
        catalog.appendFiles("v", states);
        units.add(createUnit(files, states));
        catalog.setUnits(units);
    }

    private void replaceOneFile(String tableName, SplittableRandom random) throws IOException {
        List<Manifest.Entry> files =
                catalog.getTables().getReadableTable(tableName).getManifest().entries();
        if (!files.isEmpty()) {
            List<Manifest.Entry> inputs = List.of(files.get(random.nextInt(files.size())));
            catalog.reviseTable(
                    tableName, revision -> revision.replaceFiles(inputs, catalog.createFiles(0, random.nextInt(2))));
        }
    }

    private Set<Long> listIds(String tableName) {
        return CoverageTransfer.streamIds(catalog.getTables()
                        .getReadableTable(tableName)
                        .getManifest()
                        .entries())
                .boxed()
                .collect(Collectors.toSet());
    }

    private Set<Long> listScannedIds(@Nullable TableSchema scope) {
        if (scope == null) {
            return Set.of();
        }
        TablePins pins = new TablePins();
        var _ = new ReplicaLocations(pins);
        try (TableSnapshot snapshot = new TableSnapshot(pins, catalog.getTables())) {
            List<Split> splits =
                    snapshot.listSplits(new PlanNode.Scan(scope.name(), scope.version(), List.of(), null, List.of()));
            assertThat(splits.stream().mapToLong(Split::rowCount).sum()).isEqualTo(scope.rowCount());
            return splits.stream().map(Split::fileId).collect(Collectors.toSet());
        }
    }
}

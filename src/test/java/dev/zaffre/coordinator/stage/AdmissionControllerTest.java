package dev.zaffre.coordinator.stage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.Configuration;
import dev.zaffre.coordinator.admission.QueryOwner;
import dev.zaffre.coordinator.admission.ResourceGroup;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.catalog.TablePins;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.TestManifests;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdmissionControllerTest {
    private static final int WORKER_COUNT = 30;
    private static final int FILE_COUNT = 7 * WORKER_COUNT;
    private static final int SPLIT_ROW_COUNT = 131_072;

    @ParameterizedTest
    @CsvSource({"300000, true", "27000000, false"})
    void aScanOfOneSplitOfEveryFileIsInteractiveIfItsFilterKeepsFewRows(long keptRowCount, boolean isInteractive)
            throws IOException {
        PlanNode.Scan scan = TestManifests.createScan(ScalarFunction.EQUAL, 7);
        PlanNode source = new PlanNode.RemoteSource(List.of(0), scan.getOutputTypes());
        List<Fragment> fragments = List.of(
                new Fragment(0, scan, Fragment.Placement.SOURCE, new Output.Gather(source), keptRowCount, null),
                new Fragment(1, source, Fragment.Placement.ROOT, new Output.Gather(null), 1, null));
        QueryPlan plan = new QueryPlan(scan.columns(), List.of(), fragments, false, 48, 8);
        QueryOwner owner = new QueryOwner("ann", ResourceGroup.DEFAULT, 0, 0, 0);

        PlanAdmission admission = new AdmissionController(new Configuration(Map.of()), null)
                .admitPlan(plan, StageKind.QUERY, createTables(), owner, WORKER_COUNT);

        assertThat(admission.getWorkload().interactive()).isEqualTo(isInteractive);
    }

    private static TableSnapshot createTables() throws IOException {
        List<Manifest.Entry> files = IntStream.range(0, FILE_COUNT)
                .mapToObj(id -> new Manifest.Entry(
                        id,
                        "t/" + id,
                        1,
                        List.of("w"),
                        List.of(SPLIT_ROW_COUNT),
                        Map.of("x", ChunkStatistics.ofConstant(Literal.of(Type.BIGINT, 7)))))
                .toList();
        TableColumn column = new TableColumn("x", Type.BIGINT, 1000, 8, null, null);
        TablePins pins = new TablePins();
        // It registers itself as the listener that the pins require.
        var _ = new ReplicaLocations(pins);
        CatalogUpdate update = new CatalogUpdate(pins.getCurrent().getState());
        update.createTable(
                "t",
                Manifest.of(new TableSchema("t", "1", List.of(column), Manifest.countRows(files), null), 1, files));
        return new TableSnapshot(
                pins,
                pins.getCurrent()
                        .advanceTo(update.applyTo(pins.getCurrent().getState()), update.getNewBlobs()::get, false));
    }
}

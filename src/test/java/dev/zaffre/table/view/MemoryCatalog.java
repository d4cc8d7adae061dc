package dev.zaffre.table.view;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.MaterializedView;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.plan.ViewDefinition;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.TablePins;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.ViewCoverage;
import dev.zaffre.table.coverage.CoverageUnit;
import dev.zaffre.table.coverage.FileSet;
import dev.zaffre.table.coverage.StoredView;
import dev.zaffre.table.metadata.FileDistribution;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestRevision;
import dev.zaffre.table.metadata.TableProperties;
import dev.zaffre.table.metadata.TestManifests;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A fact table {@code t} that is partitioned by {@code day}, and its view {@code v}, as manifests of files that do not exist. */
final class MemoryCatalog {
    static final int FILE_ROW_COUNT = 1_000;

    private static final Column DAY = new Column("day", Type.BIGINT);
    private static final ViewDefinition.NamedValue KEY =
            new ViewDefinition.NamedValue(DAY.name(), new Expression.ColumnReference(0, DAY.type()));
    private static final ViewDefinition DEFINITION = new ViewDefinition(
            "SELECT day FROM t GROUP BY day",
            List.of(new ViewDefinition.Source("t", List.of(DAY), false, List.of())),
            List.of(),
            List.of(KEY),
            List.of(),
            List.of(KEY.value()),
            List.of(),
            List.of(KEY),
            null);

    private final Map<String, byte[]> blobs = new HashMap<>();
    private TableSet tables = new TablePins().getCurrent();
    private long lastFileId;
    private long lastCommitByteCount;

    MemoryCatalog() throws IOException {
        TableProperties properties =
                TestManifests.createLayout(new TableProperties.Partitioning(DAY.name(), null), null, FILE_ROW_COUNT);
        CatalogUpdate update = new CatalogUpdate(tables.getState());
        update.createTable("t", createManifest("t", List.of()).withProperties(properties));
        update.createView(
                "v",
                1,
                createManifest("v", List.of()).withProperties(properties),
                StoredView.createEmpty(DEFINITION, Map.of()));
        commitUpdate(update);
    }

    Manifest.Entry createFile(int day, int rowCount) {
        return new Manifest.Entry(++lastFileId, "part", 1, List.of("worker"), List.of(rowCount), Map.of())
                .withDistribution(new FileDistribution(false, Integer.toString(day), FileDistribution.NO_BUCKET));
    }

    List<Manifest.Entry> createFiles(int day, int fileCount) {
        return Stream.generate(() -> createFile(day, FILE_ROW_COUNT))
                .limit(fileCount)
                .toList();
    }

    static CoverageUnit createUnit(List<Manifest.Entry> factFiles, List<Manifest.Entry> stateFiles) {
        return new CoverageUnit(
                FileSet.partitionIds(CoverageTransfer.streamIds(factFiles).toArray()),
                FileSet.partitionIds(CoverageTransfer.streamIds(stateFiles).toArray()),
                CoverageUnit.Status.MERGED);
    }

    /** Changes a table as a write that knows nothing of views does. */
    void reviseTable(String name, Consumer<ManifestRevision> change) throws IOException {
        ManifestRevision revision =
                new ManifestRevision(tables.getReadableTable(name).getIndex());
        change.accept(revision);
        CatalogUpdate update = new CatalogUpdate(tables.getState());
        update.putTable(name, revision.createManifest());
        commitUpdate(update);
    }

    void appendFiles(String name, List<Manifest.Entry> files) throws IOException {
        reviseTable(name, revision -> revision.appendFiles(createManifest(name, files)));
    }

    void setUnits(List<CoverageUnit> units) throws IOException {
        CatalogUpdate update = new CatalogUpdate(tables.getState());
        StoredView view = new StoredView(DEFINITION, Map.of(), Map.of(), units);
        update.putView(
                "v", 1, getView().getStates().getManifest(), view, getView().getStored());
        commitUpdate(update);
    }

    /** Decodes the catalog without its earlier versions, as a restarted coordinator does. */
    void reload() throws IOException {
        tables = new TablePins().getCurrent().advanceTo(tables.getState(), id -> requireNonNull(blobs.get(id)), false);
    }

    TableSet getTables() {
        return tables;
    }

    ViewCoverage getView() {
        return requireNonNull(tables.findView("v"));
    }

    MaterializedView describeView() {
        return describeView(getView());
    }

    MaterializedView describeView(ViewCoverage view) {
        return view.describeView(_ -> new BitSet());
    }

    long getLastCommitByteCount() {
        return lastCommitByteCount;
    }

    void commitUpdate(CatalogUpdate update) throws IOException {
        blobs.putAll(update.getNewBlobs());
        lastCommitByteCount = update.getNewBlobs().values().stream()
                .mapToLong(blob -> blob.length)
                .sum();
        tables = tables.advanceTo(update.applyTo(tables.getState()), id -> requireNonNull(blobs.get(id)), false);
    }

    private static Manifest createManifest(String name, List<Manifest.Entry> files) {
        List<TableColumn> columns = List.of(new TableColumn(DAY.name(), DAY.type(), 0, 0, null, null));
        return Manifest.of(new TableSchema(name, "first", columns, Manifest.countRows(files), null), 1, files);
    }
}

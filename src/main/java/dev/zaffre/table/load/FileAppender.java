package dev.zaffre.table.load;

import com.google.common.collect.Lists;
import dev.zaffre.columnar.Column;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.storage.file.ColumnNames;
import dev.zaffre.storage.file.IoErrors;
import dev.zaffre.table.catalog.CatalogChange;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.load.AppendPlanner.Plan;
import dev.zaffre.table.load.TableAdministration.Append;
import dev.zaffre.table.load.TableAdministration.RowCounts;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestCodec.BlobReader;
import dev.zaffre.table.metadata.ManifestPart;
import dev.zaffre.table.metadata.ManifestRevision;
import dev.zaffre.table.metadata.TableLayout;
import dev.zaffre.table.transaction.RevisionCommitter;
import dev.zaffre.table.write.FileRewrites;
import dev.zaffre.table.write.RowRemoval;
import java.io.IOException;
import java.time.InstantSource;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Appends source files to tables. Concurrent changes have the effect of running one after another. Thread-safe. */
public final class FileAppender {
    private final SourceWriter writer;
    private final LoadServices services;
    private final FileRewrites fileRewrites;
    private final RevisionCommitter committer;
    private final BlobReader blobs;
    private final InstantSource clock;

    public FileAppender(
            SourceWriter writer,
            LoadServices services,
            FileRewrites fileRewrites,
            RevisionCommitter committer,
            InstantSource clock) {
        this.writer = writer;
        this.services = services;
        this.fileRewrites = fileRewrites;
        this.committer = committer;
        blobs = services.blobs();
        this.clock = clock;
    }

    /** Blocks until the append, or the table version that makes it a repeat, is confirmed. */
    public RowCounts appendFiles(Append request, CatalogChange change) throws IOException {
        while (true) {
            Optional<RowCounts> counts = attemptAppend(request, change);
            if (counts.isPresent()) {
                return counts.get();
            }
        }
    }

    /** Returns nothing if a concurrent change has altered the table's layout, its types or the files to load. */
    private Optional<RowCounts> attemptAppend(Append request, CatalogChange change) throws IOException {
        TableSet tables = change.readLatestTables();
        TableVersion table = tables.getReadableTable(request.tableName());
        Manifest manifest = table.getManifest();
        String name = manifest.schema().name();
        checkOptions(request, manifest);
        RowRemoval removal = new RowRemoval(fileRewrites, request.predicate());
        removal.planPredicate(tables, table);
        TableLayout layout = TableLayout.of(manifest);
        LoadSource source = new LoadSource(
                services,
                tables.getState(),
                name,
                request.source(),
                layout.partitionColumns(),
                Lists.transform(layout.columns(), Column::name));
        AppendPlanner planner = new AppendPlanner(request, source, blobs, clock.millis());
        Plan plan = planOnLatestVersion(planner, change, name);
        Manifest written = plan.isRepeat() ? null : writeFiles(request, source, plan.files(), tables, table);
        if (written != null) {
            TableSet latest = change.readLatestTables();
            removal.rewriteInAdvance(latest, latest.getReadableTable(name));
        }
        AtomicReference<@Nullable Plan> validPlan = new AtomicReference<>();
        ManifestRevision committed = committer.commitRevision(change, name, (base, baseTable) -> {
            Manifest current = baseTable.getManifest();
            try {
                Plan currentPlan = layout.equals(TableLayout.of(current))
                                && (written == null || hasValidTypes(written, manifest, current))
                        ? planner.planAppend(current)
                        : null;
                boolean isValid = currentPlan != null
                        && (currentPlan.isRepeat() || currentPlan.files().equals(plan.files()));
                validPlan.set(isValid ? currentPlan : null);
                if (currentPlan == null || !isValid || currentPlan.isRepeat() || written == null) {
                    return new ManifestRevision(baseTable.getIndex());
                }
                ManifestRevision revision = removal.removeRows(base, baseTable);
                revision.appendFiles(FileSelection.numberSources(
                        written, current.loadHistory().sourceCount()));
                revision.setLoadHistory(planner.recordAppend(
                        current.loadHistory(), written.schema().rowCount() > 0));
                return revision;
            } catch (IOException e) {
                throw createHistoryError(name, e);
            }
        });
        return Optional.ofNullable(validPlan.get())
                .map(applied -> new RowCounts(
                        applied.isRepeat() || written == null
                                ? 0
                                : written.schema().rowCount(),
                        committed.getRemovedRowCount(),
                        applied.isRepeat(),
                        applied.skippedFileCount(),
                        applied.reloadedFileCount()));
    }

    /**
     * Returns whether the types and the constraints that {@code written} has from {@code planned} also follow from {@code current}, which
     * has the same columns. Meanwhile, a column may have become declared, or may have got its first values.
     */
    private static boolean hasValidTypes(Manifest written, Manifest planned, Manifest current) {
        List<Column> writtenColumns =
                Manifest.listStoredColumns(written.schema().columns());
        return current.properties().constraints().equals(planned.properties().constraints())
                && Manifest.listStoredColumns(current.schema().columns()).stream()
                        .filter(column -> ColumnNames.findColumn(writtenColumns, column.name())
                                .filter(other -> !other.type().equals(column.type()))
                                .isPresent())
                        .allMatch(column -> ManifestPart.computeUnion(planned.parts(), column)
                                        .mayHaveValues()
                                || !ManifestPart.computeUnion(current.parts(), column)
                                        .mayHaveValues());
    }

    /** The blobs of a superseded history may be deleted while the planner reads the source. */
    private static Plan planOnLatestVersion(AppendPlanner planner, CatalogChange change, String tableName) {
        while (true) {
            TableVersion table = change.readLatestTables().getReadableTable(tableName);
            try {
                return planner.planAppend(table.getManifest());
            } catch (IOException e) {
                if (table.equals(change.readLatestTables().getReadableTable(tableName))) {
                    throw createHistoryError(tableName, e);
                }
            }
        }
    }

    private Manifest writeFiles(
            Append request, LoadSource source, FileSelection files, TableSet tables, TableVersion table)
            throws IOException {
        Manifest manifest = table.getManifest();
        checkColumns(request, manifest.schema(), files);
        ImportTarget target = new ImportTarget(
                manifest.schema().name(),
                manifest.replicaCount(),
                tables.getState().drainedWorkerIds(),
                request.source().getPropertyValues(),
                table,
                /* isAppend= */ true);
        return source.writeFiles(writer, target, files, request.predicate());
    }

    private static void checkOptions(Append request, Manifest table) {
        if (request.requestId() != null && request.requestId().isBlank()) {
            throw new ZaffreException(ErrorCode.INVALID_REQUEST, "--request-id must not be empty");
        }
        if (request.loadsOnlyNewFiles() && request.predicate() != null) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "--new-files-only cannot be combined with --replace-where, which loads all files");
        }
        if (request.source().replicaCount() > 0 && request.source().replicaCount() != table.replicaCount()) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "Table %s has --replicas %d, which only `table replace` changes"
                            .formatted(table.schema().name(), table.replicaCount()));
        }
    }

    /** A file that both lacks and adds columns is probably one of another table, or has a renamed column. */
    private static void checkColumns(Append request, TableSchema table, FileSelection files) {
        List<String> tableNames = Lists.transform(table.columns(), TableColumn::name);
        for (List<DescribedFile> copies : files.copiesByFile()) {
            DescribedFile file = copies.getFirst();
            List<String> names = Stream.concat(
                            file.content().columnNames().stream(), file.getPartitionValues().keySet().stream())
                    .toList();
            List<String> addedNames = subtractNames(names, tableNames);
            List<String> missingNames = addedNames.isEmpty() ? List.of() : subtractNames(tableNames, names);
            if (file.content().columnNames().isEmpty()) {
                // An empty CSV file has no columns.
                continue;
            }
            if (addedNames.size() == names.size()) {
                throw new ZaffreException(
                        ErrorCode.INVALID_REQUEST,
                        "%s has the columns %s, and none of those of table %s: %s"
                                .formatted(file.file().path(), names, table.name(), tableNames));
            }
            if (!missingNames.isEmpty() && !request.allowsColumnChanges()) {
                throw new ZaffreException(
                        ErrorCode.INVALID_REQUEST,
                        ("%s lacks the columns %s of table %s, and adds %s; no table was changed."
                                        + " If it belongs to this table, pass --allow-column-changes")
                                .formatted(file.file().path(), missingNames, table.name(), addedNames));
            }
        }
    }

    /** Returns those of {@code names} that {@code otherNames} has in no letter case. */
    private static List<String> subtractNames(List<String> names, Collection<String> otherNames) {
        Set<String> others = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        others.addAll(otherNames);
        return names.stream().filter(name -> !others.contains(name)).toList();
    }

    private static ZaffreException createHistoryError(String tableName, IOException cause) {
        return new ZaffreException(
                ErrorCode.DATA_UNAVAILABLE,
                "Cannot read the load history of table %s: %s; no table was changed"
                        .formatted(tableName, IoErrors.describeError(cause)),
                cause);
    }
}

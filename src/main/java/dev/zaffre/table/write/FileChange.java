package dev.zaffre.table.write;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestRevision;
import dev.zaffre.table.metadata.MergedSchema;
import dev.zaffre.table.metadata.TableProperties;
import dev.zaffre.table.transaction.Operation;
import dev.zaffre.table.transaction.RevisionCommitter;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replaces and appends files of one table. It conflicts only with a change that has removed one of the replaced files.
 *
 * @param appended manifests with rows
 */
public record FileChange(
        TableIdentity table,
        List<FileRewrites.Rewrite> rewrites,
        List<Manifest> appended,
        RevisionCommitter committer,
        StorageQuota quota)
        implements Operation {
    @Override
    public void applyTo(TableSet tables, CatalogUpdate update) throws IOException {
        TableVersion latest = table.resolveIn(tables);
        ManifestRevision revision = new ManifestRevision(latest.getIndex());
        long addedByteCount = 0;
        for (FileRewrites.Rewrite rewrite : rewrites) {
            Manifest.Entry input =
                    latest.getIndex().findEntry(rewrite.inputs().getFirst().fileId());
            if (input == null) {
                throw table.createConflict("was changed by another transaction");
            }
            revision.replaceFiles(List.of(input), rewrite.outputs());
            addedByteCount += StorageQuota.countBytes(rewrite.outputs()) - input.size();
        }
        if (!appended.isEmpty()) {
            Manifest files = concatenateManifests();
            if (!Manifest.listStoredColumns(latest.getManifest().schema().columns())
                    .containsAll(listDeclaredReals())) {
                throw table.createConflict("got other column types");
            }
            revision.appendFiles(files);
            quota.reserveSpace(
                    tables,
                    update,
                    latest.getManifest().properties().owner(),
                    addedByteCount + StorageQuota.countBytes(files.entries()));
        }
        try {
            committer.addRevision(update, table.name(), revision);
        } catch (ZaffreException e) {
            // The new rows do not fit a type that a concurrent load has chosen.
            if (e.getCode() == ErrorCode.DATA_CORRUPT && !table.hasSameColumns(latest.getManifest())) {
                throw table.createConflict("got other column types");
            }
            throw e;
        }
    }

    /** A batch of inserts is then one revision of the table. */
    @Override
    public @Nullable Operation mergeWith(Operation next) {
        return next instanceof FileChange other
                        && other.rewrites.isEmpty()
                        && other.table.id() == table.id()
                        && other.table.columns().equals(table.columns())
                ? new FileChange(
                        table,
                        rewrites,
                        ImmutableList.copyOf(Iterables.concat(appended, other.appended)),
                        committer,
                        quota)
                : null;
    }

    @Override
    public boolean isAppend() {
        return rewrites.isEmpty();
    }

    @Override
    public long countAppendedRows() {
        return isAppend()
                ? appended.stream()
                        .mapToLong(files -> files.schema().rowCount())
                        .sum()
                : 0;
    }

    public long countRemovedRows() {
        return countRemovedRows(rewrites);
    }

    public static long countRemovedRows(List<FileRewrites.Rewrite> rewrites) {
        return rewrites.stream()
                .mapToLong(rewrite -> Manifest.countRows(rewrite.inputs()) - Manifest.countRows(rewrite.outputs()))
                .sum();
    }

    private Manifest concatenateManifests() {
        Manifest first = appended.getFirst();
        if (appended.size() == 1) {
            return first;
        }
        Manifest all = first.withEntries(
                appended.stream().flatMap(files -> files.entries().stream()).toList());
        TableSchema schema = new MergedSchema(appended, Collections.nCopies(appended.size(), ""))
                .createSchema(
                        first.schema().version(),
                        all.parts(),
                        appended.stream()
                                .mapToLong(files -> files.schema().rowCount())
                                .sum());
        return Manifest.of(schema, first.replicaCount(), List.of())
                .withParts(all.parts())
                .withProperties(
                        TableProperties.NONE.withTransientTypes(Lists.transform(listDeclaredReals(), Column::name)));
    }

    /** Returns the columns whose appended values would change if a load widened them. */
    private List<Column> listDeclaredReals() {
        return table.columns().stream()
                .filter(column -> column.type().equals(Type.REAL)
                        && appended.stream()
                                .anyMatch(files -> files.properties().isTypeDeclared(column.name())))
                .toList();
    }
}

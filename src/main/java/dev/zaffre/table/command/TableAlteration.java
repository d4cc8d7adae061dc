package dev.zaffre.table.command;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.sql.write.WritePlan;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.metadata.FileDistribution;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.TableProperties;
import dev.zaffre.table.transaction.CatalogDraft;
import dev.zaffre.table.write.LayoutProperties;
import dev.zaffre.table.write.LayoutRewrite;
import dev.zaffre.table.write.TableCommits;
import dev.zaffre.table.write.TableIdentity;
import dev.zaffre.table.write.WriteJob;
import dev.zaffre.table.write.WriteServices;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;

/** Runs ALTER TABLE SET. Its methods block. */
record TableAlteration(WriteJob job, WriteServices services, TableCommits commits) {
    /**
     * Returns once every file that is not in the tail of a later append has the layout. If the table has that layout already,
     * only its tail and the files that an earlier statement has left are rewritten.
     */
    void runStatement(TableIdentity planned, WritePlan.LayoutChange statement) {
        TableSet tables = services.pins().getCurrent();
        TableVersion table = planned.resolveIn(tables);
        Manifest manifest = table.getManifest();
        TableProperties current = manifest.properties();
        int workerCount = services.workerCalls()
                .listEligibleWorkers(tables.getState().drainedWorkerIds())
                .size();
        TableProperties parsed = new LayoutProperties(
                        manifest.schema().name(),
                        Manifest.listStoredColumns(manifest.schema().columns()),
                        tables,
                        services.owners())
                .parseProperties(statement.propertyValues(), current, workerCount);
        TableProperties layout = parsed.equals(current.withBucketWorkers(List.of()))
                ? current
                : parsed.withLayoutId(parsed.layoutId() + 1);
        LayoutRewrite rewrite = new LayoutRewrite(job, services, commits, tables, table, layout);
        Predicate<FileDistribution> isOutdated = file -> file.layoutId() != layout.layoutId();
        rewrite.addFiles(isOutdated.or(file -> layout.requiresShuffle() && file.isTail()));
        // Even a batch without files commits, which confirms that every coordinator has the layout.
        boolean isFirstBatch = true;
        do {
            boolean isCommitted;
            try {
                isCommitted = rewrite.rewriteBatch();
            } catch (IOException e) {
                throw describeFailure(CatalogDraft.createManifestError(e), isFirstBatch);
            } catch (ZaffreException e) {
                throw describeFailure(e, isFirstBatch);
            }
            // Other changes add files of the earlier layout until the first commit, and afterwards only in place of
            // such files.
            if (isFirstBatch || !isCommitted || rewrite.isComplete()) {
                rewrite.addFiles(isOutdated);
            }
            isFirstBatch &= !isCommitted;
        } while (!rewrite.isComplete());
    }

    /** The message of a failed batch says that nothing has changed, which is untrue of the statement after its first commit. */
    private static ZaffreException describeFailure(ZaffreException failure, boolean isFirstBatch) {
        if (isFirstBatch || failure.getCode() == ErrorCode.WRITE_CONFLICT) {
            return failure;
        }
        return new ZaffreException(
                failure.getCode(),
                String.valueOf(failure.getMessage()).replace("; no table was changed", "")
                        + ". The table has the new properties and all its rows; repeat the statement to rewrite the remaining files",
                failure);
    }
}

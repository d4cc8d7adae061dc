package dev.zaffre.coordinator.scheduling;

import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.ScanProperties;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.metadata.FileDistribution;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.PartIndex;
import dev.zaffre.table.metadata.SplitSelection;
import dev.zaffre.table.metadata.SplitSelection.PartSplits;
import dev.zaffre.table.metadata.TableProperties.Distribution;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Reads the distribution of a scan from the manifest that a query has pinned. */
public final class ScanDistributions {
    /** The properties of a larger scan are those of its first files. */
    private static final int MAX_VISITED_FILE_COUNT = 2_048;

    private ScanDistributions() {}

    /** Returns the properties of {@code scan} in a cluster of {@code workerCount} workers. */
    public static ScanProperties describeScan(TableSnapshot tables, PlanNode.Scan scan, int workerCount) {
        Manifest manifest = tables.getManifestIndex(scan).getManifest();
        Distribution hash = manifest.findHashDistribution();
        Set<String> readerIds = new HashSet<>();
        int fileCount = 0;
        long bucketedRowCount = 0;
        long rowCount = 0;
        SplitSelection selection = tables.listSplits(scan);
        for (PartSplits splits : selection.getParts()) {
            PartIndex part = splits.part();
            int splitIndex = splits.splitIndexes().nextSetBit(0);
            for (;
                    splitIndex >= 0
                            && fileCount < MAX_VISITED_FILE_COUNT
                            && (hash != null || readerIds.size() < workerCount);
                    fileCount++) {
                int fileIndex = part.findFileOfSplit(splitIndex);
                int endIndex = part.getFirstSplitIndex(fileIndex + 1);
                boolean hasBucket =
                        manifest.properties().getBucket(part.getDistribution(fileIndex)) != FileDistribution.NO_BUCKET;
                List<String> holderIds = part.getWorkerIds(fileIndex);
                readerIds.addAll(
                        holderIds.subList(0, Math.min(holderIds.size(), hasBucket ? 1 : endIndex - splitIndex)));
                rowCount += part.countRows(fileIndex);
                bucketedRowCount += hasBucket ? part.countRows(fileIndex) : 0;
                splitIndex = splits.splitIndexes().nextSetBit(endIndex);
            }
        }
        int readerCount = Math.max(1, Math.min(readerIds.size(), workerCount));
        return hash == null || 2 * bucketedRowCount <= rowCount
                ? ScanProperties.ofUndistributed(readerCount, selection.getEstimatedRowCount())
                : new ScanProperties(hash.columns(), hash.bucketCount(), readerCount, selection.getEstimatedRowCount());
    }
}

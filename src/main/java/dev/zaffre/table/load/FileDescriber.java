package dev.zaffre.table.load;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Lists;
import dev.zaffre.columnar.Column;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.ExternalFile;
import dev.zaffre.storage.external.ExternalFiles;
import dev.zaffre.storage.external.FileSummary;
import dev.zaffre.table.catalog.ReplicaLocations.Worker;
import dev.zaffre.table.transaction.WorkerCalls;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Divides the description of external files among the workers. Its methods block.
 *
 * @param hashesBytes see {@link ExternalFiles.DescribeRequest}
 */
public record FileDescriber(WorkerCalls workerCalls, Set<String> drainedWorkerIds, boolean hashesBytes) {
    /** Bounds the size of a response, and the work that a lost worker wastes. */
    private static final int BATCH_FILE_COUNT = 128;

    /** Returns a summary of each of {@code files}, which any worker can read, with the bounds of {@code boundedColumns}. */
    public List<FileSummary> describeFiles(List<ExternalFile> files, List<Column> boundedColumns) {
        Interner<FileSummary.StoredColumns> schemas = Interners.newStrongInterner();
        List<FileSummary> summaries = new ArrayList<>();
        while (summaries.size() < files.size()) {
            List<ExternalFile> remaining = files.subList(summaries.size(), files.size());
            workerCalls
                    .repeatAfterWorkerLoss(
                            drainedWorkerIds, workers -> describeBatches(remaining, boundedColumns, workers))
                    .stream()
                    .flatMap(response -> response.files().stream())
                    .forEach(summary -> summaries.add(summary.internSchema(schemas)));
        }
        return summaries;
    }

    /** Returns the summaries of one batch of the first {@code files} for each of {@code workers}. */
    private List<ExternalFiles.Summaries> describeBatches(
            List<ExternalFile> files, List<Column> boundedColumns, List<Worker> workers) {
        if (workers.isEmpty()) {
            throw new ZaffreException(ErrorCode.DATA_UNAVAILABLE, "No worker is connected that could read the source");
        }
        List<List<ExternalFile>> batches =
                Lists.partition(files, Math.min(BATCH_FILE_COUNT, Math.ceilDiv(files.size(), workers.size())));
        List<Worker> readers = workers.subList(0, Math.min(workers.size(), batches.size()));
        return workerCalls.callWorkers(
                readers,
                ExternalFiles.DESCRIBE_FILES,
                worker -> new ExternalFiles.DescribeRequest(
                        List.copyOf(batches.get(readers.indexOf(worker))), boundedColumns, hashesBytes));
    }
}

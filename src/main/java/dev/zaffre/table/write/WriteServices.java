package dev.zaffre.table.write;

import dev.zaffre.common.FinalFailure;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.external.ExternalFiles;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.catalog.ReplicaLocations.Worker;
import dev.zaffre.table.catalog.TablePins;
import dev.zaffre.table.metadata.TableProperties;
import dev.zaffre.table.placement.BucketPlacement;
import dev.zaffre.table.transaction.OutageWait;
import dev.zaffre.table.transaction.WorkerCalls;
import dev.zaffre.transport.Transport;
import java.util.List;
import java.util.Set;

/** What all writes of one coordinator share. */
public record WriteServices(
        Transport transport,
        TablePins pins,
        ReplicaLocations locations,
        WorkerCalls workerCalls,
        FilePlacement placement,
        ExternalFiles externalFiles,
        OwnerAuthorizers owners) {
    /** Returns the workers that may get files, and throws if they stay fewer than {@code replicaCount}. */
    public List<Worker> awaitReceivers(Set<String> drainedWorkerIds, int replicaCount, WriteJob job) {
        OutageWait.awaitWorkers(locations, () -> {
            job.checkCancellation();
            return workerCalls.listEligibleWorkers(drainedWorkerIds).size() >= replicaCount;
        });
        List<Worker> workers = workerCalls.listEligibleWorkers(drainedWorkerIds);
        try {
            WorkerCalls.requireWorkers(replicaCount, workers.size());
        } catch (ZaffreException e) {
            // The retries of a unit would add their own time to the wait.
            throw new FinalFailure(e.getCode(), e.getMessage());
        }
        return workers;
    }

    /** Returns {@code target} with workers for each bucket. */
    public WriteTarget placeBuckets(WriteTarget target, WriteJob job) {
        TableProperties properties = target.properties();
        return properties.listBucketWorkers().size() == properties.getBucketCount()
                ? target
                : target.withProperties(properties.withBucketWorkers(BucketPlacement.assignBuckets(
                        target.tableName(),
                        properties.getBucketCount(),
                        target.replicaCount(),
                        ReplicaLocations.createRing(
                                awaitReceivers(target.drainedWorkerIds(), target.replicaCount(), job)))));
    }
}

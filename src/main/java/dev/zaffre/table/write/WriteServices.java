package dev.zaffre.table.write;

import dev.zaffre.storage.external.ExternalFiles;
import dev.zaffre.table.metadata.TablePins;
import dev.zaffre.table.metadata.TableProperties;
import dev.zaffre.table.placement.BucketPlacement;
import dev.zaffre.table.placement.ReplicaLocations;
import dev.zaffre.table.placement.ReplicaLocations.Worker;
import dev.zaffre.transport.Transport;
import java.util.List;

/** What all writes of one coordinator share. */
record WriteServices(
        Transport transport,
        TablePins pins,
        ReplicaLocations locations,
        WorkerCalls workerCalls,
        FilePlacement placement,
        ExternalFiles externalFiles,
        OwnerAuthorizers owners) {
    /** Returns the workers that may get files of {@code target}, and throws if they are fewer than its replicas. */
    List<Worker> listReceivers(WriteTarget target) {
        List<Worker> workers = workerCalls.listEligibleWorkers(target.drainedWorkerIds());
        WorkerCalls.requireWorkers(target.replicaCount(), workers.size());
        return workers;
    }

    /** Returns {@code target} with workers for each bucket. */
    WriteTarget placeBuckets(WriteTarget target) {
        TableProperties properties = target.properties();
        return properties.listBucketWorkers().size() == properties.getBucketCount()
                ? target
                : target.withProperties(properties.withBucketWorkers(BucketPlacement.assignBuckets(
                        target.tableName(),
                        properties.getBucketCount(),
                        target.replicaCount(),
                        ReplicaLocations.createRing(listReceivers(target)))));
    }
}

package dev.zaffre.worker;

import dev.zaffre.broadcast.ImageStore;
import dev.zaffre.lookup.LookupService;
import dev.zaffre.table.WorkerStorage;

/**
 * The sources of data that a worker's tasks read.
 *
 * @param usesJoinIndexes whether a scan absorbs its joins; see {@link JoinedScan}
 * @param cachesAggregates whether the partial aggregates of splits are cached
 */
record DataServices(
        WorkerStorage storage,
        ImageStore images,
        LookupService lookups,
        boolean usesJoinIndexes,
        boolean cachesAggregates) {}

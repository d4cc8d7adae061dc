package dev.zaffre.dispatch.layout;

import java.util.Set;

/**
 * The workers whose reducers receive the hash buckets of one scan in one attempt.
 *
 * @param workersByBucket for each bucket, a worker that takes part in the scan
 * @param shufflingWorkers the workers that may read a row of another worker's bucket, as from the tail or during a move
 */
@SuppressWarnings("ArrayRecordComponent") // Each worker parses these for each query; instances are never compared.
public record BucketOwners(int[] workersByBucket, Set<Integer> shufflingWorkers) {}

package dev.zaffre.sql.optimizer;

/**
 * The cost function of the planner, in nanoseconds of CPU over all nodes. Its coefficients are rounded measurements;
 * journal/physical-planner.md.
 */
public final class CostModel {
    /** Indexing a build row and sending it to the other workers takes as long as exchanging this many rows. */
    public static final double BROADCAST_COST_RATIO = 2;

    /** With more workers, the partition of the busiest key sets the time of a partitioned join. */
    public static final int MAX_USEFUL_WORKER_COUNT = 32;

    /** Partitioning, encoding, sending and decoding a narrow row. */
    private static final double EXCHANGE_ROW_COST = 60;

    /** The same within one worker. */
    private static final double LOCAL_EXCHANGE_ROW_COST = 30;

    /** Starting and ending a task and its streams. */
    private static final double TASK_COST = 50_000;

    /** The round trip of one more exchange, as the CPU that would delay a query as much. */
    private static final double STAGE_COST = 500_000;

    private static final double CACHED_GROUP_ROW_COST = 5;
    private static final double L3_GROUP_ROW_COST = 15;
    private static final double UNCACHED_GROUP_ROW_COST = 25;
    private static final double MAX_CACHED_GROUP_COUNT = 50_000;
    private static final double MAX_L3_GROUP_COUNT = 1_000_000;
    private static final double WINDOW_ROW_COST = 200;
    private static final double LOOKUP_HIT_COST = 25;

    /** Keeping one more distinct key in a worker's cache. */
    private static final double LOOKUP_KEY_COST = 30;

    /** A row that misses costs its worker and the key's owner about 600 ns, and even a fast store 200. */
    private static final double LOOKUP_MISS_COST = 800;

    private static final double MIN_SKEW_FACTOR = 0.5;

    /** Testing a row's packed values against a scan's filter. */
    private static final double FILTERED_ROW_COST = 0.5;

    /** Finding a row's match in an image, and reading its columns. */
    private static final double JOINED_ROW_COST = 8;

    /** The same for a small shared image, which the scan probes with its packed keys. */
    private static final double CACHED_PROBE_COST = 2;

    /** Copying the columns of a row into a batch. */
    private static final double OUTPUT_ROW_COST = 4;

    /** Sending a key of a private image to one worker, which stores and verifies it. */
    private static final double IMAGE_KEY_COST = 60;

    /** Building and fetching a private image delays a query like this many exchanges. */
    private static final int IMAGE_STAGE_COUNT = 20;

    private static final double GROUP_ESTIMATE_FACTOR = 0.7;
    private static final double ROWS_PER_TASK = 100_000;

    /** Smaller tasks have buckets of their own, and so repeat no groups. */
    private static final double ROWS_PER_BUCKET_TASK = 32 * ROWS_PER_TASK;

    private static final int TASKS_PER_WORKER = 4;

    /**
     * Rows that are grouped or looked up.
     *
     * @param keyCount their distinct keys in the whole cluster
     * @param isColocated whether the rows of a key are on one of the {@code workerCount} workers
     */
    record KeyedRows(double rowCount, double keyCount, int workerCount, boolean isColocated) {
        double countTasks() {
            return Math.clamp(
                    rowCount / (isColocated ? ROWS_PER_BUCKET_TASK : ROWS_PER_TASK),
                    Math.clamp(rowCount, 1, workerCount),
                    (double) workerCount * TASKS_PER_WORKER);
        }

        /** Returns the sum of the distinct keys of {@code shareCount} equal shares of the rows, of which no two span workers. */
        double sumKeys(double shareCount) {
            double pairCount = Math.max(1, keyCount * (isColocated ? shareCount / workerCount : shareCount));
            return Math.clamp(pairCount * -Math.expm1(-rowCount / pairCount), Math.min(keyCount, rowCount), rowCount);
        }
    }

    /**
     * The costs of distributing the inputs of a join.
     *
     * @param setupRowCount the rows whose exchange takes as long as starting another stage or image
     */
    record JoinCosts(int workerCount, double setupRowCount) {
        /** All workers wait while one indexes the build rows. */
        double estimateBroadcastCost(double probeRowCount, double buildRowCount) {
            double waitingWorkerCount = Math.clamp(workerCount, 1, MAX_USEFUL_WORKER_COUNT);
            return EXCHANGE_ROW_COST * (setupRowCount + BROADCAST_COST_RATIO * waitingWorkerCount * buildRowCount)
                    + probeRowCount * JOINED_ROW_COST;
        }

        double estimatePartitionedCost(double probeRowCount, double buildRowCount) {
            return EXCHANGE_ROW_COST * (setupRowCount + probeRowCount + buildRowCount)
                    + buildRowCount * UNCACHED_GROUP_ROW_COST
                    + probeRowCount * JOINED_ROW_COST;
        }
    }

    private CostModel() {}

    /** Returns the cost of filtering {@code scannedRowCount} rows, and of decoding the {@code selectedRowCount} that pass. */
    static double estimateScanCost(double scannedRowCount, double selectedRowCount) {
        return scannedRowCount * FILTERED_ROW_COST + estimateOutputCost(selectedRowCount);
    }

    static double estimateSharedProbeCost(double probeRowCount, double imageRowCount) {
        return probeRowCount * (imageRowCount <= MAX_L3_GROUP_COUNT ? CACHED_PROBE_COST : JOINED_ROW_COST);
    }

    static double estimateOutputCost(double rowCount) {
        return rowCount * OUTPUT_ROW_COST;
    }

    /** Returns the cost of the partial aggregation of {@code rows}, the exchange, and the merge. */
    static double estimateAggregationCost(KeyedRows rows) {
        double groupsPerWorker = rows.sumKeys(rows.workerCount()) / rows.workerCount();
        double groupCost = groupsPerWorker <= MAX_CACHED_GROUP_COUNT
                ? CACHED_GROUP_ROW_COST
                : groupsPerWorker <= MAX_L3_GROUP_COUNT ? L3_GROUP_ROW_COST : UNCACHED_GROUP_ROW_COST;
        double exchangeCost = rows.isColocated() ? LOCAL_EXCHANGE_ROW_COST : EXCHANGE_ROW_COST;
        return STAGE_COST + rows.rowCount() * groupCost + rows.sumKeys(rows.countTasks()) * (exchangeCost + groupCost);
    }

    /** Returns the cost of filtering {@code scannedRowCount} rows, and of joining and grouping the {@code selectedRowCount} that pass. */
    public static double estimateStarQueryCost(double scannedRowCount, double selectedRowCount, int joinCount) {
        return scannedRowCount * FILTERED_ROW_COST
                + selectedRowCount * (CACHED_GROUP_ROW_COST + joinCount * JOINED_ROW_COST);
    }

    /** Returns the cost of exchanging and sorting {@code rowCount} rows for a window. */
    static double estimateWindowCost(double rowCount) {
        return STAGE_COST + rowCount * (EXCHANGE_ROW_COST + WINDOW_ROW_COST);
    }

    /** Returns the cost of looking up {@code rows} on the workers that have them, where a row misses with {@code missRate}. */
    static double estimateLookupCost(KeyedRows rows, double missRate) {
        return rows.rowCount() * (LOOKUP_HIT_COST + missRate * LOOKUP_MISS_COST)
                + rows.sumKeys(rows.workerCount()) * LOOKUP_KEY_COST;
    }

    /**
     * Returns the cost of looking up the {@code groups} after their aggregation, which have {@code keyCount} distinct keys. Estimates assume
     * uniform keys. Where even those repeat, skewed ones leave fewer groups that can miss.
     */
    static double estimateGroupLookupCost(KeyedRows groups, double keyCount, double missRate) {
        double fraction = groups.keyCount() / Math.max(1, groups.rowCount());
        return estimateLookupCost(
                new KeyedRows(groups.keyCount(), keyCount, groups.workerCount(), true),
                missRate * Math.clamp(fraction * fraction, MIN_SKEW_FACTOR, 1));
    }

    /** Returns the cost of collecting the {@code fraction} of the keys of {@code rows} that pass a lookup, and of semi-joining with them. */
    static double estimateReductionCost(KeyedRows rows, double fraction, double missRate) {
        KeyedRows passingRows = new KeyedRows(
                fraction * rows.rowCount(), fraction * rows.keyCount(), rows.workerCount(), rows.isColocated());
        return estimateLookupCost(rows, missRate)
                + estimateAggregationCost(passingRows)
                + IMAGE_STAGE_COUNT * STAGE_COST
                + passingRows.keyCount() * IMAGE_KEY_COST * rows.workerCount()
                + rows.rowCount() * JOINED_ROW_COST;
    }

    /**
     * Returns whether grouping colocated rows in their scan tasks costs less than exchanging them. Filters often
     * exclude keys as well as rows, so it expects fewer groups than the estimate {@code groupCount}.
     */
    public static boolean isPartialAggregationCheaper(double rowCount, double groupCount) {
        return rowCount * UNCACHED_GROUP_ROW_COST
                < (rowCount - GROUP_ESTIMATE_FACTOR * groupCount) * (LOCAL_EXCHANGE_ROW_COST + UNCACHED_GROUP_ROW_COST);
    }

    /** Returns whether merging colocated groups on each of {@code workerCount} workers costs less than gathering them. */
    public static boolean isLocalMergeCheaper(double groupCount, int workerCount) {
        return workerCount * TASK_COST + groupCount * LOCAL_EXCHANGE_ROW_COST < groupCount * EXCHANGE_ROW_COST;
    }
}

package dev.zaffre.execution;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.Ages;
import dev.zaffre.common.Work;
import dev.zaffre.common.Workload;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.atomic.AtomicLong;

/** The CPU time that one query has used on one node, which sets its priority for CPU, network and lookups. */
public final class CpuAccount {

    /** The CPU time after which a query goes behind the others of its level. */
    private static final long TURN_NANOS = 5_000_000_000L;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** It excludes the time in which others had the core, so that a busy machine does not make a short query look long. */
    private final AtomicLong usedNanos = new AtomicLong();

    private final AtomicLong scannedBytes = new AtomicLong();
    private final AtomicLong diskNanos = new AtomicLong();
    private final long submissionNanos;
    private volatile long turnStartNanos = System.nanoTime();
    private final Workload workload;
    private final WorkClass workClass;
    private final LookupWaits lookupWaits = new LookupWaits(System::nanoTime);
    private volatile boolean isStreaming;

    @GuardedBy("this")
    private long endedSliceNanos;

    @GuardedBy("this")
    private int runningSliceCount;

    /** The sum of the System.nanoTime at which the running slices began. It may overflow. */
    @GuardedBy("this")
    private long sliceStartSum;

    /** Creates the account of interactive work that belongs to no user. */
    public CpuAccount() {
        this(Workload.SYSTEM, WorkClass.INTERACTIVE);
    }

    public CpuAccount(Workload workload, WorkClass workClass) {
        this.workload = workload;
        this.workClass = workClass;
        submissionNanos = Ages.toLocalNanos(workload.ageNanos());
    }

    /** Returns a System.nanoTime from the submission of the query to its arrival on this node. */
    public long getSubmissionNanos() {
        return submissionNanos;
    }

    /** Returns the System.nanoTime at which the query arrived on this node, or last used up a turn. */
    public long getTurnStartNanos() {
        return turnStartNanos;
    }

    public LookupWaits getLookupWaits() {
        return lookupWaits;
    }

    public void addScannedBytes(long byteCount) {
        scannedBytes.addAndGet(byteCount);
    }

    void addDiskNanos(long nanos) {
        diskNanos.addAndGet(nanos);
    }

    /** Its CPU time is {@link #computeCurrentNanos}. */
    public Work computeWork() {
        return new Work(computeCurrentNanos(), scannedBytes.get(), diskNanos.get(), lookupWaits.getTotalNanos());
    }

    public long getUsedNanos() {
        return usedNanos.get();
    }

    /** Returns the elapsed time of all slices, the running ones included. */
    public synchronized long computeCurrentNanos() {
        return endedSliceNanos + runningSliceCount * System.nanoTime() - sliceStartSum;
    }

    /**
     * Records that result rows leave as they are scanned. As batch work, the query then yields to sorts and aggregations,
     * which hold memory and whose clients have no rows yet.
     */
    public void markStreaming() {
        isStreaming = true;
    }

    /** Returns whether the query is still short enough to go ahead of bulk traffic. */
    public boolean isInteractive() {
        return getWorkClass() == WorkClass.INTERACTIVE;
    }

    /** Returns the current class: an interactive query or a small write becomes batch work after {@link Workload#interactiveCpuNanos}. */
    WorkClass getWorkClass() {
        return workClass != WorkClass.SHARED_BUILD && usedNanos.get() >= workload.interactiveCpuNanos()
                ? WorkClass.BATCH
                : workClass;
    }

    public Workload getWorkload() {
        return workload;
    }

    boolean isStreaming() {
        return isStreaming;
    }

    synchronized void beginSlice(long sliceStartNanos) {
        runningSliceCount++;
        sliceStartSum += sliceStartNanos;
    }

    synchronized void endSlice(long sliceStartNanos, long elapsedNanos, long cpuNanos) {
        runningSliceCount--;
        sliceStartSum -= sliceStartNanos;
        endedSliceNanos += elapsedNanos;
        add(cpuNanos);
    }

    static long readThreadCpuNanos() {
        return THREADS.getCurrentThreadCpuTime();
    }

    void add(long nanos) {
        long previousNanos = usedNanos.getAndAdd(nanos);
        if ((previousNanos + nanos) / TURN_NANOS > previousNanos / TURN_NANOS) {
            turnStartNanos = System.nanoTime();
        }
    }
}

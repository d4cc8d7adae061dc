package dev.zaffre.dispatch;

import dev.zaffre.broadcast.ImageDescriptor;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.SqlState;
import dev.zaffre.common.Work;
import dev.zaffre.common.Workload;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.dispatch.layout.BackupSpec;
import dev.zaffre.dispatch.layout.FileGroup;
import dev.zaffre.dispatch.layout.LayoutSpec;
import dev.zaffre.dispatch.layout.TaskLayout;
import dev.zaffre.dispatch.layout.WorkerGrid;
import dev.zaffre.execution.WorkClass;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.PlanStatistics;
import dev.zaffre.plan.RepeatedBounds;
import dev.zaffre.plan.WriteSpec;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.MessageType;
import dev.zaffre.transport.Priority;
import dev.zaffre.transport.RequestType;
import dev.zaffre.transport.codec.Ignorable;
import dev.zaffre.transport.codec.RecordCache;
import dev.zaffre.transport.codec.RecordCodec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The messages that control queries. The one connection that a worker opens to a coordinator is the lease on that
 * coordinator's queries: when it closes, the worker releases them and the coordinator runs them elsewhere. Messages for
 * all workers of an attempt travel through its {@link DispatchTree}.
 */
public final class ControlMessages {
    /** Worker to coordinator. */
    public static final RequestType<Join, Empty> JOIN = new RequestType<>("control.join", Join.class, Empty.class);

    /** Worker to coordinator. */
    public static final RequestType<Heartbeat, HeartbeatResponse> HEARTBEAT =
            new RequestType<>("control.heartbeat", Heartbeat.class, HeartbeatResponse.class);

    /** Worker to coordinator, once for each view. It fails unless the caller's connection is a member of the view. */
    public static final RequestType<ViewId, Members> GET_MEMBERS =
            new RequestType<>("control.get_members", ViewId.class, Members.class);

    /** Worker to coordinator, for the groups of a scan that the worker has not cached. */
    public static final RequestType<GroupIds, HeldFiles> GET_FILES =
            new RequestType<>("control.get_files", GroupIds.class, HeldFiles.class);

    /** Worker to coordinator. The response names those of the attempts that have ended, whose release was lost. */
    public static final RequestType<AttemptIds, AttemptIds> FIND_ENDED =
            new RequestType<>("control.find_ended", AttemptIds.class, AttemptIds.class);

    /** Worker to coordinator. */
    public static final MessageType<Failure> FAILURE = new MessageType<>("control.failure", Failure.class);

    /** Worker to coordinator, repeatedly while the attempt is about to exhaust the worker's heap. */
    public static final MessageType<AttemptId> HEAP_REPORT = new MessageType<>("control.heap_report", AttemptId.class);

    /**
     * Down the tree, with an {@link AttemptSpec} as payload. It fails if the receiver cannot start its tasks; the failures
     * of the workers below it are reported as {@link #FAILURE}. The response is the acknowledgement of all of them: their
     * tasks have started, and, while they retain their output, their scans and replays have ended.
     */
    public static final RequestType<Start, Empty> START = new RequestType<>("control.start", Start.class, Empty.class);

    /** Down the tree. The response names the workers that have not acknowledged the start, or whose rows do not arrive. */
    public static final RequestType<StragglerSearch, WorkerIndexes> FIND_STRAGGLERS =
            new RequestType<>("control.find_stragglers", StragglerSearch.class, WorkerIndexes.class);

    /** Down the tree. The response names the workers whose tasks wait for the lookup store. */
    public static final RequestType<LookupWaitSearch, WorkerIndexes> FIND_LOOKUP_WAITS =
            new RequestType<>("control.find_lookup_waits", LookupWaitSearch.class, WorkerIndexes.class);

    /** Down the tree. It is answered at once, with the usage so far. */
    public static final RequestType<AttemptId, Usage> GET_USAGE =
            new RequestType<>("control.get_usage", AttemptId.class, Usage.class);

    /** Coordinator to each worker of an acknowledged attempt, from version 11 on. {@link LocalAttempt#bufferOutputs} answers it. */
    public static final RequestType<BufferedFragments, Empty> BUFFER_OUTPUTS =
            new RequestType<>("control.buffer_outputs", BufferedFragments.class, Empty.class);

    /**
     * Coordinator to each worker of an acknowledged attempt, before a client gets rows that another attempt might not repeat. From
     * version 11 on, a worker refuses it while it cannot guarantee the attempt's spill space, and workers are asked in the order of their ids.
     */
    public static final RequestType<AttemptId, Empty> MARK_DELIVERING =
            new RequestType<>("control.mark_delivering", AttemptId.class, Empty.class);

    /** Down the tree, unless {@link FinishedAttempts} has the attempt. It is answered when the tasks have ended and the memory is free. */
    public static final RequestType<AttemptId, Usage> RELEASE =
            new RequestType<>("control.release", AttemptId.class, Usage.class);

    /** The lease detects a dead worker sooner. This must stay below the time for which exchanges keep early frames. */
    public static final Duration CALL_TIMEOUT = Duration.ofSeconds(25);

    /** For at least this long, a worker retains output for backups. It must stay well below {@link #CALL_TIMEOUT}. */
    public static final Duration RETENTION_TIME = Duration.ofSeconds(15);

    /** A worker reports the failures of no more workers than this for an attempt, which then has no more backups. */
    public static final int MAX_FAILURE_REPORT_COUNT = 4;

    private ControlMessages() {}

    public record Join(NodeAddress address, int threadCount, long memoryLimit, boolean warmingUp) {}

    /**
     * Shows that the worker is alive.
     *
     * @param memoryPressure asks for as few tasks as possible
     * @param stopping asks for no work that another worker could do
     * @param scanLatencyNanos the moving mean of the time that its scans of interactive queries in a tree take
     * @param warmingUp asks for no query work that another worker could do
     * @param lookupMissPercentages of the recent rows of each lookup table, by its name
     */
    public record Heartbeat(
            boolean memoryPressure,
            boolean stopping,
            long taskCount,
            long memoryBytes,
            long scanLatencyNanos,
            boolean warmingUp,
            @Ignorable Map<String, Integer> lookupMissPercentages) {
        public static final Heartbeat IDLE = new Heartbeat(false, false, 0, 0, 0, false, Map.of());

        /** Returns whether the coordinator would place work differently than after {@code previous}. */
        public boolean changesPlacement(Heartbeat previous) {
            return memoryPressure != previous.memoryPressure
                    || stopping != previous.stopping
                    || warmingUp != previous.warmingUp;
        }
    }

    /** The next heartbeat is due after {@code intervalCount} times {@code cluster.heartbeat_interval}. */
    public record HeartbeatResponse(int intervalCount, FinishedAttempts finishedAttempts) {}

    public record BufferedFragments(String attemptId, Set<Integer> fragmentIds) {}

    public record ViewId(long viewId) {}

    /** The ids, addresses and racks of a view's workers, of which the caller has {@code ownIndex}. */
    public record Members(
            List<String> workerIds,
            List<NodeAddress> addresses,
            int ownIndex,
            @Ignorable List<String> racks) {}

    public record GroupIds(List<Long> ids) {}

    /** The caller's files in each of the requested groups. */
    public record HeldFiles(List<FileGroup> groups) {}

    /**
     * Starts an attempt on the workers of the receiver's range at {@code depth} of {@code grid}.
     *
     * @param attemptNumber counts the attempts of the coordinator
     * @param coordinator the incarnation of the attempt's coordinator
     * @param workers the bytes of a BitSet of the workers that have tasks
     * @param column the fraction of each range at which its relay is
     * @param batched whether the attempt's small messages wait to share packets with those of others
     * @param senderIndex the sender's index in the view, or {@link TaskLayout#COORDINATOR}
     */
    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    public record Start(
            String attemptId,
            long attemptNumber,
            FinishedAttempts finishedAttempts,
            long coordinator,
            long viewId,
            WorkerGrid grid,
            byte[] workers,
            double column,
            boolean batched,
            int senderIndex,
            int depth) {
        Start forChild(int parentIndex, int childDepth) {
            return new Start(
                    attemptId,
                    attemptNumber,
                    finishedAttempts,
                    coordinator,
                    viewId,
                    grid,
                    workers,
                    column,
                    batched,
                    parentIndex,
                    childDepth);
        }

        public Priority getPriority() {
            return batched ? Priority.BATCHED : Priority.CONTROL;
        }
    }

    /**
     * What an attempt runs.
     *
     * @param workload its user, class and limits
     * @param timed whether its operators measure all that EXPLAIN ANALYZE shows
     * @param retainsOutputs whether the workers keep a copy of the tasks' output for backups
     * @param backup absent for a primary attempt
     */
    public record AttemptSpec(
            LayoutSpec layout,
            Map<Integer, List<List<Literal>>> boundsByFragment,
            Map<Integer, ImageDescriptor> images,

            Workload workload,
            boolean timed,
            boolean retainsOutputs,
            @Nullable BackupSpec backup) {
        public AttemptSpec withBackup(BackupSpec backupSpec) {
            return new AttemptSpec(layout, boundsByFragment, images, workload, timed, retainsOutputs, backupSpec);
        }

        public TaskLayout createLayout() {
            TaskLayout primary = new TaskLayout(layout);
            return backup == null ? primary : new TaskLayout(primary, backup);
        }

        public static AttemptSpec decode(byte[] bytes, RecordCache cache) {
            AttemptSpec spec = RecordCodec.decodeValue(bytes, AttemptSpec.class, cache);
            return spec.withFragments(RepeatedBounds.restoreBounds(spec.layout.fragments()));
        }

        public byte[] encode() {
            return RecordCodec.encodeValue(withFragments(RepeatedBounds.omitBounds(layout.fragments())));
        }

        private AttemptSpec withFragments(List<Fragment> fragments) {
            return new AttemptSpec(
                    layout.withFragments(fragments), boundsByFragment, images, workload, timed, retainsOutputs, backup);
        }

        /** Returns whether the attempt belongs to a write, and none of its fragments reads more rows than one split has. */
        public boolean isSmallWrite() {
            return !workload.interactive()
                    && hasSmallInputs()
                    && layout.fragments().stream()
                            .anyMatch(fragment -> fragment.root() instanceof PlanNode.TableWrite
                                    || fragment.getSource() instanceof PlanNode.FileScan);
        }

        public WorkClass getWorkClass() {
            boolean buildsImage = layout.fragments().getFirst().feedsTableImage();
            if (buildsImage && !workload.isBackground()) {
                return WorkClass.SHARED_BUILD;
            }
            if (workload.interactive()) {
                return WorkClass.INTERACTIVE;
            }
            // A change waits for the background build of its table's image.
            return isSmallWrite() || (buildsImage && hasSmallInputs()) ? WorkClass.SMALL_WRITE : WorkClass.BATCH;
        }

        private boolean hasSmallInputs() {
            return layout.fragments().stream()
                    .allMatch(fragment -> fragment.estimatedInputRowCount() <= WriteSpec.MAX_SPLIT_ROW_COUNT);
        }
    }

    public record AttemptId(String attemptId) {}

    /**
     * The caller waits {@code timeoutNanos} for the response.
     *
     * @param checksStreams whether every worker has acknowledged the attempt, so that the rows of all scans should have arrived
     */
    public record StragglerSearch(String attemptId, long timeoutNanos, boolean checksStreams) {}

    /** The caller waits {@code timeoutNanos} for the response. Waits below {@code minWaitNanos} do not count. */
    public record LookupWaitSearch(String attemptId, long timeoutNanos, long minWaitNanos) {}

    public record WorkerIndexes(Set<Integer> indexes) {}

    public record AttemptIds(List<String> attemptIds) {}

    /**
     * The work that some workers have done for an attempt, and the splits that they have to read in all.
     *
     * @param missingWorkerCount the workers that did not report theirs
     */
    public record Usage(
            Work work, long completedSplitCount, long splitCount, PlanStatistics statistics, int missingWorkerCount) {
        public static final Usage NONE = new Usage(Work.NONE, 0, 0, PlanStatistics.EMPTY, 0);
        public static final Usage MISSING = new Usage(Work.NONE, 0, 0, PlanStatistics.EMPTY, 1);

        public Usage add(Usage other) {
            return new Usage(
                    work.add(other.work),
                    completedSplitCount + other.completedSplitCount,
                    splitCount + other.splitCount,
                    statistics.merge(other.statistics),
                    missingWorkerCount + other.missingWorkerCount);
        }

        public Usage addStatistics(PlanStatistics other) {
            return add(new Usage(Work.NONE, 0, 0, other, 0));
        }
    }

    /**
     * The failure of an attempt on {@code workerIndex}.
     *
     * @param unreachablePeer a node that did not answer the sender
     * @param isSuspicion whether the attempt still continues if that node answers before the lease timeout
     */
    public record Failure(
            String attemptId,
            int workerIndex,
            ErrorCode code,
            String message,
            @Nullable NodeAddress unreachablePeer,
            boolean isSuspicion,
            @Ignorable @Nullable String sqlState) {
        public ZaffreException toException() {
            return new ZaffreException(code, SqlState.findByCode(sqlState), message);
        }
    }
}

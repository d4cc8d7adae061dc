package dev.zaffre.execution;

import jdk.jfr.Category;
import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;

/** A Flight Recorder event for one time slice of a task; see {@link dev.zaffre.common.SpanEvent}. */
@Name("zaffre.Slice")
@Category("Zaffre")
@StackTrace(false)
final class SliceEvent extends Event {
    String id = "";
    int taskHash;
    boolean interactive;
    String operators = "";
    /** The operator at which the task last stalled, or "Memory"; empty if it has ended. */
    String blocker = "";

    long queuedNanos;
    long startNanos;
    long endNanos;
    long cpuNanos;

    void beginSlice() {
        if (isEnabled()) {
            cpuNanos = -CpuAccount.readThreadCpuNanos();
            startNanos = System.nanoTime();
        }
    }

    /** {@code queuedAtNanos} is the time at which {@code task} became runnable. */
    void endSlice(Task task, boolean isInteractive, long queuedAtNanos) {
        if (startNanos != 0) {
            endNanos = System.nanoTime();
            cpuNanos += CpuAccount.readThreadCpuNanos();
            id = task.getAttemptId();
            taskHash = System.identityHashCode(task);
            interactive = isInteractive;
            operators = task.getOperatorNames();
            blocker = task.getBlockerName();
            queuedNanos = queuedAtNanos;
            commit();
        }
    }
}

package dev.zaffre.dispatch;

import dev.zaffre.broadcast.ImageDescriptor;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.MessageType;
import dev.zaffre.transport.RequestType;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The messages between a coordinator and a worker. They use the one connection that the worker opens, which is the lease
 * on that coordinator's queries: when it closes, the worker releases them and the coordinator runs them elsewhere.
 */
public final class ControlMessages {
    /** Worker to coordinator. */
    public static final RequestType<Join, Empty> JOIN = new RequestType<>("control.join", Join.class, Empty.class);
    /** Worker to coordinator. */
    public static final RequestType<Heartbeat, Empty> HEARTBEAT =
            new RequestType<>("control.heartbeat", Heartbeat.class, Empty.class);
    /** Coordinator to worker. It fails with BUSY if the worker lacks the minimum memory. */
    public static final RequestType<Start, Empty> START = new RequestType<>("control.start", Start.class, Empty.class);
    /** Coordinator to worker. It is answered when the tasks have ended and the memory is free. */
    public static final RequestType<Release, Usage> RELEASE =
            new RequestType<>("control.release", Release.class, Usage.class);
    /** Worker to coordinator. */
    public static final MessageType<Failure> FAILURE = new MessageType<>("control.failure", Failure.class);

    private ControlMessages() {}

    public record Join(NodeAddress address, int threadCount, long memoryLimit) {}

    /** Shows that the worker is alive; {@code memoryPressure} asks for as few tasks as possible. */
    public record Heartbeat(boolean memoryPressure) {}

    /** Starts this worker's part of an attempt; a {@code small} one may use memory that is kept from large ones. */
    public record Start(
            String attemptId, List<TaskGroup> groups, Map<Integer, ImageDescriptor> images, boolean small) {}

    public record Release(String attemptId) {}

    public record Usage(long cpuNanos) {}

    /** The first failure of an attempt on a worker; {@code unreachablePeer} is a node that did not answer it. */
    public record Failure(
            String attemptId,
            ErrorCode code,
            String message,
            @Nullable NodeAddress unreachablePeer) {}
}

package dev.zaffre.exchange;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.Work;
import dev.zaffre.exchange.StreamMessages.StreamId;
import dev.zaffre.execution.CpuAccount;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.transport.Connection;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The streams of one query attempt that start or end on this node. Thread-safe. */
public final class AttemptExchanges {
    private final String attemptId;
    private final int maxTaskWindow;

    @GuardedBy("this")
    private final List<InboundStreams> inputs = new ArrayList<>();

    @GuardedBy("this")
    private final Map<Integer, Inbox> inboxesByTaskId = new HashMap<>();

    @GuardedBy("this")
    private final Map<StreamId, OutboundStream> outboundStreams = new HashMap<>();

    @GuardedBy("this")
    private boolean inUse;

    @GuardedBy("this")
    private boolean closed;

    @GuardedBy("this")
    private boolean isDrained;

    @GuardedBy("this")
    private long unusedSinceNanos = System.nanoTime();

    @GuardedBy("this")
    private Work receivedWork = Work.NONE;

    @GuardedBy("this")
    private Work reportedWork = Work.NONE;

    private volatile @Nullable ReceivedStreams receivedStreams;

    AttemptExchanges(String attemptId, int maxTaskWindow) {
        this.attemptId = attemptId;
        this.maxTaskWindow = maxTaskWindow;
    }

    public synchronized InboundStreams openInput(int taskId, int inputCount, MemoryContext memory) {
        inputs.add(new InboundStreams(getInbox(taskId), inputCount, maxTaskWindow, memory));
        return inputs.getLast();
    }

    /** Opens the stream to input {@code inputIndex} of task {@code taskId}. */
    public synchronized FrameSink openOutput(
            Connection connection, int taskId, int inputIndex, SendMode mode, OperatorContext context) {
        StreamId id = new StreamId(attemptId, taskId, inputIndex);
        OutboundStream stream = new OutboundStream(id, this, connection, context, mode);
        outboundStreams.put(id, stream);
        return stream;
    }

    /** Copies the messages that arrive from now on to {@code streams}. The attempt has one task on this node. */
    public void retainInputs(ReceivedStreams streams) {
        receivedStreams = streams;
    }

    /** Feeds each input of task {@code taskId} that is a key of {@code sourcesByInput} with that value's input of {@code streams}. */
    public void replayInputs(ReceivedStreams streams, int taskId, Map<Integer, Integer> sourcesByInput) {
        sourcesByInput.forEach(
                (inputIndex, source) -> streams.replayInput(source, this, new StreamId(attemptId, taskId, inputIndex)));
    }

    /** Returns whether nothing has arrived for input {@code inputIndex} of the open task {@code taskId}. */
    public boolean awaitsFirstMessage(int taskId, int inputIndex) {
        return getInbox(taskId).awaitsFirstMessage(inputIndex);
    }

    /** Returns the sum of {@link StreamMessages.End#work} over the end markers that have arrived. */
    public synchronized Work getReceivedWork() {
        return receivedWork;
    }

    /** Drops what has arrived and what still arrives. */
    public synchronized void close() {
        isDrained = !closed && inputs.stream().allMatch(InboundStreams::hasEnded);
        inputs.clear();
        receivedStreams = null;
        closed = true;
        inUse = false;
        unusedSinceNanos = System.nanoTime();
        inboxesByTaskId.values().forEach(Inbox::close);
        inboxesByTaskId.clear();
        outboundStreams.clear();
    }

    /** Returns whether it was closed after the end marker of every input, so that no frame can arrive any more. */
    synchronized boolean isDrained() {
        return isDrained;
    }

    /** Queues a message for its task, and retains {@code payload} unless that task has ended. */
    void receiveData(Connection connection, StreamMessages.Data data, ByteBuf payload) {
        if (data.end() != null) {
            synchronized (this) {
                receivedWork = receivedWork.add(data.end().work());
            }
        }
        ReceivedStreams streams = receivedStreams;
        if (streams != null) {
            streams.addMessage(connection, data, payload);
        }
        getInbox(data.stream().taskId()).offer(connection, data, payload);
    }

    /** Returns the {@link StreamMessages.End#work} of this node's next end marker. */
    synchronized Work takeUnreportedWork(CpuAccount account) {
        Work previous = reportedWork;
        reportedWork = receivedWork.add(account.computeWork());
        return reportedWork.subtract(previous);
    }

    synchronized void markInUse() {
        inUse = true;
    }

    synchronized boolean isUnusedSince(long nanos) {
        return !inUse && unusedSinceNanos - nanos < 0;
    }

    synchronized Inbox getInbox(int taskId) {
        if (closed) {
            Inbox discardingInbox = new Inbox();
            discardingInbox.close();
            return discardingInbox;
        }
        return inboxesByTaskId.computeIfAbsent(taskId, _ -> new Inbox());
    }

    synchronized @Nullable OutboundStream findOutboundStream(StreamId id) {
        return outboundStreams.get(id);
    }
}

package dev.zaffre.exchange;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.exchange.StreamMessages.Data;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.transport.Connection;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The messages that have arrived for one task, which may not have started yet. Thread-safe. */
final class Inbox {
    static final int ANY_INPUT = -1;

    /** A message; its holder releases {@code payload}. */
    record Delivery(Connection connection, Data header, ByteBuf payload) {}

    private static final class Input {
        final Map<Long, Delivery> deliveriesBySequence = new HashMap<>();
        long nextSequence;

        boolean isReady() {
            return deliveriesBySequence.containsKey(nextSequence);
        }
    }

    @GuardedBy("this")
    private final Map<Integer, Input> inputs = new HashMap<>();

    @GuardedBy("this")
    private final SequencedSet<Input> readyInputs = new LinkedHashSet<>();

    @GuardedBy("this")
    private CompletableFuture<Void> nextArrival = new CompletableFuture<>();

    @GuardedBy("this")
    private @Nullable MemoryContext memory;

    @GuardedBy("this")
    private long queuedBytes;

    @GuardedBy("this")
    private boolean closed;

    /** Accounts the queued bytes to {@code taskMemory} from now on. */
    synchronized void accountTo(MemoryContext taskMemory) {
        memory = taskMemory;
        taskMemory.addExternalBytes(queuedBytes);
    }

    /** Queues a message and retains {@code payload}, unless the task has ended. */
    void offer(Connection connection, Data header, ByteBuf payload) {
        CompletableFuture<Void> arrival;
        synchronized (this) {
            if (closed) {
                return;
            }
            Input input = getInput(header.stream().inputIndex());
            input.deliveriesBySequence.put(header.sequence(), new Delivery(connection, header, payload.retain()));
            addQueuedBytes(payload.readableBytes());
            if (input.isReady()) {
                readyInputs.add(input);
            }
            arrival = nextArrival;
            nextArrival = new CompletableFuture<>();
        }
        arrival.complete(null);
    }

    /** Returns the next message of an input, or of {@link #ANY_INPUT}, where inputs take turns. */
    synchronized @Nullable Delivery poll(int inputIndex) {
        if (!isReady(inputIndex)) {
            return null;
        }
        Input input = inputIndex == ANY_INPUT ? readyInputs.getFirst() : getInput(inputIndex);
        Delivery delivery = input.deliveriesBySequence.remove(input.nextSequence++);
        readyInputs.remove(input);
        if (input.isReady()) {
            readyInputs.add(input);
        }
        if (delivery != null) {
            addQueuedBytes(-delivery.payload().readableBytes());
        }
        return delivery;
    }

    /** Returns a future that completes when {@link #poll} may have a message; absent if it has one now. */
    synchronized @Nullable CompletableFuture<?> getBlocker(int inputIndex) {
        return isReady(inputIndex) ? null : nextArrival;
    }

    /** Returns whether the task is open and nothing has arrived for its input {@code inputIndex}. */
    synchronized boolean awaitsFirstMessage(int inputIndex) {
        Input input = inputs.get(inputIndex);
        return !closed && (input == null || (input.nextSequence == 0 && input.deliveriesBySequence.isEmpty()));
    }

    synchronized void close() {
        closed = true;
        for (Input input : inputs.values()) {
            input.deliveriesBySequence
                    .values()
                    .forEach(delivery -> delivery.payload().release());
        }
        inputs.clear();
        readyInputs.clear();
        addQueuedBytes(-queuedBytes);
    }

    @GuardedBy("this")
    private boolean isReady(int inputIndex) {
        return inputIndex == ANY_INPUT
                ? !readyInputs.isEmpty()
                : getInput(inputIndex).isReady();
    }

    @GuardedBy("this")
    private Input getInput(int inputIndex) {
        return inputs.computeIfAbsent(inputIndex, _ -> new Input());
    }

    @GuardedBy("this")
    private void addQueuedBytes(long byteCount) {
        queuedBytes += byteCount;
        if (memory != null) {
            memory.addExternalBytes(byteCount);
        }
    }
}

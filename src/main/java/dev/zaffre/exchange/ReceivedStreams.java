package dev.zaffre.exchange;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.Work;
import dev.zaffre.exchange.StreamMessages.Data;
import dev.zaffre.exchange.StreamMessages.End;
import dev.zaffre.exchange.StreamMessages.StreamId;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Payloads;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Copies of the first messages that a root task has received, so that its backups need not ask their producers again. Thread-safe. */
public final class ReceivedStreams {
    /** The copies are on the heap. A stream with a message beyond this limit stays incomplete, and its producer replays it. */
    static final int MAX_BYTE_COUNT = 256 << 10;

    private static final int HEAP_BYTES_PER_MESSAGE = 256;

    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    private record Message(Connection connection, Data header, byte[] payload) {}

    @GuardedBy("this")
    private final Map<Integer, List<Message>> messagesByInput = new HashMap<>();

    @GuardedBy("this")
    private long byteCount;

    /** Returns the inputs whose end marker and all earlier messages are retained. */
    public synchronized Set<Integer> listCompleteInputs() {
        return messagesByInput.entrySet().stream()
                .filter(input -> isComplete(input.getValue()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    synchronized void addMessage(Connection connection, Data header, ByteBuf payload) {
        byteCount += HEAP_BYTES_PER_MESSAGE + payload.readableBytes();
        if (byteCount <= MAX_BYTE_COUNT) {
            messagesByInput
                    .computeIfAbsent(header.stream().inputIndex(), _ -> new ArrayList<>())
                    .add(new Message(connection, header, ByteBufUtil.getBytes(payload)));
        }
    }

    /** Delivers the complete input {@code inputIndex} to {@code exchanges} as the stream {@code target}. */
    void replayInput(int inputIndex, AttemptExchanges exchanges, StreamId target) {
        for (Message message : listMessages(inputIndex)) {
            Data data = message.header();
            // The usage of the primary attempt has that work.
            End end = data.end() == null
                    ? null
                    : new End(data.end().rowCount(), data.end().coverage(), Work.NONE);
            ByteBuf payload = Payloads.copyOf(MemorySegment.ofArray(message.payload()));
            exchanges.receiveData(message.connection(), new Data(target, data.sequence(), data.tag(), end), payload);
            payload.release();
        }
    }

    private synchronized List<Message> listMessages(int inputIndex) {
        return List.copyOf(Objects.requireNonNull(messagesByInput.get(inputIndex)));
    }

    /** Messages of different priorities may overtake each other. */
    private static boolean isComplete(List<Message> messages) {
        return messages.stream()
                .map(Message::header)
                .anyMatch(data -> data.end() != null && data.sequence() == messages.size() - 1);
    }
}

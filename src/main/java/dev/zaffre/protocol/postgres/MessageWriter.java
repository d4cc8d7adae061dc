package dev.zaffre.protocol.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.columnar.Column;
import dev.zaffre.common.UserText;
import dev.zaffre.storage.postgres.PostgresException;
import dev.zaffre.storage.postgres.PostgresType;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Encodes and buffers the messages to one client. One thread at a time uses it. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class MessageWriter {
    /** The messages that have no body. */
    enum Signal {
        PARSE_COMPLETE('1'),
        BIND_COMPLETE('2'),
        CLOSE_COMPLETE('3'),
        NO_DATA('n'),
        EMPTY_QUERY('I'),
        PORTAL_SUSPENDED('s'),
        COPY_DONE('c');

        private final char type;

        Signal(char type) {
            this.type = type;
        }
    }

    private static final int FLUSH_BYTE_COUNT = 64 << 10;
    private static final int MAX_ERROR_LENGTH = 8000;
    private static final int CLEARTEXT_PASSWORD_METHOD = 3;

    private final Channel channel;
    private ByteBuf buffer = Unpooled.buffer();
    private long unflushedByteCount;

    /** Where the held messages start in {@link #buffer}, or -1. */
    private int holdIndex = -1;

    private volatile long progressNanos = System.nanoTime();
    private ChannelFuture lastFlush;
    private ChannelFuture previousFlush;

    MessageWriter(Channel channel) {
        this.channel = channel;
        lastFlush = channel.newSucceededFuture();
        previousFlush = lastFlush;
    }

    /** Keeps the later messages from the client until {@link #endHold}. The caller does not flush meanwhile. */
    void beginHold() {
        holdIndex = buffer.writerIndex();
    }

    void endHold(boolean discardsMessages) {
        if (discardsMessages && holdIndex >= 0) {
            buffer.writerIndex(holdIndex);
        }
        holdIndex = -1;
    }

    void writeSignal(Signal signal) {
        writeMessage(signal.type, () -> {});
    }

    void writeProtocolVersion(List<String> unknownOptions) {
        writeMessage('v', () -> {
            buffer.writeShort(3).writeShort(0).writeInt(unknownOptions.size());
            unknownOptions.forEach(this::writeString);
        });
    }

    void writePasswordRequest() {
        writeMessage('R', () -> buffer.writeInt(CLEARTEXT_PASSWORD_METHOD));
    }

    void writeAuthenticationSuccess(long cancelKey) {
        writeMessage('R', () -> buffer.writeInt(0));
        writeMessage('K', () -> buffer.writeLong(cancelKey));
    }

    void writeParameterStatus(String name, String value) {
        writeMessage('S', () -> {
            writeString(name);
            writeString(value);
        });
    }

    void writeReadyForQuery(TransactionStatus status) {
        writeMessage(
                'Z',
                () -> buffer.writeByte(
                        switch (status) {
                            case IDLE -> 'I';
                            case ACTIVE -> 'T';
                            case FAILED -> 'E';
                        }));
        flush();
    }

    void writeCommandComplete(String tag) {
        writeMessage('C', () -> writeString(tag));
    }

    void writeParameterDescription(List<Integer> oids) {
        writeMessage('t', () -> {
            buffer.writeShort(oids.size());
            oids.forEach(buffer::writeInt);
        });
    }

    /** Writes NoData if there are no {@code columns}. */
    void writeRowDescription(List<Column> columns, Formats formats, boolean hasFixedScales) {
        if (columns.isEmpty()) {
            writeSignal(Signal.NO_DATA);
            return;
        }
        formats.checkCount(columns.size());
        writeMessage('T', () -> {
            buffer.writeShort(columns.size());
            for (int index = 0; index < columns.size(); index++) {
                Column column = columns.get(index);

                writeString(column.name());
                // The source table and column are unknown.
                buffer.writeInt(0).writeShort(0);
                buffer.writeInt(PostgresType.getOid(column.type()))
                        .writeShort(PostgresType.getSize(column.type()))
                        .writeInt(hasFixedScales ? PostgresType.computeModifier(column.type()) : -1);
                buffer.writeShort(formats.isBinary(index) ? 1 : 0);
            }
        });
    }

    /** Announces the input or the output of COPY, whose columns all have one format. */
    void writeCopyStart(boolean isInput, boolean isBinary, int columnCount) {
        writeMessage(isInput ? 'G' : 'H', () -> {
            buffer.writeBoolean(isBinary).writeShort(columnCount);
            for (int index = 0; index < columnCount; index++) {
                buffer.writeShort(isBinary ? 1 : 0);
            }
        });
    }

    void writeCopyData(byte[] bytes) {
        writeMessage('d', () -> buffer.writeBytes(bytes));
    }

    /** {@code severity} is ERROR, or FATAL if the connection closes. The error replaces the held messages. */
    void writeError(String severity, PostgresException error) {
        endHold(/* discardsMessages= */ true);
        String message = UserText.truncateText(String.valueOf(error.getMessage()), MAX_ERROR_LENGTH);
        writeMessage('E', () -> {
            List.of("S" + severity, "V" + severity, "C" + error.getState().getCode(), "M" + message)
                    .forEach(this::writeString);
            error.getRoutine().ifPresent(routine -> writeString("R" + routine));
            writeString("");
        });
        flush();
    }

    /** Takes ownership of {@code messages}. */
    void writeEncodedMessages(ByteBuf messages) {
        int byteCount = messages.readableBytes();
        channel.write(takeBuffer());
        channel.write(messages);
        recordBytes(byteCount);
    }

    void flush() {
        if (unflushedByteCount > 0) {
            unflushedByteCount = 0;
            previousFlush = lastFlush;
            lastFlush = channel.writeAndFlush(takeBuffer());
        }
    }

    /** Flushes, and runs {@code action} when all messages are sent or the connection has failed. */
    void flushAndRun(Runnable action) {
        flush();
        lastFlush.addListener(_ -> action.run());
    }

    /** Records that the socket has accepted bytes. Thread-safe. */
    void recordProgress() {
        progressNanos = System.nanoTime();
    }

    /** Thread-safe. */
    Duration getTimeSinceProgress() {
        return Duration.ofNanos(System.nanoTime() - progressNanos);
    }

    /** Returns a future that completes when at most one flush is in progress. */
    CompletableFuture<?> whenCapacityAvailable() {
        CompletableFuture<Boolean> capacity = new CompletableFuture<>();
        if (previousFlush.isDone()) {
            capacity.complete(true);
        } else {
            previousFlush.addListener(_ -> capacity.complete(true));
        }
        return capacity;
    }

    /** Returns false if more than one flush is still in progress after {@code timeout}. */
    boolean awaitCapacity(Duration timeout) {
        return previousFlush.awaitUninterruptibly(timeout.toMillis());
    }

    private ByteBuf takeBuffer() {
        ByteBuf messages = buffer;
        buffer = Unpooled.buffer();
        return messages;
    }

    private void writeMessage(char type, Runnable bodyWriter) {
        int lengthIndex = buffer.writeByte(type).writerIndex();
        buffer.writeInt(0);
        bodyWriter.run();
        int length = buffer.writerIndex() - lengthIndex;
        buffer.setInt(lengthIndex, length);
        recordBytes(1 + length);
    }

    private void recordBytes(int byteCount) {
        unflushedByteCount += byteCount;
        if (unflushedByteCount >= FLUSH_BYTE_COUNT && holdIndex < 0) {
            flush();
        }
    }

    private void writeString(String text) {
        buffer.writeCharSequence(text.replace('\0', ' '), UTF_8);
        buffer.writeByte(0);
    }
}

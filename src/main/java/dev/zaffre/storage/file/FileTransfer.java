package dev.zaffre.storage.file;

import com.google.common.base.Throwables;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.FileChannels;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.Payloads;
import dev.zaffre.transport.Priority;
import dev.zaffre.transport.RequestType;
import dev.zaffre.transport.Response;
import dev.zaffre.transport.Transport;
import dev.zaffre.transport.TransportException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.ObjLongConsumer;

/** Copies a file of one node's {@link StorageDirectory} to another node. The receiver verifies what it gets. */
public final class FileTransfer {
    private static final RequestType<ReadRequest, Empty> READ =
            new RequestType<>("storage.read", ReadRequest.class, Empty.class);
    static final int RANGE_SIZE = 16 * DataFile.BLOCK_SIZE;
    public static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** The response has {@link #RANGE_SIZE} bytes, unless the file ends first. */
    record ReadRequest(String name, long offset) {}

    /** Receives the consecutive ranges of a file. */
    interface RangeConsumer {
        void acceptRange(long offset, ByteBuf bytes) throws IOException;
    }

    private FileTransfer() {}

    /** Lets other nodes read {@code directory}. */
    public static void registerHandler(Transport transport, StorageDirectory directory, Executor executor) {
        registerHandler(transport, directory, (_, _) -> {}, executor);
    }

    /** {@code rangeVerifier} gets the file name and the offset of each range before it is read, and may throw. */
    public static void registerHandler(
            Transport transport, StorageDirectory directory, ObjLongConsumer<String> rangeVerifier, Executor executor) {
        transport.registerHandler(
                READ,
                (_, request, _) -> CompletableFuture.supplyAsync(
                        () -> {
                            rangeVerifier.accept(request.name(), request.offset());
                            return readRange(directory, request);
                        },
                        executor));
    }

    /** Blocks until the whole file has been consumed. */
    static void download(Connection source, String name, RangeConsumer consumer) throws IOException {
        int length = RANGE_SIZE;
        for (long offset = 0; length == RANGE_SIZE; offset += length) {
            ByteBuf bytes;
            try {
                bytes = source.call(READ, new ReadRequest(name, offset), Unpooled.EMPTY_BUFFER, Priority.BULK, TIMEOUT)
                        .join()
                        .payload();
            } catch (CompletionException e) {
                throw new IOException(ZaffreException.from(e).getMessage(), e);
            }
            try {
                length = bytes.readableBytes();
                consumer.acceptRange(offset, bytes);
            } finally {
                bytes.release();
            }
        }
    }

    /** Returns whether a download has failed because its source did not respond, and not because of the file. */
    public static boolean isSourceFailure(IOException failure) {
        return Throwables.getCausalChain(failure).stream().anyMatch(TransportException.class::isInstance);
    }

    public static byte[] downloadBytes(Connection source, String name) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        download(source, name, (_, bytes) -> bytes.readBytes(output, bytes.readableBytes()));
        return output.toByteArray();
    }

    private static Response<Empty> readRange(StorageDirectory directory, ReadRequest request) {
        try (FileChannel channel = FileChannel.open(directory.resolve(request.name()))) {
            int length = Math.clamp(channel.size() - request.offset(), 0, RANGE_SIZE);
            ByteBuf bytes = Payloads.allocate(length);
            try {
                FileChannels.readFully(channel, request.offset(), bytes.nioBuffer(0, length));
                return new Response<>(Empty.INSTANCE, bytes.writerIndex(length).retain());
            } finally {
                bytes.release();
            }
        } catch (IOException e) {
            throw new ZaffreException(ErrorCode.DATA_UNAVAILABLE, "Cannot read " + request.name() + ": " + e, e);
        }
    }
}

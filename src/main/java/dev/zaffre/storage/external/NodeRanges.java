package dev.zaffre.storage.external;

import com.google.common.collect.Iterators;
import dev.zaffre.common.Futures;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.StoredObject;
import dev.zaffre.storage.object.ObjectStore;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.Priority;
import dev.zaffre.transport.RequestType;
import dev.zaffre.transport.Response;
import dev.zaffre.transport.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;

/** Reads the files on the machine of the node {@code host}. That node keeps no state: each request names the file's version. */
record NodeRanges(Transport transport, NodeAddress host) implements RangeReader {
    /** The payload of the response has the bytes. */
    private static final RequestType<RangeRequest, Empty> READ_RANGE =
            new RequestType<>("external.read_range", RangeRequest.class, Empty.class);

    private static final int RANGE_SIZE = 1 << 20;

    /** The file may be on a slow network file system. */
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    record RangeRequest(StoredObject object, long offset, int length) {}

    static void registerHandler(Transport transport, Executor executor, ObjectStore store) {
        transport.registerHandler(
                READ_RANGE,
                (_, request, _) -> CompletableFuture.supplyAsync(
                        () -> new Response<>(
                                Empty.INSTANCE,
                                Unpooled.wrappedBuffer(
                                        store.readRange(request.object(), request.offset(), request.length()))),
                        executor));
    }

    @Override
    public InputStream openRange(StoredObject object, long offset, long length) {
        return new SequenceInputStream(Iterators.asEnumeration(LongStream.iterate(
                        0, start -> start < length, start -> start + RANGE_SIZE)
                .mapToObj(start -> fetchRange(
                        new RangeRequest(object, offset + start, (int) Math.min(RANGE_SIZE, length - start))))
                .iterator()));
    }

    private InputStream fetchRange(RangeRequest request) {
        ByteBuf bytes = Futures.getResult(transport
                        .connect(host)
                        .call(READ_RANGE, request, Unpooled.EMPTY_BUFFER, Priority.BULK, TIMEOUT))
                .payload();
        try {
            return new ByteArrayInputStream(ByteBufUtil.getBytes(bytes));
        } finally {
            bytes.release();
        }
    }
}

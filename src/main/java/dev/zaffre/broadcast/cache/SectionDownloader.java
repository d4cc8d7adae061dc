package dev.zaffre.broadcast.cache;

import dev.zaffre.broadcast.cache.SectionProtocol.ChunkRequest;
import dev.zaffre.broadcast.cache.SectionProtocol.JoinRequest;
import dev.zaffre.broadcast.cache.SectionProtocol.JoinResponse;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.Payloads;
import dev.zaffre.transport.Priority;
import dev.zaffre.transport.Response;
import dev.zaffre.transport.Transport;
import dev.zaffre.transport.TransportException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pulls sections from the parent in their {@link DistributionTree}. If the parent fails, a download continues from the
 * next ancestor, and at last from the source.
 */
public final class SectionDownloader {
    private static final Logger LOGGER = LoggerFactory.getLogger(SectionDownloader.class);
    private static final int MAX_PENDING_CHUNK_COUNT = 4;
    private static final int MAX_DAMAGED_COPY_COUNT = 3;
    /** A parent is pinged whenever a response is this much later. */
    private static final Duration PING_INTERVAL = Duration.ofMillis(250);

    private static final Duration RELAY_TIMEOUT = Duration.ofMillis(750);
    /** Longer than a relay's, because abandoning the source restarts queries. */
    private static final Duration SOURCE_TIMEOUT = Duration.ofSeconds(3);

    /** Applies to a parent that is slow but not silent. */
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);

    private final Transport transport;
    private final LongAdder receivedBytes;

    public SectionDownloader(Transport transport, LongAdder receivedBytes) {
        this.transport = transport;
        this.receivedBytes = receivedBytes;
    }

    /** Fills {@code file}, or throws WORKER_LOST. It blocks. */
    void download(SectionId id, NodeAddress source, SectionFile file, BooleanSupplier isCancelled)
            throws InterruptedException {
        try {
            Connection root = transport.connect(source);
            JoinRequest request = new JoinRequest(id, transport.getAddress());
            JoinResponse tree = awaitResponse(
                    root.call(SectionProtocol.JOIN_TREE, request, REQUEST_TIMEOUT), root, SOURCE_TIMEOUT, isCancelled);
            file.setChecksums(
                    tree.checksums().stream().mapToLong(Long::longValue).toArray());
            if (file.getContentHash() != id.contentHash()) {
                throw new ExecutionException(createDamageException("the checksum list"));
            }
            Download download = new Download(id, file, isCancelled);
            for (NodeAddress relay : tree.ancestors()) {
                try {
                    download.pullChunks(transport.connect(relay), RELAY_TIMEOUT);
                    return;
                } catch (ExecutionException e) {
                    LOGGER.info(
                            "Bypassing {} for the {}: {}",
                            relay,
                            id,
                            ZaffreException.from(e).getMessage());
                }
            }
            download.pullChunks(transport.connect(source), SOURCE_TIMEOUT);
        } catch (ExecutionException e) {
            ZaffreException cause = ZaffreException.from(e);
            String message = "Cannot fetch the " + id + " from " + source + ": " + cause.getMessage();
            throw cause instanceof TransportException
                    ? new UnreachableSourceException(source, message, cause)
                    : new ZaffreException(ErrorCode.WORKER_LOST, message, cause);
        }
    }

    /** Waits for {@code response}, and throws if {@code parent} sends nothing at all for {@code pingTimeout}. */
    private static <T> T awaitResponse(
            CompletableFuture<T> response, Connection parent, Duration pingTimeout, BooleanSupplier isCancelled)
            throws ExecutionException, InterruptedException {
        while (!isCancelled.getAsBoolean()) {
            try {
                return response.get(PING_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
            } catch (TimeoutException _) {
                checkAlive(parent, pingTimeout, response);
            }
        }
        throw new CancellationException("No query needs the section");
    }

    private static void checkAlive(Connection parent, Duration pingTimeout, CompletableFuture<?> response)
            throws ExecutionException, InterruptedException {
        long messageCount = parent.getReceivedMessageCount();
        try {
            CompletableFuture.anyOf(response, parent.call(SectionProtocol.PING, Empty.INSTANCE, pingTimeout))
                    .get();
        } catch (ExecutionException e) {
            // An overloaded parent answers the ping late, but keeps sending other responses.
            if (parent.getReceivedMessageCount() == messageCount) {
                throw e;
            }
        }
    }

    private static ZaffreException createDamageException(String part) {
        return new ZaffreException(ErrorCode.DATA_CORRUPT, part + " arrived damaged");
    }

    /** The progress of one section. The failure of a parent is an ExecutionException. */
    private final class Download {
        private final SectionId id;
        private final SectionFile file;
        private final BooleanSupplier isCancelled;
        /** The requests for the chunks from {@link #nextChunkIndex} on. */
        private final Deque<CompletableFuture<Response<Empty>>> requests = new ArrayDeque<>();

        private int nextChunkIndex;

        Download(SectionId id, SectionFile file, BooleanSupplier isCancelled) {
            this.id = id;
            this.file = file;
            this.isCancelled = isCancelled;
        }

        void pullChunks(Connection parent, Duration pingTimeout) throws ExecutionException, InterruptedException {
            int chunkCount = Chunks.getCount(id.size());
            int damagedCount = 0;
            try {
                while (nextChunkIndex < chunkCount) {
                    while (requests.size() < Math.min(MAX_PENDING_CHUNK_COUNT, chunkCount - nextChunkIndex)) {
                        requests.addLast(requestChunk(parent, nextChunkIndex + requests.size()));
                    }
                    if (storeChunk(awaitChunk(parent, pingTimeout))) {
                        nextChunkIndex++;
                    } else if (++damagedCount < MAX_DAMAGED_COPY_COUNT) {
                        requests.addFirst(requestChunk(parent, nextChunkIndex));
                    } else {
                        throw new ExecutionException(createDamageException("chunk " + nextChunkIndex));
                    }
                }
            } finally {
                while (!requests.isEmpty()) {
                    var _ = requests.removeFirst()
                            .thenAccept(response -> response.payload().release());
                }
            }
        }

        private CompletableFuture<Response<Empty>> requestChunk(Connection parent, int chunkIndex) {
            ChunkRequest request = new ChunkRequest(id, chunkIndex);
            return parent.call(
                    SectionProtocol.GET_CHUNK, request, Unpooled.EMPTY_BUFFER, Priority.BULK, REQUEST_TIMEOUT);
        }

        private ByteBuf awaitChunk(Connection parent, Duration pingTimeout)
                throws ExecutionException, InterruptedException {
            Response<Empty> response = awaitResponse(requests.getFirst(), parent, pingTimeout, isCancelled);
            var _ = requests.removeFirst();
            return response.payload();
        }

        private boolean storeChunk(ByteBuf payload) {
            try {
                receivedBytes.add(payload.readableBytes());
                return file.appendChunk(nextChunkIndex, Payloads.asSegment(payload));
            } finally {
                payload.release();
            }
        }
    }
}

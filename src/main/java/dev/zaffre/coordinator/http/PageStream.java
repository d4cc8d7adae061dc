package dev.zaffre.coordinator.http;

import dev.zaffre.columnar.Batch;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Units;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.query.Query;
import dev.zaffre.memory.Buffer;
import dev.zaffre.spool.Page;
import dev.zaffre.spool.PageCursor;
import dev.zaffre.transport.HttpResponses;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Sends one page as a sequence of steps, each of which encodes a chunk and hands it to the socket. Steps never overlap.
 * They run ahead of the socket by a few chunks and then stop until a write completes, so a slow reader holds no thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, which ends the stream.
final class PageStream {
    private static final int MIN_CHUNK_SIZE = 128 << 10;
    private static final int MAX_UNSENT_CHUNK_COUNT = 4;

    private final Query query;
    private final PageCursor cursor;
    private final PageEncoder encoder;
    private final HttpResponse response;
    private final Channel channel;
    private final Executor executor;
    private final AtomicInteger unsentChunkCount = new AtomicInteger();
    private final Runnable failureListener = this::abortConnection;
    private boolean isResponseStarted;
    /** Whether the socket has taken the last chunk. Confined to the channel's event loop. */
    private boolean isResponseSent;

    /** {@code response} has the status line; the stream adds the headers of the page. */
    PageStream(Query query, Page page, PageEncoder encoder, HttpResponse response, Channel channel, Executor executor) {
        this.query = query;
        this.cursor = query.openCursor(page);
        this.encoder = encoder;
        this.response = response;
        this.channel = channel;
        this.executor = executor;
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, encoder.getContentType())
                .set("Zaffre-Row-Count", page.rowCount())
                .set("Zaffre-End-Of-Results", page.endOfResults());
    }

    void scheduleStep() {
        executor.execute(this::runStep);
    }

    private void runStep() {
        if (!channel.isActive()) {
            releaseResources();
            return;
        }
        ByteBuf chunk;
        try {
            chunk = encodeChunk();
        } catch (RuntimeException | Error e) {
            releaseResources();
            reportFailure(e);
            return;
        }
        query.recordActivity();
        if (!isResponseStarted) {
            startResponse(chunk);
        }
        if (cursor.hasNextBatch()) {
            sendChunk(chunk);
        } else {
            sendLastChunk(chunk);
        }
    }

    private ByteBuf encodeChunk() {
        CompositeByteBuf chunk = channel.alloc().compositeDirectBuffer(Integer.MAX_VALUE);
        try {
            if (!isResponseStarted) {
                chunk.addComponent(true, copyToDirect(encoder.encodeHeader()));
            }
            while (cursor.hasNextBatch() && chunk.readableBytes() < MIN_CHUNK_SIZE) {
                chunk.addComponent(true, encodeBatch(cursor.readBatch()));
            }
            return cursor.hasNextBatch() ? chunk : chunk.addComponent(true, copyToDirect(encoder.encodeTrailer()));
        } catch (RuntimeException | Error e) {
            chunk.release();
            throw e;
        }
    }

    private ByteBuf encodeBatch(Batch batch) {
        long maxSize = encoder.getMaxEncodedSize(batch);
        if (maxSize > Integer.MAX_VALUE / 2) {
            throw new ZaffreException(
                    ErrorCode.PAGE_TOO_LARGE,
                    "One row may take %s as %s, and the limit is 1GB"
                            .formatted(Units.formatSize(maxSize), encoder.getContentType()));
        }
        ByteBuf bytes = channel.alloc().directBuffer((int) maxSize);
        try {
            long address = Buffer.wrap(bytes.nioBuffer(0, (int) maxSize)).address();
            return bytes.writerIndex((int) (encoder.encodeBatch(batch, address) - address));
        } catch (RuntimeException | Error e) {
            bytes.release();
            throw e;
        }
    }

    private ByteBuf copyToDirect(byte[] bytes) {
        return channel.alloc().directBuffer(bytes.length).writeBytes(bytes);
    }

    private void startResponse(ByteBuf firstChunk) {
        isResponseStarted = true;
        if (cursor.hasNextBatch()) {
            HttpUtil.setTransferEncodingChunked(response, true);
            query.addFailureListener(failureListener);
        } else {
            HttpUtil.setContentLength(response, firstChunk.readableBytes());
        }
        channel.write(response);
    }

    /** The count rises after the write is queued, so that whichever side schedules the next step keeps the order. */
    private void sendChunk(ByteBuf chunk) {
        channel.writeAndFlush(new DefaultHttpContent(chunk)).addListener(_ -> {
            if (unsentChunkCount.getAndDecrement() == MAX_UNSENT_CHUNK_COUNT) {
                scheduleStep();
            }
        });
        if (unsentChunkCount.incrementAndGet() < MAX_UNSENT_CHUNK_COUNT) {
            scheduleStep();
        }
    }

    private void sendLastChunk(ByteBuf chunk) {
        cursor.close();
        channel.writeAndFlush(
                new DefaultLastHttpContent(chunk), channel.newPromise().addListener(_ -> {
                    isResponseSent = true;
                    query.removeFailureListener(failureListener);
                }));
    }

    private void reportFailure(Throwable failure) {
        if (isResponseStarted) {
            abortConnection();
        } else {
            channel.writeAndFlush(HttpResponses.createError(failure));
        }
    }

    /** Resets the connection, so that no client takes the partial body for a whole one. */
    private void abortConnection() {
        channel.eventLoop().execute(() -> {
            if (!isResponseSent && channel.isOpen()) {
                channel.config().setOption(ChannelOption.SO_LINGER, 0);
                channel.close();
            }
        });
    }

    private void releaseResources() {
        cursor.close();
        query.removeFailureListener(failureListener);
    }
}

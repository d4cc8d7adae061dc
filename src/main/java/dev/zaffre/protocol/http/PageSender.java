package dev.zaffre.protocol.http;

import dev.zaffre.coordinator.admission.FairExecutor;
import dev.zaffre.coordinator.admission.FairQuota;
import dev.zaffre.coordinator.query.Query;
import dev.zaffre.spool.Page;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpVersion;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/** Starts each page on threads of its own size class, so that a small page never queues behind a large one. */
final class PageSender implements AutoCloseable {
    /** Encoding this many values takes less time than handing them to another thread and back. */
    private static final long MAX_INLINE_VALUE_COUNT = 2048;

    private static final long MAX_SMALL_VALUE_COUNT = 1 << 15;
    /** Threads also wait for the disk, so even one core has several. */
    private static final int MIN_THREAD_COUNT = 2;

    private final FairQuota windows;
    private final FairExecutor smallPageExecutor;
    /** Reads small pages from the disk, which may be slow or failing. */
    private final FairExecutor diskPageExecutor;

    private final FairExecutor largePageExecutor;
    private final PagePrefetcher prefetcher;

    PageSender(int cpuCount, long bufferLimit) {
        windows = new FairQuota(bufferLimit / 2);
        smallPageExecutor = createExecutor("small-page-", Math.max(MIN_THREAD_COUNT, cpuCount));
        diskPageExecutor = createExecutor("disk-page-", 2 * Math.max(MIN_THREAD_COUNT, cpuCount / 2));
        largePageExecutor = createExecutor("large-page-", Math.max(MIN_THREAD_COUNT, cpuCount));
        prefetcher = new PagePrefetcher(largePageExecutor, cpuCount, windows);
    }

    /** Call it on the channel's event loop. {@code format} is equal for calls whose {@code encoders} write the same bytes. */
    void sendPage(
            Query query,
            Page page,
            String format,
            Function<Page, PageEncoder> encoders,
            HttpResponse response,
            Channel channel) {
        Supplier<ChunkSource> bodies = () -> new PageBody(query, page, encoders.apply(page));
        // HTTP/1.0 has no chunks, so only a length tells the end of a body from a broken connection.
        boolean needsLength = response.protocolVersion().equals(HttpVersion.HTTP_1_0);
        long valueCount = page.rowCount() * query.getColumns().size();
        if (valueCount > MAX_SMALL_VALUE_COUNT) {
            Function<ChunkSource, CompletableFuture<?>> sender = body -> {
                Executor executor = body instanceof PrefetchedPage
                        ? channel.eventLoop()
                        : largePageExecutor.bindOwner(query.getResourceOwner(), 1);
                PageStream stream = new PageStream(query, page, body, response, channel, executor, windows);
                stream.scheduleStep();
                return stream.whenEnded();
            };
            if (needsLength) {
                var _ = sender.apply(new MeasuredBody(bodies));
            } else {
                prefetcher.sendPage(new PagePrefetcher.Request(query, page, format, encoders, sender));
            }
            return;
        }
        Executor executor =
                (page.inMemory() ? smallPageExecutor : diskPageExecutor).bindOwner(query.getResourceOwner(), 1);
        PageStream stream = new PageStream(
                query,
                page,
                needsLength ? new MeasuredBody(bodies) : bodies.get(),
                response,
                channel,
                executor,
                windows);
        if (valueCount <= MAX_INLINE_VALUE_COUNT && page.inMemory()) {
            stream.runStep();
        } else {
            stream.scheduleStep();
        }
    }

    @Override
    public void close() {
        smallPageExecutor.close();
        diskPageExecutor.close();
        largePageExecutor.close();
    }

    private static FairExecutor createExecutor(String namePrefix, int threadCount) {
        return new FairExecutor(
                threadCount, Thread.ofPlatform().name(namePrefix, 0).daemon().factory());
    }
}

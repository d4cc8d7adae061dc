package dev.zaffre.coordinator.http;

import dev.zaffre.coordinator.query.Query;
import dev.zaffre.spool.Page;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpResponse;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Starts each page on threads of its own size class, so that a small page never queues behind a large one. */
final class PageSender implements AutoCloseable {
    /** Encoding this many values takes less time than handing them to another thread and back. */
    private static final long MAX_INLINE_VALUE_COUNT = 2048;

    private static final long MAX_SMALL_VALUE_COUNT = 1 << 15;
    /** Threads also wait for the disk, so even one core has several. */
    private static final int MIN_THREAD_COUNT = 2;

    private final ExecutorService smallPageExecutor;
    private final ExecutorService largePageExecutor;

    PageSender(int cpuCount) {
        smallPageExecutor = createExecutor("small-page-", 2 * Math.max(MIN_THREAD_COUNT, cpuCount / 2));
        largePageExecutor = createExecutor("large-page-", Math.max(MIN_THREAD_COUNT, cpuCount));
    }

    void sendPage(Query query, Page page, PageEncoder encoder, HttpResponse response, Channel channel) {
        long valueCount = page.rowCount() * query.getColumns().size();
        Executor executor = valueCount <= MAX_SMALL_VALUE_COUNT ? smallPageExecutor : largePageExecutor;
        if (valueCount <= MAX_INLINE_VALUE_COUNT && page.inMemory()) {
            executor = channel.eventLoop();
        }
        new PageStream(query, page, encoder, response, channel, executor).scheduleStep();
    }

    @Override
    public void close() {
        smallPageExecutor.close();
        largePageExecutor.close();
    }

    private static ExecutorService createExecutor(String namePrefix, int threadCount) {
        return Executors.newFixedThreadPool(
                threadCount, Thread.ofPlatform().name(namePrefix, 0).daemon().factory());
    }
}

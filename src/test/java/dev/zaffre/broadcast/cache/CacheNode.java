package dev.zaffre.broadcast.cache;

import dev.zaffre.broadcast.cache.SectionId.IndexSummary;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** A section cache on a loopback transport. A section's view is its Buffer. */
public final class CacheNode implements AutoCloseable {
    final Transport transport = TestNodes.startTransport("worker");
    final LongAdder sentBytes = new LongAdder();
    final LongAdder receivedBytes = new LongAdder();

    private final MemoryPool pool = new MemoryPool("worker.memory_limit", 1 << 20);
    private final SectionCache cache;

    public CacheNode(Path directory) {
        SectionCache.Limits limits = new SectionCache.Limits(1 << 30, 0, Duration.ZERO, Duration.ZERO);
        cache = new SectionCache(directory, limits, new SectionDownloader(transport, receivedBytes));
        new SectionServer(transport, cache, sentBytes).registerHandlers();
        new RouteServer(List::of, 1).registerHandlers(transport);
    }

    public SectionId addSection(SectionFile file) {
        SectionId id = new SectionId(
                "image",
                true,
                new IndexSummary(0, 0, true),
                "section",
                file.getContentHash(),
                file.getBuffer().size());
        cache.addSection(id, file, pool);
        return id;
    }

    /** Fetches a section without relays. */
    public SectionCache.Reference acquire(SectionId id, CacheNode source) {
        return acquire(id, new SectionOrigin(source.transport.getAddress(), source.transport.getAddress()));
    }

    SectionCache.Reference acquire(SectionId id, SectionOrigin origin) {
        return cache.acquire(id, origin, pool, (bytes, _) -> bytes);
    }

    @Override
    public void close() {
        cache.close();
        transport.close();
    }
}

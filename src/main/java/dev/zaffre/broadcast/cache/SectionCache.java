package dev.zaffre.broadcast.cache;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.broadcast.cache.CachedSection.View;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sections on one worker, counted by reference. A section is a file, and is <em>loaded</em> while its pages are
 * verified and faulted in. Beyond the limits, idle shared sections are unloaded and then deleted, least recently used
 * first. Sections in use may exceed the limits: their pages belong to the kernel's page cache, which reclaims them
 * under pressure. A query-scoped section is query memory while it is in use, and its file is deleted shortly after.
 */
public final class SectionCache implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SectionCache.class);
    /** Keeps the file of a query-scoped section for the workers that it is relayed to, which may ask a little later. */
    private static final Duration RELAY_RETENTION = Duration.ofSeconds(2);

    /** A child that lags its parent by more than this makes the parent compress the chunks again. */
    private static final long MAX_CACHED_PAYLOAD_BYTES = 64 << 20;

    /**
     * The bounds of a cache.
     *
     * @param retention how long a shared section is exempt from eviction after its last use
     * @param leaseTimeout how long the builder keeps a query-scoped section after the last renewal
     */
    public record Limits(long memoryBytes, long diskBytes, Duration retention, Duration leaseTimeout) {}

    /** Keeps one section loaded until it is closed. */
    public final class Reference implements AutoCloseable {
        private final CachedSection section;
        private final CompletableFuture<Object> view;

        private Reference(CachedSection section, CompletableFuture<Object> view) {
            this.section = section;
            this.view = view;
        }

        /** Returns what the opener returned. It fails with WORKER_LOST if no worker could send the section. */
        public CompletableFuture<Object> getView() {
            return view;
        }

        @Override
        public void close() {
            releaseSection(section);
        }
    }

    private final Limits limits;
    private final SectionLoader loader;
    private final PayloadCache payloads;
    private final MemoryPool sharedPool = new MemoryPool("worker.cache_limit", Long.MAX_VALUE);

    /** In order of last use. */
    @GuardedBy("this")
    private final Map<SectionId, CachedSection> sections = new LinkedHashMap<>(16, 0.75f, true);

    @GuardedBy("this")
    private boolean isClosed;

    public SectionCache(Path directory, Limits limits, SectionDownloader downloader) {
        this.limits = limits;
        payloads = new PayloadCache(Math.min(MAX_CACHED_PAYLOAD_BYTES, limits.memoryBytes() / 4));
        loader = new SectionLoader(directory, downloader, payloads);
    }

    /**
     * Starts to load a section, from {@code origin} unless it is here. {@code opener} runs once for each
     * load, on another thread. {@code queryPool} accounts the section if it is query-scoped.
     */
    public synchronized Reference acquire(
            SectionId id,
            SectionOrigin origin,
            MemoryPool queryPool,
            BiFunction<Buffer, MemoryContext, Object> opener) {
        CachedSection section = findOrAddSection(id);
        section.referenceCount++;
        if (section.view == null) {
            View view = new View(new CompletableFuture<>(), (id.shared() ? sharedPool : queryPool).createContext());
            if (!id.shared() && section.leaseMemory == null) {
                view.memory().addExternalBytes(id.size());
            }
            section.view = view;
            Thread.startVirtualThread(() -> load(section, origin, view, opener));
        }
        return new Reference(section, section.view.future());
    }

    /** Takes over a file that was built here. A query-scoped section is then under its lease. */
    public synchronized void addSection(SectionId id, SectionFile file, MemoryPool queryPool) {
        CachedSection previous = sections.get(id);
        if (previous != null) {
            remove(previous);
        }
        CachedSection section = new CachedSection(id, file);
        if (!id.shared()) {
            section.leaseMemory = queryPool.createContext();
            section.leaseMemory.addExternalBytes(id.size());
        }
        section.retainFor(id.shared() ? limits.retention() : limits.leaseTimeout());
        sections.put(id, section);
    }

    /** Returns the complete sections of an image. The caller is about to use them, so they are retained. */
    public synchronized List<SectionId> listSections(String imageId) {
        List<SectionId> ids = new ArrayList<>();
        for (CachedSection section : findSections(imageId)) {
            SectionFile file = section.getFile();
            if (file != null && file.isComplete() && !file.isDamaged()) {
                ids.add(section.id);
                retainAfterUse(section);
            }
        }
        return ids;
    }

    /** Returns the memory that the views of shared sections have allocated. */
    public long getAllocatedBytes() {
        return sharedPool.getUsedBytes();
    }

    /** Returns the size of the files of the loaded shared sections. */
    public synchronized long getMappedBytes() {
        return sections.values().stream()
                .filter(section -> section.id.shared() && section.view != null)
                .mapToLong(section -> section.id.size())
                .sum();
    }

    /** Returns the size of all files. */
    public synchronized long getDiskBytes() {
        return sections.keySet().stream().mapToLong(SectionId::size).sum();
    }

    /** Applies the limits and ends expired leases. Call it a few times a second. */
    public synchronized void evictIdleSections() {
        long nowNanos = System.nanoTime();
        long loadedBytes = getMappedBytes() + getAllocatedBytes();
        long diskBytes = getDiskBytes();
        for (CachedSection section : List.copyOf(sections.values())) {
            if (!section.isIdle(nowNanos)) {
                continue;
            }
            long sectionBytes = section.getLoadedBytes();
            if (!section.id.shared() || diskBytes > limits.diskBytes()) {
                remove(section);
                diskBytes -= section.id.size();
                loadedBytes -= sectionBytes;
            } else if (loadedBytes > limits.memoryBytes() && unload(section)) {
                loadedBytes -= sectionBytes;
            }
        }
        sharedPool.trim();
        payloads.evictPayloads();
    }

    /** Deletes every section, each once it has no references. */
    @Override
    public synchronized void close() {
        isClosed = true;
        List.copyOf(sections.values()).forEach(this::remove);
        payloads.close();
    }

    PayloadCache getPayloads() {
        return payloads;
    }

    SectionLoader getLoader() {
        return loader;
    }

    /** Adds a reference that loads nothing, for {@link #releaseSection}. {@code addsMissing} adds an empty section. */
    synchronized @Nullable CachedSection pinSection(SectionId id, boolean addsMissing) {
        CachedSection section = addsMissing && !isClosed ? findOrAddSection(id) : sections.get(id);
        if (section != null) {
            section.referenceCount++;
        }
        return section;
    }

    synchronized void releaseSection(CachedSection section) {
        section.referenceCount--;
        retainAfterUse(section);
        closeViewIfUnused(section);
        deleteIfUnreachable(section);
    }

    synchronized void renewLease(String imageId) {
        findSections(imageId).forEach(section -> section.retainFor(limits.leaseTimeout()));
    }

    synchronized void endLease(String imageId) {
        findSections(imageId).forEach(this::remove);
    }

    private void load(
            CachedSection section, SectionOrigin origin, View view, BiFunction<Buffer, MemoryContext, Object> opener) {
        try {
            view.future()
                    .complete(opener.apply(loader.fetchFile(section, origin).getBuffer(), view.memory()));
            closeViewIfUnused(section);
        } catch (IOException | RuntimeException | InternalError e) {
            closeView(section);
            view.future().completeExceptionally(ZaffreException.from(e));
        }
    }

    @GuardedBy("this")
    private CachedSection findOrAddSection(SectionId id) {
        CachedSection cached = sections.get(id);
        if (cached != null && cached.isDamaged()) {
            LOGGER.warn("The cache file of the {} is damaged; fetching it again", id);
            remove(cached);
        }
        return sections.computeIfAbsent(id, _ -> new CachedSection(id, null));
    }

    @GuardedBy("this")
    private void remove(CachedSection section) {
        sections.remove(section.id, section);
        deleteIfUnreachable(section);
    }

    @GuardedBy("this")
    private void deleteIfUnreachable(CachedSection section) {
        if (section.referenceCount > 0 || section.deleted || section.equals(sections.get(section.id))) {
            return;
        }
        section.deleted = true;
        if (section.leaseMemory != null) {
            section.leaseMemory.close();
        }
        CompletableFuture<?> load =
                section.view == null ? CompletableFuture.completedFuture(null) : section.view.future();
        var _ = load.whenCompleteAsync(
                (_, _) -> {
                    closeView(section);
                    section.closeFile();
                },
                Thread::startVirtualThread);
    }

    @GuardedBy("this")
    private boolean unload(CachedSection section) {
        SectionFile file = section.getFile();
        if (section.view == null || !section.view.future().isDone() || file == null) {
            return false;
        }
        closeView(section);
        file.unloadPages();
        return true;
    }

    /** Frees the query memory of a query-scoped section. */
    private synchronized void closeViewIfUnused(CachedSection section) {
        if (!section.id.shared()
                && section.referenceCount == 0
                && section.view != null
                && section.view.future().isDone()) {
            closeView(section);
        }
    }

    private synchronized void closeView(CachedSection section) {
        if (section.view != null) {
            section.view.memory().close();
            section.view = null;
        }
    }

    @GuardedBy("this")
    private List<CachedSection> findSections(String imageId) {
        return sections.values().stream()
                .filter(section -> section.id.imageId().equals(imageId))
                .toList();
    }

    private void retainAfterUse(CachedSection section) {
        section.retainFor(section.id.shared() ? limits.retention() : RELAY_RETENTION);
    }
}

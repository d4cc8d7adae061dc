package dev.zaffre.broadcast.cache;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.broadcast.cache.CachedSection.View;
import dev.zaffre.common.NodeAddress;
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
 * under pressure. A query-scoped section is query memory, and is deleted as soon as it is idle.
 */
public final class SectionCache implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SectionCache.class);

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
            release(section);
        }
    }

    private final Path directory;
    private final Limits limits;
    private final SectionDownloader downloader;
    private final MemoryPool sharedPool = new MemoryPool("worker.cache_limit", Long.MAX_VALUE);

    /** In order of last use. */
    @GuardedBy("this")
    private final Map<SectionId, CachedSection> sections = new LinkedHashMap<>(16, 0.75f, true);

    public SectionCache(Path directory, Limits limits, SectionDownloader downloader) {
        this.directory = directory;
        this.limits = limits;
        this.downloader = downloader;
    }

    /**
     * Starts to load a section, from the tree of {@code source} unless it is here. {@code opener} runs once for each
     * load, on another thread. {@code queryPool} accounts the section if it is query-scoped.
     */
    public synchronized Reference acquire(
            SectionId id, NodeAddress source, MemoryPool queryPool, BiFunction<Buffer, MemoryContext, Object> opener) {
        CachedSection cached = sections.get(id);
        if (cached != null && cached.isDamaged()) {
            LOGGER.warn("The cache file of the {} is damaged; fetching it again", id);
            remove(cached);
        }
        CachedSection section = sections.computeIfAbsent(id, _ -> createSection(id, queryPool));
        section.referenceCount++;
        if (section.view == null) {
            View view = new View(new CompletableFuture<>(), section.memory.createChild());
            section.view = view;
            Thread.startVirtualThread(() -> load(section, source, view, opener));
        }
        return new Reference(section, section.view.future());
    }

    /** Takes over a file that was built here. A query-scoped section is then under its lease. */
    public synchronized void addSection(SectionId id, SectionFile file, MemoryPool queryPool) {
        CachedSection previous = sections.get(id);
        if (previous != null) {
            remove(previous);
        }
        CachedSection section = createSection(id, queryPool);
        section.file = file;
        retain(section, id.shared() ? limits.retention() : limits.leaseTimeout());
        sections.put(id, section);
    }

    /** Returns the complete sections of an image. The caller is about to use them, so shared ones are retained. */
    public synchronized List<SectionId> listSections(String imageId) {
        List<SectionId> ids = new ArrayList<>();
        for (CachedSection section : findSections(imageId)) {
            SectionFile file = section.file;
            if (file != null && file.isComplete() && !file.isDamaged()) {
                ids.add(section.id);
                retainIfShared(section);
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
            long sectionBytes = section.id.shared() ? section.getLoadedBytes() : 0;
            if (!section.id.shared() || diskBytes > limits.diskBytes()) {
                remove(section);
                diskBytes -= section.id.size();
                loadedBytes -= sectionBytes;
            } else if (loadedBytes > limits.memoryBytes() && unload(section)) {
                loadedBytes -= sectionBytes;
            }
        }
        sharedPool.trim();
    }

    /** Deletes every section, each once it has no references. */
    @Override
    public synchronized void close() {
        List.copyOf(sections.values()).forEach(this::remove);
    }

    synchronized @Nullable CachedSection findSection(SectionId id) {
        CachedSection section = sections.get(id);
        if (section != null) {
            retainIfShared(section);
        }
        return section;
    }

    synchronized void renewLease(String imageId) {
        findSections(imageId).forEach(section -> retain(section, limits.leaseTimeout()));
    }

    synchronized void endLease(String imageId) {
        for (CachedSection section : findSections(imageId)) {
            retain(section, Duration.ZERO);
            if (section.referenceCount == 0) {
                remove(section);
            }
        }
    }

    private void load(
            CachedSection section, NodeAddress source, View view, BiFunction<Buffer, MemoryContext, Object> opener) {
        try {
            view.future().complete(opener.apply(fetchFile(section, source).getBuffer(), view.memory()));
        } catch (IOException | InterruptedException | RuntimeException | InternalError e) {
            remove(section);
            // Closing the file at once wakes the children that wait for its chunks.
            closeFile(section);
            view.future().completeExceptionally(e);
        }
    }

    private SectionFile fetchFile(CachedSection section, NodeAddress source) throws IOException, InterruptedException {
        SectionFile existingFile = section.file;
        if (existingFile != null) {
            if (existingFile.verifyContent()) {
                return existingFile;
            }
            LOGGER.warn("The cache file of the {} is damaged; fetching it again", section.id);
            existingFile.close();
        }
        SectionFile file = SectionFile.createEmpty(directory, section.id.size());
        section.file = file;
        downloader.download(section.id, source, file, () -> section.deleted);
        return file;
    }

    private synchronized void release(CachedSection section) {
        section.referenceCount--;
        retainIfShared(section);
        if (!section.id.shared() && section.isIdle(System.nanoTime())) {
            sections.remove(section.id, section);
        }
        deleteIfUnreachable(section);
    }

    private synchronized void remove(CachedSection section) {
        sections.remove(section.id, section);
        deleteIfUnreachable(section);
    }

    @GuardedBy("this")
    private void deleteIfUnreachable(CachedSection section) {
        if (section.referenceCount > 0 || section.deleted || section.equals(sections.get(section.id))) {
            return;
        }
        section.deleted = true;
        CompletableFuture<?> load =
                section.view == null ? CompletableFuture.completedFuture(null) : section.view.future();
        var _ = load.whenCompleteAsync(
                (_, _) -> {
                    section.memory.close();
                    closeFile(section);
                },
                Thread::startVirtualThread);
    }

    @GuardedBy("this")
    private boolean unload(CachedSection section) {
        View view = section.view;
        SectionFile file = section.file;
        if (view == null || !view.future().isDone() || file == null) {
            return false;
        }
        section.view = null;
        view.memory().close();
        file.unloadPages();
        return true;
    }

    @GuardedBy("this")
    private List<CachedSection> findSections(String imageId) {
        return sections.values().stream()
                .filter(section -> section.id.imageId().equals(imageId))
                .toList();
    }

    private CachedSection createSection(SectionId id, MemoryPool queryPool) {
        return new CachedSection(id, (id.shared() ? sharedPool : queryPool).createContext());
    }

    private void retainIfShared(CachedSection section) {
        if (section.id.shared()) {
            retain(section, limits.retention());
        }
    }

    private static void retain(CachedSection section, Duration duration) {
        section.retainedUntilNanos = System.nanoTime() + duration.toNanos();
    }

    private static void closeFile(CachedSection section) {
        SectionFile file = section.file;
        if (file != null) {
            file.close();
        }
    }
}

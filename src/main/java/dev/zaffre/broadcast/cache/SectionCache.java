package dev.zaffre.broadcast.cache;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.broadcast.cache.CachedSection.View;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.Futures;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.join.image.SectionFile;
import dev.zaffre.join.image.SectionId;
import dev.zaffre.join.image.SectionId.ContentKey;
import dev.zaffre.join.image.SectionId.Series;
import dev.zaffre.join.image.Throttle;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sections on one worker, counted by reference. A section is a file, and is <em>loaded</em> while its pages are
 * verified and faulted in. Beyond the limits, idle shared sections are unloaded and then deleted, least recently used
 * first; those of outdated table versions are deleted regardless. Queries read a {@link ResidentCopy}. Sections in use may exceed
 * the limits, and are then read from their files, whose pages the kernel reclaims
 * under pressure. A query-scoped section is query memory while it is in use, and its file is deleted shortly after.
 */
public final class SectionCache implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SectionCache.class);
    /** Keeps the file of a query-scoped section for the workers that it is relayed to, which may ask a little later. */
    private static final Duration RELAY_RETENTION = Duration.ofSeconds(2);

    /** A child that lags its parent by more than this makes the parent compress the chunks again. */
    private static final long MAX_CACHED_PAYLOAD_BYTES = 64 << 20;

    /** Unused sections are deleted while all take more than the free disk space divided by this. */
    private static final int FREE_DISK_DIVISOR = 4;

    /** Each section takes heap and up to two memory mappings, however small it is. Unused ones beyond this number are deleted. */
    static final int MAX_SECTION_COUNT = 8_192;

    /** A wide image has thousands of sections. No load waits for another, because a relay downloads what its children ask for. */
    static final int MAX_THREAD_COUNT = 128;

    /** Why a section is loaded. */
    public enum Purpose {
        QUERY,
        /** A query reads it sequentially from its file, without a resident copy. */
        SCAN,
        /** A build or a starting worker waits for it. */
        PREREQUISITE,
        /** Queries will need it later, so the load is throttled. */
        PREFETCH,
        /** Like a prefetch, but other workers' queries are reading it, so it counts as used. */
        RECURRING
    }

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

        public SectionId getId() {
            return section.id;
        }

        /** Returns the result of {@link SectionFormat#openSection}. It fails with WORKER_LOST if no worker could send the section. */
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
    private final SectionFormat format;
    private final SectionArchive archive;
    private final PayloadCache payloads;
    private final Executor urgentLoads = BlockingTasks.createBoundedExecutor("section-load", MAX_THREAD_COUNT);
    private final Executor throttledLoads = BlockingTasks.createBoundedExecutor("section-prefetch", MAX_THREAD_COUNT);
    private final Executor deletions = BlockingTasks.createBoundedExecutor("section-deletion", 2);
    private final MemoryPool sharedPool = new MemoryPool("worker.cache_limit", Long.MAX_VALUE);

    /** In order of last use. */
    @GuardedBy("this")
    private final Map<ContentKey, CachedSection> sections = new LinkedHashMap<>(16, 0.75f, true);

    @GuardedBy("this")
    private final SetMultimap<Series, CachedSection> sectionsBySeries = LinkedHashMultimap.create();

    @GuardedBy("this")
    private boolean isClosed;

    /** The size of the resident copies of shared sections. */
    @GuardedBy("this")
    private long residentBytes;

    /** How far {@link #residentBytes} may exceed the memory limit. */
    @GuardedBy("this")
    private long maxBorrowedBytes;

    /** Creates a cache that knows the sections which an earlier process has saved in {@code directory}. */
    public SectionCache(
            Path directory, Limits limits, SectionDownloader downloader, SectionFormat format, Throttle throttle) {
        this.limits = limits;
        this.format = format;
        payloads = new PayloadCache(Math.min(MAX_CACHED_PAYLOAD_BYTES, limits.memoryBytes() / 4));
        archive = new SectionArchive(directory);
        loader = new SectionLoader(this, directory, downloader, format, throttle);
        archive.listEntries().stream()
                .sorted(Comparator.comparingLong(SectionArchive.Entry::lastUseMillis))
                .forEach(this::addSavedSection);
    }

    /**
     * Starts to load a section, from {@code origin} unless it is here. If it is query-scoped, the caller has
     * reserved its size, and {@code queryPool} accounts its dictionary.
     */
    public Reference acquire(SectionId id, SectionOrigin origin, MemoryPool queryPool) {
        return acquire(id, origin, queryPool, false);
    }

    /** With {@code readsFile}, the section gets no resident copy, so the caller need not reserve its size. */
    public Reference acquire(SectionId id, SectionOrigin origin, MemoryPool queryPool, boolean readsFile) {
        return addReference(id, origin, id.shared() ? sharedPool : queryPool, readsFile ? Purpose.SCAN : Purpose.QUERY);
    }

    /** Lets the resident copies of sections in use exceed the memory limit by {@code byteCount}. Idle ones are still unloaded. */
    public synchronized void setMaxBorrowedBytes(long byteCount) {
        maxBorrowedBytes = byteCount;
    }

    public synchronized long getMaxResidentBytes() {
        return limits.memoryBytes() + maxBorrowedBytes;
    }

    public synchronized long getBorrowedBytes() {
        return Math.max(0, residentBytes - limits.memoryBytes());
    }

    /** Starts to load a shared section. Without an {@code origin}, it must be on this worker. */
    public Reference acquireShared(SectionId id, @Nullable SectionOrigin origin, Purpose purpose) {
        return addReference(id, origin, sharedPool, purpose);
    }

    /** Loads a shared section without keeping a reference. */
    public CompletableFuture<?> loadSection(SectionId id, @Nullable SectionOrigin origin, Purpose purpose) {
        Reference reference = acquireShared(id, origin, purpose);
        return reference.getView().whenComplete((_, _) -> reference.close());
    }

    /** Loads the sections that queries were using before a restart. The result never fails. */
    public synchronized CompletableFuture<?> loadWorkingSet() {
        return Futures.whenAllEnd(listVersions().listWorkingSet().stream()
                        .map(id -> loadSection(id, null, Purpose.PREREQUISITE))
                        .toList())
                .exceptionally(_ -> null);
    }

    /** Returns the section of {@code series} that queries used last, or else the newest, among those on this worker. */
    public synchronized @Nullable SectionId findBase(Series series) {
        return listVersions(series).findBase(series);
    }

    /** Returns whether a query on this worker has read a section of {@code series} that is still cached. */
    public synchronized boolean isUsed(Series series) {
        return listVersions(series).isUsed(series);
    }

    private synchronized Reference addReference(
            SectionId id, @Nullable SectionOrigin origin, MemoryPool pool, Purpose purpose) {
        CachedSection section = pinSection(id, purpose != Purpose.PREFETCH && purpose != Purpose.RECURRING);
        if (purpose == Purpose.QUERY || purpose == Purpose.RECURRING) {
            section.lastUseMillis = System.currentTimeMillis();
        }
        if (section.view == null) {
            boolean isResident =
                    id.shared() ? id.size() <= getMaxResidentBytes() - residentBytes : purpose != Purpose.SCAN;
            View view =
                    new View(new CompletableFuture<>(), pool.createContext(), isResident ? new ResidentCopy() : null);
            section.view = view;
            residentBytes += section.getResidentBytes();
            (section.isUrgent ? urgentLoads : throttledLoads).execute(() -> load(section, origin, view));
        }
        return new Reference(section, section.view.future());
    }

    /** Takes over a file that was built here. A query-scoped section is then under its lease, which holds only the file. */
    public synchronized void addSection(SectionId id, SectionFile file) {
        CachedSection previous = sections.get(id.getContentKey());
        if (previous != null && previous.hasIntactFile()) {
            addId(id);
            file.close();
            return;
        }
        if (previous != null) {
            remove(previous);
        }
        CachedSection section = new CachedSection(id, file);
        section.retainFor(id.shared() ? limits.retention() : limits.leaseTimeout());
        sections.put(section.key, section);
        sectionsBySeries.put(section.key.series(), section);
    }

    /** Records that a section on this worker also belongs to the image of {@code id}. */
    public synchronized void addId(SectionId id) {
        retainAfterUse(findOrAddSection(id));
    }

    /** Returns the complete sections of an image. The caller is about to use them, so they are retained. */
    public synchronized List<SectionId> listSections(String imageId) {
        List<SectionId> ids = new ArrayList<>();
        for (CachedSection section : findSections(imageId)) {
            if (isLocal(section) && !section.id.isPatch()) {
                section.ids.stream().filter(id -> id.imageId().equals(imageId)).forEach(ids::add);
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

    /** Returns the size of all files, with their saved copies. */
    public synchronized long getDiskBytes() {
        return sections.values().stream().mapToLong(this::computeDiskBytes).sum();
    }

    /** Applies the limits and ends expired leases. Call it a few times a second. */
    public synchronized void evictIdleSections(long freeDiskBytes) {
        long nowNanos = System.nanoTime();
        long diskShareBytes = freeDiskBytes / FREE_DISK_DIVISOR;
        long loadedBytes = getMappedBytes() + getAllocatedBytes();
        long diskBytes = getDiskBytes();
        Set<CachedSection> currentSections = listVersions().findCurrentSections();
        for (CachedSection section : List.copyOf(sections.values())) {
            if (section.referenceCount == 0
                    && section.view != null
                    && section.view.copy() == null
                    && loadedBytes <= getMaxResidentBytes()) {
                // Its next load has room for a resident copy.
                var _ = unload(section);
            }
            // Spill files need the disk more than the late queries of an outdated version, which can build it again.
            boolean isSurplus = sections.size() > MAX_SECTION_COUNT;
            boolean endsRetention = section.id.shared()
                    && (isSurplus || (diskBytes > diskShareBytes && !currentSections.contains(section)));
            if (!section.isIdle(
                    endsRetention
                            ? nowNanos
                                    + Math.max(
                                            0,
                                            limits.retention()
                                                    .minus(RELAY_RETENTION)
                                                    .toNanos())
                            : nowNanos)) {
                continue;
            }
            long sectionBytes = section.getLoadedBytes();
            if (isSurplus
                    || !currentSections.contains(section)
                    || diskBytes > Math.min(limits.diskBytes(), diskShareBytes)) {
                remove(section);
                diskBytes -= computeDiskBytes(section);
                loadedBytes -= sectionBytes;
            } else if (loadedBytes > limits.memoryBytes() && unload(section)) {
                loadedBytes -= sectionBytes;
            }
        }
        sharedPool.trim();
        payloads.evictPayloads();
    }

    /** Makes the saved copies match the shared sections. It blocks; call it from one thread at a time. */
    public void saveSections() {
        listOutdatedCopies().forEach(archive::deleteCopy);
        for (SectionArchive.Entry entry : listUnsavedEntries()) {
            SectionFile file = findFile(entry.getKey());
            try {
                if (file != null && !file.readContent(content -> archive.saveSection(entry, content))) {
                    return;
                }
            } catch (ZaffreException e) {
                LOGGER.debug("A section was evicted before it was saved", e);
            }
        }
    }

    /** Deletes every section, each once it has no references, but not the saved copies. */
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

    SectionArchive getArchive() {
        return archive;
    }

    MemoryContext createScratchMemory() {
        return sharedPool.createContext();
    }

    /** Adds a reference that loads nothing, for {@link #releaseSection}. It adds a missing section, without a file. */
    synchronized CachedSection pinSection(SectionId id, boolean isUrgent) {
        CachedSection section = isClosed ? new CachedSection(id, null) : findOrAddSection(id);
        section.referenceCount++;
        if (isUrgent) {
            section.isUrgent = true;
        }
        return section;
    }

    /** Like {@link #pinSection}, but returns null unless the whole content is on this worker. */
    synchronized @Nullable CachedSection pinLocalSection(ContentKey key) {
        CachedSection section = sections.get(key);
        return section != null && isLocal(section) ? pinSection(section.id, true) : null;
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

    public synchronized void endLease(String imageId) {
        findSections(imageId).forEach(this::remove);
    }

    private void load(CachedSection section, @Nullable SectionOrigin origin, View view) {
        try {
            SectionFile file = loader.fetchFile(section, origin);
            Buffer content =
                    view.copy() == null ? file.getVerifiedBuffer() : view.copy().loadContent(file);
            view.future().complete(format.openSection(section.id, content, view.memory()));
            closeViewIfUnused(section);
        } catch (IOException | RuntimeException | Error e) {
            closeView(section);
            view.future().completeExceptionally(loader.convertFailure(e));
        }
    }

    private synchronized void addSavedSection(SectionArchive.Entry entry) {
        entry.ids().forEach(this::addId);
        CachedSection section = requireNonNull(sections.get(entry.getKey()));
        section.additionMillis = entry.additionMillis();
        section.lastUseMillis = entry.lastUseMillis();
    }

    private synchronized List<ContentKey> listOutdatedCopies() {
        return isClosed ? List.of() : List.copyOf(Sets.difference(archive.getKeys(), sections.keySet()));
    }

    private synchronized List<SectionArchive.Entry> listUnsavedEntries() {
        return sections.values().stream()
                .filter(section -> section.id.shared() && section.hasIntactFile())
                .map(section -> new SectionArchive.Entry(
                        List.copyOf(section.ids), section.additionMillis, section.lastUseMillis))
                .filter(archive::needsSaving)
                .toList();
    }

    private synchronized @Nullable SectionFile findFile(ContentKey key) {
        CachedSection section = sections.get(key);
        return section != null && section.hasIntactFile() ? section.getFile() : null;
    }

    @GuardedBy("this")
    private SectionVersions listVersions() {
        return listVersions(sections.values());
    }

    /** The image of a wide table asks for thousands of series. */
    @GuardedBy("this")
    private SectionVersions listVersions(Series series) {
        return listVersions(sectionsBySeries.get(series));
    }

    private SectionVersions listVersions(Collection<CachedSection> candidates) {
        return new SectionVersions(candidates.stream()
                .filter(section -> section.id.shared() && (section.hasIntactFile() || archive.hasCopy(section.key))));
    }

    private boolean isLocal(CachedSection section) {
        return section.getFile() == null ? archive.canRestore(section.key) : section.hasIntactFile();
    }

    private long computeDiskBytes(CachedSection section) {
        return archive.hasCopy(section.key) && section.getFile() != null ? 2 * section.id.size() : section.id.size();
    }

    @GuardedBy("this")
    private CachedSection findOrAddSection(SectionId id) {
        ContentKey key = id.getContentKey();
        CachedSection cached = sections.get(key);
        if (cached != null && cached.isDamaged()) {
            LOGGER.warn("The cache file of the {} is damaged; fetching it again", id);
            remove(cached);
        }
        CachedSection section = sections.computeIfAbsent(key, _ -> new CachedSection(id, null));
        sectionsBySeries.put(key.series(), section);
        section.addId(id);
        return section;
    }

    @GuardedBy("this")
    private void remove(CachedSection section) {
        sections.remove(section.key, section);
        sectionsBySeries.remove(section.key.series(), section);
        deleteIfUnreachable(section);
    }

    @GuardedBy("this")
    private void deleteIfUnreachable(CachedSection section) {
        if (section.referenceCount > 0 || section.deleted || section.equals(sections.get(section.key))) {
            return;
        }
        section.deleted = true;
        CompletableFuture<?> load =
                section.view == null ? CompletableFuture.completedFuture(null) : section.view.future();
        var _ = load.whenCompleteAsync(
                (_, _) -> {
                    closeView(section);
                    section.closeFile();
                },
                deletions);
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
            residentBytes -= section.getResidentBytes();
            if (section.view.copy() != null) {
                section.view.copy().close();
            }
            section.view.memory().close();
            section.view = null;
        }
    }

    @GuardedBy("this")
    private List<CachedSection> findSections(String imageId) {
        return sections.values().stream()
                .filter(section ->
                        section.ids.stream().anyMatch(id -> id.imageId().equals(imageId)))
                .toList();
    }

    private void retainAfterUse(CachedSection section) {
        section.retainFor(section.id.shared() ? limits.retention() : RELAY_RETENTION);
    }
}

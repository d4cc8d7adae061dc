package dev.zaffre.broadcast;

import dev.zaffre.broadcast.cache.SectionCache;
import dev.zaffre.broadcast.cache.SectionCache.Purpose;
import dev.zaffre.broadcast.cache.SectionOrigin;
import dev.zaffre.common.Futures;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.join.image.SectionId.ContentKey;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.RequestType;
import dev.zaffre.transport.Response;
import dev.zaffre.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Loads shared images on a worker before its queries need them: those of a new table version, those in use when it starts, and
 * those that queries keep reading on any worker.
 */
final class ImagePrefetcher {
    /** Has a worker load those sections of an image of which its queries have read another version. */
    static final RequestType<ImageDescriptor, Empty> PREFETCH_IMAGE =
            new RequestType<>("broadcast.prefetch_image", ImageDescriptor.class, Empty.class);

    /** Asks a coordinator for the sections that its queries are reading. */
    static final RequestType<Empty, ActiveSections> LIST_ACTIVE_SECTIONS =
            new RequestType<>("broadcast.list_active_sections", Empty.class, ActiveSections.class);

    /** Like {@link #LIST_ACTIVE_SECTIONS}, without those that few queries have read, and with the most used first. */
    static final RequestType<Empty, ActiveSections> LIST_RECURRING_SECTIONS =
            new RequestType<>("broadcast.list_recurring_sections", Empty.class, ActiveSections.class);

    private static final Duration LIST_TIMEOUT = Duration.ofSeconds(1);

    /** After this time, a starting worker becomes ready while its loads continue. */
    private static final Duration START_TIMEOUT = Duration.ofSeconds(30);

    record ActiveSections(List<SectionDescriptor> sections) {}

    private final Transport transport;
    private final SectionCache cache;

    ImagePrefetcher(Transport transport, SectionCache cache) {
        this.transport = transport;
        this.cache = cache;
    }

    void registerHandlers() {
        transport.registerHandler(
                PREFETCH_IMAGE,
                (_, descriptor, _) -> prefetchImage(descriptor).thenApply(_ -> Response.of(Empty.INSTANCE)));
    }

    /** Loads the saved working set, and then what the queries of {@code coordinators} are reading. The result never fails. */
    CompletableFuture<?> loadActiveImages(List<NodeAddress> coordinators) {
        return cache.loadWorkingSet()
                .thenCompose(_ -> Futures.whenAllEnd(
                        coordinators.stream().map(this::loadActiveSections).toList()))
                .handle((_, _) -> true)
                .completeOnTimeout(false, START_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }

    /**
     * Loads the recurring sections of {@code coordinators} as far as they fit in memory, and renews their retention. A small query runs
     * on few of many workers, and would otherwise wait for a whole section on each of them in turn; journal/cold-start.md. It blocks for the lists.
     */
    CompletableFuture<?> loadRecurringSections(List<NodeAddress> coordinators) {
        Set<ContentKey> seenKeys = new HashSet<>();
        List<CompletableFuture<?>> loads = new ArrayList<>();
        long freeBytes = cache.getMaxResidentBytes();
        for (NodeAddress coordinator : coordinators) {
            List<SectionDescriptor> sections = transport
                    .connect(coordinator)
                    .call(LIST_RECURRING_SECTIONS, Empty.INSTANCE, LIST_TIMEOUT)
                    .thenApply(ActiveSections::sections)
                    .exceptionally(_ -> List.of())
                    .join();
            for (SectionDescriptor section : sections) {
                if (section.id().size() <= freeBytes
                        && seenKeys.add(section.id().getContentKey())) {
                    freeBytes -= section.id().size();
                    loads.add(cache.loadSection(
                            section.id(), new SectionOrigin(section.source(), coordinator), Purpose.RECURRING));
                }
            }
        }
        return Futures.whenAllEnd(loads);
    }

    private CompletableFuture<?> loadActiveSections(NodeAddress coordinator) {
        return transport
                .connect(coordinator)
                .call(LIST_ACTIVE_SECTIONS, Empty.INSTANCE, LIST_TIMEOUT)
                .thenCompose(active -> Futures.whenAllEnd(active.sections().stream()
                        .map(section -> cache.loadSection(
                                section.id(), new SectionOrigin(section.source(), coordinator), Purpose.PREREQUISITE))
                        .toList()));
    }

    private CompletableFuture<?> prefetchImage(ImageDescriptor descriptor) {
        return Futures.whenAllEnd(descriptor.listSections().stream()
                .filter(section -> cache.isUsed(section.id().getContentKey().series()))
                .map(section -> cache.loadSection(section.id(), descriptor.getOrigin(section), Purpose.PREFETCH))
                .toList());
    }
}

package dev.zaffre.broadcast;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.broadcast.cache.SectionCache;
import dev.zaffre.common.Futures;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.execution.AttemptThreads;
import dev.zaffre.join.image.Chunks;
import dev.zaffre.join.image.ColumnWriter;
import dev.zaffre.join.image.KeyIndex;
import dev.zaffre.join.image.KeyIndexWriter;
import dev.zaffre.join.image.SectionFile;
import dev.zaffre.join.image.SectionId;
import dev.zaffre.join.image.SectionId.IndexSummary;
import dev.zaffre.join.image.SectionWriter;
import dev.zaffre.join.image.StagedTable;
import dev.zaffre.join.image.Throttle;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns staged rows into sections, for all the builds of one worker. */
final class ImageBuilder {
    private record Content(Buffer bytes, long hash) {}

    private final SectionCache cache;
    private final ImageFormat format;
    private final Throttle throttle;
    private final NodeAddress address;
    private final BroadcastMetrics metrics;
    private final ExecutorService executor;

    @GuardedBy("this")
    private final Map<BuildRequest, CompletableFuture<Void>> runningBuilds = new HashMap<>();

    /** The running background builds for which a query has begun to wait. */
    private final Set<BuildRequest> awaitedBuilds = ConcurrentHashMap.newKeySet();

    ImageBuilder(
            SectionCache cache,
            ImageFormat format,
            Throttle throttle,
            NodeAddress address,
            BroadcastMetrics metrics,
            ExecutorService executor) {
        this.cache = cache;
        this.format = format;
        this.throttle = throttle;
        this.address = address;
        this.metrics = metrics;
        this.executor = executor;
    }

    Path getDirectory() {
        return format.directory();
    }

    /**
     * Claims the sections of {@code request} until {@link #endBuild}, or returns the end of the build that has claimed
     * some. Coordinators that ask for one image at the same time thereby share one build. Background builds run one at a time,
     * because each occupies an I/O thread for long.
     */
    synchronized @Nullable CompletableFuture<?> tryBeginBuild(BuildRequest request) {
        for (Map.Entry<BuildRequest, CompletableFuture<Void>> running : runningBuilds.entrySet()) {
            BuildRequest other = running.getKey();
            boolean overlaps = other.imageId().equals(request.imageId())
                    && !Collections.disjoint(other.listSectionNames(), request.listSectionNames());
            if (overlaps && !request.background()) {
                awaitedBuilds.add(other);
            }
            if (overlaps || (other.background() && request.background())) {
                return running.getValue();
            }
        }
        runningBuilds.put(request, new CompletableFuture<>());
        return null;
    }

    void endBuild(BuildRequest request) {
        CompletableFuture<Void> end;
        synchronized (this) {
            end = runningBuilds.remove(request);
            awaitedBuilds.remove(request);
        }
        if (end != null) {
            end.complete(null);
        }
    }

    /** Deletes the sections of a subquery whose coordinator will not learn of them. */
    void discardSections(BuildRequest request) {
        cache.endLease(request.imageId());
    }

    /** Returns the requested sections that this worker already holds, by name. */
    Map<String, SectionId> findExistingSections(BuildRequest request) {
        List<SectionId> ids = request.shared() ? cache.listSections(request.imageId()) : List.of();
        IndexSummary index = request.existingIndex() != null
                ? request.existingIndex().id().index()
                : ids.stream()
                        .filter(SectionId::isIndex)
                        .map(SectionId::index)
                        .findFirst()
                        .orElse(null);
        Map<String, SectionId> idsByName = new HashMap<>();
        ids.stream().filter(id -> id.index().equals(index)).forEach(id -> idsByName.put(id.name(), id));
        idsByName.keySet().retainAll(request.listSectionNames());
        return idsByName;
    }

    List<SectionDescriptor> describeSections(BuildRequest request, Map<String, SectionId> idsByName) {
        return request.listSectionNames().stream()
                .map(idsByName::get)
                .map(id -> new SectionDescriptor(id, address, null))
                .toList();
    }

    /** Builds a small image in {@code memory}, and returns descriptors that contain it. */
    List<SectionDescriptor> buildInline(BuildRequest request, StagedTable table, MemoryContext memory) {
        List<String> names = request.listSectionNames();
        List<Content> contents = new ArrayList<>();
        for (String name : names) {
            Buffer bytes = createWriter(request, name, table).writeToMemory(memory);
            contents.add(new Content(bytes, Chunks.hashContent(bytes.asSegment())));
        }
        IndexSummary index = SectionPublisher.summarizeIndex(
                new KeyIndex(contents.getLast().bytes(), contents.getLast().hash()), true);
        List<SectionDescriptor> sections = new ArrayList<>();
        for (Content content : contents) {
            byte[] bytes = NativeMemory.toArray(
                    content.bytes().address(), (int) content.bytes().size());
            String name = names.get(sections.size());
            SectionId id =
                    new SectionId(request.imageId(), false, index, name, null, content.hash(), bytes.length, null);
            sections.add(new SectionDescriptor(id, address, bytes));
            metrics.sentBytes().add(bytes.length);
        }
        metrics.builds().increment();
        return sections;
    }

    /** Builds the missing sections, and adds them to the cache. It blocks. */
    List<SectionDescriptor> buildFiles(BuildRequest request, StagedTable table) {
        Map<String, SectionId> idsByName = findExistingSections(request);
        List<String> names = new ArrayList<>(request.listSectionNames().reversed());
        names.removeAll(idsByName.keySet());
        return throttle.callWork(() -> request.background() && !awaitedBuilds.contains(request), () -> {
            try (SectionPublisher publisher = new SectionPublisher(cache, format, request, table)) {
                Map<String, SectionFile> filesByName =
                        mapNames(request, names, name -> publisher.writeFile(createWriter(request, name, table)));
                if (names.remove(SectionId.INDEX_NAME)) {
                    idsByName.put(
                            SectionId.INDEX_NAME,
                            publisher.addIndex(requireNonNull(filesByName.get(SectionId.INDEX_NAME))));
                    metrics.builds().increment();
                } else if (request.existingIndex() != null) {
                    publisher.useIndex(
                            request.existingIndex().id(),
                            request.existingIndex().origin());
                } else {
                    publisher.useIndex(requireNonNull(idsByName.get(SectionId.INDEX_NAME)), null);
                }
                idsByName.putAll(mapNames(
                        request,
                        names,
                        name -> publisher.addColumn(
                                name,
                                table.getType(request.columnSectionNames().indexOf(name)),
                                requireNonNull(filesByName.get(name)))));
                return describeSections(request, idsByName);
            }
        });
    }

    /** Applies {@code function} to each name, in parallel unless the build is in the background. It returns or fails after the last call. */
    private <T> Map<String, T> mapNames(BuildRequest request, List<String> names, Function<String, T> function) {
        Executor selectedExecutor = request.background() ? Runnable::run : AttemptThreads.wrapExecutor(executor);
        Map<String, CompletableFuture<T>> results = Maps.toMap(
                names, name -> CompletableFuture.completedFuture(name).thenApplyAsync(function, selectedExecutor));
        Futures.getResult(Futures.whenAllEnd(results.values()));
        return Maps.transformValues(results, CompletableFuture::resultNow);
    }

    private static SectionWriter createWriter(BuildRequest request, String name, StagedTable table) {
        return name.equals(SectionId.INDEX_NAME)
                ? new KeyIndexWriter(table, request.keys())
                : new ColumnWriter(table, request.columnSectionNames().indexOf(name));
    }
}

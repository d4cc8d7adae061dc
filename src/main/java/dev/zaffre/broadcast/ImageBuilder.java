package dev.zaffre.broadcast;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.broadcast.cache.Chunks;
import dev.zaffre.broadcast.cache.SectionCache;
import dev.zaffre.broadcast.cache.SectionFile;
import dev.zaffre.broadcast.cache.SectionId;
import dev.zaffre.broadcast.cache.SectionId.IndexSummary;
import dev.zaffre.broadcast.image.ColumnWriter;
import dev.zaffre.broadcast.image.KeyIndex;
import dev.zaffre.broadcast.image.KeyIndexWriter;
import dev.zaffre.broadcast.image.SectionWriter;
import dev.zaffre.broadcast.image.StagedTable;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.memory.NativeMemory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Turns staged rows into sections, for all the builds of one worker. */
final class ImageBuilder {
    private record Content(Buffer bytes, long hash) {}

    private final SectionCache cache;
    private final Path directory;
    private final NodeAddress address;
    private final BroadcastMetrics metrics;
    private final ExecutorService executor;

    @GuardedBy("this")
    private final Map<BuildRequest, CompletableFuture<Void>> runningBuilds = new HashMap<>();

    ImageBuilder(
            SectionCache cache,
            Path directory,
            NodeAddress address,
            BroadcastMetrics metrics,
            ExecutorService executor) {
        this.cache = cache;
        this.directory = directory;
        this.address = address;
        this.metrics = metrics;
        this.executor = executor;
    }

    Path getDirectory() {
        return directory;
    }

    /**
     * Claims the sections of {@code request} until {@link #endBuild}, or returns the end of the build that has claimed
     * some. Coordinators that ask for one image at the same time thereby share one build.
     */
    synchronized @Nullable CompletableFuture<?> tryBeginBuild(BuildRequest request) {
        for (Map.Entry<BuildRequest, CompletableFuture<Void>> running : runningBuilds.entrySet()) {
            if (running.getKey().imageId().equals(request.imageId())
                    && !Collections.disjoint(running.getKey().listSectionNames(), request.listSectionNames())) {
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
        }
        if (end != null) {
            end.complete(null);
        }
    }

    /** Returns the requested sections that this worker already holds, by name. */
    Map<String, SectionId> findExistingSections(BuildRequest request) {
        List<SectionId> ids = request.shared() ? cache.listSections(request.imageId()) : List.of();
        IndexSummary index = request.existingIndex() != null
                ? request.existingIndex()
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
        IndexSummary index = summarizeIndex(contents.getLast());
        List<SectionDescriptor> sections = new ArrayList<>();
        for (Content content : contents) {
            byte[] bytes = NativeMemory.toArray(
                    content.bytes().address(), (int) content.bytes().size());
            sections.add(new SectionDescriptor(
                    createId(request, index, names.get(sections.size()), content), address, bytes));
            metrics.sentBytes().add(bytes.length);
        }
        metrics.builds().increment();
        return sections;
    }

    /** Builds the missing sections in parallel, and adds them to the cache. It blocks. */
    List<SectionDescriptor> buildFiles(BuildRequest request, StagedTable table, MemoryPool queryPool)
            throws InterruptedException, ExecutionException {
        Map<String, SectionId> idsByName = findExistingSections(request);
        SectionId existingIndexId = idsByName.get(SectionId.INDEX_NAME);
        IndexSummary index = existingIndexId != null ? existingIndexId.index() : request.existingIndex();
        if (index != null && index.rowCount() != table.getRowCount()) {
            throw new ZaffreException(
                    ErrorCode.DATA_CORRUPT,
                    "The index of broadcast image %s has %d rows, but its table now gave %d"
                            .formatted(request.imageId(), index.rowCount(), table.getRowCount()));
        }
        List<String> names = new ArrayList<>(request.listSectionNames().reversed());
        names.removeAll(idsByName.keySet());
        List<SectionFile> files = writeFiles(request, names, table);
        if (index == null) {
            index = summarizeIndex(getContent(files.getFirst()));
            metrics.builds().increment();
        }
        for (int fileIndex = 0; fileIndex < files.size(); fileIndex++) {
            SectionId id = createId(request, index, names.get(fileIndex), getContent(files.get(fileIndex)));
            cache.addSection(id, files.get(fileIndex), queryPool);
            idsByName.put(id.name(), id);
        }
        return describeSections(request, idsByName);
    }

    private List<SectionFile> writeFiles(BuildRequest request, List<String> names, StagedTable table)
            throws InterruptedException, ExecutionException {
        List<Future<SectionFile>> results = executor.invokeAll(names.stream()
                .map(name -> createWriter(request, name, table))
                .<Callable<SectionFile>>map(
                        writer -> () -> SectionFile.write(directory, writer.getMaxSize(), writer::write))
                .toList());
        List<SectionFile> files = results.stream()
                .filter(result -> result.state() == Future.State.SUCCESS)
                .map(Future::resultNow)
                .toList();
        for (Future<SectionFile> result : results) {
            if (result.state() != Future.State.SUCCESS) {
                files.forEach(SectionFile::close);
                throw new ExecutionException(result.exceptionNow());
            }
        }
        return files;
    }

    private static SectionWriter createWriter(BuildRequest request, String name, StagedTable table) {
        return name.equals(SectionId.INDEX_NAME)
                ? new KeyIndexWriter(table, request.keys())
                : new ColumnWriter(table, request.columnSectionNames().indexOf(name));
    }

    private static Content getContent(SectionFile file) {
        return new Content(file.getBuffer(), file.getContentHash());
    }

    private static IndexSummary summarizeIndex(Content content) {
        KeyIndex index = new KeyIndex(content.bytes());
        return new IndexSummary(content.hash(), index.getRowCount(), index.getGroups() == null);
    }

    private static SectionId createId(BuildRequest request, IndexSummary index, String name, Content content) {
        return new SectionId(
                request.imageId(),
                request.shared(),
                index,
                name,
                content.hash(),
                content.bytes().size());
    }
}

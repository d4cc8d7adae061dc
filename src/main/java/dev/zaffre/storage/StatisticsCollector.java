package dev.zaffre.storage;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Column;
import dev.zaffre.storage.manifest.Manifest;
import dev.zaffre.storage.manifest.Manifest.SampledSplit;
import dev.zaffre.storage.manifest.Manifest.SplitKey;
import dev.zaffre.storage.replica.Holdings.Worker;
import dev.zaffre.storage.replica.StorageMessages;
import dev.zaffre.storage.replica.StorageMessages.DescriptionRequest;
import dev.zaffre.storage.replica.StorageMessages.SampleRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Reads the statistics of one table from the file indexes on workers. Its methods block. */
final class StatisticsCollector {
    private final CatalogPublisher publisher;
    private final Manifest manifest;
    private final List<Worker> workers;
    private final List<Column> columns;
    private final Map<Long, String> holderIdsByFileId = new HashMap<>();

    /** {@code selectHolder} returns a worker that holds a file. */
    StatisticsCollector(CatalogPublisher publisher, Manifest manifest, Function<Manifest.Entry, Worker> selectHolder) {
        this.publisher = publisher;
        this.manifest = manifest;
        columns = manifest.schema().columns().stream()
                .filter(column -> column.type() != null)
                .map(column -> new Column(column.name(), requireNonNull(column.type())))
                .toList();
        Map<String, Worker> workersById = new HashMap<>();
        for (Manifest.Entry entry : manifest.entries()) {
            Worker holder = selectHolder.apply(entry);
            holderIdsByFileId.put(entry.fileId(), holder.id());
            workersById.put(holder.id(), holder);
        }
        workers = List.copyOf(workersById.values());
    }

    List<SampledSplit> collectSample() {
        Map<String, List<SplitKey>> keysByWorkerId = Manifest.selectSample(manifest.entries()).stream()
                .collect(Collectors.groupingBy(key -> getHolderId(key.fileId())));
        return publisher
                .callWorkers(
                        workers,
                        StorageMessages.SAMPLE_SPLITS,
                        worker -> new SampleRequest(keysByWorkerId.getOrDefault(worker.id(), List.of()), columns))
                .stream()
                .flatMap(sample -> sample.splits().stream())
                .toList();
    }

    /** Returns the manifest's entries, each with the statistics of its file. */
    List<Manifest.Entry> collectEntries() {
        Map<String, List<Long>> fileIdsByWorkerId =
                holderIdsByFileId.keySet().stream().collect(Collectors.groupingBy(this::getHolderId));
        Map<Long, Manifest.Entry> entriesByFileId = publisher
                .callWorkers(
                        workers,
                        StorageMessages.DESCRIBE_FILES,
                        worker ->
                                new DescriptionRequest(fileIdsByWorkerId.getOrDefault(worker.id(), List.of()), columns))
                .stream()
                .flatMap(descriptions -> descriptions.entries().stream())
                .collect(Collectors.toMap(Manifest.Entry::fileId, Function.identity()));
        return manifest.entries().stream()
                .map(entry ->
                        requireNonNull(entriesByFileId.get(entry.fileId())).withWorkerIds(entry.workerIds()))
                .toList();
    }

    private String getHolderId(long fileId) {
        return requireNonNull(holderIdsByFileId.get(fileId));
    }
}

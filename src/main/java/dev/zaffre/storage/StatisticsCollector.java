package dev.zaffre.storage;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Column;
import dev.zaffre.storage.manifest.Manifest;
import dev.zaffre.storage.manifest.Manifest.SampledSplit;
import dev.zaffre.storage.manifest.Manifest.SplitKey;
import dev.zaffre.storage.replica.Holdings.Worker;
import dev.zaffre.storage.replica.StorageMessages;
import dev.zaffre.storage.replica.StorageMessages.SampleRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Reads the statistics of one table from the file indexes on workers. Its methods block. */
final class StatisticsCollector {
    private final WorkerCalls workerCalls;
    private final Manifest manifest;
    private final List<Worker> workers;
    private final List<Column> columns;
    private final Map<Long, String> holderIdsByFileId = new HashMap<>();

    /** {@code selectHolder} returns a worker that holds a file. */
    StatisticsCollector(WorkerCalls workerCalls, Manifest manifest, Function<Manifest.Entry, Worker> selectHolder) {
        this.workerCalls = workerCalls;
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
        return workerCalls
                .callWorkers(
                        workers,
                        StorageMessages.SAMPLE_SPLITS,
                        worker -> new SampleRequest(keysByWorkerId.getOrDefault(worker.id(), List.of()), columns))
                .stream()
                .flatMap(sample -> sample.splits().stream())
                .toList();
    }

    private String getHolderId(long fileId) {
        return requireNonNull(holderIdsByFileId.get(fileId));
    }
}

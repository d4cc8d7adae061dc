package dev.zaffre.table.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Json;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.external.ExportSpec;
import dev.zaffre.sql.write.UrlExport;
import dev.zaffre.storage.external.ExportFile;
import dev.zaffre.storage.external.ExportManifest;
import dev.zaffre.storage.external.ExternalFiles;
import dev.zaffre.storage.object.Locations;
import dev.zaffre.storage.object.ObjectStores;
import dev.zaffre.transport.codec.RecordCodec;
import java.time.Duration;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs {@code COPY TO} a URL. The workers upload the files, which stay invisible until this completes those of the one successful
 * attempt. So neither a failed attempt nor a worker that was paused can add a file. The manifest comes last. Thread-safe.
 */
public final class QueryExporter {
    private static final Logger LOGGER = LoggerFactory.getLogger(QueryExporter.class);

    /** A smaller result, like a sorted one, is written by one task, whose file names sort in the order of its rows. */
    private static final long MIN_PARALLEL_ROW_COUNT = 1 << 20;

    private static final int CONCURRENT_REQUEST_COUNT = 16;
    private static final Duration CANCELLATION_INTERVAL = Duration.ofMillis(100);

    private final Semaphore permits = new Semaphore(ExternalFiles.CONCURRENT_EXPORT_COUNT - 1, true);
    private final ObjectStores store;

    public QueryExporter(ObjectStores store) {
        this.store = store;
    }

    /** Blocks until the manifest is durable, and returns the number of rows. */
    public long exportRows(UrlExport export, WriteJob job) {
        while (!Uninterruptibles.tryAcquireUninterruptibly(permits, CANCELLATION_INTERVAL)) {
            job.checkCancellation();
        }
        try {
            return writeExport(export, job);
        } finally {
            permits.release();
        }
    }

    private long writeExport(UrlExport export, WriteJob job) {
        String directory = export.spec().prefix();
        String id = HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextInt());
        String marker = directory + ExportManifest.MARKER_PREFIX + id;
        ExportSpec spec = export.spec().withPrefix(directory + ExportManifest.FILE_PREFIX + id + "-");
        requireEmpty(directory, !store.hasObjects(directory));
        List<ExportFile.Result> files;
        try {
            store.writeObject(marker, new byte[0]);
            // Of two concurrent exports, at least one sees the marker of the other.
            requireEmpty(directory, store.listObjects(directory).size() == 1);
            files = uploadFiles(export, spec, job);
            job.beginCommit();
        } catch (RuntimeException e) {
            cleanUp(spec, List.of(marker));
            throw e;
        }
        completeUploads(files, spec, marker);
        ExportManifest manifest = ExportManifest.of(files.stream()
                .map(file -> new ExportManifest.Entry(
                        Locations.getFileName(file.upload().location()),
                        file.upload().size(),
                        file.rowCount()))
                .toList());
        try {
            store.writeObject(
                    directory + ExportManifest.NAME, Json.formatText(manifest).getBytes(UTF_8));
        } catch (ZaffreException e) {
            throw new ZaffreException(
                    ErrorCode.COMMIT_UNKNOWN, "The export is complete only if it has a manifest. " + e.getMessage(), e);
        }
        cleanUp(spec, List.of(marker));
        return manifest.rowCount();
    }

    private List<ExportFile.Result> uploadFiles(UrlExport export, ExportSpec spec, WriteJob job) {
        QueryPlan plan = QueryWritePlanner.addWriters(
                export.rows().query(),
                export.rows().values(),
                export.rows().query().ordered() ? Long.MAX_VALUE : MIN_PARALLEL_ROW_COUNT,
                rows -> new PlanNode.Export(rows, spec));
        List<ExportFile.Result> files = job.runPlan(plan).stream()
                .flatMap(row -> RecordCodec.decodeValue(
                        (byte[]) requireNonNull(row.getFirst()), ExternalFiles.ExportedFiles.class)
                        .files()
                        .stream())
                .sorted(Comparator.comparing(file -> file.upload().location()))
                .toList();
        if (!files.isEmpty()) {
            return files;
        }
        // A reader needs one file for the columns.
        try (ExportFile empty = new ExportFile(store, spec, "empty", 1)) {
            return List.of(empty.finishFile());
        }
    }

    /** After a failure {@code marker} stays, because the server may apply a request at any time after its timeout. */
    private void completeUploads(List<ExportFile.Result> files, ExportSpec spec, String marker) {
        try {
            var _ = BlockingTasks.mapConcurrently(
                    files, CONCURRENT_REQUEST_COUNT, file -> store.getS3().completeUpload(file.upload()));
        } catch (RuntimeException e) {
            cleanUp(spec, files.stream().map(file -> file.upload().location()).toList());
            ZaffreException failure = ZaffreException.from(e);
            throw new ZaffreException(
                    failure.getCode(),
                    "%s. %s marks the export as incomplete; empty the prefix, or name another one"
                            .formatted(failure.getMessage(), marker),
                    e);
        }
    }

    /** Aborts the unfinished uploads of {@code spec}, so that they add no object, and then deletes {@code locations}. */
    private void cleanUp(ExportSpec spec, List<String> locations) {
        for (Runnable step : List.<Runnable>of(
                () -> store.getS3().abortUploads(spec.prefix()), () -> locations.forEach(store::deleteObject))) {
            try {
                step.run();
            } catch (ZaffreException e) {
                LOGGER.warn("Cannot clean up after an export: {}", e.getMessage());
            }
        }
    }

    private static void requireEmpty(String directory, boolean isEmpty) {
        if (!isEmpty) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    directory + " already has objects, which an export never overwrites; name an empty prefix");
        }
    }
}

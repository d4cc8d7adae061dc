package dev.zaffre.table.write;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.FinalFailure;
import dev.zaffre.common.Futures;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.ExternalSlice;
import dev.zaffre.table.load.DurationUnits;
import dev.zaffre.table.load.ImportTarget;
import dev.zaffre.table.load.SchemaMerger;
import dev.zaffre.table.load.SourceLocation;
import dev.zaffre.table.metadata.Lineage;
import dev.zaffre.table.placement.ReplicaLocations.Worker;
import dev.zaffre.transport.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The source files of one load on one node, which its {@link SourceHost} serves until this is closed. Its methods block. */
final class HostedSource implements OpenSource {
    /** A host reads all of its files before it responds. A lost one ends the call earlier, by its connection. */
    private static final Duration TIMEOUT = Duration.ofHours(12);

    private final SourceHost.SourceId sourceId =
            new SourceHost.SourceId(ThreadLocalRandom.current().nextLong());
    private final Connection connection;
    private final NodeAddress address;
    private final List<SourceLocation> files;
    private final List<Integer> fileNumbers;
    private final @Nullable String workerId;
    private final CompletableFuture<SourceHost.SourceSummary> summary;

    /** Starts to open those of {@code allFiles} with the indexes {@code fileNumbers}, which are on one node. */
    HostedSource(
            ImportTarget target,
            List<SourceLocation> allFiles,
            List<Integer> fileNumbers,
            List<Column> knownColumns,
            WriteServices services) {
        this.fileNumbers = fileNumbers;
        files = fileNumbers.stream().map(allFiles::get).toList();
        workerId = files.getFirst().workerId();
        Worker worker = workerId == null ? null : services.locations().findWorker(workerId);
        if (workerId != null && worker == null) {
            throw createLossError(workerId, files.getFirst().name());
        }
        address = worker == null
                ? services.transport().getAddress()
                : worker.report().address();
        connection = worker == null ? services.transport().connect(address) : worker.connection();
        summary = connection.call(
                SourceHost.OPEN_SOURCE,
                new SourceHost.OpenRequest(sourceId, target.tableName(), files, knownColumns),
                TIMEOUT);
    }

    private SourceHost.SourceSummary getSummary() {
        return awaitResponse(summary);
    }

    /** The host reads a column only if a merge needs its statistics. */
    @Override
    public List<SchemaMerger.FileSchema> describeSchemas(String role) {
        Map<String, @Nullable Type> typesByName = new LinkedHashMap<>();
        getSummary().columnNames().forEach(name -> typesByName.put(name, null));
        getSummary().columns().forEach(column -> typesByName.put(column.name(), column.type()));
        return List.of(new SchemaMerger.FileSchema(
                typesByName,
                name -> describeColumn(name).fileName() + (workerId == null ? "" : " on " + workerId) + role,
                column -> describeColumn(column.name()).statistics()));
    }

    @Override
    public List<DurationUnits.ColumnUnit> listDurationUnits() {
        return getSummary().durationUnits();
    }

    @Override
    public List<InputSlice> listSlices(long sliceRowCount, int columnCount) {
        List<InputSlice> slices = new ArrayList<>();
        for (int fileIndex = 0; fileIndex < files.size(); fileIndex++) {
            String location = NodeStore.formatLocation(address, new SourceHost.FileKey(sourceId, fileIndex));
            List<Integer> rowCounts = getSummary().splitRowCounts().get(fileIndex);
            int[] bounds = OpenSource.divideSplits(
                    rowCounts.size(), files.get(fileIndex).rowCount(), sliceRowCount, columnCount);
            for (int index = 1; index < bounds.length; index++) {
                int start = bounds[index - 1];
                int end = bounds[index];
                slices.add(new InputSlice.External(
                        this,
                        new ExternalSlice(location, start, end - start),
                        files.get(fileIndex).name(),
                        rowCounts.subList(start, end),
                        Lineage.of(fileNumbers.get(fileIndex)),
                        workerId == null ? List.of() : List.of(workerId)));
            }
        }
        return slices;
    }

    @Override
    public void requireHost() {
        if (!connection.isOpen()) {
            throw createLossError(workerId, files.getFirst().name());
        }
    }

    @Override
    public void close() {
        var _ = summary.thenRun(() -> connection.send(SourceHost.CLOSE_SOURCE, sourceId));
    }

    private SourceHost.ColumnSummary describeColumn(String name) {
        return awaitResponse(
                connection.call(SourceHost.DESCRIBE_COLUMN, new SourceHost.ColumnRequest(sourceId, name), TIMEOUT));
    }

    private <R> R awaitResponse(CompletableFuture<R> response) {
        try {
            return Futures.getResult(response);
        } catch (ZaffreException e) {
            requireHost();
            throw workerId == null ? e : new ZaffreException(e.getCode(), workerId + ": " + e.getMessage(), e);
        }
    }

    static ZaffreException createLossError(@Nullable String workerId, String fileName) {
        return new FinalFailure(
                ErrorCode.DATA_UNAVAILABLE,
                "%s was lost with the only copy of %s. The table would lack the files on the absent workers [%1$s]"
                        .formatted(workerId, fileName));
    }
}

package dev.zaffre.table.load;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.FinalFailure;
import dev.zaffre.common.Futures;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.ExternalSlice;
import dev.zaffre.table.catalog.ReplicaLocations.Worker;
import dev.zaffre.table.metadata.DurationUnits;
import dev.zaffre.table.metadata.Lineage;
import dev.zaffre.table.metadata.SchemaMerger;
import dev.zaffre.table.write.InputSlice;
import dev.zaffre.table.write.OpenSource;
import dev.zaffre.table.write.WriteServices;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.RequestType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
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
    private final Map<SourceHost.ColumnRequest, SourceHost.ColumnSummary> columnSummaries = new HashMap<>();
    private final Map<SourceHost.ConversionRequest, SourceHost.ConversionResult> conversionResults = new HashMap<>();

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
                new SourceHost.OpenRequest(sourceId, target.tableName(), files, knownColumns, /* listsSchemas= */ true),
                TIMEOUT);
    }

    private SourceHost.SourceSummary getSummary() {
        return awaitResponse(summary);
    }

    /** The host reads a column only if a merge needs its statistics. */
    @Override
    public List<SchemaMerger.FileSchema> describeSchemas(String role) {
        return getSummary().schemas().stream()
                .map(schema -> {
                    Map<String, @Nullable Type> typesByName = new LinkedHashMap<>();
                    schema.names().forEach(name -> typesByName.put(name, null));
                    schema.columns().forEach(column -> typesByName.put(column.name(), column.type()));
                    Function<String, SourceHost.ColumnSummary> describeColumn = name -> callHost(
                            SourceHost.DESCRIBE_COLUMN,
                            new SourceHost.ColumnRequest(sourceId, name, typesByName.get(name)),
                            columnSummaries);
                    return new SchemaMerger.FileSchema(
                            typesByName,
                            name -> describeColumn.apply(name).fileName()
                                    + (workerId == null ? "" : " on " + workerId)
                                    + role,
                            column -> describeColumn.apply(column.name()).statistics(),
                            (column, type) -> callHost(
                                            SourceHost.VERIFY_CONVERSION,
                                            new SourceHost.ConversionRequest(sourceId, column, type),
                                            conversionResults)
                                    .isExact());
                })
                .toList();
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

    /** Several schemas may have the same column, which the host reads once. */
    private <H, R> R callHost(RequestType<H, R> type, H request, Map<H, R> responses) {
        return responses.computeIfAbsent(request, _ -> awaitResponse(connection.call(type, request, TIMEOUT)));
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

package dev.zaffre.cli;

import static dev.zaffre.table.load.TableAdministration.APPEND_ROWS;
import static dev.zaffre.table.load.TableAdministration.CHANGE_TABLE;
import static dev.zaffre.table.load.TableAdministration.DELETE_ROWS;
import static java.util.Objects.requireNonNull;

import dev.zaffre.bench.change.TableClient;
import dev.zaffre.bench.history.ChangeRequest;
import dev.zaffre.bench.history.ChangeResult;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.Append;
import dev.zaffre.table.load.TableAdministration.Deletion;
import dev.zaffre.table.load.TableAdministration.RowCounts;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.transport.RequestType;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.concurrent.CompletionException;

/** Sends a benchmark's table changes as the {@code table} command does. */
record RpcTableClient(URI coordinatorUrl, WriterOption writer) implements TableClient {
    @Override
    public ChangeResult sendChange(ChangeRequest request, Path directory) throws IOException {
        String table = request.table();
        Source source = new Source(directory.toAbsolutePath().toString(), /* onWorkers= */ false, 0);
        try {
            return switch (request.operation()) {
                case ADD -> changeTable(new TableChange(Action.ADD, table, source));
                case REPLACE -> changeTable(new TableChange(Action.REPLACE, table, source));
                case DROP -> changeTable(new TableChange(Action.DROP, table, null));
                case APPEND ->
                    toResult(requestChange(
                            APPEND_ROWS, new Append(table, source, request.predicate(), request.requestId())));
                case TRANSACTION -> throw new IllegalArgumentException("A table command runs no SQL");
                case DELETE ->
                    toResult(requestChange(DELETE_ROWS, new Deletion(table, requireNonNull(request.predicate()))));
            };
        } catch (CompletionException e) {
            ZaffreException failure = ZaffreException.from(e);
            String message = String.valueOf(failure.getMessage());
            if (message.contains(TableAdministration.DELETED_APPEND_REASON)) {
                return ChangeResult.REFUSED;
            }
            if (message.contains(TableAdministration.AMBIGUOUS_APPEND_REASON)) {
                return ChangeResult.AMBIGUOUS;
            }
            throw failure;
        }
    }

    private ChangeResult changeTable(TableChange change) throws IOException {
        var _ = requestChange(CHANGE_TABLE, change);
        return ChangeResult.NO_ROWS;
    }

    /** Discards the progress, which would fill the benchmark's report. */
    private <H, R> R requestChange(RequestType<H, R> type, H request) throws IOException {
        return writer.createClient().requestChange(type, request, _ -> {});
    }

    private static ChangeResult toResult(RowCounts counts) {
        return new ChangeResult(counts.appendedRowCount(), counts.deletedRowCount(), counts.isRepeat());
    }
}

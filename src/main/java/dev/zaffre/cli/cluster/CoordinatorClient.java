package dev.zaffre.cli.cluster;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.table.backup.BackupMessages;
import dev.zaffre.table.catalog.CatalogChange;
import dev.zaffre.table.load.DirectoryImport;
import dev.zaffre.table.transaction.CatalogAdministration;
import dev.zaffre.table.write.LoadReport;
import dev.zaffre.table.write.WriteProgress;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.IdleTimeout;
import dev.zaffre.transport.RequestType;
import dev.zaffre.transport.Transport;
import dev.zaffre.transport.TransportException;
import dev.zaffre.transport.tls.TlsSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends a command's requests to the RPC port of a coordinator. Its methods block, and fail with a CompletionException.
 *
 * @param caFile absent without TLS
 * @param silenceTimeout a coordinator that is paused, cut off or without power does not close the connection
 */
public record CoordinatorClient(
        NodeAddress address,
        @Nullable String secret,
        @Nullable Path caFile,
        Duration silenceTimeout) {
    public static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(20);
    public static final int PINGS_PER_TIMEOUT = 20;

    /** It needs no handler, because the error for an unknown request is a response too. */
    public static final RequestType<Empty, Empty> PING = new RequestType<>("cli.ping", Empty.class, Empty.class);

    /** A backup or a restore may copy files for days, and a lost coordinator ends the call earlier, by its connection. */
    private static final Duration CHANGE_TIMEOUT = Duration.ofDays(365);

    private static final Duration INITIALIZATION_TIMEOUT = Duration.ofMinutes(2);

    /** Runs {@code cluster init}, and returns false if the cluster existed already. */
    @CanIgnoreReturnValue
    public boolean initializeCluster() {
        return call(CatalogAdministration.INITIALIZE_CLUSTER, Empty.INSTANCE, INITIALIZATION_TIMEOUT)
                .isNew();
    }

    /** Returns the warnings. */
    @CanIgnoreReturnValue
    public List<String> importTables(DirectoryImport.Request request) {
        return requestChange(DirectoryImport.IMPORT_TABLES, request).messages();
    }

    public <H, R> R call(RequestType<H, R> type, H request, Duration timeout) {
        return useConnection(_ -> {}, connection -> connection.call(type, request, timeout));
    }

    /** Prints the progress of the change to standard error. */
    public <H, R> R requestChange(RequestType<H, R> type, H request) {
        return requestChange(type, request, progress -> System.err.println(progress.formatText()));
    }

    /** The error says so if the coordinator was lost after it may have received {@code request}. */
    public <H, R> R requestChange(RequestType<H, R> type, H request, Consumer<WriteProgress> progressListener) {
        return useConnection(
                progressListener,
                connection -> connection.call(type, request, CHANGE_TIMEOUT).exceptionally(cause -> {
                    ZaffreException failure = ZaffreException.from(cause);
                    throw failure instanceof TransportException && connection.wasEstablished()
                            ? CatalogChange.createInDoubtException(failure)
                            : failure;
                }));
    }

    /** Returns a transport for the RPC ports of any nodes. The caller closes it. */
    public static Transport createTransport(@Nullable String secret, @Nullable Path caFile) {
        Configuration configuration = caFile == null
                ? Configuration.DEFAULTS
                : new Configuration(Map.of(TlsSettings.CA_FILE.key(), caFile.toString()));
        NodeOptions options = new NodeOptions(
                "command-line", Path.of(""), "127.0.0.1", "127.0.0.1", 0, 0, secret, List.of(), configuration);
        return new Transport(options, new Metrics());
    }

    private <R> R useConnection(
            Consumer<WriteProgress> progressListener, Function<Connection, CompletableFuture<R>> startCall) {
        try (Transport transport = createTransport(secret, caFile)) {
            transport.registerSyncHandler(WriteProgress.REPORT_PROGRESS, (_, progress) -> {
                progressListener.accept(progress);
                return Empty.INSTANCE;
            });
            transport.registerSyncHandler(LoadReport.REPORT_LOAD, (_, report) -> {
                report.sentences().forEach(System.err::println);
                return Empty.INSTANCE;
            });
            transport.registerSyncHandler(BackupMessages.REPORT_PROGRESS, (_, progress) -> {
                System.err.println(progress.formatText());
                return Empty.INSTANCE;
            });
            Connection connection = transport.connect(address);
            IdleTimeout.start(connection, silenceTimeout.dividedBy(PINGS_PER_TIMEOUT), silenceTimeout, _ -> {
                var _ = connection.call(PING, Empty.INSTANCE, silenceTimeout);
            });
            return startCall.apply(connection).join();
        }
    }
}

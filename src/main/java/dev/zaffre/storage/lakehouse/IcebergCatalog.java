package dev.zaffre.storage.lakehouse;

import com.google.common.base.Throwables;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.object.ObjectSettings;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLException;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.SessionCatalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.exceptions.NotAuthorizedException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.rest.HTTPClient;
import org.apache.iceberg.rest.RESTSessionCatalog;
import org.apache.iceberg.rest.RESTUtil;

/** The Iceberg REST catalog. No error quotes its responses, which may have the credentials or an issued token in any encoding. */
final class IcebergCatalog {
    /** Bounds all requests for one table, because the client waits for any {@code Retry-After}. */
    static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final Configuration configuration;
    private final String url;
    private final Duration timeout;

    IcebergCatalog(Configuration configuration, Duration timeout) {
        this.configuration = configuration;
        this.timeout = timeout;
        url = configuration.get(ObjectSettings.CATALOG_URL);
        if (!url.matches("https?://[^@]+")) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION,
                    "--iceberg-table needs the setting iceberg.catalog_url on the coordinator: an HTTP URL without credentials");
        }
    }

    /** Blocks, and returns the current metadata of {@code tableName}. */
    TableMetadata readMetadata(String tableName, FileIO files) {
        if (!tableName.matches("[^.]+(\\.[^.]+)+")) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST, "Invalid --iceberg-table '" + tableName + "': expected NAMESPACE.TABLE");
        }
        Map<String, String> properties = new HashMap<>(Map.of(
                "uri",
                url,
                "rest.client.connection-timeout-ms",
                Long.toString(TIMEOUT.toMillis()),
                "rest.client.socket-timeout-ms",
                Long.toString(TIMEOUT.toMillis()),
                "rest.client.max-retries",
                "3",
                "rest-metrics-reporting-enabled",
                "false"));
        properties.putAll(ObjectSettings.readProperties(configuration, ObjectSettings.CATALOG_PROPERTIES_FILE));
        FutureTask<TableMetadata> request = new FutureTask<>(() -> loadTable(tableName, properties, files));
        BlockingTasks.start(request);
        try {
            return request.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            throw translateFailure(tableName, e);
        } catch (TimeoutException _) {
            throw createReadError(tableName, "no result within " + timeout.toMillis() + " ms");
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw createReadError(tableName, "the request was interrupted");
        } finally {
            request.cancel(/* mayInterruptIfRunning= */ true);
        }
    }

    private static TableMetadata loadTable(String tableName, Map<String, String> properties, FileIO files)
            throws IOException {
        try (RESTSessionCatalog catalog = new RESTSessionCatalog(
                values -> HTTPClient.builder(values)
                        .uri(values.get("uri"))
                        .withHeaders(RESTUtil.configHeaders(values))
                        .build(),
                (_, _) -> files)) {
            catalog.initialize("zaffre", properties);
            TableMetadata metadata = ((HasTableOperations) catalog.loadTable(
                            SessionCatalog.SessionContext.createEmpty(), TableIdentifier.parse(tableName)))
                    .operations()
                    .current();
            // With snapshot-loading-mode=refs, the first call requests the snapshots, which needs the open client.
            var _ = metadata.snapshots();
            return metadata;
        }
    }

    private ZaffreException translateFailure(String tableName, ExecutionException failure) {
        Throwable cause = Throwables.getRootCause(failure);
        return switch (cause) {
            case NoSuchTableException _, NoSuchNamespaceException _ ->
                new ZaffreException(ErrorCode.INVALID_REQUEST, "The catalog at " + url + " has no table " + tableName);
            case NotAuthorizedException _, ForbiddenException _ ->
                new ZaffreException(
                        ErrorCode.INVALID_REQUEST,
                        "The catalog at " + url + " refuses access to " + tableName
                                + "; check iceberg.catalog_properties_file");
            case SocketException _,
                    UnknownHostException _,
                    InterruptedIOException _,
                    SSLException _,
                    GeneralSecurityException _ -> createReadError(tableName, cause.toString());
            default ->
                createReadError(
                        tableName,
                        cause.getClass().getSimpleName()
                                + "; check iceberg.catalog_properties_file and the log of the catalog");
        };
    }

    private ZaffreException createReadError(String tableName, String reason) {
        return new ZaffreException(
                ErrorCode.DATA_UNAVAILABLE,
                "Cannot read the Iceberg table " + tableName + " from " + url + ": " + reason);
    }
}

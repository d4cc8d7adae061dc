package dev.zaffre.storage.lakehouse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Throwables;
import com.sun.net.httpserver.HttpServer;
import dev.zaffre.common.Configuration;
import dev.zaffre.testing.NodeEndpoints;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IcebergCatalogTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({
        "credential=client:a+b/private, a%2Bb",
        "'rest.auth.type=basic\nrest.auth.basic.username=u\nrest.auth.basic.password=private', dTpwcml2YXRl"
    })
    void noErrorQuotesAnEncodedSecret(String properties, String encodedSecret) throws IOException {
        assertThat(readFailure(properties, 400, IcebergCatalog.TIMEOUT))
                .contains("Cannot read the Iceberg table shop.sales")
                .doesNotContain(encodedSecret, "private");
    }

    @Test
    void aLongRetryAfterEndsAtTheTimeout() throws IOException {
        assertThat(readFailure("", 503, Duration.ofSeconds(1))).contains("no result within 1000 ms");
    }

    @Test
    void lazilyLoadedSnapshotsAreReadableAfterTheRequest() throws IOException {
        TableMetadata table = TableMetadata.newTableMetadata(
                new Schema(), PartitionSpec.unpartitioned(), "s3://lake/sales", Map.of());
        HttpServer server = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), NodeEndpoints.findFreePort()), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                byte[] body = (exchange.getRequestURI().getPath().endsWith("/config")
                                ? "{\"defaults\": {}, \"overrides\": {\"snapshot-loading-mode\": \"refs\"}}"
                                : "{\"metadata-location\": \"s3://lake/sales/metadata/v1.metadata.json\", \"metadata\": %s}"
                                        .formatted(TableMetadataParser.toJson(table)))
                        .getBytes(UTF_8);
                exchange.sendResponseHeaders(200, body.length);
                exchange.getResponseBody().write(body);
            }
        });
        server.start();
        try {
            Configuration configuration = new Configuration(Map.of(
                    "iceberg.catalog_url",
                    "http://127.0.0.1:" + server.getAddress().getPort()));

            TableMetadata metadata = new IcebergCatalog(configuration, IcebergCatalog.TIMEOUT)
                    .readMetadata("shop.sales", new InMemoryFileIO());

            assertThat(metadata.snapshots()).isEmpty();
        } finally {
            server.stop(0);
        }
    }

    /** Returns the stack trace of a read from a catalog that answers with {@code status}, and quotes the request. */
    private String readFailure(String properties, int status, Duration timeout) throws IOException {
        HttpServer server = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), NodeEndpoints.findFreePort()), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                byte[] body = "{\"error\":{\"message\":\"%s %s\",\"type\":\"Failure\",\"code\":%d}}"
                        .formatted(
                                exchange.getRequestHeaders().get("Authorization"),
                                new String(exchange.getRequestBody().readAllBytes(), UTF_8),
                                status)
                        .getBytes(UTF_8);
                exchange.getResponseHeaders().add("Retry-After", "3600");
                exchange.sendResponseHeaders(status, body.length);
                exchange.getResponseBody().write(body);
            }
        });
        server.start();
        try {
            Configuration configuration = new Configuration(Map.of(
                    "iceberg.catalog_url",
                    "http://127.0.0.1:" + server.getAddress().getPort(),
                    "iceberg.catalog_properties_file",
                    Files.writeString(root.resolve("catalog"), properties).toString()));
            return Throwables.getStackTraceAsString(catchThrowable(
                    () -> new IcebergCatalog(configuration, timeout).readMetadata("shop.sales", new InMemoryFileIO())));
        } finally {
            server.stop(0);
        }
    }
}

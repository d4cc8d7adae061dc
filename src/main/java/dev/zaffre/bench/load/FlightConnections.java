package dev.zaffre.bench.load;

import dev.zaffre.client.ClientSecurity;
import io.grpc.ManagedChannel;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.arrow.flight.CallOption;
import org.apache.arrow.flight.FlightCallHeaders;
import org.apache.arrow.flight.FlightDescriptor;
import org.apache.arrow.flight.FlightGrpcUtils;
import org.apache.arrow.flight.FlightInfo;
import org.apache.arrow.flight.FlightRuntimeException;
import org.apache.arrow.flight.FlightServer;
import org.apache.arrow.flight.HeaderCallOption;
import org.apache.arrow.flight.Location;
import org.apache.arrow.flight.NoOpFlightProducer;
import org.apache.arrow.flight.grpc.NettyClientBuilder;
import org.apache.arrow.flight.sql.FlightSqlClient;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/** Configures Arrow's own Flight SQL client for a coordinator. */
public final class FlightConnections {
    /** The silence before a ping, and the timeout of its response. Only a ping detects a coordinator that has lost power. */
    private static final int KEEPALIVE_SECONDS = 10;

    private FlightConnections() {}

    /**
     * Makes one call to a server in this process, which leaves the cluster cold. Hundreds of threads that load the client's classes at
     * once take over a minute on busy cores, and an audit would blame the cluster for that wait.
     */
    public static void loadClientClasses() throws IOException {
        try (BufferAllocator allocator = new RootAllocator();
                FlightServer server = FlightServer.builder(
                                allocator, Location.forGrpcInsecure("127.0.0.1", 0), new NoOpFlightProducer())
                        .build()
                        .start();
                FlightSqlClient client = openClient(server.getLocation().getUri(), ClientSecurity.NONE, allocator)) {
            Schema schema = new Schema(List.of(Field.nullable("value", ArrowType.Utf8.INSTANCE)));
            var _ = FlightInfo.deserialize(
                    new FlightInfo(schema, FlightDescriptor.path(), List.of(), -1, -1).serialize());
            var _ = client.execute("", createHeaders(ClientSecurity.NONE, null));
        } catch (FlightRuntimeException _) {
            // That server implements no call.
        } catch (Exception e) {
            throw new IOException("Cannot start the Flight SQL client", e);
        }
    }

    static FlightSqlClient openClient(URI url, ClientSecurity security, BufferAllocator allocator) throws IOException {
        NettyClientBuilder builder = new NettyClientBuilder(allocator, new Location(url));
        if (security.caFile() != null) {
            builder.trustedCertificates(new ByteArrayInputStream(Files.readAllBytes(security.caFile())));
        }
        ManagedChannel channel = builder.build()
                .keepAliveTime(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .keepAliveWithoutCalls(true)
                .keepAliveTimeout(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .build();
        return new FlightSqlClient(FlightGrpcUtils.createFlightClient(allocator, channel));
    }

    /** A null {@code batchRowCount} leaves the size of the batches to the server. */
    static CallOption createHeaders(ClientSecurity security, @Nullable Long batchRowCount) {
        FlightCallHeaders headers = new FlightCallHeaders();
        if (security.token() != null) {
            headers.insert("authorization", "Bearer " + security.token());
        }
        if (batchRowCount != null) {
            headers.insert("zaffre-batch-rows", batchRowCount.toString());
        }
        return new HeaderCallOption(headers);
    }
}

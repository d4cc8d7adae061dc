package dev.zaffre.storage.object;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.common.BlockingTasks;
import dev.zaffre.testing.NodeEndpoints;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Forwards HTTP connections to a loopback port, and injects a fault into the requests that its policy selects. */
public final class FaultyProxy implements AutoCloseable {
    /** What happens to one request. */
    public enum Fault {
        NONE,
        /** The response is 503 SlowDown. */
        THROTTLE,
        /** The connection ends before the request is forwarded. */
        DISCONNECT,
        /** The connection ends within the response. */
        TRUNCATE
    }

    private static final Pattern REQUEST_LINE = Pattern.compile("(GET|HEAD|PUT|POST|DELETE) /\\S* HTTP/1\\.1\r\n");
    private static final String THROTTLED_BODY = "<Error><Code>SlowDown</Code></Error>";
    private static final int TRUNCATED_SIZE = 2_000;

    private final ServerSocket listener;
    private final int targetPort;
    private volatile Function<String, Fault> policy = _ -> Fault.NONE;

    public FaultyProxy(int targetPort) throws IOException {
        this.targetPort = targetPort;
        listener = new ServerSocket(NodeEndpoints.findFreePort(), 512, InetAddress.getLoopbackAddress());
        BlockingTasks.start(this::acceptConnections);
    }

    public String getUrl() {
        return "http://127.0.0.1:" + listener.getLocalPort();
    }

    /** {@code newPolicy} gets the start of each request, with its headers, before it is forwarded. */
    public void setPolicy(Function<String, Fault> newPolicy) {
        policy = newPolicy;
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket client = listener.accept();
                BlockingTasks.start(() -> forwardRequests(client));
            }
        } catch (IOException _) {
            // The proxy is closed.
        }
    }

    private void forwardRequests(Socket client) {
        try (client;
                Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
            client.setTcpNoDelay(true);
            server.setTcpNoDelay(true);
            AtomicLong remainingSize = new AtomicLong(Long.MAX_VALUE);
            BlockingTasks.start(() -> forwardResponses(server, client, remainingSize));
            byte[] buffer = new byte[64 << 10];
            for (int count; (count = client.getInputStream().read(buffer)) > 0; ) {
                String text = new String(buffer, 0, count, StandardCharsets.ISO_8859_1);
                if (REQUEST_LINE.matcher(text).lookingAt()) {
                    Fault fault = policy.apply(text);
                    if (fault == Fault.THROTTLE) {
                        client.getOutputStream()
                                .write("HTTP/1.1 503 Slow Down\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
                                        .formatted(THROTTLED_BODY.length(), THROTTLED_BODY)
                                        .getBytes(UTF_8));
                    }
                    if (fault == Fault.THROTTLE || fault == Fault.DISCONNECT) {
                        return;
                    }
                    remainingSize.set(fault == Fault.TRUNCATE ? TRUNCATED_SIZE : Long.MAX_VALUE);
                }
                server.getOutputStream().write(buffer, 0, count);
            }
        } catch (IOException _) {
            // Either side has closed its connection.
        }
    }

    private static void forwardResponses(Socket server, Socket client, AtomicLong remainingSize) {
        try (client) {
            byte[] buffer = new byte[64 << 10];
            for (int count;
                    remainingSize.get() > 0 && (count = server.getInputStream().read(buffer)) > 0; ) {
                client.getOutputStream().write(buffer, 0, (int) Math.min(count, remainingSize.getAndAdd(-count)));
            }
        } catch (IOException _) {
            // Either side has closed its connection.
        }
    }
}

package dev.zaffre.lookup.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** Forwards loopback connections to a server, and delays their handshakes, requests and replies. */
final class DelayingProxy implements AutoCloseable {
    final AtomicInteger connectionCount = new AtomicInteger();
    volatile Duration requestDelay = Duration.ZERO;
    /** Applies to each 64 KB of the replies. */
    volatile Duration replyDelay = Duration.ZERO;
    /** The requests of this many connections, in the order of their opening, are discarded. */
    volatile int halfOpenConnectionCount;

    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final List<String> requests = new CopyOnWriteArrayList<>();

    DelayingProxy(int serverPort, Duration handshakeDelay) throws IOException {
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket client = listener.accept();
                    int index = connectionCount.getAndIncrement();
                    Thread.startVirtualThread(() -> forwardRequests(client, index, serverPort, handshakeDelay));
                }
            } catch (IOException _) {
                // The listener is closed.
            }
        });
    }

    int getPort() {
        return listener.getLocalPort();
    }

    /** Returns the number of forwarded writes of the clients that contain {@code text}. */
    long countRequests(String text) {
        return requests.stream().filter(request -> request.contains(text)).count();
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void forwardRequests(Socket client, int connectionIndex, int serverPort, Duration handshakeDelay) {
        try (client;
                Socket server = new Socket(listener.getInetAddress(), serverPort)) {
            Thread.sleep(handshakeDelay);
            Thread.startVirtualThread(() -> forwardReplies(server, client));
            byte[] buffer = new byte[1 << 16];
            for (int length; (length = client.getInputStream().read(buffer)) > 0; ) {
                if (connectionIndex < halfOpenConnectionCount) {
                    continue;
                }
                Thread.sleep(requestDelay);
                server.getOutputStream().write(buffer, 0, length);
                requests.add(new String(buffer, 0, length, UTF_8));
            }
        } catch (IOException | InterruptedException _) {
            // One side has closed its connection.
        }
    }

    private void forwardReplies(Socket server, Socket client) {
        try (client) {
            byte[] buffer = new byte[1 << 16];
            for (int length; (length = server.getInputStream().read(buffer)) > 0; ) {
                Thread.sleep(replyDelay.multipliedBy(length).dividedBy(buffer.length));
                client.getOutputStream().write(buffer, 0, length);
            }
        } catch (IOException | InterruptedException _) {
            // One side has closed its connection.
        }
    }
}

package dev.zaffre.client;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/** A TCP proxy in front of a coordinator, which can close a connection in place of its next response. */
final class ResponseDroppingProxy implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final Queue<Socket> sockets = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean dropsNextResponse = new AtomicBoolean();
    private final URI coordinatorUrl;

    ResponseDroppingProxy(URI coordinatorUrl) throws IOException {
        this.coordinatorUrl = coordinatorUrl;
        Thread.startVirtualThread(this::acceptConnections);
    }

    URI getUrl() {
        return URI.create("http://127.0.0.1:" + listener.getLocalPort());
    }

    void dropNextResponse() {
        dropsNextResponse.set(true);
    }

    boolean hasPendingDrop() {
        return dropsNextResponse.get();
    }

    @Override
    public void close() throws IOException {
        listener.close();
        closeConnections();
    }

    void closeConnections() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket client = listener.accept();
                sockets.add(client);
                Socket server = new Socket(coordinatorUrl.getHost(), coordinatorUrl.getPort());
                Thread.startVirtualThread(() -> copyBytes(client, server, new AtomicBoolean()));
                Thread.startVirtualThread(() -> copyBytes(server, client, dropsNextResponse));
            }
        } catch (IOException _) {
            // The proxy is closed.
        }
    }

    private static void copyBytes(Socket source, Socket target, AtomicBoolean dropsNextBytes) {
        byte[] bytes = new byte[1 << 16];
        try (source;
                target) {
            int length;
            while ((length = source.getInputStream().read(bytes)) >= 0 && !dropsNextBytes.getAndSet(false)) {
                target.getOutputStream().write(bytes, 0, length);
            }
        } catch (IOException _) {
            // The other direction has closed both sockets.
        }
    }
}

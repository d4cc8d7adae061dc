package dev.zaffre.common;

/** A running coordinator, worker or lookup simulator. Its constructor binds the ports; {@link #close} stops it. */
public interface Node extends AutoCloseable {
    NodeAddress getRpcAddress();

    /** Returns the base URL of the node's HTTP server, whose {@code GET /health} is 200 once the node serves. */
    String getHttpUrl();

    @Override
    void close();
}

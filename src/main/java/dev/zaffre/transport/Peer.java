package dev.zaffre.transport;

/**
 * The identity of a process.
 *
 * @param incarnation new on each start of the node; see {@link Incarnations}
 */
public record Peer(String nodeId, long incarnation) {}

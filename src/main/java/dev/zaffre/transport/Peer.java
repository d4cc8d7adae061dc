package dev.zaffre.transport;

/**
 * The identity of a process.
 *
 * @param incarnation drawn at random on each start of the node
 */
public record Peer(String nodeId, long incarnation) {}

package dev.zaffre.catalog;

/**
 * One process of a coordinator or a worker.
 *
 * @param incarnation drawn at random on each start; 0 in a group that was written while the node was stopped
 * @param rack empty if the node names none
 */
public record Member(String id, long incarnation, boolean isCoordinator, String rack) {}

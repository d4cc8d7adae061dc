package dev.zaffre.broadcast;

import dev.zaffre.common.NodeAddress;

/** One incarnation of a worker that the coordinator believes to be alive. */
public record LiveWorker(String id, long incarnation, NodeAddress address) {}

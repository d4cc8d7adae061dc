package dev.zaffre.catalog;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A message between two {@link CatalogNode}s.
 *
 * @param groupId the sender's group; nodes of different groups only help each other to the newer one
 * @param restartIds the incarnations of the restarted voters that the sender knows in this group; see {@link Voter}
 */
record Envelope(Member sender, @Nullable GroupId groupId, Set<Long> restartIds, Body body) {
    sealed interface Body {}

    /** A message from one voter to another. */
    sealed interface VoterMessage extends Body {}

    /** A message to a coordinator's {@link CatalogClient}. */
    sealed interface ClientMessage extends Body {}

    record Heartbeat() implements Body {}

    record GroupUpdate(VoterGroup group) implements Body {}

    /** See {@link RaftCodec}. */
    record RaftPacket(int typeIndex, String json) implements VoterMessage {}

    record CatchUpRequest() implements VoterMessage {}

    /** {@code isCurrent} is false if the sender has restarted too, and has not caught up. */
    record CatchUpResponse(@Nullable VoterLog log, boolean isCurrent) implements VoterMessage {}

    /** Only the leader answers it. Another voter relays it, and the response, if {@code mayForward} is set. */
    record LogRequest(String clientId, long requestId, String operation, boolean mayForward) implements Body {}

    record LogResponse(String clientId, long requestId, LogState state) implements ClientMessage {}

    /** Asks a lease holder to use a committed version. */
    record ApplyRequest(CatalogVersion version) implements ClientMessage {}

    record ApplyResponse(long generation) implements ClientMessage {}

    /** Asks a node for what it knows, for a forced recovery. */
    record RecoveryRequest() implements Body {}

    record RecoveryResponse(@Nullable VoterLog log, CatalogVersion committedVersion) implements ClientMessage {}
}

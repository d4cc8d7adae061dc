package dev.zaffre.consensus;

import dev.zaffre.transport.codec.Ignorable;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A message between two {@link CatalogNode}s.
 *
 * @param groupId the sender's group; nodes of different groups only compare their {@link Branch}es
 * @param restartIds the incarnations of the restarted voters that the sender knows in this group; see {@link Voter}
 * @param status absent if the sender has no group
 */
record Envelope(
        Member sender,
        @Nullable GroupId groupId,
        Set<Long> restartIds,
        Body body,
        @Nullable NodeStatus status) {
    sealed interface Body {}

    /** A message from one voter to another. */
    sealed interface VoterMessage extends Body {}

    /** A message to a coordinator's {@link CatalogClient}. */
    sealed interface ClientMessage extends Body {}

    record Heartbeat(boolean requestsReply) implements Body {
        Heartbeat() {
            this(false);
        }
    }

    /**
     * The sender's {@code branch}. With {@code requestsReply}, a recipient that does not adopt it returns its own.
     *
     * @param diskGroupId the sender's {@link DiskOrigin#firstGroupId}
     */
    record GroupUpdate(
            Branch branch,
            boolean requestsReply,
            @Ignorable @Nullable GroupId diskGroupId) implements Body {}

    /** The sender keeps its catalog of an earlier stored format. With {@code hasOwnCommits}, that is later than the migrated one. */
    record GroupRefusal(boolean hasOwnCommits) implements Body {}

    /** A voter forwards {@code message} between two coordinators that may not reach each other. */
    record Relay(String sourceId, String targetId, ClientMessage message) implements Body {}

    /** See {@link RaftCodec}. */
    record RaftPacket(int typeIndex, String json) implements VoterMessage {}

    record CatchUpRequest() implements VoterMessage {}

    /** {@code isCurrent} is false if the sender has restarted too, and has not caught up. */
    record CatchUpResponse(@Nullable VoterLog log, boolean isCurrent) implements VoterMessage {}

    /** Only the leader answers it. Another voter relays it, and the response, if {@code mayForward} is set. The
     * client has the version {@code baseGeneration}. */
    record LogRequest(String clientId, long requestId, String operation, long baseGeneration, boolean mayForward)
            implements Body {}

    /** A {@link LogState} that is not final. */
    record LogResponse(String clientId, long requestId, long sequence, Map<String, Lease> leases, VersionDelta delta)
            implements ClientMessage {}

    /** Asks a lease holder to use a committed version. */
    record ApplyRequest(VersionDelta delta) implements ClientMessage {}

    record ApplyResponse(long generation) implements ClientMessage {}

    /** Fences a node for a {@link ForcedRecovery} and asks for what it knows, or else ends that fence. See {@link RecoveryFence}. */
    record RecoveryRequest(long recoveryId, boolean isCancellation, boolean isRevocable) implements Body {}

    record RecoveryResponse(
            @Nullable VoterLog log, @Nullable CatalogVersion committedVersion, long recoveryId)
            implements ClientMessage {}

    /** A voter answers only if its log ends with the sender's {@code lease}. See {@link LeaseValidator}. */
    record ValidationRequest(long requestId, Lease lease) implements Body {}

    /** {@code noticedGeneration} is that of the newest {@link ExpiryNotice} that the voter has received. */
    record ValidationResponse(long requestId, long noticedGeneration) implements ClientMessage {}

    /** Asks a voter to validate no more leases of holders that lack the committed {@code generation}. */
    record ExpiryNotice(long generation) implements Body {}

    record NoticeResponse(long generation) implements ClientMessage {}

    /** A recovery may start {@code next}, whose history has its id, once all of {@code participantIds} have accepted this. */
    record RecoveryDecision(VoterGroup next, List<String> participantIds) implements Body {}

    record RecoveryVote(long recoveryId, boolean isAccepted) implements Body {}
}

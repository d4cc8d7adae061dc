package dev.zaffre.broadcast.cache;

import dev.zaffre.common.NodeAddress;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.MessageType;
import dev.zaffre.transport.RequestType;
import java.util.List;

/** The messages that a worker's {@link SectionServer} handles. */
public final class SectionProtocol {
    /** Returns the complete sections of an image that the worker holds. */
    public static final RequestType<ImageReference, SectionList> LIST_SECTIONS =
            new RequestType<>("broadcast.list_sections", ImageReference.class, SectionList.class);
    /** Extends the lease under which a builder holds a query-scoped image. */
    public static final MessageType<ImageReference> RENEW_IMAGE =
            new MessageType<>("broadcast.renew_image", ImageReference.class);
    /** Ends that lease. */
    public static final MessageType<ImageReference> RELEASE_IMAGE =
            new MessageType<>("broadcast.release_image", ImageReference.class);

    /** Gives the sender a position in the distribution tree of a section, whose root is the receiver. */
    static final RequestType<JoinRequest, JoinResponse> JOIN_TREE =
            new RequestType<>("broadcast.join_tree", JoinRequest.class, JoinResponse.class);
    /** Returns a chunk as the payload, as soon as the worker has it. */
    static final RequestType<ChunkRequest, Empty> GET_CHUNK =
            new RequestType<>("broadcast.get_chunk", ChunkRequest.class, Empty.class);
    /** Tells a slow parent from a paused one, because it bypasses queued chunks. */
    static final RequestType<Empty, Empty> PING = new RequestType<>("broadcast.ping", Empty.class, Empty.class);

    public record ImageReference(String imageId) {}

    public record SectionList(List<SectionId> sections) {}

    record JoinRequest(SectionId section, NodeAddress member) {}

    /** {@code ancestors} start with the parent, and exclude the root. */
    record JoinResponse(List<NodeAddress> ancestors, List<Long> checksums) {}

    record ChunkRequest(SectionId section, int chunkIndex) {}

    private SectionProtocol() {}
}

package dev.zaffre.broadcast.cache;

import dev.zaffre.broadcast.cache.SectionProtocol.ChunkRequest;
import dev.zaffre.broadcast.cache.SectionProtocol.JoinRequest;
import dev.zaffre.broadcast.cache.SectionProtocol.JoinResponse;
import dev.zaffre.broadcast.cache.SectionProtocol.SectionList;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.Payloads;
import dev.zaffre.transport.Response;
import dev.zaffre.transport.Transport;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/** Serves a worker's sections, also those that it is still receiving, to other nodes. */
public final class SectionServer {
    private final Transport transport;
    private final SectionCache cache;
    private final int fanOut;
    private final LongAdder sentBytes;

    public SectionServer(Transport transport, SectionCache cache, int fanOut, LongAdder sentBytes) {
        this.transport = transport;
        this.cache = cache;
        this.fanOut = fanOut;
        this.sentBytes = sentBytes;
    }

    public void registerHandlers() {
        transport.registerSyncHandler(
                SectionProtocol.LIST_SECTIONS, (_, image) -> new SectionList(cache.listSections(image.imageId())));
        transport.registerHandler(SectionProtocol.RENEW_IMAGE, (_, image, _) -> cache.renewLease(image.imageId()));
        transport.registerHandler(SectionProtocol.RELEASE_IMAGE, (_, image, _) -> cache.endLease(image.imageId()));
        transport.registerSyncHandler(SectionProtocol.JOIN_TREE, (_, request) -> joinTree(request));
        transport.registerSyncHandler(SectionProtocol.PING, (_, empty) -> empty);
        transport.registerHandler(
                SectionProtocol.GET_CHUNK,
                (_, request, _) -> CompletableFuture.supplyAsync(() -> readChunk(request), Thread::startVirtualThread));
    }

    private JoinResponse joinTree(JoinRequest request) {
        CachedSection section = cache.findSection(request.section());
        SectionFile file = section == null ? null : section.file;
        if (section == null || file == null || !file.isComplete()) {
            throw createMissingException(request.section());
        }
        return new JoinResponse(
                section.tree.addMember(request.member(), fanOut),
                Arrays.stream(file.getChecksums()).boxed().toList());
    }

    private Response<Empty> readChunk(ChunkRequest request) {
        CachedSection section = cache.findSection(request.section());
        SectionFile file = section == null ? null : section.file;
        if (file == null) {
            throw createMissingException(request.section());
        }
        int chunkSize = file.getChunkSize(request.chunkIndex());
        if (!awaitChunk(file, request.chunkIndex())) {
            throw createMissingException(request.section());
        }
        ByteBuf payload = Payloads.allocate(chunkSize).writerIndex(chunkSize);
        if (!file.copyChunk(request.chunkIndex(), Payloads.asSegment(payload))) {
            payload.release();
            throw createMissingException(request.section());
        }
        sentBytes.add(chunkSize);
        return new Response<>(Empty.INSTANCE, payload);
    }

    private static boolean awaitChunk(SectionFile file, int chunkIndex) {
        try {
            return file.awaitChunk(chunkIndex);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    private ZaffreException createMissingException(SectionId id) {
        return new ZaffreException(
                ErrorCode.WORKER_LOST, transport.getSelf().nodeId() + " has no intact copy of the " + id);
    }
}

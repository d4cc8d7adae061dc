package dev.zaffre.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.UnpooledDirectByteBuf;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** Creates message payloads and converts them from and to memory segments. */
public final class Payloads {
    public static final int MAX_BYTE_COUNT = 256 << 20;

    static final ByteBufAllocator ALLOCATOR = PooledByteBufAllocator.DEFAULT;

    private Payloads() {}

    /** Returns an empty pooled direct buffer, which can grow beyond {@code initialCapacity}. */
    public static ByteBuf allocate(int initialCapacity) {
        return ALLOCATOR.directBuffer(initialCapacity);
    }

    public static ByteBuf copyOf(MemorySegment segment) {
        return allocate(Math.toIntExact(segment.byteSize())).writeBytes(segment.asByteBuffer());
    }

    /**
     * Wraps a native segment without copying. It must stay valid and unchanged until {@code releaseAction} runs, on any
     * thread, after the payload was written or dropped. A paused peer delays that until its connection closes.
     */
    public static ByteBuf wrap(MemorySegment segment, Runnable releaseAction) {
        return new ExternalBuffer(segment.asByteBuffer(), releaseAction);
    }

    /** Returns a view of the readable bytes of {@code payload}, valid until the payload is released. */
    public static MemorySegment asSegment(ByteBuf payload) {
        return MemorySegment.ofBuffer(payload.nioBuffer());
    }

    private static final class ExternalBuffer extends UnpooledDirectByteBuf {
        private final Runnable releaseAction;

        ExternalBuffer(ByteBuffer buffer, Runnable releaseAction) {
            super(ALLOCATOR, buffer, buffer.remaining());
            this.releaseAction = releaseAction;
        }

        @Override
        protected void deallocate() {
            super.deallocate();
            releaseAction.run();
        }
    }
}

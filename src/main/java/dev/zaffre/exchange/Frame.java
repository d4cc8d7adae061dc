package dev.zaffre.exchange;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;

/** A borrowed, encoded batch. */
public record Frame(Buffer bytes, FrameTag tag) {
    /** Returns a frame that {@code memory} owns. */
    public static Frame copyOf(Buffer bytes, FrameTag tag, MemoryContext memory) {
        Buffer copy = memory.allocate(bytes.size());
        bytes.copyTo(0, copy, 0, bytes.size());
        return new Frame(copy, tag);
    }
}

package dev.zaffre.broadcast.image;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;

/** Encodes one section from a sealed {@link StagedTable}. Equal rows in equal order give equal bytes. */
public interface SectionWriter {
    /** Returns an upper bound of the size of the section. */
    long getMaxSize();

    /** Writes to {@code target}, which has {@link #getMaxSize} zero bytes, and returns the size of the section. */
    long write(Buffer target);

    /** Returns the section, which {@code memory} owns. */
    default Buffer writeToMemory(MemoryContext memory) {
        Buffer target = memory.allocateZeroed(getMaxSize());
        return target.slice(0, write(target));
    }
}

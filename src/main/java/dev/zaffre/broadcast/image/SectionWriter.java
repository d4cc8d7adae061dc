package dev.zaffre.broadcast.image;

import dev.zaffre.memory.Buffer;

/** Encodes one section from a sealed {@link StagedTable}. Equal rows in equal order give equal bytes. */
public interface SectionWriter {
    /** Returns an upper bound of the size of the section. */
    long getMaxSize();

    /** Writes to {@code target}, which has {@link #getMaxSize} zero bytes, and returns the size of the section. */
    long write(Buffer target);
}

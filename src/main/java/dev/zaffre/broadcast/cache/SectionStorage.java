package dev.zaffre.broadcast.cache;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryPool;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.ToLongFunction;

/**
 * Creates the space of sections. A query-scoped section gets recycled memory while {@code pool} has room, because the page
 * faults of a new file cost more than building or receiving it. Every other section is a file in {@code directory}.
 */
public record SectionStorage(Path directory, MemoryPool pool) {
    /** Creates a complete section; see {@link SectionFile#write}. */
    public SectionFile writeSection(boolean shared, long maxSize, ToLongFunction<Buffer> writer) throws IOException {
        return fitsMemory(shared, maxSize)
                ? SectionFile.writeInMemory(directory, pool, maxSize, writer)
                : SectionFile.write(directory, maxSize, writer);
    }

    SectionFile createEmptySection(SectionId id) throws IOException {
        return fitsMemory(id.shared(), id.size())
                ? new SectionFile(directory, pool, id.size())
                : SectionFile.createEmpty(directory, id.size());
    }

    /** Returns whether unused sections should give their memory up early. */
    boolean isMemoryShort() {
        return pool.getUsedBytes() > pool.getLimit() / 4;
    }

    private boolean fitsMemory(boolean shared, long size) {
        return !shared && size <= (pool.getLimit() - pool.getUsedBytes()) / 2;
    }
}

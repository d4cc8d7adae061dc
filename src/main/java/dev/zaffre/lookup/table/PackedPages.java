package dev.zaffre.lookup.table;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * The pages of a {@link PackedRowTable}, under extendible hashing: each owns an aligned range of a directory. The table
 * grows and shrinks by one huge page at a time, so no step takes long or needs a second copy.
 */
final class PackedPages {
    static final class Page {
        final Buffer slots;
        int firstIndex;
        int indexCount;
        int entryCount;

        private Page(Buffer slots) {
            this.slots = slots;
        }
    }

    private static final int DIRECTORY_SIZE = 1 << PackedKeys.DIRECTORY_BIT_COUNT;

    private final MemoryContext memory;
    private final List<Page> pages = new ArrayList<>();
    private final Page[] directory = new Page[DIRECTORY_SIZE];
    private final long[] addresses = new long[DIRECTORY_SIZE];

    PackedPages(MemoryContext memory) {
        this.memory = memory;
        assignRange(createPage(), 0, DIRECTORY_SIZE);
    }

    List<Page> listPages() {
        return pages;
    }

    Page getPageAt(int directoryIndex) {
        return directory[directoryIndex];
    }

    Page getPage(long key) {
        return directory[PackedKeys.getDirectoryIndex(key)];
    }

    long getHomeBucket(long key) {
        return addresses[PackedKeys.getDirectoryIndex(key)]
                + (long) PackedBuckets.BYTE_COUNT * PackedKeys.getHomeIndex(key);
    }

    long getAlternateBucket(long key) {
        return addresses[PackedKeys.getDirectoryIndex(key)]
                + (long) PackedBuckets.BYTE_COUNT * PackedKeys.getAlternateIndex(key);
    }

    Page findFullestPage() {
        return Collections.max(pages, Comparator.comparingInt(page -> page.entryCount));
    }

    Page findWidestPage() {
        return Collections.max(pages, Comparator.comparingInt(page -> page.indexCount));
    }

    /** Gives the upper half of the range of {@code page} to a new, empty page, and returns that one. */
    Page splitRange(Page page) {
        Page upperPage = createPage();
        page.indexCount /= 2;
        assignRange(upperPage, page.firstIndex + page.indexCount, page.indexCount);
        return upperPage;
    }

    /** Frees one of at least two pages with its entries. A page with the smallest range has a sibling of the same size. */
    void dropPage() {
        Page dropped = Collections.min(pages, Comparator.comparingInt(page -> page.indexCount));
        Page sibling = directory[dropped.firstIndex ^ dropped.indexCount];
        assignRange(sibling, dropped.firstIndex & ~dropped.indexCount, 2 * dropped.indexCount);
        pages.remove(dropped);
        memory.free(dropped.slots);
    }

    private Page createPage() {
        pages.add(new Page(memory.allocateZeroed(PackedRowTable.PAGE_BYTE_COUNT)));
        // A concurrent reader must not see the page's address before its zeros.
        VarHandle.releaseFence();
        return pages.getLast();
    }

    private void assignRange(Page page, int firstIndex, int indexCount) {
        page.firstIndex = firstIndex;
        page.indexCount = indexCount;
        Arrays.fill(directory, firstIndex, firstIndex + indexCount, page);
        Arrays.fill(addresses, firstIndex, firstIndex + indexCount, page.slots.address());
    }
}

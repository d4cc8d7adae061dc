package dev.zaffre.join.filter;

import static dev.zaffre.join.filter.FilterHeader.PAGE_WORD_COUNT;

import dev.zaffre.join.image.KeyFilter;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import java.util.Arrays;

/** The words of a filter that is being built. A page is allocated for its first key, so a task that has a part of the keys needs few. */
final class FilterPages {
    private final FilterHeader header;
    private final MemoryContext memory;
    private final Buffer[] pages;

    FilterPages(FilterHeader header, MemoryContext memory) {
        this.header = header;
        this.memory = memory;
        pages = new Buffer[Math.ceilDiv(header.wordCount(), PAGE_WORD_COUNT)];
        Arrays.fill(pages, Buffer.EMPTY);
    }

    FilterHeader getHeader() {
        return header;
    }

    int getPageCount() {
        return pages.length;
    }

    /** Returns an empty buffer for a page without keys. */
    Buffer getPage(int pageIndex) {
        return pages[pageIndex];
    }

    void addToBitmap(long key) {
        long bitIndex = key - header.firstKey();
        setBits((int) (bitIndex >>> 6), 1L << bitIndex);
    }

    void addToBloomFilter(long hash) {
        setBits(KeyFilter.findBlock(hash, header.wordCount()), KeyFilter.getPattern(hash));
    }

    private void setBits(int wordIndex, long bits) {
        int pageIndex = wordIndex / PAGE_WORD_COUNT;
        Buffer page = pages[pageIndex];
        if (page.size() == 0) {
            int wordCount = Math.min(PAGE_WORD_COUNT, header.wordCount() - pageIndex * PAGE_WORD_COUNT);
            page = memory.allocateZeroed((long) Long.BYTES * wordCount);
            pages[pageIndex] = page;
        }
        int index = wordIndex % PAGE_WORD_COUNT;
        page.setLong(index, page.getLong(index) | bits);
    }
}
